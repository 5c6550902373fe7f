//! The state kept for one peer: keys, both streams, and the session that joins them.

use crate::cipher::{EncryptedFrame, FrameKey, FrameNumbers};
use crate::frame::{FrameError, Header, InstanceId, MAX_OVERHEAD, StreamId, decode_frame};
use crate::pacer::Pacer;
use crate::receiver::Receiver;
use crate::round_trip::RoundTripEstimator;
use crate::sender::{Selection, Sender};
use crate::{Event, MAX_FRAME_SIZE};
use orbital_protocol::{FrameLoss, MissionTime, NodeId, X25519PublicKey};
use std::collections::VecDeque;

/// On a slow link a frame takes at most a second, down to this size.
const MIN_FRAME_SIZE: usize = MAX_OVERHEAD + 120;
/// Consecutive probe timeouts after which frames carry this node's public key, in case the peer does not know it.
const ANNOUNCEMENT_TIMEOUT_COUNT: u32 = 2;
/// Every probe does so then, and of this many frames with a segment, one per key.
const ANNOUNCEMENT_INTERVAL: usize = 16;
/// Consecutive probe timeouts after which a peer that has not answered on this stream is taken to be unable to.
const HANDSHAKE_TIMEOUT_COUNT: u32 = 5;
/// Consecutive probe timeouts after which a two-way session becomes one-way.
const SILENCE_TIMEOUT_COUNT: u32 = 8;
/// Receive buffers are flushed this long after the peer's last frame, if the transmitter is down.
const RECEIVE_EXPIRY_MS: u64 = 60_000;

pub(crate) struct KeyPair {
    pub own_key: X25519PublicKey,
    pub outbound: FrameKey,
    pub inbound: FrameKey,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Only probes are sent. No session is open.
    Handshake,
    TwoWay,
    OneWay,
}

/// Exists while the carrier toward the peer is up.
struct Transmitter {
    pacer: Pacer,
    sender: Sender,
    mode: Mode,
    /// The index of the key that authenticated the peer's last frame in this pass, unless the peer has fallen silent.
    key_index: Option<usize>,
    is_probe_due: bool,
    is_acknowledgement_due: bool,
    /// The peer has answered in a one-way session, which ends after the repair symbols of its last group.
    is_restart_due: bool,
    /// Consecutive probe timeouts.
    timeout_count: u32,
    /// The time of the first of them.
    first_timeout_time: MissionTime,
    /// When the last frame that needs an answer left.
    probe_timer_start: Option<MissionTime>,
    /// When this stream first acknowledged the peer's current one. The peer's two-way session opens after that.
    first_answer_time: Option<MissionTime>,
}

pub(crate) struct PeerLink {
    id: NodeId,
    keys: Vec<KeyPair>,
    /// The most recent outbound stream.
    stream: StreamId,
    transmitter: Option<Transmitter>,
    /// Outlives the pass, so that its frames stay recognizable as replays.
    receiver: Option<Receiver>,
    last_receive_time: MissionTime,
    round_trip: RoundTripEstimator,
    pub frame_loss: FrameLoss,
}

impl Transmitter {
    fn new(pacer: Pacer, stream: StreamId, key_index: Option<usize>) -> Self {
        Self {
            pacer,
            sender: Sender::new(stream),
            mode: Mode::Handshake,
            key_index,
            is_probe_due: true,
            is_acknowledgement_due: false,
            is_restart_due: false,
            timeout_count: 0,
            first_timeout_time: MissionTime::ZERO,
            probe_timer_start: None,
            first_answer_time: None,
        }
    }

    fn is_stream_finished(&self) -> bool {
        self.sender.is_exhausted() || (self.is_restart_due && self.sender.is_group_finished())
    }

    /// Closes the open session, if any, and opens the one of `mode`.
    fn enter_mode(&mut self, mode: Mode, peer: NodeId, events: &mut VecDeque<Event>) {
        if self.mode != Mode::Handshake {
            events.push_back(Event::SessionClosed { peer });
        }
        self.mode = mode;
        if mode != Mode::Handshake {
            events.push_back(Event::SessionOpened { peer, is_two_way: mode == Mode::TwoWay });
        }
    }
}

