//! Changes to the observations of a correct run, each with the rule that must detect it.

use orbital_client::CommandStage;
use orbital_contact_plan::Pass;
use orbital_promise_check::checker::{FILLER_LEAF_HASH, Observations, Rule, Rule::*};
use orbital_promise_check::faults::{DestroyedLog, Fork, Outage, SatellitePeriod, WithheldLog};
use orbital_promise_check::node_log::Execution;
use orbital_promise_check::record::{
    Acknowledged, Answer, Event, Head, Location, Read, Reported, Search, SearchPage, TimedEvent, WriteResult,
};
use orbital_promise_check::station_log::ScheduleUpdate;
use orbital_promise_check::store::{Fingerprint, StoredLog, StoredSubmission};
use orbital_protocol::*;

const LOG: LogId = LogId { center: super::CENTER, epoch: 0 };
const WRONG_HASH: Hash = Hash([7; 32]);

/// Returns the bindings of the first event that matches `$pattern`.
macro_rules! find_event {
    ($run:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        get_events($run).iter_mut().find_map(|timed| match &mut timed.event {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        }).unwrap()
    };
}

type Corruption = fn(&mut Observations);

pub const CORRUPTIONS: &[(Rule, Corruption)] = &[
    (AcknowledgedIsStored, |run| get_log(run).submissions.retain(|submission| submission.sequence != 1)),
    (AcknowledgedIsStored, |run| get_acknowledgement(run).first_index += 1),
    (ReceiptMatchesLog, |run| get_acknowledgement(run).checkpoint.root = WRONG_HASH),
    (AcknowledgedIsStored, |run| {
        declare_later_fork(run);
        get_acknowledgement(run).checkpoint.root = WRONG_HASH;
        get_acknowledgement(run).first_index += 1;
    }),
    (AcknowledgedIsStored, |run| {
        declare_fork(run);
        get_acknowledgement(run).sequence += 1;
    }),
    (ReceiptMatchesLog, |run| {
        declare_later_fork(run);
        get_acknowledgement(run).checkpoint.root = WRONG_HASH;
    }),
    (ReceiptHasQuorum, |run| find_event!(run, Event::Receipt(receipt) => receipt).signatures.truncate(4)),
    (ReceiptHasQuorum, |run| find_event!(run, Event::Receipt(receipt) => receipt).checkpoint.size += 1),
    (StoredOnce, |run| {
        let submission = get_submission(run).clone();
        get_log(run).submissions.push(submission);
    }),
    (StoredWasSent, |run| get_submission(run).content = WRONG_HASH),
    (RejectedIsAbsent, |run| {
        let content = get_submission(run).content;
        insert_event(run, Event::Failed { content, is_definite: true, reason: String::new() });
    }),
    (RetryReturnsFirstResult, |run| *find_event!(run, Event::Retried { first_index, .. } => first_index) += 1),
    (RetryReturnsFirstResult, |run| *find_event!(run, Event::Retried { content, .. } => content) = WRONG_HASH),
    (ClientOrder, |run| get_submission(run).first_index = 1 << 40),
    (LogOrder, |run| get_submission(run).sequence += 1),
    (LogOrder, |run| get_submission(run).time = MissionTime(u64::MAX)),
    (ReplicasAgree, |run| run.fingerprints.truncate(6)),
    (ReplicasAgree, |run| {
        let copy = &mut run.fingerprints[0];
        copy.anchored.1 = WRONG_HASH;
        copy.complete.1 = WRONG_HASH;
    }),
    (ReplicasAgree, |run| {
        let prefix = (1, get_log(run).tree.compute_root(1).unwrap());
        run.fingerprints[0].anchored = prefix;
        run.fingerprints[0].complete = prefix;
    }),
    (MirrorsAgree, |run| run.fingerprints.retain(|copy| copy.mirroring_center.is_none())),
    (MirrorsAgree, |run| {
        let copy = get_mirror(run);
        copy.anchored.1 = WRONG_HASH;
        copy.complete.1 = WRONG_HASH;
    }),
    (LossIsBounded, |run| destroy_log(run, 0)),
    (LossIsBounded, |run| {
        destroy_log(run, u64::MAX);
        get_final_head(run).anchors[0].0.size = 0;
    }),
    (AuditAgrees, |run| run.audits[0].1.is_intact = false),
    (AuditAgrees, |run| run.audits.iter_mut().for_each(|(_, audit)| audit.logs[0].root = WRONG_HASH)),
    (AuditAgrees, |run| run.audits[0].1.omissions.push("epoch-0".into())),
    (AuditAgrees, |run| {
        declare_withheld_logs(run, 0);
        get_final_head(run).anchors[0].0.size += 1 << 40;
    }),
    (BackupIsComplete, |run| {
        for (_, audit) in &mut run.audits {
            audit.complete_until_ms = Some(u64::MAX);
            audit.logs[0].entry_count = 1;
        }
    }),
    (OperationIsTaken, |run| get_registry(run).governance_sequence += 1),
    (OperationIsTaken, |run| {
        let operation = GovernanceOperation::create_queued(0, 0, Vec::new());
        let record = OperationRecord { hash: operation.compute_id().hash, height: 1, result: OperationResult::Applied };
        get_registry(run).extensions.governance.operations.push(record);
        get_registry(run).governance_sequence += 1;
        get_log(run).control_entries.push((0, Entry::Governance(SignedGovernance::create_unsigned(operation).into())));
    }),
    (RegistryMatchesOperations, |run| get_registry(run).governance_keys.threshold = 1),
    (RegistryMatchesOperations, |run| get_registry(run).principals.clear()),
    (RegistryMatchesOperations, |run| {
        let principals = &mut get_registry(run).principals;
        principals.insert(PrincipalId(99), principals[&PrincipalId(1)].clone());
    }),
    (RevokedIsRefused, |run| {
        let action = GovernanceAction::RevokePrincipal { id: get_submission(run).client };
        let operation = SignedGovernance::create_unsigned(GovernanceOperation::create_queued(0, 0, vec![action]));
        get_log(run).control_entries.push((0, Entry::Governance(operation.into())));
        run.faults.max_stall_ms = 1;
    }),
    (HeadsAgree, |run| {
        let heads = &mut run.nodes.get_mut(&NodeId(2)).unwrap().heads;
        heads.iter_mut().for_each(|head| head.hash = WRONG_HASH);
    }),
    (HeadsAgree, |run| {
        let head = get_final_head(run).clone();
        insert_event(run, Event::Head(Head { position: (0, head.position.1 + 1), parent_hash: WRONG_HASH, ..head }));
    }),
    (HeadsAdvance, |run| get_final_head(run).position = (0, 0)),
    (HeadsAdvance, |run| get_final_head(run).anchors[0].0.size = 0),
    (AnchorMatchesLog, |run| get_final_head(run).anchors[0].0.root = WRONG_HASH),
    (AnchorMatchesLog, |run| {
        declare_withheld_logs(run, u64::MAX);
        get_final_head(run).anchors[0].0.size += 1 << 40;
    }),
    (WitnessedIsKept, |run| witness_checkpoint(run).root = WRONG_HASH),
    (WitnessedIsKept, |run| {
        let checkpoint = *witness_checkpoint(run);
        get_final_head(run).anchors[0] = (Checkpoint { size: checkpoint.size - 1, ..checkpoint }, EpochStatus::Closed);
    }),
    (WitnessedIsKept, |run| withhold_tree_near_witnessed_checkpoint(run, 1)),
    (TailIsDecided, |run| {
        get_final_head(run).anchors[0].1 = EpochStatus::Closed;
        get_final_head(run).undecided_logs.push(LOG);
    }),
    (NoReceiptAgainstRoot, know_final_head_at_start),
    (StatusIsCurrent, know_final_head_at_start),
    (StatusIsCurrent, |run| get_read(run, EntryStatus::GroundFinal).is_last = true),
    (StatusMatchesRoot, |run| get_read(run, EntryStatus::RootFinal).leaf_hash = WRONG_HASH),
    (StatusMatchesRoot, |run| get_read(run, EntryStatus::GroundFinal).leaf_hash = WRONG_HASH),
    (StatusMatchesRoot, |run| {
        declare_fork(run);
        let Answer::Proof(proof) = &mut get_read(run, EntryStatus::GroundFinal).answer else { unreachable!() };
        proof.verdict =
            Verdict::Orphaned { ground: proof.verdict.get_ground_certificate().unwrap().clone(), winner: None };
    }),
    (StatusMatchesRoot, |run| {
        declare_fork(run);
        get_read(run, EntryStatus::RootFinal).answer = Answer::Orphaned;
    }),
    (StatusNeverRegresses, |run| {
        let read = Read { start_us: u64::MAX, ..get_read(run, EntryStatus::GroundFinal).clone() };
        insert_event(run, Event::Read(Box::new(read)));
    }),
    (ForkIsAttributed, declare_fork),
    (ForkIsAttributed, |run| convict_validators(run, [1, 2, 3])),
    (ForkIsAttributed, |run| {
        declare_fork(run);
        convict_validators(run, [1, 2, 4]);
    }),
    (ProofVerifies, |run| get_proof(run).inclusion[0] = WRONG_HASH),
    (ProofVerifies, |run| get_proof(run).root_record.head.header.body_hash = WRONG_HASH),
    (AcknowledgedIsReadable, |run| get_read(run, EntryStatus::GroundFinal).answer = Answer::Unavailable),
    (AcknowledgedIsReadable, |run| {
        declare_fork(run);
        get_read(run, EntryStatus::GroundFinal).answer = Answer::Absent;
    }),
    (AcknowledgedIsReadable, |run| {
        find_event!(run, Event::Read(read) if read.is_last => read).answer = Answer::Error(String::new());
    }),
    (AcknowledgedIsReadable, |run| find_event!(run, Event::Read(read) if read.is_http => read).answer = Answer::Absent),
    (ProofVerifies, |run| {
        find_event!(run, Event::Read(read) if read.is_http && read.is_last => read).location.index += 1;
    }),
    (AnswersAreValid, |run| {
        insert_event(run, Event::InvalidAnswers { center: LOG.center, validator: 4, reason: String::new() });
    }),
    (SubscriptionHasNoGap, |run| *find_event!(run, Event::Batch { entry_count, .. } => entry_count) -= 1),
    (SubscriptionHasNoGap, |run| {
        declare_fork(run);
        insert_event(run, Event::Rewound(Location { log: LOG, index: 0 }));
    }),
    (SubscriptionMatchesLog, |run| *find_event!(run, Event::Batch { digest, .. } => digest) = WRONG_HASH),
    (SearchIsSound, |run| get_search_page(run).matches[0].index += 1),
    (SearchIsComplete, |run| get_search_page(run).matches.clear()),
    (SearchIsComplete, |run| {
        find_event!(run, Event::Search(search) if search.is_last => search).result = Err(String::new());
    }),
    (EventStreamMatchesLog, |run| find_event!(run, Event::Streamed(location) => location).index += 1),
    (EventStreamMatchesLog, |run| insert_event(run, Event::StreamRewound(Location { log: LOG, index: 0 }))),
    (EventStreamMatchesLog, |run| {
        declare_withheld_logs(run, 0);
        insert_event(run, Event::StreamUnreadable { start: Location { log: LOG, index: 0 }, end_index: 1 });
    }),
    (SubscriptionHasNoGap, |run| {
        declare_withheld_logs(run, 0);
        let event = find_event!(run, event @ Event::Batch { .. } => event);
        let Event::Batch { start, entry_count, .. } = *event else { unreachable!() };
        *event = Event::Unreadable { start, end_index: start.index + entry_count };
    }),
    (ForwardedWasSent, |run| *find_event!(run, Event::PacketForwarded(digest) => digest) = WRONG_HASH),
    (ForwardedIsLogged, |run| get_log(run).packet_digests.clear()),
    (ForwardedIsLogged, |run| {
        let digests = &mut get_log(run).packet_digests;
        *digests = digests.iter().zip(digests.iter().rev()).map(|(entry, opposite)| (entry.0, opposite.1)).collect();
    }),
    (ForwardedIsLogged, |run| get_log(run).packet_digests.extend_from_within(..)),
    (ForwardedIsRootFinal, orphan_digests),
    (ForwardedIsRootFinal, |run| get_log(run).tree = Default::default()),
    (ForwardedIsFound, |run| *find_event!(run, Event::PacketSearch { result, .. } => result) = Ok(Vec::new())),
    (HttpWriteIsLogged, |run| get_log(run).packet_digests.clear()),
    (HttpWriteIsLogged, |run| get_log(run).packet_digests.extend_from_within(..)),
    (HttpWriteIsLogged, |run| {
        let Event::HttpWrite { result, .. } = &mut run.python_records[0].events[0].event else { unreachable!() };
        *result = WriteResult::Refused(String::new());
    }),
    (DurableIsRootFinal, orphan_digests),
    (BookedOnce, |run| book_shifted_pass(run, 0)),
    (BookedOnce, |run| book_shifted_pass(run, 1)),
    (BookedOnce, |run| {
        run.schedule_updates.push(ScheduleUpdate::default());
        insert_event(run, Event::Bookings(vec![shift_pass(run, 0), shift_pass(run, 1)]));
    }),
    (PlannedIsBooked, |run| {
        run.schedule_updates.push(ScheduleUpdate::default());
        insert_event(run, Event::Bookings(vec![shift_pass(run, 1)]));
    }),
    (ExecutedOnce, |run| {
        let execution = get_execution(run).clone();
        run.nodes.get_mut(&NodeId(1)).unwrap().executions.push(execution);
    }),
    (ExecutedIsLogged, |run| remove_entries(run, |entry| matches!(entry, Entry::Command(_)))),
    (ExecutedIsLogged, |run| {
        run.faults.hacked_centers.push(LOG.center);
        remove_entries(run, |entry| matches!(entry, Entry::Command(_)));
    }),
    (ExecutedAsOrdered, |run| get_execution(run).payload_digest = WRONG_HASH),
    (ExecutedAsOrdered, |run| get_execution(run).time = MissionTime(1 << 50)),
    (ExecutedAsOrdered, |run| run.nodes.values_mut().for_each(|node| node.executions.reverse())),
    (ExecutedIsAuthorized, |run| {
        for (_, entry) in &mut get_log(run).control_entries {
            if let Entry::Command(command) = entry {
                command.signatures = vec![command.signatures[0]; 2];
            }
        }
    }),
    (HazardousIsRootFinal, |run| get_log(run).control_entries.iter_mut().for_each(|(index, _)| *index += 1 << 40)),
    (HazardousIsRootFinal, |run| {
        let headers = run.nodes.values_mut().flat_map(|node| node.heads.iter_mut().chain(&mut node.witnessed_headers));
        headers.for_each(|header| header.time.0 += 1 << 40);
    }),
    (NoHazardousWithoutQuorum, |run| {
        run.faults.root_outages.push(Outage { center: None, start_ms: 0, end_ms: 1 << 50 })
    }),
    (OutcomeIsTrue, |run| run.nodes.values_mut().for_each(|node| node.executions.clear())),
    (OutcomeIsLogged, remove_outcomes),
    (OutcomeIsRootFinal, |run| {
        let entries = run.logs.values_mut().flat_map(|log| &mut log.control_entries);
        let outcomes = entries.filter(|(_, entry)| !entry.list_outcomes().is_empty());
        outcomes.for_each(|(index, _)| *index = u64::MAX);
    }),
    (OutcomeIsAtTwoCenters, |run| run.logs.values_mut().next_back().unwrap().control_entries.clear()),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::Cancelled)),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::Missed)),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::Expired)),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::PredecessorFailed)),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::Unauthorized)),
    (RefusalHasCause, |run| replace_outcomes(run, OutcomeKind::WrongIncarnation)),
    (CancelledNeverRuns, |run| {
        let outcomes = run.nodes.values_mut().flat_map(|node| &mut node.outcomes);
        outcomes.for_each(|outcome| outcome.kind = OutcomeKind::Cancelled);
    }),
    (AcceptedIsNotMissed, |run| drop(decide_timed_command(run, OutcomeKind::Missed))),
    (AcceptedIsNotMissed, |run| {
        let order = decide_timed_command(run, OutcomeKind::Missed);
        let start_ms = run.genesis.mission_start_unix_ms + (order.not_before.0 as f64 / run.speed) as u64;
        run.faults.satellite_outages.push(SatellitePeriod {
            satellite: order.satellite,
            start_ms,
            end_ms: start_ms + 1,
        });
        remove_entries(run, |entry| matches!(entry, Entry::ChainHead(_)));
    }),
    (HoldHasCause, |run| drop(decide_timed_command(run, OutcomeKind::Held))),
    (ReportIsTrue, |run| get_executed_report(run).stage = Some(CommandStage::Reported(OutcomeKind::Expired))),
    (ReportIsTrue, |run| get_executed_report(run).stage = Some(CommandStage::Orphaned)),
    (ReportIsTrue, |run| {
        let report = get_executed_report(run);
        report.stage = None;
        report.start_us = u64::MAX;
    }),
    (ReportIsTrue, |run| {
        let command = get_execution(run).command;
        let stage = Some(CommandStage::WindowEnded);
        insert_event(run, Event::Reported(Reported { command, start_us: 0, stage, denies_execution: true }));
    }),
    (ReportIsTrue, |run| {
        declare_withheld_logs(run, 0);
        let report = get_executed_report(run);
        report.stage = None;
        report.start_us = u64::MAX;
    }),
    (ReportIsTrue, |run| {
        declare_withheld_logs(run, 0);
        get_executed_report(run).stage = Some(CommandStage::Orphaned);
    }),
    (UplinkIsLogged, |run| remove_entries(run, |entry| matches!(entry, Entry::Delivery(_)))),
    (UplinkIsLogged, |run| {
        declare_withheld_logs(run, 0);
        remove_entries(run, |entry| matches!(entry, Entry::Delivery(_)));
    }),
    (HistoryIsTrue, |run| run.nodes.values_mut().for_each(|node| node.executions.clear())),
    (HistoryIsTrue, |run| find_event!(run, Event::History(Ok(proof)) => proof).summary.content_hash = WRONG_HASH),
    (HistoryIsComplete, |run| {
        let summary = &find_event!(run, Event::History(Ok(proof)) if proof.summary.is_complete => proof).summary;
        let satellite = summary.satellite;
        let time = summary.to;
        let execution = Execution { command: WRONG_HASH, time, payload_digest: WRONG_HASH };
        run.nodes.get_mut(&satellite).unwrap().executions.push(execution);
    }),
    (CenterAccepts, |run| get_events(run).iter_mut().skip(100).for_each(|timed| timed.time_us += 1 << 40)),
    (EverythingSettles, remove_outcomes),
    (EverythingSettles, |run| get_events(run).truncate(100)),
];

