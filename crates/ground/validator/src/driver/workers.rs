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
    Finality(LogId),
    Transfer(LogId),
    /// Opens mirrors, and runs the jobs of all control copies.
    Mirrors,
}

/// Dropping it waits for the queued tasks.
#[derive(Default)]
pub(super) struct Workers(BTreeMap<Worker, (Sender<Task>, JoinHandle<()>)>);

impl Workers {
    /// An error of `task` stops the process.
    pub fn spawn_task(
        &mut self,
        node: &Arc<Node>,
        kind: Worker,
        task: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        if let Entry::Vacant(worker) = self.0.entry(kind) {
            let (name, is_mirror) = match kind {
                Worker::Transfer(log) => ("transfer", log.center != node.config.center),
                Worker::Finality(_) => ("finality", false),
                Worker::Root => ("root", false),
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
        let _failed = self.0[&kind].0.send(Box::new(task));
        Ok(())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for (sender, thread) in std::mem::take(&mut self.0).into_values() {
            drop(sender);
            join_thread(thread);
        }
    }
}
