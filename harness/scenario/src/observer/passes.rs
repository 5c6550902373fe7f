//! What the contact plan and the faults allowed a satellite to send and to learn.

use super::Observer;
use super::timelines::ContactIndex;
use crate::{Conditions, VALIDATOR_COUNT};
use orbital_contact_plan::Contact;
use orbital_protocol::{LogId, MissionTime, NodeId, RootState, ValidatorId, compute_quorum_size};

/// A pass counts if each direction can deliver this much after losses.
const MIN_PASS_BYTES: f64 = 32.0 * 1024.0;
/// The time for a handshake with retransmissions, besides [`HANDSHAKE_DELAY_COUNT`] link delays.
const HANDSHAKE_MS: u64 = 20_000;
const HANDSHAKE_DELAY_COUNT: u64 = 20;
/// The time in which a logged entry reaches the gateways.
const GATEWAY_DELAY_MS: u64 = 1_000;
const FRAME_BITS: i32 = 8 * 1024;
/// Processes need this much wall time to start and to connect.
const STARTUP_WALL_MS: f64 = 5_000.0;

/// A two-way pass of an honest satellite over an honest gateway.
#[derive(Clone)]
pub(super) struct UsablePass {
    pub center: NodeId,
    pub start: MissionTime,
    pub end: MissionTime,
    /// Whether `center` has a quorum, and has not forked.
    accepts_entries: bool,
    /// The centers that accept entries and reach `center` throughout the pass.
    pub connected_centers: Vec<NodeId>,
}

impl Observer {
    /// Records that the network separates the quorum of `center` from every gateway from `start` to `end`.
    pub fn observe_gateway_partition(&mut self, center: NodeId, start: MissionTime, end: MissionTime) {
        self.gateway_partitions.push((center, start..=end));
    }

    /// Records the epochs that have ended and the satellites that are retired in `state`, which an honest `node` holds as
    /// final or witnessed.
    pub fn observe_root_state(&mut self, now: MissionTime, node: NodeId, state: &RootState) {
        let epoch_ends = self.known_epoch_ends.entry(node).or_default();
        for (log, _) in state.chain.logs.iter().filter(|(log, _)| state.get_active_validators(**log).is_none()) {
            epoch_ends.entry(*log).or_insert(now);
        }
        self.observe_membership(now, &state.registry);
    }

    /// Tests whether `node` had learned of the end of `log` by `time`, or its root states are not observed.
    pub(super) fn may_know_epoch_end(&self, node: NodeId, log: LogId, time: MissionTime) -> bool {
        self.known_epoch_ends.get(&node).is_none_or(|ends| ends.get(&log).is_some_and(|end| *end <= time))
    }

    /// Tests whether a partition has kept what `center` logged at `logged_time` from every gateway until `time`.
    pub(super) fn is_withheld_from_gateways(
        &self,
        center: NodeId,
        logged_time: MissionTime,
        time: MissionTime,
    ) -> bool {
        self.gateway_partitions.iter().any(|(partitioned, period)| {
            *partitioned == center && *period.start() <= logged_time.add_ms(GATEWAY_DELAY_MS) && period.contains(&time)
        })
    }

    /// Lists the usable passes of `satellite` in time order.
    pub(super) fn list_usable_passes(&self, satellite: NodeId) -> &[UsablePass] {
        self.usable_passes.get(&satellite).map_or(&[], |cell| cell.get_or_init(|| self.compute_passes(satellite)))
    }

    /// Lists the usable passes of `satellite` whose center could log what it received.
    pub(super) fn list_logging_passes(&self, satellite: NodeId) -> impl Iterator<Item = &UsablePass> {
        self.list_usable_passes(satellite).iter().filter(|pass| pass.accepts_entries)
    }

    /// Lists the passes of `satellite` that could have delivered what `center` knew at `known_time`.
    pub(super) fn list_delivery_passes(
        &self,
        satellite: NodeId,
        center: NodeId,
        known_time: MissionTime,
    ) -> impl Iterator<Item = &UsablePass> {
        let ready_time = known_time.add_ms(self.get_startup_ms());
        let passes = self.list_usable_passes(satellite);
        passes[passes.partition_point(|pass| pass.start < ready_time)..].iter().filter(move |pass| {
            pass.connected_centers.contains(&center) && !self.is_withheld_from_gateways(center, known_time, pass.start)
        })
    }

    /// Tests whether the nodes of `contact` have power, and can complete a handshake during it.
    pub(super) fn is_two_way_contact(&self, contact: &Contact) -> bool {
        let is_reverse = |other: &Contact| {
            other.sender == contact.receiver
                && other.end.min(contact.end).get_ms_since(other.start.max(contact.start)) > HANDSHAKE_MS
        };
        let has_power =
            |state: &Conditions| state.is_node_online(contact.sender) && state.is_node_online(contact.receiver);
        self.list_conditions(contact.start, contact.end).iter().all(has_power)
            && self.list_contacts(contact.sender, contact.start, contact.end).any(is_reverse)
    }

