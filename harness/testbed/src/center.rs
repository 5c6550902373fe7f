//! A client at one center: it submits the scenario's entries and follows each until the root has ruled on it.

use crate::byzantine::send_ground_final_command;
use crate::context::Context;
use orbital_client::{Client, ClientError, CommandReport, EntryLocation, ProvenEntry, Refusal, Submitter};
use orbital_config::ValidatorAddress;
use orbital_protocol::{
    CommandId, CommandOrder, Entry, EntryStatus, FleetSpec, KeyOwner, LogId, MissionTime, NodeId, PrincipalId,
    SignedCommand, Verdict, compute_quorum_size,
};
use orbital_scenario::{CommandKind, EntryKey, ScheduledSubmission, Subject, VALIDATOR_COUNT};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub(crate) const OPERATORS: [PrincipalId; 2] = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A center that has a quorum for this much wall time must give a receipt.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_secs(1);
const HEAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct CenterClient {
    context: Arc<Context>,
    pub center: NodeId,
    pub submitter: Submitter,
    followed_entries: Mutex<Vec<EntryKey>>,
    /// The indexes of the commands that have a root-final terminal outcome.
    finished_commands: Mutex<BTreeSet<usize>>,
}

impl CenterClient {
    /// Must be called inside a tokio runtime.
    pub fn new(
        context: &Arc<Context>,
        center: NodeId,
        principal: PrincipalId,
        validators: Vec<ValidatorAddress>,
    ) -> Arc<Self> {
        let submitter = context.create_client(principal, validators, Vec::new()).open_submitter(center);
        let (followed_entries, finished_commands) = Default::default();
        Arc::new(Self { context: context.clone(), center, submitter, followed_entries, finished_commands })
    }

    pub fn get_client(&self) -> &Client {
        self.submitter.get_client()
    }

    /// Submits one entry of the scenario at its time, and follows it.
    pub async fn run_submission(self: Arc<Self>, submission: ScheduledSubmission) {
        self.context.sleep_until(submission.time).await;
        if let Subject::Command(index) = submission.subject {
            let scenario = &self.context.scenario;
            let get_head = || self.get_client().get_session().get_head();
            while scenario.awaits_launch(scenario.commands[index].satellite, &get_head().state.registry) {
                sleep(RETRY_DELAY).await;
                if let Err(error) = self.get_client().refresh_head(self.center).await {
                    tracing::debug!(center = %self.center, %error, "cannot refresh the head");
                }
            }
        }
        let (entry, image) = match submission.subject {
            Subject::Command(index) => self.create_command(index),
            Subject::Sample { .. } | Subject::Probe => (submission.create_telemetry_entry(), None),
        };
        let order = match &entry {
            Entry::Command(command) => Some(command.order.clone()),
            _ => None,
        };
        let cancel_command = async {
            let (Subject::Command(index), Some(order)) = (submission.subject, order) else { return };
            let scenario = &self.context.scenario;
            let requests = [scenario.create_cancellation(index, &order), scenario.create_selection(index, &order)];
            let submit_request = async |(time, request)| {
                self.context.sleep_until(time).await;
                let entry = self.sign_command(request, &OPERATORS);
                self.follow_entry(self.submit_entry(Subject::Probe, entry).await).await;
            };
            futures::future::join_all(requests.into_iter().flatten().map(submit_request)).await;
        };
        let follow_entry = async {
            let Subject::Command(index) = submission.subject else {
                return drop(self.follow_entry(self.submit_entry(submission.subject, entry).await).await);
            };
            // A command is never repeated in another epoch; that is its operator's decision.
            let Ok(key) = self.submit_once(submission.subject, entry).await else {
                return self.context.observer.lock().observe_refusal(index);
            };
            let send_to_byzantine_gateways = async {
                if let Some(answer) = self.read_entry(key).await {
                    send_ground_final_command(&self.context, &answer).await;
                }
            };
            let (answer, ()) = tokio::join!(self.follow_entry(key), send_to_byzantine_gateways);
            if let (Entry::Command(command), EntryStatus::RootFinal) = (&answer.entry.leaf.entry, answer.entry.status) {
                self.wait_for_outcome(command.order.compute_id()).await;
                // The outcome is root-final once a later entry of its log is.
                self.follow_entry(self.submit_entry(Subject::Probe, submission.create_telemetry_entry()).await).await;
                self.finished_commands.lock().insert(index);
            }
        };
        tokio::join!(follow_entry, cancel_command, self.upload_image(image));
    }

