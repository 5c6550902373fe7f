//! The barrier: no node acts on data for a satellite before it has every cancellation that the sender stores for it.
//!
//! A sender first sends the cancellations that its peer lacks, and then a *manifest* with the tags of all that it stores for
//! the target. Each later bundle, chunk, returned outcome and briefing for that target names the manifest by its digest.
//! The receiver discards such a message unless it has the manifest and each cancellation in it. A lost frame, a full store or
//! an unknown key therefore delays a command, and never reorders it. A target without cancellations has no barrier.

use super::message::{CourierMessage, Payload};
use super::session::CourierSession;
use super::{Courier, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::hash_value, *};
use std::collections::BTreeSet;

/// A manifest that names more absent cancellations is not kept, which bounds the memory that a peer can occupy.
const MAX_MISSING_TAG_COUNT: usize = 64;

/// Names a [`CourierMessage::Manifest`]. It depends on no session, so a message from any pass is judged correctly.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Barrier {
    target: NodeId,
    digest: Tag,
}

impl Barrier {
    fn from_manifest(target: NodeId, tags: &[Tag]) -> Self {
        Self { target, digest: Tag::from_hash(hash_value("orbital/1/manifest", &(target, tags))) }
    }
}

/// The last manifest of one peer for one target.
pub struct ReceivedManifest {
    barrier: Barrier,
    missing_tags: Vec<Tag>,
}

impl Courier {
    /// Returns whether data for `target` needs a barrier. A target needs none for what it sends about itself.
    pub(super) fn needs_barrier(&self, target: NodeId) -> bool {
        target != self.config.node && self.has_barriers() && self.cancellations.list_active(target).next().is_some()
    }

    /// Returns the barrier of `target` if `session` has sent a manifest with every stored cancellation of it.
    pub(super) fn find_sent_barrier(&self, session: &CourierSession, target: NodeId) -> Option<Barrier> {
        let (generation, barrier) = session.barriers.get(&target)?;
        (*generation == self.cancellations.get_generation(target)).then_some(*barrier)
    }

    /// Returns the barrier of `target`, and queues its manifest if that is new to the peer.
    pub(super) fn send_manifest(&self, session: &mut CourierSession, target: NodeId) -> Barrier {
        assert!(!session.blocked_targets.contains(&target), "a manifest of {target} precedes its cancellations");
        self.find_sent_barrier(session, target).unwrap_or_else(|| {
            let blocking = self.cancellations.list_active(target).filter(|held| self.is_blocking(session, held));
            let tags = Vec::from_iter(blocking.map(|held| held.tag));
            let barrier = Barrier::from_manifest(target, &tags);
            session.barriers.insert(target, (self.cancellations.get_generation(target), barrier));
            session.outgoing.push_back(CourierMessage::Manifest { target, tags });
            barrier
        })
    }

    /// Queues `payload`, which is for `targets`, behind their barriers.
    pub(super) fn send_payload(
        &self,
        session: &mut CourierSession,
        targets: impl IntoIterator<Item = NodeId>,
        payload: Payload,
    ) {
        let targets = targets.into_iter().filter(|target| self.needs_barrier(*target));
        let barriers = Vec::from_iter(targets.map(|target| self.send_manifest(session, target)));
        let message = if barriers.is_empty() { payload.into() } else { CourierMessage::Guarded { barriers, payload } };
        session.outgoing.push_back(message);
    }

    pub(super) fn handle_manifest(&mut self, peer: NodeId, target: NodeId, tags: &[Tag]) {
        let mut missing_tags =
            Vec::from_iter(tags.iter().copied().filter(|tag| !self.cancellations.has_tag(target, *tag)));
        if !missing_tags.is_empty() {
            let ended_tags = self.list_ended_tags(target);
            missing_tags.retain(|tag| !ended_tags.contains(tag));
        }
        if target.is_satellite() && missing_tags.len() <= MAX_MISSING_TAG_COUNT {
            let manifest = ReceivedManifest { barrier: Barrier::from_manifest(target, tags), missing_tags };
            self.peers.entry(peer).or_default().manifests.insert(target, manifest);
        }
    }

    /// Lists the orders that `target` has ended even if they are cancellations. An inventory has these tags, so a peer omits such
    /// a cancellation although this node may never have stored it, or has restarted since.
    fn list_ended_tags(&self, target: NodeId) -> BTreeSet<Tag> {
        let has_ended = |command: &CommandId| {
            let kind = self.outcomes.find_kind(target, *command);
            kind.is_some_and(|kind| kind.is_terminal() && kind != OutcomeKind::Cancelled)
        };
        let commands = self.list_outcomes(target).map(|outcome| outcome.command).filter(has_ended);
        commands.map(|command| Tag::from_command(target, command)).collect()
    }

    /// Returns whether this node has, or has retired, every cancellation of the manifest of `peer` that `barrier` names.
    pub(super) fn check_barrier(&mut self, now: MissionTime, peer: NodeId, barrier: Barrier) -> bool {
        // The keys that a deferred cancellation needs may have just arrived.
        self.apply_key_changes(now);
        let manifest = self.peers.get_mut(&peer).and_then(|state| state.manifests.get_mut(&barrier.target));
        let is_satisfied = manifest.filter(|manifest| manifest.barrier == barrier).is_some_and(|manifest| {
            manifest.missing_tags.retain(|tag| !self.cancellations.has_tag(barrier.target, *tag));
            manifest.missing_tags.is_empty()
        });
        if !is_satisfied {
            tracing::debug!(%peer, target = %barrier.target, "discarded a message that is ahead of a cancellation");
        }
        is_satisfied
    }
}
