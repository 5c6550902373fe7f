//! Explores every sequence of events up to a bound on the production gate, and checks [`properties`] after each event.
//! [`delivery`] draws sequences of events on a network of production couriers.

mod delivery;
mod groups;
mod properties;
mod world;

use std::collections::HashSet;
use world::{Event, Event::*, Fixture, Order, Peer, Signer, World, WriteStep};

const MINUTE_MS: i64 = 60_000;
const YEAR_MS: i64 = 365 * 24 * 60 * MINUTE_MS;

const ACCEPTED_BURN: &[Event] =
    &[Brief(Peer::Gateway), Uplink(Order::Predecessor), CopyDisk, Uplink(Order::Burn), Advance];
const UNSENT_BURN: &[Event] = &[Brief(Peer::Gateway), Uplink(Order::Predecessor), CopyDisk, Advance];
const IMMINENT_BURN: &[Event] =
    &[Brief(Peer::Gateway), Uplink(Order::Predecessor), CopyDisk, Uplink(Order::Burn), Advance, Advance];

const POWER_EVENTS: &[Event] = &[
    Restart,
    CopyDisk,
    RestartFromCopy,
    LosePowerBefore(WriteStep::Write),
    LosePowerBefore(WriteStep::Increment),
    LosePowerBefore(WriteStep::Dispatch),
    Cancel(Signer::Owner),
    Advance,
];
const ROLLBACK_EVENTS: &[Event] = &[
    Restart,
    CopyDisk,
    RestartFromCopy,
    Brief(Peer::Gateway),
    Uplink(Order::Burn),
    Cancel(Signer::Owner),
    Confirm,
    ReplayConfirmation,
    Suspend,
    SuspendWithChain,
    Advance,
];
const CLOCK_EVENTS: &[Event] = &[
    Restart,
    RestartFromCopy,
    SetClock(0),
    SetClock(-20 * MINUTE_MS),
    SetClock(20 * MINUTE_MS),
    SetClock(YEAR_MS),
    Brief(Peer::Gateway),
    Brief(Peer::Neighbor),
    Brief(Peer::HackedGateway(20 * MINUTE_MS)),
    Brief(Peer::HackedGateway(-20 * MINUTE_MS)),
    Brief(Peer::Recording),
    Uplink(Order::Unrelated),
    Advance,
];
const ORDER_EVENTS: &[Event] = &[
    PowerOff,
    Restart,
    Brief(Peer::Gateway),
    Uplink(Order::Burn),
    Uplink(Order::Unrelated),
    Cancel(Signer::Owner),
    Cancel(Signer::Approver),
    Cancel(Signer::Unrelated),
    Advance,
];
const COPY_EVENTS: &[Event] = &[
    PowerOff,
    Restart,
    Brief(Peer::GatewayWithCopy(Signer::Unrelated)),
    Brief(Peer::GatewayWithCopy(Signer::Approver)),
    Cancel(Signer::Unrelated),
    Cancel(Signer::Approver),
    UplinkSecondCopy,
    RevokeApprover,
    Advance,
];
const SHARED_CLOCK_EVENTS: &[Event] = &[
    Restart,
    SetClock(0),
    SetClock(-30 * MINUTE_MS),
    SetClock(20 * MINUTE_MS),
    Brief(Peer::GatewayWithSharedClock),
    Brief(Peer::NeighborWithSharedClock),
    Advance,
];

const DECISION_EVENTS: &[Event] = &[
    Uplink(Order::Burn),
    Uplink(Order::EarlyReplacement),
    Uplink(Order::LateReplacement),
    Uplink(Order::Alternative),
    Select(Some(Order::Alternative)),
    Select(None),
    Advance,
];
const GROUP_POWER_EVENTS: &[Event] = &[
    Restart,
    LosePowerBefore(WriteStep::Write),
    LosePowerBefore(WriteStep::Increment),
    LosePowerBefore(WriteStep::Dispatch),
    Brief(Peer::Gateway),
    Uplink(Order::EarlyReplacement),
    Uplink(Order::LateReplacement),
    Advance,
];
const GROUP_ROLLBACK_EVENTS: &[Event] = &[
    RestartFromCopy,
    Brief(Peer::Gateway),
    Uplink(Order::Burn),
    Uplink(Order::EarlyReplacement),
    Uplink(Order::LateReplacement),
    Confirm,
    ConfirmMember(Order::EarlyReplacement),
    ConfirmMember(Order::LateReplacement),
    Advance,
];

fn check_model(counter: Option<u64>, prefix: &[Event], events: &[Event], max_depth: usize) {
    let (state_count, burn_count) = explore_model(counter, prefix, events, max_depth);
    assert!((1..state_count - 1).contains(&burn_count), "the events never decide whether the burn runs");
}

/// Applies `prefix`, then every sequence of at most `max_depth` of `events`, and then lets all remaining time pass. Returns the
/// number of states, and of those after which the burn runs.
fn explore_model(counter: Option<u64>, prefix: &[Event], events: &[Event], max_depth: usize) -> (usize, usize) {
    let fixture = Fixture::new();
    let mut initial = World::new(counter);
    prefix.iter().try_for_each(|event| initial.apply_event(&fixture, *event)).unwrap();
    let mut visited = HashSet::from([initial.compute_hash()]);
    let mut frontier = vec![(initial, Vec::new())];
    let mut burn_count = 0;
    for depth in 1..=max_depth {
        for (world, trace) in std::mem::take(&mut frontier) {
            for &event in events {
                let trace = [&trace[..], &[event]].concat();
                let mut next = world.clone();
                next.apply_event(&fixture, event).unwrap_or_else(|violation| panic!("{violation} after {trace:?}"));
                if !visited.insert(next.compute_hash()) {
                    continue;
                }
                let result = next.clone().run_to_end(&fixture);
                burn_count +=
                    result.unwrap_or_else(|violation| panic!("{violation} after {trace:?} and no other event"));
                if depth < max_depth {
                    frontier.push((next, trace));
                }
            }
        }
    }
    println!("{} states; the burn runs after {burn_count}", visited.len());
    (visited.len(), burn_count)
}

