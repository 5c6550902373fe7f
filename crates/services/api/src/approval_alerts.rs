//! The hazardous commands that await approval, and whether the approver must be paged.

use orbital_client::{CommandProgress, CommandReport};
use orbital_protocol::{CommandId, CommandOrder, MissionTime, NodeId, RootState};
use serde::Serialize;

/// An approval is due at least this long before the command's execution time.
const MIN_LEAD_MS: u64 = 12 * 3_600_000;
/// It is due earlier if the command needs more than this fraction of the remaining time to get on board.
const TRANSIT_DIVISOR: u64 = 2;

#[derive(Debug, Serialize)]
pub(crate) struct AwaitedApproval {
    pub id: CommandId,
    pub satellite: NodeId,
    /// Whether a further wait delays the command, or puts its execution time at risk.
    pub is_due: bool,
}

impl AwaitedApproval {
    pub fn from_report(
        report: &CommandReport,
        progress: &CommandProgress,
        state: &RootState,
        now: MissionTime,
    ) -> Option<Self> {
        report.check_approvability(state, now).ok()?;
        let order = &report.command.order;
        let arrival = progress.hypothetical_forecast.and_then(|forecast| forecast.uplinked.late);
        Some(Self { id: report.id, satellite: order.satellite, is_due: is_approval_due(order, arrival, now) })
    }
}

/// `arrival` is a late estimate of when the command would be on board if it were approved `now`.
fn is_approval_due(order: &CommandOrder, arrival: Option<MissionTime>, now: MissionTime) -> bool {
    let transit_ms = arrival.map_or(0, |arrival| arrival.get_ms_since(now));
    let remaining_ms = order.execute_at.unwrap_or(order.not_before).get_ms_since(now);
    remaining_ms < MIN_LEAD_MS.max(transit_ms.saturating_mul(TRANSIT_DIVISOR))
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::BURN_APID;

    #[test]
    fn report_approval_as_due_while_it_can_still_be_in_time() {
        let create_time = |hour: u64| MissionTime(hour * 3_600_000);
        let untimed = TestFleet::create_order(NodeId(1), BURN_APID, 0);
        let timed = CommandOrder { execute_at: Some(create_time(30)), ..untimed.clone() };
        let postdated = CommandOrder { not_before: create_time(30), ..untimed.clone() };
        assert!(is_approval_due(&untimed, None, MissionTime::ZERO));
        for order in [timed, postdated] {
            for (hour, transit_h, expected) in [(0, 2, false), (17, 2, false), (19, 2, true), (0, 16, true)] {
                let is_due = is_approval_due(&order, Some(create_time(hour + transit_h)), create_time(hour));
                assert_eq!(is_due, expected, "hour {hour}, transit {transit_h} h");
            }
        }
    }
}
