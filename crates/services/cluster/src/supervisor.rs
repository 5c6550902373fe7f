//! Starts, kills, pauses and resumes the processes of a cluster.

use crate::{ChildProcess, Cluster, ClusterError, ProcessId};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_BYTES: u64 = 2_000;

/// Owns the running processes of one cluster, and kills them when dropped.
#[derive(Debug)]
pub struct Supervisor {
    cluster: Cluster,
    executable: PathBuf,
    processes: BTreeMap<ProcessId, ChildProcess>,
}

impl Supervisor {
    /// Creates a supervisor that runs the `orbital` binary at `executable`. No process is started yet.
    pub fn new(cluster: &Cluster, executable: &Path) -> Self {
        Self { cluster: cluster.clone(), executable: executable.to_owned(), processes: BTreeMap::new() }
    }

    /// Starts, or restarts after a kill, `orbital ROLE --config DIRECTORY/node.toml`.
    pub fn start_process(&mut self, id: ProcessId) -> Result<(), ClusterError> {
        self.start_process_with(id, &[id.get_role()], &[])
    }

    /// Starts `orbital ARGUMENTS --config DIRECTORY/node.toml` as process `id`, with additional environment
    /// variables. Its output is appended to the process's log.
    pub fn start_process_with(
        &mut self,
        id: ProcessId,
        arguments: &[&str],
        environment: &[(&str, &str)],
    ) -> Result<(), ClusterError> {
        if self.is_running(id) {
            return Err(ClusterError::AlreadyRunning(id));
        }
        self.cluster.get_address(id)?;
        let log_path = self.cluster.get_log_path(id);
        let open_log = || {
            let log = OpenOptions::new().create(true).append(true).open(&log_path);
            log.map_err(ClusterError::from_io("open", &log_path))
        };
        let mut command = Command::new(&self.executable);
        command.args(arguments).arg("--config").arg(self.cluster.get_config_path(id));
        command.envs(environment.iter().copied()).stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        let process = ChildProcess::spawn_command(command).map_err(ClusterError::from_io("run", &self.executable))?;
        self.processes.insert(id, process);
        Ok(())
    }

    /// Starts every process of the cluster that `is_selected` accepts.
    pub fn start_processes(&mut self, is_selected: impl Fn(ProcessId) -> bool) -> Result<(), ClusterError> {
        self.cluster
            .get_process_ids()
            .into_iter()
            .filter(|&id| is_selected(id))
            .try_for_each(|id| self.start_process(id))
    }

    /// Kills the processes that `cluster` lacks, and starts its new ones that `is_selected` accepts.
    pub fn replace_cluster(
        &mut self,
        cluster: &Cluster,
        is_selected: impl Fn(ProcessId) -> bool,
    ) -> Result<(), ClusterError> {
        let previous = std::mem::replace(&mut self.cluster, cluster.clone());
        self.processes.retain(|id, _| cluster.get_address(*id).is_ok());
        self.start_processes(|id| previous.get_address(id).is_err() && is_selected(id))
    }

    /// Sends SIGKILL and waits for the exit. Has no effect on a process that is not running.
    pub fn kill_process(&mut self, id: ProcessId) {
        self.processes.remove(&id);
    }

    /// Sends SIGTERM, and SIGKILL if the process still runs after `timeout`.
    pub fn stop_process(&mut self, id: ProcessId, timeout: Duration) {
        let Some(process) = self.processes.remove(&id) else { return };
        process.send_signal(Signal::TERM);
        process.send_signal(Signal::CONT);
        wait_until(timeout, || process.get_exit_status().is_some());
    }

    /// Freezes the process with SIGSTOP.
    pub fn pause_process(&self, id: ProcessId) -> Result<(), ClusterError> {
        self.send_signal(id, Signal::STOP)
    }

    /// Continues a paused process.
    pub fn resume_process(&self, id: ProcessId) -> Result<(), ClusterError> {
        self.send_signal(id, Signal::CONT)
    }

    fn send_signal(&self, id: ProcessId, signal: Signal) -> Result<(), ClusterError> {
        self.processes.get(&id).ok_or(ClusterError::NotRunning(id))?.send_signal(signal);
        Ok(())
    }

    /// Tests whether the process was started and has not exited. A paused process counts as running.
    pub fn is_running(&self, id: ProcessId) -> bool {
        self.get_pid(id).is_some()
    }

    /// Returns the operating system's id of a running process.
    pub fn get_pid(&self, id: ProcessId) -> Option<u32> {
        self.processes.get(&id).filter(|process| process.get_exit_status().is_none()).map(ChildProcess::get_pid)
    }

    /// Returns the processes that were started and not killed since, including any that exited by themselves.
    pub fn get_started_ids(&self) -> Vec<ProcessId> {
        self.processes.keys().copied().collect()
    }

    /// Fails with the end of its log if a process exited without being killed or stopped.
    pub fn check_processes(&self) -> Result<(), ClusterError> {
        match self.processes.iter().find_map(|(&id, process)| Some((id, process.get_exit_status()?))) {
            Some((id, status)) => Err(ClusterError::ProcessExited { id, status, log_tail: self.read_log_tail(id) }),
            None => Ok(()),
        }
    }

    /// Waits until every started validator and gateway accepts TCP connections. Fails as soon as any process exits.
    pub fn wait_until_listening(&self, timeout: Duration) -> Result<(), ClusterError> {
        let deadline = Instant::now() + timeout;
        for &id in self.processes.keys().filter(|id| id.get_center().is_some()) {
            let address = self.cluster.get_address(id)?;
            let is_settled = wait_until(deadline.saturating_duration_since(Instant::now()), || {
                self.check_processes().is_err() || TcpStream::connect_timeout(&address, Duration::from_secs(1)).is_ok()
            });
            if !is_settled {
                return Err(ClusterError::StartTimeout { id, timeout, log_tail: self.read_log_tail(id) });
            }
        }
        self.check_processes()
    }

    /// Returns the end of the process's log, for error messages.
    pub fn read_log_tail(&self, id: ProcessId) -> String {
        let read_tail = || -> std::io::Result<Vec<u8>> {
            let mut file = File::open(self.cluster.get_log_path(id))?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        match read_tail() {
            Ok(bytes) => String::from_utf8_lossy(&bytes).trim_end().to_owned(),
            Err(error) => format!("(the log is unreadable: {error})"),
        }
    }
}

impl Drop for Supervisor {
    /// Kills all processes before it waits for the first, so that they exit in parallel.
    fn drop(&mut self) {
        self.processes.values().for_each(|process| process.send_signal(Signal::KILL));
    }
}

/// Polls `condition` until it holds or `timeout` passes, and returns whether it held.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}
