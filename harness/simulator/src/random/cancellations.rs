//! Draws cancellations that meet full quotas, cut passes and a change of epoch on their way to the target.

use super::center_changes::CenterChange;
use super::disruption::{Disruption, Operation};
use super::{HOUR_MS, RandomRun, choose};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_scenario::{CommandKind, ScenarioCommand};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const MINUTE_MS: u64 = 60_000;
const BURN_COUNT: usize = 3;
/// A cut pass lasts for at most this many bytes.
const MAX_CUT_PASS_BYTES: u64 = 24 * 1024;
/// Long enough for a burn to become root-final, or for an epoch to close, without the target.
const BLACKOUT_MS: u64 = 5 * HOUR_MS;
const FADING_ROUND_COUNT: u64 = 4;
const FADING_PASS_COUNT: u64 = 2;
/// Their cancellations fill several frames.
const FADING_BURN_COUNT: u64 = 8;
const PASS_MS: u64 = 5 * MINUTE_MS;
const BYTES_PER_S: u32 = 2_000;

/// What separates the cancellations of a seed from their commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CancellationCase {
    /// The gate's quota is full of other cancellations.
    FullQuota,
    /// The first pass after a cancellation ends before its lost frames are repeated.
    FadingPasses,
    /// The target can learn of the end of the epoch before the gateways do.
    ClosingOverCrosslinks,
    /// The center is destroyed, and governance closes its epoch.
    DestroyedCenter,
}

impl RandomRun {
    pub(super) fn draw_cancellation_faults(&mut self, random: &mut ChaCha8Rng) {
        use CancellationCase::*;
        let mut cases = vec![FullQuota, FadingPasses, ClosingOverCrosslinks];
        if self.parameters.has_wan && self.scenario.fleet.center_count > 1 {
            cases.push(DestroyedCenter);
        }
        let case = choose(random, &cases);
        self.cancellation_case = Some(case);
        // A fault of the target or a gateway can excuse a run after a cancellation.
        if case == DestroyedCenter || random.random() {
            self.remove_general_faults();
        }
        let operator_quota = random.random_range(2..=8);
        self.options.gate_limits.max_pending_count = 2 * operator_quota;
        self.scenario.link.loss = choose(random, &[0.02, 0.2, 0.2]);
        let cancel_time = MissionTime(random.random_range(8 * HOUR_MS..12 * HOUR_MS));
        match case {
            FullQuota => self.add_full_quota(random, cancel_time, operator_quota),
            FadingPasses => self.add_fading_passes(random),
            ClosingOverCrosslinks => self.add_closing_over_crosslinks(random, cancel_time),
            DestroyedCenter => self.add_destroyed_center(random, cancel_time.add_ms(4 * HOUR_MS)),
        }
    }

    fn add_full_quota(&mut self, random: &mut ChaCha8Rng, cancel_time: MissionTime, operator_quota: usize) {
        let center = NodeId::FIRST_CENTER;
        let satellite = self.add_delayed_cancellations(random, center, cancel_time);
        let flood = Disruption::CancellationFlood { center, satellite, count: operator_quota + 1 };
        self.disruptions.push((MissionTime(cancel_time.0 - 3 * HOUR_MS), flood));
        (0..BURN_COUNT).for_each(|_| self.add_undelivered_burn(center, satellite, cancel_time));
        if random.random() {
            self.add_validator_replacement(center, MissionTime(cancel_time.0 - random.random_range(0..HOUR_MS)));
        }
    }

    /// In each round, burns become root-final after their cancellations, while their target has no contact. Its next
    /// passes are cut, and their downlinks end before they have acknowledged the cancellations.
    fn add_fading_passes(&mut self, random: &mut ChaCha8Rng) {
        let center = NodeId::FIRST_CENTER;
        self.scenario.link.loss = 0.2;
        for round in 0..FADING_ROUND_COUNT {
            let satellite = self.choose_satellite(random);
            let start = MissionTime(HOUR_MS + round * (BLACKOUT_MS + HOUR_MS));
            for index in 0..FADING_BURN_COUNT {
                self.add_undelivered_burn(center, satellite, start.add_ms(index * 1_000));
            }
            self.cut_passes(satellite, start..start.add_ms(BLACKOUT_MS + FADING_PASS_COUNT * PASS_MS), |_| 0);
            for index in 0..FADING_PASS_COUNT {
                let start = start.add_ms(BLACKOUT_MS + index * PASS_MS);
                self.add_contact([satellite, center], start, random.random_range(1_000..3_000), BYTES_PER_S);
                self.add_contact([center, satellite], start, random.random_range(8_000..20_000), BYTES_PER_S);
                // The gateway selects what to send again when a command arrives.
                let submit_time = start.add_ms(random.random_range(4_000..8_000));
                self.scenario.commands.push(ScenarioCommand::new(submit_time, center, satellite, CommandKind::Routine));
            }
        }
    }

