//! Carries the requests with which validators fetch logs from each other.
//!
//! A validator polls its sources several times a second, for days of virtual time. So a request takes longer the longer
//! its log has been unchanged at the requester, and is answered at once when the log changes at either end.

use super::reader::holds_checkpoint;
use super::validator::{Input, InstanceId, Validator};
use super::{Ground, GroundEvent};
use crate::context::Context;
use orbital_protocol::{LogId, MissionTime};
use orbital_transfer::{LogRequest, SourceId, SourceReply};
use std::collections::BTreeMap;

/// For this time after a change, a request takes only its round trip.
const PUNCTUAL_DURATION_MS: u64 = 500;
const IDLE_DELAY_FACTOR: u64 = 15;
const MAX_IDLE_DELAY_MS: u64 = 6 * 3_600_000;

/// A requester has one request per log and source at a time.
pub(crate) type RequestId = (LogId, InstanceId, SourceId);

#[derive(Default)]
pub(super) struct Transfers {
    /// Each with the time of its reply.
    requests: BTreeMap<RequestId, (LogRequest, MissionTime)>,
    change_times: BTreeMap<(LogId, InstanceId), MissionTime>,
}

impl Transfers {
    pub fn send_request(&mut self, context: &mut Context, id @ (log, requester, _): RequestId, request: LogRequest) {
        let idle_ms = context.now.get_ms_since(*self.change_times.entry((log, requester)).or_insert(context.now));
        let delay_ms = (idle_ms.saturating_sub(PUNCTUAL_DURATION_MS) * IDLE_DELAY_FACTOR).min(MAX_IDLE_DELAY_MS);
        let reply_time = compute_reply_time(context, id).add_ms(delay_ms);
        context.schedule_at(reply_time, GroundEvent::SourceReplyDue(id));
        self.requests.insert(id, (request, reply_time));
    }

    /// Takes a change of one log at one validator, or with `None` a change of the conditions.
    pub fn expedite_replies(&mut self, context: &mut Context, change: Option<(LogId, InstanceId)>) {
        self.change_times.retain(|key, _| change.is_some_and(|change| change != *key));
        for (&id @ (log, requester, source), (_, reply_time)) in &mut self.requests {
            let is_affected = change.is_none_or(|(changed_log, validator)| {
                log == changed_log
                    && (validator == requester
                        || (validator.log.center, validator.number) == (source.center, source.number))
            });
            if is_affected && compute_reply_time(context, id) < *reply_time {
                *reply_time = compute_reply_time(context, id);
                context.schedule_at(*reply_time, GroundEvent::SourceReplyDue(id));
            }
        }
    }

    pub fn cancel_requests(&mut self, requester: InstanceId) {
        self.requests.retain(|(_, other, _), _| *other != requester);
    }
}

fn compute_reply_time(context: &Context, (_, requester, source): RequestId) -> MissionTime {
    let wan_delay_ms = if requester.log.center == source.center { 0 } else { context.scenario.ground.wan_delay_ms };
    context.now.add_ms(2 * (1 + wan_delay_ms))
}

impl Ground {
    pub(super) fn deliver_source_reply(
        &mut self,
        context: &mut Context,
        id @ (log, requester, source): RequestId,
    ) -> anyhow::Result<()> {
        if self.transfers.requests.get(&id).is_none_or(|(_, reply_time)| *reply_time != context.now) {
            return Ok(());
        }
        let (request, _) = self.transfers.requests.remove(&id).expect("the request is due");
        let reply = self.find_source(context, id).and_then(|server| {
            let response = server.get_view()?.answer_log_request(&self.validators[&requester].key, log, &request);
            Some(SourceReply { key: server.key, response })
        });
        self.deliver_input(context, requester, Input::SourceReply(log, source, reply))
    }

    /// Twins, and the validators of successive epochs, share a number. The one that holds the root's anchor answers, or
    /// else the oldest. A fork's partition does not stop the transfers that follow the root's ruling.
    fn find_source(&self, context: &Context, (log, requester, source): RequestId) -> Option<&Validator> {
        let (requester, center) = (&self.validators[&requester], requester.log.center);
        let state = requester.get_view()?.copies[&log].get_root_log();
        let is_reachable = |server: &&Validator| {
            let is_on_same_side = match server.id.log.center == center {
                true => self.can_communicate(server, requester),
                false => self.can_reach_gateway(server, center),
            };
            let withholds_data = server.is_faulty && self.options.fork.is_data_withheld;
            server.id.number == source.number
                && server.is_running()
                && !(server.is_isolated || requester.is_isolated || withholds_data)
                && (is_on_same_side || !state.status.is_active())
                && context.are_centers_linked(center, source.center)
        };
        let first_epoch = if source.center == log.center { log.epoch } else { 0 };
        let last_epoch = self.client_heads.get(&source.center)?.state.registry.get_current_log(source.center)?.epoch;
        let servers =
            (first_epoch..=last_epoch).flat_map(|epoch| self.list_validators(LogId { center: source.center, epoch }));
        servers.filter(is_reachable).min_by_key(|server| {
            let copy = server.get_view().and_then(|view| view.copies.get(&log));
            copy.is_none_or(|copy| !holds_checkpoint(&copy.active_branch.reader, &state.get_checkpoint(log)))
        })
    }
}
