//! The record with a satellite's votes, its gate's state and its outcome chain.
//!
//! The record is replaced whole, at least twice per command. A large state of the gate is therefore written to a base record, and
//! the vote record then names that base and holds the changes since. Two base records alternate, so the one that the durable vote
//! record names is never overwritten.

use orbital_command::courier::OutcomeChainState;
use orbital_command::{Gate, GateChanges, GateState, GateStateV1};
use orbital_protocol::*;
use orbital_relay::{RecordName, Records, StoredState, Write};
use std::sync::Arc;

/// The format versions of a [`VoteRecord`], and of one with [`GateChanges`] and a [`BaseId`].
const WHOLE_RECORD_VERSION: u8 = 2;
const PARTIAL_RECORD_VERSION: u8 = 3;
/// A vote record holds up to this much of the gate's state.
const MAX_CHANGE_BYTES: usize = 64 * 1024;
const BASE_RECORDS: [RecordName; 2] = [RecordName::EvenGateBase, RecordName::OddGateBase];

/// The votes, the gate's state and the outcome chain are one record, so that none can outlive the others.
pub type VoteRecord = (StoredState, GateState, Arc<OutcomeChainState>);

/// The boot that has written a base, and a number whose parity selects the record.
type BaseId = (BootId, u64);

/// Returns the only record of a satellite that has never run. A satellite without it must rejoin before it votes.
pub fn create_provisioning_write(counter: Option<u64>) -> Write {
    create_whole_write((StoredState::Provisioned, GateState::create_provisioned(counter), Arc::default()))
}

/// Removes and decodes a satellite's vote record of any format version, and its base.
pub fn take_vote_record(now: MissionTime, records: &mut Records) -> Option<VoteRecord> {
    take_record_and_base_id(now, records).map(|(record, _)| record)
}

pub(crate) struct VoteRecordWriter {
    boot: BootId,
    /// That of the base which the last vote record names.
    base_id: Option<BaseId>,
}

impl VoteRecordWriter {
    /// Also returns the result of [`take_vote_record`], or else the record of a wiped satellite.
    pub fn open(now: MissionTime, boot: BootId, records: &mut Records) -> (Self, VoteRecord) {
        let (record, base_id) = take_record_and_base_id(now, records).unwrap_or_default();
        (Self { boot, base_id }, record)
    }

    /// Returns the writes that store `record`, in their order. In format 3, the image that a satellite can fall back to reads no base.
    pub fn create_writes(&mut self, format: FleetFormat, gate: &mut Gate, record: VoteRecord) -> Vec<Write> {
        let (votes, state, chain) = record;
        let mut writes = Vec::new();
        let changes = state.extract_changes().filter(|changes| codec::get_encoded_size(changes) <= MAX_CHANGE_BYTES);
        let (base_id, changes) = match self.base_id.zip(changes) {
            Some(partial) => partial,
            None if self.base_id.is_none()
                && (format < FleetFormat::V4 || codec::get_encoded_size(&state) <= MAX_CHANGE_BYTES) =>
            {
                return vec![create_whole_write((votes, state, chain))];
            }
            None => {
                let base_id = *self.base_id.insert((self.boot, self.base_id.map_or(0, |(_, number)| number + 1)));
                gate.set_base(&state);
                let changes = state.create_empty_changes();
                writes.push(Write::new(get_base_record(base_id), (base_id, state)));
                (base_id, changes)
            }
        };
        writes.push(Write::with_version(RecordName::Votes, PARTIAL_RECORD_VERSION, (votes, changes, chain, base_id)));
        writes
    }
}

fn create_whole_write(record: VoteRecord) -> Write {
    Write::with_version(RecordName::Votes, WHOLE_RECORD_VERSION, record)
}

fn get_base_record((_, number): BaseId) -> RecordName {
    BASE_RECORDS[(number % 2) as usize]
}

fn take_record_and_base_id(now: MissionTime, records: &mut Records) -> Option<(VoteRecord, Option<BaseId>)> {
    let bases = BASE_RECORDS.map(|name| records.take_record::<(BaseId, GateState)>(name));
    match records.get_version(RecordName::Votes)? {
        WHOLE_RECORD_VERSION => Some((records.take_versioned_record(RecordName::Votes, WHOLE_RECORD_VERSION)?, None)),
        PARTIAL_RECORD_VERSION => {
            let (votes, changes, chain, base_id): (_, GateChanges, _, BaseId) =
                records.take_versioned_record(RecordName::Votes, PARTIAL_RECORD_VERSION)?;
            let base = bases.into_iter().flatten().find(|(id, _)| *id == base_id);
            if base.is_none() {
                tracing::error!(record = ?get_base_record(base_id), "the base of the gate's state is missing, so the disk counts as old");
            }
            let (base_id, base) = base.unzip();
            Some(((votes, changes.into_state(base), chain), base_id))
        }
        _ => {
            let (votes, gate_state): (StoredState, GateStateV1) = records.take_record(RecordName::Votes)?;
            Some(((votes, gate_state.migrate_state(now), Arc::default()), None))
        }
    }
}
