//! Summarizes the root votes that a gateway holds, for operators.

use orbital_protocol::gateway::BlockVotes;
use orbital_protocol::{
    BlockId, CommitteeChangeVotes, LogId, MissionTime, NodeId, Phase, ProposalStatus, RootState, VoteProgress,
    WitnessedBlock,
};
use orbital_relay::Relay;
use orbital_root::{Parent, Proposer, Replica};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// A satellite that has not voted for a block of this age counts as non-voting.
const VOTE_TIMEOUT_MS: u64 = 18 * 3_600_000;
/// So does one whose newest vote is this many times the number of blocks in flight below the final head. The blocks in
/// flight span about two sweeps on any plan.
const VOTE_LAG_FACTOR: u64 = 2;
const MIN_VOTE_LAG: u64 = 16;
const VOTE_CHECK_INTERVAL_MS: u64 = 60_000;

/// The final head and the blocks above it up to the tip, by height.
struct TipChain(Vec<BlockId>);

impl TipChain {
    fn from_replica(replica: &Replica) -> Self {
        let final_head = Parent::from_snapshot(replica.get_snapshot()).id;
        Self([final_head].into_iter().chain(replica.list_tip_chain().map(|(block, _)| block.id)).collect())
    }

    fn get_block(&self, height: u64) -> Option<&BlockId> {
        self.0.get(height.checked_sub(self.0[0].height)? as usize)
    }
}

/// Lists the voter and the block of each newest vote in the replica's view.
fn list_view_votes(replica: &Replica, phase: Phase) -> impl Iterator<Item = (NodeId, BlockId)> {
    let votes = replica.list_newest_votes(phase).map(|vote| (vote.voter, vote.statement.block));
    votes.filter(|(_, block)| block.view == replica.get_view())
}

/// Lists the satellites whose newest vote in the replica's view is for a block of `chain` at `height` or above.
fn list_voters(replica: &Replica, chain: &TipChain, phase: Phase, height: u64) -> impl Iterator<Item = NodeId> {
    list_view_votes(replica, phase)
        .filter(move |(_, block)| block.height >= height && chain.get_block(block.height) == Some(block))
        .map(|(voter, _)| voter)
}

pub fn list_blocks_in_flight(replica: &Replica) -> Vec<BlockVotes> {
    let status = replica.get_status();
    let quorum_size = replica.get_final_state().registry.committee.get_quorum_size() as u32;
    let witnessed_height = replica.get_witnessed_block().map_or(0, |block| block.head.header.height);
    let chain = &TipChain::from_replica(replica);
    let count_votes = |phase, height| list_voters(replica, chain, phase, height).count() as u32;
    let summarize_block = |height| BlockVotes {
        height,
        prepare_count: count_votes(Phase::Prepare, height).max(if height <= status.certified_height {
            quorum_size
        } else {
            0
        }),
        commit_count: count_votes(Phase::Commit, height),
        witness_count: count_votes(Phase::Witness, height).max(if height <= witnessed_height {
            quorum_size
        } else {
            0
        }),
    };
    (status.final_height + 1..=status.tip_height).map(summarize_block).collect()
}

pub fn list_last_vote_heights(replica: &Replica) -> Vec<(NodeId, u64)> {
    let votes = Phase::ALL.into_iter().flat_map(|phase| replica.list_newest_votes(phase));
    let mut heights = Vec::from_iter(votes.map(|vote| (vote.voter, vote.statement.block.height)));
    // The stable sort only merges the runs of the phases.
    heights.sort_by_key(|&(voter, height)| (voter, Reverse(height)));
    heights.dedup_by_key(|(voter, _)| *voter);
    heights
}

/// Returns how far the entry at `index` of `log` is from root-final, as far as the gateway with `relay` knows.
pub fn read_vote_progress(relay: &Relay, now: MissionTime, log: LogId, index: u64) -> VoteProgress {
    let replica = relay.get_replica();
    let status = relay.get_replica().get_status();
    let holds_entry = |state: &RootState| state.chain.logs.get(&log).is_some_and(|log| index < log.get_size());
    // A witness vote proves nothing below the first block in which an anchor with the entry is endorsed.
    let proves_entry = |block: &Parent<'_>| {
        let state = block.state.chain.logs.get(&log).filter(|state| index < state.get_size());
        state.is_some_and(|state| state.get_witnessed_certificate(&block.state.registry.committee).is_some())
    };
    let proving_blocks = || replica.list_tip_chain().map(|(block, _)| block).filter(proves_entry).map(|block| block.id);
    let is_witnessed = |witnessed: &WitnessedBlock| {
        let header = &witnessed.head.header;
        index < witnessed.get_anchored_size(log)
            || proving_blocks().any(|block| block.view == header.view && block.height <= header.height)
    };
    let is_final = holds_entry(replica.get_final_state())
        || replica.get_witnessed_block().is_some_and(|block| is_witnessed(block));
    let witness_height = proving_blocks().next().filter(|_| !is_final).map(|block| block.height);
    let block = replica.list_tip_chain().find(|(block, _)| !is_final && holds_entry(block.state));
    let height = block.map(|(block, _)| block.id.height);
    let chain = &TipChain::from_replica(replica);
    let collect_voters = |phase, height: Option<u64>| {
        height.into_iter().flat_map(|height| list_voters(replica, chain, phase, height)).collect()
    };
    let registry = &replica.get_final_state().registry;
    let is_cut_off = |center: &NodeId| {
        registry.parameters.has_wan
            && *center != relay.get_setup().node
            && relay.list_peers().all(|peer| peer != *center)
    };
    VoteProgress {
        proposer: match status.proposer {
            Proposer::Sequencer => None,
            Proposer::Node(node) => Some(node),
        },
        height,
        is_prepared: height.is_some_and(|height| height <= status.certified_height),
        is_final,
        prepare_voters: collect_voters(Phase::Prepare, height),
        commit_voters: collect_voters(Phase::Commit, height),
        witness_voters: collect_voters(Phase::Witness, witness_height),
        has_witness_votes: replica.is_view_witnessable(),
        silent_nodes: list_lagging_satellites(replica, now)
            .into_iter()
            .chain(registry.list_active_centers().filter(is_cut_off))
            .collect(),
        proposal: ProposalStatus::default(),
    }
}

