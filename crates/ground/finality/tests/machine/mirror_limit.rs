//! An anchor at a gateway becomes root-final even if its center is destroyed right afterwards.

use crate::branch::*;
use orbital_finality::*;
use orbital_protocol::*;

fn set_limit(branch: &mut Branch, limit: AnchorLimit) {
    branch.apply_input(|machine, log, now| {
        machine.set_anchor_limit(limit);
        machine.handle_timeout(log, now)
    });
}

fn set_mirrored_size(branch: &mut Branch, size: u64) {
    set_limit(branch, AnchorLimit::Mirrored { size, max_delay_ms: 3_600_000 });
}

/// Two faulty validators can make an anchor of any three shares.
fn get_largest_share_size(branch: &Branch) -> u64 {
    let get_size = |(_, message): &(_, PeerMessage)| match message {
        PeerMessage::Share { statement, .. } => statement.checkpoint.size,
        _ => 0,
    };
    branch.broadcasts.iter().map(get_size).max().unwrap_or(0)
}

fn run_until_deadline(branch: &mut Branch) {
    branch.now = branch.nodes[0].machine.get_deadline().unwrap();
    branch.apply_input(|machine, log, now| machine.handle_timeout(log, now));
}

#[test]
fn anchor_every_interval_and_no_entry_that_the_mirror_lacks() {
    for lag_step_count in [1, 100] {
        let mut branch = Branch::new(&create_fleet(), &ALL);
        let mut sizes = vec![0; lag_step_count];
        set_mirrored_size(&mut branch, 0);
        for step in 0..400 {
            sizes.push(branch.commit_action(20 * (step as u64 + 1), "load") + 1);
            assert!(get_largest_share_size(&branch) <= sizes[step]);
            set_mirrored_size(&mut branch, sizes[step]);
        }
        assert_eq!(branch.list_anchors().len(), (400 - lag_step_count) / 30);
    }
}

#[test]
fn anchor_a_mirrored_command_without_delay() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let index = branch.commit_entry(105, create_command(&branch.fleet, BURN_APID, 2));
    set_mirrored_size(&mut branch, index + 1);
    run_until_deadline(&mut branch);
    assert_eq!((branch.now, get_largest_share_size(&branch)), (MissionTime::from_seconds(120), index + 1));
}

#[test]
fn delay_a_command_by_one_hour_although_the_mirror_completes_earlier_intervals() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    set_mirrored_size(&mut branch, 0);
    let first_index = branch.commit_action(700, "load");
    branch.commit_action(1_100, "load");
    let index = branch.commit_entry(1_305, create_command(&branch.fleet, BURN_APID, 2));
    branch.now = MissionTime::from_seconds(4_000);
    set_mirrored_size(&mut branch, first_index + 1);
    assert!((1..=first_index).contains(&get_largest_share_size(&branch)));
    set_mirrored_size(&mut branch, first_index + 1);
    run_until_deadline(&mut branch);
    assert_eq!(branch.now, MissionTime::from_seconds(1_305 + 3_600));
    assert!(branch.nodes[0].machine.get_anchored_size() > index);
}

/// Logs 20,000 entries/s for 300 s, `burst_rate` more in the last 20 s, and then a burn. The mirror starts at size 0, and
/// `get_mirrored_size` takes the seconds since the burn's anchor was due. Returns that time for the first share, and
/// whether the mirror then held all that it signs.
fn measure_command_delay(burst_rate: u64, get_mirrored_size: impl Fn(u64) -> u64) -> (u64, bool) {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    set_mirrored_size(&mut branch, 0);
    for time_s in 1..=300u64 {
        branch.log.fill_to_size(20_000 * time_s + burst_rate * time_s.saturating_sub(280));
        branch.commit_action(time_s, "load");
    }
    let index = branch.commit_entry(300, create_command(&branch.fleet, BURN_APID, 2));
    for delay_s in 0.. {
        branch.now = MissionTime::from_seconds(320 + delay_s);
        let mirrored_size = get_mirrored_size(delay_s).min(index + 1);
        set_mirrored_size(&mut branch, mirrored_size);
        if get_largest_share_size(&branch) > 0 {
            assert_eq!(branch.nodes[0].machine.get_anchored_size(), index + 1);
            return (delay_s, mirrored_size > index);
        }
    }
    unreachable!("the range has no end")
}

#[test]
fn delay_a_command_until_a_delivering_mirror_has_copied_a_burst() {
    for entries_per_s in [29_000, 50_000, 200_000] {
        let expected_s = 20_400_002u64.div_ceil(entries_per_s);
        assert_eq!(measure_command_delay(1_000_000, |delay_s| 5_600_000 + delay_s * entries_per_s), (expected_s, true));
    }
}

