//! OpenSSH's encodings of Ed25519 keys and signatures (RFC 8709), and its strings (RFC 4251, section 5).

use base64::prelude::{BASE64_STANDARD, Engine};
use orbital_protocol::Ed25519PublicKey;

const KEY_TYPE: &str = "ssh-ed25519";

/// Returns whether `text` looks like an OpenSSH public key of any type.
pub(crate) fn is_openssh_key(text: &str) -> bool {
    ["ssh-", "sk-", "ecdsa-"].iter().any(|prefix| text.starts_with(prefix))
}

pub(crate) fn parse_openssh_key(text: &str) -> Result<Ed25519PublicKey, String> {
    if text.lines().count() > 1 {
        return Err("the file has several lines, expected one OpenSSH public key".into());
    }
    let mut fields = text.split_whitespace();
    let key_type = fields.next().unwrap_or_default();
    if key_type != KEY_TYPE {
        return Err(format!("the key has type `{key_type:.40}`, expected `{KEY_TYPE}`"));
    }
    let blob = fields.next().and_then(|field| BASE64_STANDARD.decode(field).ok());
    let key = blob.and_then(|blob| decode_blob(&blob));
    key.map(Ed25519PublicKey).ok_or_else(|| format!("the text after `{KEY_TYPE}` is not a whole public key"))
}

/// Returns the content of a `.pub` file.
pub fn format_openssh_key(key: &Ed25519PublicKey) -> String {
    format!("{KEY_TYPE} {}\n", BASE64_STANDARD.encode(encode_key_blob(key)))
}

pub(crate) fn encode_key_blob(key: &Ed25519PublicKey) -> Vec<u8> {
    [encode_string(KEY_TYPE.as_bytes()), encode_string(&key.0)].concat()
}

/// Returns the bytes of a key or a signature.
pub(crate) fn decode_blob<const SIZE: usize>(mut blob: &[u8]) -> Option<[u8; SIZE]> {
    let (key_type, bytes) = (take_string(&mut blob)?, take_string(&mut blob)?);
    bytes.try_into().ok().filter(|_| key_type == KEY_TYPE.as_bytes() && blob.is_empty())
}

pub(crate) fn encode_string(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

pub(crate) fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size = u32::from_be_bytes(input.split_off(..4)?.try_into().ok()?);
    input.split_off(..size as usize)
}
