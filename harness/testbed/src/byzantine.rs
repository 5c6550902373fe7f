//! The processes of Byzantine nodes, and the input that a Byzantine gateway cannot get from honest validators.

use crate::context::Context;
use orbital_byzantine::{ByzantineGateway, ByzantineSatellite, ColludingGateway, Collusion};
use orbital_config::{GatewayConfig, SatelliteConfig};
use orbital_gateway::GatewayProcess;
use orbital_net::{Endpoint, Service};
use orbital_protocol::{
    CheckpointCertificate, CommandBundle, CommandFinality, Fleet, KeyOwner, LogId, SecretKeys, ToGateway, ValidatorId,
    create_standard_signer,
};
use orbital_satellite::{ExecutionLog, SatelliteProcess};
use orbital_scenario::CenterStrategy;
use orbital_storage::Directory;
use std::time::Duration;

/// The file beside a gateway's configuration that holds the seed of the test fleet's keys.
pub const FLEET_KEY_FILE: &str = "fleet.key";

/// Closing a socket with unread input can discard its output, so the connection stays open for this long.
const LINGER_TIME: Duration = Duration::from_secs(1);

/// Runs the `satellite-byzantine` fault until the process is killed.
pub fn run_byzantine_satellite(config: &SatelliteConfig) -> anyhow::Result<()> {
    let directory = Directory::open(&config.node.data_directory)?;
    let log = ExecutionLog::open(&config.node.log_directory)?;
    let mut process = SatelliteProcess::open(config, directory, ByzantineSatellite::new, log)?;
    loop {
        process.run_iteration()?;
    }
}

/// Runs the `station-byzantine` fault until the process is killed.
pub fn run_byzantine_gateway(config: &GatewayConfig) -> anyhow::Result<()> {
    let mut process =
        GatewayProcess::open(config, Directory::open(&config.node.data_directory)?, ByzantineGateway::new)?;
    loop {
        process.run_iteration()?;
    }
}

/// Runs the `center-byzantine` fault until the process is killed.
pub fn run_colluding_gateway(
    config: &GatewayConfig,
    strategy: CenterStrategy,
    fleet_seed: [u8; 32],
) -> anyhow::Result<()> {
    let collusion = Collusion { strategy, fleet: Fleet::new(fleet_seed, create_standard_signer) };
    let create_node = |now, setup, records| ColludingGateway::new(now, setup, records, collusion);
    let mut process = GatewayProcess::open(config, Directory::open(&config.node.data_directory)?, create_node)?;
    loop {
        process.run_iteration()?;
    }
}

/// Gives each Byzantine gateway a command that is only ground-final, which it then uplinks. Other answers are ignored.
pub(crate) async fn send_ground_final_command(context: &Context, answer: &orbital_client::ProvenEntry) {
    let certificate = answer.proof.verdict.get_ground_certificate().map(|ground| &ground.certificate);
    let Some(CheckpointCertificate::Receipt(receipt)) = certificate else { return };
    let message = ToGateway::Command(Box::new(CommandBundle {
        leaf: answer.entry.leaf.clone(),
        index: answer.entry.index,
        inclusion: answer.proof.inclusion.clone(),
        finality: CommandFinality::GroundFinal(receipt.clone()),
    }));
    let conditions = context.scenario.compute_conditions(context.clock.get_time());
    let is_byzantine_station =
        |center| conditions.is_node_byzantine(center) && conditions.get_center_strategy(center).is_none();
    for gateway in context.profile.gateways.iter().filter(|gateway| is_byzantine_station(gateway.center)) {
        let owner = KeyOwner::Validator(LogId { center: gateway.center, epoch: 0 }, ValidatorId(1));
        let endpoint =
            Endpoint::new(&SecretKeys::from_seed(context.fleet.derive_seed(owner)), answer.proof.genesis_hash);
        let send_message = async {
            let mut connection = endpoint.connect_address(gateway.address, None, Service::Anchoring).await?;
            connection.writer.write_message(&message).await?;
            tokio::time::sleep(LINGER_TIME).await;
            anyhow::Ok(())
        };
        if let Err(error) = send_message.await {
            tracing::warn!(center = %gateway.center, %error, "cannot give a command to the Byzantine gateway");
        }
    }
}
