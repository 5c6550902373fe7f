//! A running cluster under a scenario's links and faults.

mod external_ground;
mod report;

use crate::center::CenterClient;
use crate::context::Context;
use crate::fork::{BranchOrder, Fork, SecondBranch};
use crate::processes::ProcessGroup;
use crate::wan::Wan;
use anyhow::{Context as _, ensure};
use orbital_client::Client;
use orbital_cluster::{
    Cluster, ClusterOptions, OpportunitySource, PlannerFiles, ProcessId, TemporaryDirectory, create_cluster,
};
use orbital_config::{ClientProfile, ConfigFile, write_key_file};
use orbital_protocol::{
    Entry, Fleet, FleetSpec, GovernanceAction, GovernanceOperation, KeyOwner, LogId, MissionTime, NodeId, NodeKeys,
    Role, RootVerifier, SecretKeys, SignedGovernance, Signer, StandardScheme, ValidatorId,
};
use orbital_scenario::{FaultKind, Observer, Scenario, Subject};
use orbital_workload::{LoadGenerator, Workload, create_rng, flip_stored_bit};
use parking_lot::Mutex;
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The mission starts after this delay, plus the processes' start-up work divided among the cores.
const BASE_START_DELAY: Duration = Duration::from_secs(3);
const START_CPU_TIME_PER_PROCESS: Duration = Duration::from_millis(300);
/// The interval at which the testbed checks that no process has exited.
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `orbital` binary.
    pub executable: PathBuf,
    /// Mission seconds per wall second.
    pub speed: f64,
    /// The ground links carry CCSDS transfer frames.
    pub has_frames: bool,
    /// Repeats for the whole run.
    pub workload: Option<Workload>,
    /// Keeps the cluster's data and logs here, instead of in a temporary directory.
    pub directory: Option<PathBuf>,
}

/// A change at one time, besides those that follow from the scenario's conditions.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    EndFork(NodeId),
    StartFork(NodeId, Vec<ValidatorId>),
    /// Copies the data directory for the fault with this index.
    CopyDisk(NodeId, usize),
    RestoreDisk(NodeId, usize),
    WipeSatellite(NodeId),
    ApplyConditions,
    /// Submits the launch or retirement with this index in [`Scenario::list_satellite_operations`].
    SubmitOperation(usize),
    FlipBit(NodeId),
}

/// Dropping it kills every process and removes the temporary directory. Its methods block.
pub struct Testbed {
    // Fields drop in this order: tasks, then processes, then their directory.
    tasks: JoinSet<()>,
    generator: Option<LoadGenerator>,
    pub(crate) centers: BTreeMap<NodeId, Arc<CenterClient>>,
    forks: BTreeMap<NodeId, Fork>,
    branch_order: BranchOrder,
    wan: Wan,
    pub(crate) runtime: Runtime,
    processes: ProcessGroup,
    pub(crate) context: Arc<Context>,
    executable: PathBuf,
    steps: VecDeque<(MissionTime, Step)>,
    /// The time of the last step, which determines the conditions in force.
    step_time: MissionTime,
    /// Per center, the newest log and its validators' keys, once every submitted operation is final.
    validator_sets: BTreeMap<NodeId, (LogId, orbital_protocol::ValidatorSet)>,
    governance_sequence: u64,
    temporary_directory: Option<TemporaryDirectory>,
}

impl Testbed {
    /// Creates a cluster, starts its processes and the workload, and returns shortly before mission time 0.
    pub fn start_cluster(scenario: &Scenario, options: &RunOptions) -> anyhow::Result<Self> {
        let directory = TemporaryDirectory::create_directory()?;
        let context = create_context(scenario, options, &directory)?;
        let process_ids = context.cluster.get_process_ids();
        let mut testbed = Self::start_processes(context, &options.executable, process_ids)?;
        testbed.temporary_directory = Some(directory);
        let connect_clients = |workload| LoadGenerator::connect_clients(workload, testbed.get_cluster(), None);
        testbed.generator = options.workload.as_ref().map(connect_clients).transpose()?;
        testbed.apply_steps(MissionTime::ZERO)?;
        testbed.generator.as_mut().map(|generator| generator.start_load(None));
        Ok(testbed)
    }

