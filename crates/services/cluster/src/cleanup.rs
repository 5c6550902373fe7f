//! Removal of child processes and temporary directories on every way out of the process.
//!
//! `Drop` covers a normal return. A signal (SIGINT, SIGTERM, SIGHUP) and a panic that aborts run no destructors, so
//! both resources are also listed in one process-wide registry, which a signal thread and a panic hook empty. After
//! SIGKILL the kernel kills the children; only the directories remain.

use crate::ClusterError;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, Once, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

struct Registry {
    children: BTreeMap<u64, Child>,
    next_child_key: u64,
    directories: BTreeSet<PathBuf>,
}

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { children: BTreeMap::new(), next_child_key: 0, directories: BTreeSet::new() });

impl Registry {
    fn release_resources(&mut self) {
        for child in self.children.values_mut() {
            let _already_exited = child.kill();
        }
        for child in self.children.values_mut() {
            let _exit_status = child.wait();
        }
        self.directories.iter().for_each(|path| remove_directory(path));
    }
}

/// Locks the registry. The first call installs the signal thread and the panic hook.
fn lock_registry() -> MutexGuard<'static, Registry> {
    static INSTALL_HANDLERS: Once = Once::new();
    INSTALL_HANDLERS.call_once(|| {
        let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP]).expect("SIGINT, SIGTERM and SIGHUP can be handled");
        thread::spawn(move || {
            if let Some(signal) = signals.forever().next() {
                // The lock is held until the exit, so no other thread can start a process after the cleanup.
                let mut registry = REGISTRY.lock();
                registry.release_resources();
                std::process::exit(128 + signal);
            }
        });
        if cfg!(panic = "abort") {
            let previous_hook = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |information| {
                previous_hook(information);
                if let Some(mut registry) = REGISTRY.try_lock_for(Duration::from_secs(5)) {
                    registry.release_resources();
                }
            }));
        }
    });
    REGISTRY.lock()
}

fn remove_directory(path: &Path) {
    // Another thread may create a file between the listing and the removal of a directory, so try again.
    let removed = (0..5).any(|_| fs::remove_dir_all(path).is_ok() || !path.exists());
    if !removed {
        tracing::warn!(path = %path.display(), "cannot remove the temporary directory");
    }
}

/// A directory under `TMPDIR` that is removed on drop, on Ctrl-C and on panic. Drop it after the supervisor whose
/// processes write to it.
#[derive(Debug)]
pub struct TemporaryDirectory(PathBuf);

impl TemporaryDirectory {
    pub fn create_directory() -> Result<Self, ClusterError> {
        let mut registry = lock_registry();
        let directory = tempfile::Builder::new().prefix("orbital-").tempdir();
        let path = directory.map_err(ClusterError::from_io("create a directory in", &std::env::temp_dir()))?.keep();
        registry.directories.insert(path.clone());
        Ok(Self(path))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        let mut registry = lock_registry();
        remove_directory(&self.0);
        registry.directories.remove(&self.0);
    }
}

/// A child process that never outlives this value or this process.
#[derive(Debug)]
pub struct ChildProcess {
    key: u64,
    pid: u32,
}

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked exits, so one permanent thread forks.
static SPAWN_REQUESTS: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel::<SpawnRequest>(0);
    thread::spawn(move || {
        for (mut command, reply) in receiver {
            reply.send(command.spawn()).expect("the requesting thread waits for the reply");
        }
    });
    sender
});

impl ChildProcess {
    /// Starts `command` in its own process group, so that a terminal's Ctrl-C reaches only the supervisor.
    pub fn spawn_command(mut command: Command) -> io::Result<Self> {
        use std::os::unix::process::CommandExt;
        command.process_group(0);
        #[cfg(target_os = "linux")]
        #[allow(unsafe_code)]
        // SAFETY: the closure makes one system call and neither allocates nor locks, so it is async-signal-safe.
        unsafe {
            command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        let mut registry = lock_registry();
        let (reply_sender, reply) = mpsc::channel();
        SPAWN_REQUESTS.send((command, reply_sender)).expect("the spawning thread never exits");
        let child = reply.recv().expect("the spawning thread replies")?;
        let process = Self { key: registry.next_child_key, pid: child.id() };
        registry.next_child_key += 1;
        registry.children.insert(process.key, child);
        Ok(process)
    }

    pub fn get_pid(&self) -> u32 {
        self.pid
    }

    /// Returns the exit status if the process has exited.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        lock_registry().children.get_mut(&self.key)?.try_wait().ok()?
    }

    /// Sends `signal`, unless the process has been reaped and its id may belong to another process.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(child) = lock_registry().children.get_mut(&self.key)
            && matches!(child.try_wait(), Ok(None))
        {
            let _already_exited = rustix::process::kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let mut registry = lock_registry();
        if let Some(mut child) = registry.children.remove(&self.key) {
            let _already_exited = child.kill();
            let _exit_status = child.wait();
        }
    }
}
