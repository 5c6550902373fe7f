//! A reference driver: seven ledgers, a network with random delays, and disks that keep only what was synced.

use orbital_fixtures::{MemoryLog, TestFleet};
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};

pub const LOG: LogId = TestFleet::LOG;
pub const CLIENTS: [PrincipalId; 3] = [PrincipalId(4), PrincipalId(5), PrincipalId(6)];
/// One client for each validator. The first three are [`CLIENTS`].
pub const ALL_CLIENTS: std::ops::Range<u32> = 4..11;
pub const VALIDATORS: [ValidatorId; 7] =
    [ValidatorId(1), ValidatorId(2), ValidatorId(3), ValidatorId(4), ValidatorId(5), ValidatorId(6), ValidatorId(7)];
const MAX_RUN_TIME: Duration = Duration::from_secs(120);

/// Alters or drops a message from the first validator to the second.
pub type Filter = Box<dyn FnMut(ValidatorId, ValidatorId, Message) -> Option<Message>>;

enum Event {
    Message(ValidatorId, Message),
    Verified(VerificationResult),
    WalSynced(SyncId, usize),
    LogSynced(MemoryLog),
    ChunkDue,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryLog,
    pub wal: Vec<WalRecord>,
    synced_record_count: usize,
}

impl Disk {
    pub fn from_log(log: MemoryLog) -> Self {
        Self { log, ..Self::default() }
    }
}

/// What one validator sends passes through one first-in, first-out queue.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub ns_per_byte: u64,
    pub extra_delay: Duration,
    pub sent_bytes: usize,
    idle_at: Duration,
}

pub struct Network {
    pub fleet: TestFleet,
    pub random: ChaCha8Rng,
    pub now: Duration,
    pub filter: Filter,
    pub loss: f64,
    /// Each message, sync and job takes from 100 microseconds to this.
    pub max_delay_us: u64,
    pub links: [Link; 7],
    pub replies: Vec<Reply<ValidatorId>>,
    pub chunk_count: usize,
    /// With `Some`, a ledger that fails is stopped and listed here with its error, instead of a panic.
    pub failures: Option<Vec<(ValidatorId, LedgerError)>>,
    pub disks: BTreeMap<ValidatorId, Disk>,
    pub ledgers: BTreeMap<ValidatorId, Ledger<MemoryLog, ValidatorId>>,
    /// By time and order of creation.
    events: BTreeMap<(Duration, u64), (ValidatorId, Event)>,
    event_count: u64,
}

