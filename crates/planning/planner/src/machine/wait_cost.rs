//! The wait of a command that is submitted at any time and for any satellite, as one number.
//!
//! The wait for the proof is the time until a quorum of satellites has had an exchange, and the wait until on board ends
//! with the target's next exchange. Both fall linearly between exchanges, so one scan integrates a high power of them
//! over all submission times exactly. The unit of every cost is about the value of one pass.

use crate::search::Exchange;

/// The power of a wait. A high one makes the search work on the longest waits.
const EXPONENT: i32 = 8;
/// Above this multiple of its ideal value, the cost of a wait grows linearly.
const MAX_CONVEX_RATIO: f64 = 1.6;
/// The weights of the waits for a quorum, for a quorum with the votes that misses may take, and until on board.
const PROOF_WEIGHT: f64 = 0.4;
const PADDED_PROOF_WEIGHT: f64 = 0.8;
const ON_BOARD_WEIGHT: f64 = 0.5;

/// The waits of a schedule whose passes are evenly spaced and serve the satellites in turn.
#[derive(Clone, Copy, Debug)]
pub(super) struct IdealWaits {
    pub pass_interval_ms: f64,
    pub proof_ms: f64,
    /// The longest wait until a command is on board.
    pub on_board_ms: f64,
}

impl IdealWaits {
    pub fn new(pass_interval_ms: f64, satellite_count: usize, quorum_size: usize) -> Self {
        let proof_ms = pass_interval_ms * quorum_size as f64;
        Self { pass_interval_ms, proof_ms, on_board_ms: proof_ms + pass_interval_ms * satellite_count as f64 }
    }
}

/// Returns the cost of a wait that is `ratio` times the ideal one.
pub(super) fn compute_wait_cost(ratio: f64) -> f64 {
    let convex = ratio.clamp(0.0, MAX_CONVEX_RATIO);
    convex.powi(EXPONENT - 1) * (convex / f64::from(EXPONENT) + (ratio - convex))
}

/// Returns the integral of [`compute_wait_cost`] from 0 to `ratio`.
fn integrate_wait_cost(ratio: f64) -> f64 {
    const FACTORS: [f64; 2] = [1.0 / (EXPONENT * (EXPONENT + 1)) as f64, 1.0 / EXPONENT as f64];
    let convex = ratio.clamp(0.0, MAX_CONVEX_RATIO);
    let excess = ratio - convex;
    convex.powi(EXPONENT - 1) * (convex * (convex * FACTORS[0] + excess * FACTORS[1]) + 0.5 * excess * excess)
}

/// Returns the cost of the submissions in `submits_ms`, whose waits all end at `end_ms`.
fn integrate_submissions(submits_ms: [u32; 2], end_ms: u32, ratio_per_ms: f64) -> f64 {
    let [longest, shortest] = submits_ms.map(|time_ms| (f64::from(end_ms) - f64::from(time_ms)) * ratio_per_ms);
    integrate_wait_cost(longest) - integrate_wait_cost(shortest)
}

pub(super) struct WaitCost {
    ideal: IdealWaits,
    quorum_size: usize,
    /// Exceeds `quorum_size` by the mean of the lost votes and one standard deviation.
    padded_quorum_size: usize,
    votes: Vec<Exchange>,
    /// Per satellite, its exchanges in the current sweep.
    exchange_counts: Vec<u32>,
    /// The times at which proofs complete, each with the last submission that it covers.
    proofs: Vec<(u32, u32)>,
    /// Per satellite, the last submission that it can hold with its proof.
    delivered_ms: Vec<u32>,
}

impl WaitCost {
    pub fn new(ideal: IdealWaits, quorum_size: usize, is_voter: &[bool], miss_probability: f64) -> Self {
        let voter_count = is_voter.iter().filter(|is_voter| **is_voter).count();
        let mean_loss = miss_probability * quorum_size as f64;
        let padding = (mean_loss + mean_loss.sqrt()).round() as usize;
        Self {
            ideal,
            quorum_size: quorum_size.min(voter_count).max(1),
            padded_quorum_size: (quorum_size + padding).min(voter_count).max(1),
            votes: Vec::new(),
            exchange_counts: vec![0; is_voter.len()],
            proofs: Vec::new(),
            delivered_ms: vec![0; is_voter.len()],
        }
    }

