//! Branches of a forked log. A branch is a string, with one entry per character.

use crate::forge::Forge;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;

pub fn create_branch(branch: &str) -> FillerLog {
    let mut tree = FillerLog::default();
    for byte in branch.bytes() {
        tree.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::OperatorAction { bytes: vec![byte] }));
    }
    tree
}

pub fn compute_checkpoint(log: LogId, branch: &str) -> Checkpoint {
    Checkpoint::read(&create_branch(branch), log, branch.len() as u64).unwrap()
}

impl Forge {
    pub fn anchor_branch(&self, log: LogId, previous_size: u64, branch: &str) -> Anchor {
        self.fleet.sign_anchor(&create_branch(branch), log, previous_size, 1..=5)
    }

    /// Returns `branch` with the range from `closing_size`, and an endorsement by `endorsers`.
    pub fn endorse_branch(&self, endorsers: &Endorsers, log: LogId, closing_size: u64, branch: &str) -> EndorsedAnchor {
        let anchor = self.anchor_branch(log, closing_size, branch);
        EndorsedAnchor { endorsement: self.fleet.sign_endorsement(endorsers, *anchor.get_checkpoint()), anchor }
    }

    pub fn sign_denial(&self, signer: u16, log: LogId, exception: Option<EndorsedAnchor>) -> SignedDenial {
        let denial = Denial { log, exception: exception.as_ref().map(|exception| *exception.get_checkpoint()) };
        let (signer, signature) = self.sign_as_satellites(&denial, &[signer])[0];
        SignedDenial { log, exception, signer, signature }
    }

    /// Aggregates `denials` in a ruling with one step for each of `anchors`, whether or not that is valid. A denial goes with
    /// the step of its checkpoint, or else with the last one.
    pub fn assemble_ruling(
        &self,
        denials: &[SignedDenial],
        anchors: &[Anchor],
        kept: Option<EndorsedAnchor>,
    ) -> Ruling {
        let committee = &self.genesis.registry.committee;
        let mut groups = vec![Bitmap::create_empty(committee.members.len()); 1 + anchors.len()];
        for signed in denials {
            let group_index = signed.get_denial().exception.map_or(0, |checkpoint| {
                let position = anchors.iter().position(|anchor| *anchor.get_checkpoint() == checkpoint);
                position.map_or(anchors.len(), |position| position + 1)
            });
            groups[group_index].insert_index(committee.get_index(signed.signer).unwrap());
        }
        let signatures = Vec::from_iter(denials.iter().map(|signed| signed.signature));
        let create_step = |(anchor, signers): (&Anchor, _)| RulingStep { range: anchor.range.clone(), signers };
        Ruling {
            log: denials[0].log,
            signers: groups.remove(0),
            steps: anchors.iter().zip(groups).map(create_step).collect(),
            kept,
            signature: self.fleet.context.scheme.aggregate_bls(&signatures).unwrap(),
            committee_difference: None,
        }
    }

    /// Returns the denial of a satellite that has cosigned `branches`, and is locked on the last of them.
    pub fn create_plain_denial(&self, log: LogId, branches: &[&str]) -> PlainDenial {
        let certificates = Vec::from_iter(branches.iter().map(|branch| self.anchor_branch(log, 0, branch).certificate));
        let lock = certificates.last().cloned();
        let cosigned = Some(Claims::new(log, certificates).certificates);
        PlainDenial { log, exception: lock.map(|lock| DenialException { lock, cosigned }) }
    }
}

/// Returns the answers of endorsing validators that each know only two neighbors among the claims of `request`, and so
/// no range from the closing checkpoint. `find_branch` names the branch of a checkpoint.
pub fn list_pairwise_links<'a>(
    request: &ResolutionRequest,
    find_branch: impl Fn(&Checkpoint) -> &'a str,
) -> Vec<Resolution> {
    let link_pair = |pair: &[AnchorCertificate]| {
        let [start, end] = [&pair[0], &pair[1]].map(|claim| claim.statement.checkpoint);
        let pair = ResolutionRequest { start_size: start.size, claims: Claims::new(end.log, [pair[1].clone()]) };
        let branch = find_branch(&end);
        pair.read_resolution(&create_branch(branch)).filter(|_| branch.starts_with(find_branch(&start)))
    };
    request.claims.certificates.windows(2).filter_map(link_pair).collect()
}

/// Returns whether, without endorsers, the tail beyond `closing_branch` may stay undecided among `satellite_count` satellites: more than `f`
/// are silent, or two conflicting branches each have more than `f` that are silent or locked on them, or one such branch has
/// at most `f` locks and none of `claims`. `locks` has the locked branch of each satellite that is not silent.
pub fn is_plain_tail_undecidable(
    satellite_count: usize,
    closing_branch: &str,
    claims: &[&str],
    locks: &[&str],
) -> bool {
    let quorum_size = compute_quorum_size(satellite_count);
    let is_undenied = |branch: &&str| locks.iter().filter(|lock| !lock.starts_with(*branch)).count() < quorum_size;
    let tail_locks = locks.iter().filter(|lock| lock.starts_with(closing_branch));
    let branches = tail_locks.flat_map(|lock| (closing_branch.len() + 1..=lock.len()).map(|size| &lock[..size]));
    let undenied = Vec::from_iter(branches.filter(is_undenied));
    let predates_closing = |branch: &&str| {
        claims.iter().any(|claim| claim.starts_with(*branch))
            || locks.iter().filter(|lock| lock.starts_with(*branch)).count() > satellite_count - quorum_size
    };
    locks.len() < quorum_size
        || !undenied.iter().all(predates_closing)
        || undenied.iter().any(|left| undenied.iter().any(|right| !is_consistent(left, right)))
}

pub fn is_consistent(left: &str, right: &str) -> bool {
    left.starts_with(right) || right.starts_with(left)
}