impl PeerLink {
    pub fn new(id: NodeId, instance: InstanceId) -> Self {
        Self {
            id,
            keys: Vec::new(),
            stream: StreamId { instance, number: 0 },
            transmitter: None,
            receiver: None,
            last_receive_time: MissionTime(0),
            round_trip: RoundTripEstimator::default(),
            frame_loss: FrameLoss::default(),
        }
    }

    pub fn set_keys(&mut self, keys: Vec<KeyPair>, events: &mut VecDeque<Event>) {
        self.keys = keys;
        if let Some(transmitter) = &mut self.transmitter {
            // The peer goes on with the replaced key until it gets a frame under the new one.
            transmitter.key_index = None;
            transmitter.is_probe_due = true;
            if self.keys.is_empty() {
                self.restart_stream(events);
            }
        }
    }

    pub fn has_carrier(&self) -> bool {
        self.transmitter.is_some()
    }

    /// Returns whether the peer needs timers or polling.
    pub fn is_active(&self) -> bool {
        self.has_carrier() || self.get_expiry_deadline().is_some()
    }

    pub fn handle_carrier(&mut self, bytes_per_s: Option<u32>, events: &mut VecDeque<Event>) {
        match (&mut self.transmitter, bytes_per_s.filter(|&rate| rate > 0)) {
            (Some(transmitter), Some(rate)) => transmitter.pacer.bytes_per_s = rate,
            (None, Some(rate)) => {
                self.round_trip.start_pass();
                self.start_stream(Pacer::new(rate), None);
            }
            (_, None) => drop(self.stop_stream(events)),
        }
    }

    pub fn handle_datagram(
        &mut self,
        now: MissionTime,
        datagram: &[u8],
        events: &mut VecDeque<Event>,
    ) -> Result<(), FrameError> {
        if self.keys.is_empty() {
            return Err(FrameError::UnknownPeer);
        }
        let frame = EncryptedFrame::parse(datagram)?;
        let (key_index, plaintext) = (self.keys.iter().enumerate())
            .find_map(|(index, key)| Some((index, key.inbound.decrypt_frame(&frame)?)))
            .ok_or(FrameError::InvalidTag)?;
        let (header, payload) = decode_frame(&plaintext)?;
        // A frame that acknowledges the current outbound stream was created after that stream began.
        let is_fresh = self.has_carrier() && header.acknowledgement.is_some_and(|ack| ack.stream == self.stream);
        if let Err(error) = self.check_replay(&header, is_fresh) {
            // The frame may come from a restarted peer or from its other endpoint, which needs a frame that it can acknowledge.
            if let (Some(transmitter), Some(receiver)) = (&mut self.transmitter, &self.receiver)
                && receiver.stream.instance != header.stream.instance
            {
                transmitter.is_probe_due = true;
                transmitter.key_index = Some(key_index);
            }
            return Err(error);
        }
        self.last_receive_time = now;
        let previous_stream = self.receiver.as_ref().map(|receiver| receiver.stream);
        if previous_stream != Some(header.stream) {
            self.flush_receiver(events);
            self.receiver = None;
            self.transmitter.iter_mut().for_each(|transmitter| transmitter.first_answer_time = None);
        }
        self.update_session(now, &header, previous_stream, events);

        let receiver = self.receiver.get_or_insert_with(|| Receiver::new(header.stream));
        let has_counter_gap = header.counter > receiver.counter + 1;
        let messages = receiver.handle_frame(&header, payload);
        if let Some(transmitter) = &mut self.transmitter {
            transmitter.key_index = Some(key_index);
            transmitter.is_acknowledgement_due |=
                header.requests_acknowledgement || (has_counter_gap && receiver.has_missing_segments());
        }
        let is_fresh = is_fresh && self.get_mode() == Some(Mode::TwoWay);
        let start_time = self.transmitter.as_ref().and_then(|transmitter| transmitter.first_answer_time);
        let max_delay_ms = start_time.map_or(0, |start_time| now.get_ms_since(start_time));
        events.extend(messages.into_iter().map(|bytes| Event::Message {
            peer: self.id,
            bytes,
            is_fresh,
            max_delay_ms,
        }));
        Ok(())
    }