#[test]
fn delay_a_command_until_a_mirror_has_copied_the_backlog_of_its_own_outage() {
    for entries_per_s in [2_000, 29_000, 100_000] {
        let expected_s = 6_000_002u64.div_ceil(entries_per_s);
        assert_eq!(measure_command_delay(0, |delay_s| delay_s * entries_per_s), (expected_s, true));
    }
}

#[test]
fn delay_a_command_by_one_hour_at_most_whatever_the_mirror_claims() {
    // The command was logged 20 s before its anchor was due.
    let expected = (3_600 - 20, false);
    assert_eq!(measure_command_delay(1_000_000, |delay_s| delay_s), expected);
    assert_eq!(measure_command_delay(1_000_000, |delay_s| 200_000 * delay_s.min(100) + delay_s), expected);
    assert_eq!(measure_command_delay(1_000_000, |delay_s| delay_s % 2 * 10_000_000), expected);
}

/// A known bug: a single mirror that lies looks like an honest one on a slow link.
#[test]
#[should_panic(expected = "the mirror delays the burn by 3580 s")]
fn delay_a_command_by_one_minute_at_most_behind_a_single_lying_mirror() {
    let (delay_s, _) = measure_command_delay(0, |delay_s| delay_s);
    assert!(delay_s <= 60, "the mirror delays the burn by {delay_s} s");
}

/// A known bug: a burn must become root-final without a WAN, and its anchor covers every earlier entry.
#[test]
#[should_panic(expected = "anchors entries that no mirror holds")]
fn anchor_no_unmirrored_entry_while_both_mirrors_are_behind() {
    let (_, is_mirrored) = measure_command_delay(0, |_| 0);
    assert!(is_mirrored, "anchors entries that no mirror holds");
}

#[test]
fn delay_other_entries_by_one_hour() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    set_mirrored_size(&mut branch, 0);
    branch.commit_action(600, "load");
    assert!(branch.nodes[0].machine.get_due_size() > 0 && branch.list_anchors().is_empty());
    run_until_deadline(&mut branch);
    assert_eq!(branch.now, MissionTime::from_seconds(600 + 3_600));
    assert_eq!(branch.nodes[0].machine.get_anchored_size(), branch.log.get_size());
}

#[test]
fn sign_nothing_while_suspended_and_pass_on_a_larger_certificate() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    set_limit(&mut branch, AnchorLimit::Suspended);
    branch.commit_action(700, "load");
    let checkpoint = Checkpoint { log: LOG, size: branch.log.get_size() + 1, root: Hash::default() };
    for (signer_count, expected) in [(4, 0), (5, checkpoint.size)] {
        let receipt = CheckpointCertificate::Receipt(branch.fleet.sign_receipt(checkpoint, 1..=signer_count));
        assert_eq!(branch.nodes[0].machine.handle_certificate(&branch.log, receipt).is_ok(), expected > 0);
        branch.apply_input(|_, _, _| Ok(()));
        assert!(branch.nodes.iter().all(|node| node.machine.get_certified_size() == expected));
    }
    assert_eq!((get_largest_share_size(&branch), branch.nodes[0].machine.get_deadline()), (0, None));
}

#[test]
fn sign_no_anchor_beyond_the_synced_entry_log() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    let set_durable_size = |branch: &mut Branch, size| {
        branch.apply_input(|machine, log, now| {
            machine.set_durable_size(size);
            machine.handle_timeout(log, now)
        });
    };
    set_durable_size(&mut branch, 0);
    branch.commit_action(10, "load");
    branch.commit_action(700, "load");
    let due_size = branch.nodes[0].machine.get_due_size();
    set_durable_size(&mut branch, due_size - 1);
    assert_eq!((get_largest_share_size(&branch), branch.nodes[0].machine.get_deadline()), (0, None));
    set_durable_size(&mut branch, due_size);
    assert_eq!(branch.nodes[0].machine.get_anchored_size(), due_size);
}

#[test]
fn forward_no_certificate_of_a_shorter_branch_while_suspended() {
    let mut branch = Branch::new(&create_fleet(), &ALL);
    set_limit(&mut branch, AnchorLimit::Suspended);
    branch.commit_action(700, "load");
    let checkpoint = Checkpoint { log: LOG, size: branch.log.get_size(), root: Hash::default() };
    let receipt = CheckpointCertificate::Receipt(branch.fleet.sign_receipt(checkpoint, 1..=5));
    branch.nodes[0].machine.handle_certificate(&branch.log, receipt).unwrap();
    let messages = branch.nodes[0].machine.poll_effects().peer_messages;
    assert!(matches!(messages[..], [(None, PeerMessage::Evidence(_))]));
}
