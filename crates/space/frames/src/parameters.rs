//! The managed parameters of a mission's links, on which both ends agree.

use crate::tc::{self, TcChannel};
use crate::tm::{self, TmEncoder, TmFormat};
use crate::{FrameError, MAX_SPACECRAFT_ID};
use orbital_protocol::NodeId;
use orbital_protocol::ccsds::Packet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FrameParameters {
    /// The ledger's own, in both directions.
    pub virtual_channel: u8,
    pub map_id: u8,
    pub apid: u16,
    pub max_tc_frame_bytes: usize,
    pub tm_frame_bytes: usize,
    pub has_error_control: bool,
    /// Leaves room in each TM frame for the spacecraft's COP-1 report.
    pub has_operational_control: bool,
    /// The ledger's share of each direction, in bytes of frames.
    pub uplink_bytes_per_s: u32,
    pub downlink_bytes_per_s: u32,
    /// Pairs of a satellite's number and its spacecraft identifier. Empty: they are equal.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spacecraft_ids: Vec<(NodeId, u16)>,
}

impl Default for FrameParameters {
    fn default() -> Self {
        Self {
            virtual_channel: 6,
            map_id: 0,
            apid: 2000,
            max_tc_frame_bytes: tc::MAX_FRAME_BYTES,
            tm_frame_bytes: 1115,
            has_error_control: true,
            has_operational_control: false,
            uplink_bytes_per_s: 2000,
            downlink_bytes_per_s: 2000,
            spacecraft_ids: Vec::new(),
        }
    }
}

impl FrameParameters {
    pub fn validate_fields(&self) -> Result<(), String> {
        let check_range = |name: &str, value: usize, range: RangeInclusive<usize>| {
            let message = || format!("{name} is {value}, expected {} to {}", range.start(), range.end());
            range.contains(&value).then_some(()).ok_or_else(message)
        };
        check_range("virtual_channel", self.virtual_channel.into(), 0..=tm::MAX_VIRTUAL_CHANNEL.into())?;
        check_range("map_id", self.map_id.into(), 0..=63)?;
        check_range("apid", self.apid.into(), 0..=usize::from(Packet::IDLE_APID) - 1)?;
        check_range("max_tc_frame_bytes", self.max_tc_frame_bytes, 32..=tc::MAX_FRAME_BYTES)?;
        check_range("tm_frame_bytes", self.tm_frame_bytes, tm::FRAME_BYTES_RANGE)?;
        check_range("uplink_bytes_per_s", self.uplink_bytes_per_s as usize, 10..=1_000_000_000)?;
        check_range("downlink_bytes_per_s", self.downlink_bytes_per_s as usize, 10..=1_000_000_000)?;
        let (mut satellites, mut identifiers) = (BTreeSet::new(), BTreeSet::new());
        for &(satellite, identifier) in &self.spacecraft_ids {
            check_range("a spacecraft identifier", identifier.into(), 0..=MAX_SPACECRAFT_ID.into())?;
            if !satellite.is_satellite() {
                return Err(format!("spacecraft_ids lists {satellite}, which is not a satellite's number"));
            }
            if !satellites.insert(satellite) || !identifiers.insert(identifier) {
                return Err(format!("spacecraft_ids repeats satellite {satellite} or identifier {identifier}"));
            }
        }
        Ok(())
    }

    pub fn find_spacecraft_id(&self, satellite: NodeId) -> Option<u16> {
        if self.spacecraft_ids.is_empty() {
            return (satellite.is_satellite() && satellite.0 <= MAX_SPACECRAFT_ID).then_some(satellite.0);
        }
        self.spacecraft_ids.iter().find(|(listed, _)| *listed == satellite).map(|(_, identifier)| *identifier)
    }

    pub fn find_satellite(&self, spacecraft_id: u16) -> Result<NodeId, FrameError> {
        let listed = self.spacecraft_ids.iter().find(|(_, identifier)| *identifier == spacecraft_id);
        Some(listed.map_or(NodeId(spacecraft_id), |(satellite, _)| *satellite))
            .filter(|satellite| self.find_spacecraft_id(*satellite) == Some(spacecraft_id))
            .ok_or(FrameError::UnknownSpacecraft(spacecraft_id))
    }

    pub fn get_tm_format(&self) -> TmFormat {
        TmFormat { frame_bytes: self.tm_frame_bytes, has_error_control: self.has_error_control }
    }

    pub fn create_tm_encoder(&self, spacecraft_id: u16) -> TmEncoder {
        TmEncoder::new(self.get_tm_format(), spacecraft_id, self.virtual_channel, self.has_operational_control)
    }

    pub fn get_tc_channel(&self, spacecraft_id: u16) -> TcChannel {
        let Self { virtual_channel, map_id, max_tc_frame_bytes: max_frame_bytes, has_error_control, .. } = *self;
        TcChannel { spacecraft_id, virtual_channel, map_id, max_frame_bytes, has_error_control }
    }
}
