//! What the tasks of one run share.

use orbital_client::{Client, Session, SessionOptions};
use orbital_cluster::Cluster;
use orbital_config::{ClientProfile, GatewayAddress, MissionClock, ValidatorAddress};
use orbital_contact_plan::UtcScale;
use orbital_protocol::{Fleet, FleetSpec, Genesis, KeyOwner, LogId, MissionTime, NodeId, PrincipalId, SecretKeys};
use orbital_scenario::{Observer, Operators, Scenario};
use parking_lot::Mutex;
use std::collections::BTreeMap;

pub(crate) struct Context {
    pub scenario: Scenario,
    pub cluster: Cluster,
    pub genesis: Genesis,
    pub fleet: Fleet,
    /// True mission time, without any node's skew.
    pub clock: MissionClock,
    /// Lists the direct address of every validator and gateway.
    pub profile: ClientProfile,
    /// The principals that write to the two branches of a fork. `None` if the user runs the ground nodes.
    pub branch_principals: Option<[PrincipalId; 2]>,
    pub observer: Mutex<Observer>,
    pub operators: Mutex<Operators>,
    /// Per log, the followed entries that were read as orphaned.
    pub orphaned_counts: Mutex<BTreeMap<LogId, u64>>,
}

impl Context {
    pub async fn sleep_until(&self, time: MissionTime) {
        tokio::time::sleep(self.clock.get_wall_delay(time)).await;
    }

    /// Calls the observer with the current time.
    pub fn update_observer<T>(&self, update: impl FnOnce(&mut Observer, MissionTime) -> T) -> T {
        update(&mut self.observer.lock(), self.clock.get_time())
    }

    /// Formats `time` as UTC, in whole seconds.
    pub fn format_time(&self, time: MissionTime) -> String {
        let utc = UtcScale::from_genesis(&self.genesis);
        utc.format_time(utc.round_to_second(time))
    }

    /// Creates an auditor's client that reaches every center.
    pub fn create_auditor_client(&self) -> Client {
        self.create_client(FleetSpec::AUDITOR, self.profile.validators.clone(), self.profile.gateways.clone())
    }

    pub fn list_validators(&self, center: NodeId) -> Vec<ValidatorAddress> {
        self.profile.validators.iter().copied().filter(|validator| validator.center == center).collect()
    }

    /// Creates a client with a session of its own. A session shares its newest head among all addresses that it
    /// knows, so one that spans centers would bypass the space links.
    pub fn create_client(
        &self,
        principal: PrincipalId,
        validators: Vec<ValidatorAddress>,
        gateways: Vec<GatewayAddress>,
    ) -> Client {
        let keys = SecretKeys::from_seed(self.fleet.derive_seed(KeyOwner::Principal(principal)));
        Session::new(&self.genesis, SessionOptions::new(validators, gateways)).create_client(keys)
    }
}
