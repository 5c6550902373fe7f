//! What the root-final logs show of commands. The log of a Byzantine center does not count, since it can withhold it.

use super::Observer;
use super::passes::UsablePass;
use crate::{FaultKind, Promise};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Data for one satellite may wait behind other traffic for all but the last of this many usable passes.
const DELIVERY_PASS_COUNT: usize = 3;

#[derive(Clone, Default)]
pub(super) struct FinalLogs {
    /// By size, each anchor and the time at which a center first held it in a final head, or a client in a proof.
    anchors: BTreeMap<LogId, BTreeMap<u64, (Checkpoint, MissionTime)>>,
    /// By center and time, when the center's entries up to that time were root-final.
    finality_times: BTreeMap<(NodeId, MissionTime), MissionTime>,
    /// The commands that are entries of a log, as opposed to copies in a link, with those logs.
    pub command_entries: BTreeMap<CommandId, BTreeSet<LogId>>,
    pub command_copies: BTreeSet<CommandId>,
    /// By signer and command, when each kind of outcome was first root-final.
    outcomes: BTreeMap<(NodeId, CommandId), BTreeMap<OutcomeKind, MissionTime>>,
    pub chain_points: BTreeMap<NodeId, BTreeSet<ChainPoint>>,
    /// Each registry in order, with the time at which a center first held it, and that center.
    pub registries: Vec<(MissionTime, NodeId, Hashed<Registry>)>,
    /// By satellite and incarnation, when a center first held that in a final head, and that center.
    incarnation_times: BTreeMap<(NodeId, u32), (MissionTime, NodeId)>,
    newest_position: Option<(u32, u64)>,
}

impl FinalLogs {
    pub fn insert_head(&mut self, now: MissionTime, center: NodeId, snapshot: &RootSnapshot) {
        let position = Some(snapshot.head.header.get_position());
        if self.newest_position >= position {
            return;
        }
        self.newest_position = position;
        if self.registries.last().is_none_or(|(.., registry)| *registry != snapshot.state.registry) {
            self.registries.push((now, center, snapshot.state.registry.clone()));
        }
        for member in snapshot.state.registry.committee.list_satellites() {
            let incarnation = snapshot.state.get_incarnation(member.id);
            self.incarnation_times.entry((member.id, incarnation)).or_insert((now, center));
        }
        for record in snapshot.state.chain.logs.keys().filter_map(|&log| snapshot.state.get_record(log)) {
            self.insert_anchor(now, record.checkpoint);
        }
    }

    /// Returns when, and at which center, the incarnation of `satellite` first reached `incarnation`.
    pub fn find_incarnation_time(&self, satellite: NodeId, incarnation: u32) -> Option<(MissionTime, NodeId)> {
        let (_, first) = self.incarnation_times.range((satellite, incarnation)..=(satellite, u32::MAX)).next()?;
        Some(*first)
    }

    fn insert_anchor(&mut self, now: MissionTime, checkpoint: Checkpoint) {
        self.anchors.entry(checkpoint.log).or_default().entry(checkpoint.size).or_insert((checkpoint, now));
    }

    /// Lists each kind of outcome of `command` that `satellite` signed, with the time at which it was root-final.
    pub fn list_outcomes(
        &self,
        satellite: NodeId,
        command: CommandId,
    ) -> impl Iterator<Item = (OutcomeKind, MissionTime)> {
        self.outcomes.get(&(satellite, command)).into_iter().flatten().map(|(kind, time)| (*kind, *time))
    }

    /// Lists the signer and the command of all outcomes.
    pub fn list_reported_commands(&self) -> impl Iterator<Item = (NodeId, CommandId)> {
        self.outcomes.keys().copied()
    }
}

impl Observer {
    /// Lists the anchors of `log` in the final heads that centers have held, newest first.
    pub fn list_anchors(&self, log: LogId) -> impl Iterator<Item = &Checkpoint> {
        let anchors = self.final_logs.anchors.get(&log).into_iter().flat_map(BTreeMap::values);
        anchors.rev().map(|(checkpoint, _)| checkpoint)
    }

