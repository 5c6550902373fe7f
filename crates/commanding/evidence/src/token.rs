//! RFC 3161 requests and tokens, over SHA-256 digests.

use crate::signer_certificate::SignerCertificate;
use anyhow::{Context, bail, ensure};
use aws_lc_rs::digest;
use der::asn1::{AnyRef, ObjectIdentifier};
use der::{Decode, Encode, Reader, SliceReader, Tag, TagNumber, Tagged};
use jiff::{SignedDuration, Timestamp};
use orbital_protocol::Hash;
use rustls_pki_types::{CertificateDer, pem::PemObject};
use webpki::anchor_from_trusted_cert;

const SIGNED_DATA: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.7.2");
const TST_INFO: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.16.1.4");
const CONTENT_TYPE: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.3");
const MESSAGE_DIGEST: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.4");
const SIGNING_CERTIFICATE: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.16.2.12");
const SIGNING_CERTIFICATE_V2: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.9.16.2.47");
const SHA256: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.16.840.1.101.3.4.2.1");
const SHA384: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.16.840.1.101.3.4.2.2");
const SHA512: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.16.840.1.101.3.4.2.3");
const FIRST_FIELD: Tag = Tag::ContextSpecific { constructed: true, number: TagNumber(0) };

/// The certificates to which an authority's own must lead.
pub struct Authorities(Vec<CertificateDer<'static>>);

impl Authorities {
    /// Takes PEM, or one certificate in DER.
    pub fn parse_certificates(bytes: &[u8]) -> anyhow::Result<Self> {
        let bytes = bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(bytes);
        let mut certificates = CertificateDer::pem_slice_iter(bytes).collect::<Result<Vec<_>, _>>()?;
        if certificates.is_empty() {
            certificates.push(bytes.to_vec().into());
        }
        let is_valid = certificates.iter().all(|certificate| anchor_from_trusted_cert(certificate).is_ok());
        ensure!(is_valid, "expected X.509 certificates in PEM or DER");
        Ok(Self(certificates))
    }
}

/// A request, with what its response must repeat.
pub struct TokenRequest {
    digest: Hash,
    nonce: [u8; 16],
}

impl TokenRequest {
    pub fn new(digest: Hash, mut nonce: [u8; 16]) -> Self {
        // A positive integer without a leading zero.
        nonce[0] = nonce[0] & 0x3f | 0x40;
        Self { digest, nonce }
    }

    /// Section 2.4.1. It asks for the authority's certificate.
    pub fn encode_request(&self) -> Vec<u8> {
        let encode = |tag, parts: &[&[u8]]| {
            AnyRef::new(tag, &parts.concat()).and_then(|value| value.to_der()).expect("a request is short")
        };
        let algorithm =
            encode(Tag::Sequence, &[&encode(Tag::ObjectIdentifier, &[SHA256.as_bytes()]), &encode(Tag::Null, &[])]);
        let imprint = encode(Tag::Sequence, &[&algorithm, &encode(Tag::OctetString, &[&self.digest.0])]);
        let (version, nonce) = (encode(Tag::Integer, &[&[1]]), encode(Tag::Integer, &[&self.nonce]));
        encode(Tag::Sequence, &[&version, &imprint, &nonce, &encode(Tag::Boolean, &[&[0xff]])])
    }

    /// Section 2.4.2. Returns the token of `response`, if it is valid and answers this request.
    pub fn accept_response(&self, response: &[u8], authorities: &Authorities) -> anyhow::Result<Vec<u8>> {
        let read_fields = || list_children(AnyRef::from_der(response)?, Tag::Sequence);
        let fields = read_fields().context("the response is not one of RFC 3161")?;
        let status = list_children(*fields.first().context("the response is empty")?, Tag::Sequence)?;
        let code: u8 = status.first().context("the response has no status")?.decode_as()?;
        let (0 | 1, Some(token)) = (code, fields.get(1)) else {
            let texts = status.get(1).and_then(|texts| list_children(*texts, Tag::Sequence).ok()).unwrap_or_default();
            let text = texts.first().map(|text| String::from_utf8_lossy(text.value())).unwrap_or_default();
            bail!("the authority refuses the request with status {code}: {text:.200?}");
        };
        let bytes = token.to_der()?;
        let token = Token::parse_token(&bytes)?;
        token.verify_signature(authorities)?;
        ensure!(
            token.digest == self.digest && token.nonce == Some(&self.nonce[..]),
            "the token is for another request"
        );
        Ok(bytes)
    }
}

/// What a token states. Nothing of it is verified before [`Self::verify_signature`].
pub struct Token<'a> {
    pub digest: Hash,
    /// The latest time that the token's accuracy allows.
    pub time: Timestamp,
    generation_time: Timestamp,
    nonce: Option<&'a [u8]>,
    content: &'a [u8],
    certificates: Vec<CertificateDer<'static>>,
    signer_info: AnyRef<'a>,
}

