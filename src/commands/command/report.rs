//! The text form of a command's report and forecast.

use super::CommandView;
use crate::commands::client_session::ClientSession;
use crate::commands::entry_text::format_delivery_event;
use crate::commands::history_file::{format_signers, format_variant};
use orbital_client::{
    AwaitedEvent, CommandProgress, CommandReport, CommandStage, Estimate, ForecastState, WindowWarning,
};
use orbital_config::UtcScale;
use orbital_history::CommandRequest;
use orbital_orders::Decoding;
use orbital_protocol::*;
use std::fmt::Write;

pub struct OrderFormat {
    pub utc: UtcScale,
    now: MissionTime,
}

impl OrderFormat {
    pub fn new(session: &ClientSession) -> anyhow::Result<Self> {
        Ok(Self { utc: session.utc, now: session.get_time()? })
    }

    fn format_time(&self, time: MissionTime) -> String {
        self.utc.format_time_from(time, self.now)
    }

    pub fn format_forecast_time(&self, time: Option<MissionTime>) -> String {
        time.map_or("not within a week".into(), |time| self.format_time(self.utc.round_to_second(time)))
    }

    pub fn format_forecast(
        &self,
        progress: CommandProgress,
        class: CommandClass,
        stage: CommandStage,
    ) -> Option<String> {
        let format_estimate = |label, Estimate { expected, late }, is_reached| match expected {
            _ if is_reached => format!("{label} reached"),
            None => format!("{label} not within a week"),
            Some(_) => format!(
                "{label} {}; late case {}",
                self.format_forecast_time(expected),
                self.format_forecast_time(late)
            ),
        };
        if !stage.is_under_way() {
            return None;
        }
        let forecast = progress.forecast?;
        let mut lines = Vec::new();
        let is_root_final = !matches!(stage, CommandStage::AwaitingApproval | CommandStage::AwaitingRoot);
        let is_accepted = matches!(stage, CommandStage::Reported(_));
        if class == CommandClass::Hazardous {
            lines.push(format_estimate("root-final", forecast.root_final, is_root_final));
        }
        lines.push(format_estimate("at the target", forecast.uplinked, is_accepted));
        if forecast.executed != forecast.uplinked || is_accepted {
            lines.push(format_estimate("runs", forecast.executed, false));
        }
        lines.push(format!("{}% likely to start in time", (100.0 * forecast.on_time_probability).floor()));
        let approval = if stage == CommandStage::AwaitingApproval { "it has all signatures now, and " } else { "" };
        lines.extend(
            progress.miss_probability.map(|share| format!("if {approval}{:.0}% of passes are missed", 100.0 * share)),
        );
        let limit = match progress.preemption_time {
            Some(time) => format!("the start time of another command of its group, {}", self.format_time(time)),
            None => "its validity window or tolerance".into(),
        };
        let warning = match forecast.warning {
            None => String::new(),
            Some(WindowWarning::MayMissWindow) => format!(
                "\nWARNING: if passes are missed, the command, its image or its predecessor arrives after {limit}, and it does not run."
            ),
            Some(WindowWarning::ExpectedToMissWindow) => format!(
                "\nWARNING: the command, its image or its predecessor is expected to arrive after {limit}, and it then does not run."
            ),
        };
        Some(format!("  forecast   {}{warning}", lines.join("\n             ")))
    }

