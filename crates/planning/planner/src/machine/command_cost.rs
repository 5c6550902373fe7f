//! The expected wait of each open command, and its risk of missing its deadline.

use super::wait_cost::{IdealWaits, compute_wait_cost};
use crate::search::Exchange;

/// The weight of a command's waits. 1 is the weight of all submissions between two passes.
const WAIT_WEIGHT: f64 = 0.6;
/// Above this multiple of its ideal value, the wait until on board has a further cost that pays for a backup pass.
const LONG_UPLINK_RATIO: f64 = 1.06;
const LONG_UPLINK_COST: f64 = 45.0;
/// The same for the proof, where the cost is quadratic up to [`MAX_CONVEX_EXCESS`]. The ratio grows with the share of
/// missed passes, because a cost that applies to most commands spends the reserve on them.
const LONG_PROOF_RATIO: f64 = 1.04;
const LONG_PROOF_RATIO_PER_MISS_PROBABILITY: f64 = 1.6;
const LONG_PROOF_COST: f64 = 400.0;
const MAX_CONVEX_EXCESS: f64 = 0.3;
/// Exchanges of one satellite at one station that are this close depend on the same ground pass.
const SHARED_PASS_GAP_MS: u32 = 300_000;
/// The cost of a missed deadline, so that a pass is worth booking for 0.2% of probability.
const LATE_COST: f64 = 500.0;
/// The cost of each vote that a command lacks at its target's last exchange in time.
const MISSING_VOTE_COST: f64 = 4.0;
/// Outcomes with less than this probability are ignored.
const MIN_PROBABILITY: f64 = 1e-3;

/// An open command. Times are milliseconds from the start of the search's period.
pub(super) struct CommandModel {
    pub target: usize,
    /// Negative if it was logged before the period.
    pub logged_ms: f64,
    /// The last start of an exchange that delivers it in time, if that is within the period.
    pub deadline_ms: Option<u32>,
    /// The satellites that have voted in the current sweep.
    pub voters: Vec<usize>,
    /// The votes that each remaining sweep lacks.
    pub missing_counts: Vec<usize>,
}

/// Which terms the cost has, beside the risk of missed deadlines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CommandTerms {
    Waits,
    /// The missing votes, which lead a search to a deadline that no single pass can meet.
    MissingVotes,
    None,
}

pub(super) struct CommandCost {
    pub terms: CommandTerms,
    ideal: IdealWaits,
    now_ms: u32,
    miss_probability: f64,
    /// Each command with the probabilities that it loses 0, 1, 2 and more votes to missed passes.
    commands: Vec<(CommandModel, Vec<f64>)>,
    coming: Vec<Exchange>,
    /// Per satellite, its part of `coming`.
    uplinks: Vec<Vec<Exchange>>,
    may_vote: Vec<bool>,
    /// The time of the current command's proof, by the number of lost votes.
    proof_times_ms: Vec<u32>,
}

impl CommandCost {
    pub fn new(commands: Vec<CommandModel>, ideal: IdealWaits, now_ms: u32, miss_probability: f64) -> Self {
        let add_probabilities = |command: CommandModel| {
            let mean_loss = miss_probability * command.missing_counts.iter().sum::<usize>() as f64;
            (command, list_poisson_probabilities(mean_loss))
        };
        Self {
            terms: CommandTerms::Waits,
            ideal,
            now_ms,
            miss_probability,
            commands: commands.into_iter().map(add_probabilities).collect(),
            coming: Vec::new(),
            uplinks: Vec::new(),
            may_vote: Vec::new(),
            proof_times_ms: Vec::new(),
        }
    }

    /// `exchanges` is sorted by start.
    pub fn compute_cost(&mut self, exchanges: &[Exchange], is_voter: &[bool]) -> f64 {
        if self.commands.is_empty() {
            return 0.0;
        }
        self.coming.clear();
        self.coming.extend(exchanges.iter().filter(|exchange| exchange.end_ms > self.now_ms));
        self.uplinks.resize(is_voter.len(), Vec::new());
        self.uplinks.iter_mut().for_each(Vec::clear);
        for exchange in &self.coming {
            self.uplinks[usize::from(exchange.satellite)].push(*exchange);
        }
        let mut cost = 0.0;
        for index in 0..self.commands.len() {
            let missing_count = self.collect_votes(index, is_voter);
            let (command, probabilities) = &self.commands[index];
            for (&proof_ms, probability) in self.proof_times_ms.iter().zip(probabilities) {
                cost += probability * self.compute_delivery_cost(command, proof_ms);
            }
            if self.terms == CommandTerms::MissingVotes {
                cost += MISSING_VOTE_COST * missing_count as f64;
            }
        }
        cost
    }