fn get_events(run: &mut Observations) -> &mut Vec<TimedEvent> {
    &mut run.records[0].events
}

/// Inserts `event` before the record's last one.
fn insert_event(run: &mut Observations, event: Event) {
    let last = get_events(run).pop().unwrap();
    get_events(run).extend([TimedEvent { time_us: last.time_us, event }, last]);
}

fn get_log(run: &mut Observations) -> &mut StoredLog {
    run.logs.get_mut(&LOG).unwrap()
}

/// Returns the recorder's first acknowledged submission. The log can start with a gateway's.
fn get_submission(run: &mut Observations) -> &mut StoredSubmission {
    let content = *find_event!(run, Event::Acknowledged { content, .. } => content);
    get_log(run).submissions.iter_mut().find(|submission| submission.content == content).unwrap()
}

fn get_acknowledgement(run: &mut Observations) -> &mut Acknowledged {
    find_event!(run, Event::Acknowledged { acknowledgement, .. } => acknowledgement)
}

fn get_read(run: &mut Observations, status: EntryStatus) -> &mut Read {
    let has_status = |read: &Read| matches!(&read.answer, Answer::Proof(proof) if proof.verdict.get_status() == status);
    find_event!(run, Event::Read(read) if has_status(read) && !read.is_http => read)
}

