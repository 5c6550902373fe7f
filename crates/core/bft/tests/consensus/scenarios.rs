//! Scripted faults on a committee of 7 with the default configuration. All times are virtual.

use std::time::Duration;

use orbital_bft::*;

use crate::cluster::Cluster;
use crate::node::Disk;
use crate::support::*;

fn start_cluster(member_count: u8) -> Cluster {
    let mut cluster = Cluster::new(1, &Config::new(INSTANCE, member_count, 0), &[]);
    cluster.start_nodes();
    cluster.run_for(convert_ms(1_000));
    cluster
}

/// Submits an entry every 2 ms to the leader only, and returns the longest time without a commit.
fn apply_load(cluster: &mut Cluster, duration_ms: u64) -> Duration {
    let mut last_commit_at = cluster.now;
    let mut longest_stall = Duration::ZERO;
    for _ in 0..duration_ms / 2 {
        let log_size = cluster.committed_log.len();
        let leader_index = cluster.get_leader_index();
        cluster.submitted_entry_count += 1;
        cluster.resubmit_entry(cluster.submitted_entry_count, leader_index..leader_index + 1);
        cluster.run_for(convert_ms(2));
        longest_stall = longest_stall.max(cluster.now - last_commit_at);
        if cluster.committed_log.len() > log_size {
            last_commit_at = cluster.now;
        }
    }
    longest_stall
}

fn assert_all_voting(cluster: &mut Cluster) {
    cluster.run_for(convert_ms(1_000));
    for (index, node) in cluster.nodes.iter().enumerate() {
        assert_eq!(cluster.get_status(index).unwrap().mode, Mode::Voting, "node {index}");
        assert_eq!(node.disk.log, cluster.committed_log, "node {index}");
    }
}

#[test]
fn commit_with_every_committee_size() {
    for member_count in [1, 2, 3, 4, 6, 7, 24] {
        let mut cluster = start_cluster(member_count);
        apply_load(&mut cluster, 40);
        assert_all_voting(&mut cluster);
        assert_eq!(cluster.committed_log, (1..=20).collect::<Vec<_>>());
    }
}

#[test]
fn keep_no_timers_and_send_nothing_when_idle() {
    let mut cluster = start_cluster(7);
    apply_load(&mut cluster, 20);
    cluster.run_for(convert_ms(1_000));
    assert!(cluster.is_idle());
    assert_eq!((cluster.committed_blocks.len(), cluster.get_highest_view()), (10, 1));
}

#[test]
fn sync_twice_per_block() {
    let mut cluster = start_cluster(7);
    let sync_count = cluster.counters.sync_count;
    apply_load(&mut cluster, 200);
    cluster.run_for(convert_ms(10));
    assert_eq!(cluster.counters.sync_count - sync_count, 2 * 7 * cluster.committed_blocks.len() as u64);
}

#[test]
fn replace_killed_leader_without_timeout_or_second_stall() {
    let mut cluster = start_cluster(7);
    apply_load(&mut cluster, 100);
    cluster.kill_node(0);
    assert!(apply_load(&mut cluster, 1_000) <= convert_ms(10));
    cluster.start_node(0);
    assert!(apply_load(&mut cluster, 1_000) <= convert_ms(4));
    assert_eq!(cluster.get_highest_view(), 2);
    assert_all_voting(&mut cluster);
}

#[test]
fn replace_paused_leader_without_second_stall() {
    let mut cluster = start_cluster(7);
    for expected_view in [2, 3] {
        apply_load(&mut cluster, 5_000);
        let leader_index = cluster.get_leader_index();
        cluster.nodes[leader_index].paused_until = cluster.now + convert_ms(1_000);
        assert!(apply_load(&mut cluster, 900) <= convert_ms(200));
        assert!(apply_load(&mut cluster, 1_000) <= convert_ms(4));
        assert_eq!(cluster.get_highest_view(), expected_view);
    }
    assert_all_voting(&mut cluster);
}

