//! Key and signature types, and the interfaces through which protocol code signs and verifies.

use crate::{
    codec::{Statement, hash_value},
    derive::*,
};
use orbital_merkle::Hash;
use std::{fmt, sync::Arc};

macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident[$length:literal]) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.16}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_bytes!(Ed25519PublicKey[32]);
define_bytes!(Ed25519Signature[64]);
define_bytes!(X25519PublicKey[32]);
define_bytes! {
    /// A compressed BLS12-381 G2 point.
    BlsPublicKey[96]
}
define_bytes! {
    /// A compressed BLS12-381 G1 point: one signature or an aggregate.
    BlsSignature[48]
}

/// The public keys of a satellite, gateway or validator.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeKeys {
    /// Signs receipts, ground votes and outcomes, and authenticates TLS.
    pub ed25519: Ed25519PublicKey,
    /// Signs everything that is aggregated.
    pub bls: BlsPublicKey,
    /// Proves knowledge of the BLS secret key, which rules out rogue-key attacks on aggregates.
    pub bls_possession: BlsSignature,
    /// Yields the pairwise keys that authenticate frames in a pass.
    pub x25519: X25519PublicKey,
}

/// Holds the secret keys of one node or principal.
pub trait Signer: Send + Sync {
    fn get_ed25519_key(&self) -> Ed25519PublicKey;
    fn get_node_keys(&self) -> NodeKeys;
    fn sign_ed25519(&self, message: &Hash) -> Ed25519Signature;
    fn sign_bls(&self, message: &Hash) -> BlsSignature;
    /// Returns the same secret on both sides.
    fn derive_shared_secret(&self, peer_key: &X25519PublicKey) -> [u8; 32];

    /// Returns whether the node has deleted this key from its disk, or will do so by itself.
    fn is_expiring(&self) -> bool {
        false
    }
}

/// Signs as the wrapped signer does, and reports [`Signer::is_expiring`].
pub struct ExpiringSigner(pub Arc<dyn Signer>);

impl Signer for ExpiringSigner {
    fn get_ed25519_key(&self) -> Ed25519PublicKey {
        self.0.get_ed25519_key()
    }

    fn get_node_keys(&self) -> NodeKeys {
        self.0.get_node_keys()
    }

    fn sign_ed25519(&self, message: &Hash) -> Ed25519Signature {
        self.0.sign_ed25519(message)
    }

    fn sign_bls(&self, message: &Hash) -> BlsSignature {
        self.0.sign_bls(message)
    }

    fn derive_shared_secret(&self, peer_key: &X25519PublicKey) -> [u8; 32] {
        self.0.derive_shared_secret(peer_key)
    }

    fn is_expiring(&self) -> bool {
        true
    }
}

/// The claim that `key` signed `message`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SignatureClaim<Key, Signature> {
    pub key: Key,
    pub message: Hash,
    pub signature: Signature,
}

pub type Ed25519Claim = SignatureClaim<Ed25519PublicKey, Ed25519Signature>;
pub type BlsClaim = SignatureClaim<BlsPublicKey, BlsSignature>;

/// The signers of one message within an aggregate.
#[derive(Debug, Clone)]
pub struct BlsGroup<'a> {
    pub keys: Vec<&'a BlsPublicKey>,
    pub message: Hash,
}

/// Verifies and aggregates signatures.
pub trait SignatureScheme: Send + Sync {
    fn create_signer(&self, seed: [u8; 32]) -> Arc<dyn Signer>;
    /// Returns whether every claim holds. The result for a claim does not depend on its batch.
    fn verify_ed25519(&self, claims: &[Ed25519Claim]) -> bool;
    /// Like [`Self::verify_ed25519`], for claims that recur, as with each command of a sequence. A scheme may cache the result.
    fn verify_repeated_ed25519(&self, claims: &[Ed25519Claim]) -> bool {
        self.verify_ed25519(claims)
    }
    /// Returns whether every claim holds individually.
    fn verify_bls(&self, claims: &[BlsClaim]) -> bool;
    /// The caller guarantees that all keys are distinct and passed [`Self::verify_node_keys`].
    fn verify_bls_aggregate(&self, groups: &[BlsGroup<'_>], signature: &BlsSignature) -> bool;
    /// Returns whether each signature is the aggregate of its own group, as [`Self::verify_bls_aggregate`] would.
    fn verify_bls_aggregates(&self, batch: &[(BlsGroup<'_>, BlsSignature)]) -> bool {
        batch.iter().all(|(group, signature)| self.verify_bls_aggregate(std::slice::from_ref(group), signature))
    }
    /// Returns `None` if `signatures` is empty or one is malformed.
    fn aggregate_bls(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;
    /// Checks that the keys are well formed and that the proof of possession holds.
    fn verify_node_keys(&self, keys: &NodeKeys) -> bool;
    /// Rejects malformed keys and keys of small order, for which anyone can sign.
    fn verify_ed25519_key(&self, key: &Ed25519PublicKey) -> bool;
}

/// Binds statements to one genesis, so that no signature is valid in another fleet.
#[derive(Clone)]
pub struct CryptoContext {
    pub genesis_hash: Hash,
    pub scheme: Arc<dyn SignatureScheme>,
}

impl CryptoContext {
    /// Returns the 32 bytes that are signed for `statement`.
    pub fn compute_message<S: Statement>(&self, statement: &S) -> Hash {
        hash_value(S::DOMAIN, &(self.genesis_hash, statement))
    }

    pub fn sign_ed25519(&self, signer: &dyn Signer, statement: &impl Statement) -> Ed25519Signature {
        signer.sign_ed25519(&self.compute_message(statement))
    }

    pub fn sign_bls(&self, signer: &dyn Signer, statement: &impl Statement) -> BlsSignature {
        signer.sign_bls(&self.compute_message(statement))
    }

    pub fn create_claim<K: Copy, S: Copy>(
        &self,
        key: &K,
        statement: &impl Statement,
        signature: &S,
    ) -> SignatureClaim<K, S> {
        SignatureClaim { key: *key, message: self.compute_message(statement), signature: *signature }
    }

    #[must_use]
    pub fn verify_ed25519(
        &self,
        key: &Ed25519PublicKey,
        statement: &impl Statement,
        signature: &Ed25519Signature,
    ) -> bool {
        self.scheme.verify_ed25519(&[self.create_claim(key, statement, signature)])
    }

    #[must_use]
    pub fn verify_bls(&self, key: &BlsPublicKey, statement: &impl Statement, signature: &BlsSignature) -> bool {
        self.scheme.verify_bls(&[self.create_claim(key, statement, signature)])
    }
}

impl fmt::Debug for CryptoContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CryptoContext").field("genesis_hash", &self.genesis_hash).finish_non_exhaustive()
    }
}
