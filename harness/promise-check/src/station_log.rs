//! What the link emulator's stations have booked, as `docs/stations.md` describes it.

use crate::record::read_json_lines;
use orbital_contact_plan::{ContactPlan, Pass};
use serde::Deserialize;
use std::path::Path;

/// What one request has changed.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct ScheduleUpdate {
    pub cancelled: Vec<Pass>,
    pub booked: Vec<Pass>,
}

/// The first update books the plan of genesis. Without a planner service, there is no other.
pub fn read_schedule_updates(cluster_directory: &Path) -> anyhow::Result<Vec<ScheduleUpdate>> {
    let plan = ContactPlan::parse(&orbital_config::read_text(&cluster_directory.join("plan.ionrc"))?)?;
    let mut updates = vec![ScheduleUpdate { cancelled: Vec::new(), booked: plan.list_passes() }];
    let path = cluster_directory.join("emulator/data/bookings.jsonl");
    if path.exists() {
        updates.extend(read_json_lines(&path)?);
    }
    Ok(updates)
}
