//! Copies the control entries of a log, each with its proof, without the rest of the log.
//!
//! A proof shows that an entry is in the log, but none shows that a list of entries is complete. So the log's
//! validators are asked in turn, and a range counts as complete once more of them than can be faulty have listed it.
//! An entry is stored as soon as one of them proves it, and is proven again under newer anchors until a final head has ruled.
//! Every validator lists for itself, but the proofs cross the WAN once per center. The log's mirrors stand in for a center
//! that is retired or does not answer.
//!
//! The driver contract is that of [`crate::Replicator`].

mod peers;

use crate::{rotation::SourceRotation, *};
use orbital_protocol::*;
use peers::ProofPeers;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The proofs of the entries above the anchor are renewed at most this often. Each renewal costs every validator of every
/// other center five signature checks per entry, and a faster clock brings several anchors per second.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
#[must_use]
pub struct ControlEffects {
    pub requests: Vec<(SourceId, LogRequest)>,
    /// Verified proofs to store. Each replaces an earlier one of its index. If that fails, create a new follower.
    pub proofs: Vec<EntryProof>,
    pub source_faults: Vec<(SourceId, SourceFault)>,
}

/// An unanswered request.
struct Exchange {
    /// The root's record of the log when the indexes were requested.
    record: EpochRecord,
    step: ExchangeStep,
    /// When a backlog stops waiting for this source.
    hedge_at: Duration,
}

enum ExchangeStep {
    Indexes {
        turn_end: Duration,
    },
    /// Peers are asked for the proofs, and from `deadline` on the source of the page is.
    PeerProofs {
        listing: Listing,
        deadline: Duration,
    },
    Proofs(Listing),
}

/// A source's page, reduced to the indexes that need a proof.
struct Listing {
    center: NodeId,
    key: Ed25519PublicKey,
    page: ControlPage,
    /// Whether the page was full, and had new entries.
    shows_backlog: bool,
}

pub struct ControlFollower {
    verifier: RootVerifier,
    head: Arc<RootSnapshot>,
    record: EpochRecord,
    /// The size of the largest anchor in the head or in a witnessed block.
    root_final_size: u64,
    /// The complete, root-final size at the start.
    stored_size: u64,
    /// By center and validator key: the index below which every entry that the validator listed is stored.
    listed_sizes: BTreeMap<(NodeId, Ed25519PublicKey), u64>,
    /// The validators of the log's center whose last request has failed.
    failed_origins: BTreeSet<SourceId>,
    /// The entries above the final size that need no new proof now, with whether a final head has ruled on each.
    proven_indexes: BTreeMap<u64, bool>,
    /// Whether `record` has changed since the last renewal.
    has_outdated_proofs: bool,
    earliest_renewal_at: Duration,
    /// The size of the anchor at the last renewal.
    renewed_anchor_size: u64,
    /// The same at the renewal before. Peers renew at other times, so their proofs may be under an anchor this old.
    min_peer_anchor_size: u64,
    peers: ProofPeers,
    peer_request_count: usize,
    /// How long the next page may wait for peers. The pages of one backlog share one timeout.
    remaining_peer_timeout: Duration,
    exchanges: BTreeMap<SourceId, Exchange>,
    own_id: SourceId,
    rotation: SourceRotation,
    /// How many further sources are asked without a pause, because a full page with new proofs has shown a backlog.
    backlog_poll_count: usize,
    poll_at: Duration,
    effects: ControlEffects,
}

impl ControlFollower {
    /// `head` is verified and names `log`. `stored_size` is an earlier [`Self::get_final_size`]. `own_id` is the
    /// follower's validator; its number selects the first source, which spreads the requests.
    pub fn new(
        verifier: RootVerifier,
        head: Arc<RootSnapshot>,
        log: LogId,
        stored_size: u64,
        own_id: SourceId,
    ) -> Self {
        let record = head.state.get_record(log).expect("the head names the log");
        let own_validators = head.state.registry.centers[&own_id.center].epochs.last().expect("a center has an epoch");
        let peers = ProofPeers::new(log, own_id, own_validators.members.len());
        Self {
            verifier,
            renewed_anchor_size: record.checkpoint.size,
            min_peer_anchor_size: record.checkpoint.size,
            remaining_peer_timeout: peers.get_timeout(),
            peers,
            peer_request_count: 0,
            record,
            head,
            root_final_size: 0,
            stored_size,
            listed_sizes: BTreeMap::new(),
            failed_origins: BTreeSet::new(),
            proven_indexes: BTreeMap::new(),
            has_outdated_proofs: false,
            earliest_renewal_at: Duration::ZERO,
            exchanges: BTreeMap::new(),
            own_id,
            rotation: SourceRotation::new(own_id.center),
            backlog_poll_count: 0,
            poll_at: Duration::ZERO,
            effects: ControlEffects::default(),
        }
    }

