//! The rules for when a command starts, waits, is held or is refused. Nothing here changes the gate.

use super::clock::is_peer_quorum;
use super::state::{Record, Stage, get_command, get_creation_time, get_issue_time, get_order};
use super::{Gate, GateInputs, Hold};
use crate::{Blob, Execution, courier::Tag};
use orbital_protocol::*;
use std::borrow::Cow;

/// What to do with a pending command now.
pub(super) enum Decision {
    /// Wait, and report the command as accepted.
    Wait,
    /// Wait, and report nothing: peers may yet return an earlier outcome of the command, a new incarnation, or
    /// the root block that it depends on.
    Defer,
    /// Wait for a confirmation, and report that.
    Hold,
    Refuse(OutcomeKind),
    /// End a cancellation or confirmation.
    Finish(OutcomeKind),
    Start(Box<Execution>),
}

/// Returns [`Execution::image`] if `blob` still matches its digest.
fn verify_image(blob: &Blob) -> Option<Option<Vec<u8>>> {
    if blob.get_id().size <= MAX_BLOB_BYTES {
        return blob.assemble_bytes().map(Some);
    }
    blob.write_bytes(&mut std::io::sink()).is_ok().then_some(None)
}

impl GateInputs<'_> {
    /// See [`PrincipalKeyHistory::resolve_registry`].
    pub(super) fn resolve_registry<'a>(&self, state: &'a RootState, signed: &SignedCommand) -> Cow<'a, Registry> {
        self.key_history.resolve_registry(self.verifier.get_context(), &state.registry, signed)
    }

    pub(super) fn verify_bundle(
        &self,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Result<CommandClass, CommandError> {
        bundle.verify_with_key_history(self.verifier, self.root, self.key_history, (self.holds_bundle)(command, bundle))
    }

    /// Keys, classes and the fleet may have changed since `bundle` verified. The end of its epoch voids nothing: the
    /// outcome chain logs the command again, and its operator's signature does not depend on any validator.
    pub(super) fn is_authorized(&self, state: &RootState, bundle: &CommandBundle) -> bool {
        let is_root_final = matches!(bundle.finality, CommandFinality::RootFinal(_));
        let signed = get_command(bundle);
        let class = signed.authorize(self.verifier.get_context(), &self.resolve_registry(state, signed));
        class.is_ok_and(|class| class == CommandClass::Routine || is_root_final)
    }

    /// The block's governance may never become final, so this causes no refusal.
    pub(super) fn is_revocation_witnessed(&self, bundle: &CommandBundle) -> bool {
        self.witnessed_state.registry != self.root.registry && !self.is_authorized(self.witnessed_state, bundle)
    }

    /// Returns whether a command with a proof against a witnessed header must not be accepted yet. The gate must know
    /// every revocation that the root has ordered before the command.
    pub(super) fn awaits_root_block(&self, bundle: &CommandBundle) -> bool {
        let CommandFinality::RootFinal(proof) = &bundle.finality else { return false };
        let log = bundle.get_checkpoint().log;
        let is_covered = bundle.index < self.root.get_log_size(log).max(self.witnessed_state.get_log_size(log));
        let knows_revocations = is_covered || self.has_reached_block(&proof.head.header);
        proof.is_witnessed() && (!knows_revocations || self.is_revocation_witnessed(bundle))
    }

    /// Returns whether `witnessed_block` is the witnessed `header` or a later block. It then descends from every ancestor
    /// of `header` that can become final, even if a view change has abandoned `header` and disputed its log.
    fn has_reached_block(&self, header: &BlockHeader) -> bool {
        let BlockId { committee_epoch, view, height, .. } = self.witnessed_block;
        (committee_epoch, view, height) >= (header.committee_epoch, header.view, header.height)
    }
}

