//! The committees that a verifier trusts. One of 648 satellites takes 136 kB, so most are rebuilt when they are needed.

use crate::*;
use std::collections::{BTreeMap, VecDeque};

/// A committee is at most this many handovers from a stored one.
const STORED_EPOCH_INTERVAL: usize = 16;
const RECENT_COMMITTEE_COUNT: usize = 3;

pub(crate) struct CommitteeHistory {
    /// The last one verified for each committee after the first. Every snapshot and proof repeats them all.
    handovers: Vec<Handover>,
    /// Those of the epochs that are multiples of [`STORED_EPOCH_INTERVAL`].
    stored: Vec<Hashed<Committee>>,
    newest: Hashed<Committee>,
    /// Older ones. The most recently used one is first.
    recent: VecDeque<Hashed<Committee>>,
    /// The keys that each satellite has lost by a new key or its retirement, oldest first.
    former_keys: BTreeMap<NodeId, Vec<Ed25519PublicKey>>,
}

impl CommitteeHistory {
    pub fn new(first: Hashed<Committee>) -> Self {
        Self {
            handovers: Vec::new(),
            stored: vec![first.clone()],
            newest: first,
            recent: VecDeque::new(),
            former_keys: BTreeMap::new(),
        }
    }

    /// Returns the handover that the committee of `epoch` has signed.
    pub fn get_handover(&self, epoch: u32) -> Option<&Handover> {
        self.handovers.get(epoch as usize)
    }

    pub fn get_committee(&mut self, epoch: u32) -> Result<Hashed<Committee>, CertificateError> {
        let newest_epoch = self.newest.epoch;
        if epoch > newest_epoch {
            return Err(CertificateError::UnknownCommittee { epoch, newest_epoch });
        }
        if epoch == newest_epoch {
            return Ok(self.newest.clone());
        }
        let candidates = self.recent.iter().chain([&self.stored[epoch as usize / STORED_EPOCH_INTERVAL]]);
        let base = candidates.filter(|committee| committee.epoch <= epoch).max_by_key(|committee| committee.epoch);
        let mut committee = base.expect("a stored committee precedes each epoch").clone();
        for handover in &self.handovers[committee.epoch as usize..epoch as usize] {
            committee = handover.build_committee(&committee).expect("the handover is verified");
        }
        self.record_use(&committee);
        Ok(committee)
    }

    /// Takes a verified `handover` from a known committee, and the `committee` to which it leads.
    pub fn insert_handover(
        &mut self,
        handover: &Handover,
        committee: &Hashed<Committee>,
    ) -> Result<(), CertificateError> {
        match self.handovers.get_mut(committee.epoch as usize - 1) {
            Some(known) if known.head.header.state.committee_hash == committee.get_hash() => *known = handover.clone(),
            Some(_) => return Err(CertificateError::Malformed("handover contradicts a verified committee")),
            None => {
                self.handovers.push(handover.clone());
                if self.handovers.len().is_multiple_of(STORED_EPOCH_INTERVAL) {
                    self.stored.push(committee.clone());
                }
                let previous = std::mem::replace(&mut self.newest, committee.clone());
                for Satellite { id, keys } in previous.list_satellites() {
                    if committee.get_satellite_keys(*id).is_none_or(|next| next.ed25519 != keys.ed25519) {
                        self.former_keys.entry(*id).or_default().push(keys.ed25519);
                    }
                }
                self.record_use(&previous);
            }
        }
        Ok(())
    }

    /// Lists the keys that `satellite` has had, newest first, and returns whether the newest committee has it.
    pub fn list_satellite_keys(&self, satellite: NodeId) -> (Vec<Ed25519PublicKey>, bool) {
        let current = self.newest.get_satellite_keys(satellite).map(|keys| keys.ed25519);
        let former = self.former_keys.get(&satellite).into_iter().flatten().rev().copied();
        let mut keys = Vec::from_iter(current.into_iter().chain(former));
        keys.dedup();
        (keys, current.is_some())
    }

    fn record_use(&mut self, committee: &Hashed<Committee>) {
        self.recent.retain(|recent| recent.epoch != committee.epoch);
        self.recent.truncate(RECENT_COMMITTEE_COUNT - 1);
        self.recent.push_front(committee.clone());
    }
}
