//! Committee changes that do not stop the chain.
//!
//! Blocks follow such a *joint change* at once, and keep their `committee_epoch`, view and locks. Until the change is final, a
//! certificate for them needs a quorum of both committees. `docs/protocol/root-protocol.md` specifies the rules.

use crate::{derive::*, *};

/// How a [`Committee`] has come from a joint change.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JointOrigin {
    /// The number of joint changes since [`Committee::get_base_epoch`].
    pub epoch_offset: u32,
    /// Identifies the changing block, so that no handover of another branch names this committee.
    pub block_digest: Hash,
    /// The members, as indexes of [`Committee::list_joint_voters`] of the previous committee.
    pub members: Bitmap,
}

/// The committee that votes on a block. The default is that of [`BlockHeader::committee_epoch`].
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockVoters {
    /// Its epoch, less [`BlockHeader::committee_epoch`].
    pub epoch_offset: u32,
    /// Lets a verifier that knows only the previous committee check a joint certificate.
    pub joint_quorum: Option<JointQuorum>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JointQuorum {
    /// See [`JointOrigin::members`].
    pub members: Bitmap,
    pub quorum_size: u16,
}

/// The committee whose keys verify a certificate. The default is that of [`QuorumCertificate::committee_epoch`].
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CertificateVoters {
    /// Its epoch, less [`QuorumCertificate::committee_epoch`].
    pub epoch_offset: u32,
    /// The block is of the next committee, and the bitmaps index [`Committee::list_joint_voters`].
    pub is_joint: bool,
}

impl Committee {
    /// Returns the `committee_epoch` of this committee's blocks: the epoch of the last committee that is from no joint change.
    pub fn get_base_epoch(&self) -> u32 {
        self.epoch.saturating_sub(self.get_epoch_offset())
    }

    pub fn get_epoch_offset(&self) -> u32 {
        self.origin.as_ref().map_or(0, |origin| origin.epoch_offset)
    }

    /// Lists the members, and then the candidates.
    pub fn list_joint_voters(&self) -> impl Iterator<Item = &Satellite> {
        self.members.iter().chain(&self.candidates)
    }

    /// Returns the index in [`Self::list_joint_voters`] of the keys that `satellite` votes with.
    pub fn get_joint_index(&self, satellite: NodeId) -> Option<usize> {
        let find_candidate =
            || Some(self.members.len() + membership::find_satellite(&self.candidates, satellite).ok()?);
        self.get_index(satellite).or_else(find_candidate)
    }

    /// Returns the keys that `satellite` votes with, as a member or for a joint change that admits it.
    pub fn get_joint_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        self.get_keys(satellite).or_else(|| self.get_candidate_keys(satellite))
    }

    /// Returns a bound on the satellites whose checkpoint locks can refuse a block of this committee.
    pub fn count_lock_holders(&self) -> usize {
        self.origin.as_ref().map_or(self.members.len(), |origin| origin.members.count_bits())
    }

    /// Returns the voters of a block whose state has this committee.
    pub fn get_block_voters(&self) -> BlockVoters {
        let quorum_size = self.get_quorum_size().try_into().expect("a NodeId has 16 bits");
        let joint_quorum =
            self.origin.as_ref().map(|origin| JointQuorum { members: origin.members.clone(), quorum_size });
        BlockVoters { epoch_offset: self.get_epoch_offset(), joint_quorum }
    }

    /// Returns the voters of a certificate that this committee forms for `header`.
    pub fn get_certificate_voters(&self, header: &BlockHeader) -> CertificateVoters {
        let epoch_offset = self.get_epoch_offset();
        CertificateVoters { epoch_offset, is_joint: header.voters.epoch_offset > epoch_offset }
    }
}

impl Registry {
    /// Returns whether a committee change can be joint. Witness votes imply the lock rule `unlock`, which that needs.
    pub fn allows_joint_changes(&self) -> bool {
        self.get_format() >= FleetFormat::V5 && self.committee.has_endorsers()
    }
}

impl RootState {
    /// Ends a block that has changed the committee of `previous`. The change is joint unless it selects another finality mode or
    /// gives a member another voting key.
    pub fn finish_committee_change(&mut self, previous: &Registry, block_digest: Hash) {
        let (committee, next) = (&previous.committee, &self.registry.committee);
        let find_index = |member: &Satellite| {
            committee.get_joint_index(member.id).filter(|_| committee.get_joint_keys(member.id) == Some(&member.keys))
        };
        let Some(indexes) = Option::<Vec<_>>::from_iter(next.members.iter().map(find_index)) else { return };
        if !previous.allows_joint_changes() || next.finality != committee.finality {
            return;
        }
        let members = Bitmap::from_indexes(committee.list_joint_voters().count(), indexes);
        let origin = Some(JointOrigin { epoch_offset: committee.get_epoch_offset() + 1, block_digest, members });
        let committee = Hashed::new(Committee { origin, ..Committee::clone(next) });
        self.registry = Hashed::new(Registry { committee, ..Registry::clone(&self.registry) });
    }
}

impl BlockHeader {
    /// Checks that the signers of `certificate` can certify this header, if [`QuorumCertificate::verify`] accepts them.
    pub fn check_voters(&self, certificate: &QuorumCertificate) -> Result<(), CertificateError> {
        let CertificateVoters { epoch_offset, is_joint } = certificate.voters;
        let joint_quorum = self.voters.joint_quorum.as_ref().filter(|_| is_joint);
        if epoch_offset.checked_add(is_joint.into()) != Some(self.voters.epoch_offset)
            || is_joint != joint_quorum.is_some()
        {
            return Err(CertificateError::Malformed("the certificate is of another committee than its block"));
        }
        let Some(JointQuorum { members, quorum_size }) = joint_quorum else { return Ok(()) };
        let signers = certificate.groups.iter().flat_map(|group| group.signers.list_indexes());
        check_signer_count(signers.filter(|index| members.contains_index(*index)).count(), (*quorum_size).into())
    }
}

impl QuorumCertificate {
    /// Returns the epoch of the committee whose keys verify it.
    pub fn get_signing_epoch(&self) -> u32 {
        self.committee_epoch.saturating_add(self.voters.epoch_offset)
    }
}

impl CertifiedHeader {
    /// Returns the epoch of the committee whose keys verify it, which is the number of handovers that a verifier needs.
    pub fn get_signing_epoch(&self) -> u32 {
        self.certificate.as_ref().map_or(self.header.committee_epoch, QuorumCertificate::get_signing_epoch)
    }

    pub fn is_joint(&self) -> bool {
        self.certificate.as_ref().is_some_and(|certificate| certificate.voters.is_joint)
    }
}
