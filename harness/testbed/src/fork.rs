//! The `center-fork` fault. Each faulty validator runs as two real processes with one key (*twins*), one per branch,
//! and the honest validators are divided between the branches. With 3 or more faulty validators each has a quorum.

use crate::center::CenterClient;
use crate::context::Context;
use crate::processes::ProcessGroup;
use orbital_cluster::{Cluster, PortReservation, ProcessId};
use orbital_config::{ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_protocol::{Entry, Hash, LogId, NodeId, ValidatorId};
use orbital_scenario::Subject;
use orbital_workload::{IsolationSwitch, TcpProxy, copy_directory};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

/// How long the honest validators of the two branches cannot reach each other, from the first receipts on both.
const PARTITION: Duration = Duration::from_secs(1800);
/// The mission time between two entries on a branch.
const PROBE_INTERVAL: Duration = Duration::from_secs(300);

/// Dropping it kills the twins.
pub(crate) struct Fork {
    pub log: LogId,
    pub faulty_validators: Vec<ValidatorId>,
    pub twins: ProcessGroup,
    pub branch_clients: [Arc<CenterClient>; 2],
    _tasks: JoinSet<()>,
    _proxies: Vec<TcpProxy>,
    _ports: PortReservation,
}

impl Fork {
    /// Kills the center's validators, copies the faulty ones and rewrites who dials whom. The caller starts both
    /// groups of processes. Must be called inside a tokio runtime.
    pub fn split_center(
        context: &Arc<Context>,
        processes: &mut ProcessGroup,
        executable: &Path,
        log: LogId,
        faulty_validators: &[ValidatorId],
    ) -> anyhow::Result<Self> {
        let center = log.center;
        let cluster = &context.cluster;
        let validators = context.list_validators(log.center);
        let get_id = |number| ProcessId::Validator { center, number };
        validators.iter().for_each(|validator| processes.kill_process(get_id(validator.number)));

        let mut ports = PortReservation::default();
        let mut proxies = Vec::new();
        let switch = IsolationSwitch::default();
        switch.isolate_node();
        let mut branches: [Vec<ValidatorAddress>; 2] = Default::default();
        // The honest validators of each branch, as the other branch's honest validators dial them.
        let mut partitioned: [Vec<ValidatorAddress>; 2] = Default::default();
        let (faulty, honest): (Vec<_>, Vec<_>) =
            validators.into_iter().partition(|validator| faulty_validators.contains(&validator.number));
        for mut validator in faulty {
            branches[0].push(validator);
            validator.address.set_port(ports.allocate_port()?);
            branches[1].push(validator);
        }
        for (branch, validator) in (0..2).cycle().zip(honest) {
            let proxy = TcpProxy::start_proxy(validator.address, vec![switch.clone()], Duration::ZERO)?;
            branches[branch].push(validator);
            partitioned[branch].push(ValidatorAddress { address: proxy.get_address(), ..validator });
            proxies.push(proxy);
        }

        let twin_cluster = create_twin_cluster(cluster, log)?;
        for (branch, members) in branches.iter().enumerate().rev() {
            for member in members {
                let id = get_id(member.number);
                let is_faulty = faulty_validators.contains(&member.number);
                let mut config = ValidatorConfig::read_file(&cluster.get_config_path(id))?;
                config.validators = members.iter().copied().filter(|peer| peer != member).collect();
                config.validators.extend(partitioned[1 - branch].iter().filter(|_| !is_faulty));
                let directory = if is_faulty && branch == 1 { &twin_cluster } else { cluster };
                if is_faulty && branch == 1 {
                    copy_directory(&config.node.data_directory, &directory.get_data_directory(id))?;
                    config.listen = member.address;
                    config.node.data_directory = directory.get_data_directory(id);
                }
                config.write_file(&directory.get_config_path(id))?;
            }
        }

        let branch_clients = [0, 1].map(|branch| {
            CenterClient::new(context, center, context.branch_principals[branch], branches[branch].clone())
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(extend_branches(context.clone(), branch_clients.clone(), switch));
        Ok(Self {
            log,
            faulty_validators: faulty_validators.to_vec(),
            twins: ProcessGroup::new(&twin_cluster, executable, faulty_validators.iter().copied().map(get_id)),
            branch_clients,
            _tasks: tasks,
            _proxies: proxies,
            _ports: ports,
        })
    }

    /// Kills the center's validators and their twins, and restores who dials whom.
    pub fn join_center(self, context: &Context, processes: &mut ProcessGroup) -> anyhow::Result<()> {
        let validators = context.list_validators(self.log.center);
        for validator in &validators {
            let id = ProcessId::Validator { center: validator.center, number: validator.number };
            processes.kill_process(id);
            ValidatorConfig::update_file(&context.cluster.get_config_path(id), |config| {
                config.validators = validators.iter().copied().filter(|peer| peer != validator).collect();
            })?;
        }
        Ok(())
    }
}

/// Returns a second cluster directory with the same process names and nothing else in it.
fn create_twin_cluster(cluster: &Cluster, log: LogId) -> anyhow::Result<Cluster> {
    let directory = cluster.get_directory().join(format!("twins-{}-{}", log.center, log.epoch));
    std::fs::create_dir_all(&directory)?;
    std::fs::copy(cluster.get_directory().join("cluster.toml"), directory.join("cluster.toml"))?;
    Ok(Cluster::open_directory(&directory)?)
}

/// Logs different entries on the two branches for as long as both accept them, and follows each entry.
async fn extend_branches(context: Arc<Context>, clients: [Arc<CenterClient>; 2], switch: IsolationSwitch) {
    let mut tasks = JoinSet::new();
    let mut newest_keys = BTreeMap::new();
    let convert_duration = |duration| context.clock.convert_to_wall_duration(duration);
    let submit_probe = async |branch: usize, round: u32| {
        let digest = Hash::compute(format!("branch {branch} round {round}").as_bytes());
        clients[branch].submit_entry(Subject::Probe, Entry::Telemetry { satellite: NodeId(1), digest }).await
    };
    for round in 0.. {
        let mut probes = std::pin::pin!(futures::future::join(submit_probe(0, round), submit_probe(1, round)));
        // Reads reveal when the validators know of the fork, also after they have stopped accepting entries.
        let keys = loop {
            match tokio::time::timeout(convert_duration(PROBE_INTERVAL), &mut probes).await {
                Ok(keys) => break keys,
                Err(_) => {
                    for (&branch, &key) in &newest_keys {
                        let client: &Arc<CenterClient> = &clients[branch];
                        client.read_entry(key).await;
                    }
                }
            }
        };
        for (branch, key) in [keys.0, keys.1].into_iter().enumerate() {
            let client = clients[branch].clone();
            newest_keys.insert(branch, key);
            tasks.spawn(async move { drop(client.follow_entry(key).await) });
        }
        if round == 0 {
            let switch = switch.clone();
            let delay = convert_duration(PARTITION);
            tasks.spawn(async move {
                tokio::time::sleep(delay).await;
                switch.reconnect_node();
            });
        }
        tokio::time::sleep(convert_duration(PROBE_INTERVAL)).await;
    }
}
