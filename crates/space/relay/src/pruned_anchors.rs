//! Returns to the ground the certificates of anchors that a final head has overtaken on a satellite.
//!
//! The satellite may be the only holder of a forked log's other branch. Validators compare each certificate with their log.
//! A restart empties the replica's pool, so the satellite also stores the certificates that a later head may overtake.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{AnchorCertificate, NodeId, RootState};
use orbital_root::Replica;
use std::collections::{BTreeMap, BTreeSet};

/// Per center, so that a faulty one displaces no other's certificates.
const MAX_CERTIFICATE_COUNT: usize = 8;
/// It bounds the verifications that a faulty satellite causes.
const MAX_COUNT_PER_PASS: usize = 32;
/// With a WAN, any gateway reaches the validators, and one may be faulty.
const RECIPIENT_COUNT: usize = 2;

/// By center, oldest first, each with the gateways to which it was sent.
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
    }

    pub fn handle_certificates(&mut self, peer: NodeId, certificates: Vec<AnchorCertificate>) {
        if self.passes.insert(peer, true) != Some(true) {
            self.received.extend(certificates.into_iter().take(MAX_COUNT_PER_PASS));
        }
    }

    pub fn poll_certificates(&mut self, peer: NodeId, has_wan: bool) -> Option<Vec<AnchorCertificate>> {
        let has_sent = self.passes.get_mut(&peer).filter(|has_sent| peer.is_center() && !**has_sent)?;
        let recipient_count = if has_wan { RECIPIENT_COUNT } else { 1 };
        let mut certificates = Vec::new();
        for (_, unsent) in self.unsent.iter_mut().filter(|(center, _)| has_wan || **center == peer) {
            unsent.retain_mut(|(certificate, recipients)| {
                if certificates.len() < MAX_COUNT_PER_PASS && recipients.insert(peer) {
                    certificates.push(certificate.clone());
                }
                recipients.len() < recipient_count
            });
        }
        *has_sent = !certificates.is_empty();
        has_sent.then_some(certificates)
    }
}
