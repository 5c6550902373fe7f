//! Extends a chain by every checkpoint that peers have reported beyond it.
//!
//! The chains of one center differ: a validator that misses anchors continues with one range over them, or from a later
//! head. So the peers' ranges need not fit together, and the links are rebuilt from their subtrees. The range between two
//! sizes has the subtrees of any longer range with its start, followed by those of any longer range with its end. Only
//! the end of a chain starts no reported range, and the gateway answers a `ChainEnd` with one.

use super::{Chain, EndorsementSigner, get_size};
use orbital_merkle::{CompactRange, NodeSource, SourceError};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The reports of one log. The record changes only once all of them lie on one chain.
#[derive(Default)]
pub(super) struct Adoption {
    /// The peers' largest checkpoints, verified and in ascending order of size.
    certificates: Vec<AnchorCertificate>,
    ranges: Vec<CompactRange>,
    /// The stored chain with the checkpoints that are adopted so far.
    chain: Option<Chain>,
}

struct Subtrees<'a>(Vec<&'a CompactRange>);

impl NodeSource for Subtrees<'_> {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        let ranges = self.0.iter().filter(|range| (range.get_start()..range.get_end()).contains(&(index << level)));
        let subtree = ranges.flat_map(|range| range.list_subtrees()).find(|other| (other.0, other.1) == (level, index));
        subtree
            .map(|subtree| subtree.2)
            .ok_or_else(|| SourceError(format!("no range has subtree {index} of level {level}")))
    }
}

impl Adoption {
    pub fn new(chain: Option<Chain>) -> Self {
        Self { chain, ..Self::default() }
    }

    /// `ranges` are the links of a peer whose largest checkpoint has `certificate`. They can end earlier or be absent. Another
    /// peer's ranges must then end at that checkpoint, since it may be of another branch.
    pub fn add_report(&mut self, certificate: &AnchorCertificate, ranges: &[CompactRange]) {
        self.certificates.push(certificate.clone());
        self.certificates.sort_by_key(get_size);
        self.ranges.extend_from_slice(ranges);
    }

    /// Returns whether the chain holds every reported checkpoint above `final_state`. `requested_range` is not verified.
    fn extend_chain(&mut self, final_state: &LogState, requested_range: &CompactRange) -> bool {
        let subtrees = Subtrees(std::iter::once(requested_range).chain(&self.ranges).collect());
        let sizes = BTreeSet::from_iter(self.ranges.iter().map(CompactRange::get_end));
        self.chain.take_if(|chain| chain.get_size() <= final_state.get_size());
        self.certificates.iter().filter(|certificate| get_size(certificate) > final_state.get_size()).all(
            |certificate| {
                let chain = Chain::append_checkpoints(self.chain.as_ref(), final_state, &sizes, &subtrees, certificate);
                chain.map(|chain| self.chain = Some(chain)).is_some()
            },
        )
    }
}

impl EndorsementSigner {
    /// Ends the abstention from the log of `anchor` if its range and the reports lead to the largest reported checkpoint.
    /// Otherwise it returns the answer that asks for the missing range, if another one can help.
    pub(super) fn adopt_reported_checkpoints(&mut self, anchor: &Anchor) -> Option<FromEndorser> {
        let log = anchor.get_checkpoint().log;
        let (record, adoption) = (self.record.as_mut()?, self.adoptions.get_mut(&log)?);
        let final_state = self.head.state.chain.logs.get(&log)?;
        let Some(reported) = record.reported.get(&log).filter(|reported| get_size(reported) > final_state.get_size())
        else {
            self.adoptions.remove(&log);
            return None;
        };
        if !adoption.extend_chain(final_state, &anchor.range) {
            let certificate = adoption.chain.as_ref().map(|chain| &chain.last_certificate);
            let certificate = certificate.or(final_state.certificate.as_ref()).cloned();
            let is_other_start = certificate.as_ref().map_or(0, get_size) != anchor.range.get_start();
            return is_other_start.then_some(FromEndorser::ChainEnd { log, certificate });
        }
        let chain = self.adoptions.remove(&log)?.chain;
        if let Some(chain) = chain.filter(|chain| chain.contains_checkpoint(&reported.statement.checkpoint)) {
            record.chains.insert(log, chain);
            record.reported.remove(&log);
            self.is_record_changed = true;
        } else {
            tracing::warn!(%log, size = get_size(reported), "no peer has shown the ranges to its checkpoint; abstaining until it is final");
        }
        None
    }
}
