//! The `center-fork` fault. Each faulty validator runs as two processes with one key (*twins*), one per branch, and
//! the honest validators are divided between the branches. With 3 or more faulty validators each branch has a quorum;
//! with fewer, the same attack must not produce two receipts.

use super::reader::holds_checkpoint;
use super::validator::{Input, InstanceId, Validator, create_backup};
use super::{Branch, ConnectionId, Ground, GroundEvent};
use crate::context::Context;
use crate::space::SpaceEvent;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_scenario::{FaultKind, VALIDATOR_COUNT};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How a fork comes to light.
#[derive(Clone, Debug)]
pub struct ForkOptions {
    /// How long the honest validators of the two branches cannot reach each other. `None`: for ever.
    pub partition_ms: Option<u64>,
    /// The gateways that the first and the second branch reach during that time. `None`: all.
    pub gateways: [Option<Vec<NodeId>>; 2],
    /// Whether the faulty validators refuse to give their log to honest ones.
    pub is_data_withheld: bool,
    /// Whether no holder of a closed log answers a request for its ranges, so that only the endorsers do.
    pub are_ranges_withheld: bool,
}

impl Default for ForkOptions {
    fn default() -> Self {
        Self {
            partition_ms: Some(1_800_000),
            gateways: [None, None],
            is_data_withheld: false,
            are_ranges_withheld: false,
        }
    }
}

#[derive(Default)]
pub(super) struct Fork {
    is_revealed: bool,
    partition_end: MissionTime,
    /// The indexes of the commands that are logged on a branch without a gateway, by branch.
    partitioned_commands: Vec<(Branch, usize)>,
    /// The newest receipt that clients hold of each branch.
    receipts: BTreeMap<Branch, Receipt>,
}

pub(super) fn schedule_forks(context: &mut Context) {
    for fault in context.scenario.faults.clone() {
        let (FaultKind::CenterFork { nodes, .. } | FaultKind::CenterByzantine { nodes, .. }) = &fault.kind else {
            continue;
        };
        for &center in nodes {
            if let FaultKind::CenterFork { validators, .. } = &fault.kind {
                context.schedule_at(
                    fault.get_start(),
                    GroundEvent::ForkStarted { center, validators: validators.clone() },
                );
            }
            if let Some(end) = fault.get_end() {
                context.schedule_at(end, GroundEvent::ForkEnded(center));
            }
        }
    }
}

impl Ground {
    /// Gives each of `faulty_validators` a twin in the center's current epoch, unless that has forked already.
    pub fn start_fork(
        &mut self,
        context: &mut Context,
        center: NodeId,
        faulty_validators: &[ValidatorId],
    ) -> anyhow::Result<()> {
        let log = self.get_current_log(center);
        if self.forks.contains_key(&log) {
            return Ok(());
        }
        let partition_end =
            self.options.fork.partition_ms.map_or(MissionTime::MAX, |duration_ms| context.now.add_ms(duration_ms));
        self.forks.insert(log, Fork { partition_end, ..Fork::default() });
        let mut honest_branches = [Branch::First, Branch::Second].into_iter().cycle();
        for id in self.list_validators(log).map(|validator| validator.id).collect::<Vec<_>>() {
            let validator = self.get_validator(id);
            if !faulty_validators.contains(&id.number) {
                validator.branch = honest_branches.next().unwrap_or(Branch::First);
                continue;
            }
            let mut twin = Validator::new(context, InstanceId { is_twin: true, ..id }, create_backup(&validator.disk));
            validator.is_faulty = true;
            twin.is_faulty = true;
            twin.branch = Branch::Second;
            self.validators.insert(twin.id, twin);
        }
        if let Some(partition_ms) = self.options.fork.partition_ms {
            context.schedule_after(partition_ms, GroundEvent::ForkRevealed(log));
        }
        // The first branch has the quorum if only one does.
        if let Some(end) = self.find_gateway_partition_end(log, Branch::First) {
            context.observer.observe_gateway_partition(center, context.now, end);
        }
        self.apply_conditions(context)?;
        [Branch::First, Branch::Second].into_iter().try_for_each(|branch| self.fill_log(context, log, branch))
    }

    pub(super) fn reveal_fork(&mut self, context: &mut Context, log: LogId) -> anyhow::Result<()> {
        let fork = self.forks.entry(log).or_default();
        fork.is_revealed = true;
        // A validator that knows of a fork releases no routine command on a receipt.
        for (branch, command_index) in std::mem::take(&mut fork.partitioned_commands) {
            let validators = self.list_validators(log).filter(|validator| validator.branch == branch);
            let mut epochs = validators.filter_map(Validator::get_epoch).peekable();
            if epochs.peek().is_some() && epochs.all(|epoch| epoch.prover.get_knowledge().evidence.is_some()) {
                context.observer.observe_partitioned_command(command_index, MissionTime::MAX);
            }
        }
        self.apply_conditions(context)
    }

