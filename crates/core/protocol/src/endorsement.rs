//! Endorsements: the validators of several centers cosign a checkpoint of any log.
//!
//! An honest validator endorses only one branch of a log, and keeps the ranges between the checkpoints that it has
//! endorsed. Witness votes prove only endorsed checkpoints, so a [`Ruling`] can always link those that may be root-final.
//! No safety rule trusts an endorser.

use crate::{codec::Statement, derive::*, *};
use std::collections::BTreeMap;

/// The most endorsing centers. Each further one adds a center whose outage costs the two-phase wait.
pub const MAX_ENDORSER_COUNT: usize = 6;
/// A single center would endorse its own fork.
pub const MIN_ENDORSER_COUNT: usize = 2;
/// The registry keeps this many sets of endorsers, and all further ones while a log is disputed.
const KEPT_ENDORSER_SET_COUNT: usize = 4;

/// The validators of one log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorser {
    pub log: LogId,
    /// In order of [`ValidatorId`].
    pub keys: Vec<BlsPublicKey>,
}

impl Endorser {
    pub fn get_quorum_size(&self) -> usize {
        compute_quorum_size(self.keys.len())
    }
}

/// A set of endorsing centers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsers {
    /// Counts the earlier sets.
    pub epoch: u32,
    /// In strictly ascending order of center.
    pub members: Vec<Endorser>,
    /// How many members must endorse a checkpoint: more than half.
    pub threshold: u8,
    /// The logs whose validators governance has left out although there was room. They do not join by themselves.
    pub excluded_logs: Vec<LogId>,
}

/// What each endorsing validator signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EndorsementStatement {
    /// See [`Endorsers::epoch`].
    pub endorsers_epoch: u32,
    pub checkpoint: Checkpoint,
}

impl Statement for EndorsementStatement {
    const DOMAIN: &'static str = "orbital/1/endorsement";
}

/// One validator's signature of an [`EndorsementStatement`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsementShare {
    /// The signer's own log.
    pub endorser: LogId,
    pub validator: ValidatorId,
    pub signature: BlsSignature,
}

/// The aggregate of a quorum of shares from each of [`Endorsers::threshold`] members.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub statement: EndorsementStatement,
    /// Indexes the concatenated keys of [`Endorsers::members`].
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

