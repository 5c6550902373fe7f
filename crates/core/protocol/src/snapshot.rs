//! Root heads and how they are verified from genesis.

use crate::{change_history::ChangeHistory, codec::hash_value, committee_history::CommitteeHistory, derive::*, *};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// Many proofs share few heads, and a certificate costs milliseconds.
const VERIFIED_HEAD_CACHE_SIZE: usize = 64;

/// A final head with its state. It verifies from genesis alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootSnapshot {
    /// One per committee change, up to and including the committee of `state`.
    pub handovers: Vec<Handover>,
    pub head: CertifiedHeader,
    pub state: RootState,
    #[borsh(skip)]
    pub(crate) history: ChangeHistory,
}

impl RootSnapshot {
    pub fn new(handovers: Vec<Handover>, head: CertifiedHeader, state: RootState) -> Self {
        Self { handovers, head, state, history: ChangeHistory::default() }
    }

    /// Returns a later head of this head's committee. `registries` are those of the blocks in between, lowest first.
    pub fn create_successor<'a>(
        &'a self,
        head: CertifiedHeader,
        state: &'a RootState,
        registries: impl IntoIterator<Item = &'a Hashed<Registry>>,
    ) -> Self {
        let known = &self.state.registry;
        let mut handovers = self.handovers.clone();
        if state.registry.committee != known.committee {
            let committee = &state.registry.committee;
            handovers.push(Handover::new(head.clone(), &known.committee, committee, state.registry.get_format()));
        }
        let steps = update::compute_steps([known].into_iter().chain(registries).chain([&state.registry]));
        Self { handovers, head, state: state.clone(), history: ChangeHistory::record_change(self, state, steps) }
    }

    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.head.header.get_position() > other.head.header.get_position()
    }

    /// Proves the record of `log` under this head.
    pub fn prove_record(&self, log: LogId) -> Option<RecordProof> {
        self.state.prove_record(&self.head, log)
    }
}

/// Verifies root heads, and remembers the committees and heads that it has verified. Clones share that memory.
#[derive(Clone)]
pub struct RootVerifier {
    context: CryptoContext,
    genesis_header: BlockHeader,
    genesis_registry: Hashed<Registry>,
    memory: Arc<Mutex<VerifierMemory>>,
}

struct VerifierMemory {
    committees: CommitteeHistory,
    verified_heads: VecDeque<Hash>,
}

impl RootVerifier {
    pub fn new(genesis: &Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        let committees = CommitteeHistory::new(genesis.registry.committee.clone());
        let memory = VerifierMemory { committees, verified_heads: VecDeque::new() };
        let RootSnapshot { head, state, .. } = genesis.create_snapshot();
        Self {
            context: genesis.create_context(scheme),
            genesis_header: head.header,
            genesis_registry: state.registry,
            memory: Arc::new(Mutex::new(memory)),
        }
    }

    pub fn get_context(&self) -> &CryptoContext {
        &self.context
    }

    pub fn get_genesis_registry(&self) -> &Hashed<Registry> {
        &self.genesis_registry
    }

    pub fn get_committee(&self, epoch: u32) -> Result<Hashed<Committee>, CertificateError> {
        self.memory.lock().committees.get_committee(epoch)
    }

    /// See [`CommitteeHistory::list_satellite_keys`].
    pub(crate) fn list_satellite_keys(&self, satellite: NodeId) -> (Vec<Ed25519PublicKey>, bool) {
        self.memory.lock().committees.list_satellite_keys(satellite)
    }

    /// Verifies the consecutive committee changes from genesis, and trusts their committees from now on.
    pub fn verify_handovers(&self, handovers: &[Handover]) -> Result<(), CertificateError> {
        handovers.iter().zip(1..).try_for_each(|(handover, epoch)| self.verify_handover(handover, epoch))
    }

    /// Verifies the change to the committee of `epoch`, whose predecessor must be known.
    pub fn verify_handover(&self, handover: &Handover, epoch: u32) -> Result<(), CertificateError> {
        const WRONG_COMMITTEE: CertificateError =
            CertificateError::Malformed("handover does not name the next committee");
        let previous_epoch = handover.head.header.committee_epoch;
        if previous_epoch.checked_add(1) != Some(epoch) {
            return Err(WRONG_COMMITTEE);
        }
        if self.memory.lock().committees.get_handover(previous_epoch) == Some(handover) {
            return Ok(());
        }
        let committee = handover.build_committee(&*self.get_committee(previous_epoch)?).ok_or(WRONG_COMMITTEE)?;
        self.verify_head(&handover.head)?;
        self.memory.lock().committees.insert_handover(handover, &committee)
    }

    /// Checks that `head` is genesis or has a commit or fast certificate of a known committee.
    pub fn verify_head(&self, head: &CertifiedHeader) -> Result<(), CertificateError> {
        let Some(certificate) = &head.certificate else {
            let is_genesis = head.header == self.genesis_header;
            return is_genesis.then_some(()).ok_or(CertificateError::Malformed("head has no certificate"));
        };
        if !matches!(certificate.phase, Phase::Commit | Phase::Fast) {
            return Err(CertificateError::Malformed("certificate does not commit the head"));
        }
        self.verify_certificate(head, certificate)
    }

    /// Checks that `head` has a witness certificate of a known committee. That does not make it a final head.
    pub fn verify_witnessed_header(&self, head: &CertifiedHeader) -> Result<(), CertificateError> {
        match &head.certificate {
            Some(certificate) if certificate.phase == Phase::Witness => self.verify_certificate(head, certificate),
            _ => Err(CertificateError::Malformed("header has no witness certificate")),
        }
    }

    fn verify_certificate(
        &self,
        head: &CertifiedHeader,
        certificate: &QuorumCertificate,
    ) -> Result<(), CertificateError> {
        let cache_key = hash_value("orbital/1/verified-head", head);
        if self.memory.lock().verified_heads.contains(&cache_key) {
            return Ok(());
        }
        if certificate.compute_block_id() != head.header.compute_id() {
            return Err(CertificateError::Malformed("certificate does not commit the head"));
        }
        let committee = self.get_committee(certificate.committee_epoch)?;
        if certificate.phase != Phase::Commit && head.header.state.committee_hash != committee.get_hash() {
            return Err(CertificateError::Malformed("a change of the committee needs a commit certificate"));
        }
        certificate.verify(&self.context, &committee)?;
        let verified_heads = &mut self.memory.lock().verified_heads;
        verified_heads.truncate(VERIFIED_HEAD_CACHE_SIZE - 1);
        verified_heads.push_front(cache_key);
        Ok(())
    }

    pub fn verify_snapshot(&self, snapshot: &RootSnapshot) -> Result<(), CertificateError> {
        if snapshot.state.compute_digest() != snapshot.head.header.state {
            return Err(CertificateError::Malformed("state does not match the head"));
        }
        if snapshot.handovers.len() != snapshot.state.registry.committee.epoch as usize {
            return Err(CertificateError::Malformed("handovers do not lead to the state's committee"));
        }
        self.verify_handovers(&snapshot.handovers)?;
        self.verify_head(&snapshot.head)
    }
}