    /// Lists the contacts in which any node could transmit to `satellite` between `start` and `end`.
    pub(super) fn list_contacts(
        &self,
        satellite: NodeId,
        start: MissionTime,
        end: MissionTime,
    ) -> impl Iterator<Item = &Contact> {
        self.contact_index.get_or_init(|| ContactIndex::new(&self.scenario.actual)).list_contacts(satellite, start, end)
    }

    /// Returns the time of the last start of `node` up to `time`.
    pub(super) fn find_boot_time(&self, node: NodeId, time: MissionTime) -> MissionTime {
        let mut starts = self.starts.range((node, MissionTime::ZERO)..=(node, time));
        starts.next_back().map_or(MissionTime::ZERO, |(_, start)| *start)
    }

    pub(super) fn get_startup_ms(&self) -> u64 {
        (STARTUP_WALL_MS * self.clock_speed) as u64
    }

    /// Lists all conditions that hold at some time from `start` to `end`.
    pub(super) fn list_conditions(&self, start: MissionTime, end: MissionTime) -> &[Conditions] {
        self.conditions.list_conditions(start, end)
    }

    pub(super) fn get_conditions(&self, time: MissionTime) -> &Conditions {
        &self.list_conditions(time, time)[0]
    }

    fn compute_passes(&self, satellite: NodeId) -> Vec<UsablePass> {
        let contacts = self.list_contacts(satellite, MissionTime::ZERO, MissionTime::MAX);
        let mut passes = Vec::new();
        for uplink in contacts.filter(|contact| contact.sender.is_center()) {
            let downlinks = self.list_contacts(uplink.sender, uplink.start, uplink.end);
            let downlinks = downlinks.filter(|downlink| downlink.sender == satellite);
            passes.extend(downlinks.filter_map(|downlink| self.create_pass(uplink, downlink)));
        }
        passes.sort_by_key(|pass| pass.start);
        passes
    }

    fn create_pass(&self, uplink: &Contact, downlink: &Contact) -> Option<UsablePass> {
        let center = uplink.sender;
        let satellite = uplink.receiver;
        let link = self.scenario.link;
        let start = uplink.start.max(downlink.start);
        let end = uplink.end.min(downlink.end);
        let transfer_ms = end.get_ms_since(start).checked_sub(HANDSHAKE_MS + HANDSHAKE_DELAY_COUNT * link.delay_ms)?;
        let delivery_ratio = (1.0 - link.loss) * (1.0 - link.bit_error_rate).powi(FRAME_BITS);
        let bytes_per_s = uplink.bytes_per_s.min(downlink.bytes_per_s) as f64;
        // A frame and its acknowledgment must both arrive.
        if bytes_per_s * transfer_ms as f64 / 1e3 * delivery_ratio.powi(2) < MIN_PASS_BYTES {
            return None;
        }
        let conditions = self.list_conditions(MissionTime(start.0.saturating_sub(self.get_startup_ms())), end);
        let is_working = |node| {
            self.find_boot_time(node, end) <= start
                && conditions.iter().all(|state| state.is_node_online(node) && !state.is_node_byzantine(node))
        };
        let is_connected = |&other: &NodeId| conditions.iter().all(|state| is_center_reachable(state, center, other));
        // A gateway uplinks nothing while every window of the run has ended by its clock.
        let is_clock_past_run = conditions
            .iter()
            .any(|state| end.0.saturating_add_signed(state.get_clock_offset_ms(center)) > self.scenario.duration.0);
        let is_usable = is_working(satellite) && !is_clock_past_run && is_working(center);
        let accepts_entries = is_connected(&center) && !self.has_log_forked(self.find_current_log(center, start), end);
        let connected_centers = self.scenario.fleet.get_centers().filter(is_connected).collect();
        is_usable.then_some(UsablePass { center, start, end, accepts_entries, connected_centers })
    }
}

/// Tests whether `center` accepts entries, and `gateway` reaches it.
pub(super) fn is_center_reachable(conditions: &Conditions, gateway: NodeId, center: NodeId) -> bool {
    has_quorum(conditions, center)
        && conditions.is_node_online(center)
        && conditions.are_centers_connected(gateway, center)
}

fn has_quorum(conditions: &Conditions, center: NodeId) -> bool {
    let online = (1..=VALIDATOR_COUNT).filter(|&number| conditions.is_validator_online(center, ValidatorId(number)));
    online.count() >= compute_quorum_size(VALIDATOR_COUNT.into())
}
