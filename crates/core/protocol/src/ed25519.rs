//! Ed25519 verification under ZIP 215, with a fast path for the few keys that sign most messages.
//!
//! For a frequent key, `R' = sB - kA` is summed from tables of multiples of `B` and `-A`, without any doubling. If `R'`
//! encodes to the signature's `R`, the cofactorless equation holds, and so does the cofactored one of ZIP 215. Every
//! other signature is left to `ed25519_zebra`, so the tables change the time of a verification but never its result.
//! `journal/ground-signatures.md` has the measurements.

use crate::crypto::{Ed25519Claim, Ed25519PublicKey, Ed25519Signature};
use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY, traits::Identity,
};
use ed25519_zebra::{Signature, batch};
use parking_lot::Mutex;
use sha2::{Digest, Sha512};
use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
};

/// Above this size, batch verification costs no more per signature than the tables.
const MAX_TABLE_BATCH_SIZE: usize = 16;
/// A table has 655 kB, and costs as much to build as 60 to 120 verifications save.
const MIN_USE_COUNT: u32 = 256;
/// Holds the validators of six centers.
const MAX_TABLE_COUNT: usize = 48;
const MAX_CANDIDATE_COUNT: usize = 4096;
/// A table makes room for another only after this many lookups of other keys, so that equal keys do not take turns.
const MIN_IDLE_LOOKUP_COUNT: u64 = 1 << 16;

static BASEPOINT_TABLE: LazyLock<PointTable> = LazyLock::new(|| PointTable::new(ED25519_BASEPOINT_POINT));

/// A scalar has one signed digit per byte, of at most this magnitude.
const MAX_DIGIT: usize = 128;

/// Row `i` holds `d * 256^i * point` for `d` in `1..=MAX_DIGIT`.
struct PointTable(Vec<EdwardsPoint>);

impl PointTable {
    fn new(mut point: EdwardsPoint) -> Self {
        let mut multiples = Vec::with_capacity(32 * MAX_DIGIT);
        for _ in 0..32 {
            multiples.extend(std::iter::successors(Some(point), |multiple| Some(multiple + point)).take(MAX_DIGIT));
            point = multiples[multiples.len() - 1] + multiples[multiples.len() - 1];
        }
        Self(multiples)
    }

    /// Yields the terms of `scalar * point`, each with whether it is subtracted. A reduced scalar is below 2^253, so its
    /// last digit leaves no carry.
    fn select_terms(&self, scalar: Scalar) -> impl Iterator<Item = (EdwardsPoint, bool)> {
        let mut has_carry = false;
        self.0.chunks(MAX_DIGIT).zip(scalar.to_bytes()).filter_map(move |(row, byte)| {
            let digit = usize::from(byte) + usize::from(has_carry);
            has_carry = digit > MAX_DIGIT;
            let magnitude = if has_carry { 256 - digit } else { digit };
            Some((row[magnitude.checked_sub(1)?], has_carry))
        })
    }
}

/// Copies all terms before the first addition, so that their cache misses overlap. The tables exceed a core's cache.
fn sum_terms(terms: impl Iterator<Item = (EdwardsPoint, bool)>) -> EdwardsPoint {
    let mut copies = Vec::with_capacity(64);
    copies.extend(terms);
    let add_term = |sum, (term, is_negative): &(EdwardsPoint, bool)| if *is_negative { sum - term } else { sum + term };
    copies.iter().fold(EdwardsPoint::identity(), add_term)
}

#[derive(Default)]
struct TableCache {
    /// The table of each key's negation, with the value of `lookup_count` at its last use.
    tables: HashMap<Ed25519PublicKey, (Arc<PointTable>, u64)>,
    use_counts: HashMap<Ed25519PublicKey, u32>,
    lookup_count: u64,
}

