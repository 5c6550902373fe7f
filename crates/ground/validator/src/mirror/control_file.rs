//! The file with the control entries of another center's log, each with its proof.

use crate::{node::Node, spill::create_spill_storage};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_finality::{CommandHistory, CommandIndex, SpillSet};
use orbital_protocol::{CommandId, EntryProof, Leaf, LogId, LoggedOperation, Registry, codec};
use orbital_storage::{Directory, ItemFile};
use orbital_validator_proto::ControlStore;
use parking_lot::Mutex;
use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

const FORMAT_VERSION: u8 = 1;
const DIRECTORY_NAME: &str = "control";
/// The file is rewritten once it has this many replaced items, plus one for every two current ones.
const MIN_REPLACED_ITEM_COUNT: usize = 16;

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

    fn add_item(&mut self, node: &Node, registry: &Registry, offset: u64, item: &ControlItem) {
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
                    self.commands.add_leaf(&node.verifier, registry, proof.index, &leaf);
                    node.operations.add_leaf(&leaf);
                }
            }
        }
    }
}

pub(crate) struct ControlFile {
    /// The node's view holds this file.
    node: Weak<Node>,
    log: LogId,
    store: Mutex<(ItemFile, ControlIndex)>,
    complete_size: AtomicU64,
    is_damage_reported: AtomicBool,
}

impl ControlFile {
    /// Loads the stored proofs.
    pub fn open(node: &Arc<Node>, log: LogId) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            node: Arc::downgrade(node),
            log,
            store: Mutex::new(load_store(node, log)?),
            complete_size: AtomicU64::new(0),
            is_damage_reported: AtomicBool::new(false),
        }))
    }

    fn get_node(&self) -> Arc<Node> {
        self.node.upgrade().expect("the driver holds the node until its jobs have finished")
    }

    fn report_damage(&self) {
        let log = self.log;
        if !self.is_damage_reported.swap(true, Ordering::Relaxed)
            && let Some(node) = self.node.upgrade()
        {
            node.driver.send_event(move |driver| driver.machine.handle_control_store_damage(log));
        }
    }

    /// May wait for the disk. After an error the index is rebuilt.
    fn read_index<T>(&self, read: impl FnOnce(&ControlIndex) -> io::Result<T>) -> io::Result<T> {
        read(&self.store.lock().1).inspect_err(|_| self.report_damage())
    }

    fn append_proofs(&self, registry: &Registry, proofs: Vec<EntryProof>, final_size: u64) -> anyhow::Result<()> {
        let node = &self.get_node();
        let (file, index) = &mut *self.store.lock();
        if index.item_count > index.entry_count * 3 / 2 + MIN_REPLACED_ITEM_COUNT {
            let mut new_offsets = SpillSet::new(create_spill_storage(&node.directory));
            let record_offset = |entry_index, offset| new_offsets.insert_item((entry_index, offset));
            // A read error leaves a shorter file without a `FinalSize`, so the remaining proofs are fetched again.
            index.read_offsets(0).process_results(|offsets| file.retain_items(offsets, record_offset))??;
            index.offsets = new_offsets;
            index.item_count = index.entry_count;
            index.final_size = 0;
        }
        let size_item = (final_size > index.final_size).then_some(ControlItem::FinalSize(final_size));
        for item in proofs.into_iter().map(|proof| ControlItem::Proof(Box::new(proof))).chain(size_item) {
            let offset = file.append_item(&codec::encode_versioned(FORMAT_VERSION, &item))?;
            index.add_item(node, registry, offset, &item);
        }
        Ok(())
    }
}

impl ControlStore for ControlFile {
    fn get_complete_size(&self) -> u64 {
        self.complete_size.load(Ordering::Relaxed)
    }

    fn set_complete_size(&self, size: u64) {
        self.complete_size.store(size, Ordering::Relaxed);
    }

    fn store_proofs(&self, registry: &Registry, proofs: Vec<EntryProof>, final_size: u64) -> io::Result<()> {
        self.append_proofs(registry, proofs, final_size).map_err(convert_error)
    }

    fn reload_proofs(&self) -> io::Result<()> {
        let mut store = self.store.lock();
        *store = load_store(&self.get_node(), self.log).map_err(convert_error)?;
        self.is_damage_reported.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn read_final_size(&self) -> u64 {
        self.store.lock().1.final_size
    }

    fn read_proof(&self, index: u64) -> io::Result<Option<Box<EntryProof>>> {
        let (file, control_index) = &*self.store.lock();
        let offset = match control_index.read_offsets(index).next() {
            Some(Ok((found_index, offset))) if found_index == index => offset,
            Some(Err(error)) => {
                self.report_damage();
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
                self.report_damage();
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

fn convert_error(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}

fn load_store(node: &Node, log: LogId) -> anyhow::Result<(ItemFile, ControlIndex)> {
    let directory = node.directory.open_subdirectory(DIRECTORY_NAME)?;
    let name = format!("{}-{}", log.center, log.epoch);
    let mut index = ControlIndex::new(node);
    let mut result = Ok(());
    let file =
        ItemFile::open(&directory, &name, |offset, payload| match codec::decode_versioned(FORMAT_VERSION, payload) {
            Ok(item) => index.add_item(node, &node.get_snapshot().state.registry, offset, &item),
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
    let directory = Directory::open(&path)?;
    let mut operations = Vec::new();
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
