//! Centers whose validators share in-memory logs, and whose answers a test can delay, drop or change.

use orbital_client::{
    Client, ClientError, EntryLocation, Refusal, Session, SessionOptions, Subscription, SubscriptionCursor, Timeouts,
    ValidatorStatus,
};
use orbital_config::ValidatorAddress;
use orbital_finality::{Prover, ReadError, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_merkle::{PrefixProof, RangeProof};
use orbital_net::ledger::{CertifiedTree, ClientMessage, CommittedRun, EntryBatch, Request, Response, ServerMessage};
use orbital_net::{Connection, Endpoint, Frame, bind_listener};
use orbital_protocol::ledger::{LeafRange, OrderPage, SubmissionRange};
use orbital_protocol::*;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub const CENTER: NodeId = NodeId::FIRST_CENTER;
pub const OTHER_CENTER: NodeId = NodeId(1002);
pub const LOG: LogId = TestFleet::LOG;
pub const NEXT_LOG: LogId = LogId { center: CENTER, epoch: 1 };
pub const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;
/// The validator at which `OPERATOR` starts.
pub const HOME: u8 = 2;

pub static FLEET: LazyLock<TestFleet> = LazyLock::new(|| {
    TestFleet::create_standard(&FleetSpec { finality: FinalityMode::Witness, ..FleetSpec::new(4, 2) })
});

/// Replaces a validator's handling of a message. The last argument does what an honest validator would.
pub type Behavior =
    Arc<dyn Fn(&ClientMessage, &mut dyn FnMut() -> Vec<ServerMessage>) -> Vec<ServerMessage> + Send + Sync>;

#[derive(Clone)]
pub struct MockValidator {
    pub head: Arc<RootSnapshot>,
    pub witnessed_anchor: Option<RootAnchor>,
    /// Which copy of the center's logs it serves. Validators on different branches have forked.
    pub branch: u8,
    /// The epoch of its key, and of the log that it appends to.
    pub epoch: u32,
    /// Which copy of other centers' logs it serves as a mirror.
    pub mirrored_branch: Option<u8>,
    pub behavior: Option<Behavior>,
    /// Evidence of a fork, and the last record that agreed with its branch.
    pub fork: Option<(Arc<ForkEvidence>, Arc<RecordProof>)>,
}

#[derive(Default)]
pub struct World {
    pub logs: BTreeMap<(LogId, u8), FillerLog>,
    pub validators: BTreeMap<(NodeId, u8), MockValidator>,
    /// By the location of the submission's first entry, and by branch.
    pub submissions: BTreeMap<(EntryLocation, u8), SignedSubmission>,
    /// What clients have reported, and to which center.
    pub evidence: Vec<(NodeId, ForkEvidence)>,
    pub connection_count: usize,
    /// The time of a submission is its first index plus this.
    pub time_offset: u64,
}

pub struct MockFleet {
    world: Arc<Mutex<World>>,
    pub addresses: Vec<ValidatorAddress>,
    _servers: JoinSet<()>,
}

pub fn create_entries(tags: impl IntoIterator<Item = u8>) -> Vec<Entry> {
    tags.into_iter().map(|tag| Entry::Telemetry { satellite: NodeId(1), digest: Hash([tag; 32]) }).collect()
}

pub fn create_location(index: u64) -> EntryLocation {
    EntryLocation { log: LOG, index }
}

pub fn create_keys(owner: KeyOwner) -> SecretKeys {
    SecretKeys::from_seed(FLEET.fleet.derive_seed(owner))
}

/// Returns a behavior that refuses every submission and answers everything else honestly.
pub fn refuse_submissions(refusal: Refusal) -> Behavior {
    Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(SignedSubmission { submission, .. }) => {
            vec![ServerMessage::Refused {
                log: submission.log,
                sequence: submission.sequence,
                refusal: refusal.clone(),
            }]
        }
        _ => answer_honestly(),
    })
}

/// Returns a behavior that changes each honest answer.
pub fn change_answers(change_answer: impl Fn(&mut ServerMessage) + Send + Sync + 'static) -> Behavior {
    Arc::new(move |_, answer_honestly| {
        let mut answers = answer_honestly();
        answers.iter_mut().for_each(&change_answer);
        answers
    })
}

pub fn change_results(change_result: impl Fn(&mut Result<Response, Refusal>) + Send + Sync + 'static) -> Behavior {
    change_answers(move |answer| {
        if let ServerMessage::Response { result, .. } = answer {
            change_result(result);
        }
    })
}

