//! An order with all that is shown beside it: its decoded packet, its report and its forecast.

use crate::commands::client_session::ClientSession;
use anyhow::Context;
use orbital_client::{AwaitedEvent, ClientError, CommandProgress, CommandReport, CommandStatus, Explanation};
use orbital_contact_plan::FleetPlan;
use orbital_history::Conflicts;
use orbital_orders::{AttachmentSummary, Decoding};
use orbital_protocol::{CommandAction, CommandClass, CommandOrder, MissionTime};
use serde_json::{Value, json};
use std::time::Duration;

/// Bounds the delay of a command without a forecast while no gateway answers.
const PLAN_TIMEOUT: Duration = Duration::from_secs(2);

const MAX_PRINTED_CONFLICT_COUNT: usize = 8;

pub struct CommandView<'a> {
    pub order: &'a CommandOrder,
    pub class: CommandClass,
    /// `None` in a dry run.
    pub report: Option<&'a CommandReport>,
    pub decoded: Option<Decoding>,
    pub progress: CommandProgress,
    /// `None` in a dry run.
    pub status: Option<CommandStatus>,
    /// `None` in a dry run.
    pub explanation: Option<Explanation>,
    /// `None` until [`Self::add_review`].
    pub conflicts: Option<Conflicts>,
    pub attachments: Option<Vec<AttachmentSummary>>,
}

impl<'a> CommandView<'a> {
    pub async fn from_drafts(session: &ClientSession, orders: &'a [CommandOrder]) -> anyhow::Result<Vec<Self>> {
        for order in orders {
            session.client.check_own_limits(order)?;
            session.client.check_new_order(session.center, order).await?;
        }
        let orders = Vec::from_iter(orders);
        session.client.announce_orders(session.center, &orders, true).await?;
        let now = session.get_time()?;
        let mut views = Self::decode_orders(session, &orders).await;
        add_forecasts(session, &mut views, async |plan| {
            let plan = session.client.select_forecast_plan(plan, &orders, &[], now);
            session.client.forecast_orders(session.center, &orders, &plan, now).await
        })
        .await;
        Self::add_review(session, &mut views).await?;
        Ok(views)
    }

    pub async fn from_reports(session: &ClientSession, reports: &'a [CommandReport]) -> anyhow::Result<Vec<Self>> {
        let mut views = Self::decode_reports(session, reports).await?;
        let now = session.get_time()?;
        let reports = Vec::from_iter(reports);
        if reports.iter().any(|report| report.expects_forecast()) {
            add_forecasts(session, &mut views, async |plan| {
                let plan = session.client.select_forecast_plan(plan, &[], &reports, now);
                session.client.forecast_commands(&reports, &plan, now).await
            })
            .await;
        } else if reports.iter().any(|report| report.depends_on_gateways(now))
            && let Ok(Ok(plan)) = tokio::time::timeout(PLAN_TIMEOUT, session.client.get_fleet_plan()).await
        {
            let results = session.client.inspect_deliveries(&reports, &plan.select_expected_passes(now), now).await;
            views.iter_mut().zip(results).for_each(|(view, progress)| view.progress = progress);
        }
        for (view, report) in views.iter_mut().zip(reports) {
            view.explain_report(session, report, now);
        }
        Ok(views)
    }

    /// Adds the conflicts, and the summaries of the logged attachments.
    pub async fn add_review(session: &ClientSession, views: &mut [Self]) -> anyhow::Result<()> {
        let now = session.get_time()?;
        let can_conflict =
            |view: &Self| view.report.map_or(view.class == CommandClass::Hazardous, |report| report.can_conflict(now));
        let orders = Vec::from_iter(views.iter().filter(|view| can_conflict(view)).map(|view| view.order));
        let mut results = session.client.find_conflicts(session.center, &orders, now).await.into_iter();
        for view in views {
            view.conflicts = if can_conflict(view) { results.next() } else { Some(Conflicts::default()) };
            view.attachments = Some(super::attachments::summarize_attachments(session, view.order).await);
        }
        Ok(())
    }

