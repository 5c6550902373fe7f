//! Frame encryption with AES-256-GCM-SIV (RFC 8452).
//!
//! Nonces count up from a value that is random at each start, so they depend on neither the disk, the clock nor a
//! return path. Should the random source repeat, this mode reveals only whether two frames are identical.

use crate::MAX_FRAME_SIZE;
use crate::frame::{FrameError, Header, InstanceId};
use aes_gcm_siv::Aes256GcmSiv;
use aes_gcm_siv::aead::{Aead, Payload};
use hmac::{Hmac, KeyInit, Mac};
use orbital_protocol::{NodeId, X25519PublicKey, codec};
use sha2::Sha256;

pub const FORMAT_VERSION: u8 = 2;
/// Set in the version byte if the sender's public key follows it.
const SENDER_KEY_FLAG: u8 = 0x80;
const FRAME_NUMBER_SIZE: usize = 6;
const NONCE_SIZE: usize = FRAME_NUMBER_SIZE + size_of::<InstanceId>();
const TAG_SIZE: usize = 16;

/// The X25519 secret that this node shares with a peer, and the key of this node that yields it.
#[derive(Clone, Copy)]
pub struct LinkSecret {
    pub own_key: X25519PublicKey,
    pub shared_secret: [u8; 32],
}

/// Numbers all frames of one endpoint. Its 48 bits last 89 years at 100,000 frames per second.
pub(crate) struct FrameNumbers(pub u64);

impl FrameNumbers {
    fn take_number(&mut self) -> [u8; FRAME_NUMBER_SIZE] {
        let [number @ .., _, _] = self.0.to_le_bytes();
        self.0 = self.0.wrapping_add(1);
        number
    }
}

/// The key of one direction between two nodes.
pub(crate) struct FrameKey([u8; 32]);

impl FrameKey {
    /// The direction is part of the key, so that a frame cannot be reflected to its sender.
    pub fn derive(network_id: &[u8; 32], shared_secret: &[u8; 32], sender: NodeId, receiver: NodeId) -> Self {
        let key = Hmac::<Sha256>::new_from_slice(shared_secret)
            .expect("HMAC accepts keys of any size")
            .chain_update(b"orbital link v2")
            .chain_update(network_id)
            .chain_update(sender.0.to_le_bytes())
            .chain_update(receiver.0.to_le_bytes());
        Self(key.finalize().into_bytes().into())
    }

    /// The header starts with the instance, which travels as the second half of the nonce.
    pub fn encrypt_frame(
        &self,
        numbers: &mut FrameNumbers,
        sender_key: Option<&X25519PublicKey>,
        header: &Header,
        payload: &[u8],
    ) -> Vec<u8> {
        let mut datagram = match sender_key {
            Some(key) => [&[FORMAT_VERSION | SENDER_KEY_FLAG], &key.0[..]].concat(),
            None => vec![FORMAT_VERSION],
        };
        datagram.extend(numbers.take_number());
        datagram.extend(header.stream.instance);
        let nonce: [u8; NONCE_SIZE] = *datagram.last_chunk().expect("the nonce was just appended");
        let plaintext = [&codec::encode(header)[size_of::<InstanceId>()..], payload].concat();
        let ciphertext = self.create_cipher().encrypt(&nonce.into(), Payload { msg: &plaintext, aad: &datagram });
        datagram.extend(ciphertext.expect("a frame is far below the cipher's size limit"));
        assert!(datagram.len() <= MAX_FRAME_SIZE, "frame size {} exceeds MAX_FRAME_SIZE", datagram.len());
        datagram
    }

    /// Returns the encoded header followed by the payload, if the frame is authentic.
    pub fn decrypt_frame(&self, frame: &EncryptedFrame<'_>) -> Option<Vec<u8>> {
        let payload = Payload { msg: frame.ciphertext, aad: frame.associated_data };
        let plaintext = self.create_cipher().decrypt(&frame.nonce.into(), payload).ok()?;
        Some([&frame.nonce[FRAME_NUMBER_SIZE..], &plaintext].concat())
    }

    fn create_cipher(&self) -> Aes256GcmSiv {
        Aes256GcmSiv::new(&self.0.into())
    }
}

