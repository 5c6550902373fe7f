//! The write-ahead log: what is appended, what waits for a sync, and how a replica starts from it.

use std::collections::VecDeque;

use super::Replica;
use crate::{BlockId, Certificate, Effect, Payload, Record, ReportKind, SyncId, ViewCertificate};

/// The first sync of a run. It covers the replayed records, which may have been read from the page cache.
const REPLAY_SYNC_ID: SyncId = SyncId(1);

/// The state that safety depends on. Both parts only increase.
#[derive(Clone, Debug, Hash)]
pub(super) struct SafetyState {
    pub view: ViewCertificate,
    pub lock: Certificate,
}

/// The syncs in flight, each with the state that it makes durable.
#[derive(Clone, Debug, Hash)]
pub(super) struct SyncQueue {
    /// Commit votes and reports are derived from this state only.
    pub durable: SafetyState,
    pending: VecDeque<SafetyState>,
    completed_id: SyncId,
    /// The certificate that the application has caught up to, with the sync of its record.
    jump: Option<(Certificate, SyncId)>,
    /// The commit certificates whose records await a sync. They lie on one chain of buffered blocks, lowest first.
    commits: VecDeque<(Certificate, SyncId)>,
}

impl SyncQueue {
    pub fn new(durable: SafetyState) -> Self {
        Self { durable, pending: VecDeque::new(), completed_id: SyncId(0), jump: None, commits: VecDeque::new() }
    }

    pub fn is_syncing(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn is_replay_durable(&self) -> bool {
        self.completed_id >= REPLAY_SYNC_ID
    }

    pub fn is_jumping(&self) -> bool {
        self.jump.is_some()
    }

    fn get_next_id(&self) -> SyncId {
        SyncId(self.completed_id.0 + self.pending.len() as u64 + 1)
    }
}

impl<P: Payload> Replica<P> {
    /// Returns the first records of a new WAL segment. Call it after draining the effects.
    pub fn create_snapshot(&self) -> Vec<Record<P>> {
        let appended_blocks = self.store.get_pending_blocks().filter(|pending| pending.sync_id.is_some());
        let commits = std::iter::once(self.store.get_committed())
            .chain(self.store.get_stored_commits())
            .chain(self.syncs.jump.iter().map(|(certificate, _)| certificate));
        appended_blocks
            .map(|pending| Record::Block(pending.block.clone()))
            .chain(commits.cloned().map(Record::Commit))
            .chain([Record::View(self.safety.view.clone()), Record::Lock(self.safety.lock.clone())])
            .collect()
    }

    /// Appends a [`Record::Application`], and returns the sync that makes it durable.
    pub fn persist_application_record(&mut self, bytes: Vec<u8>) -> SyncId {
        let sync_id = self.syncs.get_next_id();
        self.persist_record(&[], Record::Application(bytes));
        sync_id
    }

    pub(super) fn replay_records(&mut self, records: impl IntoIterator<Item = Record<P>>, applied_position: u64) {
        let mut commits = Vec::new();
        for record in records {
            match record {
                Record::View(view) if view.view > self.get_view() => self.safety.view = view,
                Record::View(_) | Record::Application(_) => {}
                Record::Block(block) => {
                    let id = block.compute_id();
                    self.recovery.observe_height(id.height);
                    self.store.insert_block(id, block).sync_id = Some(REPLAY_SYNC_ID);
                }
                Record::Lock(lock) => self.set_higher_lock(lock),
                Record::Commit(certificate) => commits.push(certificate),
            }
        }
        commits.sort_by_key(|certificate| certificate.vote.block.height);
        for certificate in commits {
            self.recovery.observe_height(certificate.vote.block.height);
            self.replay_commit(certificate, applied_position);
        }
        self.recovery.observe_height(self.safety.lock.vote.block.height);
        self.request_sync();
    }

    fn replay_commit(&mut self, certificate: Certificate, applied_position: u64) {
        let tip = certificate.vote.block;
        if tip.height <= self.store.get_committed_height() {
            return;
        }
        self.set_higher_lock(certificate.clone());
        if tip.position <= applied_position {
            self.store.commit_block(certificate);
        } else {
            self.store.insert_replayed_commit(certificate);
        }
    }

    pub(super) fn set_higher_lock(&mut self, certificate: Certificate) {
        if certificate.get_rank() > self.safety.lock.get_rank() {
            self.safety.lock = certificate;
        }
    }

    /// Returns the highest lock that survives a power loss.
    pub(super) fn get_durable_lock(&self) -> &Certificate {
        std::cmp::max_by_key(&self.syncs.durable.lock, self.store.get_committed(), |lock| lock.get_rank())
    }

    pub(super) fn is_view_durable(&self) -> bool {
        self.syncs.is_replay_durable() && self.syncs.durable.view.view == self.get_view()
    }