#[test]
fn keep_view_when_isolated_follower_returns() {
    let mut cluster = start_cluster(7);
    for isolated_index in 1..7 {
        cluster.conditions.drop_filter = Some(Box::new(move |_, to, _| to == isolated_index));
        cluster.submit_entry();
        apply_load(&mut cluster, 500);
        cluster.conditions.drop_filter = None;
        apply_load(&mut cluster, 200);
    }
    assert_eq!(cluster.get_highest_view(), 1);
    assert_all_voting(&mut cluster);
}

#[test]
fn keep_view_when_whole_machine_stalls() {
    let mut cluster = start_cluster(7);
    for _ in 0..10 {
        apply_load(&mut cluster, 100);
        let paused_until = cluster.now + convert_ms(400);
        cluster.nodes.iter_mut().for_each(|node| node.paused_until = paused_until);
        cluster.run_for(convert_ms(400));
    }
    assert_eq!(cluster.get_highest_view(), 1);
}

#[test]
fn stop_view_changes_on_slow_network() {
    let mut cluster = start_cluster(7);
    cluster.conditions.message_delay_us = 50_000..200_000;
    for _ in 0..600 {
        cluster.submit_entry();
        cluster.run_for(convert_ms(100));
    }
    assert!(cluster.get_highest_view() <= 6, "view {}", cluster.get_highest_view());
    assert!(cluster.committed_log.len() >= 590);
}

#[test]
fn replace_censoring_leader() {
    let mut cluster = start_cluster(7);
    let entry = cluster.submit_entry();
    cluster.nodes[0].censored_entry = Some(entry);
    apply_load(&mut cluster, 1_500);
    assert!(cluster.committed_log.contains(&entry));
    assert_eq!(cluster.get_highest_view(), 2);
}

#[test]
fn replace_leader_that_stays_just_within_timeout() {
    let mut cluster = start_cluster(7);
    cluster.nodes[0].extra_delay = convert_ms(100);
    for _ in 0..100 {
        cluster.submit_entry();
        cluster.run_for(convert_ms(20));
    }
    assert_eq!(cluster.get_highest_view(), 2);
}

#[test]
fn resume_after_all_members_lose_power_at_once() {
    let mut cluster = start_cluster(7);
    for _ in 0..20 {
        apply_load(&mut cluster, 50);
        (0..7).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes();
        assert!(apply_load(&mut cluster, 50) <= convert_ms(20));
    }
    assert_all_voting(&mut cluster);
}

#[test]
fn resume_after_rolling_restart_while_idle() {
    let mut cluster = start_cluster(7);
    for index in (0..7).rev() {
        cluster.kill_node(index);
        cluster.start_node(index);
        cluster.run_for(convert_ms(1_000));
        assert!(cluster.is_idle());
    }
    assert!(apply_load(&mut cluster, 100) <= convert_ms(4));
    assert_all_voting(&mut cluster);
}

#[test]
fn catch_up_from_application_state_under_load() {
    let config = Config { retained_byte_count: 100 << 10, ..Config::new(INSTANCE, 7, 0) };
    let mut cluster = Cluster::new(1, &config, &[]);
    cluster.start_nodes();
    apply_load(&mut cluster, 1_000);
    cluster.kill_node(3);
    cluster.nodes[3].disk = Disk::default();
    cluster.start_node(3);
    assert!(apply_load(&mut cluster, 200) <= convert_ms(4));
    assert_eq!(cluster.get_status(3).unwrap().mode, Mode::Voting);
    assert_eq!((cluster.counters.catch_up_count, cluster.get_highest_view()), (1, 1));
    assert_all_voting(&mut cluster);
}

#[test]
fn commit_with_bare_quorum_and_stop_without_it() {
    for (member_count, quorum_size) in [(7, 5), (6, 4)] {
        let mut cluster = start_cluster(member_count);
        (0..usize::from(member_count) - quorum_size).for_each(|index| cluster.cut_power(index));
        cluster.submit_entry();
        cluster.run_for(convert_ms(2_000));
        cluster.cut_power(5);
        cluster.submit_entry();
        cluster.run_for(convert_ms(20_000));
        assert_eq!(cluster.committed_log, [1]);
        cluster.start_node(5);
        cluster.run_for(convert_ms(5_000));
        assert_eq!(cluster.committed_log, [1, 2]);
    }
}
