//! What can still run after the cancellation of one command: the rest of its group, and of a campaign that has its identifier.

use crate::commands::client_session::ClientSession;
use anyhow::ensure;
use orbital_client::CommandReport;
use orbital_protocol::CommandId;
use serde_json::{Value, json};

pub struct RemainingCommands {
    id: CommandId,
    open_ids: Vec<CommandId>,
    warnings: Vec<String>,
    /// The identifier may have meant its campaign, of which a command may still run.
    has_open_campaign: bool,
}

impl RemainingCommands {
    /// With `is_single`, the campaign of `report` is not read.
    pub async fn fetch_commands(
        session: &ClientSession,
        report: &CommandReport,
        is_single: bool,
    ) -> anyhow::Result<Self> {
        let (id, now) = (report.id, session.get_time()?);
        let warnings = [report.describe_open_members(now), report.describe_replaced_member()];
        let warnings = warnings.into_iter().flatten().collect();
        let mut remaining = Self { id, open_ids: report.list_open_members(now), warnings, has_open_campaign: false };
        if is_single || report.command.order.get_final_campaign_link().is_none_or(|link| link.command_count == 1) {
            return Ok(remaining);
        }
        let is_open = |other: &CommandReport| {
            other.id != id
                && other.was_approved()
                && other.get_terminal_outcome().is_none()
                && other.find_effective_cancellation().is_none()
                && now <= other.command.order.get_start_deadline()
        };
        let state = match session.client.get_campaign_reports(session.center, id).await {
            Ok(reports) if !reports.iter().any(is_open) => return Ok(remaining),
            Ok(reports) => {
                let ids = Vec::from_iter(reports.iter().filter(|other| is_open(other)).map(|other| other.id));
                remaining.open_ids.extend(&ids);
                format!("{} of whose other commands can still run", ids.len())
            }
            Err(error) => format!("whose other commands could not be read ({error})"),
        };
        remaining.has_open_campaign = true;
        remaining.warnings.push(format!(
            "The identifier is also that of a campaign, {state}. To cancel those, run `orbital campaign cancel {id}`."
        ));
        Ok(remaining)
    }

    pub fn print_warnings(&self) {
        self.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    }

    /// Prints the result of the cancellation with `open_commands`. Fails if `cancelled` could be taken for the whole campaign.
    pub fn print_result(&self, session: &ClientSession, mut result: Value, text: String) -> anyhow::Result<()> {
        result["open_commands"] = json!(self.open_ids);
        session.print_result(&result, text)?;
        self.print_warnings();
        ensure!(
            !self.has_open_campaign || result["result"] != "cancelled",
            "only the last command of campaign {} is cancelled; pass --single if that is intended",
            self.id
        );
        Ok(())
    }
}
