//! The hazardous commands of a workload, which show how long an operator waits for a receipt beside the other load.

use crate::generator::{CenterLoad, DRAIN_TIMEOUT};
use crate::pacing::LoadClock;
use crate::schedule::create_rng;
use crate::specification::Workload;
use orbital_client::{Client, OrderOptions, Session, Submitter};
use orbital_cluster::Cluster;
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::*;
use std::time::Duration;

const VALIDITY_S: u64 = 30 * 86_400;

/// Two operators of a center, the first of whom submits what both have signed.
pub(crate) struct CommandIssuer {
    client: Client,
    pub submitter: Submitter,
    signers: [(PrincipalId, SecretKeys); 2],
}

impl CommandIssuer {
    pub fn new(cluster: &Cluster, session: &Session, center: NodeId) -> anyhow::Result<Self> {
        let read_keys = |name| {
            anyhow::Ok(orbital_config::read_secret_keys(
                &ClientProfile::read_file(&cluster.get_profile_path(name))?.key,
            )?)
        };
        let client = session.create_client(read_keys("operator-1")?);
        let signers = [
            (FleetSpec::FIRST_OPERATOR, read_keys("operator-1")?),
            (FleetSpec::SECOND_OPERATOR, read_keys("operator-2")?),
        ];
        Ok(Self { submitter: client.open_submitter(center), client, signers })
    }

    /// Submits approved burns until the load ends, and returns the latency of each receipt.
    pub fn run_commands(
        &self,
        workload: &Workload,
        center: &CenterLoad,
        clock: &std::sync::Arc<LoadClock>,
    ) -> Vec<Duration> {
        let (sender, results) = std::sync::mpsc::channel();
        let rng = create_rng(workload.seed, ("command times", center.center));
        let mut scheduled_times = Vec::new();
        for scheduled_time in clock.pace_arrivals(workload.hazardous_rate, rng) {
            let sender = sender.clone();
            let clock = clock.clone();
            let report_result =
                move |result: Result<_, _>| drop(sender.send(result.map(|_| clock.get_time() - scheduled_time)));
            match self.submitter.submit_with_callback(vec![self.create_burn()], report_result) {
                Ok(()) => scheduled_times.push(scheduled_time),
                Err(error) => center.count_error(&error),
            }
        }
        let deadline = clock.get_time() + DRAIN_TIMEOUT;
        let receive_latency = |scheduled_time| match results.recv_timeout(deadline.saturating_sub(clock.get_time())) {
            Ok(result) => result.inspect_err(|error| center.count_error(error)).ok(),
            Err(_unanswered) => Some(deadline - scheduled_time),
        };
        scheduled_times.into_iter().filter_map(receive_latency).collect()
    }

    fn create_burn(&self) -> Entry {
        let bytes = create_telecommand_packet(BURN_APID, &[1]).expect("one byte fits in a packet");
        let not_after = MissionTime::from_seconds(VALIDITY_S);
        let options = OrderOptions { not_before: MissionTime::ZERO, not_after, execute_at: None, predecessor: None };
        let order = self.client.create_order(NodeId(1), CommandAction::Packet { bytes }, options);
        let mut command = SignedCommand::create_unsigned(order);
        for (principal, keys) in &self.signers {
            command.add_signature(self.client.get_session().get_context(), *principal, keys);
        }
        Entry::Command(Box::new(command))
    }
}
