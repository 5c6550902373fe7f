//! Estimates the share of frames that an uplink loses, from the repetitions that gateways report.

use super::LinkReports;
use orbital_protocol::{FrameLoss, NodeId};
use std::collections::BTreeMap;

/// The assumed loss of a fleet that has sent nothing.
const DEFAULT_LOSS: f64 = 0.02;
/// The estimate of the whole fleet, and then of a station, counts as this many frames of the next narrower one.
const PRIOR_FRAME_COUNT: f64 = 16.0;
/// The standard deviation is at least that of this loss, so that few frames without a loss prove little.
const MIN_UNCERTAIN_LOSS: f64 = 0.1;

/// The frames of each uplink, by station and satellite.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct UplinkLosses {
    links: BTreeMap<(NodeId, NodeId), FrameCounts>,
    stations: BTreeMap<NodeId, FrameCounts>,
    fleet: FrameCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct FrameCounts {
    sent: f64,
    repeated: f64,
}

impl FrameCounts {
    fn add_frames(&mut self, loss: FrameLoss) {
        self.sent += f64::from(loss.sent_count);
        self.repeated += f64::from(loss.repeated_count.min(loss.sent_count));
    }

    fn estimate_loss(self, prior_loss: f64) -> f64 {
        (self.repeated + PRIOR_FRAME_COUNT * prior_loss) / (self.sent + PRIOR_FRAME_COUNT)
    }
}

impl UplinkLosses {
    pub(crate) fn from_reports(reports: &LinkReports) -> Self {
        let mut losses = Self::default();
        for (&center, report) in reports {
            for (&satellite, &loss) in report.iter().flat_map(|report| &report.uplink_losses) {
                losses.links.entry((center, satellite)).or_default().add_frames(loss);
                losses.stations.entry(center).or_default().add_frames(loss);
                losses.fleet.add_frames(loss);
            }
        }
        losses
    }

    /// Returns the loss that is `deviation_count` standard deviations above its estimate.
    pub(crate) fn estimate_loss(&self, center: NodeId, satellite: NodeId, deviation_count: f64) -> f64 {
        let link = self.links.get(&(center, satellite)).copied().unwrap_or_default();
        let station = self.stations.get(&center).copied().unwrap_or_default();
        let loss = link.estimate_loss(station.estimate_loss(self.fleet.estimate_loss(DEFAULT_LOSS)));
        let uncertain_loss = loss.clamp(MIN_UNCERTAIN_LOSS, 0.5);
        let sample_count = 1.0 + link.sent + self.fleet.sent.min(PRIOR_FRAME_COUNT);
        let deviation = (uncertain_loss * (1.0 - uncertain_loss) / sample_count).sqrt();
        (loss + deviation_count * deviation).clamp(0.0, 1.0)
    }
}