impl MockFleet {
    pub fn start_fleet() -> Self {
        Self::start_centers(&[CENTER, OTHER_CENTER])
    }

    pub fn start_centers(centers: &[NodeId]) -> Self {
        let world = Arc::<Mutex<World>>::default();
        let mut addresses = Vec::new();
        let mut servers = JoinSet::new();
        let head = Arc::new(FLEET.genesis.create_snapshot());
        for (center, number) in centers.iter().flat_map(|&center| (1..=7).map(move |number| (center, number))) {
            let validator = MockValidator {
                head: head.clone(),
                witnessed_anchor: None,
                branch: 0,
                epoch: 0,
                mirrored_branch: None,
                behavior: None,
                fork: None,
            };
            world.lock().validators.insert((center, number), validator);
            let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
            addresses.push(ValidatorAddress {
                center,
                number: ValidatorId(number),
                address: listener.local_addr().unwrap(),
            });
            servers.spawn(accept_connections(listener, world.clone(), center, number));
        }
        Self { world, addresses, _servers: servers }
    }

    pub fn lock_world(&self) -> MutexGuard<'_, World> {
        self.world.lock()
    }

    /// Creates a client with a session of its own, whose background refresh never runs during a test.
    pub fn create_client(&self, principal: PrincipalId) -> Client {
        self.create_client_with(
            principal,
            Timeouts { monitor_interval: Duration::from_secs(3_600), ..Self::get_timeouts() },
        )
    }

    pub fn create_client_with(&self, principal: PrincipalId, timeouts: Timeouts) -> Client {
        let options = SessionOptions { timeouts, ..SessionOptions::new(self.addresses.clone(), Vec::new()) };
        Session::new(&FLEET.genesis, options).create_client(create_keys(KeyOwner::Principal(principal)))
    }

    /// Resumes from the text of `cursor` in a new session, as another process would.
    pub async fn resume_subscription(&self, cursor: &SubscriptionCursor) -> Subscription {
        let client = self.create_client(OPERATOR);
        client.refresh_head(CENTER).await.unwrap();
        client.resume_subscription(SubscriptionCursor::parse_text(CENTER, &cursor.to_string()).unwrap())
    }

    /// The failover timeout is long enough that a busy machine does not change which validator answers.
    pub fn get_timeouts() -> Timeouts {
        Timeouts { failover: Duration::from_millis(400), request: Duration::from_secs(60), ..Timeouts::default() }
    }

    pub fn update_validators(
        &self,
        center: NodeId,
        numbers: impl IntoIterator<Item = u8>,
        update: impl Fn(&mut MockValidator),
    ) {
        let mut world = self.lock_world();
        numbers.into_iter().for_each(|number| update(world.validators.get_mut(&(center, number)).unwrap()));
    }

    pub fn set_behavior(&self, numbers: impl IntoIterator<Item = u8>, behavior: Behavior) {
        self.update_validators(CENTER, numbers, |validator| validator.behavior = Some(behavior.clone()));
    }

    pub fn set_head(&self, center: NodeId, head: &RootSnapshot) {
        self.update_validators(center, 1..=7, |validator| validator.head = Arc::new(head.clone()));
    }

    /// Appends entries of a client that no test uses.
    pub fn append_entries(&self, log: LogId, branch: u8, entries: Vec<Entry>) {
        self.append_entries_at(log, branch, MissionTime::ZERO, entries);
    }

    pub fn append_entries_at(&self, log: LogId, branch: u8, time: MissionTime, entries: Vec<Entry>) {
        let submission = Submission { log, client: PrincipalId(99), sequence: 0, stream: Default::default(), entries };
        self.lock_world().logs.entry((log, branch)).or_default().append_submission(time, &submission);
    }

    pub fn list_entries(&self, log: LogId) -> Vec<Entry> {
        self.lock_world().logs.entry((log, 0)).or_default().list_leaves(0).map(|(_, leaf)| leaf.entry.clone()).collect()
    }

    /// Returns a child of genesis that anchors the whole of a branch of `LOG`.
    pub fn finalize_branch(&self, branch: u8) -> RootSnapshot {
        FLEET.finalize_log(&FLEET.genesis.create_snapshot(), &self.lock_world().logs[&(LOG, branch)], LOG)
    }
}

