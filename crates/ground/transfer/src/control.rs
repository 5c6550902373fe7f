//! Copies the control entries of a log, each with its proof, without the rest of the log.
//!
//! A proof shows that an entry is in the log, but none shows that a list of entries is complete. So the log's
//! validators are asked in turn, and a range counts as complete once more of them than can be faulty have listed it.
//! An entry is stored as soon as one of them proves it, and is proven again under newer anchors until a final head has ruled.
//!
//! The driver contract is that of [`crate::Replicator`].

use crate::{rotation::SourceRotation, *};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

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
    /// `page` has the indexes that need a proof, and the end of the source's page.
    Proofs {
        page: ControlPage,
        is_page_full: bool,
    },
}

pub struct ControlFollower {
    verifier: RootVerifier,
    head: Arc<RootSnapshot>,
    record: EpochRecord,
    /// The size of the largest anchor in the head or in a witnessed block.
    root_final_size: u64,
    /// The complete, root-final size at the start.
    stored_size: u64,
    /// By validator key: the index below which every entry that the validator listed is stored.
    listed_sizes: BTreeMap<Ed25519PublicKey, u64>,
    /// The entries above the final size that need no new proof now, with whether a final head has ruled on each.
    proven_indexes: BTreeMap<u64, bool>,
    /// Whether `record` has changed since the last renewal.
    has_outdated_proofs: bool,
    earliest_renewal_at: Duration,
    exchanges: BTreeMap<SourceId, Exchange>,
    first_source_index: usize,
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
        Self {
            verifier,
            record: head.state.get_record(log).expect("the head names the log"),
            head,
            root_final_size: 0,
            stored_size,
            listed_sizes: BTreeMap::new(),
            proven_indexes: BTreeMap::new(),
            has_outdated_proofs: false,
            earliest_renewal_at: Duration::ZERO,
            exchanges: BTreeMap::new(),
            first_source_index: own_id.number.get_index(),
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
            (self.record, self.has_outdated_proofs) = (record, true);
        }
    }

    /// Causes new requests for the entries that a witnessed anchor has made root-final.
    pub fn handle_root_final_size(&mut self, size: u64) {
        let new_indexes = self.root_final_size.max(self.record.checkpoint.size)..size;
        if !new_indexes.is_empty() {
            self.root_final_size = size;
            self.listed_sizes.values_mut().for_each(|size| *size = new_indexes.start.min(*size));
            self.proven_indexes.retain(|index, is_ruled| *is_ruled || !new_indexes.contains(index));
        }
    }

    /// Takes the answer to the source's request. `None` reports a timeout or a transport error.
    pub fn handle_reply(&mut self, now: Duration, source: SourceId, reply: Option<SourceReply>) {
        let Some(exchange) = self.exchanges.remove(&source) else { return };
        let is_answered = reply.is_some();
        if let Some(reply) = reply
            && let Err(fault) = self.continue_exchange(source, exchange, reply)
        {
            self.effects.source_faults.push((source, fault));
        }
        if !self.exchanges.contains_key(&source) {
            self.rotation.finish_request(now, source, is_answered);
        }
        if self.backlog_poll_count > 0 {
            let hedge_at = self.exchanges.values().map(|exchange| exchange.hedge_at).fold(now, Duration::max);
            self.poll_at = hedge_at.min(now + POLL_INTERVAL);
        }
    }

    pub fn poll_effects(&mut self, now: Duration) -> ControlEffects {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.poll_at = now + POLL_INTERVAL;
            if self.has_outdated_proofs && now >= self.earliest_renewal_at {
                self.discard_unruled_proofs(u64::MAX);
                (self.has_outdated_proofs, self.earliest_renewal_at) = (false, now + MIN_RENEWAL_INTERVAL);
            }
            self.request_indexes(now);
        }
        std::mem::take(&mut self.effects)
    }

    /// Returns `None` once the root has closed the log and every root-final control entry is stored.
    pub fn get_deadline(&self) -> Option<Duration> {
        let has_honest_list = self.listed_sizes.len() > self.get_fault_count();
        let is_complete = has_honest_list && self.get_final_size() >= self.record.checkpoint.size;
        (!self.record.is_tail_orphaned() || !is_complete).then_some(self.poll_at)
    }

    /// Returns the index below which every control entry is stored.
    pub fn get_complete_size(&self) -> u64 {
        let mut sizes: Vec<_> = self.listed_sizes.values().copied().collect();
        sizes.sort_by(|left, right| right.cmp(left));
        self.stored_size.max(sizes.get(self.get_fault_count()).copied().unwrap_or(0))
    }

    /// Returns the index below which every control entry is stored with a root-final proof.
    pub fn get_final_size(&self) -> u64 {
        self.stored_size.max(self.get_complete_size().min(self.record.checkpoint.size))
    }

    /// Causes new requests for the entries below `end_index` on which the root had not ruled.
    fn discard_unruled_proofs(&mut self, end_index: u64) {
        let (final_size, anchor_size) = (self.get_final_size(), self.record.checkpoint.size);
        self.listed_sizes.values_mut().for_each(|size| *size = anchor_size.min(*size));
        self.proven_indexes.retain(|index, is_ruled| *index >= if *is_ruled { final_size } else { end_index });
    }

    fn get_log(&self) -> LogId {
        self.record.checkpoint.log
    }

    /// Returns the set that runs at the center's addresses.
    fn get_validators(&self) -> &ValidatorSet {
        self.head.state.registry.centers[&self.get_log().center].epochs.last().expect("a center has an epoch")
    }

    fn get_fault_count(&self) -> usize {
        self.get_validators().members.len() - self.get_validators().get_quorum_size()
    }

    /// Each range needs the lists of several sources, so a turn is one page.
    fn request_indexes(&mut self, now: Duration) {
        let center = self.get_log().center;
        let source_count = self.get_validators().members.len();
        let indexes = (0..source_count).map(|offset| (self.first_source_index + offset) % source_count);
        let mut sources: Vec<_> =
            indexes.map(|index| SourceId { center, number: ValidatorId::from_index(index) }).collect();
        sources.iter().for_each(|source| self.rotation.add_source(*source));
        sources.retain(|source| !self.exchanges.contains_key(source));
        self.rotation.end_turn();
        let Some((source, turn_end)) = self.rotation.start_request(now, &sources, self.exchanges.len()) else { return };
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
        source: SourceId,
        Exchange { record, step, .. }: Exchange,
        SourceReply { key, response }: SourceReply,
    ) -> Result<(), SourceFault> {
        let end_index = match (step, response) {
            (ExchangeStep::Indexes { turn_end }, LogResponse::ControlIndexes(mut page))
                if page.indexes.len() <= MAX_CONTROL_PAGE_COUNT =>
            {
                let is_page_full = page.indexes.len() == MAX_CONTROL_PAGE_COUNT;
                self.retain_unproven_indexes(&mut page);
                if !page.indexes.is_empty() {
                    self.effects.requests.push((source, LogRequest::Proofs(page.indexes.clone())));
                    let hedge_at = if is_page_full { turn_end } else { Duration::ZERO };
                    let step = ExchangeStep::Proofs { page, is_page_full };
                    self.exchanges.insert(source, Exchange { record, step, hedge_at });
                    return Ok(());
                }
                page.end_index
            }
            (ExchangeStep::Proofs { page, is_page_full }, LogResponse::Proofs(proofs))
                if proofs.len() == page.indexes.len() =>
            {
                for (index, proof) in page.indexes.into_iter().zip(proofs) {
                    self.accept_proof(index, proof)?;
                }
                if is_page_full {
                    self.backlog_poll_count = 2 * self.get_validators().members.len();
                }
                page.end_index
            }
            (_, LogResponse::Unavailable) => return Err(SourceFault::Unavailable),
            _ => return Err(SourceFault::UnexpectedResponse),
        };
        let listed_size = if record == self.record { end_index } else { end_index.min(record.checkpoint.size) };
        let known_size = self.listed_sizes.entry(key).or_default();
        *known_size = listed_size.max(*known_size);
        Ok(())
    }

    /// One short page shifts all later ones. The few entries that this adds to a full page are left to the next page.
    fn retain_unproven_indexes(&self, page: &mut ControlPage) {
        let final_size = self.get_final_size();
        let is_unproven = |index: &u64| *index >= final_size && !self.proven_indexes.contains_key(index);
        if page.indexes.len() == MAX_CONTROL_PAGE_COUNT
            && let Some(proven_count) = page.indexes.iter().position(is_unproven)
            && proven_count >= MAX_CONTROL_PAGE_COUNT * 3 / 4
        {
            page.end_index = page.indexes[proven_count];
            page.indexes.clear();
        }
        page.indexes.retain(is_unproven);
    }

    fn accept_proof(&mut self, index: u64, proof: EntryProof) -> Result<(), SourceFault> {
        let entry = proof.verify(&self.verifier)?;
        let has_lost = matches!(proof.verdict, Verdict::Orphaned { winner: Some(_), .. });
        if (entry.log, entry.index) != (self.get_log(), index) || !entry.leaf.entry.is_control() || has_lost {
            return Err(SourceFault::UnexpectedResponse);
        }
        let is_ruled = matches!(entry.status, EntryStatus::RootFinal | EntryStatus::Orphaned) && !entry.is_witnessed;
        let is_current = match entry.is_witnessed {
            true => index >= self.record.checkpoint.size,
            false => proof.root_record.record == self.record && index >= self.root_final_size,
        };
        if !is_ruled && !is_current {
            // One of the two validators has not received the newest head or witnessed anchor yet.
            return Err(SourceFault::Unavailable);
        }
        if self.proven_indexes.get(&index).is_none_or(|was_ruled| is_ruled && !was_ruled) {
            self.proven_indexes.insert(index, is_ruled);
            self.effects.proofs.push(proof);
        }
        Ok(())
    }
}
