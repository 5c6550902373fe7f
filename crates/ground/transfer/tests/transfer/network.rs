//! One replicator and the validators of one center.

use orbital_fixtures::{MemoryLog, TestFleet};
use orbital_ledger::{LedgerLog, SharedSubmission};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_transfer::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LOG: LogId = TestFleet::LOG;
pub const CLIENT: PrincipalId = PrincipalId(1);
/// Three chunks.
pub const LONG_SUBMISSION_COUNT: u64 = 1_500;
pub const STALL_TIMEOUT: Duration = Duration::from_secs(15);
pub const ROUND_TRIP: Duration = Duration::from_millis(80);
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Takes a validator's number and honest response. Returns the response with its delay, or `None` for silence.
pub type ResponseFilter = Box<dyn FnMut(u8, LogResponse) -> Option<(Duration, LogResponse)>>;

pub enum Role {
    /// Validator 7 of the log.
    Member,
    /// Validator 7 of a later epoch of the log's center.
    Successor,
    /// A validator of another center.
    Mirror,
}

#[derive(Clone, Default)]
pub struct Replica {
    pub log: MemoryLog,
    pub matching_head: Option<Arc<RootSnapshot>>,
}

pub struct Network {
    pub fleet: TestFleet,
    pub head: RootSnapshot,
    pub now: Duration,
    pub replicator: Replicator,
    pub local: Replica,
    /// By validator number. A missing one refuses connections.
    pub sources: BTreeMap<u8, Replica>,
    /// A branch that every source has set aside, without a receipt.
    pub detached_log: MemoryLog,
    /// The copies at the validators of other centers.
    pub remote_sources: BTreeMap<SourceId, Replica>,
    /// Whether further sources of other centers, which have no copy of the log, accept connections.
    pub is_other_center_reachable: bool,
    pub filter: ResponseFilter,
    pub receipt: Option<Arc<Receipt>>,
    pub fork_indexes: Vec<u64>,
    /// The losing branches that the replicator has copied, and the unfinished copy.
    pub copied_branches: Vec<MemoryLog>,
    branch_copy: MemoryLog,
    pub has_room_for_branches: bool,
    pub orphaned_receipts: Vec<Arc<Receipt>>,
    pub repairs: Vec<Vec<LogRecord>>,
    pub conflicting_receipts: Vec<Arc<Receipt>>,
    pub faults: Vec<(u8, SourceFault)>,
    pub request_count: usize,
    pub chunk_request_count: u64,
    replies: BTreeMap<(Duration, SourceId), Option<SourceReply>>,
}