/// Returns the entries of the next batch, or the location to which the subscription has rewound.
pub async fn receive_entries(subscription: &mut Subscription) -> Result<Vec<Entry>, EntryLocation> {
    match subscription.receive_batch().await {
        Err(ClientError::SubscriptionRewound(location)) => Err(location),
        result => Ok(result.unwrap().leaves.into_iter().map(|leaf| leaf.entry).collect()),
    }
}

pub fn finalize_governance(parent: &RootSnapshot, actions: Vec<GovernanceAction>) -> RootSnapshot {
    let governance = FLEET.sign_governance(parent.state.registry.governance_sequence, actions);
    FLEET.finalize_block(parent, |state| state.apply_governance(&FLEET.context, &governance).unwrap())
}

pub fn create_replacement() -> GovernanceAction {
    GovernanceAction::ReplaceValidators { center: CENTER, validators: FLEET.fleet.create_validator_set(NEXT_LOG, 7) }
}

async fn accept_connections(listener: TcpListener, world: Arc<Mutex<World>>, center: NodeId, number: u8) {
    let mut connections = JoinSet::new();
    while let Ok((socket, _)) = listener.accept().await {
        world.lock().connection_count += 1;
        let world = world.clone();
        connections.spawn(async move {
            let epoch = world.lock().validators[&(center, number)].epoch;
            let keys = create_keys(KeyOwner::Validator(LogId { center, epoch }, ValidatorId(number)));
            let endpoint = Endpoint::new(&keys, FLEET.context.genesis_hash);
            let Ok((Connection { mut reader, mut writer, .. }, ())) = endpoint.accept_peer(socket, |_, _| Ok(())).await
            else {
                return;
            };
            while let Ok(message) = reader.read_message().await {
                let validator = world.lock().validators[&(center, number)].clone();
                if validator.epoch != epoch {
                    return;
                }
                let mut answer_honestly = || world.lock().answer_message(center, number, &message);
                let answers = match &validator.behavior {
                    Some(behavior) => behavior(&message, &mut answer_honestly),
                    None => answer_honestly(),
                };
                if writer.write_frames(&answers.iter().map(Frame::encode_message).collect::<Vec<_>>()).await.is_err() {
                    return;
                }
            }
        });
    }
}

impl World {
    fn answer_message(&mut self, center: NodeId, number: u8, message: &ClientMessage) -> Vec<ServerMessage> {
        let validator = self.validators[&(center, number)].clone();
        match message {
            ClientMessage::Submit(signed @ SignedSubmission { submission, .. }) => {
                self.commit_submission(&validator, signed).unwrap_or_else(|refusal| {
                    vec![ServerMessage::Refused { log: submission.log, sequence: submission.sequence, refusal }]
                })
            }
            ClientMessage::MirrorRequest { id, log, request } => {
                let result = validator.mirrored_branch.ok_or(Refusal::NotFound).and_then(|branch| {
                    let mirror = MockValidator { branch, epoch: log.epoch, ..validator };
                    self.answer_request((log.center, number), &mirror, request).map_err(|_| Refusal::Unavailable)
                });
                vec![ServerMessage::Response { id: *id, result }]
            }
            ClientMessage::Request { id, request } => {
                vec![ServerMessage::Response {
                    id: *id,
                    result: self.answer_request((center, number), &validator, request),
                }]
            }
        }
    }

    fn commit_submission(
        &mut self,
        validator: &MockValidator,
        signed: &SignedSubmission,
    ) -> Result<Vec<ServerMessage>, Refusal> {
        let submission = &signed.submission;
        let Submission { log, client, sequence, .. } = *submission;
        if log.epoch != validator.epoch {
            return Err(Refusal::EpochClosed { current_log: LogId { epoch: validator.epoch, ..log } });
        }
        let view = self.logs.entry((log, validator.branch)).or_default();
        let expected_sequence = find_submission(view, client, None).map_or(0, |(_, leaf)| leaf.sequence + 1);
        if sequence > expected_sequence {
            return Err(Refusal::SequenceGap { expected_sequence });
        } else if sequence == expected_sequence {
            let last_tag = find_submission(view, client, None).map(|(_, leaf)| leaf.stream_tag);
            if submission.stream.is_continuation && last_tag != Some(submission.stream.get_tag()) {
                return Err(Refusal::Invalid("wrong predecessor".into()));
            }
            let index = view.append_submission(MissionTime(view.get_size() + self.time_offset), submission);
            self.submissions.insert((EntryLocation { log, index }, validator.branch), signed.clone());
        }
        let (first_index, Leaf { time, .. }) = find_submission(view, client, Some(sequence)).unwrap();
        let indexes = first_index..first_index + submission.entries.len() as u64;
        if !indexes
            .clone()
            .map(|index| view.read_leaf(index).ok().map(|leaf| leaf.compute_hash()))
            .eq(submission.hash_leaves(time).map(Some))
        {
            return Err(Refusal::SequenceConflict);
        }
        let proof = RangeProof::read(view, indexes, view.get_size()).unwrap();
        let run = CommittedRun { first_sequence: sequence, submission_count: 1, time, proof };
        Ok(vec![ServerMessage::Tree(Box::new(certify_tree(validator, log, view))), ServerMessage::Committed(run)])
    }

