use crate::branch::*;
use orbital_finality::*;
use orbital_protocol::*;

#[test]
fn anchor_each_interval_at_aligned_size_with_two_validators_down() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1, 3, 4, 6, 7]);
    (1..=40).for_each(|step| _ = branch.commit_action(step * 47, "load"));
    let anchors = branch.list_anchors();
    assert_eq!(anchors.len(), 3);
    for (anchor, cut_s) in anchors.iter().zip([600, 1200, 1800]) {
        let size = anchor.get_checkpoint().size;
        assert!(
            ((cut_s - 10) * 20_000..=cut_s * 20_000 + 1).contains(&size) && size.trailing_zeros() >= 17,
            "size {size}"
        );
    }
    let snapshot = branch.finalize_anchors(&fleet.genesis.create_snapshot());
    let size = anchors[2].get_checkpoint().size;
    assert_eq!(snapshot.state.chain.logs[&LOG].get_size(), size);
    assert_eq!(branch.verify_status(None, size - 1), EntryStatus::GroundFinal);
    branch.receive_snapshot(&snapshot);
    assert_eq!(branch.verify_status(None, size - 1), EntryStatus::RootFinal);
    assert_eq!(branch.verify_status(None, size), EntryStatus::GroundFinal);
}

#[test]
fn align_anchors_of_large_fleet_within_quarter_of_interval_and_after_last_hazardous_command() {
    for (format, expected_zero_count) in [(FleetFormat::V3, 17), (FleetFormat::V4, 22)] {
        let fleet = orbital_fixtures::TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(65, 2) });
        let mut branch = Branch::new(&fleet, &ALL);
        (1..=770).for_each(|step| _ = branch.commit_action(step * 5, "load"));
        let sizes = Vec::from_iter(branch.list_anchors().iter().map(|anchor| anchor.get_checkpoint().size));
        let zero_count = sizes.iter().map(|size| size.trailing_zeros()).min().unwrap();
        assert!((expected_zero_count..expected_zero_count + 4).contains(&zero_count), "{format}: {sizes:?}");
        assert!(sizes.len() == 3 && sizes[2] >= 3300 * 20_000, "{format}: {sizes:?}");

        let index = branch.commit_entry(3990, create_command(&fleet, BURN_APID, 2));
        (1..=5).for_each(|step| _ = branch.commit_action(3990 + step * 5, "load"));
        assert!(branch.list_anchors()[3].get_checkpoint().size > index, "{format}");
    }
}

#[test]
fn anchor_idle_log_then_stop_timers() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let index = branch.commit_action(5, "last");
    branch.now = branch.nodes[0].machine.get_deadline().unwrap();
    branch.apply_input(|machine, log, now| machine.handle_timeout(log, now));
    assert_eq!(branch.list_anchors()[0].get_checkpoint().size, index + 1);
    assert_eq!(branch.nodes[0].machine.get_deadline(), None);
}

#[test]
fn form_anchor_despite_invalid_share() {
    let mut reference = Branch::new(&create_fleet(), &ALL);
    let mut branch = Branch::new(&create_fleet(), &[2, 3, 4, 5, 6]);
    reference.commit_action(601, "load");
    let statement = reference.list_anchors()[0].certificate.statement;
    let forged = PeerMessage::Share { statement, signature: BlsSignature([1; 48]) };
    branch.apply_input(|machine, log, now| machine.handle_peer_message(log, now, ValidatorId(1), forged.clone()));
    branch.commit_action(601, "load");
    assert_eq!(branch.list_anchors()[0].certificate.signers, Bitmap::from_indexes(7, 1..6));
}

#[test]
fn sign_again_after_shares_are_lost() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    branch.commit_action(5, "last");
    for node in &mut branch.nodes {
        node.machine.handle_timeout(&branch.log, MissionTime::from_seconds(600)).unwrap();
        assert_eq!(node.machine.poll_effects().peer_messages.len(), 1);
    }
    branch.now = branch.nodes[0].machine.get_deadline().unwrap();
    branch.apply_input(|machine, log, now| machine.handle_timeout(log, now));
    assert_eq!(branch.list_anchors().len(), 1);
}

#[test]
fn rebuild_anchor_on_unknown_final_size() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_action(100, "early");
    let snapshot = fleet.finalize_log(&fleet.genesis.create_snapshot(), &branch.log, LOG);
    branch.commit_action(601, "late");
    branch.receive_snapshot(&snapshot);
    let next = branch.finalize_anchors(&snapshot);
    assert_eq!(next.state.chain.logs[&LOG].get_size(), branch.nodes[0].machine.get_anchored_size());
}

#[test]
fn anchor_closing_entry_at_once() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let index = branch.commit_entry(5, Entry::Closing);
    let statement = branch.list_anchors()[0].certificate.statement;
    assert_eq!((statement.checkpoint.size, statement.is_closing), (index + 1, true));
}

#[test]
fn ignore_forged_head() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_action(5, "entry");
    let mut snapshot = fleet.finalize_log(&fleet.genesis.create_snapshot(), &branch.log, LOG);
    snapshot.head.certificate.as_mut().unwrap().signature.0[0] ^= 1;
    let result = branch.nodes[6].machine.handle_snapshot(&branch.log, branch.now, snapshot.into());
    assert_eq!(result, Err(CertificateError::InvalidSignature.into()));
    assert_eq!(branch.verify_status(None, 0), EntryStatus::GroundFinal);
}

#[test]
fn send_merged_anchor_on_each_new_final_anchor() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_action(601, "first");
    let snapshot = branch.finalize_anchors(&fleet.genesis.create_snapshot());
    branch.commit_action(1201, "second");
    branch.commit_action(1801, "third");
    branch.gateway_messages.clear();
    branch.receive_snapshot(&snapshot);
    let next = branch.finalize_anchors(&snapshot);
    assert_eq!(next.state.chain.logs[&LOG].get_size(), branch.nodes[0].machine.get_anchored_size());
}

/// Runs the timers that are due up to `time_s`.
fn run_timers(branch: &mut Branch, time_s: u64) {
    let get_deadline = |branch: &Branch| branch.nodes.iter().filter_map(|node| node.machine.get_deadline()).min();
    while let Some(deadline) = get_deadline(branch).filter(|&deadline| deadline <= MissionTime::from_seconds(time_s)) {
        branch.now = branch.now.max(deadline);
        branch.apply_input(|machine, log, now| machine.handle_timeout(log, now));
    }
}

#[test]
fn anchor_on_time_after_clocks_were_one_day_ahead() {
    let fleet = create_fleet();
    let cases = [(create_command(&fleet, BURN_APID, 2), 60), (Entry::OperatorAction { bytes: vec![1] }, 1200)];
    for ((entry, timeout_s), is_busy) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut branch = Branch::new(&fleet, &[1, 3, 4, 6, 7]);
        branch.commit_action(86_405, "ordered under the wrong clock");
        for start_s in [100, 5_000] {
            let index = branch.commit_entry(start_s, entry.clone());
            for time_s in (start_s..=start_s + timeout_s).step_by(3) {
                run_timers(&mut branch, time_s);
                if is_busy {
                    branch.commit_action(time_s, "load");
                }
            }
            let anchored_size = branch.nodes[0].machine.get_anchored_size();
            assert!(anchored_size > index, "no anchor within {timeout_s} s of {start_s} s; is_busy is {is_busy}");
        }
    }
}
