//! One table of an index, with typed values.

use crate::{Index, encode_value};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, marker::PhantomData};

/// Keys sort bytewise, so a number in a key must be big-endian. Reads return only values.
pub struct IndexTable<Value> {
    index: Index,
    tag: u8,
    value_type: PhantomData<fn() -> Value>,
}

impl<Value> IndexTable<Value> {
    pub(crate) fn new(index: Index, tag: u8) -> Self {
        assert!((1..u8::MAX).contains(&tag), "table tag {tag} is not between 1 and 254");
        Self { index, tag, value_type: PhantomData }
    }

    fn add_tag(&self, key: &[u8]) -> Vec<u8> {
        [&[self.tag], key].concat()
    }
}

impl<Value: BorshSerialize + BorshDeserialize> IndexTable<Value> {
    pub fn insert_value(&self, key: &[u8], value: &Value) {
        self.index.store.read().write_value(self.add_tag(key), Some(encode_value(value)));
    }

    pub fn remove_value(&self, key: &[u8]) {
        self.index.store.read().write_value(self.add_tag(key), None);
    }

    pub fn read_value(&self, key: &[u8]) -> io::Result<Option<Value>> {
        check_integrity(&self.index)?;
        let bytes = self.index.store.read().read_value(&self.add_tag(key));
        bytes.transpose().map(|bytes| decode_value(&self.index, bytes)).transpose()
    }

    /// Lists, in order, the values whose keys begin with `prefix`.
    pub fn read_prefix(&self, prefix: &[u8]) -> impl DoubleEndedIterator<Item = io::Result<Value>> + use<Value> {
        let start = self.add_tag(prefix);
        let last_position = start.iter().rposition(|byte| *byte < u8::MAX).expect("the tag is below 255");
        let mut end = start[..=last_position].to_vec();
        end[last_position] += 1;
        self.read_keys(start, end)
    }

    /// Lists, in order, the values whose keys are at least `start`, and below `end` if there is one.
    pub fn read_range(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = io::Result<Value>> + use<Value> {
        self.read_keys(self.add_tag(start), end.map_or(vec![self.tag + 1], |end| self.add_tag(end)))
    }

    fn read_keys(
        &self,
        start: Vec<u8>,
        end: Vec<u8>,
    ) -> impl DoubleEndedIterator<Item = io::Result<Value>> + use<Value> {
        let values: crate::Values = match check_integrity(&self.index) {
            Ok(()) if start < end => self.index.store.read().read_values(start..end),
            Ok(()) => Box::new(std::iter::empty()),
            Err(error) => Box::new(std::iter::once(Err(error))),
        };
        let index = self.index.clone();
        values.map(move |bytes| decode_value(&index, bytes))
    }
}

fn check_integrity(index: &Index) -> io::Result<()> {
    if index.is_damaged() { Err(io::Error::other("the index is damaged, and awaits its rebuild")) } else { Ok(()) }
}

fn decode_value<Value: BorshDeserialize>(index: &Index, bytes: io::Result<Vec<u8>>) -> io::Result<Value> {
    bytes.and_then(|bytes| borsh::from_slice(&bytes)).inspect_err(|_| index.mark_damaged())
}