fn get_proof(run: &mut Observations) -> &mut EntryProof {
    let Answer::Proof(proof) = &mut get_read(run, EntryStatus::RootFinal).answer else { unreachable!() };
    proof
}

fn get_search_page(run: &mut Observations) -> &mut SearchPage {
    let is_complete = |search: &Search| search.result.as_ref().is_ok_and(|page| page.is_complete);
    find_event!(run, Event::Search(search) if is_complete(search) => search).result.as_mut().unwrap()
}

fn get_mirror(run: &mut Observations) -> &mut Fingerprint {
    run.fingerprints.iter_mut().find(|copy| copy.log == LOG && copy.mirroring_center.is_some()).unwrap()
}

fn destroy_log(run: &mut Observations, time_ms: u64) {
    run.faults.destroyed_logs.push(DestroyedLog { log: LOG, time_ms });
    let log = get_log(run);
    (log.submissions, log.tree) = Default::default();
}

fn get_final_head(run: &mut Observations) -> &mut Head {
    let heads = get_events(run).iter_mut().filter_map(|timed| match &mut timed.event {
        Event::Head(head) => Some(head),
        _ => None,
    });
    heads.last().unwrap()
}

fn get_execution(run: &mut Observations) -> &mut Execution {
    run.nodes.values_mut().find_map(|node| node.executions.first_mut()).unwrap()
}