    /// Starts the processes with `process_ids`, and a client at each center.
    fn start_processes(context: Context, executable: &Path, process_ids: Vec<ProcessId>) -> anyhow::Result<Self> {
        let context = Arc::new(context);
        let scenario = &context.scenario;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let guard = runtime.enter();
        let has_ground_nodes = process_ids.iter().any(|id| id.get_center().is_some());
        let wan = if has_ground_nodes { Wan::install_proxies(&context)? } else { Wan::default() };
        let mut processes = ProcessGroup::new(&context.cluster, executable, process_ids);
        processes.start_processes(&scenario.compute_conditions(MissionTime::ZERO))?;
        processes.supervisor.wait_until_listening(START_TIMEOUT)?;
        let mut centers = BTreeMap::new();
        let mut tasks = JoinSet::new();
        let mut validator_sets = BTreeMap::new();
        for (&center, keys) in &context.genesis.registry.centers {
            let client =
                CenterClient::new(&context, center, FleetSpec::FIRST_OPERATOR, context.list_validators(center));
            tasks.spawn(client.clone().watch_heads());
            tasks.spawn(client.clone().answer_holds(context.clone()));
            centers.insert(center, client);
            validator_sets.insert(center, (LogId { center, epoch: 0 }, (*keys.epochs[0]).clone()));
        }
        drop(guard);
        Ok(Self {
            steps: list_steps(scenario, &context.fleet),
            tasks,
            generator: None,
            centers,
            forks: BTreeMap::new(),
            branch_order: BranchOrder::default(),
            wan,
            runtime,
            processes,
            context,
            executable: executable.to_owned(),
            step_time: MissionTime::ZERO,
            validator_sets,
            governance_sequence: 0,
            temporary_directory: None,
        })
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.context.cluster
    }

    pub fn get_time(&self) -> MissionTime {
        self.context.clock.get_time()
    }

    /// Returns the first operator's client, which knows only the validators of `center`.
    pub fn get_client(&self, center: NodeId) -> &Client {
        self.centers[&center].get_client()
    }

    /// Returns the number of workload entries that have a receipt.
    pub fn get_acknowledged_count(&self) -> u64 {
        self.generator.as_ref().map_or(0, |generator| generator.get_progress().acknowledged_count)
    }

    /// Tests whether the command's center has logged a terminal outcome that the target signed.
    pub fn is_command_finished(&self, index: usize) -> bool {
        self.centers[&self.context.scenario.commands[index].center].is_command_finished(index)
    }

    /// Schedules the scenario's commands and telemetry samples.
    pub fn schedule_submissions(&mut self) {
        for submission in self.context.scenario.list_submissions() {
            let task = self.centers[&submission.center].clone().run_submission(submission);
            self.tasks.spawn_on(task, self.runtime.handle());
        }
    }