    pub fn handle_head(&mut self, head: Arc<RootSnapshot>) {
        let record = head.state.get_record(self.get_log()).expect("a newer head names every earlier log");
        self.head = head;
        if record != self.record {
            self.discard_unruled_proofs(if record.status.is_active() { record.checkpoint.size } else { u64::MAX });
            self.record = record;
            self.has_outdated_proofs = true;
        }
    }

    /// Causes new requests for the entries that a witnessed anchor has made root-final.
    pub fn handle_root_final_size(&mut self, size: u64) {
        let new_indexes = self.root_final_size.max(self.record.checkpoint.size)..size;
        if !new_indexes.is_empty() {
            self.root_final_size = size;
            self.limit_listed_sizes(new_indexes.start);
            self.proven_indexes.retain(|index, is_ruled| *is_ruled || !new_indexes.contains(index));
        }
    }

    /// Takes the answer to the source's request. `None` reports a timeout or a transport error.
    pub fn handle_reply(&mut self, now: Duration, source: SourceId, reply: Option<SourceReply>) {
        let is_answered = reply.is_some();
        if is_answered {
            self.failed_origins.remove(&source);
        } else if source.center == self.get_log().center {
            self.failed_origins.insert(source);
        }
        let is_peer = self.peers.finish_request(source);
        let result = match (self.exchanges.remove(&source), reply) {
            (_, Some(reply)) if is_peer => self.handle_peer_proofs(now, source, reply.response),
            (Some(exchange), Some(reply)) => self.continue_exchange(now, source, exchange, reply),
            _ => Ok(()),
        };
        self.effects.source_faults.extend(result.err().map(|fault| (source, fault)));
        let has_request = matches!(self.exchanges.get(&source), Some(Exchange { step: ExchangeStep::Proofs(_), .. }));
        if !is_peer && !has_request {
            self.rotation.finish_request(now, source, is_answered);
        }
        self.end_peer_waits(now);
        if self.backlog_poll_count > 0 {
            let hedge_at = self.exchanges.values().map(|exchange| exchange.hedge_at).fold(now, Duration::max);
            self.poll_at = hedge_at.min(if is_peer { self.poll_at } else { now + POLL_INTERVAL });
        }
    }

    pub fn poll_effects(&mut self, now: Duration) -> ControlEffects {
        self.end_peer_waits(now);
        if self.get_deadline().is_some() && self.poll_at <= now {
            self.poll_at = now + POLL_INTERVAL;
            if self.has_outdated_proofs && now >= self.earliest_renewal_at {
                self.start_renewal(now);
            }
            self.request_indexes(now);
        }
        self.request_peer_proofs(now);
        std::mem::take(&mut self.effects)
    }

    /// Returns `None` once the root has closed the log and every root-final control entry is stored.
    pub fn get_deadline(&self) -> Option<Duration> {
        let is_complete = self.find_honest_size().is_some() && self.get_final_size() >= self.record.checkpoint.size;
        let peer_times = self.list_peer_waits().map(|(_, _, deadline)| deadline.min(self.peers.get_poll_time()));
        (!self.record.is_tail_orphaned() || !is_complete).then(|| peer_times.fold(self.poll_at, Duration::min))
    }

    /// Returns the index below which every control entry is stored.
    pub fn get_complete_size(&self) -> u64 {
        self.stored_size.max(self.find_honest_size().unwrap_or(0))
    }

    /// Returns the index below which every control entry is stored with a root-final proof.
    pub fn get_final_size(&self) -> u64 {
        self.stored_size.max(self.get_complete_size().min(self.record.checkpoint.size))
    }

