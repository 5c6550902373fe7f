//! What an ordered port takes from the status of a command.

use orbital_client::{CommandReport, CommandStage, EntryLocation};
use orbital_protocol::{CommandId, CommandOrder, Hash, MissionTime, NodeId, OutcomeKind, RootState};

/// After the last start time of a command without an approval, its port waits this much mission time for a gateway's or the
/// target's entries about it.
const EXPIRY_DELAY_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It can still start, or a member of its group that only an unread center has.
    Open,
    /// It is not expected to start any more, and a later read may show how it has ended.
    Unknown,
    /// It starts no more, and may have succeeded. Only the outcome of a successor will show that.
    Ended,
    Succeeded,
    /// It never succeeds, so none of its successors has run or will.
    Unsuccessful,
    /// The same, and only its predecessor has kept it from running.
    Blocked,
}

impl Progress {
    pub fn is_stopped(self) -> bool {
        matches!(self, Self::Unsuccessful | Self::Blocked)
    }

    pub fn from_report(report: &CommandReport, state: &RootState, now: MissionTime) -> Self {
        let order = &report.command.order;
        let status = report.derive_status(state, &Default::default(), now);
        let is_obsolete = report.is_for_earlier_incarnation(state);
        let has_never_run =
            (status.is_terminal || is_obsolete) && !status.may_have_run && report.unread_centers.is_empty();
        let is_stopped = has_never_run || status.successor_obstacle.is_some_and(|obstacle| obstacle.is_final);
        let is_just_expired = status.stage == CommandStage::WindowEnded
            && report.outcomes.is_empty()
            && now <= order.get_start_deadline().add_ms(EXPIRY_DELAY_MS);
        let started_member = report.group.as_ref().and_then(|group| group.find_started_member());
        match report.get_terminal_outcome() {
            Some(kind) if kind.is_success() => Self::Succeeded,
            Some(OutcomeKind::PredecessorFailed) => Self::Blocked,
            Some(OutcomeKind::Replaced) if started_member.is_none() && has_unread_decision(report) => Self::Open,
            _ if (is_stopped && !is_just_expired) || started_member.is_some() => Self::Unsuccessful,
            Some(_) => Self::Ended,
            None if is_obsolete || (now > order.not_after && report.was_approved()) => Self::Ended,
            None if now > order.get_start_deadline() || status.stage == CommandStage::Orphaned => Self::Unknown,
            None => Self::Open,
        }
    }
}

/// Returns whether a center is unread, and `report` lacks an effective decision or the member that this has chosen.
fn has_unread_decision(report: &CommandReport) -> bool {
    let decision = report.group.as_ref().and_then(|group| group.find_last_decision());
    let is_read = |id| report.list_other_members().any(|member| member.get_id() == id);
    !report.unread_centers.is_empty()
        && decision.is_none_or(|decision| decision.get_chosen_member().is_some_and(|id| !is_read(id)))
}

#[derive(Clone, Debug)]
pub(crate) struct CommandView {
    pub progress: Progress,
    /// Whether a cancellation has had authority over it.
    pub is_cancelled: bool,
    pub is_signed: bool,
    /// Whether its target has ended it for a cause of its own, or has lost its disk since.
    pub is_void: bool,
    /// See [`CommandReport::is_superseded`].
    pub is_superseded: bool,
    /// The other members of its group that may yet succeed.
    pub open_members: Vec<CommandOrder>,
    /// The one of those that the last decision lets run, if it can still start.
    pub chosen_member: Option<CommandId>,
    pub unread_centers: Vec<NodeId>,
    pub location: EntryLocation,
    pub leaf_hash: Hash,
}

impl CommandView {
    /// `find_progress` is asked about the other members of the command's group.
    pub fn from_report(
        report: &CommandReport,
        find_progress: impl Fn(CommandId) -> Progress,
        state: &RootState,
        now: MissionTime,
    ) -> Self {
        let members = report.list_other_members();
        let open_members =
            members.filter(|member| matches!(find_progress(member.get_id()), Progress::Open | Progress::Unknown));
        let decision = report.group.as_ref().and_then(|group| group.find_last_decision());
        let chosen_member = decision.and_then(|decision| decision.get_chosen_member());
        let is_own_outcome = |kind| kind != OutcomeKind::PredecessorFailed;
        Self {
            progress: Progress::from_report(report, state, now),
            is_cancelled: report.has_had_cancellation(),
            is_signed: !report.signers.is_empty(),
            is_void: report.get_terminal_outcome().is_some_and(is_own_outcome)
                || report.is_for_earlier_incarnation(state),
            is_superseded: report.is_superseded(),
            open_members: open_members.map(|member| member.get_order().clone()).collect(),
            chosen_member: chosen_member.filter(|id| *id != report.id && find_progress(*id) == Progress::Open),
            unread_centers: report.unread_centers.clone(),
            location: report.location,
            leaf_hash: report.leaf_hash,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_history::{CommandCatalog, FleetKeys, LoggedEntry};
    use orbital_protocol::*;

    #[test]
    fn repeat_no_successor_of_a_command_that_may_have_succeeded() {
        use OutcomeKind::*;
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0);
        let command = fleet.sign_command(order.clone(), &[FleetSpec::FIRST_OPERATOR]);
        let leaf = TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command)));
        let location = EntryLocation { log: TestFleet::LOG, index: 0 };
        let mut catalog = CommandCatalog::default();
        catalog.add_entry(LoggedEntry { location, status: EntryStatus::GroundFinal, leaf });
        let registries = RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &fleet.genesis.registry, []);
        let keys = FleetKeys { verifier: &fleet.create_verifier(), registries: &registries };
        let mut report = catalog.create_report(keys, order.compute_id()).unwrap();
        let state = &fleet.genesis.create_snapshot().state;
        assert_eq!(Progress::from_report(&report, state, order.not_before), Progress::Open);
        assert_eq!(Progress::from_report(&report, state, order.not_after.add_ms(2 * EXPIRY_DELAY_MS)), Progress::Ended);
        for (kinds, expected) in [
            (&[Executed, Forwarded][..], Progress::Succeeded),
            (&[EffectUnknown, WrongIncarnation], Progress::Ended),
            (&[Failed, Expired, Cancelled, Unauthorized], Progress::Unsuccessful),
            (&[PredecessorFailed], Progress::Blocked),
        ] {
            for &kind in kinds {
                (report.stage, report.is_terminal) = (CommandStage::Reported(kind), true);
                assert_eq!(Progress::from_report(&report, state, order.not_before), expected, "{kind:?}");
            }
        }
        report.stage = CommandStage::Reported(Replaced);
        for (unread_centers, expected) in [(vec![], Progress::Unsuccessful), (vec![NodeId(1002)], Progress::Open)] {
            report.set_unread_centers(&unread_centers);
            assert_eq!(Progress::from_report(&report, state, order.not_before), expected);
        }
    }
}
