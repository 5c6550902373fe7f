//! The objective of the search: how many satellites cannot vote within a target wait, for each submission time.
//!
//! An [`Exchange`] covers the submissions from one target wait before its start until its end. A command is late if more
//! satellites are uncovered than the quorum can spare. Booking a pass therefore changes one range of one array, at a
//! cost that depends on neither the size of the fleet nor the length of the plan.

use crate::search::Exchange;
use std::ops::Range;

const MINUTE_MS: u32 = 60_000;
const LANE_COUNT: usize = 32;
/// The strength of an exchange is roughly proportional to the negative logarithm of its probability of failure.
const DIRECT_STRENGTH: i8 = 3;
const RELAYED_STRENGTH: i8 = 2;
const MAX_WAIT_MS: u32 = 48 * 3_600_000;

/// One term of the objective. The *load* of a submission time is the sum of the satellites' risks of not voting.
#[derive(Clone, Copy, Debug)]
pub(super) struct Criterion {
    /// The load of a satellite with no exchange, one relayed, one direct, and two.
    satellite_loads: [i16; 4],
    /// A submission with a greater load is late.
    late_load: i16,
    /// The target wait is the least at which no more than this share of the submissions is late.
    late_share: f64,
    /// The cost is the square of the load above this value, up to `max_slope`, and linear from there.
    free_load: i16,
    max_slope: i16,
    /// Makes the cost of one lost exchange independent of the size of the fleet.
    scale: f64,
    /// The resolution of submission times.
    cell_ms: u32,
}

impl Criterion {
    /// The load counts the satellites without an exchange.
    pub fn create_as_planned(satellite_count: usize, quorum: usize) -> Self {
        let unit = get_load_unit(satellite_count);
        let spare_count = (satellite_count - quorum) as f64;
        let width = (spare_count + 1.0).sqrt();
        Self {
            satellite_loads: [unit as i16, 0, 0, 0],
            late_load: (unit * spare_count) as i16,
            late_share: 0.05,
            free_load: (unit * (spare_count + 1.0 - width).max(0.0)) as i16,
            max_slope: (unit * width * 3.0) as i16,
            scale: 2.0 / (unit * unit * width),
            cell_ms: MINUTE_MS,
        }
    }

    /// The quorum has a margin for the misses and dead satellites that coincide with an outage. The cells are coarse,
    /// because each station adds a case.
    pub fn create_with_lost_station(satellite_count: usize, quorum: usize) -> Self {
        let criterion = Self::create_as_planned(satellite_count, quorum + (satellite_count - quorum) * 3 / 10);
        Self { late_share: 0.07, cell_ms: 4 * MINUTE_MS, scale: 4.0 * criterion.scale, ..criterion }
    }

    /// The load is the logarithm of the Chernoff bound on the probability that fewer than `quorum` votes arrive.
    pub fn create_with_misses(satellite_count: usize, quorum: usize, miss_probability: f64) -> Self {
        let unit = get_load_unit(satellite_count);
        let late_count = (satellite_count - quorum) as f64 + 1.0;
        // A Poisson variable with this mean reaches `late_count` with a probability of about 2%.
        let tolerated_mean = (late_count.sqrt() - 1.0).powi(2).max(0.05);
        let base = late_count / tolerated_mean;
        let compute_load = |risk: f64| (unit * (risk * (base - 1.0)).ln_1p() / base.ln()).round() as i16;
        let relayed_risk = miss_probability * (2.0 - miss_probability);
        let late_load = unit * tolerated_mean * (base - 1.0) / base.ln();
        let width = 2.0 * unit / base.ln();
        Self {
            satellite_loads: [1.0, relayed_risk, miss_probability, relayed_risk * miss_probability].map(compute_load),
            late_load: late_load as i16,
            late_share: 0.7,
            free_load: (late_load - width).max(0.0) as i16,
            max_slope: (width * 3.0) as i16,
            scale: 2.0 / (unit * width),
            cell_ms: MINUTE_MS,
        }
    }

    #[inline(always)]
    fn compute_cell_cost(&self, load: i16) -> i32 {
        let excess = load.saturating_sub(self.free_load).max(0);
        i32::from(excess).wrapping_mul(i32::from(excess.min(self.max_slope)))
    }
}