    /// Returns a line for each signed field, except the target and the links to other commands.
    pub fn format_order(&self, view: &CommandView<'_>) -> String {
        let order = view.order;
        let mut fields = vec![("action", view.format_action())];
        let OrderExtensions { owner, reason, needs_approver, .. } = &order.extensions;
        if let Some(Decoding::Decoded(command)) = &view.decoded {
            fields.extend(command.description.iter().map(|description| ("purpose", escape_text(description))));
        }
        if let CommandAction::Packet { bytes } = &order.action {
            fields.push(("packet", hex::encode(bytes)));
        }
        fields.push(("reason", reason.as_deref().map_or("none given".into(), quote_text)));
        match (view.report.map(CommandReport::find_author), owner) {
            (Some(Some(author)), _) => fields.push(("author", escape_text(&author.name))),
            (Some(None), Some(owner)) => fields.push(("owner", format!("principal {owner}, WHO HAS NOT SIGNED"))),
            _ => {}
        }
        fields.push((
            "window",
            format!("{} to {}", self.utc.format_time(order.not_before), self.format_time(order.not_after)),
        ));
        if let Some(time) = order.execute_at {
            let deadline = self.utc.format_time(order.get_start_deadline());
            fields.push(("execute at", format!("{}, at the latest {deadline}", self.format_time(time))));
        }
        for (index, Attachment { name, content }) in order.list_attachments().iter().enumerate() {
            let summary = view.attachments.as_ref().and_then(|summaries| summaries.get(index));
            let text = summary.map_or_else(|| quote_text(name), |summary| summary.text.clone());
            fields.push(("attachment", format!("{text}; SHA-256 {}", content.digest)));
        }
        fields.extend(crate::commands::order_text::format_group_link(order).map(|link| ("condition", link)));
        if *needs_approver && view.class == CommandClass::Routine {
            fields.push(("needs", "an operator and a different approver".into()));
        }
        fields.into_iter().map(|(label, value)| format!("\n  {label:<10} {value}")).collect()
    }

    pub fn format_view(&self, view: &CommandView<'_>) -> anyhow::Result<String> {
        let order = view.order;
        let class = format_variant(view.class);
        let mut text = view.report.map_or(format!("dry run: nothing was logged\n  class      {class}"), |report| {
            let obstacle = if view.awaits_image_upload() { ", but no gateway has its image" } else { "" };
            format!("{}{obstacle}\n  command    {} ({class})", report.stage, report.id)
        });
        write!(
            text,
            "\n  target     satellite {}, incarnation {}{}",
            order.satellite,
            order.incarnation,
            self.format_order(view)
        )?;
        if let Some(predecessor) = order.predecessor {
            write!(text, "\n  after      {predecessor}")?;
        }
        for required in order.list_prerequisites() {
            write!(text, "\n  requires   the success of {} on satellite {}", required.command, required.satellite)?;
        }
        if let Some(CampaignLink { name, index, command_count, .. }) = order.extensions.campaign.as_deref() {
            write!(text, "\n  campaign   {}, command {} of {command_count}", quote_text(name), u32::from(*index) + 1)?;
        }
        view.report.map_or(Ok(()), |report| self.write_events(&mut text, report))?;
        text += &view.format_conflicts(self.utc, "  ");
        text.extend(view.format_image_progress().map(|progress| format!("\n  image      {progress}")));
        let stage = view
            .report
            .filter(|report| report.is_authorized)
            .map_or(CommandStage::AwaitingApproval, CommandReport::get_copy_stage);
        text.extend(self.format_forecast(view.progress, view.class, stage).map(|forecast| format!("\n{forecast}")));
        if let Some((report, explanation)) = view.report.zip(view.explanation.as_ref()) {
            if explanation.forecast_state == ForecastState::Unknown {
                text += "\n  forecast   unknown";
            }
            write!(text, "\n{}", explanation.text)?;
            write_instructions(&mut text, report, explanation.awaited)?;
        }
        Ok(text)
    }

