//! Continues each trial from the uplink to the execution: image transfers, predecessors and execution times.

use crate::transfer::{UplinkCapacity, compute_transfer_end};
use crate::{
    Awaited, Estimate, Forecast, ForecastInput, LinkReports, TRANSFER_ALLOWANCE_MS, TRIAL_COUNT, Trial, WindowWarning,
};
use orbital_contact_plan::Contact;
use orbital_protocol::{BlobId, CommandAction, CommandOrder, MissionTime, NodeId};
use std::collections::BTreeMap;

/// The signatures and the root proof of a command. They have about 800 bytes with 4 satellites, and 2,200 with 31.
const PROOF_BYTES: u32 = 1500;

/// What a command waits for on board.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prerequisites {
    /// Its `execute_at`, or else its `not_before`.
    pub earliest_time: MissionTime,
    /// The index of an earlier command of the same call.
    pub predecessor: Option<usize>,
    /// Its image, and the bytes of it that have not been sent.
    pub image: Option<(BlobId, u32)>,
    /// The unsent bytes of the other images that precede its own, and that no earlier command of the same call has counted.
    pub preceding_images: PrecedingImages,
    /// The size of its order.
    pub order_bytes: u32,
    /// The bytes of the target's cancellations, which no command overtakes.
    pub cancellation_bytes: u32,
    /// Whether the target holds the command already.
    pub is_accepted: bool,
    /// Whether it has a predecessor that has neither run nor is under way.
    pub is_blocked: bool,
    /// Whether its center cannot anchor its entry.
    pub awaits_center: bool,
    /// It runs only if it needs nothing but its time by then, because another command of its group would start.
    pub ready_deadline: Option<MissionTime>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PrecedingImages {
    /// Those of loads that gateways can send already.
    pub released_bytes: u32,
    /// Those of the other loads, which are assumed to arrive with the command.
    pub unreleased_bytes: u32,
}

/// Returns the bytes of `image` that no gateway has sent to `target`.
pub fn count_unsent_bytes(reports: &LinkReports, target: NodeId, image: BlobId) -> u32 {
    let transfers = reports.values().flatten().flat_map(|report| &report.unsent_image_bytes);
    let unsent = transfers.filter(|(satellite, blob, _)| (*satellite, *blob) == (target, image));
    unsent.map(|(.., bytes)| *bytes).fold(image.size, u32::min)
}

impl Prerequisites {
    /// Returns the time and the image of `order`, and the cancellations ahead of it.
    pub fn from_order(order: &CommandOrder, reports: &LinkReports) -> Self {
        let image = if let CommandAction::SoftwareLoad { image } = order.action { Some(image) } else { None };
        let backlogs = reports.values().flatten().filter_map(|report| report.cancellation_bytes.get(&order.satellite));
        Self {
            cancellation_bytes: backlogs.copied().max().unwrap_or(0),
            earliest_time: order.execute_at.unwrap_or(order.not_before),
            image: image.map(|image| (image, count_unsent_bytes(reports, order.satellite, image))),
            order_bytes: orbital_protocol::codec::get_encoded_size(order) as u32,
            ..Self::default()
        }
    }
}

#[derive(Clone, Copy)]
struct Times {
    root_final: Option<MissionTime>,
    uplinked: Option<MissionTime>,
    executed: Option<MissionTime>,
    /// Whether the command or a predecessor would start after its deadline.
    is_too_late: bool,
}

