//! The status of a command with prerequisites.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::{OutcomeKind::*, *};

#[test]
fn stop_every_later_stage_once_first_has_failed() {
    for (kind, expected) in [
        (Executed, "2 awaiting-uplink, 1 executed"),
        (Failed, "1 failed, 2 predecessor-stopped"),
        (Cancelled, "1 cancelled, 2 predecessor-stopped"),
    ] {
        let mut ledger = Ledger::new();
        let mut orders = Vec::<CommandOrder>::new();
        for (satellite, index) in [SATELLITE, NodeId(1), NodeId(2)].into_iter().zip(0..) {
            let mut order = CommandOrder { satellite, ..ledger.create_order(BURN_APID) };
            let previous = orders.last().map(CommandOrder::compute_id);
            let link = CampaignLink { name: "rollout".into(), index, command_count: 3, previous };
            order.extensions.campaign = Some(Box::new(link));
            if let Some((earlier, command)) = orders.last().zip(previous) {
                order.set_prerequisites(&[Prerequisite { satellite: earlier.satellite, command }]);
            }
            ledger.log_order(HOME, &order, &[OPERATOR, APPROVER]);
            orders.push(order);
        }
        ledger.finalize_logs();
        let ids = Vec::from_iter(orders.iter().map(CommandOrder::compute_id));
        assert_eq!(
            ledger.fill_catalog(CommandCatalog::default()).list_dependent_commands(ids[0], ledger.now),
            ids[1..]
        );

        ledger.log_outcome(&orders[0], kind);
        let campaigns =
            ledger.fill_catalog(CommandCatalog::default()).list_campaigns(&ledger.head.state, &[], ledger.now);
        assert_eq!(campaigns[0].status_counts.to_string(), expected);
    }
}
