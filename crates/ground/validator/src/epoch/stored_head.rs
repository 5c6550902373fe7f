//! The root head in an epoch's directory, for tools that work on a validator's data.

use super::{MATCHING_HEAD_FORMAT_VERSION, MATCHING_HEAD_NAME, STATE_NAME, decode_stored, get_epoch_directory_name};
use anyhow::Context;
use orbital_finality::RootKnowledge;
use orbital_protocol::{LogId, Receipt, RootAnchor, RootSnapshot, codec};
use orbital_storage::{Directory, StateStore, StoredState};
use orbital_validator_proto::EpochState;
use std::{path::Path, sync::Arc};

/// Returns the unverified head, if the epoch has one. It writes nothing.
pub fn read_stored_head(data_directory: &Path, log: LogId) -> anyhow::Result<Option<RootSnapshot>> {
    Ok(read_stored_state(data_directory, log)?.map(|(head, _)| head))
}

/// Returns the unverified head and the newest receipt of each branch. Fails if every copy is corrupt.
pub fn read_stored_state(data_directory: &Path, log: LogId) -> anyhow::Result<Option<(RootSnapshot, Vec<Receipt>)>> {
    let Some(EpochState { knowledge, receipts }) = read_epoch_state(data_directory, log)? else { return Ok(None) };
    Ok(Some((Arc::unwrap_or_clone(knowledge.snapshot), receipts.into_iter().map(Arc::unwrap_or_clone).collect())))
}

/// Returns the largest witnessed anchor that the log held beyond those of final heads. It is not verified.
pub fn read_witnessed_anchor(data_directory: &Path, log: LogId) -> anyhow::Result<Option<RootAnchor>> {
    Ok(read_epoch_state(data_directory, log)?.and_then(|state| state.knowledge.matching_witnessed_anchor))
}

fn read_epoch_state(data_directory: &Path, log: LogId) -> anyhow::Result<Option<EpochState>> {
    let path = data_directory.join(get_epoch_directory_name(log));
    if !path.is_dir() {
        return Ok(None);
    }
    let payload = match StateStore::read_state(&Directory::open(&path)?, STATE_NAME)? {
        StoredState::Intact { payload, .. } => payload,
        StoredState::Empty => return Ok(None),
        StoredState::Corrupt => anyhow::bail!("every copy of the root head in {} is corrupt", path.display()),
    };
    Ok(Some(EpochState::decode_state(&payload)?))
}

/// Replaces the epoch's head. The caller holds the lock on `data_directory`.
pub fn write_stored_head(data_directory: &Path, log: LogId, snapshot: RootSnapshot) -> anyhow::Result<()> {
    write_stored_state(data_directory, log, snapshot, None)
}

/// Replaces the epoch's head and receipts. The caller holds the lock on `data_directory`.
pub fn write_stored_state<'a>(
    data_directory: &Path,
    log: LogId,
    snapshot: RootSnapshot,
    receipts: impl IntoIterator<Item = &'a Receipt>,
) -> anyhow::Result<()> {
    let receipts = receipts.into_iter().cloned().map(Arc::new).collect();
    let state = EpochState { knowledge: RootKnowledge::from_snapshot(Arc::new(snapshot)), receipts };
    write_epoch_state(data_directory, log, &state)
}

/// Adds a verified witnessed anchor that the log holds to the stored state. The caller holds the lock on `data_directory`.
pub fn write_witnessed_anchor(data_directory: &Path, anchor: &RootAnchor) -> anyhow::Result<()> {
    let log = anchor.get_checkpoint().log;
    let mut state = read_epoch_state(data_directory, log)?.with_context(|| format!("{log} has no stored head"))?;
    if anchor.get_size() > state.knowledge.snapshot.state.get_log_size(log) {
        state.knowledge.witnessed_anchor = Some(anchor.clone());
    }
    state.knowledge.matching_witnessed_anchor = Some(anchor.clone());
    write_epoch_state(data_directory, log, &state)
}

fn write_epoch_state(data_directory: &Path, log: LogId, state: &EpochState) -> anyhow::Result<()> {
    let directory = Directory::open(data_directory.join(get_epoch_directory_name(log)))?;
    Ok(StateStore::open(&directory, STATE_NAME)?.0.write_state(&state.encode_state())?)
}

/// Returns an unverified head whose anchor the log held when it lacked the anchor of a newer one. Without such a head,
/// use [`read_stored_head`]. It writes nothing.
pub fn read_matching_head(data_directory: &Path, log: LogId) -> anyhow::Result<Option<RootSnapshot>> {
    let path = data_directory.join(get_epoch_directory_name(log));
    if path.is_dir() {
        decode_stored(
            MATCHING_HEAD_FORMAT_VERSION,
            StateStore::read_state(&Directory::open(path)?, MATCHING_HEAD_NAME)?,
        )
    } else {
        Ok(None)
    }
}

/// Replaces the epoch's matching head. The caller holds the lock on `data_directory`.
pub fn write_matching_head(data_directory: &Path, log: LogId, head: &RootSnapshot) -> anyhow::Result<()> {
    let directory = Directory::open(data_directory.join(get_epoch_directory_name(log)))?;
    Ok(StateStore::open(&directory, MATCHING_HEAD_NAME)?
        .0
        .write_state(&codec::encode_versioned(MATCHING_HEAD_FORMAT_VERSION, head))?)
}