impl Network {
    /// Returns a center that has elected validator 1 and is idle.
    pub fn start(seed: u64) -> Self {
        let mut spec = FleetSpec::new(4, 1).with_witness_votes();
        spec.principals.truncate(3);
        for client in ALL_CLIENTS.map(PrincipalId) {
            assert_eq!(spec.add_principal(client.to_string(), vec![Role::Submitter]), client);
        }
        let mut network = Self {
            fleet: TestFleet::create_stand_in(&spec),
            random: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::from_secs(100),
            filter: Box::new(|_, _, message| Some(message)),
            loss: 0.0,
            max_delay_us: 1_000,
            links: Default::default(),
            replies: Vec::new(),
            chunk_count: 0,
            failures: None,
            disks: BTreeMap::new(),
            ledgers: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        VALIDATORS.into_iter().for_each(|id| network.start_validator(id));
        network.run_until_idle();
        network
    }

    pub fn start_validator(&mut self, id: ValidatorId) {
        let config = LedgerConfig {
            log: LOG,
            context: self.fleet.context.clone(),
            registry: self.fleet.genesis.registry.clone(),
            signer: self.fleet.create_signer(KeyOwner::Validator(LOG, id)),
            limits: Limits::default(),
        };
        let Disk { log, wal, .. } = self.disks.entry(id).or_default().clone();
        self.ledgers.insert(id, Ledger::new(self.now, config, log, wal, self.random.random()).unwrap());
        self.update_ledger(id, |_| {});
    }

    /// Cuts the validator's power.
    pub fn stop_validator(&mut self, id: ValidatorId) {
        self.ledgers.remove(&id);
        self.events.retain(|_, (recipient, _)| *recipient != id);
        self.disks.entry(id).and_modify(|disk| disk.wal.truncate(disk.synced_record_count));
    }

    pub fn create_stream_submission(&self, byte: u8, stream: SubmissionStream, sequence: u64) -> SharedSubmission {
        let entries = vec![Entry::OperatorAction { bytes: vec![byte] }];
        let signer = self.fleet.create_signer(KeyOwner::Principal(CLIENTS[0]));
        let submission = Submission { log: LOG, client: CLIENTS[0], sequence, stream, entries };
        SharedSubmission::new(submission.sign(&self.fleet.context, &*signer))
    }

    pub fn sign_submission(&self, client: PrincipalId, sequence: u64, entries: Vec<Entry>) -> SharedSubmission {
        let signer = self.fleet.create_signer(KeyOwner::Principal(client));
        SharedSubmission::new(
            Submission { log: LOG, client, sequence, stream: Default::default(), entries }
                .sign(&self.fleet.context, &*signer),
        )
    }

    /// Returns a submission of one entry of about `byte_count`.
    pub fn create_submission(&self, client: PrincipalId, sequence: u64, byte_count: usize) -> SharedSubmission {
        self.sign_submission(client, sequence, vec![Entry::OperatorAction { bytes: vec![1; byte_count] }])
    }

    pub fn submit_at(&mut self, id: ValidatorId, submission: SharedSubmission) {
        self.update_ledger(id, |ledger| ledger.handle_submission(id, submission));
    }

    /// Submits, and returns the outcome once the center is idle again.
    pub fn submit_and_run(&mut self, id: ValidatorId, submission: SharedSubmission) -> Outcome {
        self.replies.clear();
        self.submit_at(id, submission);
        self.run_until_idle();
        assert_eq!(self.replies.len(), 1);
        self.replies.remove(0).outcome
    }

    pub fn get_status(&self, id: ValidatorId) -> LedgerStatus {
        self.ledgers[&id].get_status()
    }

    pub fn get_mission_time(&self) -> MissionTime {
        MissionTime::ZERO + self.now
    }

    pub fn run_until_idle(&mut self) {
        assert!(self.run_for(MAX_RUN_TIME), "the center is still busy after {MAX_RUN_TIME:?}");
    }

    /// Runs for `duration_ms`, even if the center becomes idle earlier.
    pub fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        self.run_for(Duration::from_millis(duration_ms));
        self.now = end;
    }

    /// Returns true, possibly early, once nothing is left to do.
    pub fn run_for(&mut self, duration: Duration) -> bool {
        let end = self.now + duration;
        loop {
            let timer = self.ledgers.iter().filter_map(|(id, ledger)| Some((ledger.get_deadline()?, *id))).min();
            let event_time = self.events.first_key_value().map(|((time, _), _)| *time);
            let Some(time) = event_time.into_iter().chain(timer.map(|(time, _)| time)).min() else { return true };
            self.now = time.clamp(self.now, end);
            if time > end {
                return false;
            }
            match (event_time == Some(time), timer) {
                (false, Some((_, id))) => self.update_ledger(id, |_| {}),
                _ => {
                    let (id, event) = self.events.pop_first().unwrap().1;
                    self.deliver_event(id, event);
                }
            }
        }
    }

    /// Applies `input` to a running ledger and carries out the effects.
    pub fn update_ledger(&mut self, id: ValidatorId, input: impl FnOnce(&mut Ledger<MemoryLog, ValidatorId>)) {
        let Some(mut ledger) = self.ledgers.remove(&id) else { return };
        ledger.set_time(self.now, self.get_mission_time());
        input(&mut ledger);
        loop {
            let effect = match (ledger.poll_effect(), &mut self.failures) {
                (Err(error), Some(failures)) => {
                    failures.push((id, error));
                    self.disks.get_mut(&id).unwrap().log = ledger.into_log();
                    return self.stop_validator(id);
                }
                (result, _) => result.unwrap(),
            };
            let Some(effect) = effect else { break };
            let disk = self.disks.get_mut(&id).unwrap();
            match effect {
                Effect::Send { recipient, message } => self.send_message(id, recipient, message),
                Effect::Broadcast(message) => {
                    for recipient in VALIDATORS.into_iter().filter(|recipient| *recipient != id) {
                        self.send_message(id, recipient, message.clone());
                    }
                }
                Effect::AppendWal(record) => disk.wal.push(record),
                Effect::SyncWal(sync_id) => {
                    let record_count = disk.wal.len();
                    self.schedule_event(id, Event::WalSynced(sync_id, record_count));
                }
                Effect::SyncLog => self.schedule_event(id, Event::LogSynced(ledger.get_log().clone())),
                Effect::Verify(job) => self.schedule_event(id, Event::Verified(job.verify_submissions())),
                Effect::Certified(receipt) => {
                    let validators = self.fleet.genesis.registry.get_validators(LOG).unwrap();
                    receipt.verify(&self.fleet.context, validators).unwrap();
                }
                Effect::Conflict(receipt) => panic!("validator {id} contradicts {receipt:?}"),
                Effect::Appended(_) => {}
                Effect::Reply(reply) => self.replies.push(reply),
            }
        }
        if ledger.get_catch_up_target().is_some() {
            self.schedule_event(id, Event::ChunkDue);
        }
        self.ledgers.insert(id, ledger);
    }

