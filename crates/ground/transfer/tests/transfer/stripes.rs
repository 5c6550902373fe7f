//! The seven validators of a mirror behind one link of limited capacity.

use crate::network::{Role, *};
use crate::tcp_link::TcpLink;
use orbital_fixtures::MemoryLog;
use orbital_ledger::LedgerLog;
use orbital_protocol::*;
use orbital_transfer::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const MIRROR_LOG: LogId = LogId { center: NodeId(1002), epoch: 0 };
const WAN_ROUND_TRIP: Duration = Duration::from_millis(150);
const STEP: Duration = Duration::from_millis(5);

/// Of validators 1 and 2 of the mirror, which own the first stripes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PeerFault {
    None,
    Silence,
    /// They answer polls, and neither fetch nor share records.
    NoRecords,
    /// They share records at 60% of the rate at which the log grows.
    LateRecords,
    AlteredRecords,
    ForgedSignatures,
    /// They offer another branch, under a receipt that only they have signed.
    OwnBranch,
}

struct MirrorValidator {
    replicator: Replicator,
    log: MemoryLog,
    receipt: Option<Arc<Receipt>>,
    extension: Option<TreeExtension>,
}

struct MirrorCenter {
    /// Supplies the keys.
    network: Network,
    origin_log: MemoryLog,
    origin_receipt: Option<Arc<Receipt>>,
    validators: Vec<MirrorValidator>,
    fault: PeerFault,
    now: Duration,
    link_mbit_s: f64,
    link_free_at: Duration,
    /// Without it, the link sends one response after the other at its full rate.
    tcp_link: Option<TcpLink>,
    /// Whether the faulty validators of the log's center answer polls.
    has_answering_sources: bool,
    wan_bytes: usize,
    replies: BTreeMap<(Duration, usize, SourceId), Option<SourceReply>>,
}

fn list_validators(center: NodeId) -> impl Iterator<Item = SourceId> {
    (1..=7).map(move |number| SourceId { center, number: ValidatorId(number) })
}

impl MirrorCenter {
    /// With any `fault`, validators 1 and 2 of the log's center are silent too.
    fn new(link_mbit_s: f64, fault: PeerFault) -> Self {
        let network = Network::new(Role::Mirror);
        let create_validator = |id: SourceId| {
            let config = ReplicatorConfig {
                log: LOG,
                own_center: id.center,
                own_number: id.number,
                is_member: false,
                has_orphaned_branch: false,
                mirror_stall_timeout: None,
                verifier: network.fleet.create_verifier(),
            };
            let mut replicator = Replicator::new(config, Arc::new(network.head.clone()));
            replicator.handle_sources(list_validators(id.center).filter(|peer| *peer != id));
            replicator.handle_sources(list_validators(LOG.center));
            MirrorValidator { replicator, log: MemoryLog::default(), receipt: None, extension: None }
        };
        Self {
            validators: list_validators(MIRROR_LOG.center).map(create_validator).collect(),
            network,
            origin_log: MemoryLog::default(),
            origin_receipt: None,
            fault,
            now: Duration::ZERO,
            link_mbit_s,
            link_free_at: Duration::ZERO,
            tcp_link: None,
            has_answering_sources: false,
            wan_bytes: 0,
            replies: BTreeMap::new(),
        }
    }

    /// Each submission has 22 kB, so that four per 100 ms are 7 Mbit/s.
    fn extend_origin_log(&mut self, submission_count: u64) {
        let entries = vec![Entry::OperatorAction { bytes: vec![0; 2_180] }; 10];
        self.origin_log = self.network.append_submissions(&self.origin_log, submission_count, &entries);
        self.origin_receipt =
            Some(Arc::new(self.network.fleet.sign_receipt(compute_checkpoint(&self.origin_log), 1..=5)));
    }

    fn with_tcp(self, idle_timeout: Duration) -> Self {
        Self { tcp_link: Some(TcpLink::new(WAN_ROUND_TRIP, idle_timeout)), ..self }
    }

