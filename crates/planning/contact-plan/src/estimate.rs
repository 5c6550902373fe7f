//! The floor of root finality over a whole plan.

use crate::{ContactPlan, MissionTime, NodeId, PlanFile, Topology};
use orbital_protocol::compute_quorum_size;
use std::collections::{BTreeMap, BTreeSet};

const SAMPLE_COUNT: u64 = 500;

/// The wait from a submission until its center can hold a final block.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct FinalityEstimate {
    pub satellite_count: usize,
    pub center_count: usize,
    pub quorum_size: usize,
    /// The wait with a WAN for one sweep.
    pub with_witness_votes: WaitSummary,
    /// The waits for two phases.
    pub with_wan: WaitSummary,
    pub without_wan: WaitSummary,
}

/// `None`: the plan ends first.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct WaitSummary {
    pub min_s: Option<f64>,
    pub p50_s: Option<f64>,
    pub p99_s: Option<f64>,
}

/// Samples submissions evenly over `centers` and over the first half of the plan, which leaves the second half for
/// their votes. Every other node is a satellite.
///
/// Returns `None` for a plan without a center, without a satellite, or with more than 65,536 nodes.
pub fn estimate_finality(file: &PlanFile, centers: &BTreeSet<u64>) -> Option<FinalityEstimate> {
    // ION node numbers have 64 bits, so nodes are renumbered.
    let node_ids: BTreeMap<u64, u16> = file.collect_nodes().into_iter().zip(0..=u16::MAX).collect();
    let mut renumbered = file.clone();
    for contact in &mut renumbered.contacts {
        contact.sender = u64::from(*node_ids.get(&contact.sender)?);
        contact.receiver = u64::from(*node_ids.get(&contact.receiver)?);
    }
    let plan = ContactPlan::from_file(&renumbered).ok()?;
    let select_nodes = |is_center: bool| -> Vec<NodeId> {
        node_ids.iter().filter(|(node, _)| centers.contains(node) == is_center).map(|(_, &id)| NodeId(id)).collect()
    };
    let satellites = select_nodes(false);
    let centers = select_nodes(true);
    if satellites.is_empty() || centers.is_empty() {
        return None;
    }

    let first_start_ms = file.get_first_start_ms()?;
    let last_end_ms = file.get_last_end_ms()?;
    let quorum_size = compute_quorum_size(satellites.len());
    let summarize_waits = |has_wan: bool, phase_count: usize| {
        let topology = Topology::new(&plan, satellites.iter().copied(), centers.iter().copied(), has_wan);
        let mut waits_ms: Vec<u64> = ((0..SAMPLE_COUNT).zip(centers.iter().cycle()))
            .filter_map(|(index, &center)| {
                let start = MissionTime(first_start_ms + (last_end_ms - first_start_ms) * index / (2 * SAMPLE_COUNT));
                let end = topology.compute_quorum_time(center, center, start, quorum_size, phase_count)?;
                Some(end.get_ms_since(start))
            })
            .collect();
        waits_ms.sort_unstable();
        // Samples that never complete rank after all of `waits_ms`.
        let [min_s, p50_s, p99_s] = [1, SAMPLE_COUNT / 2, SAMPLE_COUNT * 99 / 100]
            .map(|rank| waits_ms.get(rank as usize - 1).map(|&wait_ms| wait_ms as f64 / 1000.0));
        WaitSummary { min_s, p50_s, p99_s }
    };
    Some(FinalityEstimate {
        satellite_count: satellites.len(),
        center_count: centers.len(),
        quorum_size,
        with_witness_votes: summarize_waits(true, 1),
        with_wan: summarize_waits(true, 2),
        without_wan: summarize_waits(false, 2),
    })
}
