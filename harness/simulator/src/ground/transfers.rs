//! Carries the requests with which validators fetch logs from each other.
//!
//! A validator polls its sources several times a second, for days of virtual time. So the job of a mirror that has caught
//! up is suspended until the log changes. Other polls take longer the more often they repeat without a change at either
//! end, and are answered at once after one. Nothing waits for a control copy, or for a replaced validator's copy of
//! another log, so their jobs run only a few seconds per period.

use super::disk::{LogWriter, SharedLog};
use super::reader::holds_checkpoint;
use super::validator::{Input, InstanceId, Validator};
use super::{Ground, GroundEvent};
use crate::context::Context;
use orbital_protocol::{Checkpoint, LogId, LogState, LogView, MissionTime, NodeId, codec};
use orbital_transfer::{LogRequest, SourceId, SourceReply};
use orbital_validator_proto::{CopyKind, EpochView, Job, JobKind, NodeView};
use std::{collections::BTreeMap, sync::Arc};

/// After a change, this many requests to one source take only their round trip. Each further one takes 8 times longer.
const PUNCTUAL_REQUEST_COUNT: u32 = 8;
const MAX_IDLE_DELAY_MS: u64 = 6 * 3_600_000;
const CONTROL_PERIOD_MS: u64 = 2 * 3_600_000;
/// Enough to poll five sources.
const CONTROL_ACTIVE_MS: u64 = 5_000;

/// What the validators have transferred so far.
#[derive(Clone, Debug, Default)]
pub struct TransferCounts {
    /// The encoded requests and responses that each center has sent to the others. Polls of an idle log are left out.
    pub wan_byte_counts: BTreeMap<(NodeId, CopyKind), u64>,
    pub repair_count: u64,
}

/// A requester has one request per copy and source at a time.
pub(crate) type RequestId = (LogId, CopyKind, InstanceId, SourceId);

#[derive(Default)]
pub(super) struct Transfers {
    logs: BTreeMap<(LogId, CopyKind), LogTransfers>,
    pub counts: TransferCounts,
}

#[derive(Default)]
struct LogTransfers {
    /// Each with the time of its reply.
    requests: BTreeMap<(InstanceId, SourceId), (LogRequest, MissionTime)>,
    /// The requests since the last change at either end.
    request_counts: BTreeMap<(InstanceId, SourceId), u32>,
    /// The checkpoint of the largest receipt in the log's center.
    newest_checkpoint: Option<Checkpoint>,
    /// The events that run them.
    suspended_jobs: BTreeMap<InstanceId, GroundEvent>,
}

impl Transfers {
    pub fn send_request(
        &mut self,
        context: &mut Context,
        id @ (log, kind, requester, source): RequestId,
        request: LogRequest,
    ) {
        let transfers = self.logs.entry((log, kind)).or_default();
        let request_count = transfers.request_counts.entry((requester, source)).or_default();
        // No change of a peer's control copy is reported.
        if matches!(request, LogRequest::Proofs(_)) && source.center == requester.log.center {
            *request_count = 0;
        }
        let idle_count = request_count.checked_sub(PUNCTUAL_REQUEST_COUNT);
        *request_count += 1;
        let delay_ms = idle_count.map_or(0, |count| 8u64.saturating_pow(count + 3).min(MAX_IDLE_DELAY_MS));
        let reply_time = compute_reply_time(context, id).add_ms(delay_ms);
        context.schedule_at(reply_time, GroundEvent::SourceReplyDue(id));
        transfers.requests.insert((requester, source), (request, reply_time));
    }