    /// Logs 7 Mbit/s for `duration`, and returns the largest lag.
    fn log_entries(&mut self, duration: Duration) -> Duration {
        let end = self.now + duration;
        let interval = Duration::from_millis(100);
        let mut largest_lag = Duration::ZERO;
        while self.now < end {
            self.extend_origin_log(4);
            self.run_for(interval);
            let missing_count = self.origin_log.get_size() - self.get_smallest_size();
            largest_lag = largest_lag.max(interval * missing_count.div_ceil(40) as u32);
        }
        largest_lag
    }

    fn publish_head(&mut self) {
        for validator in &mut self.validators {
            validator.replicator.handle_head(self.now, &validator.log, Arc::new(self.network.head.clone()), 0);
        }
    }

    fn is_faulty(&self, index: usize) -> bool {
        index < 2 && self.fault != PeerFault::None
    }

    fn get_smallest_size(&self) -> u64 {
        (0..7).filter(|index| !self.is_faulty(*index)).map(|index| self.validators[index].log.get_size()).min().unwrap()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            if let Some(link) = &mut self.tcp_link {
                for (arrival_time, (index, source), reply) in link.send_bytes(self.now, STEP, self.link_mbit_s) {
                    self.replies.insert((arrival_time, index, source), Some(reply));
                }
            }
            self.validators
                .iter_mut()
                .for_each(|validator| validator.replicator.set_shared_time(self.now, self.now + STRIPE_DURATION / 2));
            while let Some(entry) = self.replies.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let ((_, index, source), reply) = entry.remove_entry();
                let validator = &mut self.validators[index];
                validator.replicator.handle_reply(self.now, &validator.log, source, reply);
                self.apply_effects(index);
            }
            for index in 0..7 {
                let is_stopped =
                    self.is_faulty(index) && matches!(self.fault, PeerFault::Silence | PeerFault::NoRecords);
                if !is_stopped && self.validators[index].replicator.get_deadline().is_some_and(|time| time <= self.now)
                {
                    self.apply_effects(index);
                }
            }
        }
    }

    /// Returns the bytes that have crossed the link per byte of the log.
    fn finish_transfer(&mut self) -> f64 {
        while self.get_smallest_size() < self.origin_log.get_size() {
            self.run_for(STEP);
            assert!(self.now < Duration::from_secs(200), "the transfer is starved");
        }
        let expected = list_records(&self.origin_log);
        assert!(self.validators[2..].iter().all(|validator| list_records(&validator.log) == expected));
        self.wan_bytes as f64 / codec::get_encoded_size(&expected) as f64
    }

    fn apply_effects(&mut self, index: usize) {
        let validator = &mut self.validators[index];
        let effects = validator.replicator.poll_effects(self.now, &validator.log);
        if let Some(write) = effects.write {
            let LogWrite::Append(records) = write else { panic!("unexpected {write:?}") };
            validator.log.append_records(&records).unwrap().unwrap();
        }
        validator.receipt = effects.receipt.or(validator.receipt.take());
        validator.extension = effects.extension.or(validator.extension.take());
        for (source, fault) in effects.source_faults {
            assert!(self.is_faulty(source.number.get_index()), "{source}: {fault}");
        }
        effects.requests.into_iter().for_each(|(source, request)| self.send_request(index, source, &request));
    }

    fn send_request(&mut self, index: usize, source: SourceId, request: &LogRequest) {
        let is_remote = source.center == LOG.center;
        let is_silent = match is_remote {
            true => !(self.has_answering_sources && *request == LogRequest::Summary),
            false => self.fault == PeerFault::Silence,
        };
        if self.is_faulty(source.number.get_index()) && is_silent {
            self.replies.insert((self.now + REQUEST_TIMEOUT, index, source), None);
            return;
        }
        let response = self.answer_request(source, request);
        let owner = KeyOwner::Validator(if is_remote { LOG } else { MIRROR_LOG }, source.number);
        let key = self.network.fleet.create_signer(owner).get_ed25519_key();
        let mut arrival_time = self.now + STEP;
        if is_remote {
            let byte_count = codec::get_encoded_size(&response);
            self.wan_bytes += byte_count;
            if let Some(link) = &mut self.tcp_link {
                return link.start_transfer(self.now, (index, source), byte_count, SourceReply { key, response });
            }
            self.link_free_at =
                self.link_free_at.max(self.now) + Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.link_mbit_s);
            arrival_time = self.link_free_at + WAN_ROUND_TRIP;
        }
        self.replies.insert((arrival_time, index, source), Some(SourceReply { key, response }));
    }

    fn answer_request(&self, source: SourceId, request: &LogRequest) -> LogResponse {
        let peer = &self.validators[source.number.get_index()];
        let (log, receipt) = if source.center == LOG.center {
            (&self.origin_log, &self.origin_receipt)
        } else {
            (&peer.log, &peer.receipt)
        };
        match *request {
            LogRequest::Summary => {
                LogResponse::Summary(LogSummary { size: log.get_size(), matching_size: 0, receipt: receipt.clone() })
            }
            LogRequest::CertifiedRecords { from_index } => {
                assert_ne!(source.center, LOG.center, "only peers get {request:?}");
                match CertifiedChunk::read_chunk(log, receipt.as_deref(), peer.extension.as_ref(), from_index) {
                    Some(chunk) if self.is_faulty(source.number.get_index()) => self.falsify_chunk(chunk),
                    Some(chunk) => LogResponse::CertifiedRecords(Box::new(chunk)),
                    None => LogResponse::Unavailable,
                }
            }
            _ => serve_tree_request(log, request),
        }
    }

    fn falsify_chunk(&self, CertifiedChunk { mut certificate, mut chunk }: CertifiedChunk) -> LogResponse {
        match self.fault {
            PeerFault::LateRecords if chunk.request.from_index < self.origin_log.get_size() * 6 / 10 => {}
            PeerFault::LateRecords | PeerFault::NoRecords => return LogResponse::Unavailable,
            PeerFault::AlteredRecords => chunk.records[0].time = MissionTime(1),
            PeerFault::ForgedSignatures => chunk.records[0].signed.signature.0[0] ^= 1,
            PeerFault::OwnBranch => {
                let from_index = chunk.request.from_index;
                let branch = self.network.extend_log(&self.origin_log.copy_prefix(from_index), 1, 0);
                let receipt = self.network.fleet.sign_receipt(compute_checkpoint(&branch), 1..=2);
                certificate = Arc::new(CheckpointCertificate::Receipt(receipt));
                chunk = ChunkRequest { from_index, tree_size: branch.get_size() }.read_chunk(&branch).unwrap();
            }
            PeerFault::None | PeerFault::Silence => unreachable!("they falsify no answer"),
        }
        LogResponse::CertifiedRecords(Box::new(CertifiedChunk { certificate, chunk }))
    }
}

