//! Proofs against witnessed headers, undecided tails, and the answers to claims.

use crate::branch::*;
use crate::forks::{create_fork, find_evidence};
use orbital_protocol::*;

/// Returns the whole log of `branch` as the anchor of a witnessed child of genesis.
fn witness_branch(branch: &Branch) -> RootAnchor {
    branch.fleet.witness_log(&branch.fleet.genesis.create_snapshot(), &branch.log, LOG).get_anchor(LOG).unwrap()
}

fn receive_anchor(branch: &mut Branch, anchor: &RootAnchor) {
    branch.apply_input(|machine, log, now| machine.handle_witnessed_anchor(log, now, anchor.clone()));
}

/// Returns the verified status, and whether its proof is against a witnessed header.
fn read_status(branch: &Branch, winner: Option<&dyn LogView>, index: u64) -> (EntryStatus, bool) {
    let proof = EntryProof::from_json(&branch.prove_entry(winner, index).unwrap().to_json()).unwrap();
    let entry = proof.verify(&branch.fleet.create_verifier()).unwrap();
    (entry.status, entry.is_witnessed)
}

#[test]
fn prove_against_witnessed_header_until_final_head_covers_entry() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let first_index = branch.commit_action(10, "first");
    let head = branch.fleet.finalize_log(&branch.fleet.genesis.create_snapshot(), &branch.log, LOG);
    let second_index = branch.commit_action(20, "second");
    let anchor = witness_branch(&branch);
    let third_index = branch.commit_action(30, "third");
    receive_anchor(&mut branch, &anchor);
    assert_eq!(read_status(&branch, None, first_index), (EntryStatus::RootFinal, true));
    branch.receive_snapshot(&head);
    assert_eq!(read_status(&branch, None, first_index), (EntryStatus::RootFinal, false));
    assert_eq!(read_status(&branch, None, second_index), (EntryStatus::RootFinal, true));
    assert_eq!(read_status(&branch, None, third_index), (EntryStatus::GroundFinal, false));
}

#[test]
fn release_burn_only_from_witnessed_branch() {
    let (mut winner, mut loser, _) = create_fork();
    for branch in [&mut winner, &mut loser] {
        branch.commit_entry(602, create_command(&branch.fleet, BURN_APID, 2));
    }
    let anchor = witness_branch(&winner);
    let classes = [&mut winner, &mut loser].map(|branch| {
        receive_anchor(branch, &anchor);
        branch.gateway_messages.iter().find_map(|message| {
            let ToGateway::Command(bundle) = message else { return None };
            Some(bundle.verify(&branch.fleet.create_verifier(), &branch.fleet.genesis.create_snapshot().state))
        })
    });
    assert_eq!(classes, [Some(Ok(CommandClass::Hazardous)), None]);
}

#[test]
fn orphan_rival_of_witnessed_entry() {
    let (winner, mut loser, fork_index) = create_fork();
    receive_anchor(&mut loser, &witness_branch(&winner));
    assert_eq!(read_status(&loser, None, fork_index), (EntryStatus::Contested, false));
    assert_eq!(read_status(&loser, Some(&winner.log), fork_index), (EntryStatus::Orphaned, true));
}