    /// Records a control entry that a client has verified as root-final under `anchor`, which no head may hold yet.
    pub fn observe_proven_control_entry(&mut self, now: MissionTime, anchor: Checkpoint, index: u64, leaf: &Leaf) {
        if self.list_anchors(anchor.log).next().is_none_or(|newest| newest.size <= index) {
            self.final_logs.insert_anchor(now, anchor);
        }
        self.observe_control_entry(anchor.log, index, leaf);
    }

    /// Records a control entry of the anchored branch of `log`. It is ignored unless an observed head covers `index`.
    pub fn observe_control_entry(&mut self, log: LogId, index: u64, leaf: &Leaf) {
        let anchor = self.final_logs.anchors.get(&log).and_then(|anchors| anchors.range(index + 1..).next());
        let Some((_, &(_, final_time))) = anchor else { return };
        if self.find_withholding_start(log, leaf.time).is_some() {
            return;
        }
        let lead_ms: i64 = self.list_skews(log.center).map(|(_, offset_ms)| offset_ms.max(0)).sum();
        let earliest_time = MissionTime(leaf.time.0.saturating_add_signed(-lead_ms));
        self.final_logs.finality_times.entry((log.center, earliest_time)).or_insert(final_time);
        if let Entry::Command(command) = &leaf.entry {
            self.final_logs.command_entries.entry(command.order.compute_id()).or_default().insert(log);
            self.register_command(command);
        }
        let Some((satellite, point)) = ChainPoint::from_leaf(leaf) else { return };
        let points = self.final_logs.chain_points.entry(satellite).or_default();
        if !points.contains(&point)
            && let Err(error) = leaf.entry.verify_satellite_signature(&self.verifier)
        {
            // A Byzantine gateway may log any bytes, and readers ignore them.
            if leaf.client.get_gateway().is_some_and(|gateway| self.scenario.is_node_honest(gateway)) {
                let description = format!("an honest gateway logged the invalid entry {index} of {log}: {error}");
                self.record_violation(final_time, Promise::Command, description);
            }
            return;
        }
        points.insert(point);
        for copy in leaf.entry.get_link().into_iter().flat_map(|signed| signed.link.list_copies()) {
            self.final_logs.command_copies.insert(copy.command.order.compute_id());
            self.register_command(&copy.command);
        }
        for outcome in leaf.entry.list_outcomes() {
            let times = self.final_logs.outcomes.entry((satellite, outcome.command)).or_default();
            let time = times.entry(outcome.kind).or_insert(final_time);
            *time = final_time.min(*time);
        }
    }

    /// Returns when a round trip that begins at `start` has ended: `satellite` has had [`DELIVERY_PASS_COUNT`] usable
    /// passes, and the root has finalized entries that those centers logged afterwards. With an `origin`, only passes
    /// that are connected to that center count. `None`: the plan, the faults or the root did not allow it.
    pub(super) fn find_round_trip_end(
        &self,
        satellite: NodeId,
        origin: Option<NodeId>,
        start: MissionTime,
    ) -> Option<MissionTime> {
        let find_final_time = |pass: &UsablePass| {
            let later_entries = (pass.center, pass.end.add_ms(self.get_startup_ms()))..(pass.center, MissionTime::MAX);
            self.final_logs.finality_times.range(later_entries).next().map(|(_, time)| *time)
        };
        let passes = self
            .list_logging_passes(satellite)
            .filter(|pass| pass.start >= start && origin.is_none_or(|center| pass.connected_centers.contains(&center)));
        let mut final_times: Vec<_> = passes.filter_map(find_final_time).collect();
        final_times.sort_unstable();
        final_times.get(DELIVERY_PASS_COUNT - 1).copied()
    }

    /// Returns from when a Byzantine center can withhold the entry that it added to `log` at `time`. A center is honest
    /// again in the epoch that replaces its validators after its last `center-byzantine` fault.
    pub(super) fn find_withholding_start(&self, log: LogId, time: MissionTime) -> Option<MissionTime> {
        let faults = self.scenario.faults.iter().filter(|fault| {
            matches!(&fault.kind, FaultKind::CenterByzantine { nodes, .. } if nodes.contains(&log.center))
                && (log.epoch == 0 || fault.get_end().is_none_or(|end| time < end))
        });
        faults.map(|fault| fault.get_start()).min()
    }
}