impl Gate {
    /// A command starts only if both time bounds are inside its window, and is refused only if both are past it.
    pub(super) fn decide_command(&self, inputs: &GateInputs, command: CommandId, bundle: &CommandBundle) -> Decision {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_recovery = inputs.root.registry.is_recovery_order(order);
        let obstacle = if is_recovery {
            self.check_recovery_command(inputs, command, bundle)
        } else {
            self.check_boot_and_window(inputs, command, bundle)
        };
        // The acceptance is stored, so the command needs no witnessed block again after a restart.
        let awaits_root_block = !self.state.is_accepted(&command) && inputs.awaits_root_block(bundle);
        let is_unproven = !is_recovery && self.has_unproven_predecessor(inputs, order);
        let prerequisites = (inputs.evaluate_prerequisites)(order);
        match obstacle.or_else(|| self.check_predecessor(order).filter(|_| !is_unproven)) {
            None | Some(Decision::Wait) if matches!(prerequisites, PrerequisiteState::Failed(_)) => {
                return Decision::Refuse(OutcomeKind::PredecessorFailed);
            }
            None | Some(Decision::Wait)
                if is_unproven && self.holds.get(&command) != Some(&Hold::ReleasedFromPredecessor) =>
            {
                return Decision::Hold;
            }
            None | Some(Decision::Wait) if awaits_root_block => return Decision::Defer,
            Some(decision) => return decision,
            None if prerequisites != PrerequisiteState::Met => return Decision::Wait,
            None if !self.is_chosen(command, order) => return Decision::Wait,
            None if inputs.is_revocation_witnessed(bundle) => return Decision::Wait,
            // The cancellation is not admitted, for example because its proof needs a newer root head.
            None if (inputs.is_cancelled)(command, get_command(bundle)) => return Decision::Wait,
            None if !is_recovery && self.follows_overdue_command(inputs, command, order) => return Decision::Wait,
            None => {}
        }
        let (image, stored_image) = match order.action {
            CommandAction::SoftwareLoad { image } => {
                let blob = (inputs.read_image)(image).filter(|blob| blob.get_id() == image);
                let Some((bytes, blob)) = blob.and_then(|blob| Some((verify_image(blob)?, blob))) else {
                    return Decision::Wait;
                };
                (bytes, Some(blob.clone()))
            }
            _ => (None, None),
        };
        let max_delay_ms = if is_recovery { u64::MAX } else { order.get_start_deadline().get_ms_since(bounds.latest) };
        let time = self.clock.get_time();
        Decision::Start(Box::new(Execution { command, order: order.clone(), image, stored_image, time, max_delay_ms }))
    }

    /// Returns the time before which no boot can have started `command`, by its own times and those of all its predecessors.
    pub(super) fn get_runnable_time(&self, command: CommandId) -> MissionTime {
        let mut record = &self.state.records[&command];
        let mut runnable_time = record.runnable_from;
        while let Some(predecessor) = record.get_pending_bundle().and_then(|bundle| get_order(bundle).predecessor)
            && let Some(predecessor_record) = self.state.records.get(&predecessor)
        {
            record = predecessor_record;
            runnable_time = runnable_time.max(match record.stage {
                // A wrong clock, or a record of an earlier release, can have a time after the run.
                Stage::Finished { kind, time } if kind.is_success() => record.runnable_from.min(time),
                _ => record.runnable_from,
            });
        }
        runnable_time
    }

    /// A boot whose records are lost could have run or cancelled any command that existed.
    fn has_existed_in_lost_boot(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        let complete_after = self.get_completeness_time().unwrap_or(self.clock.get_latest_boot_time());
        let record = self.state.records.get(&command);
        get_creation_time(bundle) < complete_after
            || record.is_some_and(|record| record.runnable_from <= complete_after)
    }

    /// Returns whether `command`, which is pending or has no record yet, is held or will be.
    pub(super) fn needs_confirmation(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        let has_existed = self.has_existed_in_lost_boot(command, bundle);
        self.holds.get(&command).map_or(has_existed, |hold| *hold == Hold::Reported)
    }