    /// The ground passes stop at a random stage of a planned change of validators, and the other satellites continue over
    /// crosslinks. The target then has one crosslink and one ground pass before its burns.
    fn add_closing_over_crosslinks(&mut self, random: &mut ChaCha8Rng, cancel_time: MissionTime) {
        let center = NodeId::FIRST_CENTER;
        let satellite = self.choose_satellite(random);
        let others = Vec::from_iter(self.scenario.fleet.get_satellites().filter(|other| *other != satellite));
        let ground_end = cancel_time.add_ms(random.random_range(0..BLACKOUT_MS));
        let crosslink_time = ground_end.add_ms(HOUR_MS);
        let pass_time = crosslink_time.add_ms(2 * PASS_MS);
        let execute_time = pass_time.add_ms(2 * PASS_MS);
        self.add_validator_replacement(center, cancel_time.add_ms(MINUTE_MS));
        self.add_timed_burns(random, center, satellite, cancel_time, execute_time);
        self.add_undelivered_burn(center, satellite, cancel_time);
        self.cut_passes(satellite, cancel_time..execute_time, |_| 0);
        others.iter().for_each(|other| self.cut_passes(*other, ground_end..execute_time, |_| 0));
        for (index, first) in others.iter().enumerate() {
            for second in &others[..index] {
                self.add_contact([*first, *second], ground_end, HOUR_MS, BYTES_PER_S);
                self.add_contact([*second, *first], ground_end, HOUR_MS, BYTES_PER_S);
            }
        }
        let carrier = choose(random, &others);
        self.add_contact([carrier, satellite], crosslink_time, PASS_MS, BYTES_PER_S);
        self.add_contact([satellite, carrier], crosslink_time, PASS_MS, BYTES_PER_S);
        self.add_contact([center, satellite], pass_time, PASS_MS, BYTES_PER_S);
        self.add_contact([satellite, center], pass_time, PASS_MS, choose(random, &[500, BYTES_PER_S]));
    }

    /// The target has no contact from the cancellations until after the end of the epoch.
    fn add_destroyed_center(&mut self, random: &mut ChaCha8Rng, cancel_time: MissionTime) {
        let center = choose(random, &Vec::from_iter(self.scenario.fleet.get_centers().skip(1)));
        let satellite = self.choose_satellite(random);
        let destruction_time = cancel_time.add_ms(BLACKOUT_MS);
        let blackout_end = destruction_time.add_ms(BLACKOUT_MS);
        self.options.has_mirrors = true;
        self.add_center_change(center, CenterChange::DestroyAndRebuild, destruction_time);
        self.add_timed_burns(random, center, satellite, cancel_time, blackout_end.add_ms(4 * HOUR_MS));
        self.cut_passes(satellite, cancel_time..blackout_end, |_| 0);
    }

    /// Adds timed burns that are on board at `cancel_time`, and returns their target. It then has no pass for up to
    /// 4 hours, only cut ones for 4 more, and whole ones for the 4 hours before the burns.
    pub(super) fn add_delayed_cancellations(
        &mut self,
        random: &mut ChaCha8Rng,
        center: NodeId,
        cancel_time: MissionTime,
    ) -> NodeId {
        let satellite = self.choose_satellite(random);
        let cut_start = cancel_time.add_ms(random.random_range(2 * HOUR_MS..4 * HOUR_MS));
        let cut_end = cut_start.add_ms(4 * HOUR_MS);
        self.cut_passes(satellite, cancel_time..cut_start, |_| 0);
        self.cut_passes(satellite, cut_start..cut_end, |contact| {
            random.random_range(0..MAX_CUT_PASS_BYTES) * 1_000 / u64::from(contact.bytes_per_s)
        });
        self.add_timed_burns(random, center, satellite, cancel_time, cut_end.add_ms(4 * HOUR_MS));
        satellite
    }

    fn choose_satellite(&self, random: &mut ChaCha8Rng) -> NodeId {
        choose(random, &Vec::from_iter(self.scenario.fleet.get_satellites()))
    }

    /// Adds burns that are issued in the first hour.
    fn add_timed_burns(
        &mut self,
        random: &mut ChaCha8Rng,
        center: NodeId,
        satellite: NodeId,
        cancel_time: MissionTime,
        execute_time: MissionTime,
    ) {
        for _ in 0..BURN_COUNT {
            let submit_time = MissionTime(random.random_range(0..HOUR_MS));
            self.scenario.commands.push(ScenarioCommand {
                execute_time: Some(execute_time),
                cancel_time: Some(cancel_time),
                ..ScenarioCommand::new(submit_time, center, satellite, CommandKind::Burn)
            });
        }
    }

    /// Adds a burn that is cancelled before any uplink, and would run on arrival.
    fn add_undelivered_burn(&mut self, center: NodeId, satellite: NodeId, submit_time: MissionTime) {
        let burn = ScenarioCommand::new(submit_time, center, satellite, CommandKind::Burn);
        self.scenario.commands.push(ScenarioCommand { cancel_time: Some(submit_time.add_ms(10_000)), ..burn });
    }

    /// Replaces any other change of validators.
    fn add_validator_replacement(&mut self, center: NodeId, time: MissionTime) {
        self.disruptions
            .retain(|(_, step)| !matches!(step, Disruption::Governance(_, Operation::ReplaceValidators(_))));
        self.disruptions.push((time, Disruption::Governance(center, Operation::ReplaceValidators(center))));
    }

    fn add_contact(&mut self, [sender, receiver]: [NodeId; 2], start: MissionTime, duration_ms: u64, bytes_per_s: u32) {
        let contact = Contact { start, end: start.add_ms(duration_ms), sender, receiver, bytes_per_s };
        self.scenario.actual = ContactPlan::new(self.scenario.actual.get_contacts().iter().copied().chain([contact]));
    }

    /// Shortens each contact of `node` that overlaps `period`.
    pub(super) fn cut_passes(
        &mut self,
        node: NodeId,
        period: Range<MissionTime>,
        mut draw_duration_ms: impl FnMut(&Contact) -> u64,
    ) {
        let contacts = self.scenario.actual.get_contacts().iter().copied().map(|mut contact| {
            if [contact.sender, contact.receiver].contains(&node)
                && contact.end > period.start
                && contact.start < period.end
            {
                contact.end = contact.end.min(contact.start.add_ms(draw_duration_ms(&contact)));
            }
            contact
        });
        self.scenario.actual = ContactPlan::new(contacts.filter(|contact| contact.start < contact.end));
    }
}
