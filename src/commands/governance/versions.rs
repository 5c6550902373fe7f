//! `orbital governance versions`, and the check that every satellite can follow an operation.

use crate::commands::client_session::ClientSession;
use anyhow::ensure;
use orbital_client::{CommandScope, UnreadLog};
use orbital_history::SatelliteVersion;
use orbital_protocol::{MissionTime, NodeId, Registry, RootState};
use serde_json::json;

/// The first read of the logs covers this period. A gateway logs a statement of a satellite in each pass.
const FIRST_LOOKBACK_MS: u64 = 6 * 3_600_000;
const LOOKBACK_GROWTH_FACTOR: u64 = 8;

/// Reads the logs from as far back as it takes to find every satellite. Also warns of each log that could not be read.
async fn read_versions(session: &ClientSession, state: &RootState) -> Vec<(NodeId, Option<SatelliteVersion>)> {
    let now = session.get_time().unwrap_or_default();
    let mut lookback_ms = FIRST_LOOKBACK_MS;
    loop {
        let start_time = MissionTime(now.0.saturating_sub(lookback_ms));
        let follower =
            session.client.follow_selected_commands(CommandScope::LoggedSince(start_time)).look_up_selectively();
        let unread_logs = follower.read_logs(session.get_timeout()).await;
        let mut versions = Vec::new();
        for member in state.registry.committee.list_satellites() {
            versions.push((member.id, follower.find_version(member.id).await));
        }
        if !follower.has_skipped_entries() || versions.iter().all(|(_, version)| version.is_some()) {
            for UnreadLog { log, reason, .. } in unread_logs {
                eprintln!("warning: {log} was not read, and may hold newer statements of satellites: {reason}");
            }
            return versions;
        }
        lookback_ms = lookback_ms.saturating_mul(LOOKBACK_GROWTH_FACTOR);
    }
}

fn format_version(version: Option<SatelliteVersion>) -> String {
    version.map_or("unknown".to_owned(), |known| known.version.to_string())
}

pub async fn print_versions(session: &ClientSession) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    let mut lines = vec!["satellite  version  as of".to_owned()];
    for (satellite, version) in read_versions(session, &session.client.get_session().get_head().state).await {
        let time = version.map(|known| known.time);
        rows.push(json!({"satellite": satellite, "version": version.map(|known| known.version), "time_ms": time}));
        let time_text = time.map(|time| session.utc.format_time(time)).unwrap_or_default();
        lines.push(format!("{:>9}  {:>7}  {time_text}", satellite.0, format_version(version)));
    }
    session.print_result(&rows, lines.join("\n"))
}

/// Fails if the change from `before` to `after` raises the format, and a satellite has not shown that it knows the new one.
pub async fn check_versions(session: &ClientSession, before: &RootState, after: &RootState) -> anyhow::Result<()> {
    let format = after.registry.get_format();
    if before.registry.get_format() == format {
        return Ok(());
    }
    let min_version = format.get_min_software_version();
    let mut versions = read_versions(session, after).await;
    versions.retain(|(_, version)| version.is_none_or(|known| known.version < min_version));
    let names =
        versions.iter().map(|(satellite, version)| format!("satellite {satellite}: {}", format_version(*version)));
    ensure!(
        versions.is_empty(),
        "format {format} needs software version {min_version} on every satellite ({}); upgrade or retire each, and wait for its next ground pass",
        Vec::from_iter(names).join(", ")
    );
    Ok(())
}

/// Warns of each satellite that is launched from `before` to `after`, if an operation that is pending on `head` raises the format.
pub fn warn_of_launches(head: &Registry, before: &Registry, after: &Registry) {
    let format = before.get_format();
    let launched = after.list_satellites().into_iter().filter(|satellite| !before.has_satellite(*satellite));
    for satellite in launched.filter(|_| format > head.get_format()) {
        eprintln!(
            "warning: format {format} is pending, in which satellite {satellite} takes no command unless it has software version {}",
            format.get_min_software_version()
        );
    }
}
