//! Ties a queue to the ports whose packets it holds. Only that queue knows their order.

use crate::queue::Queue;
use crate::{Endpoint, GateConfig};
use orbital_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

const FILE_NAME: &str = "ports.json";

/// `input` is the configured one, which a restart keeps.
pub(crate) fn format_port_name(satellite: NodeId, input: Endpoint) -> String {
    format!("{satellite} {input}")
}

/// Returns the satellite and the port number of a name.
fn split_port_name(name: &str) -> Option<(NodeId, u16)> {
    Some((name.split_once(' ')?.0.parse().ok()?, name.rsplit_once(':')?.1.parse().ok()?))
}

/// The names of a gate's ports. The file is beside the outbox, so that it can be read while another process holds that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QueuePorts {
    pub commands: BTreeSet<String>,
    /// Those of `commands` that take their orders from Yamcs's history.
    pub yamcs_commands: BTreeSet<String>,
    pub telemetry: BTreeSet<String>,
}

impl QueuePorts {
    pub fn from_config(config: &GateConfig) -> Self {
        let mut ports = Self::default();
        for port in &config.command_ports {
            let name = format_port_name(port.satellite, port.input);
            ports.yamcs_commands.extend((!port.yamcs_commands.is_empty()).then(|| name.clone()));
            ports.commands.insert(name);
        }
        ports.telemetry.extend(config.telemetry_ports.iter().map(|port| format_port_name(port.satellite, port.input)));
        ports
    }

    /// Returns what the telecommands of a queue without the file show, if it has any of an ordered port.
    pub fn infer_from_commands(queue: &Queue) -> Option<Self> {
        queue.read_state(|state| {
            let queued = state.commands.values().chain(state.open_commands.list_all_commands());
            let mut ports = Self::default();
            for (command, name) in queued.filter_map(|command| Some((command, command.get_port()?.to_owned()))) {
                ports.yamcs_commands.extend(command.yamcs_key.map(|_| name.clone()));
                ports.commands.insert(name);
            }
            (!ports.commands.is_empty()).then_some(ports)
        })
    }

    /// Returns `None` for the queue of an earlier release, and if the file is damaged.
    pub fn read_file(queue_path: &Path) -> io::Result<Option<Self>> {
        match std::fs::read(queue_path.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(serde_json::from_slice(&bytes?).ok()),
        }
    }

    pub fn write_file(&self, queue_path: &Path) -> io::Result<()> {
        if Self::read_file(queue_path)?.as_ref() == Some(self) {
            return Ok(());
        }
        let temporary_path = queue_path.join(FILE_NAME).with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        std::fs::rename(temporary_path, queue_path.join(FILE_NAME))?;
        File::open(queue_path)?.sync_all()
    }

    /// Returns whether both have a command port with a fixed number. Two gates with port 0 have different sockets.
    pub fn shares_command_socket(&self, other: &Self) -> bool {
        self.commands.intersection(&other.commands).any(|name| split_port_name(name).is_some_and(|(_, port)| port != 0))
    }

    /// Returns whether this gate issues, without the history, packets of `satellite` that the gate with `other` took from it.
    /// Without `other`, any port of that satellite may be such a port.
    pub fn bypasses_history(&self, satellite: NodeId, other: Option<&Self>) -> bool {
        let mut plain_ports = self.commands.difference(&self.yamcs_commands).filter_map(|name| split_port_name(name));
        let was_served = |port| {
            other.is_none_or(|other| other.yamcs_commands.iter().any(|name| split_port_name(name) == Some(port)))
        };
        plain_ports.any(|port| port.0 == satellite && was_served(port))
    }
}

/// Locks the directory at `path`, unless another holder has. A gate locks its own queue for as long as it runs, and any process
/// locks the parent while it tries such a lock.
pub(crate) fn try_lock_directory(path: &Path) -> io::Result<Option<File>> {
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