impl Endorsement {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.statement.checkpoint
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EndorsementError {
    #[error("the committee has no endorsers")]
    NoEndorsers,
    #[error("endorsement has endorsers_epoch {epoch}, expected {expected_epoch}")]
    WrongEpoch { epoch: u32, expected_epoch: u32 },
    #[error("{center_count} centers have a quorum of signers, expected at least threshold {threshold}")]
    TooFewCenters { center_count: usize, threshold: u8 },
    #[error("the endorsed checkpoint is not the last anchor of {0}, or that is disputed or already endorsed")]
    WrongCheckpoint(LogId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

/// Why a set of endorsers is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EndorsersError {
    #[error("endorser_count is {0}, expected {MIN_ENDORSER_COUNT}..={MAX_ENDORSER_COUNT} centers")]
    InvalidCount(usize),
    #[error("threshold is {threshold}, expected more than half of endorser_count {endorser_count}, and at most all")]
    InvalidThreshold { threshold: u8, endorser_count: usize },
    #[error("endorsing center {0} is unknown, retired or repeated")]
    InvalidCenter(NodeId),
    #[error("the endorsers of genesis do not match its finality mode and its centers")]
    InvalidGenesis,
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl Endorsers {
    /// Returns the current validators of `centers` as the set with `epoch`.
    pub fn new(registry: &Registry, epoch: u32, centers: &[NodeId], threshold: u8) -> Result<Self, EndorsersError> {
        registry.get_format().require_format(FleetFormat::V4, "endorsing")?;
        let endorser_count = centers.len();
        if !(MIN_ENDORSER_COUNT..=MAX_ENDORSER_COUNT).contains(&endorser_count) {
            return Err(EndorsersError::InvalidCount(endorser_count));
        }
        if !(endorser_count / 2 + 1..=endorser_count).contains(&threshold.into()) {
            return Err(EndorsersError::InvalidThreshold { threshold, endorser_count });
        }
        let is_invalid = |(index, center): &(usize, &NodeId)| {
            !registry.is_center_active(**center) || centers[..*index].contains(center)
        };
        if let Some((_, center)) = centers.iter().enumerate().find(is_invalid) {
            return Err(EndorsersError::InvalidCenter(*center));
        }
        let (logs, mut excluded_logs): (Vec<_>, Vec<_>) =
            list_current_logs(registry).partition(|log| centers.contains(&log.center));
        if endorser_count == MAX_ENDORSER_COUNT {
            excluded_logs.clear();
        }
        Ok(Self { epoch, members: create_members(registry, logs), threshold, excluded_logs })
    }

    /// Returns the endorsers of a new fleet: its first centers, all of which must endorse.
    pub(crate) fn select_for_genesis(registry: &Registry) -> Self {
        let members = create_members(registry, list_current_logs(registry).take(MAX_ENDORSER_COUNT));
        Self { epoch: 0, threshold: convert_count(members.len()), members, excluded_logs: Vec::new() }
    }

    pub fn get_member(&self, log: LogId) -> Option<&Endorser> {
        self.members.iter().find(|member| member.log == log)
    }

    pub fn list_centers(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.log.center)
    }

    pub fn create_statement(&self, checkpoint: Checkpoint) -> EndorsementStatement {
        EndorsementStatement { endorsers_epoch: self.epoch, checkpoint }
    }

    #[must_use]
    pub fn verify_share(&self, context: &CryptoContext, checkpoint: Checkpoint, share: &EndorsementShare) -> bool {
        let key = self.get_member(share.endorser).and_then(|member| member.keys.get(share.validator.get_index()));
        key.is_some_and(|key| context.verify_bls(key, &self.create_statement(checkpoint), &share.signature))
    }

    /// Lists the members of which `shares` hold no quorum.
    pub fn list_incomplete(&self, shares: &[EndorsementShare]) -> Vec<LogId> {
        let incomplete = self.members.iter().filter(|member| select_quorum(member, shares).is_none());
        incomplete.map(|member| member.log).collect()
    }

    /// Aggregates `shares` without verifying them. Returns `None` unless they hold a quorum of `threshold` members.
    pub fn aggregate_shares(
        &self,
        context: &CryptoContext,
        checkpoint: Checkpoint,
        shares: &[EndorsementShare],
    ) -> Option<Endorsement> {
        let mut signers = Bitmap::create_empty(self.list_keys().count());
        let mut signatures = Vec::new();
        for (offset, member) in self.list_offsets() {
            for (index, signature) in select_quorum(member, shares).unwrap_or_default() {
                signers.insert_index(offset + index);
                signatures.push(signature);
            }
        }
        self.check_threshold(&signers).ok()?;
        let signature = context.scheme.aggregate_bls(&signatures)?;
        Some(Endorsement { statement: self.create_statement(checkpoint), signers, signature })
    }

    pub fn verify_endorsement(
        &self,
        context: &CryptoContext,
        endorsement: &Endorsement,
    ) -> Result<(), EndorsementError> {
        if !context.scheme.verify_bls_aggregate(&[self.select_signers(context, endorsement)?], &endorsement.signature) {
            return Err(CertificateError::InvalidSignature.into());
        }
        Ok(())
    }

    /// Returns the keys and the message that the signature of `endorsement` must match, if its signers suffice.
    pub fn select_signers(
        &self,
        context: &CryptoContext,
        Endorsement { statement, signers, .. }: &Endorsement,
    ) -> Result<BlsGroup<'_>, EndorsementError> {
        self.check_epoch(statement)?;
        let keys = signers.select_members(&Vec::from_iter(self.list_keys()))?.into_iter().copied().collect();
        self.check_threshold(signers)?;
        Ok(BlsGroup { keys, message: context.compute_message(statement) })
    }

    fn check_epoch(&self, statement: &EndorsementStatement) -> Result<(), EndorsementError> {
        if self.members.is_empty() {
            return Err(EndorsementError::NoEndorsers);
        }
        if statement.endorsers_epoch != self.epoch {
            return Err(EndorsementError::WrongEpoch { epoch: statement.endorsers_epoch, expected_epoch: self.epoch });
        }
        Ok(())
    }

    /// Checks the endorsers of a genesis with `registry`.
    pub(crate) fn check_genesis(registry: &Registry) -> Result<(), EndorsersError> {
        let endorsers = registry.get_endorsers();
        let mut expected = Vec::new();
        if registry.committee.has_endorsers() {
            expected.push(Self::new(registry, 0, &Vec::from_iter(endorsers.list_centers()), endorsers.threshold)?);
        }
        (registry.extensions.endorser_sets == expected).then_some(()).ok_or(EndorsersError::InvalidGenesis)
    }

    fn check_threshold(&self, signers: &Bitmap) -> Result<(), EndorsementError> {
        let has_quorum = |(offset, member): &(usize, &Endorser)| {
            let indexes = *offset..offset + member.keys.len();
            indexes.filter(|index| signers.contains_index(*index)).count() >= member.get_quorum_size()
        };
        let center_count = self.list_offsets().filter(has_quorum).count();
        if center_count < self.threshold.into() {
            return Err(EndorsementError::TooFewCenters { center_count, threshold: self.threshold });
        }
        Ok(())
    }

    fn list_keys(&self) -> impl Iterator<Item = &BlsPublicKey> {
        self.members.iter().flat_map(|member| &member.keys)
    }

    /// Lists each member with the index of its first key in [`Endorsement::signers`].
    fn list_offsets(&self) -> impl Iterator<Item = (usize, &Endorser)> {
        self.members.iter().scan(0, |end, member| Some((std::mem::replace(end, *end + member.keys.len()), member)))
    }

    /// Returns the endorsers that follow these in `state`, unless they are the same. A center keeps its seat until its
    /// current log closes, also if evidence has closed it: a hacked center must not be able to change the set.
    fn compute_successor(&self, state: &RootState) -> Option<Self> {
        if self.members.is_empty() {
            return None;
        }
        let get_status = |log: &LogId| state.chain.logs.get(log).map(|state| &state.status);
        let (mut logs, other_logs): (Vec<_>, Vec<_>) = list_current_logs(&state.registry)
            .filter(|log| get_status(log).is_some_and(|status| *status != EpochStatus::Closed))
            .partition(|log| self.list_centers().any(|center| center == log.center));
        let open_logs = other_logs.into_iter().filter(|log| get_status(log) == Some(&EpochStatus::Open));
        let (excluded_logs, eligible_logs): (Vec<_>, Vec<_>) =
            open_logs.partition(|log| self.excluded_logs.contains(log));
        logs.extend(eligible_logs);
        let missing_count = MIN_ENDORSER_COUNT.saturating_sub(logs.len());
        let mut remaining_exclusions = self.excluded_logs.clone();
        // Otherwise the set would keep a closed log, and endorse nothing.
        if state.registry.get_format() >= FleetFormat::V5 {
            logs.extend(excluded_logs.into_iter().take(missing_count));
            remaining_exclusions.retain(|log| !logs.contains(log));
        }
        logs.truncate(MAX_ENDORSER_COUNT);
        logs.sort_unstable();
        if logs.len() < MIN_ENDORSER_COUNT || logs.iter().eq(self.members.iter().map(|member| &member.log)) {
            return None;
        }
        let absent_count = self.members.len() - usize::from(self.threshold);
        Some(Self {
            epoch: self.epoch + 1,
            threshold: convert_count(logs.len().saturating_sub(absent_count).max(logs.len() / 2 + 1)),
            members: create_members(&state.registry, logs),
            excluded_logs: remaining_exclusions,
        })
    }
}

fn convert_count(count: usize) -> u8 {
    count.try_into().expect("a count of endorsers is at most MAX_ENDORSER_COUNT")
}

/// Lists the newest log of each center that is not retired, in ascending order.
fn list_current_logs(registry: &Registry) -> impl Iterator<Item = LogId> {
    registry.list_active_centers().filter_map(|center| registry.get_current_log(center))
}

fn create_members(registry: &Registry, logs: impl IntoIterator<Item = LogId>) -> Vec<Endorser> {
    let create_member = |log| {
        let validators = registry.get_validators(log).expect("the registry has the validators of a current log");
        Endorser { log, keys: validators.members.iter().map(|keys| keys.bls).collect() }
    };
    logs.into_iter().map(create_member).collect()
}

/// Returns the signatures of `member` by validator index, if they are a quorum.
fn select_quorum(member: &Endorser, shares: &[EndorsementShare]) -> Option<BTreeMap<usize, BlsSignature>> {
    let shares = shares.iter().filter(|share| share.endorser == member.log);
    let signatures = shares.map(|share| (share.validator.get_index(), share.signature));
    let signatures = BTreeMap::from_iter(signatures.filter(|(index, _)| *index < member.keys.len()));
    (signatures.len() >= member.get_quorum_size()).then_some(signatures)
}

impl RootState {
    /// Marks the last anchor of an undisputed log as endorsed.
    pub fn apply_endorsement(&mut self, context: &CryptoContext, endorsement: &Endorsement) -> Result<(), StateError> {
        let next = self.compute_endorsed_state(endorsement)?;
        self.registry.get_endorsers().verify_endorsement(context, endorsement)?;
        self.chain.logs.insert(endorsement.get_checkpoint().log, next);
        Ok(())
    }

