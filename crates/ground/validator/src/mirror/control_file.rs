//! The file with the control entries of another center's log, each with its proof.

use crate::node::{INDEX_CHECKPOINT_ENTRY_COUNT, Node};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use orbital_finality::{CommandHistory, CommandIndex, FIRST_UNUSED_TABLE_TAG, INDEX_VERSION};
use orbital_index::{Index, IndexTable};
use orbital_protocol::{CommandId, EntryProof, Hash, Leaf, LogId, LoggedOperation, Registry, codec};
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
const INDEX_DIRECTORY_NAME: &str = "control-index";
/// While the file is loaded, its index is written after this many items, which bounds the memory.
const LOAD_BATCH_COUNT: usize = 16_384;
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

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct FileSummary {
    entry_count: usize,
    /// Includes the items that later ones have replaced.
    item_count: usize,
    final_size: u64,
    /// The offset and the hash of the last item. They show whether a stored index is of this file.
    last_item: (u64, Hash),
}

struct ControlIndex {
    tables: Index,
    /// Pairs of an entry's index and the offset of its newest proof, by index.
    offsets: IndexTable<(u64, u64)>,
    commands: CommandIndex,
    summary: FileSummary,
    /// The items since the last checkpoint.
    new_item_count: usize,
}

impl ControlIndex {
    fn read_offsets(&self, start_index: u64) -> impl Iterator<Item = io::Result<(u64, u64)>> + use<> {
        self.offsets.read_range(&start_index.to_be_bytes(), None)
    }

    fn add_item(&mut self, node: &Node, registry: &Registry, offset: u64, payload: &[u8], item: &ControlItem) {
        self.summary.item_count += 1;
        self.summary.last_item = (offset, Hash::compute(payload));
        self.new_item_count += 1;
        match item {
            ControlItem::FinalSize(size) => self.summary.final_size = *size,
            ControlItem::Proof(proof) => {
                let key = proof.index.to_be_bytes();
                self.summary.entry_count += usize::from(matches!(self.offsets.read_value(&key), Ok(None)));
                self.offsets.insert_value(&key, &(proof.index, offset));
                if let Ok(leaf) = codec::decode::<Leaf>(&proof.leaf_bytes) {
                    self.commands.add_leaf(&node.verifier, registry, proof.index, &leaf);
                    node.operations.add_leaf(&leaf);
                }
            }
        }
    }

    /// `end_offset` is that of the added items. A checkpoint that cannot be written yet is covered by the next one.
    fn write_checkpoint(&mut self, end_offset: u64) {
        self.new_item_count = 0;
        if !self.tables.is_damaged() {
            self.tables.create_checkpoint(INDEX_VERSION, &(end_offset, self.summary));
            self.tables.persist_checkpoint();
        }
    }

    /// Returns `Ok(None)` if no proof of entry `index` was stored.
    fn read_proof(&self, file: &ItemFile, index: u64) -> io::Result<Option<Box<EntryProof>>> {
        let Some((_, offset)) = self.offsets.read_value(&index.to_be_bytes())? else { return Ok(None) };
        let payload = file.read_item(offset).map_err(io::Error::other)?;
        match payload.map(|payload| codec::decode_versioned(FORMAT_VERSION, &payload)) {
            Some(Ok(ControlItem::Proof(proof))) if proof.index == index => Ok(Some(proof)),
            _ => Err(io::Error::other(format!("the stored proof of entry {index} is corrupt"))),
        }
    }

