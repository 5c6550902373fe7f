//! The stages of a rollout: groups of satellites, each of which starts only after the signed success of the one before it.

use itertools::Itertools;
use orbital_contact_plan::UtcScale;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// As a stage, it stands for each satellite that no earlier stage has.
const REST_KEYWORD: &str = "rest";

/// A campaign without stages has none, and all its satellites count as stage 1.
pub(crate) struct Stages {
    /// From 1.
    numbers: BTreeMap<NodeId, u32>,
    stage_count: u32,
}

impl Stages {
    pub fn parse(
        texts: &[String],
        fleet: &[NodeId],
        parse_satellites: impl Fn(&str) -> Result<Vec<NodeId>, String>,
    ) -> Result<Self, String> {
        let mut numbers = BTreeMap::new();
        for (text, number) in texts.iter().zip(1..) {
            let satellites = if text.trim().eq_ignore_ascii_case(REST_KEYWORD) {
                fleet.iter().copied().filter(|satellite| !numbers.contains_key(satellite)).collect()
            } else {
                parse_satellites(text).map_err(|error| format!("stage {number}: {error}"))?
            };
            for satellite in satellites {
                if !fleet.contains(&satellite) {
                    return Err(format!("stage {number}: satellite {satellite} is not in the fleet"));
                }
                if let Some(earlier) = numbers.insert(satellite, number) {
                    return Err(format!(
                        "satellite {satellite} is in stages {earlier} and {number}; {REST_KEYWORD:?} names all remaining satellites"
                    ));
                }
            }
        }
        Ok(Self { numbers, stage_count: texts.len() as u32 })
    }

    pub fn has_later_stage(&self) -> bool {
        self.stage_count > 1
    }

    pub fn list_satellites(&self) -> Vec<NodeId> {
        self.numbers.keys().copied().collect()
    }

    pub fn get_stage_number(&self, satellite: NodeId) -> Result<u32, String> {
        let number = self.numbers.get(&satellite).copied().or((self.stage_count == 0).then_some(1));
        number.ok_or_else(|| format!("satellite {satellite} is in none of the stages"))
    }

    /// Sorts the `orders`, each with whether it follows its satellite's previous one, by stage. Fails if a stage could never run.
    pub fn arrange_orders(&self, orders: &mut [(CommandOrder, bool)], utc: UtcScale) -> Result<(), String> {
        orders.sort_by_key(|(order, _)| self.numbers.get(&order.satellite).copied());
        let mut ready_time = None;
        for number in 1..=self.stage_count {
            let stage = Vec::from_iter(orders.iter().filter(|(order, _)| self.numbers[&order.satellite] == number));
            let get_last_time = |order: &CommandOrder| order.execute_at.unwrap_or(order.not_after);
            let last_time = stage.iter().map(|(order, _)| get_last_time(order)).min();
            let last_time = last_time.ok_or_else(|| format!("no step is for a satellite of stage {number}"))?;
            if let Some(ready_time) = ready_time.filter(|time| last_time <= *time) {
                let [last_time, ready_time] = [last_time, ready_time].map(|time| utc.format_time(time));
                return Err(format!(
                    "stage {number} must start by {last_time}, but follows a stage with a step at {ready_time}"
                ));
            }
            ready_time = ready_time.max(stage.iter().map(|(order, _)| order.get_start_time()).max());
            let first_steps = stage.iter().filter(|(_, follows_previous)| *follows_previous).map(|(order, _)| order);
            let satellite_count = first_steps.unique_by(|order| order.satellite).count();
            if number < self.stage_count && satellite_count > MAX_PREREQUISITE_COUNT {
                return Err(format!(
                    "stage {number} has {satellite_count} satellites; only the last can have more than {MAX_PREREQUISITE_COUNT}"
                ));
            }
        }
        Ok(())
    }
}

/// Gives the orders of a campaign their prerequisites. A success implies that of its predecessor, so only the ends of one
/// stage's chains are named, and only by the starts of the next stage's chains.
#[derive(Default)]
pub(crate) struct StageLinker {
    stage_number: Option<u32>,
    previous_ends: Vec<Prerequisite>,
    ends: Vec<Prerequisite>,
}

impl StageLinker {
    /// Takes the orders as [`Stages::arrange_orders`] has sorted them. `order` must have all its other fields.
    pub fn link_order(&mut self, stages: &Stages, order: &mut CommandOrder) {
        if !stages.has_later_stage() {
            return;
        }
        let stage_number = Some(stages.numbers[&order.satellite]);
        if std::mem::replace(&mut self.stage_number, stage_number) != stage_number {
            self.previous_ends = std::mem::take(&mut self.ends);
        }
        if order.predecessor.is_none() && !self.previous_ends.is_empty() {
            order.set_prerequisites(&self.previous_ends);
        }
        self.ends.retain(|end| Some(end.command) != order.predecessor);
        self.ends.push(Prerequisite { satellite: order.satellite, command: order.compute_id() });
    }
}
