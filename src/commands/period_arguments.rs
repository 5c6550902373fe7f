//! The options --from and --to.

use super::client_session::ClientSession;
use anyhow::ensure;
use orbital_client::UnreadLog;
use orbital_config::UtcScale;
use orbital_history::{HistoryGap, HistoryProof, HistoryQuery};
use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::{MissionTime, NodeId, UnprovenCause};
use std::ops::RangeInclusive;

#[derive(clap::Args)]
pub struct PeriodArguments {
    /// The start of the period: RFC 3339, a duration ago as in -7d, or mission seconds [default: the mission's start;
    /// for a proof, the first link of the satellite's outcome chain].
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    from: Option<TimeArgument>,
    /// The end of the period, inclusive [default: none; for a proof, the satellite's newest root-final statement].
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    to: Option<TimeArgument>,
}

impl PeriodArguments {
    pub fn resolve_period(&self, utc: UtcScale, now: MissionTime) -> anyhow::Result<RangeInclusive<MissionTime>> {
        let resolve_time = |time: TimeArgument| time.resolve_time(utc, now).map_err(anyhow::Error::msg);
        let from = self.from.map_or(Ok(MissionTime::ZERO), resolve_time)?;
        let to = self.to.map_or(Ok(MissionTime::MAX), resolve_time)?;
        ensure!(from <= to, "--from is {}, which is after --to, {}", utc.format_time(from), utc.format_time(to));
        Ok(from..=to)
    }

    /// A start before the mission's asks for all that can be proven. That excludes the time before the chain's first link,
    /// unless the satellite signed that on a current disk.
    pub async fn prove_history(
        &self,
        session: &ClientSession,
        satellite: NodeId,
    ) -> anyhow::Result<(HistoryQuery, HistoryProof, Vec<UnreadLog>)> {
        let now = session.get_time()?;
        let query = self.create_query(satellite, session.utc, now)?;
        let (mut proof, mut unread_logs) = session.client.prove_history(query).await?;
        let precedes_chain =
            |gap: &HistoryGap| matches!(gap, HistoryGap::UnprovenPeriod { cause: UnprovenCause::BeforeFirstPoint, .. });
        if self.from.is_some_and(|time| time.precedes_mission(session.utc, now))
            && proof.summary.gaps.iter().any(precedes_chain)
        {
            (proof, unread_logs) = session.client.prove_history(HistoryQuery { from: None, ..query }).await?;
        }
        Ok((query, proof, unread_logs))
    }

    pub fn create_query(&self, satellite: NodeId, utc: UtcScale, now: MissionTime) -> anyhow::Result<HistoryQuery> {
        let (from, to) = self.resolve_period(utc, now)?.into_inner();
        Ok(HistoryQuery { satellite, from: self.from.map(|_| from), to: self.to.map(|_| to) })
    }
}
