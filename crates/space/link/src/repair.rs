//! Forward error correction for one-way sessions, with RaptorQ (RFC 6330).
//!
//! A *group* of consecutive segments is one source block. Each source symbol is a borsh-encoded [`SegmentData`], padded
//! with zeros to the longest one of its group.

use crate::WINDOW_SIZE;
use crate::frame::SegmentData;
use borsh::BorshDeserialize;
use raptorq::{EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder, SourceBlockEncoder};
use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) const MAX_GROUP_SEGMENT_COUNT: usize = 32;

/// At 15% frame loss, this many repair symbols lose about as few segments as three copies of each would.
pub(crate) fn count_repair_symbols(segment_count: usize) -> usize {
    3 + segment_count / 3
}

/// Returns the repair symbols of a group, which must not be empty.
pub(crate) fn encode_group<'a>(segments: impl Iterator<Item = &'a SegmentData>) -> Vec<Vec<u8>> {
    let mut symbols: Vec<_> = segments.map(encode_symbol).collect();
    let symbol_size = symbols.iter().map(Vec::len).max().expect("a group has at least one segment");
    symbols.iter_mut().for_each(|symbol| symbol.resize(symbol_size, 0));
    let encoder = SourceBlockEncoder::new(0, &create_code_parameters(symbols.len(), symbol_size), &symbols.concat());
    let packets = encoder.repair_packets(0, count_repair_symbols(symbols.len()) as u32);
    packets.into_iter().map(|packet| packet.split().1).collect()
}

/// Holds at most one window of segments, and the repair symbols of the newest group.
#[derive(Default)]
pub(crate) struct GroupDecoder {
    segments: BTreeMap<u32, SegmentData>,
    /// The sequence numbers and the symbol size of the group that `repair_symbols` belong to.
    group: (Range<u32>, usize),
    repair_symbols: BTreeMap<u8, Vec<u8>>,
}

impl GroupDecoder {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.repair_symbols.is_empty()
    }

    pub fn insert_segment(&mut self, sequence: u32, segment: SegmentData) {
        self.segments.insert(sequence, segment);
        if self.segments.len() > WINDOW_SIZE as usize {
            self.segments.pop_first();
        }
    }

    /// Returns the segments with the numbers `sequences`, if one was missing and `symbol` makes them decodable.
    pub fn insert_repair_symbol(
        &mut self,
        sequences: Range<u32>,
        index: u8,
        symbol: &[u8],
    ) -> Option<Vec<SegmentData>> {
        let segment_count = sequences.len();
        let symbol_size = symbol.len();
        if self.group != (sequences.clone(), symbol_size) {
            self.group = (sequences.clone(), symbol_size);
            self.repair_symbols = BTreeMap::new();
        }
        self.repair_symbols.insert(index, symbol.to_vec());
        let received = self.segments.range(sequences.clone());
        if received.clone().count() == segment_count {
            return None;
        }
        let source_symbols = received.map(|(sequence, segment)| {
            let mut symbol = encode_symbol(segment);
            symbol.resize(symbol_size, 0);
            (sequence - sequences.start, symbol)
        });
        let repair_symbols = (self.repair_symbols.iter())
            .map(|(index, symbol)| (segment_count as u32 + u32::from(*index), symbol.clone()));
        let packets = (source_symbols.chain(repair_symbols))
            .map(|(symbol_id, symbol)| EncodingPacket::new(PayloadId::new(0, symbol_id), symbol));
        let parameters = create_code_parameters(segment_count, symbol_size);
        let block = SourceBlockDecoder::new(0, &parameters, parameters.transfer_length()).decode(packets)?;
        let decode_symbol = |mut symbol: &[u8]| {
            let segment = SegmentData::deserialize(&mut symbol).ok()?;
            (usize::from(segment.first_message_offset) <= segment.payload.len()).then_some(segment)
        };
        block.chunks(symbol_size).map(decode_symbol).collect()
    }
}

fn encode_symbol(segment: &SegmentData) -> Vec<u8> {
    orbital_protocol::codec::encode(segment)
}

fn create_code_parameters(symbol_count: usize, symbol_size: usize) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new((symbol_count * symbol_size) as u64, symbol_size as u16, 1, 1, 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    /// Generates a group's segment count, and an arrival order of its source and repair symbols.
    fn generate_arrival_order() -> impl Strategy<Value = (usize, Vec<usize>)> {
        (1..=MAX_GROUP_SEGMENT_COUNT).prop_flat_map(|segment_count| {
            let symbol_ids = Vec::from_iter(0..segment_count + count_repair_symbols(segment_count));
            (Just(segment_count), Just(symbol_ids).prop_shuffle())
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        /// The solver's assertions depend on the set of symbols. A Byzantine peer can select any set, including those
        /// with 10 surplus symbols, for which the library has a separate solver.
        #[test]
        fn decode_any_symbol_set_without_panic(
            (segment_count, symbol_ids) in generate_arrival_order(),
            forged_symbol in proptest::option::of(proptest::collection::vec(any::<u8>(), 1..=crate::MAX_FRAME_SIZE)),
        ) {
            let create_segment = |index| SegmentData { payload: vec![index as u8; 1 + index], first_message_offset: 0 };
            let segments = Vec::from_iter((0..segment_count).map(create_segment));
            let symbols = encode_group(segments.iter());
            let mut decoder = GroupDecoder::default();
            let lost_id = symbol_ids[0] % segment_count;
            let mut decoded = None;
            for symbol_id in symbol_ids.into_iter().filter(|id| *id != lost_id).chain([segment_count]) {
                let Some(index) = symbol_id.checked_sub(segment_count) else {
                    decoder.insert_segment(symbol_id as u32, segments[symbol_id].clone());
                    continue;
                };
                let symbol = forged_symbol.as_ref().unwrap_or(&symbols[index]);
                decoded = decoder.insert_repair_symbol(0..segment_count as u32, index as u8, symbol);
                for (actual, expected) in decoded.iter().flatten().zip(&segments) {
                    prop_assert!(encode_symbol(actual).len() <= symbol.len());
                    prop_assert!(forged_symbol.is_some() || actual.payload == expected.payload);
                }
            }
            prop_assert!(forged_symbol.is_some() || decoded.is_some());
        }
    }
}
