//! The production signature scheme: Ed25519 under ZIP 215, BLS12-381 with minimal signatures, and X25519.

use crate::{codec::hash_value, crypto::*};
use blst::{BLST_ERROR::BLST_SUCCESS, blst_fp12, min_sig as bls};
use ed25519_zebra as ed25519;
use orbital_merkle::Hash;
use parking_lot::RwLock;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::OnceLock;

/// The proof-of-possession ciphersuite of draft-irtf-cfrg-bls-signature, section 4.2.3.
const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A fleet of 301 satellites and 24 centers has about 500 BLS keys.
const MAX_CACHED_KEY_COUNT: usize = 4096;
/// A sequence and its receipt have about 6 claims of 128 bytes.
const MAX_CACHED_CLAIM_COUNT: usize = 1024;

/// All secret keys of one node or principal, derived from one seed.
pub struct SecretKeys {
    seed: [u8; 32],
    ed25519: ed25519::SigningKey,
    bls: bls::SecretKey,
    x25519: x25519_dalek::StaticSecret,
    node_keys: OnceLock<NodeKeys>,
}

impl SecretKeys {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed,
            ed25519: hash_value("orbital/1/key/ed25519", &seed).0.into(),
            bls: bls::SecretKey::key_gen(&hash_value("orbital/1/key/bls", &seed).0, &[]).expect("32 bytes suffice"),
            x25519: hash_value("orbital/1/key/x25519", &seed).0.into(),
            node_keys: OnceLock::new(),
        }
    }

    /// Draws a seed from a generator that the operating system seeds.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.seed
    }

    /// Returns the RFC 8032 private key, for TLS. TLS 1.3 signs inputs of more than 64 bytes and the protocol signs
    /// 32-byte digests, so neither signature is valid in the other role.
    pub fn get_ed25519_secret(&self) -> [u8; 32] {
        self.ed25519.to_bytes()
    }
}

impl Signer for SecretKeys {
    fn get_ed25519_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.ed25519.verification_key().into())
    }

    fn get_node_keys(&self) -> NodeKeys {
        let create_keys = || {
            let bls_key = self.bls.sk_to_pk().compress();
            NodeKeys {
                ed25519: self.get_ed25519_key(),
                bls: BlsPublicKey(bls_key),
                bls_possession: BlsSignature(self.bls.sign(&bls_key, POSSESSION_DOMAIN, &[]).compress()),
                x25519: X25519PublicKey(x25519_dalek::PublicKey::from(&self.x25519).to_bytes()),
            }
        };
        self.node_keys.get_or_init(create_keys).clone()
    }

    fn sign_ed25519(&self, message: &Hash) -> Ed25519Signature {
        Ed25519Signature(self.ed25519.sign(&message.0).to_bytes())
    }

    fn sign_bls(&self, message: &Hash) -> BlsSignature {
        BlsSignature(self.bls.sign(&message.0, SIGNATURE_DOMAIN, &[]).compress())
    }

    fn derive_shared_secret(&self, peer_key: &X25519PublicKey) -> [u8; 32] {
        self.x25519.diffie_hellman(&peer_key.0.into()).to_bytes()
    }
}

#[derive(Default)]
pub struct StandardScheme {
    /// Decompression and the subgroup check cost more than adding 21 keys.
    bls_keys: RwLock<HashMap<BlsPublicKey, bls::PublicKey>>,
    /// Those of [`SignatureScheme::verify_repeated_ed25519`].
    valid_claims: RwLock<HashSet<Ed25519Claim>>,
}

impl StandardScheme {
    /// Rejects the point at infinity and points outside the subgroup, which `PublicKey::from_bytes` accepts.
    fn decode_bls_key(&self, key: &BlsPublicKey) -> Option<bls::PublicKey> {
        if let Some(point) = self.bls_keys.read().get(key) {
            return Some(*point);
        }
        let point = bls::PublicKey::key_validate(&key.0).ok()?;
        let mut cache = self.bls_keys.write();
        if cache.len() >= MAX_CACHED_KEY_COUNT {
            cache.clear();
        }
        cache.insert(*key, point);
        Some(point)
    }

    fn verify_bls_claims(&self, claims: &[BlsClaim]) -> Option<bool> {
        // Claims on one message collapse into a random linear combination, which needs one pairing.
        let mut groups: HashMap<Hash, (Vec<bls::PublicKey>, Vec<bls::Signature>)> = HashMap::new();
        for claim in claims {
            let (keys, signatures) = groups.entry(claim.message).or_default();
            keys.push(self.decode_bls_key(&claim.key)?);
            signatures.push(decode_bls_signature(&claim.signature)?);
        }
        let mut combined_keys = Vec::new();
        let mut total = Vec::new();
        for (message, (keys, signatures)) in &groups {
            let scalars: Vec<u8> = keys.iter().flat_map(|_| rand::random_range(1..=u64::MAX).to_le_bytes()).collect();
            let key = bls::AggregatePublicKey::aggregate_with_randomness(keys, &scalars, 64, false).ok()?;
            let signature = bls::AggregateSignature::aggregate_with_randomness(signatures, &scalars, 64, false).ok()?;
            combined_keys.push((*message, key.to_public_key()));
            total.push(signature.to_signature());
        }
        Some(verify_pairings(&combined_keys, &add_signatures(&total)?))
    }