    /// Tells the observer if the command with `command_index` is logged on a `branch` of `log` that reaches no gateway.
    pub(super) fn record_partitioned_command(
        &mut self,
        context: &mut Context,
        log: LogId,
        branch: Branch,
        command_index: usize,
    ) {
        let Some(end) = self.find_gateway_partition_end(log, branch) else { return };
        context.observer.observe_partitioned_command(command_index, end);
        self.forks.entry(log).or_default().partitioned_commands.push((branch, command_index));
    }

    /// Submits the operation that closes the center's epoch and installs new validators, through another center if
    /// one has power, and otherwise directly to the gateways.
    pub(super) fn replace_forked_validators(&mut self, context: &mut Context, center: NodeId) -> anyhow::Result<()> {
        let log = self.get_current_log(center);
        let validators =
            context.keys.fleet.create_validator_set(LogId { center, epoch: log.epoch + 1 }, VALIDATOR_COUNT);
        let actions =
            vec![GovernanceAction::ReplaceValidators { center, validators }, GovernanceAction::CloseEpoch { log }];
        let mut others =
            context.scenario.fleet.get_centers().filter(|&other| !context.scenario.does_center_fork(other));
        let first_other = others.clone().next();
        if let Some(other) = others.find(|&other| context.conditions.is_node_online(other)).or(first_other) {
            return self.submit_governance(context, other, actions);
        }
        let governance = self.sign_governance(context, center, actions);
        let message = Arc::new(ToGateway::Governance(governance));
        for gateway in context.list_linked_centers(center) {
            context.schedule_delivery(
                center,
                gateway,
                SpaceEvent::ToGateway { log, validator: ValidatorId(1), gateway, message: Arc::clone(&message) },
            );
        }
        Ok(())
    }

    /// Lets a client show its newest receipt of `branch` to the honest validators of the other branch.
    pub fn show_receipt(&mut self, context: &mut Context, log: LogId, branch: Branch) -> anyhow::Result<()> {
        let receipt = self.forks.get(&log).and_then(|fork| fork.receipts.get(&branch)).cloned();
        let receipt =
            receipt.ok_or_else(|| anyhow::anyhow!("no client has a receipt of branch {branch:?} of {log}"))?;
        let ids: Vec<_> = self
            .list_validators(log)
            .filter(|validator| validator.branch != branch)
            .map(|validator| validator.id)
            .collect();
        let request = ledger::Request::ReportCertificate(Box::new(CheckpointCertificate::Receipt(receipt)));
        let message = ledger::ClientMessage::Request { id: 0, request };
        ids.into_iter().try_for_each(|id| {
            self.deliver_input(
                context,
                id,
                Input::Client(ConnectionId::Unread, FleetSpec::FIRST_OPERATOR, message.clone()),
            )
        })
    }

    /// Returns the anchor from `base` to the newest receipt of a fork's `branch`, signed by the signers of that receipt.
    /// It ends `size_offset` entries earlier.
    pub fn sign_branch_anchor(
        &self,
        context: &Context,
        base: &Checkpoint,
        branch: Branch,
        size_offset: u64,
    ) -> Option<Anchor> {
        let log = base.log;
        let Receipt { checkpoint, signatures } = self.forks.get(&log)?.receipts.get(&branch)?;
        if !self.is_split(log) || checkpoint.size <= base.size + size_offset {
            return None;
        }
        let mut copies = self.list_validators(log).flat_map(Validator::list_branches);
        let copy = copies.find(|copy| holds_checkpoint(copy, base) && holds_checkpoint(copy, checkpoint))?;
        let checkpoint = Checkpoint::read(&copy, log, checkpoint.size - size_offset).ok()?;
        let statement = AnchorStatement { checkpoint, is_closing: false };
        let keys = &context.keys;
        let sign_share =
            |id| (id, keys.context.sign_bls(&*keys.create_signer(KeyOwner::Validator(log, id)), &statement));
        let shares = Vec::from_iter(signatures.iter().map(|(id, _)| sign_share(*id)));
        let validators = self.client_heads[&log.center].state.registry.get_validators(log)?;
        let certificate = AnchorCertificate::aggregate(&keys.context, validators, statement, &shares)?;
        Some(Anchor { certificate, range: CompactRange::read(&copy, base.size, checkpoint.size).ok()? })
    }

