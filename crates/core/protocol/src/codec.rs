//! The canonical encoding (borsh) and domain-separated hashing.

use crate::derive::*;
use borsh::io;
use orbital_merkle::Hash;
use sha2::{Digest, Sha256};
use std::{ops::Deref, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(String),
    #[error("format_version {version} is not supported, expected {expected_version}")]
    UnsupportedVersion { version: u32, expected_version: u32 },
}

pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory does not fail")
}

pub fn get_encoded_size(value: &(impl BorshSerialize + ?Sized)) -> usize {
    borsh::object_length(value).expect("encoding to memory does not fail")
}

/// Decodes exactly one value. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// Encodes `value` after a format version byte.
pub fn encode_versioned(version: u8, value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(version, value))
}

pub fn decode_versioned<T: BorshDeserialize>(expected_version: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    let (&version, rest) = bytes.split_first().ok_or_else(|| DecodeError::Malformed("input is empty".into()))?;
    check_version(version.into(), expected_version.into())?;
    decode(rest)
}

/// Encodes a list that was appended to a message. An empty one takes no bytes, so earlier releases decode the message.
pub fn serialize_suffix<T: BorshSerialize>(items: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    if items.is_empty() { Ok(()) } else { BorshSerialize::serialize(items, writer) }
}

/// Decodes the rest of a message as written by [`serialize_suffix`].
pub fn deserialize_suffix<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let items: Vec<T> = borsh::from_slice(&bytes)?;
    if items.is_empty() {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a suffix of 0 items must be omitted"));
    }
    Ok(items)
}

/// Parses a JSON document with a top-level `format_version`, which is checked before any other field.
pub fn parse_versioned_json<T: serde::de::DeserializeOwned>(
    expected_version: u32,
    text: &str,
) -> Result<T, DecodeError> {
    #[derive(Deserialize)]
    struct Versioned {
        format_version: u32,
    }
    let convert_error = |error: serde_json::Error| DecodeError::Malformed(error.to_string());
    check_version(serde_json::from_str::<Versioned>(text).map_err(convert_error)?.format_version, expected_version)?;
    serde_json::from_str(text).map_err(convert_error)
}

/// Fails unless `text` is the JSON form of `value`, apart from whitespace, the order of fields and the case of
/// hexadecimal digits. By itself, serde also takes an array for an object and a missing field for `null`.
pub fn check_json_layout(value: &impl Serialize, text: &str) -> Result<(), DecodeError> {
    let parse_value = |text: &str| serde_json::from_str::<serde_json::Value>(&text.to_ascii_lowercase()).ok();
    if parse_value(text) != parse_value(&format_json(value)) {
        return Err(DecodeError::Malformed("a field is missing or has the wrong JSON type".into()));
    }
    Ok(())
}

pub fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("all map keys are numbers or strings") + "\n"
}

pub fn check_version(version: u32, expected_version: u32) -> Result<(), DecodeError> {
    if version == expected_version {
        Ok(())
    } else {
        Err(DecodeError::UnsupportedVersion { version, expected_version })
    }
}

/// Returns `SHA-256(borsh(domain) || borsh(value))`. Distinct domains never share an input.
pub fn hash_value(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
    struct HashWriter(Sha256);
    impl io::Write for HashWriter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.update(bytes);
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut writer = HashWriter(Sha256::new());
    borsh::to_writer(&mut writer, &(domain, value)).expect("hashing does not fail");
    Hash(writer.0.finalize().into())
}

/// Returns [`hash_value`] of the value that encodes as `bytes`.
pub fn hash_encoding(domain: &str, bytes: &[u8]) -> Hash {
    Hash(Sha256::new().chain_update(encode(domain)).chain_update(bytes).finalize().into())
}

/// A type with its own domain for hashing and signing.
pub trait Statement: BorshSerialize {
    /// Unique per type, such as `orbital/1/checkpoint`.
    const DOMAIN: &'static str;

    fn compute_hash(&self) -> Hash {
        hash_value(Self::DOMAIN, self)
    }
}

/// An immutable, cheaply cloned value with its hash. It encodes as the value alone.
#[derive(Debug)]
pub struct Hashed<T>(Arc<(T, Hash)>);

impl<T: Statement> Hashed<T> {
    pub fn new(value: T) -> Self {
        let hash = value.compute_hash();
        Self(Arc::new((value, hash)))
    }
}

impl<T> Hashed<T> {
    pub fn get_hash(&self) -> Hash {
        self.0.1
    }
}

impl<T> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T> PartialEq for Hashed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.get_hash() == other.get_hash()
    }
}

impl<T> Eq for Hashed<T> {}

impl<T: BorshSerialize> BorshSerialize for Hashed<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&**self, writer)
    }
}

impl<T: Statement + BorshDeserialize> BorshDeserialize for Hashed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}

impl<T: Serialize> Serialize for Hashed<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&**self, serializer)
    }
}

impl<'de, T: Statement + Deserialize<'de>> Deserialize<'de> for Hashed<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <T as Deserialize>::deserialize(deserializer).map(Self::new)
    }
}
