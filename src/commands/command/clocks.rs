//! `orbital command clocks`: the offsets of the satellites' clocks.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, ensure};
use orbital_client::NodeState;
use orbital_protocol::NodeId;
use std::fmt::Write;

#[derive(serde::Serialize)]
struct ClockOffset {
    satellite: NodeId,
    center: NodeId,
    offset_ms: i64,
    /// Unless the satellite is responsive, the offset is that of an earlier pass.
    state: NodeState,
}

pub async fn print_clock_offsets(session: &ClientSession) -> anyhow::Result<()> {
    let head = session.client.get_session().get_head();
    let fetch_status = async |&center: &NodeId| {
        let result = tokio::time::timeout(session.get_timeout(), session.client.get_gateway_status(center)).await;
        (center, result.context("timeout").and_then(|result| Ok(result?)))
    };
    let centers = Vec::from_iter(head.state.registry.list_active_centers());
    let results = futures::future::join_all(centers.iter().map(fetch_status)).await;
    let plan = tokio::time::timeout(session.get_timeout(), session.client.get_contact_plan()).await;
    let plan = plan.ok().and_then(Result::ok).unwrap_or_default();
    let health = session.client.get_fleet_health(&plan, session.get_time()?).await;
    let mut offsets = Vec::new();
    let mut answer_count = 0;
    for (center, result) in results {
        match result {
            Ok(status) => {
                let create_offset = |(satellite, offset_ms)| ClockOffset {
                    satellite,
                    center,
                    offset_ms,
                    state: health.get_node(satellite).state,
                };
                offsets.extend(status.satellite_clock_offsets_ms.into_iter().map(create_offset));
                answer_count += 1;
            }
            Err(error) => eprintln!("warning: gateway {center} did not answer: {error:#}"),
        }
    }
    ensure!(answer_count > 0, "no gateway answered");
    offsets.sort_by_key(|offset| (offset.satellite, offset.center));
    let mut text = "satellite  center  ahead by".to_owned();
    for ClockOffset { satellite, center, offset_ms, state } in &offsets {
        write!(text, "\n{:>9}  {:>6}  {:+.1} s", satellite.0, center.0, *offset_ms as f64 / 1000.0)?;
        if *state != NodeState::Responsive {
            write!(text, "  (outdated: the satellite is {state})")?;
        }
    }
    session.print_result(&offsets, text)
}
