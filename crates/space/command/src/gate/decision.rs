//! The rules for when a command starts, waits, is held or is refused. Nothing here changes the gate.

use super::state::{Stage, get_issue_time, get_order};
use super::{Gate, GateInputs};
use crate::HOUR_MS;
use crate::courier::Tag;
use orbital_protocol::*;

/// A start counts as a restart if the disk was written at most this long before it, and otherwise as an outage.
const MAX_RESTART_GAP_MS: u64 = HOUR_MS;

/// What to do with a pending command now.
pub(super) enum Decision {
    /// Wait, and report the command as accepted.
    Wait,
    /// Wait, and report nothing: peers may yet return an earlier outcome of the command.
    Defer,
    Hold(HoldCause),
    Refuse(OutcomeKind),
    Start {
        image: Option<Vec<u8>>,
        max_delay_ms: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HoldCause {
    /// An earlier boot could have run the command. Only a confirmation releases it.
    PossibleExecution,
    /// An earlier boot could have applied its cancellation. The attestations of all gateways release it too.
    MissingAttestation,
}

impl Gate {
    pub(super) fn decide_command(
        &self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Decision {
        let (order, bounds) = (get_order(bundle), self.clock.get_bounds());
        let is_recovery = inputs.root.registry.is_recovery_order(order);
        let obstacle = if is_recovery {
            self.check_recovery_window(order)
        } else {
            self.check_boot_and_window(inputs, command, bundle)
        };
        if let Some(decision) = obstacle.or_else(|| self.check_predecessor(order)) {
            return decision;
        }
        let image = match order.action {
            CommandAction::SoftwareLoad { image } => {
                match (inputs.read_image)(image).filter(|bytes| BlobId::from_bytes(bytes) == Some(image)) {
                    None => return Decision::Wait,
                    bytes => bytes,
                }
            }
            _ => None,
        };
        if !self.is_still_authorized(inputs.root, bundle) {
            return Decision::Refuse(OutcomeKind::Unauthorized);
        }
        let max_delay_ms = if is_recovery { u64::MAX } else { order.get_start_deadline().get_ms_since(bounds.latest) };
        Decision::Start { image, max_delay_ms }
    }

    /// Returns `None` if `order` has no predecessor or that has been executed or forwarded.
    pub(super) fn check_predecessor(&self, order: &CommandOrder) -> Option<Decision> {
        match self.state.get_stage(&order.predecessor?) {
            Some(Stage::Finished { kind, .. }) if kind.is_success() => None,
            Some(Stage::Finished { .. }) => Some(Decision::Refuse(OutcomeKind::PredecessorFailed)),
            _ => Some(Decision::Wait),
        }
    }

    /// Keys, classes, epochs and the fleet may have changed since the bundle was accepted.
    pub(super) fn is_still_authorized(&self, root: &RootState, bundle: &CommandBundle) -> bool {
        match bundle.verify(&self.config.verifier, root) {
            // The receipt verified at acceptance, and a planned change of validators keeps every entry.
            Err(CommandError::EpochNotOpen(log)) => (root.chain.logs.get(&log))
                .is_some_and(|state| state.status == EpochStatus::Closed && bundle.index < state.get_size()),
            result => result.is_ok(),
        }
    }

    /// Returns the time after which no start of a command can be missing from the records.
    pub(super) fn get_completeness_time(&self) -> MissionTime {
        let boot_time = self.clock.get_boot_bounds().latest;
        self.proven_complete_after.map_or(boot_time, |time| time.min(boot_time))
    }

    /// Returns whether an earlier boot could have run the pending `command` without leaving a record on this disk.
    pub(super) fn may_have_run(&self, command: CommandId) -> bool {
        let record = &self.state.records[&command];
        let predecessor = record.get_pending_bundle().and_then(|bundle| get_order(bundle).predecessor);
        let runnable_from = record.runnable_from.max(self.get_runnable_time(predecessor));
        runnable_from <= self.get_completeness_time()
            || matches!(self.holds.get(&command), Some((_, HoldCause::PossibleExecution)))
    }

    pub(super) fn get_runnable_time(&self, command: Option<CommandId>) -> MissionTime {
        command
            .and_then(|command| self.state.records.get(&command))
            .map_or(MissionTime::ZERO, |record| record.runnable_from)
    }

    /// A command starts only if both time bounds are inside its window, and is refused only if both are past it.
    fn check_boot_and_window(
        &self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<Decision> {
        let (order, bounds) = (get_order(bundle), self.clock.get_bounds());
        let may_have_run = self.may_have_run(command);
        if may_have_run && !inputs.has_returned_outcomes && !self.has_had_one_way_pass {
            return Some(Decision::Defer);
        }
        if order.incarnation != inputs.root.get_incarnation(self.config.satellite) {
            return Some(Decision::Refuse(OutcomeKind::WrongIncarnation));
        }
        if bounds.earliest > order.get_start_deadline() && (self.is_restart() || self.clock.has_peer_time()) {
            let kind = if order.execute_at.is_some() { OutcomeKind::Missed } else { OutcomeKind::Expired };
            return Some(Decision::Refuse(kind));
        }
        if inputs.is_suspended {
            return Some(Decision::Defer);
        }
        let is_clock_behind_disk = !self.clock.has_peer_time() && bounds.latest < self.disk_time;
        let start_time = order.get_start_time().max(get_issue_time(bundle));
        let is_due =
            !is_clock_behind_disk && bounds.earliest >= start_time && bounds.latest <= order.get_start_deadline();
        // The hold precedes the command's time, so that operators can still confirm it.
        let lacks_attestation = self.needs_catch_up(command, bundle) && self.lacks_attestation(command, bundle);
        if lacks_attestation && self.clock.get_uptime_ms() >= self.attestation_deadline_ms {
            return Some(Decision::Hold(HoldCause::MissingAttestation));
        }
        if !is_due {
            return Some(Decision::Wait);
        }
        if self.confirmed_commands.contains(&command) {
            return None;
        }
        if may_have_run {
            return Some(Decision::Hold(HoldCause::PossibleExecution));
        }
        self.needs_catch_up(command, bundle).then_some(Decision::Wait)
    }

    /// The satellite's clock alone never stops a recovery command, which may be the one that sets that clock.
    fn check_recovery_window(&self, order: &CommandOrder) -> Option<Decision> {
        let bounds = self.clock.has_peer_time().then(|| self.clock.get_bounds())?;
        if bounds.earliest > order.not_after {
            return Some(Decision::Refuse(OutcomeKind::Expired));
        }
        (bounds.latest < order.not_before).then_some(Decision::Wait)
    }

    /// During an outage, or while a command was overdue, operators may have cancelled it or revoked its signers. Even a
    /// recent disk may be older than a cancellation that peers report.
    fn needs_catch_up(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        let boot_time = self.clock.get_boot_bounds().latest;
        let tag = Tag::from_command(self.config.satellite, command);
        let may_lack_cancellation = !self.is_restart()
            || self.state.records[&command].runnable_from <= boot_time
            || self.catch_up.is_reported_cancelled(tag);
        get_issue_time(bundle) < boot_time && may_lack_cancellation && !self.is_caught_up_for(tag, bundle)
    }

    /// Returns whether peers roughly confirm the clock, and know no cancellation of any pending command.
    pub(super) fn has_caught_up(&self) -> bool {
        let bounds = self.clock.get_bounds();
        self.clock.has_peer_time()
            && bounds.latest.get_ms_since(bounds.earliest) <= MAX_RESTART_GAP_MS
            && self.list_tagged_bundles().all(|(tag, bundle)| self.is_caught_up_for(tag, bundle))
    }

    /// Returns whether peers report a cancellation of a pending command, and no others exclude it.
    pub(super) fn lacks_reported_cancellation(&self) -> bool {
        self.list_tagged_bundles()
            .any(|(tag, bundle)| self.catch_up.is_reported_cancelled(tag) && !self.is_caught_up_for(tag, bundle))
    }

    /// A peer may know no cancellation only because it is partitioned. For a root-final command from before this boot,
    /// and so for every such hazardous one, the peer must be synchronized with the command's center.
    fn is_caught_up_for(&self, tag: Tag, bundle: &CommandBundle) -> bool {
        let needs_center = matches!(bundle.finality, CommandFinality::RootFinal(_))
            && get_issue_time(bundle) < self.clock.get_boot_bounds().latest;
        self.catch_up.is_complete_for(tag)
            && (!needs_center || self.catch_up.is_synchronized(bundle.get_checkpoint().log.center, tag))
            && !self.lacks_attestation(get_order(bundle).compute_id(), bundle)
    }

    /// Returns whether an earlier boot could have applied a cancellation of `command` that this disk lacks, and some gateway
    /// has not excluded that. A command that could have run needs a confirmation anyway.
    fn lacks_attestation(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        get_issue_time(bundle) < self.get_completeness_time()
            && !get_order(bundle).action.is_control()
            && !self.may_have_run(command)
            && !self.confirmed_commands.contains(&command)
            && !self.catch_up.is_attested_by_all(Tag::from_command(self.config.satellite, command))
    }

    pub(super) fn list_tagged_bundles(&self) -> impl Iterator<Item = (Tag, &CommandBundle)> {
        self.state.records.iter().filter_map(|(command, record)| {
            let bundle: &CommandBundle = record.get_pending_bundle()?;
            Some((Tag::from_command(self.config.satellite, *command), bundle))
        })
    }

    /// Returns whether the disk was written shortly before this boot, which also shows that the clock has not jumped.
    pub(super) fn is_restart(&self) -> bool {
        let bounds = self.clock.get_boot_bounds();
        !self.is_disk_stale && (self.disk_time..=self.disk_time.add_ms(MAX_RESTART_GAP_MS)).contains(&bounds.latest)
    }
}