    pub fn schedule_job(&mut self, context: &mut Context, validator: &Validator, job: Job<LogWriter>) {
        let kind = job.get_kind();
        let Validator { id, start_count, .. } = *validator;
        let event =
            GroundEvent::ValidatorInput { sender: id, recipient: id, start_count, input: Box::new(Input::JobDue(job)) };
        let log = match kind {
            JobKind::Transfer(log) if !is_replaced(validator) => log,
            _ => {
                let phase_ms = context.now.0 % CONTROL_PERIOD_MS;
                let delay_ms = if phase_ms < CONTROL_ACTIVE_MS { 0 } else { CONTROL_PERIOD_MS - phase_ms };
                return context.schedule_after(delay_ms, event);
            }
        };
        let transfers = self.logs.entry((log, CopyKind::Full)).or_default();
        if has_caught_up(validator, log, transfers.newest_checkpoint) {
            transfers.suspended_jobs.insert(id, event);
        } else {
            context.schedule_after(0, event);
        }
    }

    /// Takes a new receipt, or a new record of the root, for the copy of `log` at `validator`.
    pub fn record_change(&mut self, context: &mut Context, validator: &Validator, log: LogId) {
        self.expedite_replies(context, Some((log, validator)));
        let transfers = self.logs.entry((log, CopyKind::Full)).or_default();
        let receipt = validator.get_view().and_then(|view| view.copies[&log].active_branch.receipt.as_ref());
        let checkpoint = receipt.map(|receipt| receipt.checkpoint);
        let has_grown = checkpoint.map(|tree| tree.size) > transfers.newest_checkpoint.map(|tree| tree.size);
        if has_grown {
            transfers.newest_checkpoint = checkpoint;
        }
        let is_affected = |id: &InstanceId| has_grown || (*id == validator.id && !has_caught_up(validator, log, None));
        for (_, event) in transfers.suspended_jobs.extract_if(.., |id, _| is_affected(id)) {
            context.schedule_after(0, event);
        }
    }

    /// Takes a change of one log at one validator, or with `None` a change of the conditions.
    pub fn expedite_replies(&mut self, context: &mut Context, change: Option<(LogId, &Validator)>) {
        // A fetch waits until each source has answered or failed, so those polls are not idle.
        let changed_copy = change.and_then(|(log, validator)| validator.get_view()?.copies.get(&log));
        let is_fetching = changed_copy.is_some_and(|copy| !holds_anchor(copy, copy.get_root_log()));
        let change = change.map(|(log, validator)| (log, validator.id));
        let is_affected = |context: &Context, requester: InstanceId, source: SourceId| {
            let Some((_, changed)) = change else { return true };
            if source.center == SourceId::SUCCESSOR_CENTER || (is_fetching && changed == requester) {
                return true;
            }
            (changed == requester || (changed.log.center, changed.number) == (source.center, source.number))
                && context.are_centers_linked(requester.log.center, source.center)
                && context.conditions.is_validator_online(source.center, source.number)
        };
        for (&(log, kind), transfers) in &mut self.logs {
            if change.is_some_and(|(changed_log, _)| changed_log != log) {
                continue;
            }
            transfers.request_counts.retain(|&(requester, source), _| !is_affected(context, requester, source));
            for (&(requester, source), (_, reply_time)) in &mut transfers.requests {
                let id = (log, kind, requester, source);
                if compute_reply_time(context, id) < *reply_time && is_affected(context, requester, source) {
                    *reply_time = compute_reply_time(context, id);
                    context.schedule_at(*reply_time, GroundEvent::SourceReplyDue(id));
                }
            }
        }
    }

    pub fn cancel_requests(&mut self, requester: InstanceId) {
        for transfers in self.logs.values_mut() {
            transfers.requests.retain(|(other, _), _| *other != requester);
        }
    }
}

/// Tests whether `validator` knows that its epoch is closed and has a successor.
fn is_replaced(validator: &Validator) -> bool {
    let log = validator.id.log;
    validator.get_view().is_some_and(|view| {
        let state = &view.snapshot.state;
        state.registry.get_current_log(log.center) > Some(log) && state.get_active_validators(log).is_none()
    })
}

fn holds_anchor(copy: &EpochView<SharedLog>, state: &LogState) -> bool {
    copy.get_matching_size() >= state.get_size()
        || holds_checkpoint(&copy.active_branch.reader, &state.get_checkpoint(copy.log))
}

