//! What a scenario file does not say about a simulation.

use crate::ForkOptions;
use anyhow::Context;
use orbital_command::GateLimits;
use orbital_protocol::{FleetSpec, Parameters};
use orbital_root::Tuning;
use orbital_scenario::{FaultKind, Scenario};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::sync::Arc;

/// Without mirrors, a shorter fault of a center delays its commands by at most this time.
const MAX_UNMIRRORED_FAULT_S: f64 = 300.0;

/// What the satellites of `satellite-byzantine` and the gateways of `station-byzantine` run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ByzantineBehavior {
    /// Software that withholds, equivocates, replays, forges and floods.
    Hostile,
    /// Two honest processes with one key, of which a random one takes each pass.
    Twins,
    /// Satellites that vote, never complain, omit the first center as proposers and merge anchors. Gateways are hostile.
    Censoring,
}

/// The disk with which a node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// What was synced, and for a validator a random prefix of what was not.
    Intact,
    Empty,
    /// The disk as of the node's last restart with an intact one, or its first start.
    Stale,
}

/// Changes the default fleet before its genesis is created.
pub type FleetConfigurator = Arc<dyn Fn(&mut FleetSpec) + Send + Sync>;

#[derive(Clone)]
pub struct SimulationOptions {
    /// The rate at which each center's log grows. At 0 it has no filler, and its operators subscribe to it.
    pub entries_per_s: u64,
    pub byzantine_behavior: ByzantineBehavior,
    /// Whether each satellite has a working counter. Without one, every start finds an old disk.
    pub has_monotonic_counter: bool,
    pub fork: ForkOptions,
    /// The probability that a message between validators is lost.
    pub validator_message_loss: f64,
    /// The greatest random addition to the 1 ms that a message between validators takes, and the longest job of a validator.
    pub validator_jitter_ms: u64,
    /// Whether validators mirror another center's logs. Anchors then wait for the mirror. It costs up to three times the CPU
    /// time and memory, so it is on only where a center can fail (`journal/simulated-mirrors.md`).
    pub has_mirrors: bool,
    /// With `None`, validators send heartbeats only when a read needs a lease. The processes' 100 ms would dominate a run.
    pub heartbeat_interval_ms: Option<u64>,
    /// The probability that a validator must repair a span of a log after a sync.
    pub log_damage_probability: f64,
    /// Whether validators disseminate small submissions too, as they do under load.
    pub disseminates_submissions: bool,
    /// Whether an auditor reads reports and a history proof for the observer, and an approver tries forbidden approvals.
    /// That logs burns which the scenario does not list, so only random runs turn it on (`journal/command-workflow.md`).
    pub has_command_reviews: bool,
    pub configure_fleet: FleetConfigurator,
    pub tuning: Tuning,
    pub gate_limits: GateLimits,
}

impl Default for SimulationOptions {
    fn default() -> Self {
        Self {
            entries_per_s: 20_000,
            disseminates_submissions: false,
            has_command_reviews: false,
            byzantine_behavior: ByzantineBehavior::Hostile,
            has_monotonic_counter: true,
            fork: ForkOptions::default(),
            validator_message_loss: 0.0,
            validator_jitter_ms: 0,
            heartbeat_interval_ms: None,
            log_damage_probability: 0.0,
            has_mirrors: false,
            configure_fleet: Arc::new(|_| {}),
            tuning: Tuning::default(),
            gate_limits: GateLimits::default(),
        }
    }
}

impl SimulationOptions {
    /// Returns the defaults, with mirrors if a fault lets them deliver or answer for a center.
    pub fn from_scenario(scenario: &Scenario) -> Self {
        let has_mirrors = scenario.faults.iter().any(|fault| match fault.kind {
            FaultKind::CenterDown { .. } | FaultKind::ValidatorDown { .. } | FaultKind::WanPartition { .. } => {
                fault.end_s.is_none_or(|end_s| end_s - fault.start_s > MAX_UNMIRRORED_FAULT_S)
            }
            FaultKind::CenterFork { .. } => true,
            _ => false,
        });
        Self { has_mirrors, ..Self::default() }
    }

    /// Leaves the scenario's last center out of genesis. It runs from the start, and waits for governance to add it.
    pub fn exclude_last_center(&mut self) {
        let configure_fleet = Arc::clone(&self.configure_fleet);
        self.configure_fleet = Arc::new(move |spec| {
            configure_fleet(spec);
            spec.center_count -= 1;
            spec.proposers.retain(|node| node.0 != orbital_protocol::NodeId::FIRST_CENTER.0 + spec.center_count);
        });
    }

    /// Overrides a field of [`Parameters`] or [`Tuning`], `finality`, `endorsement_threshold`, `entries_per_s` or `has_mirrors`, from `KEY=VALUE`.
    pub fn apply_setting(&mut self, setting: &str) -> anyhow::Result<()> {
        let (key, text) = setting.split_once('=').with_context(|| format!("setting `{setting}` is not KEY=VALUE"))?;
        let value = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
        let describe_error = || format!("`{text}` is not a value of {key}");
        if key == "finality" {
            let finality = text.parse()?;
            self.add_fleet_change(move |spec| spec.finality = finality);
        } else if key == "endorsement_threshold" {
            let threshold = text.parse().with_context(describe_error)?;
            self.add_fleet_change(move |spec| spec.endorsement_threshold = Some(threshold));
        } else if key == "entries_per_s" {
            self.entries_per_s = text.parse::<u32>().with_context(describe_error)?.into();
        } else if key == "has_mirrors" {
            self.has_mirrors = text.parse().with_context(describe_error)?;
        } else if let Some(tuning) = replace_field(&self.tuning, key, &value) {
            self.tuning = tuning.with_context(describe_error)?;
        } else {
            replace_field(&Parameters::default(), key, &value)
                .with_context(|| {
                    format!("{key} is not a protocol parameter, a tuning value, finality, endorsement_threshold, entries_per_s or has_mirrors")
                })?
                .with_context(describe_error)?;
            let key = key.to_owned();
            self.add_fleet_change(move |spec| {
                spec.parameters =
                    replace_field(&spec.parameters, &key, &value).and_then(Result::ok).expect("the setting is valid");
            });
        }
        Ok(())
    }

    pub(crate) fn add_fleet_change(&mut self, change_spec: impl Fn(&mut FleetSpec) + Send + Sync + 'static) {
        let configure_fleet = Arc::clone(&self.configure_fleet);
        self.configure_fleet = Arc::new(move |spec| {
            configure_fleet(spec);
            change_spec(spec);
        });
    }
}

/// Returns `None` if `T` has no field `key`.
fn replace_field<T: Serialize + DeserializeOwned>(
    original: &T,
    key: &str,
    value: &Value,
) -> Option<serde_json::Result<T>> {
    let mut fields = serde_json::to_value(original).ok()?;
    *fields.get_mut(key)? = value.clone();
    Some(serde_json::from_value(fields))
}