    fn answer_request(
        &mut self,
        (center, number): (NodeId, u8),
        validator: &MockValidator,
        request: &Request,
    ) -> Result<Response, Refusal> {
        let empty_log = FillerLog::default();
        let get_view = |log: &LogId| self.logs.get(&(*log, validator.branch)).unwrap_or(&empty_log);
        let list_control_entries = |log: LogId, start_index| {
            let leaves = get_view(&log).list_leaves(start_index).filter(|(_, leaf)| leaf.entry.is_control());
            leaves.map(move |(index, _)| EntryLocation { log, index })
        };
        let get_branch = |tree: &Checkpoint| {
            let view = get_view(&tree.log);
            let is_held = tree.size <= view.get_size() && Checkpoint::read(view, tree.log, tree.size).unwrap() == *tree;
            is_held.then_some(view).ok_or(Refusal::NotFound)
        };
        Ok(match request {
            Request::ListBranches { log } => match certify_tree(validator, *log, get_view(log)).certificate {
                CheckpointCertificate::Receipt(receipt) if receipt.checkpoint.size > 0 => {
                    Response::Branches(vec![receipt])
                }
                _ => Response::Branches(Vec::new()),
            },
            Request::ReadBranchEntries { tree, start_index, .. } => {
                let view = get_branch(tree)?;
                let leaves = vec![codec::encode(&view.read_leaf(*start_index).unwrap())];
                let proof = RangeProof::read(view, *start_index..start_index + 1, tree.size).unwrap();
                Response::BranchEntries(LeafRange { leaves, proof })
            }
            Request::ListBranchOrders { tree, start_index } => {
                let leaves = get_branch(tree)?.list_leaves(*start_index).take_while(|(index, _)| *index < tree.size);
                let orders = leaves.filter(|(_, leaf)| matches!(leaf.entry, Entry::Command(_)));
                let orders = orders.map(|(index, leaf)| (index, leaf.compute_hash())).collect();
                Response::BranchOrders(OrderPage { orders, end_index: tree.size })
            }
            Request::ReadBranchSubmissions { tree, start_index } => {
                let view = get_branch(tree)?;
                let leaf = view.read_leaf(*start_index).unwrap();
                let index = start_index - u64::from(leaf.position);
                let signed = self.submissions[&(EntryLocation { log: tree.log, index }, validator.branch)].clone();
                let indexes = index..tree.size.min(index + signed.submission.entries.len() as u64);
                let proof = RangeProof::read(view, indexes, tree.size).unwrap();
                Response::BranchSubmissions(SubmissionRange { submissions: vec![(leaf.time, signed)], proof })
            }
            Request::GetWatermark { .. } => Response::Watermark(MissionTime::MAX),
            Request::GetStatus => {
                let log = LogId { center, epoch: validator.epoch };
                Response::Status(ValidatorStatus { log, size: get_view(&log).get_size(), ..create_status(center) })
            }
            Request::GetHead { known_position, known_registry_hash } => {
                let is_newer = validator.head.head.header.get_position() > *known_position;
                Response::Head(is_newer.then(|| {
                    Box::new(validator.head.create_update(Some(UpdateBase {
                        position: *known_position,
                        registry_hash: *known_registry_hash,
                    })))
                }))
            }
            Request::FindSubmission { log, client, sequence } => Response::Location(
                find_submission(get_view(log), *client, *sequence).map(|(index, _)| EntryLocation { log: *log, index }),
            ),
            Request::GetEntry { log, index, .. } => {
                let (evidence, matching_record) = validator.fork.clone().unzip();
                let knowledge = RootKnowledge {
                    matching_record,
                    evidence,
                    witnessed_anchor: validator.witnessed_anchor.clone(),
                    ..RootKnowledge::from_snapshot(validator.head.clone())
                };
                let prover = Prover::new(FLEET.context.genesis_hash, *log, knowledge).ok_or(Refusal::NotFound)?;
                let certificate = certify_tree(validator, *log, get_view(log)).certificate;
                match prover.prove_entry(get_view(log), Some(&certificate), None, *index) {
                    Ok(proof) => {
                        Response::Entry(Box::new(proof.omit_handovers(validator.head.state.registry.get_format())))
                    }
                    Err(ReadError::Unavailable(_)) => return Err(Refusal::Unavailable),
                    Err(_) => return Err(Refusal::NotFound),
                }
            }
            Request::GetPrefixProof { log, prefix_size, tree_size } => Response::PrefixProof(
                PrefixProof::read(get_view(log), *prefix_size, *tree_size).map_err(|_| Refusal::NotFound)?,
            ),
            Request::ReadEntries { log, start_index, max_count, .. } => {
                // Small batches make a subscription take several.
                let view = get_view(log);
                let indexes = *start_index..view.get_size().min(start_index + u64::from(*max_count).min(3));
                if indexes.is_empty() {
                    return Err(Refusal::NotFound);
                }
                let leaves = indexes.clone().map(|index| codec::encode(&view.read_leaf(index).unwrap())).collect();
                let proof = RangeProof::read(view, indexes, view.get_size()).unwrap();
                Response::Entries(Box::new(EntryBatch {
                    leaves,
                    proof,
                    tree: certify_tree(validator, *log, view),
                    root_record: None,
                }))
            }
            // The client filters by command, as it must for a faulty validator.
            Request::FindCommand { .. } | Request::FindOverlappingOrders(_) => Response::Locations(
                (0..=validator.epoch).flat_map(|epoch| list_control_entries(LogId { center, epoch }, 0)).collect(),
            ),
            Request::ListControlEntries { log, start_index, max_count } => {
                Response::Locations(list_control_entries(*log, *start_index).take(*max_count as usize).collect())
            }
            Request::FindGovernance { log, .. } => Response::Locations(list_control_entries(*log, 0).collect()),
            Request::GetWitnessedAnchors { .. } => {
                Response::WitnessedAnchors(Vec::from_iter(validator.witnessed_anchor.clone()))
            }
            Request::GetRevocations => Response::Revocations(Vec::new()),
            Request::GetSubmissionSignature(location) => Response::SubmissionSignature(
                self.submissions.get(&(*location, validator.branch)).ok_or(Refusal::Pending)?.signature,
            ),
            Request::SignNote { log, size } => {
                let checkpoint = Checkpoint::read(get_view(log), *log, *size).map_err(|_| Refusal::Pending)?;
                let keys = create_keys(KeyOwner::Validator(*log, ValidatorId(number)));
                Response::NoteSignature(CheckpointNote::new(FLEET.context.genesis_hash, &checkpoint).sign_text(&keys))
            }
            Request::ReportEvidence(evidence) => {
                self.evidence.push((center, (**evidence).clone()));
                Response::Done
            }
            _ => Response::Done,
        })
    }
}