fn know_final_head_at_start(run: &mut Observations) {
    let event = Event::Head(get_final_head(run).clone());
    get_events(run).retain(|timed| !matches!(timed.event, Event::Head(_)));
    get_events(run).insert(0, TimedEvent { time_us: 0, event });
}

fn declare_fork(run: &mut Observations) {
    run.faults.forks.push(Fork { log: LOG, culprits: [1, 2, 3].map(ValidatorId).into(), start_ms: 0 });
}

fn declare_later_fork(run: &mut Observations) {
    declare_fork(run);
    run.faults.forks[0].start_ms = u64::MAX;
}

fn declare_withheld_logs(run: &mut Observations, start_ms: u64) {
    run.faults.withheld_logs.extend(run.logs.keys().map(|&log| WithheldLog { log, start_ms }));
}

fn orphan_digests(run: &mut Observations) {
    declare_fork(run);
    run.logs.values_mut().flat_map(|log| &mut log.packet_digests).for_each(|(index, _)| *index += 1 << 40);
}

fn get_registry(run: &mut Observations) -> &mut Registry {
    find_event!(run, Event::Registry(registry) => registry)
}

/// Makes the head of a root-final proof a witnessed one, and returns its checkpoint.
fn witness_checkpoint(run: &mut Observations) -> &mut Checkpoint {
    let record = &mut get_proof(run).root_record;
    record.head.certificate.as_mut().unwrap().phase = Phase::Witness;
    &mut record.record.checkpoint
}