/// Returns whether the full copy of an active log holds the root's anchor, and has a receipt for `checkpoint`.
fn has_caught_up(validator: &Validator, log: LogId, checkpoint: Option<Checkpoint>) -> bool {
    let Some(copy) = validator.get_view().and_then(|view| view.copies.get(&log)) else { return false };
    let root_log = copy.get_root_log();
    root_log.status.is_active()
        && holds_anchor(copy, root_log)
        && checkpoint.is_none_or(|checkpoint| copy.active_branch.get_certified_size() >= checkpoint.size)
}

fn compute_reply_time(context: &Context, (.., requester, source): RequestId) -> MissionTime {
    let wan_delay_ms = if requester.log.center == source.center { 0 } else { context.scenario.ground.wan_delay_ms };
    context.now.add_ms(2 * (1 + wan_delay_ms))
}

impl Ground {
    pub(super) fn deliver_source_reply(
        &mut self,
        context: &mut Context,
        id @ (log, kind, requester, source): RequestId,
    ) -> anyhow::Result<()> {
        let requests = &mut self.transfers.logs.entry((log, kind)).or_default().requests;
        if requests.get(&(requester, source)).is_none_or(|(_, reply_time)| *reply_time != context.now) {
            return Ok(());
        }
        let (request, _) = requests.remove(&(requester, source)).expect("the request is due");
        let reply = self.find_source(context, id).and_then(|server| {
            let response = server.get_view()?.answer_log_request(&self.validators[&requester].key, log, &request);
            Some(SourceReply { key: server.key, response })
        });
        if let Some(reply) = &reply
            && ![requester.log.center, SourceId::SUCCESSOR_CENTER].contains(&source.center)
        {
            let byte_counts = &mut self.transfers.counts.wan_byte_counts;
            *byte_counts.entry((requester.log.center, kind)).or_default() += codec::get_encoded_size(&request) as u64;
            *byte_counts.entry((source.center, kind)).or_default() += codec::get_encoded_size(&reply.response) as u64;
        }
        self.deliver_input(context, requester, Input::SourceReply(log, kind, source, reply))
    }

    pub fn get_transfer_counts(&self) -> &TransferCounts {
        &self.transfers.counts
    }

    /// Lists the size up to which each running validator of `center` has a copy of `log` of that `kind`.
    pub fn list_copy_sizes(&self, center: NodeId, log: LogId, kind: CopyKind) -> Vec<u64> {
        let views = self.list_validators(self.get_current_log(center)).filter_map(Validator::get_view);
        let get_size = |view: &Arc<NodeView<SharedLog>>| match kind {
            CopyKind::Full => view.copies.get(&log).map_or(0, |copy| copy.active_branch.reader.get_size()),
            CopyKind::ControlEntries => view.control_stores.get(&log).map_or(0, |store| store.get_complete_size()),
        };
        views.map(get_size).collect()
    }

    /// Twins, and the validators of successive epochs, share a number. The one that holds the root's anchor answers, or
    /// else a member of the log, or a current one. A fork's partition does not stop the transfers that
    /// follow the root's ruling.
    fn find_source(&self, context: &Context, (log, _, requester, source): RequestId) -> Option<&Validator> {
        let (requester, center) = (&self.validators[&requester], requester.log.center);
        let state = requester.get_view()?.snapshot.state.chain.logs.get(&log)?;
        let is_successor = source.center == SourceId::SUCCESSOR_CENTER;
        let registry = &requester.get_view()?.snapshot.state.registry;
        let source = SourceId { center: source.resolve_center(registry, center), ..source };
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
        let first_epoch = if is_successor { last_epoch } else { first_epoch };
        let servers =
            (first_epoch..=last_epoch).flat_map(|epoch| self.list_validators(LogId { center: source.center, epoch }));
        servers.filter(is_reachable).min_by_key(|server| {
            let copy = server.get_view().and_then(|view| view.copies.get(&log));
            (copy.is_none_or(|copy| !holds_anchor(copy, state)), server.id.log != log && is_replaced(server))
        })
    }
}