/// Forecasts commands together. Images for one target share its passes in the given order. Consecutive commands that
/// differ only in `target` and `not_after` share their trials, so a campaign costs about as much as one command.
pub fn compute_forecasts(commands: &[(ForecastInput<'_>, Prerequisites)]) -> Vec<Forecast> {
    let mut runs: Vec<Run> = (0..TRIAL_COUNT).map(|_| Run::default()).collect();
    for group in commands.chunk_by(|left, right| left.0.has_same_trials(&right.0)) {
        let contacts = group[0].0.list_possible_contacts();
        let misses = group[0].0.draw_failures(&contacts);
        for (index, run) in runs.iter_mut().enumerate() {
            let occurring = contacts.iter().zip(&misses).filter(|(_, is_missed)| !is_missed[index]);
            let trial = group[0].0.run_trial(index, occurring.map(|(contact, _)| *contact).collect());
            group.iter().for_each(|(input, prerequisites)| run.add_command(&trial, input, prerequisites));
        }
    }
    let mut forecasts: Vec<Forecast> = Vec::new();
    for (index, (input, prerequisites)) in commands.iter().enumerate() {
        let mut forecast = summarize_runs(&runs, index, input.not_after);
        forecast.awaited = if forecast.executed.expected.is_some() {
            None
        } else if prerequisites.awaits_center {
            Some(Awaited::Center)
        } else if prerequisites.is_blocked {
            Some(Awaited::Predecessor)
        } else if forecast.root_final.expected.is_none() {
            Some(input.explain_missing_finality())
        } else {
            let inherited = prerequisites.predecessor.and_then(|predecessor| forecasts[predecessor].awaited);
            inherited.or_else(|| Some(input.explain_missing_delivery()))
        };
        forecasts.push(forecast);
    }
    forecasts
}

fn summarize_runs(runs: &[Run], index: usize, not_after: MissionTime) -> Forecast {
    let times = runs.iter().map(|run| run.times[index]);
    let uplinked = Estimate::from_trials(times.clone().map(|times| times.uplinked));
    let late_count = times.clone().filter(|times| times.is_too_late).count();
    let warning = if late_count > TRIAL_COUNT / 2 {
        Some(WindowWarning::ExpectedToMissWindow)
    } else {
        let may_miss =
            late_count >= TRIAL_COUNT - crate::LATE_TRIAL_INDEX || uplinked.late.is_none_or(|time| time > not_after);
        may_miss.then_some(WindowWarning::MayMissWindow)
    };
    Forecast {
        root_final: Estimate::from_trials(times.clone().map(|times| times.root_final)),
        uplinked,
        executed: Estimate::from_trials(times.map(|times| times.executed)),
        on_time_probability: (TRIAL_COUNT - late_count) as f64 / TRIAL_COUNT as f64,
        warning,
        awaited: None,
    }
}

/// Returns when a command reaches its target behind its cancellations. Those need no root proof, so they leave at once.
fn compute_uplink_time(trial: &Trial, input: &ForecastInput<'_>, prerequisites: &Prerequisites) -> Option<MissionTime> {
    let arrival = *trial.arrivals.get(&input.target)?;
    let is_route = |contact: &&Contact| {
        contact.receiver == input.target
            && (contact.sender.is_center() || (contact.start..=contact.end).contains(&arrival))
    };
    let list_capacities = |min_end| {
        let contacts = trial.contacts.iter().filter(is_route).filter(move |contact| contact.end >= min_end);
        contacts.map(|contact| UplinkCapacity::new(input, contact, trial.deviation_count))
    };
    // This counts the whole pass of `arrival`, whose root traffic can precede the last vote.
    let end =
        compute_transfer_end(list_capacities(arrival), MissionTime::ZERO, prerequisites.order_bytes + PROOF_BYTES)?;
    let arrival = if end > arrival.add_ms(TRANSFER_ALLOWANCE_MS) { end } else { arrival };
    Some(compute_transfer_end(list_capacities(input.now), input.now, prerequisites.cancellation_bytes)?.max(arrival))
}

/// All commands under one draw of missed passes.
#[derive(Default)]
struct Run {
    times: Vec<Times>,
    /// Per target, each image so far and the time at which it is complete.
    transfers: BTreeMap<NodeId, Vec<(BlobId, Option<MissionTime>)>>,
}

impl Run {
    fn add_command(&mut self, trial: &Trial, input: &ForecastInput<'_>, prerequisites: &Prerequisites) {
        if prerequisites.awaits_center {
            return self.times.push(Times { root_final: None, uplinked: None, executed: None, is_too_late: true });
        }
        let uplinked =
            if prerequisites.is_accepted { Some(input.now) } else { compute_uplink_time(trial, input, prerequisites) };
        let loaded = prerequisites.image.map_or(uplinked, |image| {
            self.transfer_image(trial, input, image, prerequisites.preceding_images, uplinked)
        });
        let predecessor = prerequisites.predecessor.map(|index| self.times[index]);
        let conditions = [uplinked, loaded, predecessor.map_or(uplinked, |times| times.executed)];
        let executed = if prerequisites.is_blocked {
            None
        } else {
            conditions.into_iter().try_fold(prerequisites.earliest_time, |latest, time| Some(latest.max(time?)))
        };
        let is_preempted =
            prerequisites.ready_deadline.is_some_and(|deadline| conditions.iter().any(|time| *time > Some(deadline)));
        let is_too_late = is_preempted
            || executed.is_none_or(|time| time > input.not_after)
            || predecessor.is_some_and(|times| times.is_too_late);
        self.times.push(Times { root_final: trial.root_final, uplinked, executed, is_too_late });
    }

    fn transfer_image(
        &mut self,
        trial: &Trial,
        input: &ForecastInput<'_>,
        (image, unsent_bytes): (BlobId, u32),
        preceding: PrecedingImages,
        uplinked: Option<MissionTime>,
    ) -> Option<MissionTime> {
        let transfers = self.transfers.entry(input.target).or_default();
        if let Some((_, end)) = transfers.iter().find(|(known, _)| *known == image) {
            return *end;
        }
        let is_uplink = |contact: &&Contact| contact.receiver == input.target && contact.sender.is_center();
        let uplinks = trial.contacts.iter().filter(is_uplink);
        let capacities = uplinks.map(|contact| UplinkCapacity::new(input, contact, trial.deviation_count));
        let queue_end = transfers.last().map_or(Some(input.now), |(_, end)| *end)?;
        let start = uplinked?.max(compute_transfer_end(capacities.clone(), queue_end, preceding.released_bytes)?);
        let end = compute_transfer_end(capacities, start, unsent_bytes.saturating_add(preceding.unreleased_bytes));
        transfers.push((image, end));
        end
    }
}
