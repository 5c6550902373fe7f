//! The stand-in for flight software, which only records what it is given.

use crate::{Execution, ExecutionResult, FlightSoftware};
use orbital_protocol::{CommandAction, CommandId, Hash, MissionTime};
use orbital_relay::driver::{JsonLog, read_json_log};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "executions.jsonl";

/// One line of `executions.jsonl`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionRecord {
    pub command: CommandId,
    pub time: MissionTime,
    pub incarnation: u32,
    pub is_software_load: bool,
    /// The SHA-256 digest of the packet or image, as received.
    pub payload_digest: Hash,
    pub payload_size: usize,
}

/// Executes a command by appending an [`ExecutionRecord`] and syncing it. It does not suppress duplicates, so the
/// file is an independent check of the gate.
pub struct ExecutionLog {
    log_directory: PathBuf,
    log: JsonLog,
}

impl ExecutionLog {
    pub fn open(log_directory: &Path) -> anyhow::Result<Self> {
        Ok(Self { log_directory: log_directory.into(), log: JsonLog::open(&log_directory.join(FILE_NAME))? })
    }
}

impl FlightSoftware for ExecutionLog {
    fn execute_command(&mut self, execution: &Execution) -> ExecutionResult {
        let (payload_digest, payload_size) = match (&execution.order.action, &execution.stored_image) {
            (CommandAction::Packet { bytes }, _) => (Hash::compute(bytes), bytes.len()),
            (_, Some(blob)) if blob.write_bytes(&mut std::io::sink()).is_ok() => {
                (blob.get_id().digest, blob.get_id().size as usize)
            }
            _ => return ExecutionResult::Failed,
        };
        let record = ExecutionRecord {
            command: execution.command,
            time: execution.time,
            incarnation: execution.order.incarnation,
            is_software_load: execution.stored_image.is_some(),
            payload_digest,
            payload_size,
        };
        match self.log.append_line(&record).and_then(|()| self.log.sync_lines()) {
            Ok(()) => ExecutionResult::Succeeded,
            Err(error) => {
                tracing::error!(command = %execution.command, %error, "cannot append to {FILE_NAME}");
                ExecutionResult::Failed
            }
        }
    }

    fn recover_result(&mut self, command: CommandId) -> ExecutionResult {
        let has_run = self.list_past_executions().iter().any(|(executed, _)| *executed == command);
        if has_run { ExecutionResult::Succeeded } else { ExecutionResult::Failed }
    }

    fn list_past_executions(&mut self) -> Vec<(CommandId, MissionTime)> {
        match read_executions(&self.log_directory) {
            Ok(records) => records.iter().map(|record| (record.command, record.time)).collect(),
            Err(error) => {
                tracing::warn!(%error, "cannot read {FILE_NAME}");
                Vec::new()
            }
        }
    }
}

/// Reads the `executions.jsonl` of a satellite's `log_directory`.
pub fn read_executions(log_directory: &Path) -> anyhow::Result<Vec<ExecutionRecord>> {
    read_json_log(&log_directory.join(FILE_NAME))
}