pub fn create_status(center: NodeId) -> ValidatorStatus {
    // Zeros decode as a status whatever its fields are, apart from the few that the client reads.
    let status: ValidatorStatus = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
    ValidatorStatus { log: LogId { center, epoch: 0 }, is_ready: true, ..status }
}

fn find_submission(view: &FillerLog, client: PrincipalId, sequence: Option<u64>) -> Option<(u64, Leaf)> {
    let is_match = |leaf: &Leaf| {
        (leaf.client, leaf.position) == (client, 0) && sequence.is_none_or(|sequence| sequence == leaf.sequence)
    };
    view.list_leaves(0).filter(|(_, leaf)| is_match(leaf)).last().map(|(index, leaf)| (index, leaf.clone()))
}

/// Branch 0 is signed by validators 1 to 5 and any other by 3 to 7, so a fork convicts 3, 4 and 5.
fn certify_tree(validator: &MockValidator, log: LogId, view: &FillerLog) -> CertifiedTree {
    let checkpoint = Checkpoint::read(view, log, view.get_size()).unwrap();
    let receipt = FLEET.sign_receipt(checkpoint, if validator.branch == 0 { 1..=5 } else { 3..=7 });
    let anchor_size = validator.head.state.chain.logs.get(&log).map_or(0, LogState::get_size);
    let extension = (1..checkpoint.size)
        .contains(&anchor_size)
        .then(|| PrefixProof::read(view, anchor_size, checkpoint.size).unwrap());
    CertifiedTree { certificate: CheckpointCertificate::Receipt(receipt), extension }
}