    /// Returns a line for each conflict, which starts with a line break and `indentation`.
    pub fn format_conflicts(&self, utc: orbital_config::UtcScale, indentation: &str) -> String {
        let Some(conflicts) = &self.conflicts else { return String::new() };
        let mut text = String::new();
        for other in conflicts.details.iter().take(MAX_PRINTED_CONFLICT_COUNT) {
            let author = other.author.as_deref().map_or("no author".into(), orbital_protocol::escape_text);
            let [start, end] = [other.start_time, other.start_deadline].map(|time| utc.format_time(time));
            text += &format!(
                "\n{indentation}CONFLICT   {} by {author}, {}, can start from {start} to {end}",
                other.id, other.stage
            );
        }
        let omitted_count = conflicts.details.len().saturating_sub(MAX_PRINTED_CONFLICT_COUNT);
        if omitted_count > 0 {
            text += &format!("\n{indentation}           and {omitted_count} more, which --json lists");
        }
        if conflicts.may_have_more_conflicts {
            text += &format!("\n{indentation}conflicts  there may be some that are not listed");
        }
        text
    }

    fn explain_report(&mut self, session: &ClientSession, report: &CommandReport, now: MissionTime) {
        let status = session.client.derive_status(report, &self.progress, now);
        self.progress.restrict_forecast(&status);
        self.status = Some(status);
        self.explanation = Some(session.client.explain_command(report, self.progress, now));
    }

    /// Does what [`Self::from_reports`] does, without forecasts.
    pub async fn decode_reports(session: &ClientSession, reports: &'a [CommandReport]) -> anyhow::Result<Vec<Self>> {
        let orders = Vec::from_iter(reports.iter().map(|report| &report.command.order));
        let mut views = Self::decode_orders(session, &orders).await;
        let now = session.get_time()?;
        for (view, report) in views.iter_mut().zip(reports) {
            view.class = report.class;
            view.report = Some(report);
            view.explain_report(session, report, now);
        }
        Ok(views)
    }

    pub async fn decode_orders(session: &ClientSession, orders: &[&'a CommandOrder]) -> Vec<Self> {
        let dictionaries = session.load_dictionaries(orders).await;
        let head = session.client.get_session().get_head();
        let create_view = |&order: &&'a CommandOrder| Self {
            order,
            class: head.state.registry.hazard_table.classify_action(&order.action),
            report: None,
            decoded: dictionaries.decode_order(&head.state.registry, order),
            progress: CommandProgress::default(),
            status: None,
            explanation: None,
            conflicts: None,
            attachments: None,
        };
        orders.iter().map(create_view).collect()
    }

    pub fn to_json(&self) -> Value {
        let create_draft = || json!({"class": self.class, "command": {"order": self.order, "signatures": []}});
        let mut value = self.report.map_or_else(create_draft, |report| json!(report));
        value["decoded"] = json!(self.decoded);
        value["pending_countersigners"] = json!(self.report.map(CommandReport::list_pending_countersigners));
        value["forecast"] = json!(self.progress.forecast);
        value["miss_probability"] = json!(self.progress.miss_probability);
        value["image_sent_bytes"] = json!(self.progress.image_sent_bytes);
        value["explanation"] = json!(self.explanation);
        value["cancellation_request"] = json!(self.report.and_then(CommandReport::find_open_cancellation));
        if let Some(Value::Object(fields)) = self.conflicts.as_ref().map(|conflicts| json!(conflicts)) {
            value["attachments"] = json!(self.attachments.as_deref().unwrap_or_default());
            fields.into_iter().for_each(|(name, field)| value[name] = field);
        }
        value
    }

    pub fn format_action(&self) -> String {
        crate::commands::order_text::format_action(self.order, self.decoded.as_ref())
    }

    pub fn awaits_image_upload(&self) -> bool {
        self.explanation.as_ref().is_some_and(|explanation| explanation.awaited == Some(AwaitedEvent::ImageUpload))
    }

    pub fn format_image_progress(&self) -> Option<String> {
        let CommandAction::SoftwareLoad { image } = self.order.action else { return None };
        let sent_bytes = self.progress.image_sent_bytes?;
        let percent = (100 * u64::from(sent_bytes)).checked_div(image.size.into())?;
        Some(format!("{sent_bytes} of {} bytes sent ({percent}%)", image.size))
    }
}

/// A forecast is advice, so its absence is only a warning.
async fn add_forecasts(
    session: &ClientSession,
    views: &mut [CommandView<'_>],
    compute_progress: impl AsyncFnOnce(&FleetPlan) -> Result<Vec<CommandProgress>, ClientError>,
) {
    let forecasts = async {
        let plan = session.client.get_fleet_plan().await?;
        anyhow::Ok(compute_progress(&plan).await?)
    };
    let result = tokio::time::timeout(session.get_timeout(), forecasts).await.context("no gateway answered");
    match result.flatten() {
        Ok(results) => views.iter_mut().zip(results).for_each(|(view, progress)| view.progress = progress),
        Err(error) => eprintln!("warning: no forecast: {error:#}"),
    }
}