impl TableCache {
    /// Returns the table of `key`, and builds it once the key has proved frequent.
    fn find_table(&mut self, key: &Ed25519PublicKey) -> Option<Arc<PointTable>> {
        self.lookup_count += 1;
        if let Some((table, last_use)) = self.tables.get_mut(key) {
            *last_use = self.lookup_count;
            return Some(table.clone());
        }
        if self.use_counts.len() >= MAX_CANDIDATE_COUNT {
            self.use_counts.clear();
        }
        let use_count = self.use_counts.entry(*key).or_default();
        *use_count = (*use_count + 1) % MIN_USE_COUNT;
        if *use_count != 0 {
            return None;
        }
        self.tables.retain(|_, (_, last_use)| self.lookup_count - *last_use < MIN_IDLE_LOOKUP_COUNT);
        if self.tables.len() >= MAX_TABLE_COUNT {
            return None;
        }
        let table = Arc::new(PointTable::new(-CompressedEdwardsY(key.0).decompress()?));
        self.tables.insert(*key, (table.clone(), self.lookup_count));
        Some(table)
    }
}

#[derive(Default)]
pub(crate) struct Ed25519Verifier {
    cache: Mutex<TableCache>,
}

impl Ed25519Verifier {
    /// Returns whether every claim holds.
    pub fn verify_claims(&self, claims: &[Ed25519Claim]) -> bool {
        if claims.len() > MAX_TABLE_BATCH_SIZE {
            return verify_without_tables(claims);
        }
        verify_without_tables(&self.list_unproven_claims(claims))
    }

    /// Returns the claims that the tables do not prove.
    fn list_unproven_claims(&self, claims: &[Ed25519Claim]) -> Vec<Ed25519Claim> {
        let (mut unproven_claims, mut computed_claims, mut commitments) = (Vec::new(), Vec::new(), Vec::new());
        for claim in claims {
            let table = self.cache.lock().find_table(&claim.key);
            match table.and_then(|table| compute_commitment(&table, claim)) {
                Some(commitment) => {
                    commitments.push(commitment);
                    computed_claims.push(claim);
                }
                None => unproven_claims.push(*claim),
            }
        }
        if !commitments.is_empty() {
            let encodings = EdwardsPoint::compress_batch_alloc(&commitments).into_iter().zip(computed_claims);
            let mismatches = encodings.filter(|(encoding, claim)| encoding.0 != claim.signature.0[..32]);
            unproven_claims.extend(mismatches.map(|(_, claim)| *claim));
        }
        unproven_claims
    }
}

/// Returns `sB - kA` (RFC 8032, section 5.1.7), or `None` if `s` is not canonical.
fn compute_commitment(key_table: &PointTable, claim: &Ed25519Claim) -> Option<EdwardsPoint> {
    let (response, challenge) = compute_scalars(&claim.key, &claim.message.0, &claim.signature)?;
    Some(sum_terms(BASEPOINT_TABLE.select_terms(response).chain(key_table.select_terms(challenge))))
}

/// Returns `(s, k)`, or `None` if `s` is not canonical.
fn compute_scalars(key: &Ed25519PublicKey, message: &[u8], signature: &Ed25519Signature) -> Option<(Scalar, Scalar)> {
    let signature = Signature::from_bytes(&signature.0);
    let response = Scalar::from_canonical_bytes(*signature.s_bytes()).into_option()?;
    let digest = Sha512::new().chain_update(signature.r_bytes()).chain_update(key.0).chain_update(message);
    Some((response, Scalar::from_bytes_mod_order_wide(&digest.finalize().into())))
}

/// Returns whether `sB - kA` encodes to `R`. This is stricter than ZIP 215, so consensus must not use it.
pub(crate) fn verify_cofactorless(key: &Ed25519PublicKey, message: &[u8], signature: &Ed25519Signature) -> bool {
    let operands = CompressedEdwardsY(key.0).decompress().zip(compute_scalars(key, message, signature));
    operands.is_some_and(|(point, (response, challenge))| {
        let commitment = EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &-point, &response);
        commitment.compress().0 == signature.0[..32]
    })
}

