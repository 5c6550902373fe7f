//! Records which planned passes over the gateway's station occurred.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_contact_plan::{ContactPlan, GroundPass};
use orbital_protocol::{LinkReport, MissionTime, NodeId, PassObservation, PassResult};
use orbital_relay::{RecordName, Records, Write};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A satellite's briefing counts for its nearest planned pass within this time.
const MAX_DRIFT_MS: u64 = 45 * 60_000;
/// How long the cached passes of one plan suffice.
const CACHE_PERIOD_MS: u64 = 3_600_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct PassRecord {
    /// Every planned pass that had ended by then has a result, unless it ended before the record was created.
    complete_until: MissionTime,
    /// Ordered by end, start and satellite.
    passes: Vec<PassObservation>,
    last_heard_at: BTreeMap<NodeId, MissionTime>,
}

struct PassCache {
    plan: Arc<ContactPlan>,
    created_at: MissionTime,
    passes: Vec<GroundPass>,
}

pub(crate) struct PassLog {
    center: NodeId,
    started_at: MissionTime,
    record: PassRecord,
    has_unwritten_result: bool,
    cache: Option<PassCache>,
}

impl PassLog {
    pub fn new(now: MissionTime, center: NodeId, records: &mut Records) -> Self {
        let record = records.take_record(RecordName::Passes);
        let record = record.unwrap_or(PassRecord { complete_until: now, ..PassRecord::default() });
        Self { center, started_at: now, record, has_unwritten_result: false, cache: None }
    }

    /// `heard_satellites` have sent a briefing since the last call that cannot be a replay.
    pub fn observe_passes(&mut self, now: MissionTime, plan: &Arc<ContactPlan>, heard_satellites: BTreeSet<NodeId>) {
        if now < self.record.complete_until {
            self.record.rewind_time(now);
            self.started_at = self.started_at.min(now);
        }
        self.cache.take_if(|cache| !cache.is_valid(now, plan));
        let cache = self.cache.get_or_insert_with(|| PassCache {
            plan: plan.clone(),
            created_at: now,
            passes: list_nearby_passes(now, plan, self.center, self.record.complete_until),
        });
        for satellite in heard_satellites {
            self.has_unwritten_result |= self.record.record_briefing(now, satellite, &cache.passes);
        }
        self.has_unwritten_result |= self.record.record_failures(now, self.started_at, &cache.passes);
    }

    pub fn take_write(&mut self) -> Option<Write> {
        std::mem::take(&mut self.has_unwritten_result).then(|| Write::new(RecordName::Passes, self.record.clone()))
    }

    /// Includes the passes that have ended since the last [`Self::observe_passes`], so the log needs no timer.
    pub fn list_passes(&self, now: MissionTime, plan: &ContactPlan) -> Vec<PassObservation> {
        let mut record = self.record.clone();
        let planned = list_nearby_passes(now, plan, self.center, record.complete_until);
        record.record_failures(now, self.started_at, &planned);
        record.passes
    }

    pub fn get_last_heard_times(&self) -> &BTreeMap<NodeId, MissionTime> {
        &self.record.last_heard_at
    }
}

/// Lists the passes over `center` that can get a result within [`CACHE_PERIOD_MS`] from `now`.
fn list_nearby_passes(
    now: MissionTime,
    plan: &ContactPlan,
    center: NodeId,
    complete_until: MissionTime,
) -> Vec<GroundPass> {
    let first_end_ms = complete_until.0.saturating_sub(MAX_DRIFT_MS).max(now.0.saturating_sub(LinkReport::PERIOD_MS));
    // No pass lasts over an hour.
    let last_end = now.add_ms(CACHE_PERIOD_MS + MAX_DRIFT_MS + 3_600_000);
    plan.filter_contacts(|contact| contact.sender == center || contact.receiver == center)
        .list_ground_passes(MissionTime(first_end_ms)..=last_end)
}

impl PassCache {
    fn is_valid(&self, now: MissionTime, plan: &Arc<ContactPlan>) -> bool {
        Arc::ptr_eq(&self.plan, plan) && (self.created_at..self.created_at.add_ms(CACHE_PERIOD_MS)).contains(&now)
    }
}

/// The methods that record return whether a result changed.
impl PassRecord {
    fn record_briefing(&mut self, now: MissionTime, satellite: NodeId, planned: &[GroundPass]) -> bool {
        self.last_heard_at.insert(satellite, now);
        let compute_drift_ms = |pass: &&GroundPass| pass.start.get_ms_since(now).max(now.get_ms_since(pass.end));
        let nearest = planned.iter().filter(|pass| pass.satellite == satellite).min_by_key(compute_drift_ms);
        match nearest {
            Some(pass) if compute_drift_ms(&pass) <= MAX_DRIFT_MS => self.record_result(now, pass, PassResult::Heard),
            _ => false,
        }
    }

    fn record_failures(&mut self, now: MissionTime, started_at: MissionTime, planned: &[GroundPass]) -> bool {
        let complete_until = std::mem::replace(&mut self.complete_until, now);
        let mut has_changed = false;
        for pass in planned.iter().take_while(|pass| pass.end <= now).filter(|pass| pass.end > complete_until) {
            let result = if pass.start < started_at { PassResult::GatewayDown } else { PassResult::Missed };
            has_changed |= self.record_result(now, pass, result);
        }
        has_changed
    }

