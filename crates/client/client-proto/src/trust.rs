//! What a session has verified: the newest root head, witnessed anchors, certificates and fork evidence.

use crate::{ClientError, Session};
use borsh::{BorshDeserialize, BorshSerialize};
use event_listener::Event;
use orbital_merkle::PrefixProof;
use orbital_protocol::{
    Checkpoint, CheckpointCertificate, CryptoContext, Ed25519PublicKey, ForkEvidence, Genesis, Hash, LogId, LogState,
    RegistryHistory, RootAnchor, RootSnapshot, RootVerifier, SignatureScheme, WitnessedAnchors,
};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// All clients of a block receive its receipt within a few blocks' time.
const CACHED_CERTIFICATE_COUNT: usize = 256;
const MAX_CERTIFICATES_PER_LOG: usize = 32;

/// What a client remembers between runs.
/// Everything in it is verified again on loading, so it needs no checksum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedState {
    pub genesis_hash: Hash,
    pub head: RootSnapshot,
    pub certificates: Vec<CheckpointCertificate>,
    pub evidence: Vec<ForkEvidence>,
    pub witnessed_anchors: Vec<RootAnchor>,
}

impl Session {
    /// Returns the state of `log` in the newest head, with the largest root-final anchor, which may be a witnessed one.
    pub fn get_root_log(&self, log: LogId) -> Option<LogState> {
        let root = self.0.trust.root.read();
        root.witnessed_anchors.get_log_state(&root.head, log)
    }

    /// Returns the largest root-final anchor of `log`, under the final head or a witnessed header.
    pub fn get_newest_anchor(&self, log: LogId) -> Option<RootAnchor> {
        let root = self.0.trust.root.read();
        root.witnessed_anchors.get_newest_anchor(&root.head, log)
    }

    /// Returns the number of entries of `log` that are known to be root-final.
    pub fn get_root_final_size(&self, log: LogId) -> u64 {
        let root = self.0.trust.root.read();
        root.witnessed_anchors.get_root_final_size(&root.head, log)
    }

    /// Returns a number that grows with each new head, witnessed anchor and piece of evidence.
    pub fn get_change_count(&self) -> u64 {
        self.0.trust.change_count.load(Ordering::SeqCst)
    }

    /// Verifies `state` and adds it to what the session knows.
    pub fn merge_state(&self, state: SavedState) -> Result<(), ClientError> {
        let trust = &self.0.trust;
        trust.accept_head(state.head)?;
        state.witnessed_anchors.into_iter().try_for_each(|anchor| trust.accept_witnessed_anchor(anchor))?;
        for certificate in state.certificates {
            // The file is one more source of samples, and each of its certificates takes its own slot.
            let source = Ed25519PublicKey(certificate.get_checkpoint().root.0);
            trust.sample_certificate(source, &trust.verify_certificate(&certificate)?.certificate);
        }
        state.evidence.into_iter().try_for_each(|evidence| trust.accept_evidence(evidence))
    }

    pub fn collect_state(&self) -> SavedState {
        let trust = &self.0.trust;
        let audits = trust.audits.lock().clone();
        let certificates = audits
            .values()
            .flat_map(|audit| audit.reference.iter().chain(audit.samples.values()).take(MAX_CERTIFICATES_PER_LOG));
        let root = trust.get_root();
        SavedState {
            genesis_hash: self.get_context().genesis_hash,
            head: (*root.head).clone(),
            witnessed_anchors: root.witnessed_anchors.list_anchors().cloned().collect(),
            certificates: certificates.map(|certificate| (**certificate).clone()).collect(),
            evidence: trust.list_pending_evidence().iter().map(|evidence| (**evidence).clone()).collect(),
        }
    }
}

/// A certificate whose signatures have been verified.
#[derive(Debug)]
pub(crate) struct VerifiedCertificate {
    pub certificate: Arc<CheckpointCertificate>,
    /// The size of the last anchor with which the tree was found to agree.
    pub consistent_anchor_size: AtomicU64,
}

/// The lock is held during verification, so that concurrent clients verify each checkpoint once.
type CertificateSlot = Arc<Mutex<Option<Arc<VerifiedCertificate>>>>;

