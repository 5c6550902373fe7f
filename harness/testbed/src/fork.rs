//! The `center-fork` fault. Each faulty validator runs as two real processes with one key (*twins*), one per branch,
//! and the honest validators are divided between the branches. With 3 or more faulty validators each has a quorum.
//!
//! A validator that has just started takes a certificate beyond its log for proof of an old disk, and signs nothing. So
//! [`BranchOrder`] decides which branch learns of the other when.

use crate::center::CenterClient;
use crate::context::Context;
use crate::processes::ProcessGroup;
use orbital_cluster::{Cluster, PortReservation, ProcessId, wait_until};
use orbital_config::{ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_protocol::{Entry, EntryStatus, Hash, LogId, MissionTime, NodeId, ValidatorId};
use orbital_scenario::{EntryKey, Subject};
use orbital_workload::{IsolationSwitch, TcpProxy, copy_directory};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

/// How long the honest validators of the two branches cannot reach each other, from the first receipts on both.
const PARTITION_DURATION: Duration = Duration::from_secs(1800);
/// The mission time between two entries on a branch.
const PROBE_INTERVAL: Duration = Duration::from_secs(300);
/// The wall time within which a dropped proxy closes its listener.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(60);

/// How the two branches of a fork start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BranchOrder {
    /// Until both have a receipt, neither reaches a gateway or a mirror, and only its own client reaches the second.
    #[default]
    Concurrent,
    /// The root finalizes an entry of the first. The second is cut off until it has a receipt after that.
    HiddenSecond,
    /// Both reach gateways, mirrors and clients. The validators of the second reach each other once the root has
    /// finalized an entry of the first.
    LateSecond,
}

/// The progress of a second branch that follows the first.
#[derive(Clone, Copy, Debug, Default)]
pub struct SecondBranch {
    /// When the root had finalized an entry of the first branch.
    pub start_time: Option<MissionTime>,
    /// Whether the second branch has acknowledged an entry after that.
    pub has_receipt: bool,
    /// The root's ruling on that entry.
    pub ruling: Option<EntryStatus>,
}

/// Dropping it kills the twins.
pub(crate) struct Fork {
    pub faulty_validators: Vec<ValidatorId>,
    pub twins: ProcessGroup,
    pub branch_clients: [Arc<CenterClient>; 2],
    pub second_branch: Arc<Mutex<SecondBranch>>,
    _tasks: JoinSet<()>,
    /// The configurations from before the fork.
    original_configs: Vec<ValidatorConfig>,
    _branch_partition: Partition,
    _start_partition: Partition,
    outer_partition: Partition,
    _ports: PortReservation,
}

/// Proxies that withhold all traffic until `switch` is reconnected.
struct Partition {
    switch: IsolationSwitch,
    proxies: Vec<TcpProxy>,
}

impl Partition {
    fn new() -> Self {
        let switch = IsolationSwitch::default();
        switch.isolate_node();
        Self { switch, proxies: Vec::new() }
    }

    /// Replaces `address` by that of a proxy for it.
    fn redirect_address(&mut self, address: &mut SocketAddr) -> std::io::Result<()> {
        let proxy = TcpProxy::start_proxy(*address, vec![self.switch.clone()], Duration::ZERO)?;
        *address = proxy.get_address();
        self.proxies.push(proxy);
        Ok(())
    }

