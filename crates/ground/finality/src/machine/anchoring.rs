//! Anchor rounds: when to sign, the exchange of shares, and the delivery of certified anchors to gateways.

use super::{Finality, FinalityError, PeerMessage};
use crate::schedule;
use orbital_merkle::MerkleError;
use orbital_protocol::*;
use std::sync::Arc;

/// Which anchors the validator may sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AnchorLimit {
    Unlimited,
    /// Those up to `size`. A larger one waits for at most `max_delay_ms`.
    Mirrored {
        size: u64,
        max_delay_ms: u64,
    },
    /// None, because its disk may be old.
    Suspended,
}

/// A share that is due, and waits for a mirror.
#[derive(Clone, Copy)]
struct MirrorWait {
    size: u64,
    start_time: MissionTime,
}

/// The anchor that this validator works on.
pub(super) struct Round {
    cut: MissionTime,
    /// When to sign by the local clock if neither it nor the log has reached `cut`, because entry times are ahead.
    local_cut: MissionTime,
    /// The least size to sign before `cut`. It stays fixed while the log grows, so that retries converge on one size.
    local_size: Option<u64>,
    /// `None` before the first share.
    retry_time: Option<MissionTime>,
    retry_delay_ms: u64,
    mirror_wait: Option<MirrorWait>,
    /// Since when a hazardous command has lacked an anchor. Anchors of earlier entries do not restart its wait.
    command_time: Option<MissionTime>,
    /// The size of a share that waits only for a sync of the entry log.
    unsynced_size: Option<u64>,
}

impl Finality {
    /// Returns when to call [`Self::handle_timeout`]. An idle, fully anchored log has no deadline.
    pub fn get_deadline(&self) -> Option<MissionTime> {
        let round = self.round.as_ref()?;
        if self.anchor_limit == AnchorLimit::Suspended || round.unsynced_size.is_some() {
            return None;
        }
        if let Some((_, end_time)) = round.mirror_wait.and_then(|wait| self.get_size_limit(wait.start_time)) {
            return Some(end_time);
        }
        Some(round.retry_time.unwrap_or(round.cut.max(self.get_idle_time()).min(round.local_cut)))
    }

    /// It takes effect with the next call of [`Self::handle_timeout`].
    pub fn set_anchor_limit(&mut self, limit: AnchorLimit) {
        self.anchor_limit = limit;
    }

    /// Signs no anchor beyond the first `size` entries, which are in the synced entry log. The write-ahead log does not
    /// suffice, because it is not replayed once the root has closed the epoch.
    pub fn set_durable_size(&mut self, size: u64) {
        self.durable_size = size;
    }

    /// Returns the size of the largest anchor that has been due, whether or not the limit allowed it.
    pub fn get_due_size(&self) -> u64 {
        self.due_size
    }

    /// Signs the next anchor if it is due, or signs again if no quorum has formed.
    pub fn handle_timeout(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        // An unreadable operation must not stop the anchors.
        let result = self.reverify_operations(view);
        self.advance_round(view, now).and(result)
    }

    fn advance_round(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        self.follow_clock(now);
        if self.commands.has_premature_expiry(now) {
            self.release_commands(view, now)?;
        }
        if self.round.is_none() {
            self.plan_round(view)?;
        }
        if self.anchor_limit == AnchorLimit::Suspended {
            return Ok(());
        }
        if self.round.as_ref().is_some_and(|round| round.unsynced_size.is_some()) {
            return self.sign_synced_anchor(view, now);
        }
        // A busy log is complete up to its last entry's time. An idle one is taken to be complete up to now.
        let is_idle = now >= self.get_idle_time();
        let horizon = if is_idle { now.max(self.last_entry_time) } else { self.last_entry_time };
        let prover = Arc::clone(&self.prover);
        let parameters = &prover.knowledge.snapshot.state.registry.parameters;
        let (Some(round), Some(_)) = (&mut self.round, self.validator) else { return Ok(()) };
        let has_reached_cut = horizon >= round.cut;
        if has_reached_cut && round.local_size.is_some() {
            // Only this validator's clock was behind, and the others sign now.
            round.local_size = None;
            round.retry_time = None;
            round.retry_delay_ms = parameters.anchor_delay_ms;
        }
        if !round.retry_time.map_or(has_reached_cut || now >= round.local_cut, |retry_time| now >= retry_time) {
            return Ok(());
        }
        let local_size = if has_reached_cut { None } else { Some(*round.local_size.get_or_insert(self.size)) };
        let Round { cut, mirror_wait, .. } = *round;
        let start_time = mirror_wait.map_or(now, |wait| wait.start_time);
        let max_size = match self.get_size_limit(start_time) {
            Some((size, end_time)) if now < end_time => size,
            _ => u64::MAX,
        };
        if mirror_wait.is_some_and(|wait| wait.size > max_size) {
            return Ok(());
        }
        let mut size = match (self.closing_size, local_size) {
            (Some(size), _) => size,
            (None, None) => self.select_size(view, cut, horizon)?,
            (None, Some(local_size)) => {
                let command_index = self.commands.find_hazardous_index(self.anchors.get_anchored_size());
                let minimum = if is_idle { self.size } else { command_index.map_or(local_size, |index| index + 1) };
                schedule::select_aligned_size(minimum.min(self.size), self.size)
            }
        };
        self.due_size = self.due_size.max(size);
        if size > max_size && has_reached_cut && self.closing_size.is_none() {
            // A mirror that stays more than one interval behind must not stop all anchors.
            size = self.select_size(view, cut, view.read_time(max_size).map_err(MerkleError::from)?)?;
        }
        let round = self.round.as_mut().expect("the round is due");
        round.mirror_wait = (size > max_size).then_some(MirrorWait { size, start_time });
        if round.mirror_wait.is_some() {
            return Ok(());
        }
        round.unsynced_size = Some(size);
        self.sign_synced_anchor(view, now)
    }

