//! Replays one command over a list of passes: to the proposer, through the votes, and on to its target.
//!
//! Unlike [`orbital_contact_plan::Topology`], a replay runs both voting paths at once, starts from votes already cast,
//! takes its passes from an iterator and allocates nothing, so a search can afford millions of them.

use crate::fleet::{Fleet, Link};
use orbital_protocol::{MissionTime, NodeId};

const HAS_ANCHOR: u8 = 1;
const HAS_BLOCK: u8 = 2;
const HAS_PREPARE_CERTIFICATE: u8 = 4;
const HAS_PROOF: u8 = 8;
const HAS_PLAN_CHANGE: u8 = 16;

const WITNESS: usize = 0;
const PREPARE: usize = 1;
const COMMIT: usize = 2;

/// What the center of a command holds when a replay starts. The default is a command without votes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CastVotes {
    /// The node that must still receive the anchor and propose its block. `None`: the center has the block.
    pub pending_proposer: Option<NodeId>,
    pub witness_voters: Vec<NodeId>,
    pub prepare_voters: Vec<NodeId>,
    pub commit_voters: Vec<NodeId>,
    pub is_prepared: bool,
    pub is_final: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub start: MissionTime,
    pub center: NodeId,
    /// `None` ends the replay at root finality.
    pub target: Option<NodeId>,
    pub votes: &'a CastVotes,
    /// When `center` logs the plan change that some links need. `None` if no link needs one.
    pub plan_change_time: Option<MissionTime>,
}

/// A time is [`MissionTime::MAX`] if the passes end first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Arrival {
    pub on_board: MissionTime,
    pub root_final: MissionTime,
    /// If the passes end before the proof: the prepare and commit votes that the center then holds. Otherwise 0.
    pub vote_count: usize,
}

/// Reusable buffers, with the narrowest bit sets that hold the fleet.
pub(crate) enum Flood<'a> {
    Small(SizedFlood<'a, 1>),
    Medium(SizedFlood<'a, 5>),
    Large(SizedFlood<'a, 16>),
}

impl<'a> Flood<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        match fleet.get_satellites().len().div_ceil(64) {
            ..=1 => Self::Small(SizedFlood::new(fleet)),
            2..=5 => Self::Medium(SizedFlood::new(fleet)),
            _ => Self::Large(SizedFlood::new(fleet)),
        }
    }

    /// `links` must be sorted by start.
    pub fn replay_command(&mut self, origin: &Origin<'_>, links: impl Iterator<Item = Link>) -> Arrival {
        match self {
            Self::Small(flood) => replay_sized(flood, origin, links),
            Self::Medium(flood) => replay_sized(flood, origin, links),
            Self::Large(flood) => replay_sized(flood, origin, links),
        }
    }
}

#[derive(Clone, Copy)]
struct Knowledge<const WORD_COUNT: usize> {
    votes: [[u64; WORD_COUNT]; 3],
    flags: u8,
}

impl<const WORD_COUNT: usize> Knowledge<WORD_COUNT> {
    const EMPTY: Self = Self { votes: [[0; WORD_COUNT]; 3], flags: 0 };

    #[inline(always)]
    fn add_vote(&mut self, kind: usize, satellite: usize) {
        self.votes[kind][satellite / 64] |= 1 << (satellite % 64);
    }

    #[inline(always)]
    fn count_votes(&self, kind: usize) -> usize {
        self.votes[kind].iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns whether `other` held anything new.
    #[inline(always)]
    fn merge_knowledge(&mut self, other: &Self) -> bool {
        let mut new_bits = u64::from(other.flags & !self.flags);
        self.flags |= other.flags;
        for (word, other_word) in self.votes.as_flattened_mut().iter_mut().zip(other.votes.as_flattened()) {
            new_bits |= other_word & !*word;
            *word |= other_word;
        }
        new_bits != 0
    }
}

pub(crate) struct SizedFlood<'a, const WORD_COUNT: usize> {
    fleet: &'a Fleet,
    knowledge: Vec<Knowledge<WORD_COUNT>>,
    /// Per node: the peer and the end of each link that has started. Ended ones are removed on use.
    open_links: Vec<Vec<(usize, MissionTime)>>,
    changed_nodes: Vec<usize>,
    /// Per node: when it received the plan change, or [`MissionTime::MAX`].
    plan_change_times: Vec<MissionTime>,
}

impl<'a, const WORD_COUNT: usize> SizedFlood<'a, WORD_COUNT> {
    fn new(fleet: &'a Fleet) -> Self {
        let node_count = fleet.get_node_count();
        Self {
            fleet,
            knowledge: vec![Knowledge::EMPTY; node_count],
            open_links: vec![Vec::new(); node_count],
            changed_nodes: Vec::new(),
            plan_change_times: vec![MissionTime::MAX; node_count],
        }
    }

