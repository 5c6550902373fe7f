//! The interface between the gate and the flight software.

use crate::Blob;
use orbital_protocol::{CommandId, CommandOrder, MissionTime, Outcome};

/// A command that has passed the gate. Its start is on disk before the flight software sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Execution {
    pub command: CommandId,
    /// Never a cancellation or confirmation: the gate applies those itself. The satellite's driver generates keys.
    pub order: CommandOrder,
    /// For a software load of at most 8 MiB, the image. It matches the digest in `order`.
    pub image: Option<Vec<u8>>,
    /// For every software load, the image on the disk. Read it with [`Blob::write_bytes`] before the call returns.
    pub stored_image: Option<Blob>,
    /// When the flight software is given the command.
    pub time: MissionTime,
    /// How long after `time` the command may still start.
    pub max_delay_ms: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExecutionResult {
    Succeeded,
    /// The command was passed on without an error, to a receiver that does not acknowledge it.
    Forwarded,
    /// The command failed, or its effect is unknown. It is not repeated.
    Failed,
    /// The command was not started, because [`Execution::max_delay_ms`] had passed.
    Missed,
}

/// What the gate asks of the flight software. It asks nothing more until it has the [`ExecutionResult`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ExecutionRequest {
    /// Issued at most once per command.
    Run(Box<Execution>),
    /// The node restarted between the start of this command and its result. The command must not run again.
    Recover(CommandId),
}

/// The spacecraft's command handler.
pub trait FlightSoftware {
    /// Runs the command. The node relays and votes again when this returns, so start long activities and return.
    /// A call of over a minute counts as a pause, after which each command that has fallen due waits for a pass.
    fn execute_command(&mut self, execution: &Execution) -> ExecutionResult;

    /// Returns the result of a command that was started before a restart.
    fn recover_result(&mut self, _command: CommandId) -> ExecutionResult {
        ExecutionResult::Failed
    }

    /// Lists the commands that have succeeded, with their [`Execution::time`], from a record outside the data directory.
    ///
    /// After the loss of a disk, the gate reports these as executed, and not as held or of unknown effect. The list may
    /// be incomplete: an absent command proves nothing. It is read once per start.
    fn list_past_executions(&mut self) -> Vec<(CommandId, MissionTime)> {
        Vec::new()
    }

    /// Reports each decision of the gate, once it is on disk.
    fn observe_outcome(&mut self, _outcome: &Outcome) {}

    /// Returns the value of a counter that survives power loss and never decreases, even if the disk is restored.
    ///
    /// Implement it for a counter that is no file, such as a TPM's. With `None`, the node uses the one that `node.toml`
    /// names. It is read once per start. After an error the disk counts as old.
    fn read_counter(&mut self) -> std::io::Result<Option<u64>> {
        Ok(None)
    }

    /// Durably adds 1 to the counter. It is called twice per start and about three times per command.
    /// After an error the node exits.
    fn increment_counter(&mut self) -> std::io::Result<()> {
        Err(std::io::Error::other("read_counter returned a value, but increment_counter is not implemented"))
    }
}

impl ExecutionRequest {
    /// Calls the matching method of `flight_software`.
    pub fn dispatch_request(&self, flight_software: &mut dyn FlightSoftware) -> (CommandId, ExecutionResult) {
        match self {
            Self::Run(execution) => (execution.command, flight_software.execute_command(execution)),
            Self::Recover(command) => (*command, flight_software.recover_result(*command)),
        }
    }
}