    fn start_renewal(&mut self, now: Duration) {
        self.discard_unruled_proofs(u64::MAX);
        self.has_outdated_proofs = false;
        self.earliest_renewal_at = now + MIN_RENEWAL_INTERVAL;
        self.min_peer_anchor_size = self.renewed_anchor_size;
        self.renewed_anchor_size = self.record.checkpoint.size;
    }

    /// Causes new requests for the entries below `end_index` on which the root had not ruled.
    fn discard_unruled_proofs(&mut self, end_index: u64) {
        let final_size = self.get_final_size();
        let anchor_size = self.record.checkpoint.size;
        self.limit_listed_sizes(anchor_size);
        self.proven_indexes.retain(|index, is_ruled| *index >= if *is_ruled { final_size } else { end_index });
    }

    /// A page in progress omits the entries that were proven when it arrived, so it is limited too.
    fn limit_listed_sizes(&mut self, max_size: u64) {
        let page_ends = self.exchanges.values_mut().filter_map(|exchange| match &mut exchange.step {
            ExchangeStep::Indexes { .. } => None,
            ExchangeStep::PeerProofs { listing, .. } | ExchangeStep::Proofs(listing) => {
                Some(&mut listing.page.end_index)
            }
        });
        self.listed_sizes.values_mut().chain(page_ends).for_each(|size| *size = max_size.min(*size));
    }

    fn get_log(&self) -> LogId {
        self.record.checkpoint.log
    }

    /// Returns the set that runs at the addresses of `center`.
    fn get_validators(&self, center: NodeId) -> &ValidatorSet {
        self.head.state.registry.centers[&center].epochs.last().expect("a center has an epoch")
    }

    /// Returns the largest size that more validators of one center than can be faulty have listed.
    fn find_honest_size(&self) -> Option<u64> {
        let mut sizes_by_center: BTreeMap<NodeId, Vec<u64>> = BTreeMap::new();
        for (&(center, _), &size) in &self.listed_sizes {
            sizes_by_center.entry(center).or_default().push(size);
        }
        let select_size = |(center, mut sizes): (NodeId, Vec<u64>)| {
            let validators = self.get_validators(center);
            sizes.sort_unstable();
            sizes.into_iter().nth_back(validators.members.len() - validators.get_quorum_size())
        };
        sizes_by_center.into_iter().filter_map(select_size).max()
    }

    fn list_sources(&self) -> Vec<SourceId> {
        let registry = &self.head.state.registry;
        let origin = self.get_log().center;
        let mut centers = Vec::from_iter(registry.is_center_active(origin).then_some(origin));
        if centers.is_empty() || self.failed_origins.len() >= self.get_validators(origin).get_quorum_size() {
            centers.extend(ledger::list_assigned_mirrors(registry, origin));
        }
        centers.retain(|center| *center != self.own_id.center);
        let list_validators = |center| {
            let source_count = self.get_validators(center).members.len();
            let indexes = (0..source_count).map(move |offset| (self.own_id.number.get_index() + offset) % source_count);
            indexes.map(move |index| SourceId { center, number: ValidatorId::from_index(index) })
        };
        centers.into_iter().flat_map(list_validators).collect()
    }

    /// Each range needs the lists of several sources, so a turn is one page.
    fn request_indexes(&mut self, now: Duration) {
        let mut sources = self.list_sources();
        sources.iter().for_each(|source| self.rotation.add_source(*source));
        sources.retain(|source| !self.exchanges.contains_key(source));
        let Some(source) = self.rotation.select_source(now, &sources) else { return };
        let late_count = self.exchanges.len() - self.list_peer_waits().count() + 1;
        let turn_end = now + self.rotation.compute_page_timeout(source.center, late_count);
        self.rotation.start_request(now, source);
        self.rotation.end_turn(source);
        // The second half of the turn is for the proofs.
        let hedge_at = (now + turn_end) / 2;
        self.backlog_poll_count = self.backlog_poll_count.saturating_sub(1);
        if self.backlog_poll_count > 0 {
            self.poll_at = self.poll_at.min(hedge_at);
        }
        let from_index = self.get_complete_size();
        let anchor_size = self.record.checkpoint.size;
        let step = ExchangeStep::Indexes { turn_end };
        self.exchanges.insert(source, Exchange { record: self.record.clone(), step, hedge_at });
        self.effects.requests.push((source, LogRequest::ControlIndexes { from_index, anchor_size }));
    }