    fn sign_synced_anchor(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        let anchor_interval_ms = self.get_parameters().anchor_interval_ms;
        let (Some(round), Some(validator)) = (&mut self.round, self.validator) else { return Ok(()) };
        let Some(size) = round.unsynced_size.take_if(|size| *size <= self.durable_size) else { return Ok(()) };
        round.retry_time = Some(now.add_ms(round.retry_delay_ms));
        round.retry_delay_ms = round.retry_delay_ms.saturating_mul(2).min(anchor_interval_ms);
        let checkpoint = Checkpoint::read(view, self.log, size)?;
        let statement = AnchorStatement { checkpoint, is_closing: self.closing_size == Some(size) };
        let signature = self.verifier.get_context().sign_bls(&*self.signer, &statement);
        self.effects.peer_messages.push((None, PeerMessage::Share { statement, signature }));
        self.add_share(view, validator, statement, signature)
    }

    /// Returns the size to sign at `cut`, or at the latest periodic cut up to `horizon`. Skipping to that one brings
    /// validators with different histories to the same size.
    fn select_size(&self, view: &dyn LogView, cut: MissionTime, horizon: MissionTime) -> Result<u64, MerkleError> {
        let registry = &self.get_snapshot().state.registry;
        let cut = cut.max(schedule::round_down(horizon, registry.parameters.anchor_interval_ms));
        let find_last_hazardous = |end_index| self.commands.find_last_hazardous_index(end_index);
        Ok(schedule::select_size(
            view,
            self.anchors.get_anchored_size()..self.size,
            cut,
            registry,
            find_last_hazardous,
        )?)
    }

    /// Returns the largest size to sign, and when that limit ends for a share that has waited since `start_time`.
    fn get_size_limit(&self, start_time: MissionTime) -> Option<(u64, MissionTime)> {
        let AnchorLimit::Mirrored { size, max_delay_ms } = self.anchor_limit else { return None };
        let command_time = self.round.as_ref().and_then(|round| round.command_time);
        let start_time = command_time.map_or(start_time, |time| time.min(start_time));
        Some((size, start_time.add_ms(max_delay_ms)))
    }

    /// Discards the timers after the clock has stepped back, since they would be late by the size of the step.
    fn follow_clock(&mut self, now: MissionTime) {
        if now.add_ms(self.get_parameters().anchor_delay_ms) < self.last_input_time {
            self.last_commit_time = self.last_commit_time.min(now);
            self.first_commit_time = self.first_commit_time.min(Some(now));
            self.round = None;
        }
        self.last_input_time = now;
    }

    fn get_idle_time(&self) -> MissionTime {
        self.last_commit_time.add_ms(self.get_parameters().anchor_delay_ms)
    }

