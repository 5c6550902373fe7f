//! A supervisor that outlives the command that started it, as `orbital cluster up` runs it.
//!
//! The supervisor holds a lock on `supervisor.lock` while it lives, and publishes its processes in `supervisor.toml`.
//! That file counts only while the lock is held, so a process id that a crash left behind is never signaled.

use crate::{Cluster, ClusterError, PortReservation, ProcessId, Supervisor, wait_until};
use orbital_config::ConfigFile;
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

const LOCK_FILE: &str = "supervisor.lock";
const STATE_FILE: &str = "supervisor.toml";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A reader holds the lock for an instant to test it.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Generous enough for several hundred processes on two cores.
pub const START_TIMEOUT: Duration = Duration::from_secs(300);

/// `supervisor.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceState {
    pub supervisor_pid: u32,
    /// Whether every validator and gateway has accepted a connection.
    pub is_ready: bool,
    /// The operating system's id of each running process.
    pub running: BTreeMap<ProcessId, u32>,
    /// The processes that were started and have exited. They are not restarted.
    pub exited: Vec<ProcessId>,
}

impl ConfigFile for ServiceState {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }
}

impl Cluster {
    /// Runs the selected processes until a signal ends this process. Calls `report_ready` once they listen.
    /// It also starts and stops the processes that are added to the directory or removed from it.
    pub fn run_service(
        &mut self,
        executable: &Path,
        is_selected: impl Fn(&Cluster, ProcessId) -> bool,
        report_ready: impl FnOnce(),
    ) -> Result<Infallible, ClusterError> {
        let lock = self.open_lock_file()?;
        if !wait_until(LOCK_TIMEOUT, || lock.try_lock().is_ok()) {
            return Err(ClusterError::ServiceRunning(self.directory.clone()));
        }
        let mut supervisor = Supervisor::new(self, executable);
        self.publish_state(&supervisor, false, None)?;
        self.lock_ports()?;
        supervisor.start_processes(|id| is_selected(self, id))?;
        supervisor.wait_until_listening(START_TIMEOUT)?;
        let mut state = self.publish_state(&supervisor, true, None)?;
        report_ready();
        let mut added_ports = Vec::new();
        loop {
            thread::sleep(POLL_INTERVAL);
            if let Ok(changed) = Self::open_directory(&self.directory)
                && changed.manifest.processes != self.manifest.processes
            {
                let added_blocks = changed.manifest.port_blocks.get(self.manifest.port_blocks.len()..);
                added_ports.push(PortReservation::lock_blocks(added_blocks.unwrap_or_default()));
                self.manifest = changed.manifest;
                // Nor must a node that fails to start. Its status is `stopped`.
                let _not_started = supervisor.replace_cluster(self, |id| is_selected(self, id));
            }
            // A full disk must not stop the nodes, so the state is only published late.
            state = self.publish_state(&supervisor, true, Some(&state)).unwrap_or(state);
        }
    }

    /// Returns the state of this directory's supervisor, or `None` if none runs.
    pub fn read_service_state(&self) -> Result<Option<ServiceState>, ClusterError> {
        let path = self.directory.join(STATE_FILE);
        if !self.is_service_running()? {
            let _absent = fs::remove_file(path);
            return Ok(None);
        }
        wait_until(LOCK_TIMEOUT, || path.exists());
        Ok(Some(ServiceState::read_file(&path)?))
    }

    /// Ends the supervisor and its processes, and returns whether one was running. The data stays.
    pub fn stop_service(&self, timeout: Duration) -> Result<bool, ClusterError> {
        let Some(ServiceState { supervisor_pid, .. }) = self.read_service_state()? else { return Ok(false) };
        if let Some(pid) = i32::try_from(supervisor_pid).ok().and_then(Pid::from_raw) {
            let result = rustix::process::kill_process(pid, Signal::TERM).map_err(std::io::Error::from);
            result.map_err(ClusterError::from_io("signal the supervisor of", &self.directory))?;
        }
        if wait_until(timeout, || self.read_service_state().is_ok_and(|state| state.is_none())) {
            Ok(true)
        } else {
            Err(ClusterError::StopTimeout { supervisor_pid, timeout })
        }
    }

    fn is_service_running(&self) -> Result<bool, ClusterError> {
        match self.open_lock_file()?.try_lock_shared() {
            Ok(()) => Ok(false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(cause)) => {
                Err(ClusterError::from_io("lock", &self.directory.join(LOCK_FILE))(cause))
            }
        }
    }

    fn open_lock_file(&self) -> Result<File, ClusterError> {
        let path = self.directory.join(LOCK_FILE);
        File::options().create(true).append(true).open(&path).map_err(ClusterError::from_io("open", &path))
    }

    /// Replaces the state file atomically, unless the state equals `published`.
    fn publish_state(
        &self,
        supervisor: &Supervisor,
        is_ready: bool,
        published: Option<&ServiceState>,
    ) -> Result<ServiceState, ClusterError> {
        let mut exited = supervisor.get_started_ids();
        let running: BTreeMap<_, _> = exited.iter().filter_map(|&id| Some((id, supervisor.get_pid(id)?))).collect();
        exited.retain(|id| !running.contains_key(id));
        let state = ServiceState { supervisor_pid: std::process::id(), is_ready, running, exited };
        if published != Some(&state) {
            state.write_file(&self.directory.join(STATE_FILE))?;
        }
        Ok(state)
    }
}
