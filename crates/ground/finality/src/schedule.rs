//! Which sizes to anchor, and when.
//!
//! The choice is a function of the committed log, so validators sign the same sizes without a leader. Every anchor has
//! a *cut*, a mission time on a grid. It covers the hazardous commands older than `cut - anchor_delay_ms`, all entries
//! older than `cut` minus the *alignment window*, and none from `cut` on. Between those bounds it takes the size with the most trailing zero bits, which needs the fewest proof hashes.
//!
//! Entry times never decrease, so they stand still after clocks that were ahead are corrected. Each cut therefore has a
//! counterpart on the local clock, at which a validator signs if the log has not reached the cut.

use orbital_merkle::SourceError;
use orbital_protocol::{FleetFormat, LogView, MissionTime, Registry};
use std::ops::Range;

/// In a large fleet the alignment window is `anchor_interval_ms` divided by this number. Every satellite receives every anchor's
/// hashes, and this saves two thirds of them (`journal/pass-bytes.md`).
const ALIGNMENT_DIVISOR: u64 = 4;

pub(crate) fn get_alignment_window_ms(registry: &Registry) -> u64 {
    let parameters = &registry.parameters;
    // Validators of format 3 must choose the same sizes as those of earlier releases.
    let is_wide = registry.committee.is_large() && registry.get_format() >= FleetFormat::V4;
    parameters.anchor_delay_ms.max(if is_wide { parameters.anchor_interval_ms / ALIGNMENT_DIVISOR } else { 0 })
}

/// Returns the first cut on a grid of `period_ms` that is more than `delay_ms` after `time`.
pub(crate) fn compute_cut(time: MissionTime, period_ms: u64, delay_ms: u64) -> MissionTime {
    round_down(time.add_ms(delay_ms), period_ms).add_ms(period_ms)
}

pub(crate) fn round_down(time: MissionTime, period_ms: u64) -> MissionTime {
    MissionTime(time.0 - time.0 % period_ms)
}

/// Returns the size to anchor for `cut`, given the indexes of the entries that have no anchor yet. `find_last_hazardous` returns
/// the last hazardous command below an index.
pub(crate) fn select_size(
    view: &dyn LogView,
    unanchored: Range<u64>,
    cut: MissionTime,
    registry: &Registry,
    find_last_hazardous: impl Fn(u64) -> Option<u64>,
) -> Result<u64, SourceError> {
    let find_index =
        |start, age_ms| find_first_index_at(view, start..unanchored.end, MissionTime(cut.0.saturating_sub(age_ms)));
    let window_start = find_index(unanchored.start, get_alignment_window_ms(registry))?;
    let delay_start = find_index(window_start, registry.parameters.anchor_delay_ms)?;
    let minimum = find_last_hazardous(delay_start).map_or(0, |index| index + 1).max(window_start);
    Ok(select_aligned_size(minimum, find_index(delay_start, 0)?))
}

fn find_first_index_at(view: &dyn LogView, mut indexes: Range<u64>, time: MissionTime) -> Result<u64, SourceError> {
    while !indexes.is_empty() {
        let middle = indexes.start.midpoint(indexes.end);
        if view.read_time(middle)? < time {
            indexes.start = middle + 1;
        } else {
            indexes.end = middle;
        }
    }
    Ok(indexes.start)
}

/// Returns the number in `minimum..=maximum` with the most trailing zero bits.
pub(crate) fn select_aligned_size(minimum: u64, maximum: u64) -> u64 {
    let Some(below_minimum) = minimum.checked_sub(1) else { return 0 };
    let shift = (below_minimum ^ maximum).ilog2();
    maximum >> shift << shift
}

#[cfg(test)]
mod tests {
    #[test]
    fn select_size_with_most_trailing_zeros() {
        for minimum in 0..130u64 {
            for maximum in minimum..130 {
                let expected = (minimum..=maximum).max_by_key(|size| size.trailing_zeros()).unwrap();
                assert_eq!(super::select_aligned_size(minimum, maximum), expected, "{minimum}..={maximum}");
            }
        }
    }
}