    /// Submits `entry` until the center accepts it, which a forked center does only in its next epoch.
    pub async fn submit_entry(&self, subject: Subject, entry: Entry) -> EntryKey {
        loop {
            match self.submit_once(subject, entry.clone()).await {
                Ok(key) => return key,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Waits for the result of one submission, which the submitter retries through any outage.
    async fn submit_once(&self, subject: Subject, entry: Entry) -> Result<EntryKey, ClientError> {
        let mut receipt = std::pin::pin!(self.submitter.submit_entries(vec![entry.clone()]));
        let result = loop {
            let start = self.context.clock.get_time();
            match timeout(STALL_TIMEOUT, &mut receipt).await {
                Ok(result) => break result,
                Err(_) => self.check_stall(start),
            }
        };
        let receipt = result.inspect_err(|error| {
            tracing::debug!(center = %self.center, %error, "submission failed");
            self.check_stall(self.context.clock.get_time());
        })?;
        let leaf = receipt.create_leaf(0, entry);
        let key = (self.context).update_observer(|observer, now| {
            observer.observe_receipt(now, subject, receipt.log, receipt.first_index, &leaf)
        });
        self.followed_entries.lock().push(key);
        Ok(key)
    }

    /// Reads the entry now and when the root has ruled on it, and returns the second answer.
    pub async fn follow_entry(&self, key: EntryKey) -> ProvenEntry {
        self.read_entry(key).await;
        self.wait_for_ruling(key).await
    }

    pub async fn wait_for_ruling(&self, key: EntryKey) -> ProvenEntry {
        loop {
            let result = self.get_client().wait_until_ruled(get_location(key), Some(key.leaf_hash)).await;
            if let Some(answer) = self.observe_answer(key, result) {
                if answer.entry.status == EntryStatus::Orphaned {
                    *self.context.orphaned_counts.lock().entry(key.log).or_default() += 1;
                }
                return answer;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    pub async fn read_entry(&self, key: EntryKey) -> Option<ProvenEntry> {
        self.observe_answer(key, self.get_client().get_entry(get_location(key), Some(key.leaf_hash)).await)
    }

    /// Waits until the center has logged a terminal outcome of the command.
    pub async fn wait_for_outcome(&self, command: CommandId) -> CommandReport {
        loop {
            match self.get_client().get_command_report(self.center, command).await {
                Ok(report) if report.get_terminal_outcome().is_some() => return report,
                _ => sleep(OUTCOME_POLL_INTERVAL).await,
            }
        }
    }

    pub fn is_command_finished(&self, index: usize) -> bool {
        self.finished_commands.lock().contains(&index)
    }

    /// Shows the observer the newest root head that the client holds, for as long as it runs.
    pub async fn watch_heads(self: Arc<Self>) {
        loop {
            let head = self.get_client().get_session().get_head();
            self.context.update_observer(|observer, now| observer.observe_head(now, self.center, &head));
            sleep(HEAD_SAMPLE_INTERVAL).await;
        }
    }

    /// Reads every followed entry once more, in case a validator has lost or changed it.
    pub async fn reread_entries(&self) {
        let keys = self.followed_entries.lock().clone();
        for key in keys {
            let result = self.get_client().get_entry(get_location(key), Some(key.leaf_hash)).await;
            // During the run this answer may mean that a validator is still fetching the entry.
            if matches!(result, Err(ClientError::Refused(Refusal::Unavailable))) && !self.is_under_withheld_anchor(key)
            {
                self.context.update_observer(|observer, now| observer.observe_missing_entry(now, key));
            }
            self.observe_answer(key, result);
        }
    }

    /// Shows the observer the root-final control entries of the center's logs.
    pub async fn collect_outcomes(&self) -> Result<(), ClientError> {
        let center = self.center;
        let head = self.get_client().get_session().get_head();
        self.context.update_observer(|observer, now| observer.observe_head(now, center, &head));
        for epoch in 0..=self.get_client().get_session().get_current_log(center)?.epoch {
            let mut start = EntryLocation { log: LogId { center, epoch }, index: 0 };
            while let entries @ [.., (last, _)] = &self.get_client().collect_control_entries(start).await?[..] {
                start.index = last.index + 1;
                for (_, ProvenEntry { entry, proof }) in entries {
                    if entry.status == EntryStatus::RootFinal {
                        self.context.update_observer(|observer, now| {
                            observer.observe_proven_control_entry(now, proof.get_checkpoint(), entry.index, &entry.leaf)
                        });
                    }
                }
            }
        }
        Ok(())
    }

    /// Tests whether a quorum of the center's validators has had power at all times since `start`.
    pub fn has_power_since(&self, start: MissionTime) -> bool {
        let scenario = &self.context.scenario;
        let now = self.context.clock.get_time();
        let fault_times = scenario.get_fault_times();
        fault_times.into_iter().filter(|time| (start..=now).contains(time)).chain([start]).all(|time| {
            let conditions = scenario.compute_conditions(time);
            let numbers = (0..VALIDATOR_COUNT.into()).map(orbital_protocol::ValidatorId::from_index);
            let online_count = numbers.filter(|&number| conditions.is_validator_online(self.center, number)).count();
            online_count >= compute_quorum_size(VALIDATOR_COUNT.into())
        })
    }

    /// Tests whether the root has anchored the index of `key` for a center that anchors a branch which nobody holds.
    /// No validator can prove a status there, so `unavailable` is the specified answer. An entry that was root-final
    /// before that anchor must stay readable.
    fn is_under_withheld_anchor(&self, key: EntryKey) -> bool {
        let withholds_branch = self.context.scenario.faults.iter().any(|fault| {
            matches!(&fault.kind, orbital_scenario::FaultKind::CenterByzantine { nodes, .. } if nodes.contains(&self.center))
        });
        withholds_branch
            && !self.context.observer.lock().has_root_final_proof(key)
            && key.index < self.get_client().get_session().get_root_final_size(key.log)
    }

    /// Reports a submission that got no receipt since `start`, unless a fault of the scenario explains it.
    fn check_stall(&self, start: MissionTime) {
        if !self.context.scenario.does_center_fork(self.center) && self.has_power_since(start) {
            self.context.update_observer(|observer, now| observer.observe_stalled_center(now, self.center));
        }
    }

    fn observe_answer(&self, key: EntryKey, result: Result<ProvenEntry, ClientError>) -> Option<ProvenEntry> {
        self.context.update_observer(|observer, now| match &result {
            Ok(ProvenEntry { proof, .. }) => {
                observer.observe_read(now, key, proof);
                if let Verdict::Contested { ground, evidence } = &proof.verdict
                    && let Ok(culprits) =
                        evidence.verify(self.get_client().get_session().get_context(), &ground.validators)
                {
                    observer.observe_evidence(now, key.log, &culprits);
                }
            }
            Err(ClientError::EntryNotFound(_)) => observer.observe_missing_entry(now, key),
            Err(error) => tracing::debug!(%key, %error, "read failed"),
        });
        result.ok()
    }

    /// Returns the command with the signatures that its class needs, and its image.
    fn create_command(&self, index: usize) -> (Entry, Option<Vec<u8>>) {
        let session = self.get_client().get_session();
        let scenario = &self.context.scenario;
        let incarnation = session.get_head().state.get_incarnation(scenario.commands[index].satellite);
        let (order, image) = self.context.operators.lock().issue_order(scenario, index, incarnation);
        let signer_count = if scenario.commands[index].kind == CommandKind::Routine { 1 } else { 2 };
        (self.sign_command(order, &OPERATORS[..signer_count]), image)
    }

    pub fn sign_command(&self, order: CommandOrder, operators: &[PrincipalId]) -> Entry {
        let mut command = SignedCommand::create_unsigned(order);
        for &operator in operators {
            let signer = self.context.fleet.create_signer(KeyOwner::Principal(operator));
            command.add_signature(self.get_client().get_session().get_context(), operator, &*signer);
        }
        Entry::Command(Box::new(command))
    }

    /// Uploads to the gateways that the center can reach, until an honest one has stored the image.
    async fn upload_image(&self, image: Option<Vec<u8>>) {
        let Some(image) = image else { return };
        loop {
            let conditions = self.context.scenario.compute_conditions(self.context.clock.get_time());
            let mut gateways = self.context.profile.gateways.clone();
            gateways.retain(|gateway| conditions.are_centers_connected(self.center, gateway.center));
            let client = self.context.create_client(FleetSpec::FIRST_OPERATOR, Vec::new(), gateways);
            let result = match client.get_session().accept_head((*self.get_client().get_session().get_head()).clone()) {
                Ok(()) => client.upload_blob(image.clone()).await,
                Err(error) => Err(error),
            };
            match result {
                Ok((_, centers)) if centers.iter().any(|&center| !conditions.is_node_byzantine(center)) => return,
                result => tracing::debug!(center = %self.center, ?result, "no honest gateway has stored the image"),
            }
            sleep(10 * RETRY_DELAY).await;
        }
    }
}

fn get_location(key: EntryKey) -> EntryLocation {
    EntryLocation { log: key.log, index: key.index }
}
