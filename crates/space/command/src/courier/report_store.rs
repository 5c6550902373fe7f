//! The verified reports of one satellite that a node holds.
//!
//! These are copies in transit. Their loss delays logging and never prevents it, because the signer's chain and each
//! gateway's outbox keep a report until it is proven root-final.

use super::chain::{MAX_CHAIN_BYTES, MIN_LINK_CHARGE_BYTES};
use super::outcome_store::StoreId;
use super::report::{Report, ReportKey, ReportProof};
use super::{FORWARDING_PERIOD_MS, OVERDUE_MS, REQUEST_WINDOW_SIZE, RETENTION_MS, Share, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

/// A satellite carries this many reports of each other satellite.
const CARRIED_WINDOW_SIZE: usize = 64;
const MAX_SETTLED_COUNT: usize = 2048;
/// Every satellite can reach [`MAX_SETTLED_COUNT`] through sequences, so each further outcome of a link counts this much.
const BATCHED_OUTCOME_WEIGHT: usize = 8;
/// Up to this count, which is that of two outcomes per command of a full gate, a batch stays to show that its commands are on board.
const MAX_HELD_SETTLED_COUNT: usize = 64 * MAX_SETTLED_COUNT;
/// Older settled reports are reduced to their summaries.
const MAX_SETTLED_BYTES: usize = 256 * 1024;
/// More than an honest satellite's chain holds.
const MAX_UNSETTLED_BYTES: usize = MAX_CHAIN_BYTES * 5 / 2;
const MAX_CLAIM_COUNT: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldReport {
    pub key: ReportKey,
    /// Absent once only `point` and `outcomes` are kept.
    pub report: Option<Arc<Report>>,
    pub point: Option<ChainPoint>,
    #[borsh(serialize_with = "serialize_outcomes", deserialize_with = "deserialize_outcomes")]
    pub outcomes: Arc<[Outcome]>,
    size: usize,
    pub received_at: MissionTime,
    /// By this node's clock, so that the signer's clock has no effect on it.
    pub forward_until: MissionTime,
    /// The signer has verified that the report is root-final.
    pub is_settled: bool,
    /// On the signer only: the gateways that have listed this report.
    pub listed_by: BTreeSet<NodeId>,
    /// Each is of another center. A gateway that has lost them logs the report again.
    #[borsh(skip)]
    pub proofs: Vec<Arc<ReportProof>>,
    /// On a gateway: the report is a batch, and its signer has asked this node for a proof.
    #[borsh(skip)]
    pub is_proof_requested: bool,
}

/// The count has one byte, so that up to one outcome encodes as the `Option` of release a96668e5.
fn serialize_outcomes(outcomes: &Arc<[Outcome]>, writer: &mut impl io::Write) -> io::Result<()> {
    u8::try_from(outcomes.len()).expect("a link has at most MAX_SEQUENCE_COMMAND_COUNT outcomes").serialize(writer)?;
    outcomes.iter().try_for_each(|outcome| outcome.serialize(writer))
}

fn deserialize_outcomes(reader: &mut impl io::Read) -> io::Result<Arc<[Outcome]>> {
    (0..u8::deserialize_reader(reader)?).map(|_| Outcome::deserialize_reader(reader)).collect()
}

impl HeldReport {
    pub fn new(received_at: MissionTime, report: Arc<Report>, lifetime_ms: u64) -> Self {
        Self {
            key: report.compute_key(),
            point: report.get_link().map(ChainPoint::from_link),
            outcomes: report.list_outcomes().into(),
            size: codec::get_encoded_size(&*report),
            report: Some(report),
            received_at,
            forward_until: received_at.add_ms(lifetime_ms.min(FORWARDING_PERIOD_MS)),
            is_settled: false,
            listed_by: BTreeSet::new(),
            proofs: Vec::new(),
            is_proof_requested: false,
        }
    }

    pub fn find_outcome(&self, command: CommandId) -> Option<&Outcome> {
        self.outcomes.iter().find(|outcome| outcome.command == command)
    }

    /// Returns the share of a gateway's outbox that the report is charged to, if it belongs in the store `id`.
    pub fn get_share(&self, id: StoreId) -> Share {
        let is_superseded = self.is_settled || self.point.is_none() || id.is_key_replaced;
        if is_superseded { Share::Superseded } else { Share::Satellite(id.satellite) }
    }

    fn list_index_keys(&self) -> impl Iterator<Item = (CommandId, ReportKey)> {
        self.outcomes.iter().map(|outcome| (outcome.command, self.key))
    }

    /// Without `report`, only a nonzero `disk_time` distinguishes a start from another link.
    fn is_old_disk_start(&self) -> bool {
        match (self.report.as_ref().and_then(|report| report.get_link()), self.point.map(|point| point.kind)) {
            (Some(link), _) => matches!(link.event, ChainEvent::Start { is_disk_current: false, .. }),
            (None, Some(PointKind::Link { is_disk_current, disk_time, .. })) => {
                !is_disk_current && disk_time > MissionTime::ZERO
            }
            _ => false,
        }
    }

    /// Returns whether this node forwards the report. The signed time limits replays of a report that is root-final.
    pub fn is_circulating(&self, now: MissionTime) -> bool {
        let is_obsolete = self.is_settled && now.0.abs_diff(self.key.time.0) > FORWARDING_PERIOD_MS;
        now < self.forward_until && !is_obsolete
    }
}

/// The newest link or head of one boot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub point: ChainPoint,
    pub final_count: u64,
    pub received_at: MissionTime,
}

