//! Returns to the ground the certificates of anchors that a final head has overtaken on a satellite.
//!
//! The satellite may be the only holder of a forked log's other branch. Validators compare each certificate with their log.
//! From format 5 on, the satellite repeats it in each pass until they have found it on the root's branch, or the log is closed.
//! A restart empties the replica's pool, so the satellite also stores the certificates that a later head may overtake.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{AnchorCertificate, Checkpoint, FleetFormat, LogId, NodeId, Registry, RootState, ValidatorId};
use orbital_root::Replica;
use std::collections::{BTreeMap, BTreeSet};

/// Per center, so that a faulty one displaces no other's certificates.
const MAX_CERTIFICATE_COUNT: usize = 8;
/// It bounds the verifications that a faulty satellite causes.
const MAX_COUNT_PER_PASS: usize = 32;
/// With a WAN, any gateway reaches the validators, and one may be faulty.
const RECIPIENT_COUNT: usize = 2;

/// By center, oldest first, each with the gateways that have confirmed it. Before format 5, sending counts as that.
type UnsentCertificates = BTreeMap<NodeId, Vec<(AnchorCertificate, BTreeSet<NodeId>)>>;

/// The content of [`crate::RecordName::Anchors`].
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredAnchors {
    unsent: UnsentCertificates,
    /// The last certificate of each branch beyond the final head.
    pending: Vec<AnchorCertificate>,
}

#[derive(Default)]
pub(crate) struct PrunedAnchors {
    /// This field and the next two are a satellite's.
    unsent: UnsentCertificates,
    /// Those that were pending before the last start, until the final head reaches their size.
    restored: Vec<AnchorCertificate>,
    stored: StoredAnchors,
    /// The peers that have answered in their open pass, each with whether that pass has had its one message.
    passes: BTreeMap<NodeId, bool>,
    /// On a gateway. They are not verified.
    pub received: Vec<AnchorCertificate>,
    /// On a gateway: what each satellite has sent in its open pass, with the validators that have matched it.
    unconfirmed: BTreeMap<NodeId, Vec<(Checkpoint, BTreeSet<ValidatorId>)>>,
    /// On a satellite: whether an anchor has arrived outside a block since the last record.
    pub has_unsaved_anchor: bool,
}

impl PrunedAnchors {
    /// A pending certificate goes to the ground now, since the final branch may stay shorter, and again once it is overtaken.
    pub fn new(stored: StoredAnchors) -> Self {
        let StoredAnchors { unsent, pending } = stored.clone();
        let mut anchors = Self { unsent, restored: pending.clone(), stored, ..Self::default() };
        pending.into_iter().for_each(|certificate| anchors.insert_certificate(certificate));
        anchors
    }

    pub fn follow_head(&mut self, state: &RootState) {
        let is_closed = |log| state.chain.logs.get(&log).is_some_and(|log| !log.status.is_active());
        for unsent in self.unsent.values_mut() {
            unsent.retain(|(certificate, _)| !is_closed(certificate.statement.checkpoint.log));
        }
        for certificate in std::mem::take(&mut self.restored) {
            let checkpoint = certificate.statement.checkpoint;
            match state.chain.logs.get(&checkpoint.log) {
                Some(log) if !log.status.is_active() || log.get_checkpoint(checkpoint.log) == checkpoint => {}
                Some(log) if log.get_size() >= checkpoint.size => self.insert_certificate(certificate),
                _ => self.restored.push(certificate),
            }
        }
    }

    /// Returns the record if it has changed.
    pub fn take_record(&mut self, replica: &Replica) -> Option<StoredAnchors> {
        self.has_unsaved_anchor = false;
        let mut by_center: BTreeMap<NodeId, Vec<&AnchorCertificate>> = BTreeMap::new();
        for certificate in self.restored.iter().chain(replica.list_branch_certificates()) {
            let pending = by_center.entry(certificate.statement.checkpoint.log.center).or_default();
            if pending.len() < MAX_CERTIFICATE_COUNT && !pending.contains(&certificate) {
                pending.push(certificate);
            }
        }
        let pending = by_center.into_values().flatten().cloned().collect();
        let record = StoredAnchors { unsent: self.unsent.clone(), pending };
        (record != self.stored).then(|| {
            self.stored = record.clone();
            record
        })
    }

