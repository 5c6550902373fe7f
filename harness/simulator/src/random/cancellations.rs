//! Draws cancellations that meet full quotas, cut passes and a change of epoch on their way to the target.

use super::disruption::{Disruption, Operation};
use super::{HOUR_MS, RandomRun, choose};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_scenario::{CommandKind, ScenarioCommand};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const BURN_COUNT: usize = 3;
/// A cut pass lasts for at most this many bytes.
const MAX_CUT_PASS_BYTES: u64 = 24 * 1024;

impl RandomRun {
    pub(super) fn draw_cancellation_faults(&mut self, random: &mut ChaCha8Rng) {
        let operator_quota = random.random_range(2..=8);
        self.options.gate_limits.max_pending_count = 2 * operator_quota;
        self.scenario.link.loss = choose(random, &[0.02, 0.2, 0.2]);
        let center = NodeId::FIRST_CENTER;
        let cancel_time = MissionTime(random.random_range(8 * HOUR_MS..12 * HOUR_MS));
        let satellite = self.add_delayed_cancellations(random, center, cancel_time);
        let flood = Disruption::CancellationFlood { center, satellite, count: operator_quota + 1 };
        self.disruptions.push((MissionTime(cancel_time.0 - 3 * HOUR_MS), flood));
        // These are cancelled before any uplink, and would run on arrival.
        let burn = ScenarioCommand::new(cancel_time, center, satellite, CommandKind::Burn);
        let burn = ScenarioCommand { cancel_time: Some(cancel_time.add_ms(10_000)), ..burn };
        self.scenario.commands.extend([burn; BURN_COUNT]);
        if random.random() {
            self.disruptions
                .retain(|(_, step)| !matches!(step, Disruption::Governance(_, Operation::ReplaceValidators(_))));
            let time = MissionTime(cancel_time.0 - random.random_range(0..HOUR_MS));
            self.disruptions.push((time, Disruption::Governance(center, Operation::ReplaceValidators(center))));
        }
    }

    /// Adds timed burns that are on board at `cancel_time`, and returns their target. It then has no pass for up to
    /// 4 hours, only cut ones for 4 more, and whole ones for the 4 hours before the burns.
    pub(super) fn add_delayed_cancellations(
        &mut self,
        random: &mut ChaCha8Rng,
        center: NodeId,
        cancel_time: MissionTime,
    ) -> NodeId {
        let satellite = choose(random, &Vec::from_iter(self.scenario.fleet.get_satellites()));
        let cut_start = cancel_time.add_ms(random.random_range(2 * HOUR_MS..4 * HOUR_MS));
        let cut_end = cut_start.add_ms(4 * HOUR_MS);
        self.cut_passes(satellite, cancel_time..cut_start, |_| 0);
        self.cut_passes(satellite, cut_start..cut_end, |contact| {
            random.random_range(0..MAX_CUT_PASS_BYTES) * 1_000 / u64::from(contact.bytes_per_s)
        });
        for _ in 0..BURN_COUNT {
            let submit_time = MissionTime(random.random_range(0..HOUR_MS));
            self.scenario.commands.push(ScenarioCommand {
                execute_time: Some(cut_end.add_ms(4 * HOUR_MS)),
                cancel_time: Some(cancel_time),
                ..ScenarioCommand::new(submit_time, center, satellite, CommandKind::Burn)
            });
        }
        satellite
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
