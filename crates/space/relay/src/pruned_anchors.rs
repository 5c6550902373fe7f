//! Returns to the ground the certificates of anchors that a final head has overtaken on a satellite.
//!
//! The satellite may be the only holder of a forked log's other branch. Validators compare each certificate with their log.

use orbital_protocol::{AnchorCertificate, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// Per center, so that a faulty one displaces no other's certificates.
const MAX_CERTIFICATE_COUNT: usize = 8;
/// It bounds the verifications that a faulty satellite causes.
const MAX_COUNT_PER_PASS: usize = 32;
/// With a WAN, any gateway reaches the validators, and one may be faulty.
const RECIPIENT_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct PrunedAnchors {
    /// On a satellite: by center, oldest first, each with the gateways to which it was sent.
    unsent: BTreeMap<NodeId, Vec<(AnchorCertificate, BTreeSet<NodeId>)>>,
    /// The peers that have answered in their open pass, each with whether that pass has had its one message.
    passes: BTreeMap<NodeId, bool>,
    /// On a gateway. They are not verified.
    pub received: Vec<AnchorCertificate>,
}

impl PrunedAnchors {
    pub fn insert_certificate(&mut self, certificate: AnchorCertificate) {
        let unsent = self.unsent.entry(certificate.statement.checkpoint.log.center).or_default();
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
