//! The `events.jsonl` and `executions.jsonl` of a satellite or gateway, as `docs/commands.md` describes them.

use crate::record::read_json_lines;
use orbital_protocol::{CommandId, Hash, MissionTime, Outcome};
use serde::{Deserialize, de::DeserializeOwned};
use std::path::Path;

#[derive(Clone, Debug, Default)]
pub struct NodeLog {
    pub heads: Vec<NodeHead>,
    pub witnessed_headers: Vec<NodeHead>,
    pub executions: Vec<Execution>,
    /// Every decision of the gate, including those that no center has logged.
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeHead {
    pub time: MissionTime,
    pub committee_epoch: u32,
    pub height: u64,
    pub hash: Hash,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Execution {
    pub command: CommandId,
    pub time: MissionTime,
    pub payload_digest: Hash,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
enum NodeEvent {
    Head(NodeHead),
    Witnessed(NodeHead),
    Outcome(Outcome),
    #[serde(other)]
    Other,
}

impl NodeLog {
    pub fn read_directory(log_directory: &Path) -> anyhow::Result<Self> {
        let mut log = Self { executions: read_rotated_file(log_directory, "executions.jsonl")?, ..Self::default() };
        for event in read_rotated_file(log_directory, "events.jsonl")? {
            match event {
                NodeEvent::Head(head) => log.heads.push(head),
                NodeEvent::Witnessed(header) => log.witnessed_headers.push(header),
                NodeEvent::Outcome(outcome) => log.outcomes.push(outcome),
                NodeEvent::Other => {}
            }
        }
        Ok(log)
    }
}

fn read_rotated_file<T: DeserializeOwned>(log_directory: &Path, name: &str) -> anyhow::Result<Vec<T>> {
    let mut values = Vec::new();
    for path in [log_directory.join(format!("{name}.1")), log_directory.join(name)] {
        if path.exists() {
            values.extend(read_json_lines(&path)?);
        }
    }
    Ok(values)
}
