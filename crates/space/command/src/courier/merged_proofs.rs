//! One proof of root finality for many links of a satellite.
//!
//! Links that reach the ground in different passes are far apart in each log, and each needs a path of its own. A satellite
//! therefore requests the proofs of a day's [batches](OutcomeBatch) together. Gateways keep no proof of a batch's first entry, so
//! the request makes them log those links again, side by side, and one path then proves all of them.

use super::report::ReportInclusion;
use super::session::CourierSession;
use super::{Courier, CourierMessage, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{merge_inclusion_proofs, split_multiproof};
use orbital_protocol::*;
use std::sync::Arc;

/// Per message.
pub const MAX_MERGED_PROOF_COUNT: usize = 128;

/// Where a log holds one of the recipient's own links.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkLocation {
    pub tag: Tag,
    pub leaf_header: LeafHeader,
    pub index: u64,
}

impl Courier {
    /// Returns the message that proves `inclusions`, which are all under `record`, to `peer`.
    pub(super) fn create_proof_message(
        &self,
        peer: NodeId,
        session: &CourierSession,
        record: Arc<RecordProof>,
        mut inclusions: Vec<ReportInclusion>,
    ) -> CourierMessage {
        if self.root.registry.get_format() >= FleetFormat::V4
            && inclusions.iter().all(|inclusion| inclusion.satellite == peer)
        {
            inclusions.sort_by_key(|inclusion| inclusion.index);
            if let Some((anchor, rebased)) = self.rebase_inclusions(session, &record.record.checkpoint, &inclusions)
                && let Some((links, hashes)) = merge_inclusions(anchor.size, &rebased)
            {
                return CourierMessage::RebasedProofs { anchor, links, hashes };
            }
            if let Some((links, hashes)) = merge_inclusions(record.record.checkpoint.size, &inclusions) {
                return CourierMessage::MergedProofs { record, links, hashes };
            }
        }
        CourierMessage::Proofs { record, inclusions }
    }

    /// A message that names a link which the chain has released in the meantime is ignored. The next pass repeats the others.
    pub(super) fn handle_merged_proofs(
        &mut self,
        peer: NodeId,
        record: &Arc<RecordProof>,
        links: &[LinkLocation],
        hashes: &[Hash],
    ) {
        let Some(chain) = self.outcomes.chain.as_ref().filter(|_| links.len() <= MAX_MERGED_PROOF_COUNT) else {
            return;
        };
        let hash_link = |location: &LinkLocation| {
            let unproven = chain.list_unproven_links().find(|unproven| unproven.key.tag == location.tag)?;
            let leaf = Leaf::from_header(location.leaf_header, unproven.report.to_entry());
            Some((unproven.key, (location.index, leaf.compute_hash())))
        };
        let Some((keys, leaves)) = links.iter().map(hash_link).collect::<Option<(Vec<_>, Vec<_>)>>() else { return };
        match split_multiproof(record.record.checkpoint.size, &leaves, hashes) {
            Ok(paths) => {
                let satellite = self.config.node;
                let inclusions = (links.iter().zip(keys).zip(paths)).map(
                    |((&LinkLocation { leaf_header, index, .. }, key), path)| ReportInclusion {
                        satellite,
                        key,
                        leaf_header,
                        index,
                        path,
                    },
                );
                self.handle_proofs(peer, record, inclusions.collect());
            }
            Err(error) => self.record_failure(peer, &error),
        }
    }
}

/// `inclusions` must be in log order.
fn merge_inclusions(tree_size: u64, inclusions: &[ReportInclusion]) -> Option<(Vec<LinkLocation>, Vec<Hash>)> {
    let paths = Vec::from_iter(inclusions.iter().map(|inclusion| (inclusion.index, &inclusion.path[..])));
    let locate_link = |&ReportInclusion { key, leaf_header, index, .. }: &ReportInclusion| LinkLocation {
        tag: key.tag,
        leaf_header,
        index,
    };
    Some((inclusions.iter().map(locate_link).collect(), merge_inclusion_proofs(tree_size, &paths).ok()?))
}
