//! Checks the certificate of a timestamp authority, and a signature under it.

use crate::token::{get_first_child, list_children, select_digest_algorithm};
use anyhow::{anyhow, bail, ensure};
use der::asn1::{AnyRef, ObjectIdentifier};
use der::{Decode, Tag, TagNumber, Tagged};
use jiff::Timestamp;
use orbital_protocol::escape_text;
use rustls_pki_types::{CertificateDer, UnixTime};
use webpki::{
    ALL_VERIFICATION_ALGS, EndEntityCert, ExtendedKeyUsageValidator, KeyPurposeId, KeyPurposeIdIter,
    anchor_from_trusted_cert,
};
use x509_cert::ext::pkix::ExtendedKeyUsage;

const TIME_STAMPING: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.6.1.5.5.7.3.8");
const ANY_PURPOSE: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.5.29.37.0");
const RSA_PSS: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.1.10");

pub(crate) struct SignerCertificate<'a> {
    pub subject: String,
    certificate: EndEntityCert<'a>,
}

/// Accepts a certificate on the path unless it is restricted to other purposes.
struct PathPurposes;

impl ExtendedKeyUsageValidator for PathPurposes {
    fn validate(&self, purposes: KeyPurposeIdIter<'_, '_>) -> Result<(), webpki::Error> {
        let purposes = purposes.collect::<Result<Vec<_>, _>>()?;
        let is_listed = |purpose: &ObjectIdentifier| purposes.contains(&KeyPurposeId::new(purpose.as_bytes()));
        if purposes.is_empty() || [TIME_STAMPING, ANY_PURPOSE].iter().any(is_listed) {
            Ok(())
        } else {
            Err(webpki::Error::NameConstraintViolation)
        }
    }
}

impl<'a> SignerCertificate<'a> {
    /// RFC 3161 section 2.3: timestamping is the certificate's only purpose, in a critical extension.
    pub fn parse_certificate(bytes: &'a CertificateDer<'a>) -> anyhow::Result<Self> {
        let parsed = x509_cert::Certificate::from_der(bytes)?;
        let subject = escape_text(&parsed.tbs_certificate().subject().to_string());
        let usage = parsed.tbs_certificate().get_extension::<ExtendedKeyUsage>()?;
        ensure!(
            usage.is_some_and(|(is_critical, usage)| is_critical && usage.0 == [TIME_STAMPING]),
            "the certificate of the authority {subject} lacks a critical extended key usage whose only purpose is \
             timeStamping"
        );
        let certificate = EndEntityCert::try_from(bytes)
            .map_err(|error| anyhow!("the certificate of the authority {subject} is not supported: {error}"))?;
        Ok(Self { subject, certificate })
    }

    /// `algorithm` is the signer's `signatureAlgorithm`. It is not signed, so it only explains a failure.
    pub fn verify_signature(&self, algorithm: AnyRef<'_>, message: &[u8], signature: &[u8]) -> anyhow::Result<()> {
        let mut is_key_supported = false;
        for candidate in ALL_VERIFICATION_ALGS {
            match self.certificate.verify_signature(*candidate, message, signature) {
                Ok(()) => return Ok(()),
                Err(error) => is_key_supported |= error == webpki::Error::InvalidSignatureForPublicKey,
            }
        }
        ensure!(
            is_key_supported,
            "the key of the authority {} is not supported; expected RSA, Ed25519, or ECDSA on P-256, P-384 or P-521",
            self.subject
        );
        check_pss_parameters(algorithm)?;
        bail!("the token's signature is invalid, or its RSA key is not of a supported size from 2048 to 8192 bits")
    }

    /// Checks that the certificate led to one of `authorities` at `time`.
    pub fn verify_path(
        &self,
        authorities: &[CertificateDer<'_>],
        intermediates: &[CertificateDer<'_>],
        time: Timestamp,
    ) -> anyhow::Result<()> {
        let anchors = authorities.iter().map(anchor_from_trusted_cert).collect::<Result<Vec<_>, _>>()?;
        let time = UnixTime::since_unix_epoch(time.as_duration().try_into()?);
        let result = self.certificate.verify_for_usage(
            ALL_VERIFICATION_ALGS,
            &anchors,
            intermediates,
            time,
            PathPurposes,
            None,
            None,
        );
        let cause = match result {
            Ok(_) => return Ok(()),
            Err(webpki::Error::UnknownIssuer) => "no given CA has issued it or an intermediate in the token".to_owned(),
            Err(webpki::Error::NameConstraintViolation) => "a CA on its path is restricted to other uses".to_owned(),
            Err(error) => error.to_string(),
        };
        bail!("the authority {} has no valid timestamping certificate under the given CA: {cause}", self.subject)
    }
}

/// Fails for RSASSA-PSS (RFC 4055 section 3.1) unless the salt is as long as the digest, which the verifier requires.
fn check_pss_parameters(algorithm: AnyRef<'_>) -> anyhow::Result<()> {
    let [identifier, parameters] = list_children(algorithm, Tag::Sequence)?[..] else { return Ok(()) };
    if identifier.decode_as() != Ok(RSA_PSS) {
        return Ok(());
    }
    let fields = list_children(parameters, Tag::Sequence)?;
    let find_field = |number| {
        let tag = Tag::ContextSpecific { constructed: true, number: TagNumber(number) };
        fields.iter().find(|field| field.tag() == tag).map(|field| get_first_child(*field, tag)).transpose()
    };
    let Some(digest) = find_field(0)? else { bail!("RSA-PSS with SHA-1 is not supported") };
    let digest_bytes = select_digest_algorithm(digest)?.output_len();
    let salt_bytes: u16 = find_field(2)?.map_or(Ok(20), |length| length.decode_as())?;
    ensure!(
        usize::from(salt_bytes) == digest_bytes,
        "RSA-PSS with a salt of {salt_bytes} bytes is not supported; expected {digest_bytes}, the digest's length"
    );
    Ok(())
}