    /// Like [`Self::apply_endorsement`], for an endorsement whose signers and signature the caller has verified.
    pub fn apply_verified_endorsement(&mut self, endorsement: &Endorsement) -> Result<(), StateError> {
        let next = self.compute_endorsed_state(endorsement)?;
        self.registry.get_endorsers().check_epoch(&endorsement.statement)?;
        self.chain.logs.insert(endorsement.get_checkpoint().log, next);
        Ok(())
    }

    fn compute_endorsed_state(&self, endorsement: &Endorsement) -> Result<LogState, StateError> {
        let checkpoint = endorsement.get_checkpoint();
        let (state, _) = self.get_log(checkpoint.log)?;
        let anchor = state.get_cosigned_certificate().map(|certificate| &certificate.statement.checkpoint);
        if state.is_endorsed || anchor != Some(checkpoint) {
            return Err(EndorsementError::WrongCheckpoint(checkpoint.log).into());
        }
        Ok(LogState { is_endorsed: true, ..state.clone() })
    }

    /// Lets the endorsers follow the centers that an operation has added, replaced, closed or retired.
    ///
    /// That is no committee change, so the root goes on. The new endorsers sign once they have a final head with their set,
    /// and the entries until then take two phases.
    pub(crate) fn update_endorsers(&mut self) {
        let successor = self.registry.get_endorsers().compute_successor(self);
        let set_count = self.registry.extensions.endorser_sets.len() + usize::from(successor.is_some());
        let has_dispute = self.chain.logs.values().any(LogState::is_disputed);
        let obsolete_count = if has_dispute { 0 } else { set_count.saturating_sub(KEPT_ENDORSER_SET_COUNT) };
        if successor.is_some() || obsolete_count > 0 {
            let mut registry = Registry::clone(&self.registry);
            registry.extensions.endorser_sets.extend(successor);
            registry.extensions.endorser_sets.drain(..obsolete_count);
            self.registry = Hashed::new(registry);
        }
    }
}

impl Registry {
    /// Returns the endorsers of new anchors. They have no member unless the mode is [`FinalityMode::Endorsed`].
    pub fn get_endorsers(&self) -> &Endorsers {
        static NONE: Endorsers = Endorsers { epoch: 0, members: Vec::new(), threshold: 0, excluded_logs: Vec::new() };
        self.extensions.endorser_sets.last().filter(|_| self.committee.has_endorsers()).unwrap_or(&NONE)
    }

    /// Returns the [`Endorsers::epoch`] of the next set.
    pub fn get_next_endorsers_epoch(&self) -> u32 {
        self.extensions.endorser_sets.last().map_or(0, |endorsers| endorsers.epoch + 1)
    }

    /// Accepts former endorsers too, since a checkpoint that they have endorsed can be root-final beyond a dispute.
    pub(crate) fn verify_past_endorsement(
        &self,
        context: &CryptoContext,
        endorsement: &Endorsement,
    ) -> Result<(), EndorsementError> {
        let mut sets = self.extensions.endorser_sets.iter();
        let endorsers = sets.find(|endorsers| endorsers.epoch == endorsement.statement.endorsers_epoch);
        endorsers.unwrap_or(self.get_endorsers()).verify_endorsement(context, endorsement)
    }
}