pub(crate) fn list_children(value: AnyRef<'_>, expected_tag: Tag) -> anyhow::Result<Vec<AnyRef<'_>>> {
    let mut reader = SliceReader::new(get_value(value, expected_tag)?)?;
    std::iter::from_fn(|| (!reader.is_finished()).then(|| Ok(reader.decode()?))).collect()
}

fn get_value(value: AnyRef<'_>, expected_tag: Tag) -> anyhow::Result<&[u8]> {
    ensure!(value.tag() == expected_tag, "found {}, expected {expected_tag}", value.tag());
    Ok(value.value())
}

pub(crate) fn get_first_child(value: AnyRef<'_>, expected_tag: Tag) -> anyhow::Result<AnyRef<'_>> {
    list_children(value, expected_tag)?.first().copied().with_context(|| format!("a {expected_tag} is empty"))
}

/// Returns the content of a sequence of `expected_type` and an explicit field 0.
fn get_content(value: AnyRef<'_>, expected_type: ObjectIdentifier) -> anyhow::Result<AnyRef<'_>> {
    let [content_type, content] = list_children(value, Tag::Sequence)?[..] else { bail!("a content is missing") };
    ensure!(content_type.decode_as::<ObjectIdentifier>()? == expected_type, "expected content of type {expected_type}");
    get_first_child(content, FIRST_FIELD)
}

pub(crate) fn select_digest_algorithm(identifier: AnyRef<'_>) -> anyhow::Result<&'static digest::Algorithm> {
    match get_first_child(identifier, Tag::Sequence)?.decode_as()? {
        SHA256 => Ok(&digest::SHA256),
        SHA384 => Ok(&digest::SHA384),
        SHA512 => Ok(&digest::SHA512),
        other => bail!("digest algorithm {other} is not SHA-256, SHA-384 or SHA-512"),
    }
}

/// Section 2.4.2 allows fractions of a second, which X.509's parsers reject. They are rounded up to a nanosecond.
fn parse_generalized_time(value: AnyRef<'_>) -> anyhow::Result<Timestamp> {
    let text = str::from_utf8(get_value(value, Tag::GeneralizedTime)?)?;
    let (date, time) =
        text.split_at_checked(8).filter(|_| text.len() >= 15 && text.ends_with('Z')).context("a time is not in UTC")?;
    let truncated = orbital_contact_plan::truncate_fraction(time);
    let timestamp: Timestamp = format!("{date}T{truncated}").parse()?;
    Ok(timestamp.checked_add(SignedDuration::from_nanos((truncated != time).into()))?)
}

fn parse_accuracy(value: AnyRef<'_>) -> anyhow::Result<SignedDuration> {
    let parse_part = |part: AnyRef<'_>| {
        let unit_us = match part.tag() {
            Tag::Integer => 1_000_000,
            Tag::ContextSpecific { number: TagNumber(0), .. } => 1_000,
            _ => 1,
        };
        Ok(SignedDuration::from_micros(
            unit_us * i64::from(AnyRef::new(Tag::Integer, part.value())?.decode_as::<u32>()?),
        ))
    };
    list_children(value, Tag::Sequence)?.into_iter().take(3).map(parse_part).sum()
}

impl<'a> Token<'a> {
    /// Parses a `TimeStampToken`, which is CMS signed data (RFC 5652 section 5.1).
    pub fn parse_token(bytes: &'a [u8]) -> anyhow::Result<Self> {
        Self::parse_fields(bytes).context("the timestamp token is malformed")
    }

    fn parse_fields(bytes: &'a [u8]) -> anyhow::Result<Self> {
        let signed_data = list_children(get_content(AnyRef::from_der(bytes)?, SIGNED_DATA)?, Tag::Sequence)?;
        let [_, _, content, ref optional_fields @ .., signer_infos] = signed_data[..] else {
            bail!("it has no signer")
        };
        let [signer_info] = list_children(signer_infos, Tag::Set)?[..] else { bail!("it must have one signer") };
        let certificates = optional_fields.first().context("it has no certificate")?;
        let certificates =
            list_children(*certificates, FIRST_FIELD)?.into_iter().filter(|item| item.tag() == Tag::Sequence);
        let certificates =
            certificates.map(|certificate| Ok(certificate.to_der()?.into())).collect::<anyhow::Result<_>>()?;
        let content = get_value(get_content(content, TST_INFO)?, Tag::OctetString)?;
        let info = list_children(AnyRef::from_der(content)?, Tag::Sequence)?;
        let [version, _, imprint, _, time, ref optional_fields @ ..] = info[..] else { bail!("it has no time") };
        ensure!(version.decode_as::<u8>()? == 1, "its version is not 1");
        let [algorithm, digest] = list_children(imprint, Tag::Sequence)?[..] else { bail!("it has no digest") };
        ensure!(select_digest_algorithm(algorithm)? == &digest::SHA256, "its digest is not SHA-256");
        let find_field = |tag| optional_fields.iter().copied().find(|field| field.tag() == tag);
        let generation_time = parse_generalized_time(time)?;
        let accuracy = find_field(Tag::Sequence).map(parse_accuracy).transpose()?;
        Ok(Self {
            digest: Hash(get_value(digest, Tag::OctetString)?.try_into()?),
            time: generation_time.checked_add(accuracy.unwrap_or_default())?,
            generation_time,
            nonce: find_field(Tag::Integer).map(AnyRef::value),
            content,
            certificates,
            signer_info,
        })
    }

    /// Returns the subject of the authority's certificate, which must have been valid at the token's time.
    pub fn verify_signature(&self, authorities: &Authorities) -> anyhow::Result<String> {
        let signer_info = list_children(self.signer_info, Tag::Sequence)?;
        let [_, _, algorithm, attributes, signature_algorithm, signature, ..] = signer_info[..] else {
            bail!("the token has no signature")
        };
        let find_attribute = |expected_type: ObjectIdentifier| {
            for attribute in list_children(attributes, FIRST_FIELD)? {
                if let [attribute_type, values] = list_children(attribute, Tag::Sequence)?[..]
                    && attribute_type.decode_as() == Ok(expected_type)
                {
                    return get_first_child(values, Tag::Set);
                }
            }
            bail!("the token lacks the signed attribute {expected_type}")
        };
        let content_digest = digest::digest(select_digest_algorithm(algorithm)?, self.content);
        ensure!(
            find_attribute(CONTENT_TYPE)?.decode_as() == Ok(TST_INFO)
                && get_value(find_attribute(MESSAGE_DIGEST)?, Tag::OctetString)? == content_digest.as_ref(),
            "the token's signature is for another content"
        );
        // RFC 5816. The digest only selects the certificate, whose key must still verify the signature.
        let (identifiers, default_algorithm) = match find_attribute(SIGNING_CERTIFICATE_V2) {
            Ok(identifiers) => (identifiers, &digest::SHA256),
            Err(_) => (find_attribute(SIGNING_CERTIFICATE)?, &digest::SHA1_FOR_LEGACY_USE_ONLY),
        };
        let identifier = get_first_child(get_first_child(identifiers, Tag::Sequence)?, Tag::Sequence)?;
        let (algorithm, certificate_digest) = match list_children(identifier, Tag::Sequence)?[..] {
            [algorithm, digest, ..] if algorithm.tag() == Tag::Sequence => {
                (select_digest_algorithm(algorithm)?, digest)
            }
            [digest, ..] => (default_algorithm, digest),
            [] => bail!("the token names no certificate"),
        };
        let is_named = |der: &&CertificateDer| digest::digest(algorithm, der).as_ref() == certificate_digest.value();
        let certificate_der =
            self.certificates.iter().find(is_named).context("the token lacks its signer's certificate")?;
        let certificate = SignerCertificate::parse_certificate(certificate_der)?;
        // RFC 5652 section 5.4: the signature covers the attributes with the tag of a set.
        let message = AnyRef::new(Tag::Set, attributes.value())?.to_der()?;
        certificate.verify_signature(signature_algorithm, &message, get_value(signature, Tag::OctetString)?)?;
        certificate.verify_path(&authorities.0, &self.certificates, self.generation_time)?;
        Ok(certificate.subject)
    }
}
