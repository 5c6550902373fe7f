//! The inputs and outputs of [`Planner`](super::Planner).

use crate::BookingRules;
use orbital_contact_plan::{ContactPlan, NodePeriod, Pass};
use orbital_forecast::LinkReports;
use orbital_protocol::{MissionTime, NodeId, Registry, VoteProgress};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannerOptions {
    /// The least and the greatest interval apply only to renewals.
    pub rules: BookingRules,
    /// No pass is booked or cancelled later than this before its start.
    pub lead_ms: u64,
    /// Renewals keep the plan this far ahead, if the opportunities reach that far.
    pub horizon_ms: u64,
    /// The passes per day, beside the budget, for commands that risk their deadline.
    pub urgent_passes_per_day: usize,
    /// Books a crosslink only if the plan change reaches both satellites first. `false` leaves crosslinks to renewals.
    pub rebooks_crosslinks: bool,
    /// The effort of one search, in moves per pass that it may change.
    pub moves_per_pass: u32,
}

impl Default for PlannerOptions {
    fn default() -> Self {
        Self {
            rules: BookingRules::default(),
            lead_ms: 15 * 60_000,
            horizon_ms: 72 * 3_600_000,
            urgent_passes_per_day: 48,
            rebooks_crosslinks: true,
            moves_per_pass: 300,
        }
    }
}

/// A logged hazardous command or cancellation that its target has not accepted yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenCommand {
    pub center: NodeId,
    pub target: NodeId,
    pub logged_at: MissionTime,
    /// When it must be on board. For a cancellation, that is when the cancelled command would run.
    pub deadline: MissionTime,
    /// The gateway's account of its votes. Set `is_final` if it needs none.
    pub progress: VoteProgress,
}

/// All that the planner knows at `now`.
#[derive(Clone, Copy, Debug)]
pub struct PlannerInput<'a> {
    pub now: MissionTime,
    pub registry: &'a Registry,
    /// The plan in force. It must hold every accepted change of earlier decisions.
    pub plan: &'a ContactPlan,
    /// The schedule whose pass counts are the budget, usually the base plan. After its end, its mean rates continue.
    pub budget: &'a ContactPlan,
    /// The bookable passes, from the newest elements.
    pub opportunities: &'a ContactPlan,
    pub reports: &'a LinkReports,
    /// The periods in which operators have declared a node unavailable.
    pub outages: &'a [NodePeriod],
    pub commands: &'a [OpenCommand],
    /// The sweeps that a command logged now needs: 1 with witness votes, and 2 without them or while an endorser is away.
    pub phase_count: usize,
    /// Never cancelled: passes that an operator has booked, or whose cancellation a station has refused.
    pub pinned: &'a [Pass],
    /// Never booked: passes that an operator has cancelled, or that a station has refused.
    pub excluded: &'a [Pass],
    /// The passes that any instance has booked for [`BookingReason::Deadline`], each with the time of its booking.
    pub urgent_bookings: &'a [(Pass, MissionTime)],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BookingAction {
    Cancel,
    Book,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BookingReason {
    /// The plan is extended to the horizon.
    Renewal,
    /// New elements have shifted or removed the pass.
    Prediction,
    /// One of its nodes is declared unavailable or found to be down.
    Outage,
    /// It tests whether a node that is down has returned.
    Probe,
    /// The change shortens the wait, within the budget.
    Rebooking,
    /// A command risks its deadline.
    Deadline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct BookingChange {
    pub action: BookingAction,
    #[serde(flatten)]
    pub pass: Pass,
    pub reason: BookingReason,
}

impl BookingChange {
    /// The driver must store such a change for [`PlannerInput::urgent_bookings`].
    pub fn is_urgent_booking(&self) -> bool {
        (self.action, self.reason) == (BookingAction::Book, BookingReason::Deadline)
    }
}

/// The driver asks the stations for `changes`, removes those that they refuse, and logs [`Self::apply_changes`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct Decision {
    /// Cancellations come first, because a booking may need the radio that one frees.
    pub changes: Vec<BookingChange>,
}

impl Decision {
    pub fn list_passes(&self, action: BookingAction) -> impl Iterator<Item = Pass> {
        self.changes.iter().filter(move |change| change.action == action).map(|change| change.pass)
    }

    /// Returns `plan` after the changes.
    pub fn apply_changes(&self, plan: &ContactPlan, opportunities: &ContactPlan) -> ContactPlan {
        let cancelled = plan.select_passes(self.list_passes(BookingAction::Cancel));
        let find_contacts = |pass: Pass| {
            let simultaneous = opportunities.get_contacts_from(pass.start).iter();
            simultaneous
                .take_while(move |contact| contact.start == pass.start)
                .filter(move |contact| Pass::from(*contact) == pass)
        };
        let booked = ContactPlan::new(self.list_passes(BookingAction::Book).flat_map(find_contacts).copied());
        plan.subtract_plan(&cancelled).merge_plan(&booked)
    }
}