    pub(super) fn record_fork_receipt(&mut self, id: InstanceId, receipt: &Receipt) {
        if let Some(fork) = self.forks.get_mut(&id.log) {
            fork.receipts.insert(self.validators[&id].branch, receipt.clone());
        }
    }

    /// Tests whether `log` has so many faulty validators that two branches can have a quorum.
    pub fn is_split(&self, log: LogId) -> bool {
        self.list_validators(log).count() >= 2 * compute_quorum_size(VALIDATOR_COUNT.into())
    }

    /// Tests whether any validator of the log of `checkpoint` holds its branch.
    pub fn has_holder(&self, checkpoint: &Checkpoint) -> bool {
        self.has_holder_of_both(checkpoint, checkpoint)
    }

    /// Tests whether any validator holds `first` and `second` on one branch.
    pub fn has_holder_of_both(&self, first: &Checkpoint, second: &Checkpoint) -> bool {
        let mut branches = self.list_validators(first.log).flat_map(Validator::list_branches);
        branches.any(|branch| holds_checkpoint(&branch, first) && holds_checkpoint(&branch, second))
    }

    /// Lists, for each copy of `log` at an honest validator, the test whether it holds a checkpoint.
    pub fn list_honest_branches(&self, log: LogId) -> impl Iterator<Item = impl Fn(&Checkpoint) -> bool> {
        let validators = self.list_validators(log).filter(|validator| !validator.is_faulty);
        let branches = validators.flat_map(Validator::list_branches);
        branches.map(|branch| move |checkpoint: &Checkpoint| holds_checkpoint(&branch, checkpoint))
    }

    pub(super) fn can_communicate(&self, first: &Validator, second: &Validator) -> bool {
        let is_revealed = self.forks.get(&first.id.log).is_some_and(|fork| fork.is_revealed);
        first.branch == second.branch || (is_revealed && !first.is_faulty && !second.is_faulty)
    }

    /// Tests whether `validator` is connected to a quorum, itself included, as its lease for reads requires.
    pub(super) fn can_reach_quorum(&self, validator: &Validator) -> bool {
        let is_connected =
            |other: &Validator| other.is_running() && !other.is_isolated && self.can_communicate(validator, other);
        let connected_count = self.list_validators(validator.id.log).filter(|other| is_connected(other)).count();
        is_connected(validator) && connected_count >= compute_quorum_size(VALIDATOR_COUNT.into())
    }

    /// Tests whether the clients of `branch` reach `validator`.
    pub(super) fn can_serve_branch(&self, validator: &Validator, branch: Branch) -> bool {
        validator.branch == branch
            || self.forks.get(&validator.id.log).is_none_or(|fork| fork.is_revealed && !validator.is_faulty)
    }

    /// Returns when `branch` of a forked `log` first reaches a gateway, unless it has always reached one.
    fn find_gateway_partition_end(&self, log: LogId, branch: Branch) -> Option<MissionTime> {
        let gateways = self.options.fork.gateways[branch as usize].as_ref()?;
        gateways.is_empty().then_some(self.forks.get(&log)?.partition_end)
    }

    pub(super) fn can_reach_gateway(&self, validator: &Validator, gateway: NodeId) -> bool {
        let gateways = &self.options.fork.gateways[validator.branch as usize];
        self.forks.get(&validator.id.log).is_none_or(|fork| fork.is_revealed)
            || gateways.as_ref().is_none_or(|gateways| gateways.contains(&gateway))
    }

    /// Counts, for each fork that the root has ruled on, the entries with a receipt that are not root-final.
    pub(super) fn count_orphaned_entries(&self, context: &mut Context) {
        for (&log, fork) in &self.forks {
            let state = &self.client_heads[&log.center].state.chain.logs[&log];
            if !state.is_tail_orphaned() || fork.receipts.len() < 2 {
                continue;
            }
            let find_log = |receipt: &Receipt| {
                self.list_validators(log)
                    .flat_map(Validator::list_branches)
                    .find(|branch| holds_checkpoint(branch, &receipt.checkpoint))
            };
            let branches =
                fork.receipts.values().map(|receipt| find_log(receipt).map(|holder| (holder, receipt.checkpoint.size)));
            let Some([(first, first_size), (second, second_size)]) =
                branches.collect::<Option<Vec<_>>>().and_then(|branches| <[_; 2]>::try_from(branches).ok())
            else {
                continue;
            };
            let common_size =
                first.lock_log().find_first_difference(&second.lock_log()).min(first_size).min(second_size);
            let distinct_count = first_size + second_size - common_size;
            context.observer.observe_orphaned_count(log, distinct_count.saturating_sub(state.get_size()));
        }
    }
}