    fn continue_exchange(
        &mut self,
        now: Duration,
        source: SourceId,
        Exchange { record, step, .. }: Exchange,
        SourceReply { key, response }: SourceReply,
    ) -> Result<(), SourceFault> {
        match (step, response) {
            (ExchangeStep::Indexes { turn_end }, LogResponse::ControlIndexes(mut page))
                if page.indexes.len() <= MAX_CONTROL_PAGE_COUNT =>
            {
                let is_page_full = page.indexes.len() == MAX_CONTROL_PAGE_COUNT;
                self.retain_unproven_indexes(&mut page);
                let shows_backlog = is_page_full && !page.indexes.is_empty();
                if self.backlog_poll_count == 0 {
                    self.remaining_peer_timeout = self.peers.get_timeout();
                }
                let hedge_at = if is_page_full { turn_end } else { Duration::ZERO };
                let listing = Listing { center: source.center, key, page, shows_backlog };
                if listing.page.indexes.is_empty() || self.remaining_peer_timeout.is_zero() {
                    self.request_missing_proofs(source, record, listing, hedge_at);
                } else {
                    let step = ExchangeStep::PeerProofs { listing, deadline: now + self.remaining_peer_timeout };
                    self.exchanges.insert(source, Exchange { record, step, hedge_at });
                }
            }
            (ExchangeStep::Proofs(listing), LogResponse::Proofs(proofs))
                if proofs.iter().map(|proof| &proof.index).eq(&listing.page.indexes) =>
            {
                for proof in proofs {
                    self.accept_proof(proof, self.record.checkpoint.size)?;
                }
                self.finish_exchange(&record, &listing);
            }
            (_, LogResponse::Unavailable) => return Err(SourceFault::Unavailable),
            _ => return Err(SourceFault::UnexpectedResponse),
        }
        Ok(())
    }

    /// Finishes the exchange if no proof is missing.
    fn request_missing_proofs(
        &mut self,
        source: SourceId,
        record: EpochRecord,
        mut listing: Listing,
        hedge_at: Duration,
    ) {
        listing.page.indexes.retain(|index| self.is_unproven(*index));
        if listing.page.indexes.is_empty() {
            return self.finish_exchange(&record, &listing);
        }
        self.effects.requests.push((source, LogRequest::Proofs(listing.page.indexes.clone())));
        self.exchanges.insert(source, Exchange { record, step: ExchangeStep::Proofs(listing), hedge_at });
    }

    /// Takes a page whose every entry is stored, and the `record` under which it was requested.
    fn finish_exchange(&mut self, record: &EpochRecord, listing: &Listing) {
        let end_index = listing.page.end_index;
        let listed_size = if *record == self.record { end_index } else { end_index.min(record.checkpoint.size) };
        let known_size = self.listed_sizes.entry((listing.center, listing.key)).or_default();
        *known_size = listed_size.max(*known_size);
        if listing.shows_backlog {
            self.backlog_poll_count = 2 * self.get_validators(listing.center).members.len();
        }
    }

    fn list_peer_waits(&self) -> impl Iterator<Item = (SourceId, &Listing, Duration)> {
        self.exchanges.iter().filter_map(|(source, exchange)| match &exchange.step {
            ExchangeStep::PeerProofs { listing, deadline } => Some((*source, listing, *deadline)),
            _ => None,
        })
    }

    /// The pages take turns, since a faulty source can list entries that nobody proves.
    fn request_peer_proofs(&mut self, now: Duration) {
        let listings: Vec<_> = self.list_peer_waits().map(|(_, listing, _)| listing).collect();
        let Some(listing) = listings.get(self.peer_request_count % listings.len().max(1)) else { return };
        let indexes = listing.page.indexes.iter().copied().filter(|index| self.is_unproven(*index)).collect();
        if let Some(peer) = self.peers.start_request(now) {
            self.peer_request_count += 1;
            self.effects.requests.push((peer, LogRequest::Proofs(indexes)));
        }
    }

