//! What the cost of a schedule depends on.

use super::{CommandModel, LinkModel};
use std::ops::Range;

/// [`IdealWaits::usual_proof_s`] over the ideal sweep without crosslinks, and its growth with their share of the passes. A relayed
/// exchange is shorter than a ground pass, and fails twice as often.
const USUAL_PROOF_RATIO: f32 = 0.985;
const USUAL_PROOF_RATIO_PER_CROSSLINK_SHARE: f32 = 0.3;
/// The same for [`IdealWaits::long_leg_sweep_count`]. Crosslinks reach a target between its ground passes.
const LONG_LEG_SWEEP_COUNT: f32 = 1.0;
const LONG_LEG_SWEEP_COUNT_PER_CROSSLINK_SHARE: f32 = -0.45;
/// With many stations, a leg is long sooner: once its target has had this many ground opportunities.
const LONG_LEG_OPPORTUNITY_COUNT: f32 = 8.0;
const MIN_LONG_LEG_SWEEP_COUNT: f32 = 0.5;

/// The waits of a schedule whose passes are evenly spaced and serve the satellites in turn.
#[derive(Clone, Copy, Debug)]
pub(in crate::machine) struct IdealWaits {
    pub pass_interval_s: f32,
    /// One sweep.
    pub proof_s: f32,
    /// A sweep that is this long is worth about a pass more.
    pub usual_proof_s: f32,
    /// A second leg is long once it lasts this many sweeps.
    pub long_leg_sweep_count: f32,
    /// The longest wait until a command is on board.
    pub on_board_s: f32,
}

impl IdealWaits {
    pub fn new(
        pass_interval_ms: f64,
        satellite_count: usize,
        quorum_size: usize,
        crosslink_share: f64,
        opportunity_interval_ms: f64,
    ) -> Self {
        let pass_interval_s = (pass_interval_ms / 1000.0) as f32;
        let proof_s = pass_interval_s * quorum_size as f32;
        let opportunity_sweep_count = LONG_LEG_OPPORTUNITY_COUNT * (opportunity_interval_ms / 1000.0) as f32 / proof_s;
        Self {
            pass_interval_s,
            proof_s,
            usual_proof_s: proof_s
                * (USUAL_PROOF_RATIO + USUAL_PROOF_RATIO_PER_CROSSLINK_SHARE * crosslink_share as f32),
            long_leg_sweep_count: (LONG_LEG_SWEEP_COUNT
                + LONG_LEG_SWEEP_COUNT_PER_CROSSLINK_SHARE * crosslink_share as f32)
                .min(opportunity_sweep_count.max(MIN_LONG_LEG_SWEEP_COUNT)),
            on_board_s: proof_s + pass_interval_s * satellite_count as f32,
        }
    }
}

/// Which terms the cost has, beside the risk of missed deadlines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Terms {
    Waits,
    /// The votes that come too late, which lead a search to a deadline that no single pass can meet.
    LateVotes,
    None,
}

/// Open commands that are as far in their voting.
pub(in crate::machine) struct VoteGroup {
    /// Per satellite, whether it has voted in the current sweep.
    pub has_voted: Vec<bool>,
    pub missing_count: usize,
    /// Whether another sweep follows the current one.
    pub has_next_sweep: bool,
    /// When an ideal schedule would have had the proof of the oldest.
    pub ideal_proof_s: f32,
    /// The sweeps from a submission to its proof.
    pub phase_count: usize,
}

/// All that the cost depends on, beside the schedule. Times are seconds from the start of the search's period.
pub(in crate::machine) struct CostModel {
    pub terms: Terms,
    pub ideal: IdealWaits,
    pub now_s: f32,
    pub quorum_size: usize,
    /// Per satellite.
    pub is_voter: Vec<bool>,
    pub miss_probability: f64,
    /// The times of the possible submissions, from the first one on at intervals of `grid_step_s`.
    pub grid_times_s: Range<f32>,
    pub grid_step_s: f32,
    /// A later search replaces a missed pass, unless it is among this many last ones of its sweep.
    pub irreplaceable_count: usize,
    pub groups: Vec<VoteGroup>,
    pub commands: Vec<CommandModel>,
    pub links: LinkModel,
}
