//! The control entries of another center's log: the stage that runs one [`ControlFollower`] and stores its proofs.

use crate::{
    Clocks, ControlStore, CopyKind, Effects, EpochLog, Job, LogEffect, NodeConfig,
    epoch::log_source_fault,
    job::{Origin, Stage, StageResult, StageSlot, Work},
    root::RootOutput,
};
use orbital_protocol::{LogId, RootSnapshot};
use orbital_transfer::{ControlEffects, ControlFollower, LogRequest, SourceId, SourceReply};
use std::{io, sync::Arc, time::Duration};

const RELOAD_DELAY: Duration = Duration::from_secs(5);

pub(crate) enum ControlInput {
    Reply(SourceId, Option<SourceReply>),
    Damage,
}

pub(crate) struct ControlCopy {
    log: LogId,
    stage: StageSlot<ControlStage>,
    deadline: Option<Duration>,
    /// A larger one lowers the copy's complete size, so it starts a job at once.
    root_final_size: u64,
}

impl ControlCopy {
    pub fn new(config: Arc<NodeConfig>, log: LogId, store: Arc<dyn ControlStore>) -> Self {
        let stage = ControlStage { config, log, store, state: StoreState::Loaded, unanswered_count: 0 };
        Self { log, stage: StageSlot::new(stage), deadline: None, root_final_size: 0 }
    }

    pub fn push_input(&mut self, input: ControlInput) {
        self.stage.push_input(Origin::Local, input);
    }

    pub fn follow_root(&mut self, root: &RootOutput) {
        let root_final_size = root.witnessed_anchors.get_root_final_size(&root.snapshot, self.log);
        if root_final_size != self.root_final_size {
            self.root_final_size = root_final_size;
            self.stage.request_job();
        }
    }

    pub fn poll_job<Log: EpochLog>(&mut self, clocks: Clocks, root: &RootOutput) -> Option<Job<Log>> {
        let is_due = self.stage.is_job_due() || self.get_deadline().is_some_and(|time| time <= clocks.monotonic_time);
        if !is_due {
            return None;
        }
        Some(Job(Work::Control(self.log, self.stage.start_job(clocks, (root.snapshot.clone(), self.root_final_size)))))
    }

    pub fn finish_job<Log: EpochLog, Ticket>(
        &mut self,
        result: StageResult<ControlStage>,
        effects: &mut Effects<Log, Ticket>,
    ) {
        let ControlOutput { requests, deadline } = self.stage.finish_job(result);
        for (source, request) in requests {
            effects.log_effects.push((self.log, LogEffect::RequestSource(CopyKind::ControlEntries, source, request)));
        }
        if deadline.is_none() {
            effects.log_effects.push((self.log, LogEffect::CloseSources(CopyKind::ControlEntries)));
        }
        self.deadline = deadline;
    }

    /// A busy stage has no deadline, because its result causes the next poll.
    pub fn get_deadline(&self) -> Option<Duration> {
        if self.stage.is_idle() { self.deadline } else { None }
    }
}

enum StoreState {
    Loaded,
    Following(Box<ControlFollower>),
    /// Loading the store again drops its damaged part, which is then fetched again.
    Damaged {
        reload_at: Duration,
    },
}

pub(crate) struct ControlOutput {
    requests: Vec<(SourceId, LogRequest)>,
    deadline: Option<Duration>,
}

pub(crate) struct ControlStage {
    config: Arc<NodeConfig>,
    log: LogId,
    store: Arc<dyn ControlStore>,
    state: StoreState,
    /// A new follower starts only at 0. It would take a late reply for the answer to its own request.
    unanswered_count: usize,
}

impl ControlStage {
    fn follow_log(
        &mut self,
        now: Duration,
        head: Arc<RootSnapshot>,
        root_final_size: u64,
        inputs: Vec<ControlInput>,
    ) -> io::Result<Vec<(SourceId, LogRequest)>> {
        if matches!(self.state, StoreState::Damaged { reload_at } if reload_at <= now && self.unanswered_count == 0) {
            self.store.reload_proofs()?;
            self.state = StoreState::Loaded;
        }
        if matches!(self.state, StoreState::Loaded) {
            let own_id = SourceId { center: self.config.center, number: self.config.number };
            let stored_size = self.store.read_final_size();
            let follower =
                ControlFollower::new(self.config.verifier.clone(), head.clone(), self.log, stored_size, own_id);
            self.state = StoreState::Following(Box::new(follower));
        }
        let StoreState::Following(follower) = &mut self.state else { return Ok(Vec::new()) };
        follower.handle_head(head.clone());
        follower.handle_root_final_size(root_final_size);
        for input in inputs {
            match input {
                ControlInput::Reply(source, reply) => follower.handle_reply(now, source, reply),
                ControlInput::Damage => return Err(io::Error::other("a stored proof is corrupt")),
            }
        }
        let ControlEffects { requests, proofs, source_faults } = follower.poll_effects(now);
        source_faults.iter().for_each(|(source, fault)| log_source_fault(self.log, *source, fault));
        self.store.store_proofs(&head.state.registry, proofs, follower.get_final_size())?;
        self.store.set_complete_size(follower.get_complete_size());
        Ok(requests)
    }
}

impl Stage for ControlStage {
    /// The head, and the number of the log's root-final entries.
    type Context = (Arc<RootSnapshot>, u64);
    type Input = ControlInput;
    type Output = ControlOutput;

    fn process_inputs(
        &mut self,
        clocks: Clocks,
        (head, root_final_size): Self::Context,
        inputs: Vec<ControlInput>,
    ) -> ControlOutput {
        let now = clocks.monotonic_time;
        self.unanswered_count -= inputs.iter().filter(|input| matches!(input, ControlInput::Reply(..))).count();
        let requests = self.follow_log(now, head, root_final_size, inputs).unwrap_or_else(|error| {
            tracing::error!(log = %self.log, "cannot mirror control entries: {error}");
            self.state = StoreState::Damaged { reload_at: now + RELOAD_DELAY };
            Vec::new()
        });
        self.unanswered_count += requests.len();
        let deadline = match &self.state {
            StoreState::Loaded => Some(now),
            StoreState::Following(follower) => follower.get_deadline(),
            StoreState::Damaged { reload_at } => (self.unanswered_count == 0).then_some(*reload_at),
        };
        ControlOutput { requests, deadline }
    }
}
