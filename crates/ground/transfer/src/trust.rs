//! The rule for the parts of a record that no tree covers: its signature, and where its submission ends.
//!
//! A copy of a chunk is trusted if every signature verifies under its client's current key, or if more validators of
//! one set than can be faulty have sent the same bytes. The second case covers keys that were rotated or revoked since.

use crate::{LogRecord, SourceFault};
use orbital_protocol::*;
use std::collections::BTreeMap;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyVerdict {
    /// Enough validators have sent these bytes that an honest one is among them.
    Confirmed,
    /// Every signature verifies. That settles the chunk, unless it ends at an anchor: an anchor can end inside a
    /// submission, so a client that signs twice could move the submission's end.
    Signed,
    /// Further copies are needed.
    Unconfirmed,
}

/// The copies of one chunk, by sender.
#[derive(Default)]
pub struct CopyTally {
    copy_hashes: BTreeMap<Ed25519PublicKey, Hash>,
}

impl CopyTally {
    /// Judges the `records` of `log` that `sender` supplied. With `needs_confirmation`, a copy whose signatures verify
    /// is counted too, so that it can become [`CopyVerdict::Confirmed`].
    pub fn add_copy(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        log: LogId,
        sender: Ed25519PublicKey,
        records: &[LogRecord],
        needs_confirmation: bool,
    ) -> Result<CopyVerdict, SourceFault> {
        let is_signed = has_current_signatures(context, registry, records);
        if is_signed && !needs_confirmation {
            return Ok(CopyVerdict::Signed);
        }
        let is_registered = |record: &LogRecord| registry.get_client(record.signed.submission.client).is_some();
        if !is_signed && registry.governance_sequence == 0 && records.iter().all(is_registered) {
            return Err(SourceFault::ForgedSignature);
        }
        let hash = Hash::compute(&codec::encode(&records));
        self.copy_hashes.insert(sender, hash);
        let has_honest_sender = |validators: &Hashed<ValidatorSet>| {
            let senders = validators.members.iter().filter(|keys| self.copy_hashes.get(&keys.ed25519) == Some(&hash));
            senders.count() > validators.members.len() - validators.get_quorum_size()
        };
        let is_confirmed = list_trusted_sets(registry, log).any(has_honest_sender);
        Ok(match (is_confirmed, is_signed) {
            (true, _) => CopyVerdict::Confirmed,
            (false, true) => CopyVerdict::Signed,
            (false, false) => CopyVerdict::Unconfirmed,
        })
    }

    pub fn has_copy_from(&self, sender: &Ed25519PublicKey) -> bool {
        self.copy_hashes.contains_key(sender)
    }

    /// Returns whether all counted copies are identical.
    pub(crate) fn is_unanimous(&self) -> bool {
        self.copy_hashes.values().min() == self.copy_hashes.values().max()
    }
}

/// Lists the validator sets whose members may vouch for `log`.
pub(crate) fn list_trusted_sets(registry: &Registry, log: LogId) -> impl Iterator<Item = &Hashed<ValidatorSet>> {
    // A retired center, or the replaced machines of any center, can be the last holder of a log that takes no more entries.
    let is_superseded = registry.get_current_log(log.center) != Some(log) || registry.is_center_retired(log.center);
    registry.centers.values().flat_map(move |center| {
        let set_count = if is_superseded { usize::MAX } else { usize::from(!center.is_retired()) };
        center.epochs.iter().rev().take(set_count)
    })
}

fn has_current_signatures(context: &CryptoContext, registry: &Registry, records: &[LogRecord]) -> bool {
    let create_claim = |LogRecord { signed, .. }: &LogRecord| {
        let (key, _) = registry.get_client(signed.submission.client)?;
        Some(context.create_claim(key, &signed.submission, &signed.signature))
    };
    let claims: Option<Vec<_>> =
        records.iter().filter(|record| !record.signed.is_closing()).map(create_claim).collect();
    claims.is_some_and(|claims| context.scheme.verify_ed25519(&claims))
}
