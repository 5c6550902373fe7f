//! The rulings that the adversary can assemble from the denials of one state.

use super::{log_change::*, tree::*};
use crate::forge::*;
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The encoded denials that each honest satellite has signed.
pub type Denials = [BTreeSet<Vec<u8>>; 3];

/// The anchors that a ruling can have, valid or not.
const RULING_PATHS: &[&[&str]] = &[&[], &["a"], &["aa"], &["ab"], &["b"], &["a", "aa"], &["a", "ab"], &["b", "aa"]];
const BYZANTINE_SATELLITE: NodeId = NodeId(SATELLITE_COUNT as u16);

/// Lists the branches at which any selection of the honest denials, with any Byzantine one, ends the forked log.
pub fn list_rulings(tree: &ModelTree<'_>, state: &RootState, denials: &Denials) -> BTreeSet<&'static str> {
    let log = get_log(FORKED_CENTER_INDEX);
    let mut selections = vec![Vec::new()];
    for (signer, denials) in (1..).map(NodeId).zip(denials) {
        let earlier_selections = selections.clone();
        for denial in denials.iter().map(|denial| [(signer, denial.as_slice())]) {
            selections.extend(earlier_selections.iter().map(|denials| [&denials[..], &denial].concat()));
        }
    }
    let mut branches = BTreeSet::new();
    for path in RULING_PATHS {
        let Some(anchors) = link_branches(tree.forge, log, state.get_log_size(log), path.iter().copied()) else {
            continue;
        };
        for honest_denials in &selections {
            let ruled_states = if tree.has_endorsers() {
                apply_rulings(tree, state, honest_denials, &anchors)
            } else {
                Vec::from_iter(apply_plain_ruling(tree, state, honest_denials, path, &anchors))
            };
            branches.extend(ruled_states.iter().map(|state| get_branch(state, log)));
        }
    }
    branches
}

/// Every endorser is hacked, so the ruling can try to keep any branch. The Byzantine satellite names the last of `anchors`.
fn apply_rulings(
    tree: &ModelTree<'_>,
    state: &RootState,
    honest_denials: &[(NodeId, &[u8])],
    anchors: &[Anchor],
) -> Vec<RootState> {
    let log = get_log(FORKED_CENTER_INDEX);
    let committee = tree.find_denying_committee(state);
    let closing_size = state.get_log_size(log);
    let endorse_branch = |branch| tree.forge.endorse_branch(state.registry.get_endorsers(), log, closing_size, branch);
    let byzantine_denial = Denial { log, exception: anchors.last().map(|anchor| *anchor.get_checkpoint()) };
    let denials = honest_denials.iter().map(|(signer, denial)| (*signer, codec::decode(denial).unwrap()));
    let sign_denial = |(signer, denial): (NodeId, Denial)| SignedDenial {
        log,
        exception: denial.exception.map(|checkpoint| endorse_branch(find_branch(&checkpoint))),
        signer,
        signature: tree.sign_statement(committee.epoch, signer, &denial),
    };
    let denials = Vec::from_iter(denials.chain([(BYZANTINE_SATELLITE, byzantine_denial)]).map(sign_denial));
    let difference = Difference::compute(&codec::encode(&state.registry.committee), &codec::encode(committee));
    let apply_ruling = |kept| {
        let ruling = tree.forge.assemble_ruling(&denials, anchors, kept);
        let mut ruled_state = state.clone();
        let ruling = Ruling { committee_difference: Some(difference.clone()), ..ruling };
        ruled_state.apply_ruling(&tree.forge.fleet.context, &ruling).ok().map(|()| ruled_state)
    };
    let tail_branches = FORKED_BRANCHES.into_iter().filter(|branch| branch.len() as u64 > closing_size);
    tail_branches.map(endorse_branch).map(Some).chain([None]).filter_map(apply_ruling).collect()
}

fn apply_plain_ruling(
    tree: &ModelTree<'_>,
    state: &RootState,
    honest_denials: &[(NodeId, &[u8])],
    path: &[&str],
    anchors: &[Anchor],
) -> Option<RootState> {
    let log = get_log(FORKED_CENTER_INDEX);
    let committee = tree.find_denying_committee(state);
    let sign_denial = |(signer, denial): (NodeId, PlainDenial)| {
        let signature = tree.sign_ed25519(committee.epoch, signer, &denial);
        SignedPlainDenial { denial, signer, signature }
    };
    let denials = honest_denials.iter().map(|(signer, denial)| (*signer, codec::decode(denial).unwrap()));
    let denials = denials.chain([(BYZANTINE_SATELLITE, tree.forge.create_plain_denial(log, path))]).map(sign_denial);
    let ruling = PlainRuling {
        log,
        anchors: anchors.to_vec(),
        links: Vec::new(),
        denials: denials.collect(),
        committee: Some(committee.clone()),
    };
    let mut ruled_state = state.clone();
    ruled_state.apply_plain_ruling(&tree.forge.fleet.context, &ruling).ok().map(|()| ruled_state)
}