    /// A session becomes one-way only once its probes have timed out for at least `min_silence_ms`.
    pub fn handle_timeout(&mut self, now: MissionTime, min_silence_ms: u64, events: &mut VecDeque<Event>) {
        if self.get_expiry_deadline().is_some_and(|deadline| deadline <= now) {
            self.flush_receiver(events);
        }
        if self.get_probe_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(transmitter) = &mut self.transmitter
        {
            transmitter.probe_timer_start = None;
            transmitter.is_probe_due = true;
            if transmitter.timeout_count == 0 {
                transmitter.first_timeout_time = now;
            }
            transmitter.timeout_count = transmitter.timeout_count.saturating_add(1);
            // The peer may have learned in this pass that the key in use is replaced.
            if transmitter.timeout_count >= ANNOUNCEMENT_TIMEOUT_COUNT {
                transmitter.key_index = None;
            }
            if matches!(
                (transmitter.mode, transmitter.timeout_count),
                (Mode::Handshake, HANDSHAKE_TIMEOUT_COUNT..) | (Mode::TwoWay, SILENCE_TIMEOUT_COUNT..)
            ) && now.get_ms_since(transmitter.first_timeout_time) >= min_silence_ms
            {
                tracing::debug!(peer = %self.id, %now, "the peer does not answer; sending without acknowledgements");
                transmitter.enter_mode(Mode::OneWay, self.id, events);
            }
        }
        if self.transmitter.as_ref().is_some_and(Transmitter::is_stream_finished) {
            self.restart_stream(events);
        }
    }

    pub fn poll_transmit(
        &mut self,
        now: MissionTime,
        frame_numbers: &mut FrameNumbers,
        pull_message: &mut dyn FnMut() -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let transmitter = self.transmitter.as_mut()?;
        if self.keys.is_empty() {
            transmitter.pacer.record_idle();
            return None;
        }
        if !transmitter.pacer.poll_ready(now) {
            return None;
        }
        let payload_size =
            (transmitter.pacer.bytes_per_s as usize).clamp(MIN_FRAME_SIZE, MAX_FRAME_SIZE) - MAX_OVERHEAD;
        let selection = match transmitter.mode {
            Mode::Handshake => None,
            Mode::TwoWay => transmitter.sender.select_segment(payload_size, pull_message),
            Mode::OneWay => {
                let key_count = if transmitter.key_index.is_some() { 1 } else { self.keys.len() };
                transmitter.sender.select_redundant_content(payload_size, key_count, &mut || {
                    if transmitter.is_restart_due { None } else { pull_message() }
                })
            }
        };
        if selection.is_none() && !transmitter.is_probe_due && !transmitter.is_acknowledgement_due {
            transmitter.pacer.record_idle();
            return None;
        }

        if let (Mode::TwoWay, Some(Selection::Segment { window_index })) = (transmitter.mode, &selection) {
            self.frame_loss.record_frame(transmitter.sender.is_transmitted(*window_index));
        }
        let (mut header, payload) = transmitter.sender.create_frame(selection.as_ref(), payload_size);
        header.requests_acknowledgement |= transmitter.is_probe_due || transmitter.mode != Mode::TwoWay;
        if !matches!(selection, Some(Selection::Repair { .. })) {
            header.acknowledgement = self.receiver.as_ref().map(Receiver::create_acknowledgement);
        }
        // Until the peer has shown which key it knows, consecutive frames try each of them.
        let key_index = transmitter.key_index.unwrap_or((header.counter as usize - 1) % self.keys.len());
        let KeyPair { own_key, outbound, .. } = &self.keys[key_index];
        let is_announcement_due = transmitter.timeout_count >= ANNOUNCEMENT_TIMEOUT_COUNT
            && (selection.is_none() || header.counter as usize % ANNOUNCEMENT_INTERVAL < self.keys.len());
        let sender_key = is_announcement_due.then_some(own_key);
        let datagram = outbound.encrypt_frame(frame_numbers, sender_key, &header, payload);

        transmitter.first_answer_time.get_or_insert(now);
        let send_time = transmitter.pacer.record_frame(now, datagram.len());
        if header.requests_acknowledgement {
            transmitter.sender.record_request(send_time);
        }
        if selection.is_some() || transmitter.is_probe_due {
            transmitter.probe_timer_start = Some(send_time);
        }
        transmitter.is_probe_due = false;
        transmitter.is_acknowledgement_due = false;
        Some(datagram)
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        let pacer_deadline = self.transmitter.as_ref().and_then(|transmitter| transmitter.pacer.get_deadline());
        [pacer_deadline, self.get_probe_deadline(), self.get_expiry_deadline()].into_iter().flatten().min()
    }