    /// Appends the blocks of `chain` that the WAL lacks, then `record`, and requests a sync.
    pub(super) fn persist_record(&mut self, chain: &[BlockId], record: Record<P>) {
        let sync_id = self.syncs.get_next_id();
        for id in chain {
            if let Some(pending) = self.store.get_block_mut(id).filter(|pending| pending.sync_id.is_none()) {
                pending.sync_id = Some(sync_id);
                self.effects.push_back(Effect::Append(Record::Block(pending.block.clone())));
            }
        }
        self.effects.push_back(Effect::Append(record));
        self.request_sync();
    }

    fn request_sync(&mut self) {
        self.effects.push_back(Effect::Sync(self.syncs.get_next_id()));
        self.syncs.pending.push_back(self.safety.clone());
    }

    pub(super) fn complete_syncs(&mut self, sync_id: SyncId) {
        let old_view = self.syncs.durable.view.view;
        let was_replay_durable = self.syncs.is_replay_durable();
        while self.syncs.completed_id < sync_id
            && let Some(state) = self.syncs.pending.pop_front()
        {
            self.syncs.completed_id.0 += 1;
            assert!(state.view.view >= self.syncs.durable.view.view, "the durable view decreases");
            assert!(state.lock.get_rank() >= self.syncs.durable.lock.get_rank(), "the durable lock decreases");
            self.syncs.durable = state;
            // Each lock gets its vote. Replicas that voted only for their newest one might never match.
            self.cast_commit_vote();
        }
        if !was_replay_durable {
            self.broadcast_report(ReportKind::Request);
        } else if self.syncs.durable.view.view > old_view {
            self.broadcast_report(ReportKind::Update);
        }
        if let Some((certificate, _)) = self.syncs.jump.take_if(|(_, jump_sync_id)| *jump_sync_id <= sync_id)
            && certificate.vote.block.height > self.store.get_committed_height()
        {
            self.finish_commit(certificate);
        }
    }

    pub(super) fn start_jump(&mut self, certificate: Certificate) {
        let jump_height = self.syncs.jump.as_ref().map_or(0, |(jump, _)| jump.vote.block.height);
        if certificate.vote.block.height > self.store.get_committed_height().max(jump_height) {
            // The committed height bounds the heights of votes, so it must be durable before it takes effect.
            self.syncs.jump = Some((certificate.clone(), self.syncs.get_next_id()));
            self.persist_record(&[], Record::Commit(certificate));
        }
    }

    /// Commits the oldest recorded certificate once its record is durable, or else records the next one.
    ///
    /// With more than `f` faulty members another block of the same height can have a certificate too. The sync keeps a
    /// power loss from replacing a block that the application has already signed for.
    pub(super) fn commit_blocks(&mut self) -> bool {
        let completed_id = self.syncs.completed_id;
        let Some((certificate, _)) = self.syncs.commits.pop_front_if(|(_, sync_id)| *sync_id <= completed_id) else {
            return self.record_next_commit();
        };
        // A jump may have passed the block since.
        if certificate.vote.block.height > self.store.get_committed_height()
            && let Ok(chain) = self.store.get_chain(certificate.vote.block)
        {
            for (id, block) in chain.iter().zip(self.store.clone_blocks(&chain)) {
                let sync_id = self.store.get_block(id).and_then(|pending| pending.sync_id);
                assert!(sync_id.is_some_and(|sync_id| sync_id <= completed_id), "{id:?} commits before its sync");
                self.effects.push_back(Effect::Commit { id: *id, block });
            }
            self.finish_commit(certificate);
        }
        true
    }

    /// Appends the lowest certificate that extends the recorded ones, with the blocks that the WAL lacks.
    fn record_next_commit(&mut self) -> bool {
        let recorded = self.syncs.commits.back().map(|(certificate, _)| certificate.vote.block);
        let next = (self.store.get_buffered_commits())
            .filter(|certificate| recorded.is_none_or(|block| certificate.vote.block.height > block.height))
            .filter_map(|certificate| Some((certificate, self.store.get_chain(certificate.vote.block).ok()?)))
            .find(|(_, chain)| recorded.is_none_or(|block| chain.contains(&block)));
        let Some((certificate, chain)) = next else { return false };
        let certificate = certificate.clone();
        self.syncs.commits.push_back((certificate.clone(), self.syncs.get_next_id()));
        self.persist_record(&chain, Record::Commit(certificate));
        true
    }

    fn finish_commit(&mut self, certificate: Certificate) {
        let height = certificate.vote.block.height;
        self.set_higher_lock(certificate.clone());
        self.store.commit_block(certificate);
        self.view_state.proposals.retain(|proposal_height, _| *proposal_height > height);
        self.view_state.certificates.retain(|certificate_height, _| *certificate_height > height);
        self.view_state.tally.prune_votes(height);
        self.failed_view_count = 0;
        self.fetcher.handle_commit();
        self.pacemaker.handle_commit(self.now);
        self.probe_leader();
    }
}
