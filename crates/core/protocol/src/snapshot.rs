//! Root heads and how they are verified from genesis.

use crate::{codec::hash_value, derive::*, *};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// Many proofs share few heads, and a certificate costs milliseconds.
const VERIFIED_HEAD_CACHE_SIZE: usize = 64;

/// A final header of one committee that names the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub head: CertifiedHeader,
    pub committee: Hashed<Committee>,
}

/// A final head with its state. It verifies from genesis alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootSnapshot {
    /// One per committee change, up to and including the committee of `state`.
    pub handovers: Vec<Handover>,
    pub head: CertifiedHeader,
    pub state: RootState,
}

/// A [`RootSnapshot`] without the parts that the recipient already has.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootUpdate {
    pub head: CertifiedHeader,
    pub chain: ChainState,
    pub registry: Option<(Hashed<Registry>, Vec<Handover>)>,
}

impl RootSnapshot {
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.head.header.get_position() > other.head.header.get_position()
    }

    /// Proves the record of `log` under this head.
    pub fn prove_record(&self, log: LogId) -> Option<RecordProof> {
        self.state.prove_record(&self.head, log)
    }

    /// Returns the update for a recipient whose registry has `known_registry_hash`.
    pub fn create_update(&self, known_registry_hash: Option<Hash>) -> RootUpdate {
        let is_registry_known = known_registry_hash == Some(self.state.registry.get_hash());
        let registry = (!is_registry_known).then(|| (self.state.registry.clone(), self.handovers.clone()));
        RootUpdate { head: self.head.clone(), chain: self.state.chain.clone(), registry }
    }
}

impl RootUpdate {
    /// Fills in the omitted parts from `known`. The result is not verified.
    pub fn into_snapshot(self, known: &RootSnapshot) -> RootSnapshot {
        let (registry, handovers) =
            self.registry.unwrap_or_else(|| (known.state.registry.clone(), known.handovers.clone()));
        RootSnapshot { handovers, head: self.head, state: RootState { registry, chain: self.chain } }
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
    /// By epoch.
    committees: Vec<Hashed<Committee>>,
    verified_heads: VecDeque<Hash>,
}

impl RootVerifier {
    pub fn new(genesis: &Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        let memory =
            VerifierMemory { committees: vec![genesis.registry.committee.clone()], verified_heads: VecDeque::new() };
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
        let committees = &self.memory.lock().committees;
        let newest_epoch = committees.last().map_or(0, |committee| committee.epoch);
        committees.get(epoch as usize).cloned().ok_or(CertificateError::UnknownCommittee { epoch, newest_epoch })
    }

    /// Verifies the consecutive committee changes from genesis, and trusts their committees from now on.
    pub fn verify_handovers(&self, handovers: &[Handover]) -> Result<(), CertificateError> {
        handovers.iter().zip(1..).try_for_each(|(handover, epoch)| self.verify_handover(handover, epoch))
    }

    /// Verifies the change to the committee of `epoch`, whose predecessor must be known.
    pub fn verify_handover(&self, Handover { head, committee }: &Handover, epoch: u32) -> Result<(), CertificateError> {
        if head.header.committee_epoch.checked_add(1) != Some(epoch)
            || committee.epoch != epoch
            || committee.get_hash() != head.header.state.committee_hash
        {
            return Err(CertificateError::Malformed("handover does not name the next committee"));
        }
        self.verify_head(head)?;
        let committees = &mut self.memory.lock().committees;
        match committees.get(epoch as usize) {
            None => committees.push(committee.clone()),
            Some(known) if known == committee => {}
            Some(_) => return Err(CertificateError::Malformed("handover contradicts a verified committee")),
        }
        Ok(())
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
