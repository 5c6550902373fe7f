//! The checkpoints of one log that a validator has endorsed, each of which extends the previous one.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, NodeSource};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Link {
    root: Hash,
    /// From the previous checkpoint to this one.
    range: CompactRange,
}

impl Link {
    fn ends_at(&self, checkpoint: &Checkpoint) -> bool {
        (self.range.get_end(), self.root) == (checkpoint.size, checkpoint.root)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Chain {
    /// The tree at the last checkpoint.
    pub frontier: CompactRange,
    pub last_certificate: AnchorCertificate,
    /// Consecutive, up to the last checkpoint. Those that a final head has passed may be absent.
    links: Vec<Link>,
}

impl Chain {
    /// `frontier` is the result of [`Anchor::extend_frontier`] on the last checkpoint of `previous`, or else on a final one.
    pub fn append_anchor(previous: Option<Self>, anchor: &Anchor, frontier: CompactRange, final_size: u64) -> Self {
        let mut links = previous.map(|chain| chain.links).unwrap_or_default();
        links.retain(|link| link.range.get_end() > final_size);
        assert!(
            links.last().is_none_or(|link| link.range.get_end() == anchor.range.get_start()),
            "the anchor at {:?} does not start at the last link",
            anchor.get_checkpoint()
        );
        links.push(Link { root: anchor.get_checkpoint().root, range: anchor.range.clone() });
        Self { frontier, last_certificate: anchor.certificate.clone(), links }
    }

    /// Returns `previous`, or else `final_state`, with a link to each further one of `sizes` up to the verified `certificate`.
    /// It is `None` if `subtrees` lack a hash, or if the result does not contain the certificate's checkpoint.
    pub fn append_checkpoints(
        previous: Option<&Self>,
        final_state: &LogState,
        sizes: &BTreeSet<u64>,
        subtrees: &impl NodeSource,
        certificate: &AnchorCertificate,
    ) -> Option<Self> {
        let mut chain = previous.cloned().unwrap_or_else(|| Self {
            frontier: final_state.frontier.clone(),
            last_certificate: certificate.clone(),
            links: Vec::new(),
        });
        let checkpoint = &certificate.statement.checkpoint;
        let start_size = chain.get_size();
        for &size in sizes.range(..=checkpoint.size).filter(|size| **size > start_size) {
            let range = CompactRange::read(subtrees, chain.get_size(), size).ok()?;
            chain.frontier.append_range(&range).ok()?;
            chain.links.push(Link { root: chain.frontier.compute_root().ok()?, range });
            chain.last_certificate = certificate.clone();
        }
        chain.contains_checkpoint(checkpoint).then_some(chain)
    }

    /// Lists the ranges that end above `size`.
    pub fn list_ranges_above(&self, size: u64) -> Vec<CompactRange> {
        self.links.iter().map(|link| &link.range).filter(|range| range.get_end() > size).cloned().collect()
    }

    pub fn get_size(&self) -> u64 {
        self.frontier.get_end()
    }

    pub fn count_links_above(&self, size: u64) -> usize {
        self.links.len() - self.links.partition_point(|link| link.range.get_end() <= size)
    }

    pub fn contains_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.find_link_index(checkpoint).is_some()
    }

    /// Returns an anchor from each of `claims` that the chain holds to the next one.
    pub fn link_claims(&self, claims: &[AnchorCertificate]) -> Vec<Anchor> {
        let held_claims =
            claims.iter().filter_map(|claim| Some((self.find_link_index(&claim.statement.checkpoint)?, claim)));
        let held_claims = BTreeMap::from_iter(held_claims);
        let create_anchor = |(start_index, (end_index, claim)): (&usize, (&usize, &&AnchorCertificate))| {
            let mut range = CompactRange::create_empty(self.links[*start_index].range.get_end());
            for link in &self.links[start_index + 1..=*end_index] {
                range.append_range(&link.range).expect("the links are consecutive");
            }
            Anchor { certificate: (*claim).clone(), range }
        };
        held_claims.keys().zip(held_claims.iter().skip(1)).map(create_anchor).collect()
    }

    fn find_link_index(&self, checkpoint: &Checkpoint) -> Option<usize> {
        let index = self.links.partition_point(|link| link.range.get_end() < checkpoint.size);
        self.links.get(index).is_some_and(|link| link.ends_at(checkpoint)).then_some(index)
    }
}
