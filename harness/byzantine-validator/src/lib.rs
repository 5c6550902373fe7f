//! A Byzantine validator for tests: an unmodified validator whose every connection passes through a relay that holds
//! the same key. While a trigger file exists, the relays follow the [`Strategy`] that it names. By default they
//!
//! - **equivocate:** some peers get a conflicting, valid chain of blocks, with matching votes in both phases;
//! - **censor:** the submissions of half the clients never reach the validator;
//! - **lie to peers:** false checkpoint signatures, hidden locks and constant complaints;
//! - **starve transfers:** one record per chunk, and half of them corrupt;
//! - **lie to clients:** altered entries and times, self-signed trees, and false refusals.
//!
//! The other strategies send nothing that is provably false.

mod client_faults;
mod peer_faults;
mod relay;
mod strategy;
mod transfer_faults;

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use orbital_config::ValidatorConfig;
use orbital_net::Endpoint;
use orbital_protocol::{CryptoContext, NodeId, Registry, Signer, StandardScheme, ValidatorId};
use parking_lot::Mutex;

use strategy::ActiveFault;
pub use strategy::Strategy;

const TRIGGER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What the relays of one process share.
struct Adversary {
    context: CryptoContext,
    signer: Arc<dyn Signer>,
    /// The registry of genesis, which numbers the peers.
    registry: Registry,
    center: NodeId,
    own_id: ValidatorId,
    /// When the trigger file appeared and what it names, while it exists.
    trigger: Mutex<Option<(Instant, Strategy)>>,
}

impl Adversary {
    /// Returns `None` while the validator is honest.
    fn get_fault(&self) -> Option<ActiveFault> {
        self.trigger.lock().map(|(time, strategy)| ActiveFault { strategy, duration: time.elapsed() })
    }

    fn get_strategy(&self) -> Option<Strategy> {
        self.get_fault().map(|fault| fault.strategy)
    }
}

/// Runs the validator of `config` until SIGTERM or SIGINT. It is honest unless `trigger_file` exists.
pub fn run_byzantine_validator(config: ValidatorConfig, trigger_file: PathBuf) -> anyhow::Result<()> {
    let genesis = config.node.read_genesis()?;
    let context = genesis.create_context(Arc::new(StandardScheme::default()));
    let keys = config.node.read_secret_keys()?;
    let endpoint = Endpoint::new(&keys, context.genesis_hash);
    let adversary = Arc::new(Adversary {
        context,
        signer: Arc::new(keys),
        registry: Registry::clone(&genesis.registry),
        center: config.center,
        own_id: config.number,
        trigger: Mutex::new(None),
    });
    let watched_adversary = Arc::downgrade(&adversary);
    std::thread::spawn(move || watch_trigger(&watched_adversary, &trigger_file));
    let wrapper: orbital_validator::ConnectionWrapper =
        Box::new(move |connection| Box::pin(relay::start_relay(adversary.clone(), endpoint.clone(), connection)));
    orbital_validator::run_wrapped_validator(config, Some(wrapper))
}

fn watch_trigger(adversary: &Weak<Adversary>, trigger_file: &std::path::Path) {
    while let Some(adversary) = adversary.upgrade() {
        let text = std::fs::read_to_string(trigger_file).ok();
        let strategy = text.map(|text| match text.trim() {
            "" => Strategy::default(),
            text => serde_json::from_str(text).expect("the trigger file is empty or names a strategy"),
        });
        if strategy != adversary.get_strategy() {
            tracing::warn!(?strategy, "the test validator changes its behavior");
            *adversary.trigger.lock() = strategy.map(|strategy| (Instant::now(), strategy));
        }
        std::thread::sleep(TRIGGER_POLL_INTERVAL);
    }
}

#[cfg(test)]
fn create_test_adversary(fleet: &orbital_fixtures::TestFleet, fault_duration: Duration) -> Arc<Adversary> {
    let log = orbital_fixtures::TestFleet::LOG;
    let own_id = ValidatorId(1);
    Arc::new(Adversary {
        context: fleet.context.clone(),
        signer: fleet.create_signer(orbital_protocol::KeyOwner::Validator(log, own_id)),
        registry: Registry::clone(&fleet.genesis.registry),
        center: log.center,
        own_id,
        trigger: Mutex::new(Instant::now().checked_sub(fault_duration).map(|time| (time, Strategy::Lie))),
    })
}