    /// Applies the scenario's faults until `is_done` holds, or until the scenario ends, and returns which came first.
    /// Fails if a process exits by itself.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) -> anyhow::Result<bool> {
        loop {
            let now = self.get_time();
            let end = self.context.scenario.duration;
            self.apply_steps(now)?;
            self.processes.supervisor.check_processes()?;
            self.forks.values().try_for_each(|fork| fork.twins.supervisor.check_processes())?;
            if is_done(self) {
                return Ok(true);
            }
            if now >= end {
                return Ok(false);
            }
            let next_time = self.steps.front().map_or(end, |(time, _)| end.min(*time));
            std::thread::sleep(self.context.clock.get_wall_delay(next_time).min(SUPERVISION_INTERVAL));
        }
    }

    /// Runs a client operation while the scenario goes on. Fails if the scenario ends first.
    pub fn run_operation<T: Send + 'static>(
        &mut self,
        operation: impl Future<Output = T> + Send + 'static,
        mut show_progress: impl FnMut(&Self),
    ) -> anyhow::Result<T> {
        let task = self.runtime.spawn(operation);
        let is_finished = self.run_until(|testbed| {
            show_progress(testbed);
            task.is_finished()
        })?;
        ensure!(is_finished, "the contact plan ended at {}", self.context.scenario.duration);
        Ok(self.runtime.block_on(task)?)
    }

    /// Signs a governance operation with the threshold of keys, and submits it through `center` in the background.
    pub fn submit_governance(&mut self, center: NodeId, actions: Vec<GovernanceAction>) {
        let mut governance =
            SignedGovernance::create_unsigned(GovernanceOperation { sequence: self.governance_sequence, actions });
        self.governance_sequence += 1;
        let client = self.centers[&center].clone();
        for index in 0..self.context.genesis.registry.governance_keys.threshold {
            let signer = self.context.fleet.create_signer(KeyOwner::Governance(index));
            governance.add_signature(client.get_client().get_session().get_context(), &*signer);
        }
        let task = async move {
            let key = client.submit_entry(Subject::Probe, Entry::Governance(Box::new(governance))).await;
            client.follow_entry(key).await;
        };
        self.tasks.spawn_on(task, self.runtime.handle());
    }

    /// Returns how many of the followed entries of `log` have been read as orphaned.
    pub fn get_orphaned_count(&self, log: LogId) -> u64 {
        self.context.orphaned_counts.lock().get(&log).copied().unwrap_or(0)
    }

    /// Applies to the forks that start from now on.
    pub fn set_branch_order(&mut self, order: BranchOrder) {
        self.branch_order = order;
    }

    pub fn get_second_branch(&self, center: NodeId) -> SecondBranch {
        self.forks.get(&center).map(|fork| *fork.second_branch.lock()).unwrap_or_default()
    }

    /// Ends the `center-fork` fault of `center` now, as its `end_s` would.
    pub fn end_fork(&mut self, center: NodeId) -> anyhow::Result<()> {
        self.replace_forked_validators(center)?;
        self.apply_conditions()
    }

    /// Generates the next key of a node and restarts the node with both keys. Returns the new public keys.
    pub fn install_next_key(&mut self, id: ProcessId) -> anyhow::Result<NodeKeys> {
        let (path, keys) = self.generate_key_file(id)?;
        self.processes.kill_process(id);
        self.processes.update_node_files(id, |files| files.next_key = Some(path))?;
        self.apply_conditions()?;
        Ok(keys)
    }

    fn apply_steps(&mut self, now: MissionTime) -> anyhow::Result<()> {
        while let Some((time, step)) = self.steps.pop_front_if(|(time, _)| *time <= now) {
            self.step_time = time;
            match step {
                Step::ApplyConditions => self.apply_conditions()?,
                Step::SubmitOperation(index) => {
                    let scenario = &self.context.scenario;
                    let (_, actions) = scenario.list_satellite_operations(&self.context.fleet).swap_remove(index);
                    self.submit_governance(scenario.select_governance_center(), actions);
                }
                Step::WipeSatellite(satellite) => {
                    self.processes.kill_process(ProcessId::Satellite(satellite));
                    self.context.cluster.wipe_data(ProcessId::Satellite(satellite))?;
                }
                Step::CopyDisk(satellite, fault_index) => {
                    self.processes.copy_disk(ProcessId::Satellite(satellite), fault_index)?
                }
                Step::RestoreDisk(satellite, fault_index) => {
                    self.processes.restore_disk(ProcessId::Satellite(satellite), fault_index)?
                }
                Step::FlipBit(satellite) => {
                    let mut random = create_rng(self.context.scenario.seed, ("bit", satellite, time));
                    flip_stored_bit(
                        &self.context.cluster.get_data_directory(ProcessId::Satellite(satellite)),
                        &mut random,
                    )?;
                }
                Step::StartFork(center, validators) if !self.forks.contains_key(&center) => {
                    let _guard = self.runtime.enter();
                    let log = self.validator_sets[&center].0;
                    let fork = Fork::split_center(
                        &self.context,
                        &mut self.processes,
                        &self.executable,
                        log,
                        &validators,
                        self.branch_order,
                    )?;
                    self.forks.insert(center, fork);
                }
                Step::StartFork(..) => {}
                Step::EndFork(center) => self.replace_forked_validators(center)?,
            }
        }
        Ok(())
    }

    fn apply_conditions(&mut self) -> anyhow::Result<()> {
        let conditions = self.context.scenario.compute_conditions(self.step_time);
        self.wan.apply_conditions(&conditions);
        self.forks.values_mut().try_for_each(|fork| fork.twins.apply_conditions(&conditions))?;
        self.processes.apply_conditions(&conditions)
    }

    /// Gives the faulty validators' processes new keys, and submits the operation that installs them.
    fn replace_forked_validators(&mut self, center: NodeId) -> anyhow::Result<()> {
        let Some(fork) = self.forks.remove(&center) else { return Ok(()) };
        let (log, mut validators) = self.validator_sets[&center].clone();
        let faulty_validators = fork.faulty_validators.clone();
        fork.join_center(&self.context, &mut self.processes)?;
        for number in faulty_validators {
            let id = ProcessId::Validator { center, number };
            let (path, keys) = self.generate_key_file(id)?;
            self.processes.update_node_files(id, |files| files.key = path)?;
            validators.members[number.get_index()] = keys;
        }
        self.validator_sets.insert(center, (LogId { center, epoch: log.epoch + 1 }, validators.clone()));
        let scenario = &self.context.scenario;
        let others = self.centers.values().filter(|other| !scenario.does_center_fork(other.center));
        let other = others.min_by_key(|other| !other.has_power_since(self.step_time)).with_context(|| {
            format!("center {center} needs a center that does not fork, to submit the replacement of its validators")
        })?;
        let actions =
            vec![GovernanceAction::ReplaceValidators { center, validators }, GovernanceAction::CloseEpoch { log }];
        self.submit_governance(other.center, actions);
        Ok(())
    }

    fn generate_key_file(&self, id: ProcessId) -> anyhow::Result<(PathBuf, NodeKeys)> {
        let seed = rand::random();
        let name = format!("secret-{}.key", self.governance_sequence + 1);
        write_key_file(&self.context.cluster.get_process_directory(id).join(&name), &seed)?;
        Ok((name.into(), SecretKeys::from_seed(seed).get_node_keys()))
    }
}

