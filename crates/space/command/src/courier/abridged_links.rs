//! Returns a batch to the gateway that has just uplinked its commands, without their copies.
//!
//! The gateway restores the link from its own bundles. If the result differs, as when it has dropped one, it does not list the link
//! in the next pass, and then gets all of it.

use super::session::CourierSession;
use super::{Courier, ForwardedReport, Report, SequenceMask, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// A link of the sender with an [`OutcomeBatch`], whose copies are the `commands`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbridgedLink {
    /// That of the whole report.
    tag: Tag,
    incarnation: u32,
    boot: BootId,
    sequence: u64,
    previous: Hash,
    final_count: u64,
    time: MissionTime,
    /// See [`OutcomeBatch::get_encoded_rows`].
    rows: Vec<u8>,
    commands: SequenceMask,
    signature: Ed25519Signature,
    lifetime_minutes: u16,
}

impl Courier {
    /// Returns `None` unless `forwarded` is this satellite's own, and has copies that the gateway `peer` has sent in `session`.
    pub(super) fn abridge_link(
        &self,
        peer: NodeId,
        session: &CourierSession,
        forwarded: &ForwardedReport,
    ) -> Option<AbridgedLink> {
        let Report::Link(SignedLink { link, signature }) = &forwarded.report else { return None };
        let ChainLink { satellite, incarnation, boot, sequence, previous, final_count, time, ref event } = *link;
        let ChainEvent::Outcomes(batch) = event else { return None };
        if !peer.is_center() || satellite != self.config.node || batch.get_receipt().is_none() {
            return None;
        }
        let mut tags =
            Vec::from_iter(batch.list_outcomes().iter().map(|outcome| Tag::from_command(satellite, outcome.command)));
        let was_sent = tags.iter().all(|tag| session.received_commands.contains(tag));
        let [commands] = self.sequence_tags.extract_masks(&mut tags)[..] else { return None };
        (was_sent && tags.is_empty()).then(|| AbridgedLink {
            tag: Tag::from_report(&forwarded.report),
            incarnation,
            boot,
            sequence,
            previous,
            final_count,
            time,
            rows: batch.get_encoded_rows().to_vec(),
            commands,
            signature: *signature,
            lifetime_minutes: forwarded.lifetime_minutes,
        })
    }

    pub(super) fn handle_abridged_link(&mut self, now: MissionTime, peer: NodeId, abridged: AbridgedLink) {
        if self.has_exhausted_failures(peer) {
            return;
        }
        match self.restore_link(peer, abridged) {
            Some(forwarded) => _ = self.handle_reports(now, peer, vec![forwarded]),
            None => self.record_failure(peer, &"the held commands do not restore an abridged link"),
        }
    }

    fn restore_link(&self, satellite: NodeId, abridged: AbridgedLink) -> Option<ForwardedReport> {
        let AbridgedLink {
            tag,
            incarnation,
            boot,
            sequence,
            previous,
            final_count,
            time,
            signature,
            lifetime_minutes,
            ..
        } = abridged;
        let mut tags = BTreeSet::from_iter(self.sequence_tags.list_member_tags(abridged.commands));
        let members = self.bundles.list_target_entries(satellite).filter(|(_, held)| tags.remove(&held.tag));
        let mut bundles = Vec::from_iter(members.map(|(_, held)| &held.bundle));
        bundles.sort_by_key(|bundle| bundle.index);
        // The message of a sequence has the receipt of its first command.
        let receipt = bundles.first()?.get_receipt()?.clone();
        let leaves = Vec::from_iter(bundles.iter().map(|bundle| bundle.to_included_leaf()));
        let event = ChainEvent::Outcomes(OutcomeBatch::from_encoded_rows(abridged.rows, receipt, &leaves)?);
        let link = ChainLink { satellite, incarnation, boot, sequence, previous, final_count, time, event };
        let report = Report::Link(SignedLink { link, signature });
        (Tag::from_report(&report) == tag).then_some(ForwardedReport { report, lifetime_minutes })
    }
}