/// The certificates of one log that await comparison.
#[derive(Clone, Debug, Default)]
pub(crate) struct LogAudit {
    /// The largest certificate that has been compared with all earlier samples.
    pub reference: Option<Arc<CheckpointCertificate>>,
    /// The newest certificate from each validator since the last comparison.
    pub samples: BTreeMap<Ed25519PublicKey, Arc<CheckpointCertificate>>,
}

/// What the root has made final. A new head replaces the witnessed anchors that it covers in one step.
#[derive(Clone)]
pub(crate) struct VerifiedRoot {
    pub head: Arc<RootSnapshot>,
    pub witnessed_anchors: Arc<WitnessedAnchors>,
}

pub(crate) struct TrustStore {
    pub genesis: Genesis,
    pub verifier: RootVerifier,
    /// It may end at an older head.
    pub registry_history: Mutex<Arc<RegistryHistory>>,
    pub known_operations: Mutex<crate::known_operations::KnownOperations>,
    root: RwLock<VerifiedRoot>,
    /// It is notified of each new head, witnessed anchor and piece of evidence.
    pub change: Event,
    change_count: AtomicU64,
    certificates: Mutex<VecDeque<(Checkpoint, CertificateSlot)>>,
    pub audits: Mutex<BTreeMap<LogId, LogAudit>>,
    evidence: RwLock<BTreeMap<LogId, Arc<ForkEvidence>>>,
}

impl TrustStore {
    pub fn new(genesis: &Genesis, scheme: Arc<dyn SignatureScheme>) -> Self {
        let verifier = RootVerifier::new(genesis, scheme);
        let registry_history = RegistryHistory::reconstruct(verifier.get_context(), genesis, &genesis.registry, []);
        Self {
            genesis: genesis.clone(),
            verifier,
            registry_history: Mutex::new(Arc::new(registry_history)),
            known_operations: Mutex::default(),
            root: RwLock::new(VerifiedRoot {
                head: Arc::new(genesis.create_snapshot()),
                witnessed_anchors: Arc::default(),
            }),
            change: Event::new(),
            change_count: AtomicU64::new(0),
            certificates: Mutex::default(),
            audits: Mutex::default(),
            evidence: RwLock::default(),
        }
    }

    fn record_change(&self) {
        self.change_count.fetch_add(1, Ordering::SeqCst);
        self.change.notify(usize::MAX);
    }

    pub fn get_context(&self) -> &CryptoContext {
        self.verifier.get_context()
    }

    pub fn get_head(&self) -> Arc<RootSnapshot> {
        self.root.read().head.clone()
    }

    pub fn get_root(&self) -> VerifiedRoot {
        self.root.read().clone()
    }

    /// Verifies and keeps `anchor` if it makes further entries root-final.
    pub fn accept_witnessed_anchor(&self, anchor: RootAnchor) -> Result<(), ClientError> {
        let root = &mut *self.root.write();
        let result = Arc::make_mut(&mut root.witnessed_anchors).insert_anchor(&self.verifier, &root.head, anchor);
        let is_new = result.map_err(ClientError::from_invalid_answer)?;
        if is_new {
            self.record_change();
        }
        Ok(())
    }

    /// Verifies `snapshot`, and keeps it if it is newer than the current head.
    pub fn accept_head(&self, snapshot: RootSnapshot) -> Result<(), ClientError> {
        self.verifier.verify_snapshot(&snapshot).map_err(ClientError::from_invalid_answer)?;
        let mut root = self.root.write();
        check_same_block(&root.head, &snapshot.head.header)?;
        if snapshot.is_newer_than(&root.head) {
            Arc::make_mut(&mut root.witnessed_anchors).prune_anchors(&snapshot);
            root.head = Arc::new(snapshot);
            self.record_change();
        }
        Ok(())
    }

