//! rustls configuration for TLS 1.3 with mutual raw Ed25519 public keys (RFC 7250).

use crate::{GroundSigner, MessageSigner, PeerKey};
use orbital_protocol::{Ed25519PublicKey, SecretKeys};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use std::collections::HashMap;
use std::sync::Arc;

/// DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the 32 key bytes (RFC 8410, section 4).
const ED25519_SPKI_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

pub(crate) fn load_key(keys: &SecretKeys) -> CertifiedKey {
    load_signer(Arc::new(GroundSigner::new(Arc::new(SecretKeys::from_seed(keys.get_seed())))))
}

/// The same key signs protocol statements, which are 32-byte digests, whereas TLS 1.3 signs only longer messages
/// (RFC 8446, section 4.4.3), so neither signature is valid in the other role.
pub(crate) fn load_signer(signer: Arc<dyn MessageSigner>) -> CertifiedKey {
    let key_info = CertificateDer::from([&ED25519_SPKI_PREFIX[..], &signer.get_public_key().0].concat());
    CertifiedKey::new(vec![key_info], Arc::new(HandshakeKey(signer)))
}

#[derive(Clone)]
struct HandshakeKey(Arc<dyn MessageSigner>);

impl std::fmt::Debug for HandshakeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.get_public_key().fmt(formatter)
    }
}

impl SigningKey for HandshakeKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign_message(message).map_err(|error| Error::General(error.0))?.0.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Builds both configurations. Resumption is off, so every connection proves possession of its key.
pub(crate) fn build_configs(
    certified_key: CertifiedKey,
    alternative_keys: Vec<CertifiedKey>,
) -> (ClientConfig, ServerConfig) {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let verifier = Arc::new(PossessionVerifier { algorithms: provider.signature_verification_algorithms });
    let certified_key = Arc::new(certified_key);

    let mut client_config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(certified_key.clone())));
    client_config.resumption = rustls::client::Resumption::disabled();

    let name_key = |key: CertifiedKey| Some((format_server_name(&parse_key(&key.cert[0]).ok()?), Arc::new(key)));
    let resolver = KeyResolver {
        main_key: certified_key,
        alternative_keys: alternative_keys.into_iter().filter_map(name_key).collect(),
    };
    let mut server_config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(resolver));
    server_config.session_storage = Arc::new(NoServerSessionStorage {});
    server_config.send_tls13_tickets = 0;
    (client_config, server_config)
}

/// Returns the server name with which a dialer asks for `key`. A DNS label has at most 63 characters.
pub(crate) fn format_server_name(key: &PeerKey) -> String {
    let digits = key.to_string();
    format!("{}.{}.orbital", &digits[..32], &digits[32..])
}

/// Presents the alternative key that the dialer's server name asks for, and otherwise the main key.
#[derive(Debug)]
struct KeyResolver {
    main_key: Arc<CertifiedKey>,
    alternative_keys: HashMap<String, Arc<CertifiedKey>>,
}

impl ResolvesServerCert for KeyResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(hello.server_name().and_then(|name| self.alternative_keys.get(name)).unwrap_or(&self.main_key).clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// Returns the key whose possession the peer proved in the finished TLS handshake.
pub(crate) fn get_peer_key(state: &CommonState) -> std::io::Result<PeerKey> {
    let key_info = state.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented);
    key_info.and_then(parse_key).map_err(std::io::Error::other)
}

fn parse_key(key_info: &CertificateDer<'_>) -> Result<PeerKey, Error> {
    let key = key_info.strip_prefix(&ED25519_SPKI_PREFIX).and_then(|key| key.try_into().ok()).map(Ed25519PublicKey);
    key.ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// Accepts any Ed25519 key whose holder signs the handshake. `Endpoint` decides whether that key is the expected
/// or an authorized one before it returns a connection.
#[derive(Debug)]
struct PossessionVerifier {
    algorithms: WebPkiSupportedAlgorithms,
}

/// The methods that `ServerCertVerifier` and `ClientCertVerifier` have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key_info = SubjectPublicKeyInfoDer::from(key_info.as_ref());
            verify_tls13_signature_with_raw_key(message, &key_info, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PossessionVerifier {
    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(key_info).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PossessionVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key_info).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
