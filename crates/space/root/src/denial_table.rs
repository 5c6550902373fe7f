//! The denials of one undecided tail, the ranges between their checkpoints, and the ruling that follows from both.

use crate::{
    anchor_graph::{Boundary, get_boundary},
    block::MAX_BODY_BYTES,
};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// The most links that one request asks for, so that an answer stays far below the limit of a message.
const MAX_REQUESTED_LINK_COUNT: usize = 32;

/// The size of a ruling without its committee. It leaves room for anchors, and holds 21 ranges of any length.
const MAX_PART_BYTES: usize = MAX_BODY_BYTES / 2;
/// What a block's body has beside a ruling: the number of items and a tag.
const BODY_OVERHEAD_BYTES: usize = 5;

/// A checkpoint that a denial or the progress names.
#[derive(Clone)]
struct NamedCheckpoint {
    anchor: EndorsedAnchor,
    frontier: CompactRange,
    /// The largest named checkpoint that is known to be a prefix of this one, and the range from there.
    link: Option<(Boundary, CompactRange)>,
}

/// The named checkpoints form a tree under the closing checkpoint. With one honest endorser it becomes a single path.
#[derive(Clone)]
pub(crate) struct DenialTable {
    log: LogId,
    /// The committee of the dispute.
    pub committee: Hashed<Committee>,
    denials: BTreeMap<NodeId, Arc<SignedDenial>>,
    checkpoints: BTreeMap<Boundary, NamedCheckpoint>,
}

/// The denials that name one checkpoint, or none, by index in the committee.
type Group = Vec<(usize, BlsSignature)>;

impl DenialTable {
    pub fn new(log: LogId, committee: Hashed<Committee>) -> Self {
        Self { log, committee, denials: BTreeMap::new(), checkpoints: BTreeMap::new() }
    }

    pub fn list_denials(&self) -> impl Iterator<Item = &Arc<SignedDenial>> {
        self.denials.values()
    }

    pub fn has_denial(&self, signer: NodeId) -> bool {
        self.denials.contains_key(&signer)
    }

    /// Verifies `signed` against the final `head`, and adds it.
    pub fn insert_denial(
        &mut self,
        context: &CryptoContext,
        head: &RootState,
        signed: &Arc<SignedDenial>,
    ) -> Result<(), StateError> {
        signed.verify_signature(context, &self.committee)?;
        if let Some(exception) = &signed.exception {
            self.insert_checkpoint(context, head, exception)?;
        }
        self.denials.insert(signed.signer, Arc::clone(signed));
        Ok(())
    }

    /// Verifies `anchor` against the final `head`, and names its checkpoint.
    pub fn insert_checkpoint(
        &mut self,
        context: &CryptoContext,
        head: &RootState,
        anchor: &EndorsedAnchor,
    ) -> Result<(), StateError> {
        let boundary = get_boundary(anchor.get_checkpoint());
        if self.checkpoints.get(&boundary).is_none_or(|known| known.anchor != *anchor) {
            let frontier = anchor.verify(context, head, self.log)?;
            self.checkpoints.entry(boundary).or_insert(NamedCheckpoint {
                anchor: anchor.clone(),
                frontier,
                link: None,
            });
        }
        Ok(())
    }

    /// Keeps each run of the unverified `anchors` that leads from one named checkpoint to the next.
    pub fn insert_links(&mut self, anchors: &[Anchor]) {
        let mut run: Option<Anchor> = None;
        for anchor in anchors {
            let merged = run.take().and_then(|run| run.merge(anchor).ok()).unwrap_or_else(|| anchor.clone());
            if self.checkpoints.contains_key(&get_boundary(anchor.get_checkpoint())) {
                self.insert_link(merged);
            } else {
                run = Some(merged);
            }
        }
    }

    /// Asks for the links between neighbors in size, once there are enough denials for a ruling.
    pub fn list_requests(&self, closing: &LogState) -> Vec<ResolutionRequest> {
        if !self.has_enough_denials(closing) {
            return Vec::new();
        }
        let checkpoints = Vec::from_iter(&self.checkpoints);
        let starts = (0..checkpoints.len()).step_by(MAX_REQUESTED_LINK_COUNT);
        let windows =
            starts.map(|start| &checkpoints[start..checkpoints.len().min(start + MAX_REQUESTED_LINK_COUNT + 1)]);
        let lacks_link = |pair: &[(&Boundary, &NamedCheckpoint)]| pair[1].1.get_parent() != Some(*pair[0].0);
        let create_request = |window: &[(&Boundary, &NamedCheckpoint)]| {
            let certificates = window.iter().map(|(_, named)| named.anchor.anchor.certificate.clone());
            ResolutionRequest { start_size: closing.get_size(), claims: Claims::new(self.log, certificates) }
        };
        windows.filter(|window| window.windows(2).any(lacks_link)).map(create_request).collect()
    }

    /// Returns the ruling that keeps the fewest entries, or its next part if it exceeds [`MAX_PART_BYTES`].
    pub fn build_ruling(&self, context: &CryptoContext, head: &RootState) -> Option<Ruling> {
        let closing = &head.chain.logs[&self.log];
        if !self.has_enough_denials(closing) {
            return None;
        }
        let current = &head.registry.committee;
        let difference = (*current != self.committee)
            .then(|| Difference::compute(&codec::encode(current), &codec::encode(&self.committee)));
        let max_bytes =
            (MAX_PART_BYTES + codec::get_encoded_size(&difference)).min(MAX_BODY_BYTES - BODY_OVERHEAD_BYTES);
        let build_from = |progress: Option<&RulingProgress>| {
            let groups = self.group_denials(progress);
            let path = self.find_quorum_path(&groups, progress)?;
            let earlier_end = get_progress_end(progress);
            let build_part = |step_count: usize| {
                self.aggregate_denials(context, &groups, &path, step_count, earlier_end, difference.clone())
            };
            // A part without a denial is absent.
            let is_within_limit = |step_count: &usize| {
                build_part(*step_count).is_none_or(|ruling| codec::get_encoded_size(&ruling) <= max_bytes)
            };
            build_part(Vec::from_iter(1..=path.len()).partition_point(is_within_limit))
        };
        // The progress can be on a branch that has no quorum.
        closing.dispute.get_progress().and_then(|progress| build_from(Some(progress))).or_else(|| build_from(None))
    }

