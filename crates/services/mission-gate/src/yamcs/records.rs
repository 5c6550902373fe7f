//! What the queue stores about Yamcs's history.

use super::config::has_prefix;
use crate::queue::{Queue, QueueUpdate};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_client::OutboxError;
use orbital_protocol::{CommandId, MissionTime, NodeId, codec};
use std::collections::BTreeMap;

const FORMAT_VERSION: u8 = 1;
/// The metadata key of the [`ScanCursor`]. The records follow it.
pub(crate) const FIRST_YAMCS_KEY: u64 = 1 << 61;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ScanCursor {
    /// On Yamcs's clock, the start of a complete scan. An entry from before that scan that has no record needs none.
    pub time_ms: i64,
    /// The commands that the gate served then.
    pub prefixes: Vec<(NodeId, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordState {
    /// Yamcs may still send it.
    Waiting,
    /// The queue has its order.
    Queued,
    Logged {
        center: NodeId,
        id: CommandId,
        not_after: MissionTime,
    },
    Failed {
        reason: String,
    },
    /// Yamcs has the final result. The record stays for as long as a scan can return its entry.
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct YamcsRecord {
    pub id: String,
    pub name: String,
    pub generation_ms: i64,
    pub state: RecordState,
}

#[derive(Default)]
pub(crate) struct YamcsState {
    pub cursor: Option<ScanCursor>,
    /// By metadata key.
    pub records: BTreeMap<u64, YamcsRecord>,
    /// The key of each record, by its `id`.
    keys: BTreeMap<String, u64>,
    /// A queued command can outlive its record, so a run uses no key twice.
    last_key: u64,
}

impl ScanCursor {
    pub fn has_served(&self, satellite: NodeId, command_name: &str) -> bool {
        self.prefixes.iter().any(|(other, prefix)| *other == satellite && has_prefix(command_name, prefix))
    }
}

impl YamcsState {
    pub fn load_metadata(&mut self, key: u64, bytes: &[u8]) -> Result<(), codec::DecodeError> {
        if key == FIRST_YAMCS_KEY {
            self.cursor = Some(codec::decode_versioned(FORMAT_VERSION, bytes)?);
        } else {
            self.insert_record(key, codec::decode_versioned(FORMAT_VERSION, bytes)?);
        }
        Ok(())
    }

    /// Keeps new records from taking `key`, which a stored command names.
    pub fn reserve_key(&mut self, key: u64) {
        self.last_key = self.last_key.max(key);
    }

    fn insert_record(&mut self, key: u64, record: YamcsRecord) {
        self.reserve_key(key);
        self.keys.insert(record.id.clone(), key);
        self.records.insert(key, record);
    }

    pub fn find_record(&self, id: &str) -> Option<&YamcsRecord> {
        self.records.get(self.keys.get(id)?)
    }

    pub fn has_unreported_result(&self) -> bool {
        self.records.values().any(|record| !matches!(record.state, RecordState::Waiting | RecordState::Finished))
    }
}

impl Queue {
    /// Makes the next scan of the commands of the selected satellites a first one, which issues no entry without its packet.
    pub async fn forget_yamcs_prefixes(&self, is_selected: impl Fn(NodeId) -> bool) -> Result<(), OutboxError> {
        let Some(mut cursor) = self.read_state(|state| state.yamcs.cursor.clone()) else { return Ok(()) };
        if cursor.prefixes.extract_if(.., |(satellite, _)| is_selected(*satellite)).count() == 0 {
            return Ok(());
        }
        self.outbox.wait_until_durable(self.update_state(|update| update.set_yamcs_cursor(cursor))).await
    }
}

impl QueueUpdate<'_> {
    /// Replaces any record with the same `id`, and returns the key.
    pub fn set_yamcs_record(&mut self, record: YamcsRecord) -> u64 {
        let yamcs = &mut self.state.yamcs;
        let key = yamcs.keys.get(&record.id).copied().unwrap_or(yamcs.last_key.max(FIRST_YAMCS_KEY) + 1);
        self.outbox.set_metadata(key, Some(codec::encode_versioned(FORMAT_VERSION, &record)));
        yamcs.insert_record(key, record);
        key
    }

    /// Does nothing for a command that has no record.
    pub fn set_yamcs_state(&mut self, key: Option<u64>, state: RecordState) {
        if let Some(record) = key.and_then(|key| self.state.yamcs.records.get(&key)) {
            self.set_yamcs_record(YamcsRecord { state, ..record.clone() });
        }
    }

    pub fn remove_yamcs_record(&mut self, key: u64) {
        if let Some(record) = self.state.yamcs.records.remove(&key) {
            self.state.yamcs.keys.remove(&record.id);
            self.outbox.set_metadata(key, None);
        }
    }

    pub fn set_yamcs_cursor(&mut self, cursor: ScanCursor) {
        self.outbox.set_metadata(FIRST_YAMCS_KEY, Some(codec::encode_versioned(FORMAT_VERSION, &cursor)));
        self.state.yamcs.cursor = Some(cursor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serve_entry_that_any_stored_prefix_covers() {
        let cursor = ScanCursor { time_ms: 0, prefixes: vec![(NodeId(1), "/satellite/heater".into())] };
        assert!(cursor.has_served(NodeId(1), "/satellite/heater/on"));
        assert!(!cursor.has_served(NodeId(1), "/satellite/burn") && !cursor.has_served(NodeId(2), "/satellite/heater"));
    }
}
