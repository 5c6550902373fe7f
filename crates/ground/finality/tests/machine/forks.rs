use crate::branch::*;
use orbital_finality::*;
use orbital_protocol::*;
use serde_json::Value;

/// Validators 1 to 3 sign both branches. Returns the branches and the first index at which they differ.
pub fn create_fork() -> (Branch, Branch, u64) {
    let fleet = create_fleet();
    let mut branches = [Branch::new(&fleet, &[1, 2, 3, 4, 5]), Branch::new(&fleet, &[1, 2, 3, 6, 7])];
    let mut fork_index = 0;
    for (branch, name) in branches.iter_mut().zip(["winner", "loser"]) {
        branch.commit_action(10, "shared");
        fork_index = branch.commit_action(20, name);
        branch.commit_action(601, "load");
    }
    let [winner, loser] = branches;
    (winner, loser, fork_index)
}

pub fn find_evidence(branch: &Branch) -> ForkEvidence {
    let select = |message: &ToGateway| {
        if let ToGateway::Evidence(evidence) = message { Some((**evidence).clone()) } else { None }
    };
    let evidence = branch.gateway_messages.iter().find_map(select).unwrap();
    let validators = branch.fleet.genesis.registry.get_validators(LOG).unwrap();
    assert_eq!(evidence.verify(&branch.fleet.context, validators), Ok([1, 2, 3].map(ValidatorId).to_vec()));
    evidence
}

fn close_epoch(branch: &Branch, parent: &RootSnapshot) -> RootSnapshot {
    branch
        .fleet
        .finalize_block(parent, |state| state.apply_evidence(&branch.fleet.context, &find_evidence(branch)).unwrap())
}

#[test]
fn detect_fork_from_peer_and_orphan_both_branches_without_anchor() {
    let (mut first, second, fork_index) = create_fork();
    for (sender, message) in second.broadcasts.iter().filter(|(sender, _)| sender.0 == 7) {
        first.apply_input(|machine, log, now| machine.handle_peer_message(log, now, *sender, message.clone()));
    }
    assert_eq!(first.verify_status(None, fork_index), EntryStatus::Contested);
    assert!(!first.nodes[4].machine.get_prover().is_acknowledging());
    first.receive_snapshot(&close_epoch(&first, &first.fleet.genesis.create_snapshot()));
    assert_eq!(first.verify_status(None, fork_index), EntryStatus::Orphaned);
}

#[test]
fn detect_longer_branch_that_only_a_client_has_seen() {
    let (mut first, mut second, fork_index) = create_fork();
    second.commit_action(700, "load");
    let receipt = CheckpointCertificate::Receipt(second.receipt.unwrap());
    first.apply_input(|machine, log, _| machine.handle_certificate(log, receipt.clone()));
    assert_eq!(first.verify_status(None, fork_index), EntryStatus::GroundFinal);
    first.commit_action(800, "load");
    find_evidence(&first);
}

#[test]
fn confirm_only_an_anchor_that_the_root_has_covered_on_the_local_branch() {
    let (mut winner, mut loser, _) = create_fork();
    let fleet = winner.fleet.clone();
    let [winning, losing] = [&winner, &loser].map(|branch| fleet.sign_anchor(&branch.log, LOG, 0, 1..=5).certificate);
    let is_confirmed = |branch: &mut Branch, certificate: &AnchorCertificate| {
        branch.gateway_messages.clear();
        let shown = CheckpointCertificate::Anchor(certificate.clone());
        branch.apply_input(|machine, log, _| machine.handle_certificate(log, shown.clone()));
        branch.gateway_messages.contains(&ToGateway::MatchingAnchor(certificate.statement.checkpoint))
    };
    assert!(!is_confirmed(&mut winner, &winning), "confirmed an anchor beyond the final head");
    [&mut winner, &mut loser].into_iter().for_each(|branch| _ = branch.commit_action(700, "load"));
    let head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &winner.log, LOG);
    [&mut winner, &mut loser].into_iter().for_each(|branch| branch.receive_snapshot(&head));
    assert!(is_confirmed(&mut winner, &winning));
    assert!(!is_confirmed(&mut winner, &losing) && !is_confirmed(&mut loser, &losing));
}

