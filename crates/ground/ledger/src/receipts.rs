//! Collects the validators' signatures on checkpoints.

use crate::Share;
use orbital_protocol::{Checkpoint, CryptoContext, Hash, Hashed, LogId, Receipt, Signer, ValidatorId, ValidatorSet};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// The newest shares that are kept per validator. A validator that lags further asks for shares again.
const MAX_SHARE_COUNT: usize = 64;

pub(crate) struct ShareCollector {
    log: LogId,
    context: CryptoContext,
    validators: Hashed<ValidatorSet>,
    signer: Arc<dyn Signer>,
    own_id: ValidatorId,
    /// By validator, in order of arrival. Peers' shares are unverified until they complete a set.
    shares: Vec<VecDeque<Share>>,
}

impl ShareCollector {
    pub fn new(
        log: LogId,
        context: CryptoContext,
        validators: Hashed<ValidatorSet>,
        signer: Arc<dyn Signer>,
        own_id: ValidatorId,
    ) -> Self {
        let shares = vec![VecDeque::new(); validators.members.len()];
        Self { log, context, validators, signer, own_id, shares }
    }

    /// The caller guarantees that the checkpoint is committed and durable.
    pub fn sign_checkpoint(&self, size: u64, root: Hash) -> Share {
        let signature = self.context.sign_ed25519(&*self.signer, &Checkpoint { log: self.log, size, root });
        Share { size, root, signature }
    }

    pub fn get_newest_own_share(&self) -> Option<Share> {
        self.shares[self.own_id.get_index()].back().copied()
    }

    pub fn insert_share(&mut self, validator: ValidatorId, share: Share) {
        let shares = &mut self.shares[validator.get_index()];
        shares.retain(|known| known.size != share.size);
        if shares.len() == MAX_SHARE_COUNT {
            shares.pop_front();
        }
        shares.push_back(share);
    }

    pub fn remove_shares_up_to(&mut self, size: u64) {
        self.shares.iter_mut().for_each(|shares| shares.retain(|share| share.size > size));
    }

    pub fn verify_receipt(&self, receipt: &Receipt) -> bool {
        receipt.checkpoint.log == self.log && receipt.verify(&self.context, &self.validators).is_ok()
    }

    /// Returns a receipt for the largest checkpoint that this validator and enough others have signed.
    pub fn assemble_receipt(&mut self) -> Option<Receipt> {
        let own_shares: Vec<_> = self.shares[self.own_id.get_index()].iter().rev().copied().collect();
        own_shares.into_iter().find_map(|own_share| self.complete_share(own_share))
    }

    /// Returns the root that more validators than can be faulty have signed, and drops invalid `shares`.
    pub fn find_attested_root(&self, shares: &mut BTreeMap<ValidatorId, Share>) -> Option<Hash> {
        let fault_count = self.validators.members.len() - self.validators.get_quorum_size();
        let find_root = |shares: &BTreeMap<ValidatorId, Share>| {
            let list_roots = || shares.values().map(|share| share.root);
            list_roots().find(|root| list_roots().filter(|other| other == root).count() > fault_count)
        };
        find_root(shares)?;
        shares.retain(|validator, share| self.verify_shares(&[(*validator, *share)]));
        find_root(shares)
    }

    /// Verifies just enough matching shares for a quorum, in one batch, and drops the invalid ones that it meets.
    fn complete_share(&mut self, own_share: Share) -> Option<Receipt> {
        let Share { size, root, .. } = own_share;
        let required_count = self.validators.get_quorum_size() - 1;
        loop {
            let find_share = |(index, shares): (usize, &VecDeque<Share>)| {
                let share = shares.iter().find(|share| share.size == size && share.root == root)?;
                Some((ValidatorId::from_index(index), *share)).filter(|(validator, _)| *validator != self.own_id)
            };
            let mut shares: Vec<_> =
                self.shares.iter().enumerate().filter_map(find_share).take(required_count).collect();
            if shares.len() < required_count {
                return None;
            }
            if self.verify_shares(&shares) {
                shares.push((self.own_id, own_share));
                let mut signatures: Vec<_> =
                    shares.iter().map(|(validator, share)| (*validator, share.signature)).collect();
                signatures.sort();
                return Some(Receipt { checkpoint: Checkpoint { log: self.log, size, root }, signatures });
            }
            for (validator, share) in shares {
                if !self.verify_shares(&[(validator, share)]) {
                    self.shares[validator.get_index()].retain(|known| *known != share);
                }
            }
        }
    }

    fn verify_shares(&self, shares: &[(ValidatorId, Share)]) -> bool {
        let create_claim = |(validator, Share { size, root, signature }): &(ValidatorId, Share)| {
            let key = &self.validators.members[validator.get_index()].ed25519;
            self.context.create_claim(key, &Checkpoint { log: self.log, size: *size, root: *root }, signature)
        };
        self.context.scheme.verify_ed25519(&shares.iter().map(create_claim).collect::<Vec<_>>())
    }
}
