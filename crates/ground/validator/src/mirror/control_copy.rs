//! The control entries of another center's log, each with its proof. Drives one [`ControlFollower`].

use crate::{
    node::{Node, run_blocking},
    spill::create_spill_storage,
    transfer::SourceLinks,
};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_finality::{CommandHistory, CommandIndex, SpillSet};
use orbital_protocol::{CommandId, EntryProof, Leaf, LogId, LoggedOperation, codec};
use orbital_storage::{Directory, ItemFile};
use orbital_transfer::{ControlEffects, ControlFollower};
use orbital_validator_proto::{ControlStore, log_source_fault};
use parking_lot::Mutex;
use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{sync::Notify, task::JoinSet, time::Instant};

const FORMAT_VERSION: u8 = 1;
const DIRECTORY_NAME: &str = "control";
/// The file is rewritten once it has this many replaced items, plus one for every two current ones.
const MIN_REPLACED_ITEM_COUNT: usize = 16;
const RELOAD_DELAY: Duration = Duration::from_secs(5);

/// One item of the file `control/CENTER-EPOCH`, after its version byte.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ControlItem {
    /// Replaces any earlier proof of its index.
    Proof(Box<EntryProof>),
    /// The earlier items hold a root-final proof of every control entry below this index.
    FinalSize(u64),
}

struct ControlIndex {
    /// Pairs of an entry's index and the offset of a proof of it. The greatest offset is that of the newest proof.
    offsets: SpillSet<(u64, u64)>,
    entry_count: usize,
    commands: CommandIndex,
    final_size: u64,
    /// Includes the items that later ones have replaced.
    item_count: usize,
}

impl ControlIndex {
    fn new(node: &Node) -> Self {
        let storage = create_spill_storage(&node.directory);
        Self {
            offsets: SpillSet::new(storage.clone()),
            entry_count: 0,
            commands: CommandIndex::new(storage),
            final_size: 0,
            item_count: 0,
        }
    }

    /// Lists the index of each entry from `start_index` on, with the offset of its newest proof.
    fn read_offsets(&self, start_index: u64) -> impl Iterator<Item = io::Result<(u64, u64)>> {
        self.offsets.read_items_from((start_index, 0)).coalesce(|older, newer| match (&older, &newer) {
            (Ok((older_index, _)), Ok((newer_index, _))) if older_index != newer_index => Err((older, newer)),
            (Ok(_), _) => Ok(newer),
            (Err(_), _) => Err((older, newer)),
        })
    }

    fn add_item(&mut self, node: &Node, offset: u64, item: &ControlItem) {
        self.item_count += 1;
        match item {
            ControlItem::FinalSize(size) => self.final_size = *size,
            ControlItem::Proof(proof) => {
                // After a read error the entry counts as replaced, which at worst causes an early rewrite.
                let is_new = self
                    .offsets
                    .read_first_from((proof.index, 0))
                    .is_ok_and(|found| found.is_none_or(|(index, _)| index != proof.index));
                self.entry_count += usize::from(is_new);
                self.offsets.insert_item((proof.index, offset));
                if let Ok(leaf) = codec::decode::<Leaf>(&proof.leaf_bytes) {
                    self.commands.add_leaf(&node.verifier, &node.get_snapshot().state.registry, proof.index, &leaf);
                    node.operations.add_leaf(&leaf);
                }
            }
        }
    }
}

pub(crate) struct ControlCopy {
    log: LogId,
    store: Mutex<(ItemFile, ControlIndex)>,
    complete_size: AtomicU64,
    /// Signals that a read found a damaged item.
    damage_signal: Notify,
}

impl ControlCopy {
    /// Loads the stored proofs, and follows the log until the runtime stops.
    pub fn open(node: &Arc<Node>, log: LogId) -> anyhow::Result<Arc<Self>> {
        let store = Mutex::new(load_store(node, log)?);
        let copy = Arc::new(Self { log, store, complete_size: AtomicU64::new(0), damage_signal: Notify::new() });
        node.runtime.spawn(copy.clone().keep_following(node.clone()));
        Ok(copy)
    }

