//! The options that `optimize`, `baseline` and `expedite` share.

use orbital_planner::BookingRules;
use orbital_protocol::{FinalityMode, MIN_ENDORSER_COUNT, MissionTime, NodeId};
use std::collections::BTreeSet;

#[derive(clap::Args)]
pub struct RuleArguments {
    /// The least time between the starts of two passes of a satellite's radio.
    #[arg(long, default_value_t = BookingRules::default().min_interval_ms / 1000)]
    min_interval_s: u64,
    /// The greatest time between a satellite's ground passes, unless it has a greater one in the baseline.
    #[arg(long, default_value_t = BookingRules::default().max_interval_ms / 1000)]
    max_interval_s: u64,
    #[command(flatten)]
    slew: SlewArgument,
}

#[derive(clap::Args)]
pub struct SlewArgument {
    /// The time that an antenna or a radio needs between two passes.
    #[arg(long, default_value_t = BookingRules::default().slew_ms / 1000)]
    slew_s: u64,
}

#[derive(clap::Args)]
pub struct ModelArguments {
    /// The share of booked passes that do not occur [default: 0.05, or for a logged command the observed share].
    #[arg(long, value_parser = parse_probability)]
    pub miss_probability: Option<f64>,
    /// The fleet's mode: with `witness` a command needs one sweep, and with `two-phase` two [default: that of a new fleet].
    #[arg(long, conflicts_with_all = ["witness_votes", "two_phases"])]
    finality: Option<FinalityMode>,
    /// Means `--finality witness`. Scripts of earlier releases pass it.
    #[arg(long, hide = true, conflicts_with = "two_phases")]
    witness_votes: bool,
    /// Means `--finality two-phase`. Scripts of earlier releases pass it.
    #[arg(long, hide = true)]
    two_phases: bool,
    /// Has no effect. Scripts of earlier releases pass it.
    #[arg(long = "running-fleet", hide = true)]
    _running_fleet: bool,
    /// `off` means `--finality two-phase`. Scripts of earlier releases pass it.
    #[arg(long, hide = true)]
    fast_quorum: Option<String>,
}

impl ModelArguments {
    /// A new fleet has two phases unless it has a WAN, and `nodes` has enough centers to endorse.
    pub fn has_witness_votes(&self, nodes: &BTreeSet<NodeId>, has_wan: bool) -> bool {
        let can_endorse = has_wan && nodes.iter().filter(|node| node.is_center()).count() >= MIN_ENDORSER_COUNT;
        let has_two_phases = self.two_phases || self.fast_quorum.as_deref() == Some("off");
        let default = (can_endorse && !has_two_phases).then_some(FinalityMode::FOR_NEW_FLEETS);
        self.witness_votes || self.finality.or(default).is_some_and(|mode| mode != FinalityMode::TwoPhase)
    }
}

impl RuleArguments {
    pub fn to_rules(&self) -> BookingRules {
        BookingRules {
            slew_ms: self.slew.get_slew_ms(),
            min_interval_ms: self.min_interval_s.saturating_mul(1000),
            max_interval_ms: self.max_interval_s.saturating_mul(1000),
        }
    }
}

impl SlewArgument {
    pub fn get_slew_ms(&self) -> u64 {
        self.slew_s.saturating_mul(1000)
    }
}

pub fn parse_probability(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| (0.0..1.0).contains(value))
        .ok_or("expected at least 0 and less than 1, as in 0.05")
}

pub fn parse_mission_seconds(text: &str) -> Result<MissionTime, &'static str> {
    let time_s = text.parse().ok().filter(|time_s| (0.0..1e12).contains(time_s));
    time_s.map(MissionTime::from_fractional_seconds).ok_or("expected seconds from the plan's epoch, 0 or more")
}