#[test]
fn keep_private_receipt_behind_public_receipts_while_catching_up() {
    let (mut lagging, mut private, _) = create_fork();
    private.commit_action(700, "load");
    let mut public = lagging.log.clone();
    let local_size = lagging.log.get_size();
    public.fill_to_size(local_size + 4096);
    let checkpoints = (1..4096).map(|offset| Checkpoint::read(&public, LOG, local_size + offset).unwrap());
    let receipts: Vec<_> = checkpoints.map(|checkpoint| lagging.fleet.sign_receipt(checkpoint, 1..=5)).collect();
    for receipt in private.receipt.into_iter().chain(receipts) {
        lagging.nodes[4].machine.handle_certificate(&lagging.log, CheckpointCertificate::Receipt(receipt)).unwrap();
    }
    lagging.commit_action(800, "load");
    find_evidence(&lagging);
}

#[test]
fn never_show_losing_branch_as_final() {
    let (winner, mut loser, fork_index) = create_fork();
    let burn_index = loser.commit_entry(602, create_command(&loser.fleet, BURN_APID, 2));
    let anchored = winner.finalize_anchors(&winner.fleet.genesis.create_snapshot());
    loser.receive_snapshot(&anchored);
    assert_eq!(loser.nodes[4].machine.get_branch_status(), BranchStatus::Diverged);
    assert_eq!(loser.verify_status(None, fork_index), EntryStatus::Contested);
    assert_eq!(loser.verify_status(Some(&winner.log), fork_index - 1), EntryStatus::RootFinal);
    assert_eq!(loser.verify_status(Some(&winner.log), fork_index), EntryStatus::Orphaned);
    assert_eq!(loser.verify_status(None, burn_index), EntryStatus::Contested);
    loser.receive_snapshot(&close_epoch(&loser, &anchored));
    assert_eq!(loser.verify_status(None, burn_index), EntryStatus::Orphaned);
    assert_eq!(loser.prove_entry(None, fork_index), Err(ReadError::Unavailable(fork_index)));
    assert!(!loser.gateway_messages.iter().any(|message| matches!(message, ToGateway::Command(_))));
}

#[test]
fn release_burn_under_missed_head_while_newest_anchor_is_withheld() {
    let fleet = create_fleet();
    let mut hidden = Branch::new(&fleet, &[1, 2, 3, 4, 5]);
    let mut honest = Branch::new(&fleet, &[1, 2, 3, 6, 7]);
    hidden.commit_entry(10, create_command(&fleet, BURN_APID, 2));
    honest.commit_entry(10, create_command(&fleet, BURN_APID, 2));
    let missed = fleet.finalize_log(&fleet.genesis.create_snapshot(), &honest.log, LOG);
    hidden.commit_action(5000, "withheld");
    honest.receive_snapshot(&fleet.finalize_log(&missed, &hidden.log, LOG));
    let is_released =
        |branch: &Branch| branch.gateway_messages.iter().any(|message| matches!(message, ToGateway::Command(_)));
    assert!(!is_released(&honest));
    honest.apply_input(|machine, log, now| machine.handle_older_head(log, now, &missed));
    assert!(is_released(&honest));
}

#[test]
fn serve_older_head_while_longer_winner_is_withheld() {
    let fleet = create_fleet();
    let mut hidden = Branch::new(&fleet, &[1, 2, 3, 4, 5]);
    let mut honest = Branch::new(&fleet, &[1, 2, 3, 6, 7]);
    hidden.commit_action(10, "shared");
    let shared_index = honest.commit_action(10, "shared");
    let first = fleet.finalize_log(&fleet.genesis.create_snapshot(), &honest.log, LOG);
    honest.receive_snapshot(&first);
    let index = honest.commit_action(20, "honest");
    hidden.commit_action(5000, "withheld");
    honest.receive_snapshot(&fleet.finalize_log(&first, &hidden.log, LOG));
    assert_eq!(honest.verify_status(None, shared_index), EntryStatus::RootFinal);
    assert_eq!(honest.prove_entry(None, index), Err(ReadError::Unavailable(index)));
}