    /// Verifies the signatures of `certificate`, unless its checkpoint is already known to be certified, and returns
    /// a certificate for that checkpoint that was verified.
    pub fn verify_certificate(
        &self,
        certificate: &CheckpointCertificate,
    ) -> Result<Arc<VerifiedCertificate>, ClientError> {
        let checkpoint = *certificate.get_checkpoint();
        let (slot, rival_slots) = self.get_slots(checkpoint);
        let verified = {
            let mut slot = slot.lock();
            if let Some(verified) = &*slot {
                return Ok(verified.clone());
            }
            let head = self.get_head();
            let validators = head.state.registry.get_validators(checkpoint.log);
            let validators =
                validators.ok_or_else(|| ClientError::InvalidAnswer(format!("{} is unknown", checkpoint.log)))?;
            certificate.verify(self.get_context(), validators).map_err(ClientError::from_invalid_answer)?;
            let certificate = Arc::new(certificate.clone());
            slot.insert(Arc::new(VerifiedCertificate { certificate, consistent_anchor_size: AtomicU64::new(0) }))
                .clone()
        };
        for rival in rival_slots.iter().filter_map(|slot| slot.lock().clone()) {
            self.accept_conflict(&rival.certificate, certificate, None)?;
        }
        Ok(verified)
    }

    /// Returns the cache slot of `checkpoint` and those of other roots at the same size.
    fn get_slots(&self, checkpoint: Checkpoint) -> (CertificateSlot, Vec<CertificateSlot>) {
        let mut slots = self.certificates.lock();
        if let Some((_, slot)) = slots.iter().find(|(cached, _)| *cached == checkpoint) {
            if slot.try_lock().is_some_and(|verified| verified.is_some()) {
                return (slot.clone(), Vec::new());
            }
        } else {
            slots.truncate(CACHED_CERTIFICATE_COUNT - 1);
            slots.push_front((checkpoint, CertificateSlot::default()));
        }
        let same_size =
            slots.iter().filter(|(cached, _)| (cached.log, cached.size) == (checkpoint.log, checkpoint.size));
        let (own, rivals): (Vec<_>, Vec<_>) = same_size.partition(|(cached, _)| *cached == checkpoint);
        (own[0].1.clone(), rivals.into_iter().map(|(_, slot)| slot.clone()).collect())
    }

    /// Queues a verified certificate that `source` sent for comparison with the others.
    pub fn sample_certificate(&self, source: Ed25519PublicKey, certificate: &Arc<CheckpointCertificate>) {
        let mut audits = self.audits.lock();
        let audit = audits.entry(certificate.get_checkpoint().log).or_default();
        if audit.reference.is_none() {
            audit.reference = Some(certificate.clone());
        } else {
            audit.samples.insert(source, certificate.clone());
        }
    }

    /// Records that two certificates contradict each other.
    pub fn accept_conflict(
        &self,
        smaller: &CheckpointCertificate,
        larger: &CheckpointCertificate,
        prefix: Option<PrefixProof>,
    ) -> Result<(), ClientError> {
        self.accept_evidence(ForkEvidence { smaller: smaller.clone(), larger: larger.clone(), prefix })
    }

    pub fn accept_evidence(&self, evidence: ForkEvidence) -> Result<(), ClientError> {
        let log = evidence.get_log();
        if self.get_evidence(log).is_none() {
            let head = self.get_head();
            let validators = head.state.registry.get_validators(log).ok_or(ClientError::UnknownCenter(log.center))?;
            let culprits = evidence.verify(self.get_context(), validators).map_err(ClientError::from_invalid_answer)?;
            tracing::warn!(%log, ?culprits, "the center's validators certified two branches");
            let mut known_evidence = self.evidence.write();
            known_evidence.insert(log, Arc::new(evidence));
            self.record_change();
        }
        Ok(())
    }

    pub fn get_evidence(&self, log: LogId) -> Option<Arc<ForkEvidence>> {
        self.evidence.read().get(&log).cloned()
    }

    /// Returns the evidence about epochs that the root has not closed.
    pub fn list_pending_evidence(&self) -> Vec<Arc<ForkEvidence>> {
        let head = self.get_head();
        let evidence = self.evidence.read();
        evidence
            .values()
            .filter(|evidence| head.state.get_active_validators(evidence.get_log()).is_some())
            .cloned()
            .collect()
    }
}

/// Fails if the final header `other` has the position of `head` but is another block.
pub(crate) fn check_same_block(head: &RootSnapshot, other: &orbital_protocol::BlockHeader) -> Result<(), ClientError> {
    let known = &head.head.header;
    if known.get_position() == other.get_position() && known != other {
        let known_hash = known.compute_id().hash;
        let other_hash = other.compute_id().hash;
        return Err(ClientError::ConflictingHeads { height: known.height, known_hash, other_hash });
    }
    Ok(())
}