#[test]
fn reject_other_verdicts_under_witnessed_header() {
    let (winner, mut loser, fork_index) = create_fork();
    let ground_final = loser.prove_entry(None, fork_index).unwrap();
    receive_anchor(&mut loser, &witness_branch(&winner));
    let contested = loser.prove_entry(None, fork_index).unwrap();
    let ground = contested.verdict.get_ground_certificate().unwrap().clone();
    let orphaned = EntryProof { verdict: Verdict::Orphaned { ground, winner: None }, ..contested.clone() };
    let fleet = &loser.fleet;
    let genesis = fleet.genesis.create_snapshot();
    for (mut proof, is_closed) in [(ground_final, false), (contested, false), (orphaned, true)] {
        // The record has an anchor, as every record that witness votes cover.
        let mut shared = Branch::new(fleet, &ALL);
        let shared_size = shared.commit_action(10, "shared") + 1;
        if let Verdict::GroundFinal { extension, .. } = &mut proof.verdict {
            *extension = orbital_merkle::PrefixProof::read(&loser.log, shared_size, proof.tree_size).unwrap();
        }
        let change_state = |state: &mut RootState| {
            fleet.anchor_log(state, &shared.log, LOG);
            if is_closed {
                state.apply_evidence(&fleet.context, &find_evidence(&loser)).unwrap();
            }
        };
        proof.root_record = fleet.finalize_block(&genesis, change_state).prove_record(LOG).unwrap();
        proof.verify(&fleet.create_verifier()).unwrap();
        proof.root_record.head = fleet.witness_block(&genesis, change_state).head;
        let expected = CertificateError::Malformed("certificate does not commit the head");
        assert_eq!(proof.verify(&fleet.create_verifier()), Err(expected.into()));
    }
}

#[test]
fn keep_witnessed_entry_final_in_undecided_tail() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let witnessed_index = branch.commit_action(10, "witnessed");
    let anchor = witness_branch(&branch);
    let tail_index = branch.commit_action(20, "tail");
    receive_anchor(&mut branch, &anchor);
    branch.receive_snapshot(&branch.fleet.close_disputed_log(
        &branch.fleet.genesis.create_snapshot(),
        &branch.log,
        LOG,
    ));
    assert_eq!(read_status(&branch, None, witnessed_index), (EntryStatus::RootFinal, true));
    assert_eq!(read_status(&branch, None, tail_index), (EntryStatus::Contested, false));
    let mut proof = branch.prove_entry(None, tail_index).unwrap();
    proof.verdict = Verdict::Orphaned { ground: proof.verdict.get_ground_certificate().unwrap().clone(), winner: None };
    assert!(matches!(proof.verify(&branch.fleet.create_verifier()), Err(ProofError::WrongStatus { .. })));
}

#[test]
fn reject_undecided_verdict_on_active_log() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let index = branch.commit_action(10, "entry");
    let mut proof = branch.prove_entry(None, index).unwrap();
    proof.verdict = Verdict::Undecided { ground: proof.verdict.get_ground_certificate().unwrap().clone() };
    assert!(matches!(proof.verify(&branch.fleet.create_verifier()), Err(ProofError::WrongStatus { .. })));
}

#[test]
fn resolve_claims_and_anchor_from_the_largest() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let certificates = [10, 20].map(|time_s| {
        branch.commit_action(time_s, "claimed");
        branch.fleet.sign_anchor(&branch.log, LOG, 0, 1..=5).certificate
    });
    branch.commit_action(601, "load");
    let request = ResolutionRequest { start_size: 0, claims: Claims::new(LOG, certificates) };
    let machine = &mut branch.nodes[0].machine;
    let answers = machine.answer_claims(&branch.log, &request).unwrap();
    let [ToGateway::Resolution(resolution), ToGateway::Anchor(anchor)] = &answers[..] else { panic!("{answers:?}") };
    let mut state = branch.fleet.genesis.create_snapshot().state;
    state.apply_claims(&branch.fleet.context, &request.claims).unwrap();
    state.apply_resolution(resolution).unwrap();
    state.apply_anchor(&branch.fleet.context, anchor).unwrap();
    assert_eq!(state.get_log_size(LOG), machine.get_anchored_size());
}

#[test]
fn build_evidence_from_claim_on_other_branch() {
    let (winner, mut loser, _) = create_fork();
    let claims = Claims::new(LOG, witness_branch(&winner).state.certificate);
    let request = ResolutionRequest { start_size: 0, claims };
    loser.apply_input(|machine, log, _| machine.answer_claims(log, &request).map(|answers| assert_eq!(answers, [])));
    find_evidence(&loser);
}