    /// Only [`PassResult::Heard`] replaces an earlier result.
    fn record_result(&mut self, now: MissionTime, pass: &GroundPass, result: PassResult) -> bool {
        let GroundPass { start, end, satellite, .. } = *pass;
        let get_key = |known: &PassObservation| (known.end, known.start, known.satellite);
        match self.passes.binary_search_by_key(&(end, start, satellite), get_key) {
            Ok(_) if result != PassResult::Heard => false,
            Ok(index) => std::mem::replace(&mut self.passes[index].result, result) != result,
            Err(index) => {
                self.passes.insert(index, PassObservation { satellite, start, end, result });
                self.passes.retain(|known| now.get_ms_since(known.end) <= LinkReport::PERIOD_MS);
                self.passes.drain(..self.passes.len().saturating_sub(LinkReport::MAX_PASS_COUNT));
                true
            }
        }
    }

    /// Forgets what was recorded at later readings of a clock that has stepped back to `now`.
    fn rewind_time(&mut self, now: MissionTime) {
        self.passes.retain(|pass| pass.end <= now || (pass.start <= now && pass.result == PassResult::Heard));
        self.last_heard_at.values_mut().for_each(|time| *time = now.min(*time));
        self.complete_until = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use PassResult::{GatewayDown, Heard, Missed};
    use orbital_contact_plan::Contact;

    const CENTER: NodeId = NodeId::FIRST_CENTER;

    fn convert_minutes(minutes: u64) -> MissionTime {
        MissionTime::from_seconds(minutes * 60)
    }

    /// Each of `satellite_count` satellites has a pass of 8 minutes at the minutes 100, 200 and so on.
    fn create_plan(satellite_count: u16) -> Arc<ContactPlan> {
        let create_contacts = |index: u64| {
            let start = convert_minutes(100 * index);
            let end = start.add_ms(480_000);
            (1..=satellite_count).map(move |id| Contact {
                start,
                end,
                sender: NodeId(id),
                receiver: CENTER,
                bytes_per_s: 9,
            })
        };
        let downlinks = (1..100).flat_map(create_contacts);
        Arc::new(ContactPlan::new(downlinks.flat_map(|contact| [contact, contact.reverse_direction()])))
    }

    fn create_log(plan: &Arc<ContactPlan>, heard_minutes: &[u64]) -> PassLog {
        let mut log = PassLog::new(MissionTime::ZERO, CENTER, &mut Records::default());
        heard_minutes.iter().for_each(|minute| log.observe_passes(convert_minutes(*minute), plan, [NodeId(1)].into()));
        log
    }

    fn list_results(log: &PassLog, plan: &ContactPlan, minute: u64) -> Vec<PassResult> {
        log.list_passes(convert_minutes(minute), plan).iter().map(|pass| pass.result).collect()
    }

    #[test]
    fn report_miss_at_end_of_pass_and_correct_it_if_pass_drifted() {
        let plan = create_plan(1);
        assert_eq!(list_results(&create_log(&plan, &[85]), &plan, 207), [Heard]);
        assert_eq!(list_results(&create_log(&plan, &[85]), &plan, 208), [Heard, Missed]);
        assert_eq!(list_results(&create_log(&plan, &[85, 220, 354]), &plan, 410), [Heard, Heard, Missed, Missed]);
    }

    #[test]
    fn keep_results_across_restart_and_blame_no_satellite_for_downtime() {
        let plan = create_plan(1);
        let mut disk = BTreeMap::new();
        orbital_relay::apply_writes(&mut disk, create_log(&plan, &[201]).take_write());
        let restarted = PassLog::new(convert_minutes(404), CENTER, &mut Records::from(&disk));
        assert_eq!(list_results(&restarted, &plan, 510), [Missed, Heard, GatewayDown, GatewayDown, Missed]);
        let wiped = PassLog::new(convert_minutes(450), CENTER, &mut Records::default());
        assert_eq!(list_results(&wiped, &plan, 510), [Missed]);
    }

    #[test]
    fn keep_past_results_and_expect_no_cancelled_pass_after_plan_change() {
        let mut log = create_log(&create_plan(1), &[201]);
        let empty_plan = Arc::default();
        log.observe_passes(convert_minutes(210), &empty_plan, BTreeSet::new());
        assert_eq!(list_results(&log, &empty_plan, 500), [Missed, Heard]);
    }

    #[test]
    fn forget_misses_of_clock_that_was_ahead() {
        let plan = create_plan(1);
        assert_eq!(list_results(&create_log(&plan, &[101, 954, 201]), &plan, 250), [Heard, Heard]);
    }

    #[test]
    fn bound_log_by_age_and_count() {
        for (satellite_count, expected_count) in [(1, 43), (100, LinkReport::MAX_PASS_COUNT)] {
            let plan = create_plan(satellite_count);
            assert_eq!(list_results(&create_log(&plan, &[101]), &plan, 9000).len(), expected_count);
        }
    }
}