fn create_observer(scenario: &Scenario, genesis: &orbital_protocol::Genesis) -> Observer {
    Observer::new(scenario, RootVerifier::new(genesis, Arc::new(StandardScheme::default())))
}

fn create_context(
    scenario: &Scenario,
    options: &RunOptions,
    directory: &TemporaryDirectory,
) -> anyhow::Result<Context> {
    let initial_count = scenario.get_initial_fleet().satellite_count;
    let center_count = scenario.fleet.center_count;
    let mut cluster_options = ClusterOptions {
        spec: scenario.create_fleet_spec(),
        unregistered_satellites: scenario.fleet.get_satellites().skip(initial_count.into()).collect(),
        actual: Some(scenario.actual.clone()),
        planner: scenario.planner.as_ref().map(|setup| PlannerFiles {
            instance_count: 1,
            source: OpportunitySource::Passes(setup.opportunities.clone()),
            names: Default::default(),
            available: Some(setup.actual.clone()),
        }),
        link: scenario.link,
        link_seed: scenario.seed,
        has_frames: options.has_frames,
        speed: options.speed,
        ..ClusterOptions::new(initial_count, center_count, scenario.plan.clone(), scenario.ground.wan)
    };
    if let Some(workload) = &options.workload {
        ensure!(
            workload.center_count <= center_count,
            "the workload has center_count {}, but the scenario has {center_count} centers",
            workload.center_count
        );
        ensure!(
            workload.faults.is_empty(),
            "the workload has [[fault]] tables; in a scenario, use the scenario's faults"
        );
        workload.add_principals(&mut cluster_options.spec);
    }
    let branch_principals =
        ["branch-1", "branch-2"].map(|name| cluster_options.spec.add_principal(name.into(), vec![Role::Submitter]));
    // A kept cluster has a planner's profile, with or without the service.
    if scenario.planner.is_none() {
        cluster_options.spec.add_principal("planner".into(), vec![Role::Planner]);
    }
    let path = std::path::absolute(options.directory.as_deref().unwrap_or(directory.get_path()))?;
    let cluster = create_cluster(&path, &cluster_options)?;
    let genesis = cluster.read_genesis()?;
    let colluding_faults =
        scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::CenterByzantine { .. }));
    for center in colluding_faults.flat_map(|fault| fault.kind.get_nodes()).collect::<BTreeSet<_>>() {
        let path = cluster.get_process_directory(ProcessId::Gateway(*center)).join(crate::FLEET_KEY_FILE);
        write_key_file(&path, &cluster_options.key_seed)?;
    }
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
    let start_cpu_time = START_CPU_TIME_PER_PROCESS * cluster.get_process_ids().len() as u32;
    Ok(Context {
        scenario: scenario.clone(),
        fleet: cluster_options.create_fleet(),
        clock: cluster.reset_clock(BASE_START_DELAY + start_cpu_time / core_count as u32)?,
        profile: ClientProfile::read_file(&cluster.get_profile_path(&cluster_options.spec.principals[0].0))?,
        branch_principals: Some(branch_principals),
        observer: Mutex::new(create_observer(scenario, &genesis)),
        operators: Mutex::default(),
        orphaned_counts: Mutex::default(),
        genesis,
        cluster,
    })
}