#[test]
fn check_power_loss_at_each_step_of_a_write() {
    check_model(Some(0), IMMINENT_BURN, POWER_EVENTS, 5);
}

#[test]
fn check_return_of_interrupted_writes() {
    let events = [LosePowerBefore(WriteStep::Increment), Restart, RestartFromCopy, Cancel(Signer::Owner)];
    check_model(Some(0), &[IMMINENT_BURN, &[CopyDisk]].concat(), &events, 8);
}

#[test]
fn check_rollbacks_and_confirmations() {
    check_model(Some(0), ACCEPTED_BURN, ROLLBACK_EVENTS, 6);
}

#[test]
fn check_replays_of_a_confirmation() {
    let release = [RestartFromCopy, Brief(Peer::Gateway), Uplink(Order::Burn), CopyDisk, Confirm];
    check_model(Some(0), &[ACCEPTED_BURN, &release].concat(), ROLLBACK_EVENTS, 5);
}

#[test]
fn check_restarts_without_counter() {
    check_model(None, ACCEPTED_BURN, ROLLBACK_EVENTS, 6);
}

#[test]
fn check_wrong_clocks_and_recordings() {
    check_model(Some(0), ACCEPTED_BURN, CLOCK_EVENTS, 5);
}

#[test]
fn check_cancellations_predecessors_and_outages() {
    check_model(Some(0), UNSENT_BURN, ORDER_EVENTS, 6);
}

#[test]
fn check_copies_of_burn_and_cancellation_after_outage() {
    check_model(Some(0), IMMINENT_BURN, COPY_EVENTS, 6);
}

#[test]
fn check_correction_of_clock_error_that_peers_share() {
    check_model(Some(0), ACCEPTED_BURN, SHARED_CLOCK_EVENTS, 6);
}

#[test]
fn check_group_decisions_in_every_order() {
    check_model(Some(0), UNSENT_BURN, DECISION_EVENTS, 7);
}

#[test]
fn check_group_decisions_in_a_full_gate() {
    check_model(Some(0), &[&[ShrinkLimits], ACCEPTED_BURN].concat(), DECISION_EVENTS, 6);
}

#[test]
fn check_group_after_power_loss() {
    check_model(Some(0), IMMINENT_BURN, GROUP_POWER_EVENTS, 5);
}

/// In the lost boot, either the burn or its replacement has run.
#[test]
fn check_group_after_rollback() {
    for lost_events in [[Advance, Advance], [Uplink(Order::EarlyReplacement), Advance]] {
        let prefix = [IMMINENT_BURN, &[CopyDisk], &lost_events, &[RestartFromCopy, Brief(Peer::Gateway)]].concat();
        explore_model(Some(0), &prefix, GROUP_ROLLBACK_EVENTS, 5);
    }
    check_model(Some(0), IMMINENT_BURN, GROUP_ROLLBACK_EVENTS, 5);
}

/// The first disk says that the burn is replaced, and the second one has run it.
#[test]
fn check_group_after_return_of_first_disk() {
    let second_boot = [RestartFromCopy, Brief(Peer::Gateway), Uplink(Order::Burn), Confirm, Advance, Advance];
    let prefix = [IMMINENT_BURN, &[Uplink(Order::EarlyReplacement)], &second_boot].concat();
    assert!(explore_model(Some(0), &prefix, GROUP_ROLLBACK_EVENTS, 4).1 > 0);
}

#[test]
#[ignore = "takes minutes"]
fn check_longer_sequences_of_groups() {
    let extra_events = [CopyDisk, Cancel(Signer::Owner), ConfirmMember(Order::Alternative)];
    check_model(Some(0), IMMINENT_BURN, &[GROUP_ROLLBACK_EVENTS, &DECISION_EVENTS[3..6], &extra_events].concat(), 5);
    check_model(None, IMMINENT_BURN, GROUP_ROLLBACK_EVENTS, 10);
    check_model(Some(0), IMMINENT_BURN, GROUP_POWER_EVENTS, 9);
}

#[test]
#[ignore = "takes minutes"]
fn check_all_events_together() {
    let mut events = [POWER_EVENTS, ROLLBACK_EVENTS, CLOCK_EVENTS, ORDER_EVENTS, COPY_EVENTS].concat();
    events.sort_unstable();
    events.dedup();
    for prefix in [UNSENT_BURN, IMMINENT_BURN] {
        check_model(Some(0), prefix, &events, 5);
    }
}

#[test]
#[ignore = "takes minutes"]
fn check_longer_sequences() {
    check_model(Some(0), IMMINENT_BURN, POWER_EVENTS, 9);
    check_model(Some(0), ACCEPTED_BURN, ROLLBACK_EVENTS, 10);
    check_model(Some(0), ACCEPTED_BURN, CLOCK_EVENTS, 7);
    check_model(Some(0), UNSENT_BURN, ORDER_EVENTS, 10);
}

#[test]
#[ignore = "takes minutes"]
fn check_longer_sequences_of_copies_and_shared_clocks() {
    check_model(Some(0), IMMINENT_BURN, COPY_EVENTS, 9);
    check_model(Some(0), ACCEPTED_BURN, SHARED_CLOCK_EVENTS, 9);
}
