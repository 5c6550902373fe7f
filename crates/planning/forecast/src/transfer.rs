//! The time that an image takes over a target's uplinks, and that a vote takes within a pass.

use crate::ForecastInput;
use orbital_contact_plan::Contact;
use orbital_protocol::MissionTime;

/// The link's frames last at most a second, within these sizes.
const FRAME_SIZES: [f64; 2] = [222.0, 1024.0];
/// The bytes of a frame that carry no chunk.
const FRAME_OVERHEAD_BYTES: f64 = 110.0;
/// The median of the root traffic and the commands that precede an image in a pass. It grows with a small fleet.
const PRIOR_BYTES_PER_SATELLITE: f64 = 2000.0;
const MAX_PRIOR_BYTES: f64 = 24_000.0;
/// The standard deviation of the logarithm of those bytes.
const PRIOR_BYTES_DEVIATION: f64 = 0.6;
/// They take at most this share of a pass, because what one pass has carried the next need not.
const MAX_PRIOR_SHARE: f64 = 0.9;
/// An estimate of the median bytes in one direction of a pass until the gateway holds the satellite's vote.
const VOTE_EXCHANGE_BYTES: f64 = 2000.0;

/// Returns when `contact` has carried its part of the exchange of a block and a vote, at the latest just before its end.
pub(crate) fn compute_vote_time(contact: &Contact, deviation_count: f64) -> MissionTime {
    let exchange_bytes = VOTE_EXCHANGE_BYTES * (PRIOR_BYTES_DEVIATION * deviation_count).exp();
    let delay_ms = (1000.0 * exchange_bytes / f64::from(contact.bytes_per_s)) as u64;
    contact.start.add_ms(delay_ms.min(contact.end.get_ms_since(contact.start).saturating_sub(1)))
}

/// The part of an uplink that carries chunks.
pub(crate) struct UplinkCapacity {
    start: MissionTime,
    end: MissionTime,
    bytes_per_ms: f64,
}

impl UplinkCapacity {
    /// The frame loss and the prior traffic are `deviation_count` standard deviations above their estimates.
    pub fn new(input: &ForecastInput<'_>, contact: &Contact, deviation_count: f64) -> Self {
        let loss = input.health.uplink_losses.estimate_loss(contact.sender, contact.receiver, deviation_count);
        let bytes_per_s = f64::from(contact.bytes_per_s);
        let payload_share = 1.0 - FRAME_OVERHEAD_BYTES / bytes_per_s.clamp(FRAME_SIZES[0], FRAME_SIZES[1]);
        let bytes_per_ms = payload_share * (1.0 - loss) * bytes_per_s / 1000.0;
        let satellite_count = input.registry.committee.members.len() as f64;
        let prior_bytes = (PRIOR_BYTES_PER_SATELLITE * satellite_count).min(MAX_PRIOR_BYTES)
            * (PRIOR_BYTES_DEVIATION * deviation_count).exp();
        let max_delay_ms = MAX_PRIOR_SHARE * contact.end.get_ms_since(contact.start) as f64;
        let start = contact.start.add_ms((prior_bytes / bytes_per_ms).min(max_delay_ms) as u64);
        Self { start, end: contact.end, bytes_per_ms }
    }
}

/// Chunks are accepted only in order, so passes that overlap do not add up.
pub(crate) fn compute_transfer_end(
    uplinks: impl Iterator<Item = UplinkCapacity>,
    mut time: MissionTime,
    size: u32,
) -> Option<MissionTime> {
    let mut remaining_bytes = f64::from(size);
    if size == 0 {
        return Some(time);
    }
    for UplinkCapacity { start, end, bytes_per_ms } in uplinks {
        let start = time.max(start);
        let capacity_bytes = end.get_ms_since(start) as f64 * bytes_per_ms;
        if capacity_bytes >= remaining_bytes {
            return Some(start.add_ms((remaining_bytes / bytes_per_ms) as u64));
        }
        remaining_bytes -= capacity_bytes;
        time = time.max(end);
    }
    None
}
