//! The leaders of views 1 and 2 harm a center with valid messages, beside 20,000 honest entries per second.

use crate::network::*;
use orbital_bft::{BlockId, Message as ConsensusMessage};
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

const FAULTY_VALIDATORS: [ValidatorId; 2] = [ValidatorId(1), ValidatorId(2)];
const FAULTY_CLIENT: PrincipalId = PrincipalId(10);
const FIRST_HONEST_VIEW: u64 = 3;
const REPLACEMENT_DEADLINE_MS: u64 = 3_000;
const MAX_P99_MS: u64 = 250;
/// One submission of this size per millisecond is 20,000 entries per second.
const ENTRIES_PER_SUBMISSION: usize = 20;
const NEVER_MS: u64 = 1_000_000;

/// The faulty validators run the production ledger, and their messages are delayed, dropped or added to.
#[derive(Debug, Clone, Copy, Default)]
struct Strategy {
    /// Delays the submissions that reach a faulty validator.
    submission_delay_ms: u64,
    /// That delay applies only to the first client.
    has_single_victim: bool,
    /// Accepts one submission per interval, which makes tiny blocks.
    submission_interval_ms: Option<u64>,
    /// Delays the proposals for the validators from this number on.
    proposal_delay: Option<(u8, u64)>,
    /// Of each period, delays apply only during the first part: `(period_ms, active_ms)`.
    duty_cycle: Option<(u64, u64)>,
    /// Sends no vote and no block to the validators from this number on.
    abstains_from: Option<u8>,
    /// Follows each proposal with one for the next height that nobody can resolve.
    sends_placeholders: bool,
    /// A faulty client keeps a submission of 240 kB pending at this validator.
    padding_origin: Option<ValidatorId>,
    /// Replaces the processing time in echoes.
    claimed_processing_time_us: Option<u32>,
    loss: f64,
}

struct Adversary {
    strategy: Strategy,
    random: ChaCha8Rng,
    time_ms: u64,
    /// By time of delivery: the sender, the recipient and the message.
    delayed: BTreeMap<u64, Vec<(ValidatorId, ValidatorId, Message)>>,
    next_submission_ms: [u64; 2],
}

impl Adversary {
    fn filter_message(&mut self, sender: ValidatorId, recipient: ValidatorId, mut message: Message) -> Option<Message> {
        let delay_ms = if FAULTY_VALIDATORS.contains(&sender) {
            self.rewrite_outgoing(sender, recipient, &mut message)?
        } else if FAULTY_VALIDATORS.contains(&recipient) {
            self.compute_incoming_delay_ms(recipient, &message)
        } else {
            0
        };
        if delay_ms == 0 {
            return Some(message);
        }
        self.delayed.entry(self.time_ms + delay_ms).or_default().push((sender, recipient, message));
        None
    }

    fn apply_duty_cycle(&self, delay_ms: u64) -> u64 {
        let Some((period_ms, active_ms)) = self.strategy.duty_cycle else { return delay_ms };
        delay_ms.min(active_ms.saturating_sub(self.time_ms % period_ms))
    }

    fn compute_incoming_delay_ms(&mut self, recipient: ValidatorId, message: &Message) -> u64 {
        let (Message::Forward(submissions) | Message::Disseminate(submissions)) = message else { return 0 };
        let is_victim = |submission: &SharedSubmission| match self.strategy.has_single_victim {
            true => submission.get_client() == CLIENTS[0],
            false => submission.get_client() != FAULTY_CLIENT,
        };
        if !submissions.iter().any(is_victim) {
            return 0;
        }
        let Some(interval_ms) = self.strategy.submission_interval_ms else {
            return self.apply_duty_cycle(self.strategy.submission_delay_ms);
        };
        let next_ms = &mut self.next_submission_ms[recipient.get_index()];
        *next_ms = self.time_ms.max(*next_ms) + interval_ms * submissions.len() as u64;
        *next_ms - self.time_ms
    }