/// What a frame shows without its key. Nothing in it is verified.
pub struct EncryptedFrame<'a> {
    /// Present if the sender gets no answer, since the receiver may not know its key yet.
    pub sender_key: Option<X25519PublicKey>,
    pub nonce: [u8; NONCE_SIZE],
    associated_data: &'a [u8],
    /// Ends with the tag.
    ciphertext: &'a [u8],
}

impl<'a> EncryptedFrame<'a> {
    pub fn parse(datagram: &'a [u8]) -> Result<Self, FrameError> {
        let size_error = FrameError::InvalidSize(datagram.len());
        let (&first_byte, mut rest) = datagram.split_first().ok_or(size_error)?;
        if first_byte & !SENDER_KEY_FLAG != FORMAT_VERSION {
            return Err(FrameError::UnsupportedVersion(first_byte & !SENDER_KEY_FLAG));
        }
        let mut sender_key = None;
        if first_byte & SENDER_KEY_FLAG != 0 {
            let (key, following) = rest.split_first_chunk().ok_or(size_error)?;
            sender_key = Some(X25519PublicKey(*key));
            rest = following;
        }
        let (&nonce, ciphertext) = rest.split_first_chunk().ok_or(size_error)?;
        if ciphertext.len() < TAG_SIZE || datagram.len() > MAX_FRAME_SIZE {
            return Err(size_error);
        }
        Ok(Self { sender_key, nonce, associated_data: &datagram[..datagram.len() - ciphertext.len()], ciphertext })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Acknowledgement, MAX_OVERHEAD, SegmentHeader, StreamId, decode_frame};

    fn create_key(sender: u16, receiver: u16) -> FrameKey {
        FrameKey::derive(&[1; 32], &[2; 32], NodeId(sender), NodeId(receiver))
    }

    fn create_largest_header() -> Header {
        let stream = StreamId { instance: [3; 6], number: 4 };
        Header {
            stream,
            counter: 6,
            base_sequence: 5,
            requests_acknowledgement: true,
            acknowledgement: Some(Acknowledgement { stream, counter: 7, next_sequence: 8, received_bitmap: Some(2) }),
            content: crate::frame::Content::Segment(SegmentHeader { sequence_offset: 1, first_message_offset: 2 }),
        }
    }

    fn create_frame() -> Vec<u8> {
        let sender_key = X25519PublicKey([10; 32]);
        create_key(1, 1001).encrypt_frame(&mut FrameNumbers(9), Some(&sender_key), &create_largest_header(), b"abc")
    }

    fn decrypt_datagram(key: &FrameKey, datagram: &[u8]) -> Option<Vec<u8>> {
        key.decrypt_frame(&EncryptedFrame::parse(datagram).ok()?)
    }

    /// The expected frame was computed with Python's `hmac` module and the `AESGCMSIV` class of `cryptography`.
    #[test]
    fn match_known_encoding() {
        let frame = create_frame();
        let hex: String = frame.iter().map(|byte| format!("{byte:02x}")).collect();
        let expected = "820a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0900\
                        0000000003030303030353a59402fdab215251f48ca62ab28094c0f5c430ba505bd0de\
                        f3173efde11fc7e63693dfc5024de2ae175e706bbbb47278479d294531ee167cdb4e40";
        assert_eq!(hex, expected);
        assert_eq!(frame.len(), MAX_OVERHEAD + 3);
        let plaintext = decrypt_datagram(&create_key(1, 1001), &frame).unwrap();
        assert_eq!(decode_frame(&plaintext), Ok((create_largest_header(), &b"abc"[..])));
    }

    #[test]
    fn reject_every_bit_flip_truncation_and_reflection() {
        let key = create_key(1, 1001);
        let frame = create_frame();
        assert_eq!(decrypt_datagram(&create_key(1001, 1), &frame), None);
        for bit in 0..frame.len() * 8 {
            let mut corrupted = frame.clone();
            corrupted[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decrypt_datagram(&key, &corrupted), None);
            assert_eq!(decrypt_datagram(&key, &frame[..bit / 8]), None);
        }
    }
}
