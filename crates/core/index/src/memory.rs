//! The store of a simulated node, and of a real one until it has written a checkpoint.

use crate::{Store, Values};
use parking_lot::Mutex;
use std::ops::{Bound, Range};
use std::{collections::BTreeMap, io, sync::Arc};

#[derive(Default)]
pub(crate) struct MemoryStore(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Boxed slices have no spare capacity. An encoder's buffer has 1 KiB, and a row about 50 bytes.
    rows: BTreeMap<Box<[u8]>, Box<[u8]>>,
    /// The key and the previous value of each write that is not durable, oldest first.
    undo_log: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// How many of those belong to ended batches.
    ended_write_count: usize,
}

impl State {
    /// Returns the previous value.
    fn replace_value(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        let previous = match value {
            Some(value) => self.rows.insert(key.into(), value.into()),
            None => self.rows.remove(&key[..]),
        };
        previous.map(Vec::from)
    }
}

impl Store for MemoryStore {
    fn write_value(&self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let mut state = self.0.lock();
        let previous = state.replace_value(key.clone(), value);
        state.undo_log.push((key, previous));
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().rows.get(key).map(|value| value.to_vec()))
    }

    fn read_values(&self, keys: Range<Vec<u8>>) -> Values {
        Box::new(Cursor { state: self.0.clone(), keys })
    }

    fn end_batch(&self) {
        let mut state = self.0.lock();
        state.ended_write_count = state.undo_log.len();
    }

    fn persist_batches(&self) -> bool {
        let mut state = self.0.lock();
        let write_count = std::mem::take(&mut state.ended_write_count);
        state.undo_log.drain(..write_count);
        true
    }

    fn as_memory_store(&self) -> Option<&Self> {
        Some(self)
    }
}

impl MemoryStore {
    pub fn copy_rows(&self, destination: &dyn Store) {
        self.0.lock().rows.iter().for_each(|(key, value)| destination.write_value(key.to_vec(), Some(value.to_vec())));
    }

    /// Returns the store that a restart would find.
    pub fn copy_durable_state(&self) -> Self {
        let state = self.0.lock();
        let mut copy = State { rows: state.rows.clone(), ..State::default() };
        for (key, previous) in state.undo_log.iter().rev().cloned() {
            copy.replace_value(key, previous);
        }
        Self(Arc::new(Mutex::new(copy)))
    }
}

/// It holds no lock between two rows, so that the reader can write.
struct Cursor {
    state: Arc<Mutex<State>>,
    keys: Range<Vec<u8>>,
}

impl Cursor {
    fn get_bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.keys.start), Bound::Excluded(&self.keys.end))
    }
}

impl Iterator for Cursor {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let state = self.state.lock();
        let (key, value) = state.rows.range::<[u8], _>(self.get_bounds()).next()?;
        self.keys.start = [key, &[0][..]].concat();
        Some(Ok(value.to_vec()))
    }
}

impl DoubleEndedIterator for Cursor {
    fn next_back(&mut self) -> Option<Self::Item> {
        let state = self.state.lock();
        let (key, value) = state.rows.range::<[u8], _>(self.get_bounds()).next_back()?;
        self.keys.end = key.to_vec();
        Some(Ok(value.to_vec()))
    }
}