    /// Returns the delay, or `None` to drop the message.
    fn rewrite_outgoing(&mut self, sender: ValidatorId, recipient: ValidatorId, message: &mut Message) -> Option<u64> {
        if self.random.random_bool(self.strategy.loss) {
            return None;
        }
        let (view, id, signature) = match message {
            Message::Consensus(ConsensusMessage::Proposal { view, block, signature }) => {
                (*view, block.compute_id(), *signature)
            }
            Message::CompactProposal(proposal) => (proposal.view, proposal.id, proposal.signature),
            Message::Consensus(ConsensusMessage::Vote { .. } | ConsensusMessage::Block(_))
                if self.strategy.abstains_from.is_some_and(|number| recipient.0 >= number) =>
            {
                return None;
            }
            // It would pass on what the other faulty validator delays.
            Message::Forward(_) => return None,
            Message::Consensus(ConsensusMessage::Report(report)) => {
                report.complaint = None;
                return Some(0);
            }
            Message::Echo { processing_time_us, .. } => {
                *processing_time_us = self.strategy.claimed_processing_time_us.unwrap_or(*processing_time_us);
                return Some(0);
            }
            _ => return Some(0),
        };
        let delay_ms = match self.strategy.proposal_delay {
            Some((number, delay_ms)) if recipient.0 >= number => self.apply_duty_cycle(delay_ms),
            _ => 0,
        };
        if self.strategy.sends_placeholders {
            let run = SubmissionRun::Reference {
                client: PrincipalId(999),
                first_sequence: 0,
                count: 1,
                digest: Hash::default(),
            };
            let placeholder = Message::CompactProposal(Box::new(CompactProposal {
                view,
                id: BlockId { height: id.height + 1, ..id },
                signature,
                parent: id,
                time: MissionTime::ZERO,
                waiting_validators: ValidatorMask::ALL,
                runs: vec![run],
            }));
            self.delayed.entry(self.time_ms + 1).or_default().push((sender, recipient, placeholder));
        }
        Some(delay_ms)
    }
}

#[derive(Debug)]
struct Measurement {
    /// When a center first had an honest leader.
    replaced_at_ms: Option<u64>,
    view: u64,
    /// Of the worst client, from the scheduled times after the replacement or its deadline. A center below
    /// the offered rate builds up a backlog, and so exceeds any limit.
    p99_ms: u64,
}

/// An open-loop client that repeats a refused submission.
#[derive(Default)]
struct Client {
    backlog: VecDeque<SharedSubmission>,
    /// The index is the sequence number.
    scheduled_times_ms: Vec<u64>,
    commit_times_ms: BTreeMap<u64, u64>,
}

impl Client {
    fn submit_backlog(&mut self, network: &mut Network, origin: ValidatorId) {
        while let Some(submission) = self.backlog.front() {
            network.submit_at(origin, submission.clone());
            if network.replies.pop_if(|reply| reply.outcome == Outcome::Rejected(Rejection::Overloaded)).is_some() {
                return;
            }
            self.backlog.pop_front();
        }
    }

    fn compute_p99_ms(&self, start_ms: u64) -> u64 {
        let measured = (0..).zip(&self.scheduled_times_ms).filter(|(_, time_ms)| **time_ms >= start_ms);
        let mut latencies_ms: Vec<_> = measured
            .map(|(sequence, time_ms)| self.commit_times_ms.get(&sequence).unwrap_or(&NEVER_MS) - time_ms)
            .collect();
        latencies_ms.sort_unstable();
        latencies_ms[latencies_ms.len() * 99 / 100]
    }
}