    pub(super) fn check_boot_and_window(
        &self,
        inputs: &GateInputs,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<Decision> {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_overdue = self.is_overdue(command);
        let needs_confirmation = self.needs_confirmation(command, bundle);
        let awaits_outcomes = (is_overdue || needs_confirmation) && self.expects_outcomes(inputs);
        let satellite = self.config.satellite;
        let refusal = if order.incarnation > inputs.root.get_incarnation(satellite)
            || inputs.root.is_incarnation_obsolete(satellite, order.incarnation)
        {
            Some(OutcomeKind::WrongIncarnation)
        } else if self.clock.has_valid_bounds() && bounds.earliest > order.get_start_deadline() {
            Some(match order.execute_at {
                _ if self.awaits_selection(command, order) => OutcomeKind::NotSelected,
                _ if self.has_inconclusive_predecessor(order) => OutcomeKind::PredecessorFailed,
                Some(_) => OutcomeKind::Missed,
                None => OutcomeKind::Expired,
            })
        } else {
            None
        };
        if let Some(kind) = refusal {
            return Some(if awaits_outcomes { Decision::Defer } else { Decision::Refuse(kind) });
        }
        // The head on an old disk may have revoked keys. If the counter did not show its age, a hold can be missing.
        let may_accept = || !self.has_unmarked_rejoin() && self.has_caught_up(inputs, command);
        let may_proceed = inputs.is_rejoining_with_chain && (needs_confirmation || may_accept());
        if (inputs.is_suspended && !may_proceed && !self.state.is_accepted(&command)) || (is_overdue && awaits_outcomes)
        {
            return Some(Decision::Defer);
        }
        if needs_confirmation {
            return Some(Decision::Hold);
        }
        let is_due = self.clock.has_valid_bounds()
            && bounds.earliest >= order.get_start_time().max(get_issue_time(bundle))
            && bounds.latest <= order.get_start_deadline();
        // While the gate could start nothing, operators may have cancelled an overdue command or revoked its signers.
        (!is_due || (is_overdue && !self.has_caught_up(inputs, command))).then_some(Decision::Wait)
    }

    /// Returns whether `command` fell due while the gate could start nothing.
    fn is_overdue(&self, command: CommandId) -> bool {
        // The first comparison spares most commands of a long sequence the walk over their predecessors.
        let resume_time = self.clock.get_resume_time();
        self.state.records[&command].runnable_from < resume_time && self.get_runnable_time(command) < resume_time
    }

    /// In a one-way pass no peer can return outcomes.
    fn expects_outcomes(&self, inputs: &GateInputs) -> bool {
        !inputs.has_returned_outcomes && self.briefings.values().all(|(_, is_fresh)| *is_fresh)
    }

    /// Returns whether `command` is new and untimed, and an overdue one of its operator still waits for the peers.
    fn follows_overdue_command(&self, inputs: &GateInputs, command: CommandId, order: &CommandOrder) -> bool {
        let operator = self.state.records[&command].operator;
        let awaits_peers = |(&other, record): (&CommandId, &Record)| {
            record.get_pending_bundle().is_some_and(|bundle| {
                record.operator == operator
                    && !get_order(bundle).action.is_control()
                    && self.is_overdue(other)
                    && !self.needs_confirmation(other, bundle)
                    && (self.expects_outcomes(inputs) || !self.has_caught_up(inputs, other))
            })
        };
        order.execute_at.is_none()
            && !self.is_overdue(command)
            && self.state.records.list_pending_records().any(awaits_peers)
    }

    /// Returns whether a quorum of peers has neither a root head nor a valid cancellation of `command` to deliver.
    fn has_caught_up(&self, inputs: &GateInputs, command: CommandId) -> bool {
        let peers = self.list_peers_without_cancellation(inputs, command).into_iter();
        is_peer_quorum(peers.filter(|peer| {
            let (briefing, _) = &self.briefings[peer];
            briefing.head_position <= inputs.head_position && !self.clock.precedes_pause_end(briefing.time)
        }))
    }

    /// Lists the peers whose briefings exclude a valid cancellation of `command`, and a decision against it that is not on board.
    fn list_peers_without_cancellation(&self, inputs: &GateInputs, command: CommandId) -> Vec<NodeId> {
        let tag = Tag::from_command(self.config.satellite, command);
        let mut void_copies = (inputs.list_void_copies)(command);
        void_copies.extend(self.list_judged_decisions(inputs, command));
        let briefings =
            self.briefings.iter().filter(|(_, (briefing, _))| briefing.excludes_cancellation(tag, &void_copies));
        briefings.map(|(peer, _)| *peer).collect()
    }

    /// A recovery command may be the one that sets the clock, so no clock that may be wrong stops it on arrival. One that is
    /// restored from the disk has had to wait, and a restart must not end that.
    fn check_recovery_command(
        &self,
        inputs: &GateInputs,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<Decision> {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_restored = self.restored_commands.contains(&command);
        let is_late = bounds.earliest > order.not_after;
        if is_late && self.clock.has_peer_time() {
            return Some(Decision::Refuse(OutcomeKind::Expired));
        }
        let is_early = bounds.latest < order.not_before;
        if (is_early && self.clock.has_valid_bounds()) || (is_restored && (is_early || is_late)) {
            return Some(Decision::Wait);
        }
        if !self.has_existed_in_lost_boot(command, bundle) {
            return None;
        }
        // A lost boot may have cancelled it. Satellites forget that after two days, so only a gateway can exclude it.
        let peers = self.list_peers_without_cancellation(inputs, command);
        // The command may be the only way to set a clock that makes every briefing unusable.
        let is_unverifiable = self.has_ignored_gateway && self.briefings.is_empty() && !is_restored;
        // A gateway with a new disk has forgotten it too, so one must still hold the command, and no other may announce it.
        let tag = Tag::from_order(order);
        let mut gateways = self.briefings.iter().filter(|(peer, _)| peer.is_center());
        let mut open_commands = gateways.clone().flat_map(|(_, (briefing, _))| &briefing.open_commands);
        let is_excluded =
            open_commands.any(|(_, open_tag)| *open_tag == tag) && gateways.all(|(gateway, _)| peers.contains(gateway));
        (!is_excluded && !is_unverifiable).then_some(Decision::Wait)
    }
}