fn list_steps(scenario: &Scenario, keys: &Fleet) -> VecDeque<(MissionTime, Step)> {
    let fault_times = scenario.get_fault_times().into_iter().chain([MissionTime::ZERO]);
    let mut steps: Vec<_> = fault_times.map(|time| (time, Step::ApplyConditions)).collect();
    let operations = scenario.list_satellite_operations(keys).into_iter().enumerate();
    steps.extend(operations.map(|(index, (time, _))| (time, Step::SubmitOperation(index))));
    let mut random = create_rng(scenario.seed, "bit flip times");
    for (fault_index, fault) in scenario.faults.iter().enumerate() {
        let start = fault.get_start();
        let end = fault.get_end();
        for &node in fault.kind.get_nodes() {
            match &fault.kind {
                FaultKind::SatelliteWipe { .. } => steps.push((start, Step::WipeSatellite(node))),
                FaultKind::SatelliteRollback { .. } => steps.extend([
                    (fault.get_backup_time(), Step::CopyDisk(node, fault_index)),
                    (start, Step::RestoreDisk(node, fault_index)),
                ]),
                FaultKind::SatelliteBitFlip { count, .. } => {
                    let times_ms = start.0..=end.unwrap_or(scenario.duration).max(start).0;
                    steps.extend(
                        (0..*count).map(|_| (MissionTime(random.random_range(times_ms.clone())), Step::FlipBit(node))),
                    );
                }
                FaultKind::CenterFork { validators, .. } => {
                    steps.push((start, Step::StartFork(node, validators.clone())));
                    steps.extend(end.map(|end| (end, Step::EndFork(node))));
                }
                _ => {}
            }
        }
    }
    steps.retain(|(time, _)| *time < scenario.duration);
    steps.sort();
    steps.into()
}