/// Returns the load of an uncovered satellite, such that the load of the whole fleet fits 16 bits.
fn get_load_unit(satellite_count: usize) -> f64 {
    (i16::MAX as usize / satellite_count).min(256) as f64
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct LoadChunk([i16; LANE_COUNT]);

#[derive(Clone, Copy)]
#[repr(align(32))]
struct StrengthChunk([i8; LANE_COUNT]);

/// The loads of one criterion, in one or more cases. These share a target wait, so the worst case has most of the cost.
pub(super) struct Coverage {
    criterion: Criterion,
    weight: f64,
    target_wait_ms: u32,
    cell_count: usize,
    cases: Vec<StationCase>,
}

/// The loads with all stations, or without one.
struct StationCase {
    lost_antenna: Option<u16>,
    loads: Vec<LoadChunk>,
    /// Per satellite and cell, the total strength of the exchanges that cover it.
    strengths: Vec<StrengthChunk>,
}

impl Coverage {
    /// Each of `lost_antennas` is a case. Call [`Self::calibrate_target`] before any other method.
    pub fn new(
        criterion: Criterion,
        weight: f64,
        lost_antennas: &[Option<u16>],
        satellite_count: usize,
        last_submit_ms: u32,
    ) -> Self {
        let cell_count = (last_submit_ms / criterion.cell_ms) as usize + 1;
        let chunk_count = cell_count.div_ceil(LANE_COUNT);
        let create_case = |&lost_antenna| StationCase {
            lost_antenna,
            loads: vec![LoadChunk([0; LANE_COUNT]); chunk_count],
            strengths: vec![StrengthChunk([0; LANE_COUNT]); chunk_count * satellite_count],
        };
        Self {
            criterion,
            weight,
            target_wait_ms: 0,
            cell_count,
            cases: lost_antennas.iter().map(create_case).collect(),
        }
    }

    /// Replaces all exchanges, and bisects for the target wait that they just fail to meet.
    pub fn calibrate_target(&mut self, exchanges: &[Exchange]) {
        let mut low_ms = 0;
        let mut high_ms = MAX_WAIT_MS;
        while high_ms - low_ms > MINUTE_MS / 8 {
            let middle_ms = low_ms.midpoint(high_ms);
            self.rebuild_loads(exchanges, middle_ms);
            let late_count = self.list_loads().filter(|&load| load > self.criterion.late_load).count();
            if late_count as f64 > self.criterion.late_share * (self.cell_count * self.cases.len()) as f64 {
                low_ms = middle_ms;
            } else {
                high_ms = middle_ms;
            }
        }
        self.rebuild_loads(exchanges, low_ms);
    }

    fn rebuild_loads(&mut self, exchanges: &[Exchange], target_wait_ms: u32) {
        self.target_wait_ms = target_wait_ms;
        for case in &mut self.cases {
            let satellite_count = (case.strengths.len() / case.loads.len()) as i16;
            case.loads.fill(LoadChunk([self.criterion.satellite_loads[0] * satellite_count; LANE_COUNT]));
            case.strengths.fill(StrengthChunk([0; LANE_COUNT]));
        }
        self.apply_exchanges(exchanges);
    }

    fn list_loads(&self) -> impl Iterator<Item = i16> {
        self.cases.iter().flat_map(|case| case.loads.iter().flat_map(|chunk| chunk.0).take(self.cell_count))
    }

    /// Returns the change of the cost.
    pub fn apply_exchanges(&mut self, exchanges: &[Exchange]) -> f64 {
        update_loads::<false>(self, exchanges) as f64 * self.criterion.scale * self.weight
    }

    pub fn revert_exchanges(&mut self, exchanges: &[Exchange]) {
        update_loads::<true>(self, exchanges);
    }

    #[inline(always)]
    fn get_covered_cells(&self, exchange: &Exchange) -> Range<usize> {
        let get_cell = |time_ms: u32| (time_ms.div_ceil(self.criterion.cell_ms) as usize).min(self.cell_count);
        get_cell(exchange.start_ms.saturating_sub(self.target_wait_ms))..get_cell(exchange.end_ms)
    }
}

/// The lane loop has no branch and no overflow check, so that it compiles to vector instructions.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn update_loads<const IS_REVERT: bool>(coverage: &mut Coverage, exchanges: &[Exchange]) -> i64 {
    let criterion = coverage.criterion;
    let [uncovered, relayed, direct, double] = criterion.satellite_loads;
    let get_satellite_load = |strength: i16| {
        let select_load = |is_selected: bool, load: i16| i16::from(is_selected).wrapping_neg() & load;
        select_load(strength == 0, uncovered)
            | select_load(strength == i16::from(RELAYED_STRENGTH), relayed)
            | select_load(strength == i16::from(DIRECT_STRENGTH), direct)
            | select_load(strength >> 2 == 1, double)
    };
    let mut total_change = 0;
    for exchange in exchanges {
        let cells = coverage.get_covered_cells(exchange);
        let strength = if exchange.crosslink.is_some() { RELAYED_STRENGTH } else { DIRECT_STRENGTH };
        let step = i16::from(strength * if IS_REVERT { -exchange.sign } else { exchange.sign });
        let chunks = cells.start / LANE_COUNT..cells.end.div_ceil(LANE_COUNT);
        for case in coverage.cases.iter_mut().filter(|case| case.lost_antenna != Some(exchange.antenna)) {
            let row = &mut case.strengths[usize::from(exchange.satellite) * case.loads.len()..];
            let mut offset = ((cells.start % LANE_COUNT) as u16).wrapping_neg();
            let length = cells.len() as u16;
            let mut change = 0_i32;
            for (loads, strengths) in case.loads[chunks.clone()].iter_mut().zip(&mut row[chunks.clone()]) {
                let mut new_loads = *loads;
                let mut new_strengths = *strengths;
                for lane in 0..LANE_COUNT {
                    let is_covered = offset.wrapping_add(lane as u16) < length;
                    let old_strength = i16::from(new_strengths.0[lane]);
                    let new_strength = old_strength.wrapping_add(if is_covered { step } else { 0 });
                    let old_load = new_loads.0[lane];
                    let new_load = old_load
                        .wrapping_sub(get_satellite_load(old_strength))
                        .wrapping_add(get_satellite_load(new_strength));
                    new_strengths.0[lane] = new_strength as i8;
                    new_loads.0[lane] = new_load;
                    if !IS_REVERT {
                        change = change.wrapping_add(
                            criterion.compute_cell_cost(new_load).wrapping_sub(criterion.compute_cell_cost(old_load)),
                        );
                    }
                }
                *loads = new_loads;
                *strengths = new_strengths;
                offset = offset.wrapping_add(LANE_COUNT as u16);
            }
            total_change += i64::from(change);
        }
    }
    total_change
}
