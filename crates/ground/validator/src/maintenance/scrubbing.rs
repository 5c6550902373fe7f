//! Paces the scrubber and repairs what it finds with records from peers.

use crate::{epoch::Epoch, node::Node};
use orbital_protocol::{Checkpoint, LogId};
use orbital_storage::log::{Damage, ScrubOutcome, Scrubber};
use orbital_storage::{LogRecord, LogSyncer, StorageError};
use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering};
use std::time::{Duration, Instant};

/// Keeps a short log from being read continuously.
const PASS_PAUSE: Duration = Duration::from_secs(5);
/// At the full rate, scrubbing was more than a quarter of a mirror's CPU time.
const MIRROR_RATE_DIVISOR: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this time the next damaged span has its turn.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(15);
/// Further damaged spans are found again by the next pass.
const MAX_DAMAGE_COUNT: usize = 64;
/// Bounds the time until the thread checks its stop signal.
const MAX_SPANS_PER_CALL: usize = 16;

pub(crate) struct ScrubTask {
    node: Arc<Node>,
    syncer: LogSyncer,
    scrubber: Option<Scrubber>,
    /// Identifies the branches of `scrubber`.
    orphaned_branch_count: usize,
    scrub_at: Instant,
    damages: VecDeque<Box<Damage>>,
    /// Until when the records of the first damaged span are awaited.
    repair_deadline: Option<Instant>,
}

impl ScrubTask {
    pub fn new(node: Arc<Node>, syncer: LogSyncer) -> Self {
        Self {
            node,
            syncer,
            scrubber: None,
            orphaned_branch_count: 0,
            scrub_at: Instant::now(),
            damages: VecDeque::new(),
            repair_deadline: None,
        }
    }

    /// Returns the time of the next call, or `None` until the view has followed a change of branches.
    pub fn run_due_steps(&mut self, epoch: &Epoch) -> Option<Instant> {
        let stored_count = epoch.orphaned_branch_count.lock();
        self.node.find_copy(epoch.log).filter(|view| view.orphaned_branches.len() == *stored_count)?;
        if self.orphaned_branch_count != *stored_count {
            self.orphaned_branch_count = *stored_count;
            self.scrubber = None;
            self.repair_deadline = None;
            self.damages.clear();
        }
        self.scrub_due_spans(epoch);
        Some(self.get_deadline())
    }

    /// Returns whether a read has failed, or a repair is under way.
    pub fn has_damage(&self) -> bool {
        self.is_urgent() || !self.damages.is_empty()
    }

    fn get_deadline(&self) -> Instant {
        if self.is_urgent() {
            Instant::now()
        } else {
            self.repair_deadline.into_iter().fold(self.scrub_at, Instant::min)
        }
    }

    /// Failed reads take priority over the pace, except while no peer can repair what they hit.
    fn is_urgent(&self) -> bool {
        self.damages.is_empty() && self.scrubber.as_ref().is_some_and(Scrubber::has_suspects)
    }

    fn scrub_due_spans(&mut self, epoch: &Epoch) {
        let log = epoch.log;
        for _ in 0..MAX_SPANS_PER_CALL {
            if !self.is_urgent() && Instant::now() < self.scrub_at {
                break;
            }
            if let Err(error) = self.scrub_span(epoch) {
                tracing::error!(%log, %error, "cannot scrub the log");
                self.scrub_at = Instant::now() + RETRY_DELAY;
            }
        }
        self.repair_damages(epoch);
    }

    fn scrub_span(&mut self, epoch: &Epoch) -> Result<(), StorageError> {
        let log = epoch.log;
        // A random start lets a validator that restarts often still cover its whole log.
        let scrubber = self.scrubber.get_or_insert_with(|| {
            let scrubber = self.syncer.create_scrubber(rand::random());
            let wake_signal = epoch.maintenance.wake_signal.clone();
            scrubber.set_suspect_listener(move || wake_signal.notify_one());
            scrubber
        });
        let pass_count = scrubber.get_pass_count();
        let mut delay = Duration::ZERO;
        let outcome = scrubber.scrub_span();
        if !matches!(outcome, Ok(ScrubOutcome::Intact { .. })) {
            self.node.scrub_error_count.fetch_add(1, Ordering::Relaxed);
        }
        match outcome? {
            ScrubOutcome::Intact { byte_count } => {
                delay = Duration::from_secs_f64(byte_count as f64 / self.node.config.scrub_bytes_per_s.get() as f64);
                if log.center != self.node.config.center {
                    delay *= MIRROR_RATE_DIVISOR;
                }
            }
            ScrubOutcome::Repaired => tracing::warn!(%log, "rebuilt corrupt tree or index data"),
            ScrubOutcome::Damaged(damage) => {
                let indexes = damage.get_indexes();
                if self.damages.len() < MAX_DAMAGE_COUNT
                    && !self.damages.iter().any(|known| known.has_same_start(&damage))
                {
                    tracing::error!(%log, ?indexes, "stored entries are corrupt");
                    self.damages.push_back(damage);
                } else {
                    delay = RETRY_DELAY;
                }
            }
        }
        // The first pass began in the middle of the log, and continues at its start at once.
        if scrubber.get_pass_count() > pass_count.max(1) {
            delay += PASS_PAUSE;
        }
        // Up to `MIN_SLEEP` of unused time carries over, so that it does not limit the rate.
        self.scrub_at = self.scrub_at.max(Instant::now() - super::MIN_SLEEP).min(Instant::now()) + delay;
        Ok(())
    }

    /// Collects the result of the requested repair, and requests the next one.
    fn repair_damages(&mut self, epoch: &Epoch) {
        if let Some(deadline) = &self.repair_deadline {
            let records = epoch.maintenance.repair_records.lock().take();
            if records.is_none() && Instant::now() < *deadline {
                return;
            }
            self.finish_repair(epoch.log, records);
        }
        self.repair_deadline = None;
        if let Some(damage) = self.damages.front() {
            let [start, end] = damage.get_frontiers().map(Clone::clone);
            let root = end.compute_root().expect("a frontier starts at index 0");
            let end = Checkpoint { log: epoch.log, size: end.get_end(), root };
            *epoch.maintenance.repair_records.lock() = None;
            self.node.driver.send_event(move |driver| driver.machine.handle_damage(start, end));
            self.repair_deadline = Some(Instant::now() + REPAIR_TIMEOUT);
        }
    }

    fn finish_repair(&mut self, log: LogId, records: Option<Vec<LogRecord>>) {
        let (Some(scrubber), Some(damage)) = (&self.scrubber, self.damages.pop_front()) else { return };
        let indexes = damage.get_indexes();
        let records = records.ok_or_else(|| anyhow::anyhow!("no peer has supplied a trusted copy"));
        match records.and_then(|records| Ok(scrubber.repair_damage(&damage, &records)?)) {
            Ok(()) => tracing::warn!(%log, ?indexes, "repaired corrupt entries from a peer"),
            Err(error) => {
                tracing::error!(%log, ?indexes, %error, "cannot repair corrupt entries yet");
                self.node.scrub_error_count.fetch_add(1, Ordering::Relaxed);
                self.damages.push_back(damage);
            }
        }
    }
}