impl Claim {
    /// A start from an old disk reuses sequence numbers, so a claim covers no link of a later boot.
    fn covers_link(&self, link: &ChainPoint) -> bool {
        link.incarnation == self.point.incarnation
            && link.link_count <= self.final_count
            && (link.boot == self.point.boot || link.time <= self.point.time)
    }
}

/// How much of a satellite's reports a node keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Retention {
    /// On a carrier: [`ReportStore::compute_window`].
    Window,
    /// On a gateway and on the signer: all reports of 30 days that are within the bounds.
    Full,
}

/// The heartbeat with the greatest key, and the links whose proofs it requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ProofRequest {
    first_key: ReportKey,
    heartbeat_key: ReportKey,
    valid_until: MissionTime,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = build_index)]
pub struct ReportStore {
    reports: BTreeMap<ReportKey, HeldReport>,
    claims: Vec<Claim>,
    request: Option<ProofRequest>,
    /// On a gateway: the last head that it has queued for logging.
    pub logged_head: Option<ReceivedChainHead>,
    #[borsh(skip)]
    keys_by_command: BTreeSet<(CommandId, ReportKey)>,
}

impl ReportStore {
    pub fn get_reports(&self) -> &BTreeMap<ReportKey, HeldReport> {
        &self.reports
    }

    /// Compares contents where it can, which is faster than hashing `report`.
    pub fn find_report(&self, report: &Report) -> Option<&HeldReport> {
        let Some(link) = report.get_link() else { return self.reports.get(&report.compute_key()) };
        let [first, last] = [0, u64::MAX].map(|tag| ReportKey {
            position: Some((link.incarnation, link.sequence)),
            time: link.time,
            tag: Tag(tag),
        });
        self.reports.range(first..=last).map(|(_, held)| held).find(|held| match &held.report {
            Some(content) => **content == *report,
            None => held.key.tag == Tag::from_report(report),
        })
    }

    pub fn get_report_mut(&mut self, key: ReportKey) -> Option<&mut HeldReport> {
        self.reports.get_mut(&key)
    }

    pub fn list_reports_mut(&mut self) -> impl Iterator<Item = &mut HeldReport> {
        self.reports.values_mut()
    }

