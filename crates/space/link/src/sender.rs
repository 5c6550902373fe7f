//! The sending half of a stream: segmentation, the window and loss detection.

use crate::frame::{Acknowledgement, Header, SegmentHeader, StreamId};
use crate::{LENGTH_PREFIX_SIZE, MAX_MESSAGE_SIZE, WINDOW_SIZE};
use orbital_protocol::MissionTime;
use std::collections::VecDeque;

/// Without acknowledgements, each segment is sent this often before the next one is created.
const MIN_COPY_COUNT: u32 = 3;
/// Without acknowledgements, idle link time repeats each segment up to this count.
const MAX_COPY_COUNT: u32 = 5;
/// Within a burst, every segment whose sequence number is a multiple of this requests an acknowledgement.
const ACKNOWLEDGEMENT_INTERVAL: u32 = 16;

struct Segment {
    payload: Vec<u8>,
    first_message_offset: u16,
    transmit_count: u32,
    /// The counter of the last frame that carried this segment.
    last_counter: u32,
    is_acknowledged: bool,
}

pub(crate) struct Sender {
    pub stream: StreamId,
    counter: u32,
    /// The highest frame counter that the peer has acknowledged.
    acknowledged_counter: u32,
    /// The sequence number of `window[0]`.
    base_sequence: u32,
    window: VecDeque<Segment>,
    /// The part of the last pulled message that is not yet in a segment.
    unsent_bytes: VecDeque<u8>,
    /// Counter and send time of the most recent frames that requested an acknowledgement.
    request_times: VecDeque<(u32, MissionTime)>,
}

impl Sender {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            counter: 0,
            acknowledged_counter: 0,
            base_sequence: 0,
            window: VecDeque::new(),
            unsent_bytes: VecDeque::new(),
            request_times: VecDeque::new(),
        }
    }

    pub fn has_unacknowledged_segments(&self) -> bool {
        !self.window.is_empty()
    }

    /// Returns whether the stream must be replaced because its frame counter is close to overflow.
    pub fn is_exhausted(&self) -> bool {
        self.counter >= u32::MAX / 2
    }

    /// Returns whether `acknowledgement` reports a frame of this stream that no earlier one reported.
    pub fn is_new_acknowledgement(&self, acknowledgement: &Acknowledgement) -> bool {
        acknowledgement.stream == self.stream
            && (self.acknowledged_counter + 1..=self.counter).contains(&acknowledgement.counter)
    }

    /// Applies a new acknowledgement. Returns the send time of the frame that it answers, if that one requested it.
    pub fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement) -> Option<MissionTime> {
        self.acknowledged_counter = acknowledgement.counter;
        let bitmap = acknowledgement.received_bitmap.unwrap_or(0);
        for (sequence, segment) in (self.base_sequence..).zip(&mut self.window) {
            let offset = sequence.checked_sub(acknowledgement.next_sequence);
            segment.is_acknowledged |= offset.is_none_or(|offset| offset < WINDOW_SIZE && bitmap >> offset & 1 == 1);
        }
        self.discard_segments(|segment| segment.is_acknowledged);
        let request = self.request_times.iter().find(|(counter, _)| *counter == acknowledgement.counter);
        request.map(|&(_, send_time)| send_time)
    }

    /// Returns the window index of the next segment to send in a two-way session: a lost one, or else a new one.
    ///
    /// The link does not reorder, so a segment is lost exactly if a later frame was acknowledged without it.
    pub fn select_segment(
        &mut self,
        payload_size: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<usize> {
        (self.window.iter())
            .position(|segment| !segment.is_acknowledged && segment.last_counter <= self.acknowledged_counter)
            .or_else(|| self.has_window_space().then(|| self.create_segment(payload_size, pull_message))?)
    }

    /// Returns the window index of the next segment to send in a one-way session.
    pub fn select_redundant_segment(
        &mut self,
        payload_size: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<usize> {
        self.discard_segments(|segment| segment.transmit_count >= MAX_COPY_COUNT);
        let find_segment = |window: &VecDeque<Segment>, copy_count| {
            window.iter().position(|segment| segment.transmit_count < copy_count)
        };
        find_segment(&self.window, MIN_COPY_COUNT)
            .or_else(|| {
                if !self.has_window_space() {
                    self.discard_first_segment();
                }
                self.create_segment(payload_size, pull_message)
            })
            .or_else(|| find_segment(&self.window, MAX_COPY_COUNT))
    }

    /// Returns the header and payload of the next frame, without the acknowledgement of the opposite stream.
    pub fn create_frame(&mut self, segment_index: Option<usize>, payload_size: usize) -> (Header, &[u8]) {
        self.counter += 1;
        let mut header = Header {
            stream: self.stream,
            counter: self.counter,
            base_sequence: self.base_sequence,
            requests_acknowledgement: false,
            acknowledgement: None,
            segment: None,
        };
        let Some(index) = segment_index else { return (header, &[]) };
        let segment = &mut self.window[index];
        segment.transmit_count += 1;
        segment.last_counter = self.counter;
        // A short segment ends a burst, and a lost retransmission blocks the window.
        header.requests_acknowledgement = segment.payload.len() < payload_size
            || segment.transmit_count > 1
            || (self.base_sequence + index as u32 + 1).is_multiple_of(ACKNOWLEDGEMENT_INTERVAL);
        header.segment =
            Some(SegmentHeader { sequence_offset: index as u8, first_message_offset: segment.first_message_offset });
        (header, &segment.payload)
    }

    /// Records that the last created frame requested an acknowledgement.
    pub fn record_request(&mut self, send_time: MissionTime) {
        if self.request_times.len() == 4 * WINDOW_SIZE as usize {
            self.request_times.pop_front();
        }
        self.request_times.push_back((self.counter, send_time));
    }

    fn has_window_space(&self) -> bool {
        self.window.len() < WINDOW_SIZE as usize
    }

    fn create_segment(
        &mut self,
        payload_size: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<usize> {
        let first_message_offset = self.unsent_bytes.len().min(payload_size) as u16;
        while self.unsent_bytes.len() < payload_size
            && let Some(message) = pull_message()
        {
            if message.len() > MAX_MESSAGE_SIZE {
                tracing::error!(size = message.len(), MAX_MESSAGE_SIZE, "dropped an oversized outbound message");
                break;
            }
            self.unsent_bytes.extend(&message.len().to_le_bytes()[..LENGTH_PREFIX_SIZE]);
            self.unsent_bytes.extend(message);
        }
        if self.unsent_bytes.is_empty() {
            return None;
        }
        let payload = self.unsent_bytes.drain(..payload_size.min(self.unsent_bytes.len())).collect();
        let segment =
            Segment { payload, first_message_offset, transmit_count: 0, last_counter: 0, is_acknowledged: false };
        self.window.push_back(segment);
        Some(self.window.len() - 1)
    }

    fn discard_segments(&mut self, is_finished: impl Fn(&Segment) -> bool) {
        while self.window.front().is_some_and(&is_finished) {
            self.discard_first_segment();
        }
    }

    fn discard_first_segment(&mut self) {
        self.window.pop_front();
        self.base_sequence += 1;
    }
}
