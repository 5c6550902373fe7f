//! The state of the planner service, and declared outages, as text.

use orbital_contact_plan::{NodeNames, NodePeriod, ServiceState, ServiceStatus, UtcScale};
use orbital_protocol::escape_text;

pub(super) fn format_service(status: &ServiceStatus) -> String {
    let mut lines = vec![match status.get_active_instance() {
        Some(active) => {
            format!(
                "Planner service: {} is active, with {} on standby.",
                escape_text(&active.instance),
                status.instances.len() - 1
            )
        }
        None if status.state == ServiceState::Unused => "The fleet has no planner service.".to_owned(),
        None => "WARNING: the planner service is down, and the fleet flies its last plan.".to_owned(),
    }];
    for heartbeat in &status.instances {
        let report = &heartbeat.report;
        let endpoint_errors =
            report.endpoint_errors.iter().map(|(schedule, cause)| format!("schedule {schedule}: {cause}"));
        for error in report.input_error.iter().chain(&report.cycle_error).cloned().chain(endpoint_errors) {
            lines.push(escape_text(&format!("WARNING: {}: {error}", heartbeat.instance)));
        }
    }
    lines.join("\n")
}

pub(super) fn format_outage(
    &NodePeriod { node, start, end }: &NodePeriod,
    is_maintenance: bool,
    names: &NodeNames,
    utc: UtcScale,
) -> String {
    let node = super::health::format_node_name(names, node);
    let kind = if is_maintenance { "maintenance" } else { "outage" };
    format!("{kind} of {node} from {} to {}", utc.format_time(start), utc.format_time(end))
}