    fn combine_keys(&self, keys: &[&BlsPublicKey]) -> Option<bls::PublicKey> {
        let keys: Vec<_> = keys.iter().map(|key| self.decode_bls_key(key)).collect::<Option<_>>()?;
        Some(bls::AggregatePublicKey::aggregate(&keys.iter().collect::<Vec<_>>(), false).ok()?.to_public_key())
    }

    /// Each signature has a random weight, so that no two errors cancel. Messages of the same keys share a Miller loop.
    fn verify_bls_batch(&self, batch: &[(BlsGroup<'_>, BlsSignature)]) -> Option<bool> {
        let signatures: Vec<_> =
            batch.iter().map(|(_, signature)| decode_bls_signature(signature)).collect::<Option<_>>()?;
        let weights = Vec::from_iter(batch.iter().map(|_| rand::random_range(1..=u64::MAX)));
        // The safe interface of blst multiplies the hash of a message only by signing it.
        let weigh_message = |((group, _), weight): (&(BlsGroup<'_>, _), &u64)| {
            let mut scalar = [0; 32];
            scalar[24..].copy_from_slice(&weight.to_be_bytes());
            Some(bls::SecretKey::from_bytes(&scalar).ok()?.sign(&group.message.0, SIGNATURE_DOMAIN, &[]))
        };
        let messages: Vec<_> = batch.iter().zip(&weights).map(weigh_message).collect::<Option<_>>()?;
        let (mut key_sums, mut message_sums) = (Vec::new(), Vec::new());
        for (keys, indexes) in select_pairing_terms(batch.iter().map(|(group, _)| group.keys.as_slice())) {
            let key_sum = self.combine_keys(&keys)?;
            // See `verify_bls_groups`.
            if key_sum != bls::PublicKey::default() {
                key_sums.push(key_sum.into());
                message_sums
                    .push(add_signatures(&Vec::from_iter(indexes.iter().map(|index| messages[*index])))?.into());
            }
        }
        let scalars = Vec::from_iter(weights.iter().flat_map(|weight| weight.to_le_bytes()));
        let total = bls::AggregateSignature::aggregate_with_randomness(&signatures, &scalars, 64, false).ok()?;
        let mut expected = blst_fp12::default();
        blst::Pairing::aggregated(&mut expected, &blst::blst_p1_affine::from(total.to_signature()));
        Some(
            !key_sums.is_empty()
                && blst_fp12::finalverify(&blst_fp12::miller_loop_n(&key_sums, &message_sums), &expected),
        )
    }

    fn verify_bls_groups(&self, groups: &[BlsGroup<'_>], signature: &BlsSignature) -> Option<bool> {
        let mut combined_keys: Vec<_> =
            groups.iter().map(|group| Some((group.message, self.combine_keys(&group.keys)?))).collect::<Option<_>>()?;
        // The keys of colluding signers can sum to the point at infinity, which blst rejects. Their valid signatures
        // cancel too, so the group contributes nothing to the pairing. At least one other group must remain.
        combined_keys.retain(|(_, key)| *key != bls::PublicKey::default());
        Some(verify_pairings(&combined_keys, &decode_bls_signature(signature)?))
    }
}

impl SignatureScheme for StandardScheme {
    fn create_signer(&self, seed: [u8; 32]) -> std::sync::Arc<dyn Signer> {
        crate::create_standard_signer(seed)
    }

    fn verify_repeated_ed25519(&self, claims: &[Ed25519Claim]) -> bool {
        if claims.iter().all(|claim| self.valid_claims.read().contains(claim)) {
            return true;
        }
        let is_valid = self.verify_ed25519(claims);
        if is_valid {
            let mut cache = self.valid_claims.write();
            if cache.len() >= MAX_CACHED_CLAIM_COUNT {
                cache.clear();
            }
            cache.extend(claims);
        }
        is_valid
    }

    fn verify_ed25519(&self, claims: &[Ed25519Claim]) -> bool {
        let create_item = |claim: &Ed25519Claim| {
            let signature = ed25519::Signature::from_bytes(&claim.signature.0);
            ed25519::batch::Item::from((claim.key.0.into(), signature, &claim.message.0))
        };
        match claims {
            [] => true,
            [claim] => create_item(claim).verify_single().is_ok(),
            _ => {
                let mut verifier = ed25519::batch::Verifier::new();
                claims.iter().for_each(|claim| verifier.queue(create_item(claim)));
                verifier.verify(rand::rng()).is_ok()
            }
        }
    }

    fn verify_bls(&self, claims: &[BlsClaim]) -> bool {
        match claims {
            [] => true,
            [claim] => self
                .verify_bls_aggregate(&[BlsGroup { keys: vec![&claim.key], message: claim.message }], &claim.signature),
            _ => self.verify_bls_claims(claims) == Some(true),
        }
    }

    fn verify_bls_aggregate(&self, groups: &[BlsGroup<'_>], signature: &BlsSignature) -> bool {
        self.verify_bls_groups(groups, signature) == Some(true)
    }

    fn verify_bls_aggregates(&self, batch: &[(BlsGroup<'_>, BlsSignature)]) -> bool {
        match batch {
            [] => true,
            [(group, signature)] => self.verify_bls_aggregate(std::slice::from_ref(group), signature),
            _ => self.verify_bls_batch(batch) == Some(true),
        }
    }

    fn aggregate_bls(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        let points: Vec<_> =
            signatures.iter().map(|signature| bls::Signature::uncompress(&signature.0).ok()).collect::<Option<_>>()?;
        Some(BlsSignature(add_signatures(&points)?.compress()))
    }

    fn verify_node_keys(&self, keys: &NodeKeys) -> bool {
        let (Some(key), Some(possession)) =
            (self.decode_bls_key(&keys.bls), decode_bls_signature(&keys.bls_possession))
        else {
            return false;
        };
        let probe = x25519_dalek::StaticSecret::from([1; 32]);
        self.verify_ed25519_key(&keys.ed25519)
            && probe.diffie_hellman(&keys.x25519.0.into()).was_contributory()
            && possession.verify(false, &keys.bls.0, POSSESSION_DOMAIN, &[], &key, false) == BLST_SUCCESS
    }

    fn verify_ed25519_key(&self, key: &Ed25519PublicKey) -> bool {
        curve25519_dalek::edwards::CompressedEdwardsY(key.0)
            .decompress()
            .is_some_and(|point| !point.is_small_order() && point.compress().0 == key.0)
    }
}

/// Returns sets of keys, each with the indexes of `key_sets` that contain it. Every key of every index is in exactly one such term.
///
/// The keys that occur at the same indexes form a *class*. An index uses the terms of its classes if its share of them is at most
/// one term, and otherwise has a term of its own. Any quorums of 42 validators thus need at most 42 terms.
fn select_pairing_terms<'a>(
    key_sets: impl Iterator<Item = &'a [&'a BlsPublicKey]>,
) -> Vec<(Vec<&'a BlsPublicKey>, Vec<usize>)> {
    let key_sets = Vec::from_iter(key_sets);
    let mut indexes_by_key: BTreeMap<&BlsPublicKey, Vec<usize>> = BTreeMap::new();
    for (index, keys) in key_sets.iter().enumerate() {
        keys.iter().for_each(|key| indexes_by_key.entry(key).or_default().push(index));
    }
    let mut classes: BTreeMap<Vec<usize>, Vec<&BlsPublicKey>> = BTreeMap::new();
    for (key, indexes) in indexes_by_key {
        classes.entry(indexes).or_default().push(key);
    }
    let mut shares = vec![0.0; key_sets.len()];
    for indexes in classes.keys() {
        indexes.iter().for_each(|index| shares[*index] += 1.0 / indexes.len() as f64);
    }
    let uses_classes = |index: &usize| shares[*index] <= 1.0;
    let shared =
        classes.into_iter().map(|(indexes, keys)| (keys, Vec::from_iter(indexes.into_iter().filter(uses_classes))));
    let own =
        (0..key_sets.len()).filter(|index| !uses_classes(index)).map(|index| (key_sets[index].to_vec(), vec![index]));
    shared.filter(|(_, indexes)| !indexes.is_empty()).chain(own).collect()
}

fn decode_bls_signature(signature: &BlsSignature) -> Option<bls::Signature> {
    bls::Signature::sig_validate(&signature.0, true).ok()
}

fn add_signatures(signatures: &[bls::Signature]) -> Option<bls::Signature> {
    Some(bls::AggregateSignature::aggregate(&signatures.iter().collect::<Vec<_>>(), false).ok()?.to_signature())
}

fn verify_pairings(keys: &[(Hash, bls::PublicKey)], signature: &bls::Signature) -> bool {
    let (messages, keys): (Vec<&[u8]>, Vec<_>) = keys.iter().map(|(message, key)| (&message.0[..], key)).unzip();
    signature.aggregate_verify(false, &messages, SIGNATURE_DOMAIN, &keys, false) == BLST_SUCCESS
}
