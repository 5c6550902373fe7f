//! What a block can do to a log whose checkpoints satellites lock. A checkpoint is named by its branch.

use crate::{branch::*, forge::*};
use LogItem::{Anchor, Claims, Endorsement, Resolution, UnendorsedAnchor, UnendorsedResolution};
use orbital_protocol::*;
use orbital_root::Item;
use std::sync::LazyLock;

/// The index of the center whose validators certify every branch.
pub const FORKED_CENTER_INDEX: u16 = 0;
/// The index of the center whose validators certify only the prefixes of [`HONEST_BRANCH`].
pub const HONEST_CENTER_INDEX: u16 = 1;
pub const HONEST_BRANCH: &str = "aaa";
pub const FORKED_BRANCHES: [&str; 4] = ["a", "aa", "ab", "b"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogItem {
    /// With its endorsement, if the committee has endorsers.
    Anchor(&'static str),
    UnendorsedAnchor(&'static str),
    /// Of the log's checkpoint.
    Endorsement,
    Claims(&'static [&'static str]),
    /// With an endorsement, like `Anchor`.
    Resolution,
    UnendorsedResolution,
}

/// The items of one block for one log.
pub type LogChange = &'static [LogItem];

pub const NO_CHANGES: &[LogChange] = &[&[]];
/// This list and the next are subsets of [`FORKED_CHANGES`], for the expensive searches.
pub const MINIMAL_FORKED_CHANGES: &[LogChange] = &[&[], &[Anchor("a")], &[Claims(&["b"])], &[Resolution]];
pub const BASIC_FORKED_CHANGES: &[LogChange] = &[
    &[],
    &[Anchor("a")],
    &[Anchor("aa")],
    &[Anchor("ab")],
    &[Anchor("b")],
    &[Claims(&["a", "ab"])],
    &[Claims(&["ab"])],
    &[Claims(&["b"])],
    &[Resolution],
];
pub const FORKED_CHANGES: &[LogChange] = &[
    &[],
    &[Anchor("a")],
    &[Anchor("aa")],
    &[Anchor("ab")],
    &[Anchor("b")],
    &[Claims(&["a"])],
    &[Claims(&["aa"])],
    &[Claims(&["ab"])],
    &[Claims(&["b"])],
    &[Claims(&["a", "ab"])],
    &[Claims(&["a", "b"])],
    &[Claims(&["a", "ab"]), Resolution],
    &[Claims(&["b"]), Resolution],
    &[Resolution],
    &[Resolution, Claims(&["ab"])],
];
/// The changes in which endorsed and unendorsed checkpoints differ.
pub const ENDORSEMENT_CHANGES: &[LogChange] = &[
    &[],
    &[Anchor("a")],
    &[Anchor("aa")],
    &[Anchor("b")],
    &[UnendorsedAnchor("a")],
    &[UnendorsedAnchor("aa")],
    &[UnendorsedAnchor("b")],
    &[Endorsement],
    &[Claims(&["b"])],
    &[UnendorsedResolution],
];
pub const HONEST_CHANGES: &[LogChange] = &[
    &[],
    &[Anchor("a")],
    &[Anchor("aa")],
    &[Claims(&["a"])],
    &[Claims(&["aa"])],
    &[Claims(&["a", "aa"]), Resolution],
    &[Resolution],
];

impl LogItem {
    /// Returns `None` if the item is not larger than `state`. The production code decides whether it applies.
    pub fn create_items(self, forge: &Forge, log: LogId, root: &RootState) -> Option<Vec<Item>> {
        let state = &root.chain.logs[&log];
        let link_branch = |branch| link_branches(forge, log, state.get_size(), [branch])?.pop();
        Some(vec![match self {
            Anchor(branch) => return Some(forge.endorse_anchor(root, link_branch(branch)?)),
            UnendorsedAnchor(branch) => Item::Anchor(link_branch(branch)?.into()),
            Endorsement => forge.endorse_checkpoint(root, state.get_checkpoint(log))?,
            Claims(branches) => {
                let certificates = branches.iter().map(|branch| forge.anchor_branch(log, 0, branch).certificate);
                Item::Claims(orbital_protocol::Claims::new(log, certificates).into())
            }
            Resolution | UnendorsedResolution => {
                let branches = state.dispute.get_claims().iter().map(|claim| find_branch(&claim.statement.checkpoint));
                let anchors = link_branches(forge, log, state.get_size(), branches)?;
                let endorsement = forge.endorse_checkpoint(root, *anchors.last()?.get_checkpoint());
                let resolution = Item::Resolution(orbital_protocol::Resolution { log, anchors }.into());
                return Some([resolution].into_iter().chain(endorsement.filter(|_| self == Resolution)).collect());
            }
        }])
    }
}

/// Returns consecutive anchors from `start_size` through `branches`, or `None` unless their sizes increase.
pub fn link_branches<'a>(
    forge: &Forge,
    log: LogId,
    mut start_size: u64,
    branches: impl IntoIterator<Item = &'a str>,
) -> Option<Vec<orbital_protocol::Anchor>> {
    let mut anchors = Vec::new();
    for branch in branches {
        if branch.len() as u64 <= start_size {
            return None;
        }
        anchors.push(forge.anchor_branch(log, start_size, branch));
        start_size = branch.len() as u64;
    }
    Some(anchors)
}

pub fn find_branch(checkpoint: &Checkpoint) -> &'static str {
    static ROOTS: LazyLock<Vec<(Hash, &str)>> = LazyLock::new(|| {
        let branches = FORKED_BRANCHES.into_iter().chain(["", HONEST_BRANCH]);
        branches.map(|branch| (compute_checkpoint(get_log(0), branch).root, branch)).collect()
    });
    ROOTS.iter().find(|(root, _)| *root == checkpoint.root).expect("validators certify only the known branches").1
}

/// Returns the branch of the checkpoint of `log` in `state`.
pub fn get_branch(state: &RootState, log: LogId) -> &'static str {
    find_branch(&state.chain.logs[&log].get_checkpoint(log))
}
