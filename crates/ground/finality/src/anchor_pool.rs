//! Anchor shares, and the certificates that the root has not finalized yet.

use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::*;
use std::collections::{BTreeMap, VecDeque};

/// An honest validator has few anchors in progress at once.
const MAX_SHARES_PER_VALIDATOR: usize = 4;
/// A week of root outage at the default interval. Beyond it, neighboring anchors merge.
const MAX_CERTIFICATE_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct AnchorPool {
    shares: BTreeMap<ValidatorId, VecDeque<(AnchorStatement, BlsSignature)>>,
    /// By size. All match the local log and lie above `final_size`.
    certificates: BTreeMap<u64, AnchorCertificate>,
    final_size: u64,
}

impl AnchorPool {
    /// Returns the size of the newest anchor, final or not.
    pub(crate) fn get_anchored_size(&self) -> u64 {
        self.certificates.last_key_value().map_or(self.final_size, |(size, _)| *size)
    }

    pub(crate) fn is_missing(&self, size: u64) -> bool {
        size > self.final_size && !self.certificates.contains_key(&size)
    }

    pub(crate) fn list_certificates(&self) -> impl DoubleEndedIterator<Item = &AnchorCertificate> {
        self.certificates.values()
    }

    pub(crate) fn add_share(&mut self, validator: ValidatorId, statement: AnchorStatement, signature: BlsSignature) {
        let shares = self.shares.entry(validator).or_default();
        shares.retain(|share| share.0 != statement);
        shares.truncate(MAX_SHARES_PER_VALIDATOR - 1);
        shares.push_front((statement, signature));
    }

    /// Returns a verified certificate if a quorum of valid shares exists. Checks single shares only if the sum fails.
    pub(crate) fn aggregate_shares(
        &mut self,
        context: &CryptoContext,
        validators: &ValidatorSet,
        statement: AnchorStatement,
    ) -> Option<AnchorCertificate> {
        let aggregate = |pool: &Self| {
            let find_share = |(validator, shares): (&ValidatorId, &VecDeque<(AnchorStatement, BlsSignature)>)| {
                shares.iter().find(|share| share.0 == statement).map(|share| (*validator, share.1))
            };
            let shares: Vec<_> = pool.shares.iter().filter_map(find_share).collect();
            let certificate = || AnchorCertificate::aggregate(context, validators, statement, &shares);
            (shares.len() >= validators.get_quorum_size())
                .then(|| certificate().filter(|certificate| certificate.verify(context, validators).is_ok()))
        };
        aggregate(self)?.or_else(|| {
            for (validator, shares) in &mut self.shares {
                let is_valid = |signature| {
                    validators
                        .get_keys(*validator)
                        .is_some_and(|keys| context.verify_bls(&keys.bls, &statement, &signature))
                };
                shares.retain(|share| share.0 != statement || is_valid(share.1));
            }
            aggregate(self)?
        })
    }

    pub(crate) fn add_certificate(&mut self, certificate: AnchorCertificate) {
        if self.certificates.len() >= MAX_CERTIFICATE_COUNT {
            // The oldest sizes are boundaries of blocks in flight, and the newest is the one that users wait for.
            let middle_size = self.certificates.keys().nth(MAX_CERTIFICATE_COUNT / 2).copied();
            self.certificates.retain(|size, _| Some(*size) != middle_size);
        }
        self.certificates.insert(certificate.statement.checkpoint.size, certificate);
    }

    /// Returns whether the next anchor now starts at a size that was no boundary before.
    pub(crate) fn set_final_size(&mut self, final_size: u64) -> bool {
        let is_new_boundary = self.is_missing(final_size);
        self.final_size = final_size;
        self.certificates = self.certificates.split_off(&(final_size + 1));
        is_new_boundary
    }

    /// Returns the newest anchor on top of the final one, if other anchors lie between them.
    pub(crate) fn read_merged_anchor(&self, view: &dyn LogView) -> Result<Option<Anchor>, MerkleError> {
        if self.certificates.len() <= 1 {
            return Ok(None);
        }
        let read_anchor = |(size, certificate): (&u64, &AnchorCertificate)| {
            Ok(Anchor { certificate: certificate.clone(), range: CompactRange::read(view, self.final_size, *size)? })
        };
        self.certificates.last_key_value().map(read_anchor).transpose()
    }

    /// Lists the anchors from `first_size` on, each on top of its predecessor.
    pub(crate) fn read_anchors<'a>(
        &'a self,
        view: &'a dyn LogView,
        first_size: u64,
    ) -> impl Iterator<Item = Result<Anchor, MerkleError>> + 'a {
        self.certificates.range(first_size..).map(move |(&size, certificate)| {
            let start = self.certificates.range(..size).next_back().map_or(self.final_size, |(start, _)| *start);
            Ok(Anchor { certificate: certificate.clone(), range: CompactRange::read(view, start, size)? })
        })
    }
}
