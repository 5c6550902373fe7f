//! Heartbeats: how satellites tell a live proposer from a dead one while no block is due.

use crate::{Authorization, MINUTE_MS, Proposer, compute_sequencer_quorum, proposer::has_sequencer};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::{collections::BTreeMap, sync::Arc};

pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = 10 * MINUTE_MS;
/// A gateway reports a ground proposer as silent after this time without its heartbeat on the WAN.
pub(crate) const WAN_SILENCE_MS: u64 = 5 * HEARTBEAT_INTERVAL_MS / 2;
/// A gateway beyond a partition counts as dead after this time without a heartbeat: the longest usual gap between passes.
const PARTITION_TIMEOUT_MS: u64 = 6 * crate::HOUR_MS;
/// Bounds how often one source can make the fleet verify and forward a heartbeat.
const MIN_ACCEPT_INTERVAL_MS: u64 = MINUTE_MS;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub source: Proposer,
    /// Increases with each heartbeat of `source`.
    pub time: MissionTime,
    /// The ground proposers that a gateway no longer hears on the WAN.
    pub silent_proposers: Vec<Proposer>,
}

impl Statement for Heartbeat {
    const DOMAIN: &'static str = "orbital/1/heartbeat";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeartbeat {
    pub heartbeat: Heartbeat,
    pub authorization: Authorization,
}

/// The newest heartbeat of each source.
#[derive(Clone, Default)]
pub(crate) struct HeartbeatTable(BTreeMap<Proposer, HeldHeartbeat>);

#[derive(Clone)]
struct HeldHeartbeat {
    signed: Arc<SignedHeartbeat>,
    /// By the local clock.
    arrival: MissionTime,
    /// It is another gateway's, and has arrived from a third node.
    is_indirect: bool,
    /// The newest heartbeat that its source has sent over the WAN, accepted or not.
    direct_time: Option<MissionTime>,
}

impl HeartbeatTable {
    pub fn get_time(&self, source: Proposer) -> Option<MissionTime> {
        self.0.get(&source).map(|held| held.signed.heartbeat.time)
    }

    pub fn get_arrival(&self, source: Proposer) -> Option<MissionTime> {
        self.0.get(&source).map(|held| held.arrival)
    }

    pub fn is_reporting_silence(&self, source: Proposer) -> bool {
        self.0.get(&source).is_some_and(|held| !held.signed.heartbeat.silent_proposers.is_empty())
    }

    pub fn is_new(&self, now: MissionTime, heartbeat: &Heartbeat) -> bool {
        self.0.get(&heartbeat.source).is_none_or(|held| {
            heartbeat.time > held.signed.heartbeat.time && now.get_ms_since(held.arrival) >= MIN_ACCEPT_INTERVAL_MS
        })
    }

    pub fn insert_heartbeat(&mut self, now: MissionTime, signed: Arc<SignedHeartbeat>) {
        let direct_time = self.0.get(&signed.heartbeat.source).and_then(|held| held.direct_time);
        self.0.insert(signed.heartbeat.source, HeldHeartbeat { signed, arrival: now, is_indirect: false, direct_time });
    }

    /// Records that the newest heartbeat of `source`, another gateway, has come from a third node.
    pub fn mark_indirect(&mut self, source: Proposer) {
        self.0.entry(source).and_modify(|held| held.is_indirect = held.direct_time < Some(held.signed.heartbeat.time));
    }

    /// Records that the WAN has just delivered a summary of `source`, or its heartbeat of `time`.
    pub fn record_direct_message(&mut self, source: Proposer, time: Option<MissionTime>) {
        if let Some(held) = self.0.get_mut(&source) {
            held.is_indirect = false;
            held.direct_time = time.or(held.direct_time);
        }
    }

    /// On a gateway: returns whether another gateway is alive, and the WAN does not deliver its heartbeats.
    pub fn has_indirect_gateway(&self, now: MissionTime) -> bool {
        self.0
            .values()
            .any(|held| held.is_indirect && now.0.abs_diff(held.signed.heartbeat.time.0) <= PARTITION_TIMEOUT_MS)
    }

    pub fn list_heartbeats(&self) -> impl Iterator<Item = &Arc<SignedHeartbeat>> {
        self.0.values().map(|held| &held.signed)
    }

    /// Keeps the heartbeats that matter in `view`.
    pub fn retain_relevant(&mut self, registry: &Registry, view: View) {
        self.0.retain(|&source, _| is_relevant_source(registry, view, source));
    }

    pub fn clamp_arrivals(&mut self, now: MissionTime) {
        self.0.values_mut().for_each(|held| held.arrival = held.arrival.min(now));
    }

    /// Lists the ground proposers that a gateway, listening since `start`, has stopped hearing.
    pub fn list_silent_on_wan(
        &self,
        now: MissionTime,
        start: MissionTime,
        registry: &Registry,
        view: View,
    ) -> Vec<Proposer> {
        if !registry.parameters.has_wan {
            return Vec::new();
        }
        let sequencer = has_sequencer(registry).then_some(Proposer::Sequencer);
        let gateways = Proposer::list_candidates(registry, view)
            .filter(|candidate| matches!(candidate, Proposer::Node(node) if node.is_center()));
        let is_silent = |&source: &Proposer| {
            now.get_ms_since(self.get_arrival(source).unwrap_or_default().max(start)) > WAN_SILENCE_MS
        };
        sequencer.into_iter().chain(gateways).filter(is_silent).collect()
    }

    /// Returns whether, since the last heartbeat of `source`, so many gateways have reported it as silent that the
    /// rest cannot form a quorum.
    pub fn is_reported_silent(&self, registry: &Registry, source: Proposer) -> bool {
        let last_time = self.get_time(source).unwrap_or_default();
        let reports = self.list_heartbeats().map(|signed| &signed.heartbeat).filter(|heartbeat| {
            matches!(heartbeat.source, Proposer::Node(node) if node.is_center())
                && heartbeat.time > last_time
                && heartbeat.silent_proposers.contains(&source)
        });
        let gateway_count = registry.list_active_centers().count();
        reports.count() > gateway_count.saturating_sub(compute_sequencer_quorum(gateway_count.max(1)))
    }
}

/// Returns whether heartbeats of `source` can influence a complaint in `view`.
pub(crate) fn is_relevant_source(registry: &Registry, view: View, source: Proposer) -> bool {
    match source {
        Proposer::Sequencer => has_sequencer(registry),
        Proposer::Node(node) if node.is_center() => registry.is_center_active(node),
        Proposer::Node(_) => Proposer::list_candidates(registry, view).any(|candidate| candidate == source),
    }
}