fn verify_without_tables(claims: &[Ed25519Claim]) -> bool {
    let create_item = |claim: &Ed25519Claim| {
        batch::Item::from((claim.key.0.into(), Signature::from_bytes(&claim.signature.0), &claim.message.0))
    };
    match claims {
        [] => true,
        [claim] => create_item(claim).verify_single().is_ok(),
        _ => {
            let mut verifier = batch::Verifier::new();
            claims.iter().for_each(|claim| verifier.queue(create_item(claim)));
            verifier.verify(rand::rng()).is_ok()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKeys, Signer};
    use curve25519_dalek::constants::EIGHT_TORSION;

    fn create_claim(keys: &SecretKeys, number: u32) -> Ed25519Claim {
        let message = Hash::compute(&number.to_le_bytes());
        Ed25519Claim { key: keys.get_ed25519_key(), message, signature: keys.sign_ed25519(&message) }
    }

    fn create_verifier_with_table(key: &Ed25519PublicKey) -> Ed25519Verifier {
        let verifier = Ed25519Verifier::default();
        assert!((0..MIN_USE_COUNT).filter_map(|_| verifier.cache.lock().find_table(key)).count() == 1);
        verifier
    }

    #[test]
    fn multiply_like_the_curve_library() {
        let point = ED25519_BASEPOINT_POINT * Scalar::from(7_u8) + EIGHT_TORSION[1];
        let patterns = (0..=u8::MAX).map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        let hashes = (0..200_u32).map(|number| Scalar::from_bytes_mod_order(Hash::compute(&number.to_le_bytes()).0));
        let scalars: Vec<_> = patterns.chain(hashes).chain([Scalar::ONE, -Scalar::ONE]).collect();
        let table = PointTable::new(point);
        for scalar in scalars {
            assert_eq!(sum_terms(table.select_terms(scalar)), point * scalar);
        }
    }

    #[test]
    fn prove_valid_signatures_and_reject_every_flipped_bit() {
        let keys = SecretKeys::from_seed([1; 32]);
        let verifier = create_verifier_with_table(&keys.get_ed25519_key());
        for bit in 0..768 {
            let mut claims = [0, 1, 2].map(|offset| create_claim(&keys, bit as u32 + offset));
            assert!(verifier.list_unproven_claims(&claims).is_empty());
            let claim = &mut claims[bit % 3];
            *claim.signature.0.iter_mut().chain(&mut claim.message.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!verifier.verify_claims(&claims), "bit {bit}");
        }
    }

    /// ZIP 215 accepts all of these, although most fail the cofactorless equation.
    #[test]
    fn accept_small_order_signatures_with_and_without_tables() {
        for key in EIGHT_TORSION.map(|point| Ed25519PublicKey(point.compress().0)) {
            let verifier = create_verifier_with_table(&key);
            for commitment in EIGHT_TORSION {
                let mut signature = Ed25519Signature([0; 64]);
                signature.0[..32].copy_from_slice(&commitment.compress().0);
                let claims = [Ed25519Claim { key, message: Hash::default(), signature }];
                assert!(verifier.verify_claims(&claims) && verify_without_tables(&claims));
            }
        }
    }

    #[test]
    fn bound_tables_and_replace_idle_ones() {
        let keys: Vec<_> =
            (0..=MAX_TABLE_COUNT as u8).map(|seed| SecretKeys::from_seed([seed; 32]).get_ed25519_key()).collect();
        let mut cache = TableCache::default();
        let mut has_table_after =
            |key, lookup_count| (0..lookup_count).fold(false, |_, _| cache.find_table(key).is_some());
        assert_eq!(keys.iter().filter(|key| has_table_after(key, MIN_USE_COUNT.into())).count(), MAX_TABLE_COUNT);
        assert!(has_table_after(&keys[MAX_TABLE_COUNT], 2 * MIN_IDLE_LOOKUP_COUNT));
    }
}
