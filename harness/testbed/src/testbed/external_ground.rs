//! A run whose validators and gateways the user starts, for example on other machines.

use super::{Testbed, create_observer};
use crate::context::Context;
use anyhow::{bail, ensure};
use orbital_cluster::{Cluster, ProcessId};
use orbital_config::{ClientProfile, ConfigFile, EmulatorConfig, write_text};
use orbital_protocol::{Fleet, FleetSpec, Genesis, KeyOwner, MissionTime, NodeId, create_standard_signer};
use orbital_scenario::{FaultKind, Scenario};
use parking_lot::Mutex;
use std::path::Path;

impl Testbed {
    /// Starts only the link emulator of `cluster`, whose keys derive from `key_seed`, and the satellites and planners on
    /// its host. The caller runs the other nodes and the load, and applies the scenario's ground faults.
    pub fn join_cluster(
        scenario: &Scenario,
        executable: &Path,
        cluster: Cluster,
        key_seed: [u8; 32],
    ) -> anyhow::Result<Self> {
        let process_ids = list_local_processes(&cluster)?;
        let genesis = cluster.read_genesis()?;
        let fleet = Fleet::new(key_seed, create_standard_signer);
        check_genesis(scenario, &genesis, &fleet)?;
        check_scenario(scenario, &process_ids)?;
        write_text(&cluster.get_actual_plan_path(), &scenario.actual.format_ionrc())?;
        if let Some(planner) = &scenario.planner {
            cluster.set_available_passes(&planner.actual)?;
        }
        EmulatorConfig::update_file(&cluster.get_config_path(ProcessId::Emulator), |config| {
            config.seed = scenario.seed;
            config.link = scenario.link;
        })?;
        let context = Context {
            scenario: scenario.clone(),
            profile: ClientProfile::read_file(&cluster.get_profile_path("operator-1"))?,
            branch_principals: None,
            observer: Mutex::new(create_observer(scenario, &genesis)),
            operators: Mutex::default(),
            orphaned_counts: Mutex::default(),
            fleet,
            clock: cluster.read_clock()?,
            genesis,
            cluster,
        };
        let mut testbed = Self::start_processes(context, executable, process_ids)?;
        ensure!(
            testbed.get_time() == MissionTime::ZERO,
            "the mission has started before the satellites; create the cluster with a later --mission-start"
        );
        testbed.apply_steps(MissionTime::ZERO)?;
        Ok(testbed)
    }
}

fn list_local_processes(cluster: &Cluster) -> anyhow::Result<Vec<ProcessId>> {
    let host = cluster.get_address(ProcessId::Emulator)?.ip();
    let mut ids = cluster.get_process_ids();
    ids.retain(|id| matches!(id, ProcessId::Emulator | ProcessId::Satellite(_) | ProcessId::Planner(_)));
    ids.retain(|id| cluster.get_address(*id).is_ok_and(|address| address.ip() == host));
    Ok(ids)
}

fn check_scenario(scenario: &Scenario, local_ids: &[ProcessId]) -> anyhow::Result<()> {
    ensure!(
        scenario.planner.is_some() == local_ids.iter().any(|id| matches!(id, ProcessId::Planner(_))),
        "a scenario has a [planner] table exactly if the cluster has a planner on the link emulator's host; \
         see --opportunities and --placement of `cluster init`"
    );
    let is_local = |node: &NodeId| local_ids.contains(&ProcessId::Satellite(*node));
    if let Some(command) = scenario.commands.iter().find(|command| !is_local(&command.satellite)) {
        bail!("satellite {} gets a command, so it must be on the link emulator's host", command.satellite);
    }
    for (index, fault) in scenario.faults.iter().enumerate() {
        match &fault.kind {
            FaultKind::CenterDown { .. }
            | FaultKind::GatewayDown { .. }
            | FaultKind::ValidatorDown { .. }
            | FaultKind::WanPartition { .. } => {}
            kind if kind.get_nodes().iter().all(is_local) => {}
            _ => bail!("fault {} needs a cluster that the scenario starts itself", index + 1),
        }
    }
    Ok(())
}

fn check_genesis(scenario: &Scenario, genesis: &Genesis, fleet: &Fleet) -> anyhow::Result<()> {
    let registry = &genesis.registry;
    let operator_key = fleet.create_signer(KeyOwner::Principal(FleetSpec::FIRST_OPERATOR)).get_ed25519_key();
    ensure!(
        registry.principals.get(&FleetSpec::FIRST_OPERATOR).is_some_and(|operator| operator.key == operator_key),
        "the cluster was created with another --insecure-key-seed"
    );
    let expected = fleet.create_genesis(&scenario.create_fleet_spec()).registry;
    ensure!(
        registry.contact_plan == expected.contact_plan
            && registry.committee == expected.committee
            && registry.centers == expected.centers
            && registry.parameters.has_wan == expected.parameters.has_wan,
        "the cluster's --plan, --satellite-count, --center-count or --no-wan differs from the scenario's"
    );
    Ok(())
}
