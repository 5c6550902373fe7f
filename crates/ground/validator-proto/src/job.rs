//! Work that leaves the state machine, because it reads a disk or checks signatures.

use crate::{
    Clocks, EpochLog,
    control_copy::ControlStage,
    endorsement::EndorsementStage,
    epoch::{FinalityStage, TransferStage},
    root::RootStage,
};
use orbital_ledger::{VerificationJob, VerificationResult};
use orbital_protocol::{LogId, NodeId, ValidatorId};

/// Run it on any thread, and pass the result to [`crate::ValidatorNode::handle_job_result`].
pub struct Job<Log: EpochLog>(pub(crate) Work<Log>);

pub struct JobResult<Log: EpochLog>(pub(crate) FinishedWork<Log>);

/// At most one job of each kind but the first is unfinished at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    Verification { weight: usize },
    Root,
    Endorsement,
    Finality(LogId),
    Transfer(LogId),
    Control(LogId),
}

pub(crate) enum Work<Log: EpochLog> {
    Verification(LogId, VerificationJob),
    Root(StageJob<RootStage>),
    Endorsement(StageJob<EndorsementStage>),
    Finality(LogId, StageJob<FinalityStage<Log::Reader>>),
    Transfer(LogId, StageJob<TransferStage<Log>>),
    Control(LogId, StageJob<ControlStage>),
}

pub(crate) enum FinishedWork<Log: EpochLog> {
    Verification(LogId, VerificationResult),
    Root(StageResult<RootStage>),
    Endorsement(StageResult<EndorsementStage>),
    Finality(LogId, StageResult<FinalityStage<Log::Reader>>),
    Transfer(LogId, StageResult<TransferStage<Log>>),
    Control(LogId, StageResult<ControlStage>),
}

impl<Log: EpochLog> Job<Log> {
    pub fn get_kind(&self) -> JobKind {
        match &self.0 {
            Work::Verification(_, job) => JobKind::Verification { weight: job.get_weight() },
            Work::Root(_) => JobKind::Root,
            Work::Endorsement(_) => JobKind::Endorsement,
            Work::Finality(log, _) => JobKind::Finality(*log),
            Work::Transfer(log, _) => JobKind::Transfer(*log),
            Work::Control(log, _) => JobKind::Control(*log),
        }
    }

    pub fn run_job(self) -> JobResult<Log> {
        JobResult(match self.0 {
            Work::Verification(log, job) => FinishedWork::Verification(log, job.verify_submissions()),
            Work::Root(job) => FinishedWork::Root(job.run_job()),
            Work::Endorsement(job) => FinishedWork::Endorsement(job.run_job()),
            Work::Finality(log, job) => FinishedWork::Finality(log, job.run_job()),
            Work::Transfer(log, job) => FinishedWork::Transfer(log, job.run_job()),
            Work::Control(log, job) => FinishedWork::Control(log, job.run_job()),
        })
    }
}

/// A part of the node whose every step is slow. It moves into each of its jobs, and returns with the result.
pub(crate) trait Stage {
    /// The node's state at the start of a job. Unlike inputs, it does not accumulate while the stage is busy.
    type Context;
    type Input;
    type Output;

    fn process_inputs(&mut self, clocks: Clocks, context: Self::Context, inputs: Vec<Self::Input>) -> Self::Output;
}

/// Who has caused an input of a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Local,
    Clients,
    Gateway(NodeId),
    Peer(ValidatorId),
}

/// Holds a stage between its jobs, and the inputs that arrive during one.
pub(crate) struct StageSlot<S: Stage> {
    stage: Option<Box<S>>,
    inputs: Vec<S::Input>,
    /// The origins of the running job's inputs, followed by those of `inputs`.
    origins: Vec<Origin>,
    is_job_requested: bool,
}

pub(crate) struct StageJob<S: Stage>(Box<S>, Clocks, S::Context, Vec<S::Input>);

pub(crate) struct StageResult<S: Stage>(Box<S>, Box<S::Output>);

impl<S: Stage> StageJob<S> {
    fn run_job(self) -> StageResult<S> {
        let Self(mut stage, clocks, context, inputs) = self;
        let output = stage.process_inputs(clocks, context, inputs);
        StageResult(stage, Box::new(output))
    }
}

impl<S: Stage> StageSlot<S> {
    pub fn new(stage: S) -> Self {
        Self { stage: Some(Box::new(stage)), inputs: Vec::new(), origins: Vec::new(), is_job_requested: true }
    }

    /// Like [`Self::new`], but the first job waits for an input or a request.
    pub fn create_idle(stage: S) -> Self {
        Self { is_job_requested: false, ..Self::new(stage) }
    }

    pub fn request_job(&mut self) {
        self.is_job_requested = true;
    }

    pub fn push_input(&mut self, origin: Origin, input: S::Input) {
        self.inputs.push(input);
        self.origins.push(origin);
        self.request_job();
    }

    /// Counts the inputs of `origin` that are queued or in the running job.
    pub fn count_inputs(&self, origin: Origin) -> usize {
        self.origins.iter().filter(|other| **other == origin).count()
    }

    pub fn is_idle(&self) -> bool {
        self.stage.is_some()
    }

    pub fn is_job_due(&self) -> bool {
        self.is_job_requested && self.is_idle()
    }

    pub fn start_job(&mut self, clocks: Clocks, context: S::Context) -> StageJob<S> {
        self.is_job_requested = false;
        StageJob(self.stage.take().expect("the stage is idle"), clocks, context, std::mem::take(&mut self.inputs))
    }

    pub fn finish_job(&mut self, StageResult(stage, output): StageResult<S>) -> S::Output {
        assert!(!self.is_idle(), "the result belongs to another node");
        self.stage = Some(stage);
        self.origins.drain(..self.origins.len() - self.inputs.len());
        *output
    }
}
