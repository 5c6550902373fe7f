//! What the filters and the order of a list need of a command, whether that is in memory or archived.

use crate::position::Position;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_client::{CommandReport, CommandStage};
use orbital_history::CommandCatalog;
use orbital_protocol::*;
use orbital_search::compute_packet_digest;

/// Orders commands by their first entry, which an approval does not change. Within one center the time is left at 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey {
    pub issued_at: MissionTime,
    pub location: EntryLocation,
}

impl SortKey {
    /// Parses `EPOCH:INDEX` in the list of `center`, and `TIME:CENTER:EPOCH:INDEX` in that of the fleet.
    pub fn parse_cursor(text: &str, center: Option<NodeId>) -> Option<Self> {
        let (time_ms, center, position) = match (center, &Vec::from_iter(text.splitn(3, ':'))[..]) {
            (Some(center), _) => (0, center, text),
            (None, [time_ms, center, position]) => (time_ms.parse().ok()?, center.parse().ok()?, *position),
            _ => return None,
        };
        let position = Position::try_from(position.to_owned()).ok()?;
        Some(Self { issued_at: MissionTime(time_ms), location: position.to_location(center) })
    }

    pub fn format_cursor(self, center: Option<NodeId>) -> String {
        let position = Position::from_location(self.location);
        match center {
            Some(_) => position.to_string(),
            None => format!("{}:{}:{position}", self.issued_at.0, self.location.log.center),
        }
    }

    /// The bytes sort as the keys do.
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let EntryLocation { log, index } = self.location;
        [self.issued_at.0, log.center.0.into(), log.epoch.into(), index].map(u64::to_be_bytes).concat()
    }
}

/// The properties by which the archive counts its commands.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommandCategory {
    /// The centers in whose lists it is.
    pub centers: Vec<NodeId>,
    pub satellite: NodeId,
    pub stage: CommandStage,
    pub class: CommandClass,
    pub is_terminal: bool,
    pub is_run_unknown: bool,
}

impl CommandCategory {
    pub(super) fn is_success(&self) -> bool {
        matches!(self.stage, CommandStage::Reported(kind) if kind.is_success())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CommandSummary {
    pub id: CommandId,
    pub category: CommandCategory,
    issued_at: MissionTime,
    location: EntryLocation,
    /// Its first location at each of the category's centers.
    center_locations: Vec<EntryLocation>,
    /// The client and the time of each entry that issues or approves it.
    pub submissions: Vec<(PrincipalId, MissionTime)>,
    pub packet_digest: Option<Hash>,
}

impl CommandSummary {
    /// Returns `None` for a command that is in no list. The result does not say whether its run is unknown.
    pub fn new(
        catalog: &CommandCatalog,
        report: &CommandReport,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> Option<Self> {
        let copies = catalog.list_entries(&report.id).filter(|entry| entry.leaf.entry.get_order().is_some());
        let mut centers = Vec::from_iter(
            copies.map(|entry| entry.location).chain(report.claimed_location).map(|copy| copy.log.center),
        );
        centers.sort_unstable();
        centers.dedup();
        let center_locations = centers.iter().filter_map(|center| catalog.find_first_location(report, Some(*center)));
        let leaves = Vec::from_iter(catalog.list_order_leaves(report));
        let (stage, is_terminal) = report.get_stage_given(unread_centers, now);
        let (satellite, class) = (report.command.order.satellite, report.get_class_at(now));
        Some(Self {
            id: report.id,
            issued_at: report.issued_at,
            location: catalog.find_first_location(report, None)?,
            center_locations: center_locations.collect(),
            submissions: leaves.iter().map(|leaf| (leaf.client, leaf.time)).collect(),
            packet_digest: compute_packet_digest(&leaves.first()?.entry),
            category: CommandCategory { centers, satellite, stage, class, is_terminal, is_run_unknown: false },
        })
    }

    /// Returns its key in the list of `center`, or in that of the fleet.
    pub fn get_sort_key(&self, center: Option<NodeId>) -> Option<SortKey> {
        let Some(center) = center else { return Some(SortKey { issued_at: self.issued_at, location: self.location }) };
        let location = *self.center_locations.iter().find(|location| location.log.center == center)?;
        Some(SortKey { issued_at: MissionTime::ZERO, location })
    }
}
