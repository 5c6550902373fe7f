//! A seed under a passphrase: AES-256-GCM-SIV (RFC 8452), with a key from Argon2id (RFC 9106).

use crate::{Passphrase, PassphraseSource};
use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit};
use argon2::{Algorithm, Argon2, Params, Version};
use orbital_config::KeySeed;
use orbital_protocol::SigningError;
use std::path::Path;
use zeroize::Zeroizing;

pub(crate) const ENCRYPTED_KEY_TAG: &str = "orbital-encrypted-key-v1";

// The second recommended option of RFC 9106, section 4. The tag fixes it, so no file can ask for more memory.
const MEMORY_KIB: u32 = 64 << 10;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;
/// Each salt gives a new cipher key, which encrypts one message.
const NONCE: [u8; 12] = [0; 12];

pub struct EncryptedKey {
    salt: [u8; 16],
    /// The seed and the authentication tag.
    ciphertext: [u8; 48],
}

impl EncryptedKey {
    pub(crate) fn encrypt_seed(seed: &KeySeed, passphrase: &Passphrase) -> Self {
        let salt = rand::random();
        let ciphertext = create_cipher(passphrase, &salt).encrypt(&NONCE.into(), &seed[..]);
        Self { salt, ciphertext: ciphertext.expect("a seed is short").try_into().expect("a tag has 16 bytes") }
    }

    pub(crate) fn parse_text(text: &str) -> Result<Self, String> {
        let mut key = Self { salt: [0; _], ciphertext: [0; _] };
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            [ENCRYPTED_KEY_TAG, salt, ciphertext]
                if hex::decode_to_slice(salt, &mut key.salt).is_ok()
                    && hex::decode_to_slice(ciphertext, &mut key.ciphertext).is_ok() =>
            {
                Ok(key)
            }
            _ => Err(format!("expected `{ENCRYPTED_KEY_TAG}`, then 32 and 96 hexadecimal digits")),
        }
    }

    pub(crate) fn format_text(&self) -> String {
        format!("{ENCRYPTED_KEY_TAG} {} {}\n", hex::encode(self.salt), hex::encode(self.ciphertext))
    }

    pub(crate) fn unlock_seed(
        &self,
        path: &Path,
        source: &PassphraseSource,
    ) -> Result<Zeroizing<KeySeed>, SigningError> {
        source.use_passphrase(&format!("passphrase of {}", path.display()), |passphrase| {
            let plaintext = create_cipher(passphrase, &self.salt).decrypt(&NONCE.into(), &self.ciphertext[..]);
            let create_error = |_| SigningError("the passphrase is wrong, or the file is damaged".into());
            let plaintext = Zeroizing::new(plaintext.map_err(create_error)?);
            Ok(Zeroizing::new(plaintext[..].try_into().expect("the ciphertext has a fixed size")))
        })
    }
}

fn create_cipher(passphrase: &Passphrase, salt: &[u8; 16]) -> Aes256GcmSiv {
    let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the constants are valid");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
        .expect("a passphrase has less than 4 GiB");
    Aes256GcmSiv::new(&(*key).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The text was computed with `Argon2id` and `AESGCMSIV` of the Python package `cryptography`.
    #[test]
    fn decrypt_known_answer_only_with_its_passphrase() {
        let key = EncryptedKey::parse_text(
            "orbital-encrypted-key-v1 000102030405060708090a0b0c0d0e0f 5913532a3db2ec7662975b94642675525d7a7e7a3bc156dcbf5890e8f9bd96f6dc708c7cb83c03d00eacf363d0bca9a6",
        )
        .unwrap();
        let unlock_seed =
            |text: &str| key.unlock_seed(Path::new("key"), &PassphraseSource::Given(text.to_owned().into()));
        assert_eq!(*unlock_seed("correct horse").unwrap(), [7; 32]);
        assert!(unlock_seed("correct horse ").unwrap_err().0.contains("passphrase is wrong"));
    }
}