/// Logs 7 Mbit/s during parts of three stripes behind 20 Mbit/s. Returns the largest lag, and the result of `finish_transfer`.
fn follow_growing_log(fault: PeerFault) -> (Duration, f64) {
    let mut center = MirrorCenter::new(20.0, fault);
    let largest_lag = center.log_entries(STRIPE_DURATION * 7 / 4);
    let copy_count = center.finish_transfer();
    println!("{fault:?}: largest lag {largest_lag:?}, {copy_count:.2} copies");
    (largest_lag, copy_count)
}

#[test]
fn send_a_growing_log_over_the_link_once() {
    let (largest_lag, copy_count) = follow_growing_log(PeerFault::None);
    assert!(largest_lag < Duration::from_secs(2) && copy_count < 1.1);
}

#[test]
fn follow_a_growing_log_despite_two_faulty_validators_on_each_side() {
    use PeerFault::*;
    for fault in [Silence, NoRecords, LateRecords, AlteredRecords, ForgedSignatures, OwnBranch] {
        let (largest_lag, copy_count) = follow_growing_log(fault);
        assert!(largest_lag < Duration::from_secs(5) && copy_count < 2.5, "{fault:?}");
    }
}

/// One request at a time carries less than the log's rate on such connections.
#[test]
fn follow_a_growing_log_although_every_response_starts_slowly() {
    let mut center = MirrorCenter::new(20.0, PeerFault::None).with_tcp(Duration::ZERO);
    center.log_entries(Duration::from_secs(3));
    let largest_lag = center.log_entries(STRIPE_DURATION * 3 / 2);
    let copy_count = center.finish_transfer();
    println!("largest lag {largest_lag:?}, {copy_count:.2} copies");
    assert!(largest_lag < Duration::from_secs(2) && copy_count < 1.2);
}

