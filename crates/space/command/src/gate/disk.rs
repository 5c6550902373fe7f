//! Tells a current disk from an old copy, by a monotonic counter on another medium.
//!
//! A state with changed records is written with the counter's next value. Then the counter is incremented, and only
//! then does the change take effect. A disk that is one ahead of the counter is therefore current, and so is the disk
//! before it. Such a write could return later, when another state has its value. Each boot therefore spends one value on
//! a first write that has no effects, and writes its state again with a value that no other has.
//! See `journal/gate-counter.md`.

use super::{Gate, GateState};
use orbital_protocol::MissionTime;

/// A gate writes its time this often, so that the next boot can tell whether its clock is plausible.
const TIME_WRITE_INTERVAL_MS: u64 = 600_000;

/// A state to make durable.
#[derive(Debug, Clone)]
pub struct GateWrite {
    pub state: GateState,
    /// The monotonic counter must be incremented once `state` is durable.
    pub is_counter_increment_due: bool,
}

/// What a boot knows about the disk that it found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskStatus {
    /// The records hold every start and every cancellation after `complete_after`.
    Current { complete_after: MissionTime },
    /// The counter differs, or is unreadable or absent. Anything before this boot may be missing.
    Old,
}

impl DiskStatus {
    pub fn from_state(state: &GateState, counter: Option<u64>) -> Self {
        match (state.counter, counter) {
            (Some(written), Some(counter)) if matches!(written.checked_sub(counter), Some(0 | 1)) => {
                Self::Current { complete_after: state.complete_after }
            }
            _ => Self::Old,
        }
    }
}

impl Gate {
    /// Reports whether the satellite rejoins because a lost vote, and not the counter, has shown that its disk is old.
    /// Meanwhile the gate accepts nothing, and writes states that the next start finds old.
    pub fn set_unmarked_rejoin(&mut self, has_unmarked_rejoin: bool) {
        self.has_unmarked_rejoin = has_unmarked_rejoin;
    }

    /// Returns the state if a write is due, or if `is_forced`.
    pub fn take_write(&mut self, is_forced: bool) -> Option<GateWrite> {
        // A disk from before a known clock error must count as old, like one from before a record.
        let has_clock_error = self.clock.get_max_stored_time().is_some_and(|time| time < self.state.written_at);
        let needs_next_value = std::mem::take(&mut self.has_changed_records) || has_clock_error;
        let has_become_current = self.state.counter != self.get_stored_counter();
        let is_due = needs_next_value || has_become_current || self.clock.get_time() >= self.get_write_deadline();
        (is_due || is_forced).then(|| self.create_write(needs_next_value))
    }

    pub(super) fn create_write(&mut self, needs_next_value: bool) -> GateWrite {
        self.counter = self.counter.map(|counter| counter + u64::from(needs_next_value));
        let completeness_time = self.get_completeness_time();
        self.state.counter = self.get_stored_counter();
        self.state.complete_after = completeness_time.unwrap_or(self.state.complete_after);
        self.state.written_at = match self.clock.get_max_stored_time() {
            Some(max_time) => max_time.min(self.state.written_at),
            None => self.clock.get_undisputed_time().unwrap_or(self.state.written_at),
        };
        GateWrite { state: self.state.clone(), is_counter_increment_due: needs_next_value && self.counter.is_some() }
    }

    /// Returns the value for [`GateState::counter`]. An old disk stays old until the time of this boot is known.
    fn get_stored_counter(&self) -> Option<u64> {
        if self.has_unmarked_rejoin { None } else { self.get_completeness_time().and(self.counter) }
    }

    /// Returns the gate's time at which the stored time is outdated.
    pub(super) fn get_write_deadline(&self) -> MissionTime {
        if let Some(max_time) = self.clock.get_max_stored_time() {
            return if self.state.written_at > max_time { self.clock.get_time() } else { MissionTime::MAX };
        }
        match self.clock.get_undisputed_time() {
            None => MissionTime::MAX,
            Some(time) if time < self.state.written_at => time,
            Some(_) => self.state.written_at.add_ms(TIME_WRITE_INTERVAL_MS),
        }
    }

    /// Returns the time after which no start or cancellation can be missing from the records, once that is known.
    pub(super) fn get_completeness_time(&self) -> Option<MissionTime> {
        let boot_time = self.clock.has_peer_time().then(|| self.clock.get_latest_boot_time());
        match self.disk_status {
            // The stored time may come from a clock that was ahead.
            DiskStatus::Current { complete_after } => Some(complete_after.min(boot_time.unwrap_or(MissionTime::MAX))),
            DiskStatus::Old => boot_time,
        }
    }

    /// Returns whether an earlier boot could have run a command at `time` without leaving a record on this disk.
    pub(super) fn may_lack_records_at(&self, time: MissionTime) -> bool {
        self.get_completeness_time().is_none_or(|complete_after| time <= complete_after)
    }
}
