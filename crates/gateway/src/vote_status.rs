//! Summarizes the root votes that a gateway holds, for operators.

use orbital_net::gateway::BlockVotes;
use orbital_protocol::{NodeId, Phase};
use orbital_root::Replica;
use std::collections::BTreeMap;

pub fn list_blocks_in_flight(replica: &Replica) -> Vec<BlockVotes> {
    let status = replica.get_status();
    let quorum_size = replica.get_final_state().registry.committee.get_quorum_size() as u32;
    let count_votes = |phase, height| {
        let blocks = replica.list_newest_votes(phase).map(|vote| vote.statement.block);
        blocks.filter(|block| block.view == status.view && block.height >= height).count() as u32
    };
    let summarize_block = |height| BlockVotes {
        height,
        prepare_count: count_votes(Phase::Prepare, height).max(if height <= status.certified_height {
            quorum_size
        } else {
            0
        }),
        commit_count: count_votes(Phase::Commit, height),
    };
    (status.final_height + 1..=status.tip_height).map(summarize_block).collect()
}

pub fn list_last_vote_heights(replica: &Replica) -> Vec<(NodeId, u64)> {
    let mut heights = BTreeMap::new();
    for vote in [Phase::Prepare, Phase::Commit].into_iter().flat_map(|phase| replica.list_newest_votes(phase)) {
        let height = heights.entry(vote.voter).or_default();
        *height = vote.statement.block.height.max(*height);
    }
    heights.into_iter().collect()
}