    fn write_events(&self, text: &mut String, report: &CommandReport) -> anyhow::Result<()> {
        write!(text, "\n  signed by  {}", format_signers(&report.signers, report.logged_at, self.utc))?;
        for signer in report.list_pending_countersigners() {
            write!(
                text,
                "\n             {} has countersigned, which is not reported as on board",
                escape_text(&signer.name)
            )?;
        }
        for keys in &report.generated_keys {
            write!(
                text,
                "\n  next key   {}; register it with `orbital governance draft FILE rekey-satellite {}`",
                keys.ed25519, report.id
            )?;
        }
        write!(text, "\n  entry      {}, index {}, {}", report.location.log, report.location.index, report.status)?;
        if let Some(location) = report.claimed_location {
            write!(
                text,
                "\n             the satellite's copy; the command was not found in {}, index {}",
                location.log, location.index
            )?;
        }
        for (label, requests) in [("cancel", &report.cancellations), ("confirm", &report.confirmations)] {
            for CommandRequest { id, stage, is_authorized, signers, issued_at, .. } in requests {
                let authority = if *is_authorized { "" } else { ", without the signatures that it needs" };
                let signers = format_signers(signers, *issued_at, self.utc);
                let issued_at = self.format_time(*issued_at);
                write!(text, "\n  {label:<9}  requested by {signers} at {issued_at}{authority}: {stage} ({id})")?;
            }
        }
        for other in report.group.iter().flat_map(|group| &group.orders).filter(|other| other.get_id() != report.id) {
            let role = match (other.role, other.choice) {
                (GroupRole::Selection, Some(choice)) => format!("selection of {choice:.12}"),
                (GroupRole::Selection, None) => "selection of none".into(),
                (role, _) => format_variant(role),
            };
            write!(text, "\n  group      {role}: {} ({})", other.request.stage, other.get_id())?;
        }
        for delivery in &report.deliveries {
            write!(
                text,
                "\n  gateway    {} at {}",
                format_delivery_event(delivery.event),
                self.format_time(delivery.time)
            )?;
        }
        for outcome in &report.outcomes {
            write!(
                text,
                "\n  satellite  {} at {}",
                CommandStage::Reported(outcome.kind),
                self.format_time(outcome.time)
            )?;
        }
        for outcome in &report.replaced_key_outcomes {
            let stage = CommandStage::Reported(outcome.kind);
            write!(
                text,
                "\n  unproven   {stage} at {}, signed with a key that had been replaced",
                self.format_time(outcome.time)
            )?;
        }
        Ok(())
    }
}

fn write_instructions(text: &mut String, report: &CommandReport, awaited: Option<AwaitedEvent>) -> anyhow::Result<()> {
    let id = report.id;
    match awaited {
        Some(AwaitedEvent::Approval) if report.command.order.extensions.campaign.is_some() => write!(
            text,
            "\nA second operator must approve its campaign; `orbital campaign list` shows the identifier."
        )?,
        Some(AwaitedEvent::Approval) if report.command.signatures.is_empty() => {
            write!(text, "\nIts owner must run: orbital command approve {id}")?
        }
        Some(AwaitedEvent::Approval) => write!(text, "\nA second operator must run: orbital command approve {id}")?,
        Some(AwaitedEvent::Confirmation) => write!(
            text,
            "\nIf telemetry shows that it did not run, and nobody has cancelled it at any center, run: orbital command confirm {id}"
        )?,
        Some(AwaitedEvent::Selection) => {
            write!(text, "\nTo let it run, two people must run: orbital command select {id}")?
        }
        Some(AwaitedEvent::ImageUpload) => write!(text, "\nTo resume the load, run: orbital command upload FILE")?,
        _ => {}
    }
    for center in &report.unread_centers {
        write!(text, "\nWARNING: center {center} did not answer, and may have logged more about this command.")?;
    }
    if !report.is_registry_history_complete {
        write!(text, "\nWARNING: a governance operation was not found, so former keys and names may be missing.")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecast_root_finality_only_until_it_is_reached() {
        let estimate = Estimate { expected: Some(MissionTime(120_000)), late: None };
        let forecast = orbital_client::Forecast {
            on_time_probability: 1.0,
            root_final: estimate,
            uplinked: estimate,
            executed: estimate,
            warning: None,
            awaited: None,
        };
        let progress = CommandProgress { forecast: Some(forecast), ..Default::default() };
        let format = OrderFormat { utc: UtcScale::new(0), now: MissionTime(0) };
        let format_stage = |stage| format.format_forecast(progress, CommandClass::Hazardous, stage).unwrap();
        assert!(format_stage(CommandStage::AwaitingRoot).contains("root-final 1970-01-01T00:02:00Z (in 2 min)"));
        assert!(format_stage(CommandStage::Uplinked).contains("root-final reached"));
    }
}