    /// Gives the node the operations of the items that a start has not read.
    fn report_operations(&self, node: &Node, file: &ItemFile) -> io::Result<()> {
        for index in self.commands.list_governance_indexes(0, usize::MAX)? {
            if let Some(Ok(leaf)) = self.read_proof(file, index)?.map(|proof| codec::decode(&proof.leaf_bytes)) {
                node.operations.add_leaf(&leaf);
            }
        }
        Ok(())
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
        let index_directory = node.directory.open_subdirectory(INDEX_DIRECTORY_NAME)?;
        let tables = Index::open(index_directory.get_path().join(get_file_name(log)));
        let mut store = load_store(node, log, tables.clone())?;
        if store.1.report_operations(node, &store.0).is_err() {
            tables.clear_tables();
            store = load_store(node, log, tables)?;
        }
        Ok(Arc::new(Self {
            node: Arc::downgrade(node),
            log,
            store: Mutex::new(store),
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
        if index.summary.item_count > index.summary.entry_count * 3 / 2 + MIN_REPLACED_ITEM_COUNT {
            let record_offset = |entry_index: u64, offset| {
                index.offsets.insert_value(&entry_index.to_be_bytes(), &(entry_index, offset))
            };
            // A read error leaves a shorter file without a `FinalSize`, so the remaining proofs are fetched again.
            index.read_offsets(0).process_results(|offsets| file.retain_items(offsets, record_offset))??;
            index.summary.item_count = index.summary.entry_count;
            index.summary.final_size = 0;
            index.new_item_count = index.summary.item_count;
        }
        let size_item = (final_size > index.summary.final_size).then_some(ControlItem::FinalSize(final_size));
        for item in proofs.into_iter().map(|proof| ControlItem::Proof(Box::new(proof))).chain(size_item) {
            let payload = codec::encode_versioned(FORMAT_VERSION, &item);
            let offset = file.append_item(&payload)?;
            index.add_item(node, registry, offset, &payload, &item);
        }
        anyhow::ensure!(!index.tables.is_damaged(), "the index of the control entries is damaged");
        if index.new_item_count >= INDEX_CHECKPOINT_ENTRY_COUNT {
            index.write_checkpoint(file.sync_items()?);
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
        let tables = store.1.tables.clone();
        tables.clear_tables();
        let loaded = load_store(&self.get_node(), self.log, tables.clone());
        *store = loaded.inspect_err(|_| tables.mark_damaged()).map_err(convert_error)?;
        self.is_damage_reported.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn read_final_size(&self) -> u64 {
        self.store.lock().1.summary.final_size
    }

    fn read_proof(&self, index: u64) -> io::Result<Option<Box<EntryProof>>> {
        let (file, control_index) = &*self.store.lock();
        control_index.read_proof(file, index).inspect_err(|_| self.report_damage())
    }

    fn read_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>> {
        self.read_index(|index| index.commands.get_history(command))
    }

    fn read_overlapping_indexes(&self, query: orbital_protocol::ledger::OverlapQuery) -> io::Result<Vec<u64>> {
        self.read_index(|index| index.commands.list_overlapping_indexes(query))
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

fn get_file_name(log: LogId) -> String {
    format!("{}-{}", log.center, log.epoch)
}

/// Reads the items after the checkpoint of `tables`, or all of them if that is not of this file.
fn load_store(node: &Node, log: LogId, tables: Index) -> anyhow::Result<(ItemFile, ControlIndex)> {
    let directory = node.directory.open_subdirectory(DIRECTORY_NAME)?;
    let name = get_file_name(log);
    let checkpoint = tables.read_checkpoint(INDEX_VERSION).filter(|(_, summary): &(u64, FileSummary)| {
        let (offset, hash) = summary.last_item;
        matches!(ItemFile::read_one_item(&directory, &name, offset), Ok(Some(item)) if Hash::compute(&item) == hash)
    });
    if checkpoint.is_none() {
        tables.clear_tables();
    }
    let (start_offset, summary) = checkpoint.unwrap_or_default();
    let (offsets, commands) = (tables.get_table(FIRST_UNUSED_TABLE_TAG), CommandIndex::new(&tables));
    let mut index = ControlIndex { tables, offsets, commands, summary, new_item_count: 0 };
    let mut result = Ok(());
    let file = ItemFile::open_from(&directory, &name, start_offset, |offset, payload| {
        if index.new_item_count >= LOAD_BATCH_COUNT && result.is_ok() {
            index.write_checkpoint(offset);
        }
        match codec::decode_versioned(FORMAT_VERSION, payload) {
            Ok(item) => index.add_item(node, &node.get_snapshot().state.registry, offset, payload, &item),
            Err(error) => result = Err(error),
        }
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