    fn handle_peer_proofs(&mut self, now: Duration, peer: SourceId, response: LogResponse) -> Result<(), SourceFault> {
        let proofs = match response {
            LogResponse::Proofs(proofs) if proofs.len() <= MAX_CONTROL_PAGE_COUNT => proofs,
            LogResponse::Unavailable => return Ok(()),
            _ => return Err(SourceFault::UnexpectedResponse),
        };
        for proof in proofs {
            let is_listed = self.list_peer_waits().any(|(_, listing, _)| listing.page.indexes.contains(&proof.index));
            if is_listed && self.is_unproven(proof.index) && self.is_proof_current(&proof, self.min_peer_anchor_size) {
                self.accept_proof(proof, self.min_peer_anchor_size)?;
            }
        }
        if self.list_peer_waits().any(|(_, listing, _)| self.is_proven(listing)) {
            self.peers.record_supplier(now, peer);
        }
        Ok(())
    }

    fn end_peer_waits(&mut self, now: Duration) {
        let ended = self.list_peer_waits().filter(|(_, listing, deadline)| *deadline <= now || self.is_proven(listing));
        for source in ended.map(|(source, ..)| source).collect::<Vec<_>>() {
            if let Some(Exchange { record, step: ExchangeStep::PeerProofs { listing, deadline }, hedge_at }) =
                self.exchanges.remove(&source)
            {
                self.remaining_peer_timeout = self.remaining_peer_timeout.min(deadline.saturating_sub(now));
                self.request_missing_proofs(source, record, listing, hedge_at);
            }
        }
    }

    fn is_unproven(&self, index: u64) -> bool {
        !self.proven_indexes.contains_key(&index) && index >= self.get_final_size()
    }

    fn is_proven(&self, listing: &Listing) -> bool {
        !listing.page.indexes.iter().any(|index| self.is_unproven(*index))
    }

    /// One short page shifts all later ones. The few entries that this adds to a full page are left to the next page.
    fn retain_unproven_indexes(&self, page: &mut ControlPage) {
        let is_unproven = |index: &u64| self.is_unproven(*index);
        if page.indexes.len() == MAX_CONTROL_PAGE_COUNT
            && let Some(proven_count) = page.indexes.iter().position(is_unproven)
            && proven_count >= MAX_CONTROL_PAGE_COUNT * 3 / 4
        {
            page.end_index = page.indexes[proven_count];
            page.indexes.clear();
        }
        page.indexes.retain(is_unproven);
    }

    /// A proof without a ruling is outdated if the root has ruled since, or if its anchor is below `min_anchor_size`.
    fn is_proof_current(&self, proof: &EntryProof, min_anchor_size: u64) -> bool {
        if proof.root_record.is_witnessed() {
            return proof.index >= self.record.checkpoint.size;
        }
        let record = &proof.root_record.record;
        let is_pending =
            record.status == self.record.status && proof.index >= self.record.checkpoint.size.max(self.root_final_size);
        is_ruled(proof)
            || (is_pending && (min_anchor_size..=self.record.checkpoint.size).contains(&record.checkpoint.size))
    }

    fn accept_proof(&mut self, mut proof: EntryProof, min_anchor_size: u64) -> Result<(), SourceFault> {
        if !proof.is_committee_known(&self.head) {
            return Err(SourceFault::Unavailable);
        }
        proof.restore_handovers(&self.head);
        let VerifiedEntry { log, index, leaf, .. } = proof.verify(&self.verifier)?;
        let has_lost = matches!(proof.verdict, Verdict::Orphaned { winner: Some(_), .. });
        if log != self.get_log() || !leaf.entry.is_control() || has_lost {
            return Err(SourceFault::UnexpectedResponse);
        }
        if !self.is_proof_current(&proof, min_anchor_size) {
            // One of the two validators has not received the newest head or witnessed anchor yet.
            return Err(SourceFault::Unavailable);
        }
        let is_ruled = is_ruled(&proof);
        self.has_outdated_proofs |= !is_ruled && proof.root_record.record != self.record;
        if self.proven_indexes.get(&index).is_none_or(|was_ruled| is_ruled && !was_ruled) {
            self.proven_indexes.insert(index, is_ruled);
            self.effects.proofs.push(proof.omit_handovers(self.head.state.registry.get_format()));
        }
        Ok(())
    }
}

fn is_ruled(proof: &EntryProof) -> bool {
    matches!(proof.verdict.get_status(), EntryStatus::RootFinal | EntryStatus::Orphaned)
        && !proof.root_record.is_witnessed()
}