/// Returns copies of `value`, each with one number or hex string changed.
fn list_mutations(value: &Value) -> Vec<Value> {
    fn replace_child<Key: serde_json::value::Index>(value: &Value, key: Key) -> Vec<Value> {
        let replace = |child| {
            let mut copy = value.clone();
            copy[&key] = child;
            copy
        };
        list_mutations(&value[&key]).into_iter().map(replace).collect()
    }
    match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::Bool(flag) => vec![(!flag).into()],
        Value::String(text) => vec![format!("{}{}", if text.starts_with('0') { '1' } else { '0' }, &text[1..]).into()],
        Value::Array(items) => (0..items.len()).flat_map(|index| replace_child(value, index)).collect(),
        Value::Object(fields) => fields.keys().flat_map(|key| replace_child(value, key)).collect(),
        Value::Null => Vec::new(),
    }
}

/// Returns one proof of each kind, under a head that follows a committee change.
fn list_proofs() -> (orbital_fixtures::TestFleet, Vec<EntryProof>) {
    let (mut winner, mut loser, fork_index) = create_fork();
    let fleet = winner.fleet.clone();
    let retirement = fleet.sign_governance(0, vec![GovernanceAction::RetireSatellite { id: NodeId(4) }]);
    let changed = fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        state.apply_governance(&fleet.context, &retirement).unwrap()
    });
    let anchored = winner.finalize_anchors(&changed);
    winner.receive_snapshot(&anchored);
    loser.receive_snapshot(&anchored);
    let last_index = loser.log.get_size() - 1;
    let mut proofs = vec![
        winner.prove_entry(None, fork_index),
        winner.prove_entry(None, last_index),
        loser.prove_entry(Some(&winner.log), fork_index),
        loser.prove_entry(None, last_index),
    ];
    loser.receive_snapshot(&close_epoch(&loser, &anchored));
    proofs.push(loser.prove_entry(None, last_index));
    (fleet, proofs.into_iter().map(Result::unwrap).collect())
}

#[test]
fn reject_proof_file_with_any_value_changed() {
    let (fleet, proofs) = list_proofs();
    for proof in proofs {
        let verify = |value: &Value| EntryProof::from_json(&value.to_string())?.verify(&fleet.create_verifier());
        let value = serde_json::from_str(&proof.to_json()).unwrap();
        assert_eq!(verify(&value).unwrap().status, proof.verdict.get_status());
        let mutations = list_mutations(&value);
        assert!(mutations.len() > 50);
        mutations.iter().for_each(|mutation| assert!(verify(mutation).is_err(), "{mutation}"));
    }
}

#[test]
fn reject_verdict_that_the_record_contradicts() {
    let (fleet, proofs) = list_proofs();
    let [root_final, ground_final, replaced, contested, closed] = &proofs[..] else { unreachable!() };
    let Verdict::GroundFinal { ground: winning_ground, extension } = ground_final.verdict.clone() else {
        unreachable!()
    };
    let losing_ground = contested.verdict.get_ground_certificate().unwrap().clone();
    let forgeries = [
        EntryProof { verdict: root_final.verdict.clone(), ..ground_final.clone() },
        EntryProof { root_record: closed.root_record.clone(), ..ground_final.clone() },
        EntryProof { root_record: closed.root_record.clone(), ..contested.clone() },
        EntryProof { verdict: Verdict::GroundFinal { ground: losing_ground.clone(), extension }, ..contested.clone() },
        EntryProof { verdict: Verdict::Orphaned { ground: winning_ground, winner: None }, ..ground_final.clone() },
        EntryProof { verdict: Verdict::Orphaned { ground: losing_ground, winner: None }, ..replaced.clone() },
    ];
    for (index, forgery) in forgeries.iter().enumerate() {
        assert!(forgery.verify(&fleet.create_verifier()).is_err(), "forgery {index}");
    }
}
