//! The stage of a command: that of its entries, until a deadline passes.

use crate::authorization::Authorization;
use crate::{CommandReport, CommandStage};
use orbital_protocol::*;

/// How long after the window a terminal outcome is overdue. Delivery to the target ends at the same time.
const OUTCOME_TIMEOUT_MS: u64 = 2 * 86_400_000;

impl CommandReport {
    /// Advances the stage of a command whose window ended before `now`. No entry records that reliably, and the library
    /// has no clock of its own.
    pub fn apply_time(&mut self, now: MissionTime) {
        (self.stage, self.is_terminal) = self.get_stage_at(now);
        if let Some(authorization) = self.get_former_authorization_at(now) {
            Authorization {
                class: self.class,
                is_authorized: self.is_authorized,
                registry_sequence: self.registry_sequence,
            } = authorization;
        }
    }

    /// Returns how far the valid copy has come. It is behind `stage` while a command whose approval is voided or
    /// orphaned, or its new approval, waits.
    pub fn get_copy_stage(&self) -> CommandStage {
        match self.stage {
            CommandStage::AwaitingRoot | CommandStage::AwaitingUplink if !self.is_authorized => {
                CommandStage::AwaitingApproval
            }
            CommandStage::AwaitingUplink | CommandStage::Uplinked
                if self.is_authorized
                    && self.class == CommandClass::Hazardous
                    && self.status == EntryStatus::GroundFinal =>
            {
                CommandStage::AwaitingRoot
            }
            stage => stage,
        }
    }

    /// Returns what `stage` and `is_terminal` are after [`Self::apply_time`].
    pub fn get_stage_at(&self, now: MissionTime) -> (CommandStage, bool) {
        self.get_stage_given(&self.unread_centers, now)
    }

    /// Does what [`Self::get_stage_at`] does for a report of a catalog, which names no `unread_centers` itself.
    pub fn get_stage_given(&self, unread_centers: &[NodeId], now: MissionTime) -> (CommandStage, bool) {
        let unread_centers = &self.select_unread_centers(unread_centers);
        if self.release.is_abandoned {
            let has_unread_center = self.has_other_center(unread_centers);
            let may_lack_entry = has_unread_center || self.coverage.awaits_watermark;
            let end_time = if may_lack_entry { self.get_outcome_deadline() } else { self.get_orphaned_end_time() };
            let is_terminal =
                (self.is_terminal && !has_unread_center) || (now > end_time && !self.release.has_pending_table);
            return (self.stage, is_terminal);
        }
        let order = &self.command.order;
        let last_time = if self.release.was_approved { order.not_after } else { order.get_start_deadline() };
        if now <= last_time || self.is_terminal {
            return (self.stage, self.is_terminal);
        }
        // A target answers the cancellation of a command that it never had, and an unread center may have an approval.
        let is_withdrawn = !self.release.was_approved && self.was_withdrawn();
        let may_get_outcome =
            self.release.was_approved || is_withdrawn || !unread_centers.is_empty() || self.coverage.awaits_watermark;
        // The root's ruling on the fork changes a contested stage, whichever branch wins.
        let may_change = may_get_outcome || self.stage == CommandStage::Contested;
        let is_terminal = (!may_change || now > self.get_outcome_deadline()) && !self.release.has_pending_table;
        match self.stage {
            _ if self.release.was_approved && is_terminal => (CommandStage::OutcomeUnknown, true),
            CommandStage::Withdrawn | CommandStage::Contested | CommandStage::Orphaned => (self.stage, is_terminal),
            _ if is_withdrawn && !self.release.has_orphaned_approval => (CommandStage::Withdrawn, is_terminal),
            _ => (CommandStage::WindowEnded, is_terminal),
        }
    }

    /// Sets `awaits_watermark`. Every entry with a time below `watermark` has been read.
    pub(crate) fn apply_watermark(&mut self, watermark: MissionTime) {
        self.coverage.awaits_watermark = !self.is_terminal
            && (!self.release.was_approved || self.release.is_abandoned)
            && watermark <= self.command.order.get_start_deadline();
    }

    /// Returns the last start time if only a watermark above it can make the stage terminal at `now`, or at any time for `None`.
    pub fn find_unconfirmed_deadline(&self, now: Option<MissionTime>) -> Option<MissionTime> {
        let deadline = self.command.order.get_start_deadline();
        let is_due = now.is_none_or(|now| deadline < now && now <= self.get_outcome_deadline());
        (self.coverage.awaits_watermark && is_due).then_some(deadline)
    }

    /// An orphaned command that was never sent stays open until its last start time, since it can be logged again or
    /// cancelled. The target answers even a cancellation without authority, when that expires.
    pub(crate) fn get_orphaned_end_time(&self) -> MissionTime {
        let start_deadline = self.command.order.get_start_deadline();
        let may_get_outcome = match self.cancellations.first() {
            Some(earliest) => earliest.issued_at <= start_deadline,
            None => self.outcomes.iter().any(|outcome| outcome.kind == OutcomeKind::Cancelled),
        };
        if may_get_outcome { self.get_outcome_deadline() } else { start_deadline }
    }

    /// Returns when its terminal outcome was first logged, which does not depend on its target's clock.
    pub fn get_end_logging_time(&self) -> Option<MissionTime> {
        self.outcome_log.terminal_outcome_logged_at
    }

    pub(crate) fn get_outcome_deadline(&self) -> MissionTime {
        self.command.order.not_after.add_ms(OUTCOME_TIMEOUT_MS)
    }

    /// Returns what `class` is after [`Self::apply_time`].
    pub fn get_class_at(&self, now: MissionTime) -> CommandClass {
        self.get_former_authorization_at(now).map_or(self.class, |authorization| authorization.class)
    }

    /// After the window no gate judges the command any more, so the newest registry has no bearing on it.
    fn get_former_authorization_at(&self, now: MissionTime) -> Option<Authorization> {
        if now > self.command.order.not_after { self.release.former_authorization } else { None }
    }
}
