//! One thread for each kind of job that runs one at a time, so that no flood of reads can delay it.

use crate::node::{Node, join_thread};
use crossbeam_channel::Sender;
use orbital_protocol::LogId;
use std::{
    collections::btree_map::{BTreeMap, Entry},
    sync::Arc,
    thread::JoinHandle,
};

type Task = Box<dyn FnOnce() -> anyhow::Result<()> + Send>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Worker {
    Root,
    Endorser,
    Finality(LogId),
    Transfer(LogId),
    /// Opens mirrors, and runs the jobs of all control copies.
    Mirrors,
    /// These two run the jobs of all [past epochs](Node::is_past_epoch).
    PastFinality,
    PastTransfer,
}

/// Dropping it waits for the queued tasks.
#[derive(Default)]
pub(super) struct Workers {
    running: BTreeMap<Worker, (Sender<Task>, JoinHandle<()>)>,
    /// These end after their queued tasks.
    stopping: Vec<JoinHandle<()>>,
}

impl Workers {
    /// An error of `task` stops the process.
    pub fn spawn_task(
        &mut self,
        node: &Arc<Node>,
        kind: Worker,
        task: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        let kind = match kind {
            Worker::Finality(log) | Worker::Transfer(log) if node.is_past_epoch(log) => {
                self.stopping.extract_if(.., |thread| thread.is_finished()).for_each(join_thread);
                self.stopping.extend(self.running.remove(&kind).map(|(_, thread)| thread));
                if kind == Worker::Finality(log) { Worker::PastFinality } else { Worker::PastTransfer }
            }
            kind => kind,
        };
        if let Entry::Vacant(worker) = self.running.entry(kind) {
            let (name, is_mirror) = match kind {
                Worker::Transfer(log) => ("transfer", log.center != node.config.center),
                Worker::Finality(_) => ("finality", false),
                Worker::PastFinality => ("past-finality", false),
                Worker::PastTransfer => ("past-transfer", false),
                Worker::Root => ("root", false),
                Worker::Endorser => ("endorser", false),
                Worker::Mirrors => ("mirrors", true),
            };
            let (sender, tasks) = crossbeam_channel::unbounded::<Task>();
            let thread = node.spawn_thread(name, move || {
                if is_mirror {
                    crate::mirror::lower_thread_priority();
                }
                tasks.into_iter().try_for_each(|task| task())
            })?;
            worker.insert((sender, thread));
        }
        let _failed = self.running[&kind].0.send(Box::new(task));
        Ok(())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        let stopped = self.stopping.drain(..);
        std::mem::take(&mut self.running).into_values().map(|(_, thread)| thread).chain(stopped).for_each(join_thread);
    }
}
