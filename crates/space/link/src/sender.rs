//! The sending half of a stream: segmentation, the window and loss detection.

use crate::frame::{Acknowledgement, Content, Header, RepairHeader, SegmentData, SegmentHeader, StreamId};
use crate::repair::{MAX_GROUP_SEGMENT_COUNT, encode_group};
use crate::{LENGTH_PREFIX_SIZE, MAX_MESSAGE_SIZE, WINDOW_SIZE};
use orbital_protocol::MissionTime;
use std::collections::VecDeque;
use std::ops::Range;

/// Without acknowledgements, idle link time repeats each segment up to this count.
const MAX_COPY_COUNT: usize = 5;
/// It does so only until the stream has sent this many bytes without acknowledgements.
const MAX_REPETITION_BYTES: usize = 96 * 1024;
/// Within a burst, every segment whose sequence number is a multiple of this requests an acknowledgement.
const ACKNOWLEDGEMENT_INTERVAL: u32 = 16;

struct Segment {
    data: SegmentData,
    transmit_count: u32,
    /// The copies sent in a one-way session.
    copy_count: usize,
    /// The counter of the last frame that carried this segment.
    last_counter: u32,
    is_acknowledged: bool,
}

/// The content of the next frame.
pub(crate) enum Selection {
    Segment { window_index: usize },
    Repair { header: RepairHeader, symbol: Vec<u8> },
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
    /// The sequence number of the first segment that is in no encoded group.
    group_start_sequence: u32,
    /// The repair symbols of the last group that have not been sent.
    repair_queue: VecDeque<Selection>,
    one_way_byte_count: usize,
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
            group_start_sequence: 0,
            repair_queue: VecDeque::new(),
            one_way_byte_count: 0,
        }
    }

    pub fn has_unacknowledged_segments(&self) -> bool {
        !self.window.is_empty()
    }

    pub fn is_transmitted(&self, window_index: usize) -> bool {
        self.window[window_index].transmit_count > 0
    }

    /// Returns whether the stream must be replaced because its frame counter is close to overflow.
    pub fn is_exhausted(&self) -> bool {
        self.counter >= u32::MAX / 2
    }

    /// Returns whether the repair symbols of every segment have been sent.
    pub fn is_group_finished(&self) -> bool {
        self.repair_queue.is_empty() && self.get_group_indexes().is_empty()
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

    /// Returns the next segment to send in a two-way session: a lost one, or else a new one.
    ///
    /// The link does not reorder, so a segment is lost exactly if a later frame was acknowledged without it.
    pub fn select_segment(
        &mut self,
        payload_size: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<Selection> {
        (self.window.iter())
            .position(|segment| !segment.is_acknowledged && segment.last_counter <= self.acknowledged_counter)
            .or_else(|| self.has_window_space().then(|| self.create_segment(payload_size, pull_message))?)
            .map(|window_index| Selection::Segment { window_index })
    }

    /// Returns what to send next in a one-way session: a group of segments, then its repair symbols. Each is selected
    /// `min_copy_count` times in a row. A group ends early if there is no message.
    pub fn select_redundant_content(
        &mut self,
        payload_size: usize,
        min_copy_count: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<Selection> {
        let mut window_index = None;
        if self.repair_queue.is_empty() {
            window_index = self.extend_group(payload_size, min_copy_count, pull_message);
            if window_index.is_none() {
                self.finish_group(min_copy_count);
            }
        }
        if let Some(repair) = self.repair_queue.pop_front() {
            return Some(repair);
        }
        let Some(window_index) = window_index.or_else(|| self.find_repeatable_segment()) else {
            // The next frame then tells the receiver not to wait for missing segments.
            self.discard_segments(|_| true);
            return None;
        };
        self.window[window_index].copy_count += 1;
        self.one_way_byte_count += self.window[window_index].data.payload.len();
        Some(Selection::Segment { window_index })
    }

    /// Returns the header and payload of the next frame, without the acknowledgement of the opposite stream.
    pub fn create_frame<'a>(&'a mut self, selection: Option<&'a Selection>, payload_size: usize) -> (Header, &'a [u8]) {
        self.counter += 1;
        let mut header = Header {
            stream: self.stream,
            counter: self.counter,
            base_sequence: self.base_sequence,
            requests_acknowledgement: false,
            acknowledgement: None,
            content: Content::Empty,
        };
        let index = match selection {
            None => return (header, &[]),
            Some(Selection::Repair { header: repair, symbol }) => {
                return (Header { content: Content::Repair(*repair), ..header }, symbol);
            }
            Some(Selection::Segment { window_index }) => *window_index,
        };
        let segment = &mut self.window[index];
        segment.transmit_count += 1;
        segment.last_counter = self.counter;
        // A short segment ends a burst, and a lost retransmission blocks the window.
        header.requests_acknowledgement = segment.data.payload.len() < payload_size
            || segment.transmit_count > 1
            || (self.base_sequence + index as u32 + 1).is_multiple_of(ACKNOWLEDGEMENT_INTERVAL);
        let first_message_offset = segment.data.first_message_offset;
        header.content = Content::Segment(SegmentHeader { sequence_offset: index as u8, first_message_offset });
        (header, &segment.data.payload)
    }

    /// Records that the last created frame requested an acknowledgement.
    pub fn record_request(&mut self, send_time: MissionTime) {
        if self.request_times.len() == 4 * WINDOW_SIZE as usize {
            self.request_times.pop_front();
        }
        self.request_times.push_back((self.counter, send_time));
    }

    /// Returns the window indexes of the current group's segments.
    fn get_group_indexes(&self) -> Range<usize> {
        let start = self.group_start_sequence.saturating_sub(self.base_sequence) as usize;
        start..self.window.len().min(start + MAX_GROUP_SEGMENT_COUNT)
    }

    /// Returns the window index of the current group's next segment, or `None` if the group is complete.
    fn extend_group(
        &mut self,
        payload_size: usize,
        min_copy_count: usize,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<usize> {
        let unsent_index = self.get_group_indexes().find(|index| self.window[*index].copy_count < min_copy_count);
        if unsent_index.is_some() || self.get_group_indexes().len() == MAX_GROUP_SEGMENT_COUNT {
            return unsent_index;
        }
        if !self.has_window_space() {
            self.discard_first_segment();
        }
        self.create_segment(payload_size, pull_message)
    }

    fn finish_group(&mut self, copy_count: usize) {
        let indexes = self.get_group_indexes();
        if indexes.is_empty() {
            return;
        }
        self.group_start_sequence = self.base_sequence + indexes.end as u32;
        let sequence_offset = indexes.start as u8;
        let segment_count = indexes.len() as u8;
        for (symbol_index, symbol) in (0..).zip(encode_group(self.window.range(indexes).map(|segment| &segment.data))) {
            let header = RepairHeader { sequence_offset, segment_count, symbol_index };
            let copies = std::iter::repeat_n(symbol, copy_count);
            self.repair_queue.extend(copies.map(|symbol| Selection::Repair { header, symbol }));
        }
    }

    fn find_repeatable_segment(&self) -> Option<usize> {
        let (index, segment) = self.window.iter().enumerate().min_by_key(|(_, segment)| segment.copy_count)?;
        (segment.copy_count < MAX_COPY_COUNT && self.one_way_byte_count < MAX_REPETITION_BYTES).then_some(index)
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
        let data = SegmentData { payload, first_message_offset };
        let segment = Segment { data, transmit_count: 0, copy_count: 0, last_counter: 0, is_acknowledged: false };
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
