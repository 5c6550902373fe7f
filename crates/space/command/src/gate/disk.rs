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
/// Inverted in [`GateState::counter`] during an [`UnmarkedRejoin`]. An earlier release finds such a disk old.
const UNMARKED_REJOIN_BIT: u64 = 1 << 63;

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

/// A rejoin that voids earlier orders, because a lost vote, and not the counter, has shown that the disk is old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnmarkedRejoin {
    /// This boot has found the lost vote, so records from before its start may be missing.
    Begun,
    /// An earlier boot has found it, and has stored its start as [`GateState::complete_after`].
    Resumed,
}

impl DiskStatus {
    pub fn from_state(state: &GateState, counter: Option<u64>) -> Self {
        if matches_counter(state.counter, counter) || UnmarkedRejoin::from_state(state, counter).is_some() {
            Self::Current { complete_after: state.complete_after }
        } else {
            Self::Old
        }
    }
}

impl UnmarkedRejoin {
    pub fn from_state(state: &GateState, counter: Option<u64>) -> Option<Self> {
        matches_counter(state.counter.map(|written| written ^ UNMARKED_REJOIN_BIT), counter).then_some(Self::Resumed)
    }
}

fn matches_counter(written: Option<u64>, counter: Option<u64>) -> bool {
    written.zip(counter).is_some_and(|(written, counter)| matches!(written.checked_sub(counter), Some(0 | 1)))
}

impl Gate {
    /// Reports whether the satellite rejoins because a lost vote, and not the counter, has shown that its disk is old.
    /// Meanwhile the gate accepts nothing, and a later boot holds the commands from before this one.
    pub fn set_unmarked_rejoin(&mut self, has_unmarked_rejoin: bool) {
        self.unmarked_rejoin = has_unmarked_rejoin.then_some(self.unmarked_rejoin.unwrap_or(UnmarkedRejoin::Begun));
    }

    /// Returns the last value of [`Self::set_unmarked_rejoin`], which a current disk keeps across a restart.
    pub fn has_unmarked_rejoin(&self) -> bool {
        self.unmarked_rejoin.is_some()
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

    /// Makes [`GateState::extract_changes`] of the later writes relative to `base`, the state of an earlier one.
    pub fn set_base(&mut self, base: &GateState) {
        std::sync::Arc::make_mut(&mut self.state.records).set_base(&base.records);
    }

    pub(super) fn create_write(&mut self, needs_next_value: bool) -> GateWrite {
        self.counter = self.counter.map(|counter| counter + u64::from(needs_next_value));
        let completeness_time = match self.unmarked_rejoin {
            Some(UnmarkedRejoin::Begun) if self.clock.has_peer_time() => Some(self.clock.get_latest_boot_time()),
            _ => self.get_completeness_time(),
        };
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
        let counter = self.get_completeness_time().and(self.counter)?;
        Some(if self.has_unmarked_rejoin() { counter ^ UNMARKED_REJOIN_BIT } else { counter })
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
    /// An error that the peers have shared may also be in the times of an order, so its correction proves nothing.
    pub(super) fn may_lack_records_at(&self, time: MissionTime) -> bool {
        self.get_completeness_time().is_none_or(|complete_after| time <= complete_after)
            || (self.disk_status == DiskStatus::Old && time <= self.clock.get_max_shared_boot_time())
    }
}