    /// May wait for the disk. After an error the index is rebuilt.
    fn read_index<T>(&self, read: impl FnOnce(&ControlIndex) -> io::Result<T>) -> io::Result<T> {
        let result = read(&self.store.lock().1);
        if result.is_err() {
            self.damage_signal.notify_one();
        }
        result
    }

    /// After a storage error, loading the file again drops its damaged part, which is then fetched again.
    async fn keep_following(self: Arc<Self>, node: Arc<Node>) {
        drop(node.view.subscribe().wait_for(Option::is_some).await);
        while let Err(error) = self.follow_log(&node).await {
            tracing::error!(log = %self.log, "cannot mirror control entries: {error:#}");
            tokio::time::sleep(RELOAD_DELAY).await;
            let (copy, node) = (self.clone(), node.clone());
            let reload_store = move || {
                let mut store = copy.store.lock();
                *store = load_store(&node, copy.log)?;
                anyhow::Ok(())
            };
            if let Err(error) = run_blocking(reload_store).await {
                tracing::error!(log = %self.log, "cannot load mirrored control entries: {error:#}");
            }
        }
    }

    async fn follow_log(self: &Arc<Self>, node: &Arc<Node>) -> anyhow::Result<()> {
        let (mut snapshots, links) = (node.snapshot.subscribe(), Arc::new(SourceLinks::new(self.log)));
        let (head, stored_size) = (snapshots.borrow_and_update().clone(), self.store.lock().1.final_size);
        let own_id = orbital_transfer::SourceId { center: node.config.center, number: node.config.number };
        let mut follower = ControlFollower::new(node.verifier.clone(), head, self.log, stored_size, own_id);
        let (started_at, mut exchanges) = (Instant::now(), JoinSet::new());
        loop {
            let (deadline, mut reply) = (follower.get_deadline(), None);
            tokio::select! {
                biased;
                () = self.damage_signal.notified() => anyhow::bail!("a stored proof is corrupt"),
                result = snapshots.changed() => {
                    result?;
                    follower.handle_head(snapshots.borrow_and_update().clone());
                }
                Some(result) = exchanges.join_next() => reply = Some(result?),
                () = tokio::time::sleep_until(started_at + deadline.unwrap_or_default()), if deadline.is_some() => {}
            }
            let (copy, step_node, now) = (self.clone(), node.clone(), started_at.elapsed());
            let run_step = move || {
                if let Some((source, reply)) = reply {
                    follower.handle_reply(now, source, reply);
                }
                let ControlEffects { requests, proofs, source_faults } = follower.poll_effects(now);
                source_faults.iter().for_each(|(source, fault)| log_source_fault(copy.log, *source, fault));
                copy.store_proofs(&step_node, proofs, follower.get_final_size())?;
                anyhow::Ok((follower, requests))
            };
            let requests;
            (follower, requests) = run_blocking(run_step).await?;
            self.complete_size.store(follower.get_complete_size(), Ordering::Relaxed);
            for (source, request) in requests {
                let (node, links) = (node.clone(), links.clone());
                exchanges.spawn(async move { (source, links.send_request(&node, source, request).await) });
            }
            if follower.get_deadline().is_none() {
                links.close_connections(node);
            }
        }
    }