    /// Delivers the messages behind segments that will not arrive any more.
    fn flush_receiver(&mut self, events: &mut VecDeque<Event>) {
        let messages = self.receiver.iter_mut().flat_map(Receiver::flush_messages);
        events.extend(messages.map(|bytes| Event::Message { peer: self.id, bytes, is_fresh: false, max_delay_ms: 0 }));
    }

    fn get_mode(&self) -> Option<Mode> {
        self.transmitter.as_ref().map(|transmitter| transmitter.mode)
    }

    fn get_probe_deadline(&self) -> Option<MissionTime> {
        let transmitter = self.transmitter.as_ref()?;
        let needs_answer = transmitter.mode != Mode::TwoWay
            || transmitter.key_index.is_none()
            || transmitter.sender.has_unacknowledged_segments();
        if !needs_answer {
            return None;
        }
        let start = transmitter.probe_timer_start?;
        Some(start.add_ms(self.round_trip.get_timeout_ms(transmitter.timeout_count)))
    }

    fn get_expiry_deadline(&self) -> Option<MissionTime> {
        (!self.has_carrier() && self.receiver.as_ref()?.has_buffered_bytes())
            .then(|| self.last_receive_time.add_ms(RECEIVE_EXPIRY_MS))
    }

    fn check_replay(&self, header: &Header, is_fresh: bool) -> Result<(), FrameError> {
        let is_new = self.receiver.as_ref().is_none_or(|receiver| {
            if header.stream == receiver.stream {
                header.counter > receiver.counter
            } else if header.stream.instance == receiver.stream.instance {
                header.stream.number.wrapping_sub(receiver.stream.number).cast_signed() > 0
                    || (is_fresh && self.get_mode() != Some(Mode::TwoWay))
            } else {
                // Instances have no order. Only a fresh frame may end a session with one that is known to be live.
                is_fresh || self.get_mode() != Some(Mode::TwoWay)
            }
        });
        if is_new { Ok(()) } else { Err(FrameError::Replayed) }
    }

    /// Applies the frame's acknowledgement, and reopens the session if either side has lost its state.
    ///
    /// Whenever one side opens a two-way session, the other does too: each new stream reopens the session at its
    /// receiver.
    fn update_session(
        &mut self,
        now: MissionTime,
        header: &Header,
        previous_stream: Option<StreamId>,
        events: &mut VecDeque<Event>,
    ) {
        let Some(transmitter) = &mut self.transmitter else { return };
        let acknowledgement = header.acknowledgement.filter(|ack| transmitter.sender.is_new_acknowledgement(ack));
        if let Some(acknowledgement) = &acknowledgement {
            transmitter.timeout_count = 0;
            if let Some(send_time) = transmitter.sender.handle_acknowledgement(acknowledgement) {
                self.round_trip.record_sample(now.0.saturating_sub(send_time.0));
            }
        }
        let has_restarted = previous_stream.is_some_and(|stream| stream.instance != header.stream.instance);
        match transmitter.mode {
            Mode::Handshake if acknowledgement.is_some() => transmitter.enter_mode(Mode::TwoWay, self.id, events),
            Mode::OneWay if acknowledgement.is_some() => match transmitter.sender.is_group_finished() {
                true => self.restart_stream(events),
                false => transmitter.is_restart_due = true,
            },
            Mode::TwoWay if has_restarted => self.restart_stream(events),
            Mode::TwoWay if previous_stream != Some(header.stream) => {
                transmitter.enter_mode(Mode::TwoWay, self.id, events);
            }
            _ => {}
        }
    }

    fn start_stream(&mut self, pacer: Pacer, key_index: Option<usize>) {
        self.stream.number = self.stream.number.wrapping_add(1);
        self.transmitter = Some(Transmitter::new(pacer, self.stream, key_index));
    }

    fn stop_stream(&mut self, events: &mut VecDeque<Event>) -> Option<Transmitter> {
        let mut transmitter = self.transmitter.take()?;
        transmitter.enter_mode(Mode::Handshake, self.id, events);
        Some(transmitter)
    }

    pub fn restart_stream(&mut self, events: &mut VecDeque<Event>) {
        if let Some(transmitter) = self.stop_stream(events) {
            self.start_stream(transmitter.pacer, transmitter.key_index);
        }
    }
}