/// Spreads the load over one client at each of the last `origin_count` validators.
fn measure_strategy(seed: u64, strategy: Strategy, origin_count: usize) -> Measurement {
    let mut network = Network::start(seed);
    let random = ChaCha8Rng::seed_from_u64(seed);
    let adversary = Adversary { strategy, random, time_ms: 0, delayed: BTreeMap::new(), next_submission_ms: [0; 2] };
    let adversary = Rc::new(RefCell::new(adversary));
    let filter = Rc::clone(&adversary);
    network.filter =
        Box::new(move |sender, recipient, message| filter.borrow_mut().filter_message(sender, recipient, message));
    let mut clients = BTreeMap::<PrincipalId, Client>::new();
    let mut padding_count = 0;
    let mut replaced_at_ms = None;
    let mut measured_ms = REPLACEMENT_DEADLINE_MS..REPLACEMENT_DEADLINE_MS + 1_000;
    for time_ms in 0.. {
        if time_ms == measured_ms.end + MAX_P99_MS {
            break;
        }
        adversary.borrow_mut().time_ms = time_ms;
        let due_messages = adversary.borrow_mut().delayed.remove(&time_ms);
        for (sender, recipient, message) in due_messages.into_iter().flatten() {
            network.update_ledger(recipient, |ledger| ledger.handle_message(sender, message));
        }
        let origin_index = time_ms as usize % origin_count;
        let client_id = PrincipalId(ALL_CLIENTS.start + origin_index as u32);
        let client = clients.entry(client_id).or_default();
        if time_ms < measured_ms.end {
            let entries = vec![Entry::OperatorAction { bytes: vec![1; 32] }; ENTRIES_PER_SUBMISSION];
            client.backlog.push_back(network.sign_submission(
                client_id,
                client.scheduled_times_ms.len() as u64,
                entries,
            ));
            client.scheduled_times_ms.push(time_ms);
        }
        client.submit_backlog(&mut network, VALIDATORS[6 - origin_index]);
        if let Some(origin) = strategy.padding_origin
            && time_ms >= 20 * padding_count
            && LedgerLog::get_next_sequence(network.ledgers[&origin].get_log(), FAULTY_CLIENT) == padding_count
        {
            let entries = vec![Entry::OperatorAction { bytes: vec![1; 60_000] }; 4];
            network.submit_at(origin, network.sign_submission(FAULTY_CLIENT, padding_count, entries));
            padding_count += 1;
        }
        network.advance_time(1);
        for Reply { submission, outcome, .. } in network.replies.drain(..) {
            if let Some(client) = clients.get_mut(&submission.get_client()) {
                assert!(is_committed(&outcome), "outcome is {outcome:?}");
                client.commit_times_ms.insert(submission.get_sequence(), time_ms + 1);
            }
        }
        if replaced_at_ms.is_none() && network.get_status(ValidatorId(4)).view >= FIRST_HONEST_VIEW {
            replaced_at_ms = Some(time_ms);
            if time_ms < measured_ms.start {
                measured_ms = time_ms..time_ms + 1_500;
            }
        }
    }
    let p99_ms = clients.values().map(|client| client.compute_p99_ms(measured_ms.start)).max().unwrap();
    let measurement = Measurement { replaced_at_ms, view: network.get_status(ValidatorId(4)).view, p99_ms };
    println!("{measurement:?} with seed {seed}, origin_count {origin_count} and {strategy:?}");
    measurement
}

fn assert_replaced(strategy: Strategy) {
    for origin_count in [1, 5] {
        let measurement = measure_strategy(1, strategy, origin_count);
        assert!(measurement.replaced_at_ms.is_some_and(|time_ms| time_ms < REPLACEMENT_DEADLINE_MS));
        assert_eq!(measurement.view, FIRST_HONEST_VIEW);
        assert!(measurement.p99_ms <= MAX_P99_MS);
    }
}

fn assert_harmless(strategy: Strategy) {
    for origin_count in [1, 5] {
        assert!(measure_strategy(1, strategy, origin_count).p99_ms <= MAX_P99_MS);
    }
}

#[test]
fn replace_delaying_leader_that_sends_placeholder_proposals() {
    for padding_origin in [None, Some(ValidatorId(1))] {
        assert_replaced(Strategy {
            submission_delay_ms: 120,
            duty_cycle: Some((120, 120)),
            sends_placeholders: true,
            padding_origin,
            ..Strategy::default()
        });
    }
}

#[test]
fn replace_leader_that_delays_large_blocks_beside_an_abstainer() {
    assert_replaced(Strategy {
        proposal_delay: Some((6, 100)),
        abstains_from: Some(1),
        padding_origin: Some(ValidatorId(1)),
        ..Strategy::default()
    });
}