    fn store_proofs(&self, node: &Node, proofs: Vec<EntryProof>, final_size: u64) -> anyhow::Result<()> {
        let (file, index) = &mut *self.store.lock();
        if index.item_count > index.entry_count * 3 / 2 + MIN_REPLACED_ITEM_COUNT {
            let mut new_offsets = SpillSet::new(create_spill_storage(&node.directory));
            let record_offset = |entry_index, offset| new_offsets.insert_item((entry_index, offset));
            // A read error leaves a shorter file without a `FinalSize`, so the remaining proofs are fetched again.
            index.read_offsets(0).process_results(|offsets| file.retain_items(offsets, record_offset))??;
            (index.offsets, index.item_count, index.final_size) = (new_offsets, index.entry_count, 0);
        }
        let size_item = (final_size > index.final_size).then_some(ControlItem::FinalSize(final_size));
        for item in proofs.into_iter().map(|proof| ControlItem::Proof(Box::new(proof))).chain(size_item) {
            let offset = file.append_item(&codec::encode_versioned(FORMAT_VERSION, &item))?;
            index.add_item(node, offset, &item);
        }
        Ok(())
    }
}

impl ControlStore for ControlCopy {
    fn get_complete_size(&self) -> u64 {
        self.complete_size.load(Ordering::Relaxed)
    }

    fn read_proof(&self, index: u64) -> io::Result<Option<Box<EntryProof>>> {
        let (file, control_index) = &*self.store.lock();
        let offset = match control_index.read_offsets(index).next() {
            Some(Ok((found_index, offset))) if found_index == index => offset,
            Some(Err(error)) => {
                self.damage_signal.notify_one();
                return Err(error);
            }
            _ => return Ok(None),
        };
        match file
            .read_item(offset)
            .map_err(io::Error::other)?
            .map(|payload| codec::decode_versioned(FORMAT_VERSION, &payload))
        {
            Some(Ok(ControlItem::Proof(proof))) => Ok(Some(proof)),
            _ => {
                self.damage_signal.notify_one();
                Err(io::Error::other(format!("the stored proof of entry {index} of {} is corrupt", self.log)))
            }
        }
    }

    fn read_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>> {
        self.read_index(|index| index.commands.get_history(command))
    }

    fn read_control_indexes(&self, start_index: u64, max_count: usize) -> io::Result<Vec<u64>> {
        self.read_index(|index| index.read_offsets(start_index).take(max_count).map_ok(|(index, _)| index).collect())
    }

    fn read_governance_indexes(&self, skip_count: usize, max_count: usize) -> io::Result<Vec<u64>> {
        self.read_index(|index| index.commands.list_governance_indexes(skip_count, max_count))
    }
}

fn load_store(node: &Node, log: LogId) -> anyhow::Result<(ItemFile, ControlIndex)> {
    let (directory, name) =
        (node.directory.open_subdirectory(DIRECTORY_NAME)?, format!("{}-{}", log.center, log.epoch));
    let (mut index, mut result) = (ControlIndex::new(node), Ok(()));
    let file =
        ItemFile::open(&directory, &name, |offset, payload| match codec::decode_versioned(FORMAT_VERSION, payload) {
            Ok(item) => index.add_item(node, offset, &item),
            Err(error) => result = Err(error),
        })?;
    result.with_context(|| format!("cannot decode {}", directory.get_path().join(name).display()))?;
    Ok((file, index))
}

pub fn get_control_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(DIRECTORY_NAME)
}

/// Returns the unverified governance operations in a validator's control copies. It writes nothing.
pub fn read_mirrored_operations(data_directory: &Path) -> anyhow::Result<Vec<LoggedOperation>> {
    let path = get_control_directory(data_directory);
    if !path.is_dir() {
        return Ok(Vec::new());
    }
    let (directory, mut operations) = (Directory::open(&path)?, Vec::new());
    for file in std::fs::read_dir(&path)? {
        ItemFile::read_items(&directory, &file?.file_name().to_string_lossy(), |_, payload| {
            if let Ok(ControlItem::Proof(proof)) = codec::decode_versioned(FORMAT_VERSION, payload)
                && let Ok(leaf) = codec::decode(&proof.leaf_bytes)
            {
                operations.extend(LoggedOperation::from_leaf(&leaf));
            }
        })?;
    }
    Ok(operations)
}
