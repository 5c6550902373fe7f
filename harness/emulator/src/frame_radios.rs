//! Radios of the ground links that take and give bare CCSDS transfer frames, and report no carrier.

use crate::Channel;
use orbital_frames::FrameParameters;
use orbital_frames::tc::TcFrame;
use orbital_frames::tm::{MAX_VIRTUAL_CHANNEL, TmEncoder};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

/// A spacecraft fills its downlink with its own frames. One in this interval stands for them, and takes no capacity.
const IDLE_FRAME_INTERVAL_MS: u64 = 5_000;

pub(crate) struct FrameRadios {
    parameters: FrameParameters,
    /// By satellite and center: the downlinks that are up, and when the next idle frame is due.
    downlinks: BTreeMap<(NodeId, NodeId), (TmEncoder, MissionTime)>,
}

pub(crate) fn is_ground_link(node: NodeId, peer: NodeId) -> bool {
    node.is_center() || peer.is_center()
}

impl FrameRadios {
    pub fn new(parameters: FrameParameters) -> Self {
        Self { parameters, downlinks: BTreeMap::new() }
    }

    pub fn handle_carrier(&mut self, now: MissionTime, node: NodeId, peer: NodeId, is_up: bool) {
        self.downlinks.remove(&(node, peer));
        if let Some(identifier) = self.parameters.find_spacecraft_id(node).filter(|_| is_up && peer.is_center()) {
            let virtual_channel = (self.parameters.virtual_channel + 1) & MAX_VIRTUAL_CHANNEL;
            let encoder = FrameParameters { virtual_channel, ..self.parameters.clone() }.create_tm_encoder(identifier);
            self.downlinks.insert((node, peer), (encoder, now));
        }
    }

    /// A TC frame goes to the spacecraft that it names, and a TM frame to every center in view.
    pub fn send_frame(&self, channel: &mut Channel, now: MissionTime, sender: NodeId, frame: &[u8]) {
        let receivers = if sender.is_center() {
            let frame = TcFrame::parse_frame(frame, self.parameters.has_error_control);
            Vec::from_iter(frame.and_then(|frame| self.parameters.find_satellite(frame.spacecraft_id)))
        } else {
            channel.get_carriers(sender).iter().map(|carrier| carrier.peer).filter(|peer| peer.is_center()).collect()
        };
        receivers.into_iter().for_each(|receiver| channel.send_datagram(now, sender, receiver, frame.to_vec()));
    }

    /// Returns each idle frame that is due, with its center.
    pub fn poll_idle_frames(&mut self, now: MissionTime) -> Vec<(NodeId, Vec<u8>)> {
        let due_downlinks = self.downlinks.iter_mut().filter(|(_, (_, time))| *time <= now);
        Vec::from_iter(due_downlinks.map(|(&(_, center), (encoder, time))| {
            *time = now.add_ms(IDLE_FRAME_INTERVAL_MS);
            (center, encoder.encode_idle_frame())
        }))
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.downlinks.values().map(|(_, time)| *time).min()
    }
}