    /// Checks that every running validator has the same log, and that it holds each acknowledged submission where its
    /// receipt says.
    pub fn check_logs(&self) {
        let log = self.ledgers.values().next().unwrap().get_log();
        for (id, other) in &self.ledgers {
            assert!(other.get_log().list_submissions().eq(log.list_submissions()), "the log of validator {id} differs");
        }
        let records: BTreeMap<_, _> = log.list_submissions().map(|(index, time, item)| (index, (time, item))).collect();
        for reply in &self.replies {
            if let Outcome::Committed { receipt, placement } = &reply.outcome {
                assert_eq!(records[&placement.first_index], (placement.time, &reply.submission));
                assert_eq!(Checkpoint::read(log, LOG, receipt.checkpoint.size), Ok(receipt.checkpoint));
                assert!(placement.first_index + reply.submission.get_entry_count() <= receipt.checkpoint.size);
            }
        }
    }

    fn send_message(&mut self, sender: ValidatorId, recipient: ValidatorId, message: Message) {
        if !self.random.random_bool(self.loss)
            && let Some(message) = (self.filter)(sender, recipient, message)
        {
            let link = &mut self.links[sender.get_index()];
            let byte_count = codec::get_encoded_size(&message);
            link.sent_bytes += byte_count;
            link.idle_at = link.idle_at.max(self.now) + Duration::from_nanos(link.ns_per_byte * byte_count as u64);
            let sent_at = link.idle_at + link.extra_delay;
            self.schedule_event_after(sent_at, recipient, Event::Message(sender, message));
        }
    }

    /// Returns the next records of a catch-up, from any running validator whose chunk verifies.
    fn fetch_records(&self, id: ValidatorId) -> Option<Vec<orbital_transfer::LogRecord>> {
        let target = self.ledgers[&id].get_catch_up_target()?;
        let log = self.ledgers[&id].get_log();
        let request = orbital_transfer::ChunkRequest { from_index: log.get_size(), tree_size: target.size };
        let frontier = orbital_merkle::CompactRange::read(log, 0, log.get_size()).unwrap();
        let mut chunks = self.ledgers.values().filter_map(|source| request.read_chunk(source.get_log()).ok());
        chunks.find(|chunk| chunk.extend_frontier(&frontier, &target).is_ok()).map(|chunk| chunk.records)
    }

    fn schedule_event(&mut self, id: ValidatorId, event: Event) {
        self.schedule_event_after(self.now, id, event);
    }

    fn schedule_event_after(&mut self, time: Duration, id: ValidatorId, event: Event) {
        self.event_count += 1;
        let delay = Duration::from_micros(self.random.random_range(100..self.max_delay_us));
        self.events.insert((time + delay, self.event_count), (id, event));
    }

    fn deliver_event(&mut self, id: ValidatorId, event: Event) {
        let disk = self.disks.entry(id).or_default();
        match event {
            Event::Message(sender, message) => self.update_ledger(id, |ledger| ledger.handle_message(sender, message)),
            Event::ChunkDue => {
                if let Some(records) = self.fetch_records(id) {
                    self.chunk_count += 1;
                    self.update_ledger(id, |ledger| ledger.handle_records(&records));
                }
            }
            Event::Verified(result) => self.update_ledger(id, |ledger| ledger.handle_verified(result)),
            Event::WalSynced(sync_id, record_count) => {
                disk.synced_record_count = disk.synced_record_count.max(record_count);
                self.update_ledger(id, |ledger| ledger.handle_wal_synced(sync_id));
            }
            Event::LogSynced(log) => {
                disk.log = std::cmp::max_by_key(std::mem::take(&mut disk.log), log, LogView::get_size);
                let size = disk.log.get_size();
                self.update_ledger(id, |ledger| ledger.handle_log_synced(size));
            }
        }
    }
}

pub fn is_committed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Committed { .. })
}
