//! The receiving half of a stream: reordering, skipping of abandoned segments, and reassembly of messages.

use crate::frame::{Acknowledgement, Content, Header, SegmentData, StreamId};
use crate::repair::GroupDecoder;
use crate::{LENGTH_PREFIX_SIZE, MAX_MESSAGE_SIZE};
use std::collections::BTreeMap;

pub(crate) struct Receiver {
    pub stream: StreamId,
    /// The highest frame counter received.
    pub counter: u32,
    next_sequence: u32,
    /// Segments that wait for an earlier one. Their sequence numbers are within one window of `next_sequence`.
    waiting_segments: BTreeMap<u32, SegmentData>,
    decoder: GroupDecoder,
    /// The stream's bytes from the start of the first incomplete message; `None` after a skipped segment.
    partial_message: Option<Vec<u8>>,
}

impl Receiver {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            counter: 0,
            next_sequence: 0,
            waiting_segments: BTreeMap::new(),
            decoder: GroupDecoder::default(),
            partial_message: None,
        }
    }

    /// Applies a frame whose counter is new, and returns the messages that it completes.
    pub fn handle_frame(&mut self, header: &Header, payload: &[u8]) -> Vec<Vec<u8>> {
        self.counter = header.counter;
        match header.content {
            Content::Empty => {}
            Content::Segment(segment) => {
                let data =
                    SegmentData { payload: payload.to_vec(), first_message_offset: segment.first_message_offset };
                self.insert_segment(header.base_sequence + u32::from(segment.sequence_offset), data);
            }
            Content::Repair(repair) => {
                let start = header.base_sequence + u32::from(repair.sequence_offset);
                let sequences = start..start + u32::from(repair.segment_count);
                let decoded = self.decoder.insert_repair_symbol(sequences.clone(), repair.symbol_index, payload);
                for (sequence, data) in sequences.zip(decoded.unwrap_or_default()) {
                    self.insert_segment(sequence, data);
                }
            }
        }
        self.deliver_segments(header.base_sequence)
    }

    /// Stops waiting for missing segments, frees all buffers, and returns the complete messages behind the gaps.
    pub fn flush_messages(&mut self) -> Vec<Vec<u8>> {
        let last_sequence = self.waiting_segments.last_key_value().map_or(0, |(&sequence, _)| sequence);
        let messages = self.deliver_segments(last_sequence);
        self.partial_message = None;
        self.decoder = GroupDecoder::default();
        messages
    }

    pub fn has_missing_segments(&self) -> bool {
        !self.waiting_segments.is_empty()
    }

    pub fn has_buffered_bytes(&self) -> bool {
        self.has_missing_segments()
            || !self.decoder.is_empty()
            || self.partial_message.as_ref().is_some_and(|bytes| !bytes.is_empty())
    }

    pub fn create_acknowledgement(&self) -> Acknowledgement {
        let received_bitmap =
            self.waiting_segments.keys().map(|sequence| 1 << (sequence - self.next_sequence)).reduce(|a, b| a | b);
        Acknowledgement {
            stream: self.stream,
            counter: self.counter,
            next_sequence: self.next_sequence,
            received_bitmap,
        }
    }

    fn insert_segment(&mut self, sequence: u32, data: SegmentData) {
        if sequence >= self.next_sequence {
            self.waiting_segments.insert(sequence, data.clone());
        }
        self.decoder.insert_segment(sequence, data);
    }

    /// Consumes segments in order, and skips the missing ones below `base_sequence`.
    fn deliver_segments(&mut self, base_sequence: u32) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        loop {
            let first_waiting = self.waiting_segments.first_key_value().map(|(&sequence, _)| sequence);
            let resume_sequence = first_waiting.map_or(base_sequence, |sequence| sequence.min(base_sequence));
            if resume_sequence > self.next_sequence {
                self.next_sequence = resume_sequence;
                self.partial_message = None;
            }
            let Some(segment) = self.waiting_segments.remove(&self.next_sequence) else { return messages };
            self.next_sequence += 1;
            self.append_segment(&segment, &mut messages);
        }
    }

    fn append_segment(&mut self, segment: &SegmentData, messages: &mut Vec<Vec<u8>>) {
        let mut bytes = match self.partial_message.take() {
            Some(mut bytes) => {
                bytes.extend_from_slice(&segment.payload);
                bytes
            }
            None if usize::from(segment.first_message_offset) == segment.payload.len() => return,
            None => segment.payload[segment.first_message_offset.into()..].to_vec(),
        };
        let mut remainder = &bytes[..];
        while let Some((&[low, middle, high], content)) = remainder.split_first_chunk::<LENGTH_PREFIX_SIZE>() {
            let size = u32::from_le_bytes([low, middle, high, 0]) as usize;
            if size > MAX_MESSAGE_SIZE {
                return;
            }
            let Some((message, following)) = content.split_at_checked(size) else { break };
            messages.push(message.to_vec());
            remainder = following;
        }
        if remainder.len() < bytes.len() {
            // A copy releases the capacity that a large message needed.
            bytes = remainder.to_vec();
        }
        self.partial_message = Some(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WINDOW_SIZE;
    use crate::frame::{RepairHeader, SegmentHeader, decode_frame};
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        /// A Byzantine peer holds a valid key, so any well-formed header can reach the receiver.
        #[test]
        fn bound_buffers_for_arbitrary_frames(
            frames in vec((0..200u32, 0..WINDOW_SIZE as u8, any::<u16>(), vec(0..3u8, 0..40)), 0..300),
        ) {
            let stream = StreamId { instance: [0; 6], number: 0 };
            let mut receiver = Receiver::new(stream);
            for (counter, (base_sequence, sequence_offset, offset, payload)) in (200..).zip(frames) {
                let first_message_offset = offset % (payload.len() as u16 + 1);
                let [segment_count, symbol_index] = offset.to_le_bytes().map(|byte| byte % 4);
                let content = match segment_count {
                    0 | 3 => Content::Segment(SegmentHeader { sequence_offset, first_message_offset }),
                    _ => Content::Repair(RepairHeader { sequence_offset, segment_count, symbol_index }),
                };
                let header = Header {
                    stream, counter, base_sequence, requests_acknowledgement: false, acknowledgement: None, content,
                };
                if decode_frame(&[borsh::to_vec(&header).unwrap(), payload.clone()].concat()).is_err() {
                    continue;
                }
                receiver.handle_frame(&header, &payload);
                prop_assert!(receiver.create_acknowledgement().next_sequence >= base_sequence);
                prop_assert!(receiver.waiting_segments.len() < WINDOW_SIZE as usize);
            }
            receiver.flush_messages();
            prop_assert!(!receiver.has_buffered_bytes());
        }
    }
}