    /// Sets the cut of the next anchor: the earlier of the periodic one and that of a hazardous command.
    pub(super) fn plan_round(&mut self, view: &dyn LogView) -> Result<(), MerkleError> {
        let first_index = self.anchors.get_anchored_size();
        if first_index >= self.size || !self.is_anchoring() || self.validator.is_none() {
            return Ok(());
        }
        let parameters = &self.get_parameters().clone();
        let mut period_ms = parameters.anchor_interval_ms;
        let mut delay_ms = schedule::get_alignment_window_ms(&self.get_snapshot().state.registry);
        let mut cut = schedule::compute_cut(view.read_time(first_index)?, period_ms, delay_ms);
        let mut command_time = None;
        if let Some(index) = self.commands.find_hazardous_index(first_index) {
            (period_ms, delay_ms) = (parameters.anchor_delay_ms, parameters.anchor_delay_ms);
            let time = view.read_time(index)?;
            cut = cut.min(schedule::compute_cut(time, period_ms, delay_ms));
            command_time = Some(time).max(self.first_commit_time);
        }
        if self.closing_size.is_some() {
            cut = MissionTime::ZERO;
        }
        // With correct clocks the log reaches `cut`, or is idle, within one `anchor_delay_ms` after it.
        let mut local_cut = schedule::compute_cut(self.last_commit_time, period_ms, delay_ms)
            .add_ms(parameters.anchor_delay_ms.saturating_mul(2));
        if let Some(round) = &mut self.round {
            round.command_time = command_time;
            if round.cut <= cut && round.local_cut <= local_cut {
                return Ok(());
            }
            cut = cut.min(round.cut);
            local_cut = local_cut.min(round.local_cut);
        }
        let retry_delay_ms = parameters.anchor_delay_ms;
        self.round = Some(Round {
            cut,
            local_cut,
            local_size: None,
            retry_time: None,
            retry_delay_ms,
            mirror_wait: None,
            command_time,
            unsynced_size: None,
        });
        Ok(())
    }

    pub(super) fn add_peer_share(
        &mut self,
        view: &dyn LogView,
        sender: ValidatorId,
        statement: AnchorStatement,
        signature: BlsSignature,
    ) -> Result<(), FinalityError> {
        self.check_log(statement.checkpoint.log)?;
        self.prover.validators.get_keys(sender).ok_or(CertificateError::InvalidSigner)?;
        if !self.is_local_checkpoint(view, &statement.checkpoint)? {
            // The sender is ahead or on another branch. With a receipt it can tell which.
            self.send_receipt(sender);
        } else if statement.checkpoint.size <= self.anchors.get_anchored_size() {
            let newest = self.anchors.list_certificates().next_back().cloned().map(CheckpointCertificate::Anchor);
            self.effects
                .peer_messages
                .extend(newest.map(|certificate| (Some(sender), PeerMessage::Certificate(certificate))));
            return Ok(());
        }
        self.add_share(view, sender, statement, signature)
    }

    fn add_share(
        &mut self,
        view: &dyn LogView,
        validator: ValidatorId,
        statement: AnchorStatement,
        signature: BlsSignature,
    ) -> Result<(), FinalityError> {
        self.anchors.add_share(validator, statement, signature);
        if !self.anchors.is_missing(statement.checkpoint.size)
            || !self.is_local_checkpoint(view, &statement.checkpoint)?
        {
            return Ok(());
        }
        let Some(certificate) =
            self.anchors.aggregate_shares(self.verifier.get_context(), &self.prover.validators, statement)
        else {
            return Ok(());
        };
        let certificate = CheckpointCertificate::Anchor(certificate);
        self.effects.peer_messages.push((None, PeerMessage::Certificate(certificate.clone())));
        self.add_matching_certificate(view, certificate)?;
        self.compare_held_certificates(view)
    }

    pub(super) fn add_matching_certificate(
        &mut self,
        view: &dyn LogView,
        certificate: CheckpointCertificate,
    ) -> Result<(), FinalityError> {
        let size = certificate.get_checkpoint().size;
        let CheckpointCertificate::Anchor(certificate) = certificate else { return Ok(()) };
        if !self.anchors.is_missing(size) {
            return Ok(());
        }
        if size > self.anchors.get_anchored_size() {
            self.round = None;
        }
        self.anchors.add_certificate(certificate);
        self.plan_round(view)?;
        // A certificate between two known ones also changes the range of its successor.
        self.send_anchors(view, size, 2)
    }

    pub(super) fn send_anchors(
        &mut self,
        view: &dyn LogView,
        first_size: u64,
        count: usize,
    ) -> Result<(), FinalityError> {
        if self.is_anchoring() {
            for anchor in self.anchors.read_anchors(view, first_size).take(count) {
                self.effects.gateway_messages.push(ToGateway::Anchor(anchor?));
            }
        }
        Ok(())
    }
}