    /// Redirects every address that the validator dials, except those of its peers.
    fn redirect_other_nodes(&mut self, config: &mut ValidatorConfig) -> std::io::Result<()> {
        let gateways = config.gateways.iter_mut().map(|gateway| &mut gateway.address);
        let mirrors = config.mirror.validators.iter_mut().map(|validator| &mut validator.address);
        gateways.chain(mirrors).try_for_each(|address| self.redirect_address(address))
    }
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
        order: BranchOrder,
    ) -> anyhow::Result<Self> {
        let center = log.center;
        let cluster = &context.cluster;
        let validators = context.list_validators(center);
        let get_id = |number| ProcessId::Validator { center, number };
        let mut original_configs = Vec::new();
        for validator in &validators {
            processes.kill_process(get_id(validator.number));
            original_configs.push(ValidatorConfig::read_file(&cluster.get_config_path(get_id(validator.number)))?);
        }

        let mut ports = PortReservation::default();
        let mut branch_partition = Partition::new();
        let mut outer_partition = Partition::new();
        let mut start_partition = Partition::new();
        if order == BranchOrder::LateSecond {
            outer_partition.switch.reconnect_node();
        }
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
        for (branch, mut validator) in (0..2).cycle().zip(honest) {
            if branch == 1 {
                let public_address = validator.address;
                validator.address.set_port(ports.allocate_port()?);
                let switch = outer_partition.switch.clone();
                outer_partition.proxies.push(TcpProxy::start_proxy_at(public_address, validator.address, switch)?);
            }
            branches[branch].push(validator);
            branch_partition.redirect_address(&mut validator.address)?;
            partitioned[branch].push(validator);
        }

        let twin_cluster = create_twin_cluster(cluster, log)?;
        for (branch, members) in branches.iter().enumerate() {
            for member in members {
                let id = get_id(member.number);
                let is_faulty = faulty_validators.contains(&member.number);
                let mut config = original_configs[member.number.get_index()].clone();
                config.validators = members.iter().copied().filter(|peer| peer != member).collect();
                if branch == 1 && order == BranchOrder::LateSecond {
                    let mut addresses = config.validators.iter_mut().map(|peer| &mut peer.address);
                    addresses.try_for_each(|address| start_partition.redirect_address(address))?;
                }
                if !is_faulty {
                    config.validators.extend(&partitioned[1 - branch]);
                }
                config.listen = member.address;
                if branch == 1 || order == BranchOrder::Concurrent {
                    outer_partition.redirect_other_nodes(&mut config)?;
                }
                if branch == 1 && is_faulty {
                    copy_directory(&config.node.data_directory, &twin_cluster.get_data_directory(id))?;
                    config.node.data_directory = twin_cluster.get_data_directory(id);
                    config.write_file(&twin_cluster.get_config_path(id))?;
                } else {
                    config.write_file(&cluster.get_config_path(id))?;
                }
            }
        }

        let branch_clients = [0, 1].map(|branch| {
            CenterClient::new(
                context,
                center,
                context.branch_principals.expect("join_cluster refuses a scenario with a fork")[branch],
                branches[branch].clone(),
            )
        });
        let mut tasks = JoinSet::new();
        let switches = [&branch_partition, &outer_partition].map(|partition| partition.switch.clone());
        let second_branch = Arc::<Mutex<SecondBranch>>::default();
        let (context, clients) = (context.clone(), branch_clients.clone());
        if order == BranchOrder::Concurrent {
            tasks.spawn(extend_branches(context, clients, switches));
        } else {
            let start_switch = start_partition.switch.clone();
            let progress = second_branch.clone();
            tasks.spawn(async move {
                clients[0].follow_entry(submit_probe(&clients, 0, 0).await).await;
                progress.lock().start_time = Some(context.clock.get_time());
                start_switch.reconnect_node();
                let key = submit_probe(&clients, 1, 0).await;
                progress.lock().has_receipt = true;
                switches.iter().for_each(IsolationSwitch::reconnect_node);
                // P3 binds a validator only once it has the root's block, so the entry is not read before its ruling.
                let answer = clients[1].wait_for_ruling(key).await;
                progress.lock().ruling = Some(answer.entry.status);
            });
        }
        Ok(Self {
            faulty_validators: faulty_validators.to_vec(),
            twins: ProcessGroup::new(&twin_cluster, executable, faulty_validators.iter().copied().map(get_id)),
            branch_clients,
            second_branch,
            _tasks: tasks,
            original_configs,
            _branch_partition: branch_partition,
            _start_partition: start_partition,
            outer_partition,
            _ports: ports,
        })
    }

    /// Kills the center's validators and their twins, and restores who dials whom.
    pub fn join_center(self, context: &Context, processes: &mut ProcessGroup) -> anyhow::Result<()> {
        drop(self.outer_partition);
        for original in self.original_configs {
            let id = ProcessId::Validator { center: original.center, number: original.number };
            processes.kill_process(id);
            let is_released = wait_until(PORT_RELEASE_TIMEOUT, || TcpListener::bind(original.listen).is_ok());
            anyhow::ensure!(is_released, "the address {} of {id} is still in use", original.listen);
            ValidatorConfig::update_file(&context.cluster.get_config_path(id), |config| {
                config.listen = original.listen;
                config.validators = original.validators;
                config.gateways = original.gateways;
                config.mirror = original.mirror;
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

async fn submit_probe(clients: &[Arc<CenterClient>; 2], branch: usize, round: u32) -> EntryKey {
    let digest = Hash::compute(format!("branch {branch} round {round}").as_bytes());
    clients[branch].submit_entry(Subject::Probe, Entry::Telemetry { satellite: NodeId(1), digest }).await
}

/// Logs different entries on the two branches for as long as both accept them, and follows each entry.
async fn extend_branches(
    context: Arc<Context>,
    clients: [Arc<CenterClient>; 2],
    [branch_switch, outer_switch]: [IsolationSwitch; 2],
) {
    let mut tasks = JoinSet::new();
    let mut newest_keys = BTreeMap::new();
    let convert_duration = |duration| context.clock.convert_to_wall_duration(duration);
    for round in 0.. {
        let mut probes =
            std::pin::pin!(futures::future::join(submit_probe(&clients, 0, round), submit_probe(&clients, 1, round)));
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
            outer_switch.reconnect_node();
            let switch = branch_switch.clone();
            let delay = convert_duration(PARTITION_DURATION);
            tasks.spawn(async move {
                tokio::time::sleep(delay).await;
                switch.reconnect_node();
            });
        }
        tokio::time::sleep(convert_duration(PROBE_INTERVAL)).await;
    }
}
