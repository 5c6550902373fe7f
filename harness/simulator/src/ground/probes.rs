//! Checks the answers that a client cannot verify: that a submission is absent, and that it can never become final.

use super::validator::{Input, InstanceId};
use super::{ConnectionId, Ground, GroundEvent};
use crate::context::Context;
use orbital_ledger::SharedSubmission;
use orbital_protocol::ledger::{ClientMessage, Refusal, Request, Response, ServerMessage};
use orbital_protocol::*;
use orbital_scenario::Promise;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Probes {
    /// The newest submission of each log that is root-final, or certified on its only branch, and the end of its entries.
    certified: BTreeMap<LogId, (u64, SharedSubmission)>,
}

impl Ground {
    /// Takes a change of `log` at the validator `id`.
    pub(super) fn schedule_probes(&mut self, context: &mut Context, id: InstanceId, log: LogId) -> anyhow::Result<()> {
        let Some(epoch) = self.validators[&id].get_view().and_then(|view| view.get_epoch(log)) else { return Ok(()) };
        let branch = &epoch.active_branch;
        let status = epoch.get_root_log().status.clone();
        let is_ruled = !status.is_active();
        if is_ruled {
            self.probes
                .certified
                .retain(|other, (end_index, _)| *other != log || *end_index <= epoch.get_root_log().get_size());
        }
        let final_size =
            if is_ruled || self.is_split(log) { epoch.get_matching_size() } else { branch.get_certified_size() };
        let newest = {
            let entries = branch.reader.lock_log();
            let mut submissions =
                entries.list_submissions().map(|(index, _, signed)| (index + signed.get_entry_count(), signed.clone()));
            submissions.rfind(|(end_index, signed)| *end_index <= final_size && !signed.is_closing())
        };
        let known_end = self.probes.certified.get(&log).map_or(0, |(end_index, _)| *end_index);
        if let Some((end_index, signed)) = newest.filter(|(end_index, _)| *end_index > known_end) {
            if !self.is_split(log) {
                let request =
                    Request::FindSubmission { log, client: signed.get_client(), sequence: Some(signed.get_sequence()) };
                context.schedule_after(0, GroundEvent::ReadProbeDue { log, end_index, request });
            }
            self.probes.certified.insert(log, (end_index, signed));
        }
        if status == EpochStatus::Open { Ok(()) } else { self.repeat_final_submission(context, log) }
    }

    /// Asks each honest validator that lacks a submission for it, as soon as it has a receipt.
    pub(super) fn send_read_probes(
        &mut self,
        context: &mut Context,
        log: LogId,
        end_index: u64,
        request: Request,
    ) -> anyhow::Result<()> {
        self.send_probes(context, log, end_index, &ClientMessage::Request { id: end_index, request })
    }

    /// Repeats the newest submission that is final for good at each honest validator that lacks it.
    fn repeat_final_submission(&mut self, context: &mut Context, log: LogId) -> anyhow::Result<()> {
        let Some((end_index, signed)) = self.probes.certified.get(&log).cloned() else { return Ok(()) };
        self.send_probes(context, log, end_index, &ClientMessage::Submit((*signed).clone()))
    }

    fn send_probes(
        &mut self,
        context: &mut Context,
        log: LogId,
        end_index: u64,
        message: &ClientMessage,
    ) -> anyhow::Result<()> {
        let recipients = self.validators.values().filter(|validator| !validator.is_faulty).filter(|validator| {
            let epoch = validator.get_view().and_then(|view| view.get_epoch(log));
            epoch.is_some_and(|epoch| match self.is_split(log) {
                // The other branch of a fork would commit the submission again.
                true => !epoch.is_taking_submissions() && epoch.get_matching_size() < end_index,
                false => epoch.active_branch.reader.get_size() < end_index,
            })
        });
        let client = if let ClientMessage::Submit(signed) = message {
            signed.submission.client
        } else {
            FleetSpec::FIRST_OPERATOR
        };
        for id in recipients.map(|validator| validator.id).collect::<Vec<_>>() {
            self.deliver_input(
                context,
                id,
                Input::Client(ConnectionId::Probe { log, end_index }, client, message.clone()),
            )?;
        }
        Ok(())
    }

    pub(super) fn check_probe_answer(
        &self,
        context: &mut Context,
        id: InstanceId,
        log: LogId,
        end_index: u64,
        answer: &ServerMessage,
    ) {
        // Governance may close a log at its last anchor, which gives up the entries above it.
        let state = &self.client_heads[&log.center].state.chain.logs[&log];
        let is_final = !state.is_tail_orphaned() || end_index <= state.get_size();
        let is_denial = matches!(
            answer,
            ServerMessage::Response { result: Ok(Response::Location(None)), .. }
                | ServerMessage::Refused { refusal: Refusal::EpochClosed { .. }, .. }
        );
        if is_final && is_denial {
            let description =
                format!("{id:?} denied the final submission that ends at index {end_index} of {log}: {answer:?}");
            context.observer.record_violation(context.now, Promise::P1, description);
        }
    }
}