#[test]
fn replace_leader_that_commits_tiny_blocks() {
    assert_replaced(Strategy { submission_interval_ms: Some(4), ..Strategy::default() });
}

/// The interval is that of the workload strategy `tiny-blocks`.
#[test]
fn replace_leader_with_tiny_blocks_within_one_second() {
    for origin_count in [1, 5] {
        let strategy = Strategy { submission_interval_ms: Some(30), ..Strategy::default() };
        let replaced_at_ms = measure_strategy(1, strategy, origin_count).replaced_at_ms;
        assert!(replaced_at_ms.is_some_and(|time_ms| time_ms < 1_000), "replaced_at_ms is {replaced_at_ms:?}");
    }
}

#[test]
fn replace_leader_that_delays_one_client_and_fills_its_blocks() {
    for padding_origin in [ValidatorId(1), ValidatorId(7)].map(Some) {
        assert_replaced(Strategy {
            submission_delay_ms: 200,
            has_single_victim: true,
            padding_origin,
            ..Strategy::default()
        });
    }
}

#[test]
fn drain_backlog_of_censored_client_right_after_replacement() {
    assert_replaced(Strategy { submission_delay_ms: NEVER_MS, has_single_victim: true, ..Strategy::default() });
}

#[test]
fn replace_delaying_leader_that_inflates_round_times() {
    assert_replaced(Strategy {
        submission_delay_ms: 120,
        claimed_processing_time_us: Some(100_000),
        ..Strategy::default()
    });
}

#[test]
fn keep_latency_beside_leader_with_any_constant_delay() {
    for submission_delay_ms in [35, 50, 65] {
        assert_harmless(Strategy { submission_delay_ms, ..Strategy::default() });
    }
}

#[test]
fn keep_latency_beside_leader_that_stalls_periodically() {
    for duty_cycle in [(100, 80), (500, 180), (1_000, 280)].map(Some) {
        assert_harmless(Strategy { submission_delay_ms: NEVER_MS, duty_cycle, ..Strategy::default() });
    }
}

#[test]
fn keep_latency_at_followers_that_the_leader_excludes() {
    assert_harmless(Strategy { proposal_delay: Some((6, NEVER_MS)), abstains_from: Some(6), ..Strategy::default() });
}

#[test]
fn keep_latency_beside_leader_with_lossy_link() {
    for loss in [0.1, 0.4] {
        assert_harmless(Strategy { loss, ..Strategy::default() });
    }
}

#[test]
fn keep_latency_and_honest_leader_under_random_strategies() {
    let seed_count = std::env::var("ORBITAL_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    let first_seed = std::env::var("ORBITAL_SEED").map_or(0, |seed| seed.parse().unwrap());
    let seeds = first_seed..first_seed + seed_count;
    let has_failed = |seed: &u64| {
        let random = &mut ChaCha8Rng::seed_from_u64(*seed);
        let period_ms = random.random_range(40..800);
        let strategy = Strategy {
            submission_delay_ms: *[0, 30, 45, 60, 90, 150, NEVER_MS].choose(random).unwrap(),
            has_single_victim: random.random(),
            submission_interval_ms: random.random_bool(0.1).then(|| random.random_range(1..4)),
            proposal_delay: random.random_bool(0.4).then(|| (random.random_range(3..8), random.random_range(5..200))),
            duty_cycle: random.random_bool(0.7).then(|| (period_ms, random.random_range(20..period_ms))),
            abstains_from: random.random_bool(0.5).then(|| random.random_range(1..8)),
            sends_placeholders: random.random_bool(0.3),
            padding_origin: random.random_bool(0.3).then(|| *VALIDATORS.choose(random).unwrap()),
            claimed_processing_time_us: *[None, Some(0), Some(u32::MAX)].choose(random).unwrap(),
            loss: *[0.0, 0.0, 0.0, 0.01, 0.1].choose(random).unwrap(),
        };
        let measurement = measure_strategy(*seed, strategy, random.random_range(1..=5));
        measurement.p99_ms > MAX_P99_MS || measurement.view > FIRST_HONEST_VIEW
    };
    assert_eq!(Vec::from_iter(seeds.filter(has_failed)), [0; 0]);
}
