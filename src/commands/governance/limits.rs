//! The options that limit a principal.

use crate::commands::{client_session::ClientSession, input::parse_satellite};
use anyhow::ensure;
use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::*;

#[derive(clap::Args)]
pub struct LimitArguments {
    /// The only satellites that it may command, as in 1,2,7.
    #[arg(long, value_delimiter = ',', value_parser = parse_satellite)]
    satellites: Option<Vec<NodeId>>,
    /// The only class of commands that it may sign: routine or hazardous.
    #[arg(long, value_parser = |text: &str| serde_json::from_value::<CommandClass>(text.into()))]
    class: Option<CommandClass>,
    /// When its authority ends, in RFC 3339 or as in +90d. It signs no command that could start later.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    expires: Option<TimeArgument>,
}

impl LimitArguments {
    pub fn is_empty(&self) -> bool {
        self.satellites.is_none() && self.class.is_none() && self.expires.is_none()
    }

    pub fn create_action(
        &self,
        session: &ClientSession,
        registry: &Registry,
        id: PrincipalId,
    ) -> anyhow::Result<GovernanceAction> {
        for satellite in self.satellites.iter().flatten() {
            ensure!(registry.has_satellite(*satellite), CommandError::UnknownSatellite(*satellite));
        }
        let now = session.get_time()?;
        let expires_at =
            self.expires.map(|time| time.resolve_time(session.utc, now)).transpose().map_err(anyhow::Error::msg)?;
        if let Some(time) = expires_at {
            ensure!(
                time > now,
                "--expires is {}, which has passed; revoke the principal instead",
                session.utc.format_time(time)
            );
        }
        let satellites = self.satellites.clone().map(FromIterator::from_iter);
        Ok(GovernanceAction::SetPrincipalLimits {
            id,
            limits: PrincipalLimits { satellites, class: self.class, expires_at },
        })
    }
}