    pub fn insert_certificate(&mut self, certificate: AnchorCertificate) {
        let unsent = self.unsent.entry(certificate.statement.checkpoint.log.center).or_default();
        unsent.retain(|(known, _)| *known != certificate);
        if unsent.len() == MAX_CERTIFICATE_COUNT {
            unsent.remove(unsent.iter().position(|(_, recipients)| !recipients.is_empty()).unwrap_or(unsent.len() - 1));
        }
        unsent.push((certificate, BTreeSet::new()));
    }

    pub fn record_answer(&mut self, peer: NodeId) {
        self.passes.entry(peer).or_default();
    }

    pub fn close_session(&mut self, peer: NodeId) {
        self.passes.remove(&peer);
        self.unconfirmed.remove(&peer);
    }

    pub fn handle_certificates(&mut self, peer: NodeId, mut certificates: Vec<AnchorCertificate>) {
        if self.passes.insert(peer, true) != Some(true) {
            certificates.truncate(MAX_COUNT_PER_PASS);
            let checkpoints = certificates.iter().map(|certificate| certificate.statement.checkpoint);
            self.unconfirmed.insert(peer, checkpoints.map(|checkpoint| (checkpoint, BTreeSet::new())).collect());
            self.received.extend(certificates);
        }
    }

    /// `validator` of `log` has authenticated the connection.
    pub fn handle_match(&mut self, log: LogId, validator: ValidatorId, checkpoint: &Checkpoint) {
        let unconfirmed = self.unconfirmed.values_mut().flatten();
        for (_, validators) in unconfirmed.filter(|(known, _)| known == checkpoint && known.log == log) {
            validators.insert(validator);
        }
    }

    /// A fork has at least three faulty validators, so it takes a quorum to confirm a checkpoint.
    pub fn poll_confirmations(&mut self, peer: NodeId, registry: &Registry) -> Option<Vec<Checkpoint>> {
        let is_confirmed = |(checkpoint, validators): &mut (Checkpoint, BTreeSet<ValidatorId>)| {
            registry.get_validators(checkpoint.log).is_some_and(|set| validators.len() >= set.get_quorum_size())
        };
        let unconfirmed = self.unconfirmed.get_mut(&peer).filter(|_| needs_confirmation(registry))?;
        let confirmed = Vec::from_iter(unconfirmed.extract_if(.., is_confirmed).map(|(checkpoint, _)| checkpoint));
        (!confirmed.is_empty()).then_some(confirmed)
    }

    pub fn handle_confirmations(&mut self, gateway: NodeId, checkpoints: &[Checkpoint], registry: &Registry) {
        let has_wan = registry.parameters.has_wan;
        let recipient_count = if has_wan { RECIPIENT_COUNT.min(registry.list_active_centers().count()) } else { 1 };
        for (_, unsent) in self.unsent.iter_mut().filter(|(center, _)| has_wan || **center == gateway) {
            unsent.retain_mut(|(certificate, recipients)| {
                if checkpoints.contains(&certificate.statement.checkpoint) {
                    recipients.insert(gateway);
                }
                recipients.len() < recipient_count
            });
        }
    }

    pub fn poll_certificates(&mut self, peer: NodeId, registry: &Registry) -> Option<Vec<AnchorCertificate>> {
        let has_sent = self.passes.get_mut(&peer).filter(|has_sent| peer.is_center() && !**has_sent)?;
        let reachable = self.unsent.iter().filter(|(center, _)| registry.parameters.has_wan || **center == peer);
        let unsent = reachable.flat_map(|(_, unsent)| unsent).filter(|(_, recipients)| !recipients.contains(&peer));
        let certificates = Vec::from_iter(unsent.map(|(certificate, _)| certificate.clone()).take(MAX_COUNT_PER_PASS));
        *has_sent = !certificates.is_empty();
        if certificates.is_empty() {
            return None;
        }
        if !needs_confirmation(registry) {
            let checkpoints = Vec::from_iter(certificates.iter().map(|certificate| certificate.statement.checkpoint));
            self.handle_confirmations(peer, &checkpoints, registry);
        }
        Some(certificates)
    }
}

fn needs_confirmation(registry: &Registry) -> bool {
    registry.get_format() >= FleetFormat::V5
}