impl Network {
    pub fn new(role: Role) -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 3).with_witness_votes());
        let (own_center, source_count) = if matches!(role, Role::Mirror) { (NodeId(1002), 7) } else { (LOG.center, 6) };
        let head = fleet.genesis.create_snapshot();
        let is_member = matches!(role, Role::Member);
        let verifier = fleet.create_verifier();
        let config = ReplicatorConfig {
            log: LOG,
            own_center,
            own_number: ValidatorId(7),
            is_member,
            has_orphaned_branch: false,
            mirror_stall_timeout: Some(STALL_TIMEOUT),
            verifier,
        };
        let mut replicator = Replicator::new(config, Arc::new(head.clone()));
        replicator.handle_sources(
            (1..=source_count).map(|number| SourceId { center: LOG.center, number: ValidatorId(number) }),
        );
        Self {
            fleet,
            head,
            now: Duration::ZERO,
            replicator,
            local: Replica::default(),
            sources: (1..=source_count).map(|number| (number, Replica::default())).collect(),
            filter: Box::new(|_, response| Some((Duration::ZERO, response))),
            detached_log: MemoryLog::default(),
            remote_sources: BTreeMap::new(),
            is_other_center_reachable: false,
            receipt: None,
            fork_indexes: Vec::new(),
            copied_branches: Vec::new(),
            branch_copy: MemoryLog::default(),
            has_room_for_branches: true,
            orphaned_receipts: Vec::new(),
            repairs: Vec::new(),
            conflicting_receipts: Vec::new(),
            faults: Vec::new(),
            request_count: 0,
            chunk_request_count: 0,
            replies: BTreeMap::new(),
        }
    }

    /// Returns `log` with further submissions of 4 entries, which differ with `tag`.
    pub fn extend_log(&self, log: &MemoryLog, submission_count: u64, tag: u8) -> MemoryLog {
        self.append_submissions(log, submission_count, &vec![Entry::OperatorAction { bytes: vec![tag] }; 4])
    }

    pub fn append_submissions(&self, log: &MemoryLog, submission_count: u64, entries: &[Entry]) -> MemoryLog {
        let mut log = log.clone();
        let signer = self.fleet.create_signer(KeyOwner::Principal(CLIENT));
        let sign_submission = |sequence| {
            let entries = entries.to_vec();
            SharedSubmission::new(
                Submission { log: LOG, client: CLIENT, sequence, stream: Default::default(), entries }
                    .sign(&self.fleet.context, &*signer),
            )
        };
        let submissions: Vec<_> =
            (log.get_next_sequence(CLIENT)..).take(submission_count as usize).map(sign_submission).collect();
        log.append_batch(MissionTime::ZERO, &submissions).unwrap();
        log
    }

    pub fn set_logs(&mut self, numbers: impl IntoIterator<Item = u8>, log: &MemoryLog) {
        numbers.into_iter().for_each(|number| self.sources.entry(number).or_default().log = log.clone());
    }

    /// Makes the validators of `center` sources that hold `log`.
    pub fn add_remote_center(&mut self, center: NodeId, log: &MemoryLog) {
        let sources = (1..=7).map(|number| SourceId { center, number: ValidatorId(number) });
        self.replicator.handle_sources(sources.clone());
        self.remote_sources.extend(sources.map(|source| (source, Replica { log: log.clone(), matching_head: None })));
    }

    pub fn set_head(&mut self, head: RootSnapshot) {
        self.replicator.handle_head(self.now, &self.local.log, Arc::new(head.clone()), 0);
        self.head = head;
    }

    pub fn finalize_log(&mut self, log: &dyn LogView) {
        self.set_head(self.fleet.finalize_log(&self.head, log, LOG));
    }

    pub fn finalize_action(&mut self, action: GovernanceAction) {
        let fleet = &self.fleet;
        let sequence = self.head.state.registry.governance_sequence;
        let governance = fleet.sign_governance(sequence, vec![action]);
        self.set_head(
            fleet.finalize_block(&self.head, |state| state.apply_governance(&fleet.context, &governance).unwrap()),
        );
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..100_000 {
            self.apply_effects();
            let reply_time = self.replies.first_key_value().map(|((time, _), _)| *time);
            let next_time = reply_time.into_iter().chain(self.replicator.get_deadline()).min();
            let Some(next_time) = next_time.filter(|time| *time <= end) else {
                self.now = end;
                return;
            };
            self.now = self.now.max(next_time);
            if reply_time == Some(next_time) {
                let ((_, source), reply) = self.replies.pop_first().unwrap();
                self.replicator.handle_reply(self.now, &self.local.log, source, reply);
            }
        }
        panic!("the replicator is in a busy loop at {:?}", self.now);
    }

    fn apply_effects(&mut self) {
        let effects = self.replicator.poll_effects(self.now, &self.local.log);
        assert_eq!(effects.local_error, None);
        match effects.write {
            Some(LogWrite::Append(records) | LogWrite::CatchUp(records)) => {
                assert_eq!(records[0].first_index, self.local.log.get_size());
                self.local.log.append_records(&records).unwrap().unwrap();
            }
            Some(LogWrite::DetachBranch { fork_index }) => {
                self.fork_indexes.push(fork_index);
                self.local.log = self.local.log.copy_prefix(fork_index.saturating_sub(1));
            }
            Some(LogWrite::Repair(records)) => self.repairs.push(records),
            Some(LogWrite::StartBranch { .. }) if !self.has_room_for_branches => {
                self.replicator.handle_write_failure(self.now)
            }
            Some(LogWrite::StartBranch { common_size }) => {
                self.branch_copy = self.local.log.copy_prefix(common_size.saturating_sub(1));
                let frontier = CompactRange::read(&self.branch_copy, 0, self.branch_copy.get_size());
                self.replicator.handle_branch_start(frontier.unwrap());
            }
            Some(LogWrite::ExtendBranch { records, is_last }) => {
                self.branch_copy.append_records(&records).unwrap().unwrap();
                if is_last {
                    self.copied_branches.push(self.branch_copy.clone());
                    let views = self.copied_branches.iter().map(|log| Box::new(log.clone()) as BranchView);
                    self.replicator.handle_orphaned_branches(views.collect());
                }
            }
            None => {}
        }
        self.orphaned_receipts.extend(effects.orphaned_receipts);
        self.receipt = effects.receipt.or(self.receipt.take());
        self.local.matching_head = effects.matching_head.or(self.local.matching_head.take());
        self.conflicting_receipts.extend(effects.conflicting_receipts);
        self.faults.extend(effects.source_faults.into_iter().map(|(source, fault)| (source.number.0, fault)));
        effects.requests.into_iter().for_each(|(source, request)| self.send_request(source, &request));
    }

    fn send_request(&mut self, source: SourceId, request: &LogRequest) {
        self.request_count += 1;
        self.chunk_request_count += u64::from(matches!(request, LogRequest::Records(_)));
        let owner = KeyOwner::Validator(LogId { center: source.center, epoch: 0 }, source.number);
        let key = self.fleet.create_signer(owner).get_ed25519_key();
        let response = match source.center == LOG.center {
            true => self.sources.get(&source.number.0).map(|replica| self.answer_request(replica, request)),
            false => match self.remote_sources.get(&source) {
                Some(replica) => Some(self.answer_request(replica, request)),
                None => self.is_other_center_reachable.then_some(LogResponse::Unavailable),
            },
        };
        let (delay, reply) = match response.map(|response| (self.filter)(source.number.0, response)) {
            Some(Some((delay, response))) => (ROUND_TRIP + delay, Some(SourceReply { key, response })),
            Some(None) => (REQUEST_TIMEOUT, None),
            None => (ROUND_TRIP, None),
        };
        self.replies.insert((self.now + delay, source), reply);
    }

    fn answer_request(&self, Replica { log, matching_head }: &Replica, request: &LogRequest) -> LogResponse {
        match request {
            LogRequest::Summary => LogResponse::Summary(LogSummary {
                size: log.get_size(),
                matching_size: matching_head.as_ref().map_or(0, |head| head.state.chain.logs[&LOG].get_size()),
                receipt: Some(Arc::new(self.fleet.sign_receipt(compute_checkpoint(log), 1..=5))),
            }),
            LogRequest::MatchingHead => {
                matching_head.clone().map_or(LogResponse::Unavailable, LogResponse::MatchingHead)
            }
            LogRequest::Branches => {
                let receipt = Arc::new(self.fleet.sign_receipt(compute_checkpoint(log), 1..=5));
                LogResponse::Branches(Vec::from_iter((log.get_size() > 0).then_some(receipt)))
            }
            LogRequest::OnBranch { tree, request } => [log, &self.detached_log]
                .into_iter()
                .find(|branch| Checkpoint::read(*branch, LOG, tree.size) == Ok(*tree))
                .map_or(LogResponse::Unavailable, |branch| serve_tree_request(branch, request)),
            _ => serve_tree_request(log, request),
        }
    }
}

pub fn compute_checkpoint(log: &MemoryLog) -> Checkpoint {
    Checkpoint::read(log, LOG, log.get_size()).unwrap()
}

/// Includes the signatures, which a checkpoint does not cover.
pub fn list_records(log: &MemoryLog) -> Vec<LogRecord> {
    log.read_chunk_records(0, usize::MAX).unwrap()
}

/// Returns a filter with which validators 1 and 2, the first to be asked, alter each chunk.
pub fn alter_chunks(mut alter_chunk: impl FnMut(&mut RecordChunk) + 'static) -> ResponseFilter {
    Box::new(move |number, mut response| {
        if let (1 | 2, LogResponse::Records(chunk)) = (number, &mut response) {
            alter_chunk(chunk);
        }
        Some((Duration::ZERO, response))
    })
}