/// Makes every head anchor an invented tree, which lacks the last `missing_count` entries of a witnessed checkpoint.
pub fn withhold_tree_near_witnessed_checkpoint(run: &mut Observations, missing_count: u64) {
    declare_withheld_logs(run, 0);
    let witnessed = *witness_checkpoint(run);
    let size = 1 << 44;
    let root =
        run.logs[&witnessed.log].tree.compute_padded_root(witnessed.size - missing_count, FILLER_LEAF_HASH, size);
    for timed in get_events(run) {
        let Event::Head(head) = &mut timed.event else { continue };
        let anchors = head.anchors.iter_mut().filter(|(anchor, _)| anchor.log == witnessed.log);
        anchors.for_each(|(anchor, _)| *anchor = Checkpoint { size, root, ..witnessed });
    }
}

fn shift_pass(run: &Observations, delay_ms: u64) -> Pass {
    let pass = run.schedule_updates[0].booked[0];
    Pass { start: pass.start.add_ms(delay_ms), ..pass }
}

fn book_shifted_pass(run: &mut Observations, delay_ms: u64) {
    run.schedule_updates.push(ScheduleUpdate { cancelled: Vec::new(), booked: vec![shift_pass(run, delay_ms)] });
}

/// Lets the target of a timed command accept it in time, and then decide `kind`.
fn decide_timed_command(run: &mut Observations, kind: OutcomeKind) -> CommandOrder {
    let mut orders = get_log(run).control_entries.iter().filter_map(|(_, entry)| entry.get_order());
    let order = orders.find(|order| order.execute_at.is_some()).unwrap().clone();
    let satellite = order.satellite;
    for kind in [OutcomeKind::Accepted, kind] {
        let outcome =
            Outcome { command: order.compute_id(), center: LOG.center, satellite, kind, time: order.not_before };
        run.nodes.get_mut(&satellite).unwrap().outcomes.insert(0, outcome);
    }
    order
}

fn get_executed_report(run: &mut Observations) -> &mut Reported {
    let stage = Some(CommandStage::Reported(OutcomeKind::Executed));
    find_event!(run, Event::Reported(report) if report.stage == stage => report)
}

fn convict_validators(run: &mut Observations, culprits: [u8; 3]) {
    get_final_head(run).anchors[0].1 = EpochStatus::Forked { culprits: culprits.map(ValidatorId).into() };
}

fn replace_outcomes(run: &mut Observations, kind: OutcomeKind) {
    for (_, entry) in &mut get_log(run).control_entries {
        if let Entry::ChainedOutcome(signed) = entry
            && let ChainEvent::Outcome { outcome, .. } = &mut signed.link.event
        {
            outcome.kind = kind;
        }
    }
}

fn remove_outcomes(run: &mut Observations) {
    remove_entries(run, |entry| !entry.list_outcomes().is_empty());
}

/// Removes the control entries that satisfy `is_removed` from the logs of all centers.
pub fn remove_entries(run: &mut Observations, is_removed: impl Fn(&Entry) -> bool) {
    run.logs.values_mut().for_each(|log| log.control_entries.retain(|(_, entry)| !is_removed(entry)));
}
