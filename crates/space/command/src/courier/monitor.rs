//! What a gateway can tell about each satellite's chain from the reports that it holds.

use super::Courier;
use super::report_store::ReportStore;
use crate::HOUR_MS;
use orbital_protocol::*;

/// A defect is reported for this long after the last link or head that shows it.
const DEFECT_PERIOD_MS: u64 = 7 * 24 * HOUR_MS;

impl Courier {
    /// Returns the state of each chain as of the last maintenance, at most 10 minutes ago.
    pub fn get_chain_statuses(&self, now: MissionTime) -> &[ChainStatus] {
        self.outcomes.chain_statuses.get_or_init(|| {
            let stores = self.outcomes.reports.iter().filter(|(id, _)| !id.is_key_replaced);
            stores.filter_map(|(id, store)| compute_status(now, id.satellite, store)).collect()
        })
    }
}

fn compute_status(now: MissionTime, satellite: NodeId, store: &ReportStore) -> Option<ChainStatus> {
    let claims = store.get_claims();
    let newest = store.get_newest_claim()?;
    let links = store.get_reports().values().filter_map(|held| Some((held.point?, held.received_at)));
    let points = links.chain(claims.iter().map(|claim| (claim.point, claim.received_at)));
    let points = points.map(|(point, received_at)| ChainPoint { time: received_at, ..point });
    let report = check_chain(points, MissionTime(now.0.saturating_sub(DEFECT_PERIOD_MS))..=MissionTime::MAX);
    // Links that the satellite has proven root-final are not missing, even if this gateway never saw them.
    let count_missing_links = |gap: &ChainGap| {
        let claims = claims.iter().filter(|claim| claim.point.incarnation == gap.incarnation);
        let final_count = claims.map(|claim| claim.final_count).max().unwrap_or(0);
        gap.last_sequence.saturating_add(1).saturating_sub(gap.first_sequence.max(final_count))
    };
    let is_disk_loss = |period: &&UnprovenPeriod| period.cause == UnprovenCause::NewIncarnation;
    Some(ChainStatus {
        satellite,
        missing_link_count: report.gaps.iter().map(count_missing_links).fold(0, u64::saturating_add),
        branch_count: report.branches.len() as u64,
        lost_disk_count: report.unproven_periods.iter().filter(is_disk_loss).count() as u64,
        unproven_link_count: newest.point.link_count.saturating_sub(newest.final_count),
        last_heard_at: newest.received_at,
        clock_offset_ms: store.logged_head.map(|received| received.get_clock_offset_ms()),
    })
}