    pub fn list_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.reports.values().flat_map(|held| held.outcomes.iter())
    }

    pub fn get_claims(&self) -> &[Claim] {
        &self.claims
    }

    pub fn get_newest_claim(&self) -> Option<&Claim> {
        self.claims.last()
    }

    pub fn is_empty(&self) -> bool {
        self.reports.is_empty() && self.claims.is_empty()
    }

    pub fn is_settled(&self, link: &ChainPoint) -> bool {
        self.claims.iter().any(|claim| claim.covers_link(link))
    }

    /// Returns a terminal kind if the satellite has signed one for `command`. Otherwise it returns a kind of the newest
    /// known boot, since an earlier acceptance may have been lost with the disk.
    pub fn find_kind(&self, command: CommandId) -> Option<OutcomeKind> {
        let newest_boot = self.get_newest_claim().map(|claim| claim.point.boot);
        let kinds = self.list_command_reports(command).filter_map(|held| {
            let kind = held.find_outcome(command)?.kind;
            (kind.is_terminal() || held.point.map(|point| point.boot) == newest_boot).then_some(kind)
        });
        kinds.max_by_key(|kind| kind.is_terminal())
    }

    /// Returns whether `boot` is known, and every known boot after it has signed that it started from a current disk.
    pub fn has_kept_disk_since(&self, boot: BootId) -> bool {
        let has_current_disk = |claim: &Claim| {
            self.reports.values().rev().filter_map(|held| held.point).any(|point| {
                point.boot == claim.point.boot && matches!(point.kind, PointKind::Link { is_disk_current: true, .. })
            })
        };
        let index = self.claims.iter().rposition(|claim| claim.point.boot == boot);
        index.is_some_and(|index| self.claims[index + 1..].iter().all(has_current_disk))
    }

    /// Returns whether another boot than that of `held` has signed, no earlier, that it started from an old disk.
    pub fn has_old_disk_start_after(&self, held: &HeldReport) -> bool {
        self.reports.values().filter(|other| other.is_old_disk_start()).filter_map(|other| other.point).any(|point| {
            held.point.is_none_or(|earlier| earlier.boot != point.boot)
                && held.outcomes.iter().any(|outcome| outcome.time <= point.time)
        })
    }

    pub fn list_command_reports(&self, command: CommandId) -> impl Iterator<Item = &HeldReport> {
        let keys = self.keys_by_command.range((command, ReportKey::default())..);
        keys.take_while(move |key| key.0 == command).filter_map(|(_, key)| self.reports.get(key))
    }

    /// Returns the keys of the links whose proofs travel through other satellites.
    pub fn list_requested_keys(&self, now: MissionTime) -> impl Iterator<Item = ReportKey> + '_ {
        self.request.iter().filter(move |request| now < request.valid_until).flat_map(|request| {
            let reports = self.reports.range(request.first_key..).take(REQUEST_WINDOW_SIZE);
            reports.filter(|(key, held)| **key <= request.heartbeat_key && !held.is_settled).map(|(key, _)| *key)
        })
    }

    /// Returns whether ground passes have had [`OVERDUE_MS`] to deliver the proofs of [`Self::list_requested_keys`], in vain.
    pub fn has_overdue_request(&self, now: MissionTime) -> bool {
        self.request.is_some_and(|request| request.valid_until.get_ms_since(now) <= FORWARDING_PERIOD_MS - OVERDUE_MS)
            && self.list_requested_keys(now).next().is_some()
    }

    /// Returns the keys of the reports that other satellites carry: the requested ones, then the newest, and `pinned_keys` besides.
    pub fn compute_window(&self, now: MissionTime, pinned_keys: &BTreeSet<ReportKey>) -> BTreeSet<ReportKey> {
        let mut window: BTreeSet<_> = self.list_requested_keys(now).collect();
        for held in self.reports.values().rev().filter(|held| held.is_circulating(now)) {
            if window.len() >= CARRIED_WINDOW_SIZE {
                break;
            }
            window.insert(held.key);
        }
        window.extend(pinned_keys);
        window
    }

    pub fn insert_report(&mut self, held: HeldReport) {
        if let Some(ChainEvent::Heartbeat { oldest_incarnation, oldest_sequence }) =
            held.report.as_ref().and_then(|report| Some(&report.get_link()?.event))
            && !held.is_settled
            && self.request.is_none_or(|known| known.heartbeat_key < held.key || known.valid_until <= held.received_at)
        {
            let first_key = ReportKey { position: Some((*oldest_incarnation, *oldest_sequence)), ..Default::default() };
            self.request = Some(ProofRequest { first_key, heartbeat_key: held.key, valid_until: held.forward_until });
        }
        if let Some((point, link)) = held.point.zip(held.report.as_ref().and_then(|report| report.get_link())) {
            self.record_claim(Claim { point, final_count: link.final_count, received_at: held.received_at });
        }
        self.keys_by_command.extend(held.list_index_keys());
        self.reports.insert(held.key, held);
    }

    /// Records a verified link or head, and settles the links that it covers.
    pub fn record_claim(&mut self, claim: Claim) {
        let get_boot = |claim: &Claim| (claim.point.incarnation, claim.point.boot);
        let get_progress = |claim: &Claim| (claim.point.link_count, claim.final_count, claim.point.kind);
        let known = self.claims.iter().find(|known| get_boot(known) == get_boot(&claim)).copied();
        if known.is_some_and(|known| get_progress(&known) > get_progress(&claim)) {
            return;
        }
        if claim.final_count > known.map_or(0, |known| known.final_count) {
            for held in self.reports.values_mut() {
                held.is_settled |= held.point.is_some_and(|point| claim.covers_link(&point));
            }
        }
        self.claims.retain(|other| get_boot(other) != get_boot(&claim));
        self.claims.push(claim);
        // A satellite clock that is ahead must not keep an old boot in the last position.
        self.claims.sort_by_key(|claim| (claim.point.incarnation, claim.point.time.min(claim.received_at)));
        self.claims.drain(..self.claims.len().saturating_sub(MAX_CLAIM_COUNT));
    }

    /// Reverts the settlement of each report for which `is_requested` holds, or removes it if only its summary is left.
    pub fn reopen_reports(&mut self, is_requested: impl Fn(&HeldReport) -> bool) {
        self.remove_reports(|held| held.report.is_none() && is_requested(held));
        for held in self.reports.values_mut().filter(|held| is_requested(held)) {
            held.is_settled = false;
        }
    }

    /// Returns the reports for which `is_removed` holds.
    pub fn remove_reports(&mut self, is_removed: impl Fn(&HeldReport) -> bool) -> Vec<HeldReport> {
        let removed: Vec<_> = self.reports.extract_if(.., |_, held| is_removed(held)).map(|(_, held)| held).collect();
        for index_key in removed.iter().flat_map(HeldReport::list_index_keys) {
            self.keys_by_command.remove(&index_key);
        }
        removed
    }

    /// Enforces the bounds of `retention`. Returns whether anything was removed. `is_held`: the node has a bundle of the command.
    /// The reports with `pinned_keys` stay whole.
    pub fn trim_reports(
        &mut self,
        now: MissionTime,
        retention: Retention,
        pinned_keys: &BTreeSet<ReportKey>,
        is_held: impl Fn(CommandId) -> bool,
    ) -> bool {
        let kept = match retention {
            Retention::Window => self.compute_window(now, pinned_keys),
            Retention::Full => self.reduce_settled_reports(now, pinned_keys, is_held),
        };
        !self.remove_reports(|held| !kept.contains(&held.key)).is_empty()
    }

    /// After a step back of this node's clock, moves the times that it has recorded to the present.
    pub fn clamp_times(&mut self, now: MissionTime) {
        let latest_expiry = now.add_ms(FORWARDING_PERIOD_MS);
        for held in self.reports.values_mut() {
            held.received_at = held.received_at.min(now);
            held.forward_until = held.forward_until.min(latest_expiry);
        }
        self.claims.iter_mut().for_each(|claim| claim.received_at = claim.received_at.min(now));
        self.request.iter_mut().for_each(|request| request.valid_until = request.valid_until.min(latest_expiry));
    }

    /// Frees the proofs and the oldest contents of settled reports. Returns the keys that are within the bounds.
    fn reduce_settled_reports(
        &mut self,
        now: MissionTime,
        pinned_keys: &BTreeSet<ReportKey>,
        is_held: impl Fn(CommandId) -> bool,
    ) -> BTreeSet<ReportKey> {
        let mut kept = Vec::new();
        let mut settled_count = 0;
        let mut settled_bytes = 0;
        let mut unsettled_bytes = 0;
        for held in self.reports.values_mut().rev() {
            let is_within_bounds = if held.is_settled {
                settled_count += 1 + BATCHED_OUTCOME_WEIGHT * held.outcomes.len().saturating_sub(1);
                settled_bytes += held.size;
                held.proofs = Vec::new();
                if settled_bytes > MAX_SETTLED_BYTES && !pinned_keys.contains(&held.key) {
                    held.report = None;
                }
                let has_held_command =
                    || held.outcomes.len() > 1 && held.outcomes.iter().any(|outcome| is_held(outcome.command));
                settled_count <= MAX_SETTLED_COUNT || (settled_count <= MAX_HELD_SETTLED_COUNT && has_held_command())
            } else {
                unsettled_bytes += held.size.max(MIN_LINK_CHARGE_BYTES);
                unsettled_bytes <= MAX_UNSETTLED_BYTES
            };
            if (is_within_bounds && now.get_ms_since(held.received_at) <= RETENTION_MS)
                || pinned_keys.contains(&held.key)
            {
                kept.push(held.key);
            }
        }
        BTreeSet::from_iter(kept)
    }

    fn build_index(&mut self) {
        self.keys_by_command = self.reports.values().flat_map(HeldReport::list_index_keys).collect();
    }
}
