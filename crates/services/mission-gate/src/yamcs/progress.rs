//! The progress of a command as attributes of its entry. Yamcs shows `NAME_Status`, `NAME_Time` and `NAME_Message` as one
//! acknowledgment, and `CommandComplete` as the command's result.

use super::api::LOGGED_ACKNOWLEDGMENT;
use orbital_client::{CommandReport, CommandStage, CommandStatus};
use orbital_config::UtcScale;
use orbital_protocol::{CommandClass, DeliveryEvent, EntryStatus, MissionTime, OutcomeKind};

const COMPLETION: &str = "CommandComplete";

#[derive(Clone, Debug, PartialEq, Eq)]
struct Acknowledgment {
    name: &'static str,
    status: &'static str,
    /// `None` if the ledger does not have it. The time of the report stands in.
    time: Option<MissionTime>,
    message: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Progress {
    fields: Vec<(&'static str, String)>,
    acknowledgments: Vec<Acknowledgment>,
}

impl Progress {
    pub fn create_queued() -> Self {
        let mut progress = Self { fields: vec![("Orbital_Stage", "queued".to_owned())], ..Self::default() };
        progress.add_acknowledgment(LOGGED_ACKNOWLEDGMENT, "PENDING", None, None);
        progress
    }

    pub fn create_failure(reason: &str) -> Self {
        let mut progress = Self { fields: vec![("Orbital_Stage", "failed".to_owned())], ..Self::default() };
        progress.add_acknowledgment(LOGGED_ACKNOWLEDGMENT, "NOK", None, Some(reason.to_owned()));
        progress.add_acknowledgment(COMPLETION, "NOK", None, Some(reason.to_owned()));
        progress
    }

    /// With `is_final`, it completes the command.
    pub fn from_report(report: &CommandReport, status: &CommandStatus, explanation: String, is_final: bool) -> Self {
        let stage = status.stage;
        let mut progress = Self::default();
        progress.fields.extend([("Orbital_Command", report.id.to_string()), ("Orbital_Stage", stage.to_string())]);
        progress.fields.push(("Orbital_Explanation", explanation.clone()));
        let outcome = report.get_terminal_outcome();
        let is_success = outcome.is_some_and(OutcomeKind::is_success);
        let find_outcome_time = |is_selected: &dyn Fn(OutcomeKind) -> bool| {
            report.outcomes.iter().filter(|outcome| is_selected(outcome.kind)).map(|outcome| outcome.time).min()
        };
        let accepted_at =
            find_outcome_time(&|kind| !kind.is_terminal() || kind.is_success() || kind == OutcomeKind::Failed);
        let uplinks =
            report.deliveries.iter().filter(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }));
        let uplinked_at = uplinks.map(|delivery| delivery.time).min();
        let is_uplinked = accepted_at.or(uplinked_at).is_some();
        let is_released = is_uplinked || stage == CommandStage::AwaitingUplink;
        let mut steps = vec![(LOGGED_ACKNOWLEDGMENT, true, Some(report.logged_at))];
        if report.class == CommandClass::Hazardous || !report.is_authorized {
            let is_approved = is_released || report.is_authorized;
            steps.push(("Orbital_Approved", is_approved, None));
            steps.push((
                "Orbital_RootFinal",
                is_released || (is_approved && report.status == EntryStatus::RootFinal),
                None,
            ));
        }
        steps.extend([
            ("Orbital_Uplinked", is_uplinked, uplinked_at),
            ("Orbital_Accepted", accepted_at.is_some(), accepted_at),
        ]);
        for (name, is_reached, time) in steps {
            // A step of a command that may have run is unknown, and has not failed.
            let unreached_status = if !is_final {
                "PENDING"
            } else if status.may_have_run {
                "TIMEOUT"
            } else {
                "CANCELLED"
            };
            progress.add_acknowledgment(name, if is_reached { "OK" } else { unreached_status }, time, None);
        }
        if is_final {
            let time = find_outcome_time(&|kind| Some(kind) == outcome);
            let message = format!("{stage}. {explanation}").trim_end().to_owned();
            progress.add_acknowledgment(COMPLETION, if is_success { "OK" } else { "NOK" }, time, Some(message));
        }
        progress
    }

    fn add_acknowledgment(
        &mut self,
        name: &'static str,
        status: &'static str,
        time: Option<MissionTime>,
        message: Option<String>,
    ) {
        self.acknowledgments.push(Acknowledgment { name, status, time, message });
    }

    pub fn is_complete(&self) -> bool {
        self.acknowledgments.iter().any(|acknowledgment| acknowledgment.name == COMPLETION)
    }

    /// Lists the attributes that differ from `written`. A reader that waits for the last one has all others.
    pub fn list_changes(&self, written: &Self, utc: UtcScale, now: MissionTime) -> Vec<(String, String)> {
        let fields = self.fields.iter().filter(|field| !written.fields.contains(field));
        let mut attributes = Vec::from_iter(fields.map(|(name, text)| ((*name).to_owned(), text.clone())));
        for Acknowledgment { name, status, time, message } in
            self.acknowledgments.iter().filter(|acknowledgment| !written.acknowledgments.contains(acknowledgment))
        {
            attributes.extend(message.clone().map(|message| (format!("{name}_Message"), message)));
            attributes.push((format!("{name}_Time"), utc.format_time(time.unwrap_or(now))));
            attributes.push((format!("{name}_Status"), (*status).to_owned()));
        }
        attributes
    }
}
