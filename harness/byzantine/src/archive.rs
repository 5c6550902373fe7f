//! Recorded traffic, for replays and forgeries.

use orbital_protocol::MissionTime;
use rand::{Rng, seq::IndexedRandom};

const MAX_RECORD_COUNT: usize = 256;
/// A younger record could still be news to a peer, and replaying it would be relaying.
const MIN_REPLAY_AGE_MS: u64 = 12 * 3_600_000;

/// A bounded random sample of what was recorded.
pub struct Archive<T> {
    records: Vec<(MissionTime, T)>,
    recorded_count: usize,
}

impl<T> Default for Archive<T> {
    fn default() -> Self {
        Self { records: Vec::new(), recorded_count: 0 }
    }
}

impl<T> Archive<T> {
    pub fn record_value(&mut self, random: &mut impl Rng, now: MissionTime, value: T) {
        self.recorded_count += 1;
        if self.records.len() < MAX_RECORD_COUNT {
            self.records.push((now, value));
        } else if let Some(record) = self.records.get_mut(random.next_u32() as usize % self.recorded_count) {
            *record = (now, value);
        }
    }

    pub fn choose_any(&self, random: &mut impl Rng) -> Option<&T> {
        self.records.choose(random).map(|(_, value)| value)
    }

    pub fn choose_old(&self, random: &mut impl Rng, now: MissionTime) -> Option<&T> {
        let (time, value) = self.records.choose(random)?;
        (now.get_ms_since(*time) >= MIN_REPLAY_AGE_MS).then_some(value)
    }
}