    fn reset_knowledge(&mut self, center: usize, votes: &CastVotes) {
        self.knowledge.fill(Knowledge::EMPTY);
        self.plan_change_times.fill(MissionTime::MAX);
        self.open_links.iter_mut().for_each(Vec::clear);
        self.knowledge[center].flags = HAS_ANCHOR
            | if votes.is_prepared { HAS_PREPARE_CERTIFICATE } else { 0 }
            | if votes.is_final { HAS_PROOF } else { 0 };
        for (kind, voters) in
            [(WITNESS, &votes.witness_voters), (PREPARE, &votes.prepare_voters), (COMMIT, &votes.commit_voters)]
        {
            for satellite in voters.iter().filter_map(|voter| self.fleet.get_satellites().binary_search(voter).ok()) {
                self.knowledge[center].add_vote(kind, satellite);
                self.knowledge[satellite].flags |= HAS_BLOCK | if kind == COMMIT { HAS_PREPARE_CERTIFICATE } else { 0 };
            }
        }
        self.changed_nodes.clear();
        self.changed_nodes.push(center);
    }

    /// Adds what `node` derives from its knowledge: the block, its own votes, and the proof.
    #[inline(always)]
    fn apply_protocol(&mut self, node: usize, proposer: usize, center: usize) {
        let known = &mut self.knowledge[node];
        let quorum_size = self.fleet.quorum_size;
        let is_voter = self.fleet.is_voter(node);
        if node == proposer && known.flags & HAS_ANCHOR != 0 {
            known.flags |= HAS_BLOCK;
        }
        if is_voter && known.flags & HAS_BLOCK != 0 {
            known.add_vote(WITNESS, node);
            known.add_vote(PREPARE, node);
        }
        if known.count_votes(PREPARE) >= quorum_size {
            known.flags |= HAS_PREPARE_CERTIFICATE;
        }
        if is_voter && known.flags & HAS_PREPARE_CERTIFICATE != 0 {
            known.add_vote(COMMIT, node);
        }
        if node == center
            && (known.count_votes(COMMIT) >= quorum_size
                || (self.fleet.has_witness_votes && known.count_votes(WITNESS) >= quorum_size))
        {
            known.flags |= HAS_PROOF;
        }
    }

    #[inline(always)]
    fn forward_knowledge(&mut self, node: usize, now: MissionTime) {
        let known = self.knowledge[node];
        let open_links = &mut self.open_links[node];
        let mut index = 0;
        while let Some(&(peer, end)) = open_links.get(index) {
            if end <= now {
                open_links.swap_remove(index);
                continue;
            }
            if self.knowledge[peer].merge_knowledge(&known) {
                self.changed_nodes.push(peer);
            }
            index += 1;
        }
    }

    #[inline(always)]
    fn open_link(&mut self, link: &Link) {
        let [first, second] = link.nodes.map(usize::from);
        if link.needs_plan_change {
            let received_at = self.plan_change_times[first].max(self.plan_change_times[second]);
            if link.start.get_ms_since(received_at) < self.fleet.get_margin_ms() {
                return;
            }
        }
        for (sender, receiver) in [(first, second), (second, first)] {
            self.open_links[sender].push((receiver, link.end));
            let known = self.knowledge[sender];
            if self.knowledge[receiver].merge_knowledge(&known) {
                self.changed_nodes.push(receiver);
            }
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+popcnt"))]
fn replay_sized<const WORD_COUNT: usize, Links: Iterator<Item = Link>>(
    flood: &mut SizedFlood<'_, WORD_COUNT>,
    origin: &Origin<'_>,
    links: Links,
) -> Arrival {
    let mut arrival = Arrival { on_board: MissionTime::MAX, root_final: MissionTime::MAX, vote_count: 0 };
    let nodes = [origin.center, origin.votes.pending_proposer.unwrap_or(origin.center)];
    let [Some(center), Some(proposer)] = nodes.map(|node| flood.fleet.get_index(node)) else { return arrival };
    let target = origin.target.and_then(|target| flood.fleet.get_index(target));
    flood.reset_knowledge(center, origin.votes);
    let mut links = links.filter(|link| link.end > origin.start).peekable();
    let mut now = origin.start;
    let mut plan_change_time = origin.plan_change_time;
    loop {
        while let Some(node) = flood.changed_nodes.pop() {
            if flood.knowledge[node].flags & HAS_PLAN_CHANGE != 0 {
                flood.plan_change_times[node] = flood.plan_change_times[node].min(now);
            }
            flood.apply_protocol(node, proposer, center);
            flood.forward_knowledge(node, now);
        }
        if flood.knowledge[center].flags & HAS_PROOF != 0 {
            arrival.root_final = arrival.root_final.min(now);
            let Some(target) = target else { return arrival };
            if flood.knowledge[target].flags & HAS_PROOF != 0 {
                return Arrival { on_board: now, ..arrival };
            }
        }
        if let Some(time) = plan_change_time.take_if(|time| links.peek().is_some_and(|link| *time <= link.start)) {
            now = now.max(time);
            flood.knowledge[center].flags |= HAS_PLAN_CHANGE;
            flood.changed_nodes.push(center);
            continue;
        }
        let Some(link) = links.next() else {
            let known = &flood.knowledge[center];
            if known.flags & HAS_PROOF == 0 {
                arrival.vote_count = known.count_votes(PREPARE) + known.count_votes(COMMIT);
            }
            return arrival;
        };
        now = now.max(link.start);
        flood.open_link(&link);
    }
}