    /// `exchanges` is sorted by start.
    pub fn compute_cost(&mut self, exchanges: &[Exchange], is_voter: &[bool]) -> f64 {
        self.votes.clear();
        self.votes.extend(exchanges.iter().filter(|exchange| is_voter[usize::from(exchange.satellite)]));
        let padded_proof_cost = self.sweep_votes(self.padded_quorum_size);
        let proof_cost = self.sweep_votes(self.quorum_size);
        let on_board_cost = self.deliver_proofs(exchanges);
        PADDED_PROOF_WEIGHT * padded_proof_cost + PROOF_WEIGHT * proof_cost + ON_BOARD_WEIGHT * on_board_cost
    }

    /// Fills `proofs`, and returns the cost of the waits for them.
    fn sweep_votes(&mut self, quorum_size: usize) -> f64 {
        self.exchange_counts.fill(0);
        self.proofs.clear();
        let ratio_per_ms = self.ideal.proof_ms.recip();
        let mut voter_count = 0;
        let mut first_index = 0;
        let mut proven_ms = 0;
        let mut cost = 0.0;
        for vote in &self.votes {
            let count = &mut self.exchange_counts[usize::from(vote.satellite)];
            voter_count += usize::from(*count == 0);
            *count += 1;
            // The sweep shrinks to the shortest one that ends with `vote`.
            loop {
                let count = &mut self.exchange_counts[usize::from(self.votes[first_index].satellite)];
                if *count == 1 && voter_count <= quorum_size {
                    break;
                }
                *count -= 1;
                voter_count -= usize::from(*count == 0);
                first_index += 1;
            }
            let last_submit_ms = self.votes[first_index].end_ms;
            if voter_count == quorum_size && last_submit_ms > proven_ms {
                cost += integrate_submissions([proven_ms, last_submit_ms], vote.start_ms, ratio_per_ms);
                proven_ms = last_submit_ms;
                self.proofs.push((vote.start_ms, proven_ms));
            }
        }
        cost * self.ideal.proof_ms / self.ideal.pass_interval_ms
    }

    /// Returns the cost of the waits until on board, averaged over the targets.
    fn deliver_proofs(&mut self, exchanges: &[Exchange]) -> f64 {
        self.delivered_ms.fill(0);
        let ratio_per_ms = self.ideal.on_board_ms.recip();
        let mut proofs = self.proofs.iter().peekable();
        let mut proven_ms = 0;
        let mut cost = 0.0;
        for exchange in exchanges {
            while let Some(&(_, last_submit_ms)) = proofs.next_if(|(time_ms, _)| *time_ms < exchange.end_ms) {
                proven_ms = last_submit_ms;
            }
            let delivered_ms = std::mem::replace(&mut self.delivered_ms[usize::from(exchange.satellite)], proven_ms);
            cost += integrate_submissions([delivered_ms, proven_ms], exchange.start_ms, ratio_per_ms);
        }
        cost * self.ideal.on_board_ms / self.ideal.pass_interval_ms / self.delivered_ms.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn equal_sum_over_sampled_submissions() {
        let ideal = IdealWaits::new(1000.0, 7, 5);
        for seed in 0..8 {
            let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
            let create_exchange = |index: u32| {
                let satellite = if index < 40 { random.random_range(0..7) } else { (index % 7) as u16 };
                // The last exchanges are simultaneous, so no later submission adds to the cost.
                let start_ms = (index * 1000 + random.random_range(0..1000)).min(40_000);
                Exchange { satellite, antenna: 0, start_ms, end_ms: start_ms + 1, crosslink: None, sign: 1 }
            };
            let exchanges: Vec<Exchange> = (0..47).map(create_exchange).collect();
            let mut expected = [0.0; 2];
            for submit_ms in 0..40_000 {
                let coming = exchanges.iter().filter(|exchange| exchange.end_ms > submit_ms);
                let proof_ms = coming.clone().unique_by(|exchange| exchange.satellite).nth(4).unwrap().start_ms;
                expected[0] += compute_wait_cost(f64::from(proof_ms - submit_ms) / ideal.proof_ms) / 1000.0;
                for uplink in
                    coming.filter(|exchange| exchange.end_ms > proof_ms).unique_by(|exchange| exchange.satellite)
                {
                    expected[1] +=
                        compute_wait_cost(f64::from(uplink.start_ms - submit_ms) / ideal.on_board_ms) / 7000.0;
                }
            }
            let mut cost = WaitCost::new(ideal, 5, &[true; 7], 0.0);
            cost.votes = exchanges.clone();
            let actual = [cost.sweep_votes(5), cost.deliver_proofs(&exchanges)];
            assert!(
                (0..2).all(|index| (actual[index] / expected[index] - 1.0).abs() < 0.01),
                "{actual:?}, {expected:?}"
            );
        }
    }
}