    /// Fills `proof_times_ms`, and returns the number of required votes that come too late for the deadline.
    fn collect_votes(&mut self, index: usize, is_voter: &[bool]) -> usize {
        let (command, probabilities) = &self.commands[index];
        let last_vote_ms = command.deadline_ms.map_or(u32::MAX, |deadline_ms| {
            let last_uplink = self.uplinks[command.target].iter().rfind(|uplink| uplink.start_ms <= deadline_ms);
            last_uplink.map_or(0, |uplink| uplink.end_ms.min(deadline_ms))
        });
        let end_ms = self.coming.last().map_or(self.now_ms, |exchange| exchange.start_ms);
        let mut late_count = 0;
        self.proof_times_ms.clear();
        self.proof_times_ms.push(self.now_ms);
        for (sweep, &missing_count) in command.missing_counts.iter().enumerate() {
            let start_ms = self.proof_times_ms[0];
            is_voter.clone_into(&mut self.may_vote);
            if sweep == 0 {
                command.voters.iter().for_each(|&voter| self.may_vote[voter] = false);
            }
            let is_vote = |exchange: &&Exchange| {
                exchange.end_ms > start_ms && std::mem::take(&mut self.may_vote[usize::from(exchange.satellite)])
            };
            self.proof_times_ms.clear();
            for (vote_count, vote) in (1..missing_count + probabilities.len()).zip(self.coming.iter().filter(is_vote)) {
                late_count += usize::from(vote_count <= missing_count && vote.start_ms >= last_vote_ms);
                if vote_count >= missing_count {
                    self.proof_times_ms.push(vote.start_ms.max(start_ms));
                }
            }
            self.proof_times_ms.resize(probabilities.len(), end_ms);
        }
        late_count
    }

    fn compute_proof_cost(&self, ratio: f64) -> f64 {
        let long_ratio = LONG_PROOF_RATIO + LONG_PROOF_RATIO_PER_MISS_PROBABILITY * self.miss_probability;
        let excess = (ratio - long_ratio).max(0.0);
        WAIT_WEIGHT * compute_wait_cost(ratio) + LONG_PROOF_COST * excess * excess.min(MAX_CONVEX_EXCESS)
    }

    fn compute_delivery_cost(&self, command: &CommandModel, proof_ms: u32) -> f64 {
        let compute_ratio = |time_ms: u32, ideal_ms: f64| (f64::from(time_ms) - command.logged_ms) / ideal_ms;
        let compute_uplink_cost = |time_ms: u32| {
            let ratio = compute_ratio(time_ms, self.ideal.on_board_ms);
            WAIT_WEIGHT * compute_wait_cost(ratio) + LONG_UPLINK_COST * (ratio - LONG_UPLINK_RATIO).max(0.0)
        };
        let mut uplinks = self.uplinks[command.target].iter().filter(|uplink| uplink.end_ms > proof_ms).peekable();
        let mut on_board_cost = 0.0;
        let mut open_probability = 1.0;
        let mut late_probability = if command.deadline_ms.is_some() { 1.0 } else { 0.0 };
        while open_probability > MIN_PROBABILITY
            && let Some(uplink) = uplinks.next()
        {
            let time_ms = uplink.start_ms.max(proof_ms);
            let shares_ground_pass =
                |next: &&Exchange| next.antenna == uplink.antenna && next.start_ms < uplink.end_ms + SHARED_PASS_GAP_MS;
            while uplinks.next_if(shares_ground_pass).is_some() {}
            let failure_probability = match (uplinks.peek(), uplink.crosslink) {
                (None, _) => 0.0,
                (_, None) => self.miss_probability,
                (_, Some(_)) => self.miss_probability * (2.0 - self.miss_probability),
            };
            on_board_cost += open_probability * (1.0 - failure_probability) * compute_uplink_cost(time_ms);
            open_probability *= failure_probability;
            if command.deadline_ms.is_some_and(|deadline_ms| time_ms <= deadline_ms) {
                late_probability = open_probability;
            }
        }
        let mut cost = LATE_COST * late_probability;
        if self.terms == CommandTerms::Waits {
            cost += self.compute_proof_cost(compute_ratio(proof_ms, self.ideal.proof_ms)) + on_board_cost;
        }
        cost
    }
}

/// Lists the probabilities of 0, 1, 2 and more events, until the rest is negligible.
fn list_poisson_probabilities(mean: f64) -> Vec<f64> {
    let mut probabilities = Vec::new();
    let mut log_probability = -mean;
    let mut remaining = 1.0;
    while remaining > MIN_PROBABILITY {
        probabilities.push(log_probability.exp());
        remaining -= log_probability.exp();
        log_probability += (mean / probabilities.len() as f64).ln();
    }
    probabilities
}