    fn insert_link(&mut self, anchor: Anchor) {
        let (start_size, end) = (anchor.range.get_start(), get_boundary(anchor.get_checkpoint()));
        if start_size >= end.0 || self.checkpoints[&end].get_parent().is_some_and(|parent| parent.0 >= start_size) {
            return;
        }
        let starts = self.checkpoints.range((start_size, Hash::default())..);
        let mut starts = starts.take_while(|(start, _)| start.0 == start_size);
        if let Some((&start, _)) = starts.find(|(_, start)| anchor.extend_frontier(&start.frontier).is_ok()) {
            self.checkpoints.entry(end).and_modify(|named| named.link = Some((start, anchor.range)));
        }
    }

    fn has_enough_denials(&self, closing: &LogState) -> bool {
        count_earlier_denials(closing.dispute.get_progress()) + self.denials.len() >= self.committee.get_quorum_size()
    }

    /// Groups the denials that `progress` lacks by their checkpoint.
    fn group_denials(&self, progress: Option<&RulingProgress>) -> BTreeMap<Option<Boundary>, Group> {
        let mut groups: BTreeMap<_, Group> = BTreeMap::new();
        for signed in self.denials.values() {
            let index = self.committee.get_index(signed.signer).expect("a verified denial is of a member");
            if progress.is_none_or(|progress| !progress.signers.contains_index(index)) {
                let boundary = signed.exception.as_ref().map(|exception| get_boundary(exception.get_checkpoint()));
                groups.entry(boundary).or_default().push((index, signed.signature));
            }
        }
        groups
    }

    /// Returns the linked checkpoints, in ascending order, up to the smallest at which their denials are a quorum.
    /// The path passes the checkpoint of `progress`.
    fn find_quorum_path(
        &self,
        groups: &BTreeMap<Option<Boundary>, Group>,
        progress: Option<&RulingProgress>,
    ) -> Option<Vec<Boundary>> {
        let earlier_end = get_progress_end(progress);
        let count_group = |end| groups.get(&end).map_or(0, Vec::len);
        // For each checkpoint: the denials of its path, and whether that passes `earlier_end`.
        let mut paths = BTreeMap::from([(None, (count_group(None), earlier_end.is_none()))]);
        for (&end, named) in &self.checkpoints {
            let (count, has_progress) = paths[&named.get_parent()];
            paths.insert(Some(end), (count + count_group(Some(end)), has_progress || earlier_end == Some(end)));
        }
        let missing_count = self.committee.get_quorum_size() - count_earlier_denials(progress);
        let (end, _) = paths.into_iter().find(|(_, (count, has_progress))| *has_progress && *count >= missing_count)?;
        let mut path = Vec::from_iter(std::iter::successors(end, |end| self.checkpoints[end].get_parent()));
        path.reverse();
        Some(path)
    }

    /// Returns the ruling with the denials of the first `step_count` checkpoints of `path`. It also leads to `earlier_end`.
    fn aggregate_denials(
        &self,
        context: &CryptoContext,
        groups: &BTreeMap<Option<Boundary>, Group>,
        path: &[Boundary],
        step_count: usize,
        earlier_end: Option<Boundary>,
        committee_difference: Option<Difference>,
    ) -> Option<Ruling> {
        let mut signatures = Vec::new();
        let mut add_group = |group: Option<&Group>| {
            let group = group.map_or(&[][..], Vec::as_slice);
            signatures.extend(group.iter().map(|(_, signature)| *signature));
            Bitmap::from_indexes(self.committee.members.len(), group.iter().map(|(index, _)| *index))
        };
        let signers = add_group(groups.get(&None));
        let mut steps = Vec::new();
        let mut kept = None;
        let mut skipped_range: Option<CompactRange> = None;
        for (index, end) in path.iter().enumerate() {
            let named = &self.checkpoints[end];
            let next_range = named.link.as_ref().map_or(&named.anchor.anchor.range, |(_, range)| range);
            let mut range = next_range.clone();
            if let Some(skipped_range) = skipped_range.take() {
                range = skipped_range;
                range.append_range(next_range).expect("the links of a path are adjacent");
            }
            let group = groups.get(&Some(*end)).filter(|_| index < step_count);
            if group.is_some() || Some(*end) == earlier_end {
                steps.push(RulingStep { range, signers: add_group(group) });
                kept = Some(&named.anchor);
            } else {
                skipped_range = Some(range);
            }
        }
        let signature = context.scheme.aggregate_bls(&signatures)?;
        Some(Ruling { log: self.log, signers, steps, kept: kept.cloned(), signature, committee_difference })
    }
}

fn get_progress_end(progress: Option<&RulingProgress>) -> Option<Boundary> {
    Some(get_boundary(&progress?.get_checkpoint()?))
}

fn count_earlier_denials(progress: Option<&RulingProgress>) -> usize {
    progress.map_or(0, |progress| progress.signers.count_indexes())
}

impl NamedCheckpoint {
    /// Returns `None` for the closing checkpoint.
    fn get_parent(&self) -> Option<Boundary> {
        self.link.as_ref().map(|(start, _)| *start)
    }
}