/// The link has room for the copies that the faulty owners fetch for themselves.
#[test]
fn bound_the_lag_with_slow_starts_faulty_owners_and_sources_that_withhold_records() {
    for fault in [PeerFault::Silence, PeerFault::NoRecords, PeerFault::LateRecords] {
        let mut center = MirrorCenter::new(40.0, PeerFault::None).with_tcp(Duration::ZERO);
        center.log_entries(Duration::from_secs(3));
        center.fault = fault;
        center.has_answering_sources = true;
        let largest_lag = center.log_entries(STRIPE_DURATION * 3 / 2);
        println!("{fault:?}: largest lag {largest_lag:?}, {:.2} copies", center.finish_transfer());
        assert!(largest_lag < Duration::from_secs(5), "{fault:?}");
    }
}

/// A known bug: the copies that two faulty owners fetch for themselves fill the link.
#[test]
#[should_panic(expected = "exceeds 5 s")]
fn bound_the_lag_on_a_link_without_room_for_the_copies_of_faulty_owners() {
    let mut center = MirrorCenter::new(20.0, PeerFault::None).with_tcp(Duration::ZERO);
    center.log_entries(Duration::from_secs(3));
    center.fault = PeerFault::LateRecords;
    center.has_answering_sources = true;
    let largest_lag = center.log_entries(STRIPE_DURATION * 3 / 2);
    assert!(largest_lag < Duration::from_secs(5), "the lag of {largest_lag:?} exceeds 5 s");
}

/// During the outage the next owners request the same records, which must not keep the link full afterwards.
#[test]
fn catch_up_after_an_outage_of_the_link() {
    for outage in [1000, 1500, 2000, 2500, 3000, 4000, 6000].map(Duration::from_millis) {
        let mut center = MirrorCenter::new(20.0, PeerFault::None).with_tcp(Duration::from_secs(2));
        center.log_entries(Duration::from_secs(3));
        center.link_mbit_s = 0.0;
        center.log_entries(outage);
        center.link_mbit_s = 20.0;
        let largest_lag = center.log_entries(Duration::from_secs(12));
        let final_lag = center.log_entries(Duration::from_secs(1));
        println!("outage of {outage:?}: largest lag {largest_lag:?}, then {final_lag:?}");
        assert!(
            largest_lag < outage + Duration::from_millis(2_500) && final_lag < Duration::from_secs(2),
            "{outage:?}"
        );
    }
}

#[test]
fn keep_a_shared_link_busy_between_the_requests_of_a_backlog() {
    let mut center = MirrorCenter::new(100.0, PeerFault::None).with_tcp(Duration::from_secs(2));
    center.extend_origin_log(3_500);
    center.run_for(Duration::from_secs(4));
    let initial_bytes = center.wan_bytes;
    center.run_for(Duration::from_secs(3));
    let mbit_s = (center.wan_bytes - initial_bytes) as f64 * 8e-6 / 3.0;
    println!("{mbit_s:.0} Mbit/s, after {initial_bytes} bytes");
    assert!(mbit_s > 90.0);
}

#[test]
fn fill_the_link_with_an_anchored_backlog_and_half_of_it_despite_faults() {
    let measure_link_share = |fault| {
        let mut center = MirrorCenter::new(40.0, fault);
        center.extend_origin_log(2_000);
        center.network.finalize_log(&center.origin_log);
        center.publish_head();
        center.extend_origin_log(100);
        let copy_count = center.finish_transfer();
        let share = center.wan_bytes as f64 / copy_count * 8e-6 / center.now.as_secs_f64() / center.link_mbit_s;
        println!("{fault:?}: {share:.2} of the link, {copy_count:.2} copies");
        share
    };
    let honest_share = measure_link_share(PeerFault::None);
    assert!(honest_share > 0.75);
    for fault in [PeerFault::Silence, PeerFault::NoRecords] {
        assert!(measure_link_share(fault) > honest_share / 2.0, "{fault:?}");
    }
}

#[test]
fn share_the_original_signatures_of_a_revoked_key() {
    let mut center = MirrorCenter::new(100.0, PeerFault::ForgedSignatures);
    center.extend_origin_log(200);
    center.network.finalize_action(GovernanceAction::RevokePrincipal { id: CLIENT });
    center.publish_head();
    println!("{:.2} copies", center.finish_transfer());
}