pub fn read_proposal_status(replica: &Replica, log: LogId, index: u64) -> ProposalStatus {
    let committee_epoch = replica.get_final_state().registry.committee.epoch;
    let change = replica.list_tip_chain().find(|(block, _)| block.state.registry.committee.epoch != committee_epoch);
    let committee_change = change.map(|(block, _)| {
        let is_prepared = block.id.height <= replica.get_status().certified_height;
        let phase = if is_prepared { Phase::Commit } else { Phase::Prepare };
        let voters = list_voters(replica, &TipChain::from_replica(replica), phase, block.id.height).collect();
        CommitteeChangeVotes { is_prepared, voters }
    });
    let is_anchored =
        replica.list_pending_certificates(log).any(|certificate| index < certificate.statement.checkpoint.size);
    ProposalStatus { is_anchored, committee_change }
}

/// Remembers the satellites that vote for blocks outside this gateway's chain. Their votes never count, and cannot be
/// compared any more once the final head has passed them.
#[derive(Default)]
pub(crate) struct VoteMonitor {
    /// A satellite leaves this set with its next vote for a block of the chain, or with a view change.
    diverging_satellites: BTreeSet<NodeId>,
    checked_at: MissionTime,
}

impl VoteMonitor {
    pub fn observe_votes(&mut self, now: MissionTime, replica: &Replica) {
        if now.0.abs_diff(self.checked_at.0) < VOTE_CHECK_INTERVAL_MS {
            return;
        }
        self.checked_at = now;
        let chain = TipChain::from_replica(replica);
        let is_diverging = |(voter, block): &(NodeId, BlockId)| match chain.get_block(block.height) {
            Some(own_block) => own_block != block,
            None => self.diverging_satellites.contains(voter),
        };
        self.diverging_satellites =
            list_view_votes(replica, Phase::Prepare).filter(is_diverging).map(|(voter, _)| voter).collect();
    }

    /// Lists the diverging satellites, and those that have long not voted.
    pub fn list_non_voting_satellites(&self, now: MissionTime, replica: &Replica) -> Vec<NodeId> {
        let committee = &replica.get_final_state().registry.committee;
        let lagging = list_lagging_satellites(replica, now);
        let satellites = BTreeSet::from_iter(self.diverging_satellites.iter().chain(&lagging).copied());
        // If no quorum would remain, this gateway's chain is the one that diverges.
        let has_quorum = satellites.len() + committee.get_quorum_size() <= committee.members.len();
        if has_quorum { Vec::from_iter(satellites) } else { lagging }
    }
}

fn list_lagging_satellites(replica: &Replica, now: MissionTime) -> Vec<NodeId> {
    let committee = &replica.get_final_state().registry.committee;
    let last_heights = list_last_vote_heights(replica);
    let get_last_height = |satellite: &NodeId| {
        last_heights.binary_search_by_key(satellite, |(voter, _)| *voter).map_or(0, |index| last_heights[index].1)
    };
    let list_satellites_below = |height: u64| -> Vec<NodeId> {
        let satellites = committee.members.iter().map(|member| member.id);
        satellites.filter(|satellite| get_last_height(satellite) < height).collect()
    };
    if let Some((block, _)) =
        replica.list_tip_chain().rfind(|(_, arrival)| now.get_ms_since(*arrival) > VOTE_TIMEOUT_MS)
    {
        return list_satellites_below(block.id.height);
    }
    let depth = (VOTE_LAG_FACTOR * replica.list_tip_chain().count() as u64).max(MIN_VOTE_LAG);
    let satellites = list_satellites_below(replica.get_final_height().saturating_sub(depth));
    // A quorum has voted for the final head, so a longer list only means that this gateway has just started.
    if committee.members.len() - satellites.len() >= committee.get_quorum_size() { satellites } else { Vec::new() }
}
