//! A validator's part in the endorsement of every center's checkpoints.
//!
//! Any two checkpoints of a log that it endorses beyond a final head lie on one branch, and it can show the range between
//! them. That lets the root rule on every fork while one endorsing center is honest (`docs/protocol/root-protocol.md`).

mod adoption;
mod chain;
mod reports;

pub use reports::{EndorserMessage, EndorserReport};

use crate::FinalityError;
use adoption::Adoption;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use orbital_protocol::*;
use reports::Recovery;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The most checkpoints of one log beyond the final head: four weeks of periodic anchors, or 2,048 hazardous commands.
pub const MAX_CHAIN_LENGTH: usize = 2048;
/// A log can add this many checkpoints at once, and then two per `anchor_delay_ms`, which is twice its honest rate.
pub const ENDORSEMENT_BURST_COUNT: u64 = 16;

/// What an endorser stores. Each one replaces the previous one.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsementRecord {
    chains: BTreeMap<LogId, Chain>,
    /// The largest checkpoints that peers have reported and that `chains` lacks. A lost or newer record may have held them.
    reported: BTreeMap<LogId, AnchorCertificate>,
}

/// The driver must make `record` durable before it sends any message of these or later effects. Otherwise a restarted
/// validator could endorse a second branch. Messages may be lost.
#[derive(Default)]
#[must_use]
pub struct EndorserEffects {
    pub record: Option<EndorsementRecord>,
    /// Each goes to one other validator of the log, or to all.
    pub peer_messages: Vec<(LogId, Option<ValidatorId>, EndorserMessage)>,
    pub gateway_messages: Vec<(NodeId, ToGateway)>,
}

/// This validator's key among the endorsers.
#[derive(Clone)]
struct Membership {
    log: LogId,
    member_count: usize,
    signer: Arc<dyn Signer>,
}

pub struct EndorsementSigner {
    context: CryptoContext,
    signers: Vec<Arc<dyn Signer>>,
    head: Arc<RootSnapshot>,
    membership: Option<Membership>,
    /// `None` until enough peers have reported.
    record: Option<EndorsementRecord>,
    is_record_changed: bool,
    /// Present from the start until enough peers have reported.
    recovery: Option<Recovery>,
    adoptions: BTreeMap<LogId, Adoption>,
    forked_logs: BTreeSet<LogId>,
    /// The pending operations that close each log.
    closings: BTreeMap<OperationId, Vec<LogId>>,
    /// When each log has its whole [`ENDORSEMENT_BURST_COUNT`] again.
    refill_times: BTreeMap<LogId, MissionTime>,
    effects: EndorserEffects,
}

impl EndorsementSigner {
    /// `head` is verified. `record` is absent on a new, wiped or corrupt disk.
    pub fn new(
        context: CryptoContext,
        signers: Vec<Arc<dyn Signer>>,
        head: Arc<RootSnapshot>,
        record: Option<EndorsementRecord>,
    ) -> Self {
        let mut endorser = Self {
            context,
            signers,
            head,
            membership: None,
            record,
            is_record_changed: false,
            recovery: Some(Recovery::default()),
            adoptions: BTreeMap::new(),
            forked_logs: BTreeSet::new(),
            closings: BTreeMap::new(),
            refill_times: BTreeMap::new(),
            effects: EndorserEffects::default(),
        };
        endorser.follow_head();
        endorser
    }

    pub fn poll_effects(&mut self) -> EndorserEffects {
        let record = std::mem::take(&mut self.is_record_changed).then(|| self.record.clone()).flatten();
        EndorserEffects { record, ..std::mem::take(&mut self.effects) }
    }

    /// Takes a verified final head. One that is not newer is ignored.
    pub fn handle_head(&mut self, head: Arc<RootSnapshot>) {
        if head.is_newer_than(&self.head) {
            self.head = head;
            self.follow_head();
        }
    }

    pub fn handle_gateway_message(
        &mut self,
        now: MissionTime,
        gateway: NodeId,
        message: ToEndorser,
    ) -> Result<(), FinalityError> {
        let state = &self.head.state;
        match message {
            ToEndorser::Request(anchor) => {
                if self.recovery.is_some() {
                    self.defer_request(now, gateway, anchor);
                } else {
                    self.handle_request(now, gateway, &anchor)?;
                }
            }
            ToEndorser::Evidence(evidence) => {
                let log = evidence.get_log();
                if let Some(validators) = state.get_active_validators(log).filter(|_| !self.forked_logs.contains(&log))
                {
                    evidence.verify(&self.context, validators)?;
                    self.forked_logs.insert(log);
                }
            }
            ToEndorser::Closing(signed) => {
                let id = signed.operation.compute_id();
                if !self.closings.contains_key(&id) && !id.is_superseded(&state.registry) {
                    signed.verify(&self.context, &state.registry.governance_keys)?;
                    self.closings.insert(id, signed.operation.list_closed_logs().collect());
                }
            }
        }
        Ok(())
    }

    /// Answers with the ranges between the claims that this validator has endorsed, also after its replacement.
    pub fn answer_claims(&mut self, gateway: NodeId, request: &ResolutionRequest) {
        let log = request.claims.log;
        let chain = self.record.as_ref().and_then(|record| record.chains.get(&log));
        let anchors = chain.map(|chain| chain.link_claims(&request.claims.certificates)).unwrap_or_default();
        if !anchors.is_empty() {
            self.effects.gateway_messages.push((gateway, ToGateway::Resolution(Resolution { log, anchors })));
        }
    }

    fn follow_head(&mut self) {
        let state = &self.head.state;
        let find_membership = |signer: &Arc<dyn Signer>| {
            let key = signer.get_node_keys().bls;
            let member = state.registry.get_endorsers().members.iter().find(|member| member.keys.contains(&key))?;
            Some(Membership { log: member.log, member_count: member.keys.len(), signer: signer.clone() })
        };
        let membership = self.signers.iter().find_map(find_membership);
        if membership.as_ref().map(|new| new.log) != self.membership.as_ref().map(|old| old.log) {
            self.recovery = self.recovery.as_ref().map(|_| Recovery::default());
        }
        self.membership = membership;
        self.closings.retain(|id, _| !id.is_superseded(&state.registry));
        if let Some(record) = &mut self.record {
            // A log that the head lacks is newer than the head.
            let is_undecided = |log: &LogId| !state.chain.logs.get(log).is_some_and(LogState::is_tail_orphaned);
            record.chains.retain(|log, _| is_undecided(log));
            record.reported.retain(|log, _| is_undecided(log));
        }
        self.advance_recovery();
        self.request_reports(None);
    }

    fn handle_request(&mut self, now: MissionTime, gateway: NodeId, anchor: &Anchor) -> Result<(), FinalityError> {
        let answer = match self.adopt_reported_checkpoints(anchor) {
            None => self.answer_request(now, anchor)?,
            chain_end => chain_end,
        };
        self.effects.gateway_messages.extend(answer.map(|answer| (gateway, ToGateway::Endorser(answer))));
        Ok(())
    }

    fn answer_request(&mut self, now: MissionTime, anchor: &Anchor) -> Result<Option<FromEndorser>, FinalityError> {
        let checkpoint = *anchor.get_checkpoint();
        let log = checkpoint.log;
        let head = Arc::clone(&self.head);
        let (Some(membership), Some(record), Some(validators)) =
            (self.membership.clone(), &self.record, head.state.get_active_validators(log))
        else {
            return Ok(None);
        };
        let final_state = &head.state.chain.logs[&log];
        let final_size = final_state.get_size();
        let may_lack_links = record.reported.get(&log).is_some_and(|reported| get_size(reported) > final_size);
        if may_lack_links
            || self.forked_logs.contains(&log)
            || self.closings.values().flatten().any(|other| *other == log)
        {
            return Ok(None);
        }
        // The final head replaces the chain only if it is at least as large.
        let chain = record.chains.get(&log).filter(|chain| chain.get_size() > final_size);
        let (frontier, last_certificate, is_endorsed) = match chain {
            Some(chain) => (&chain.frontier, Some(&chain.last_certificate), chain.contains_checkpoint(&checkpoint)),
            None => {
                (&final_state.frontier, final_state.certificate.as_ref(), final_state.get_checkpoint(log) == checkpoint)
            }
        };
        if !is_endorsed {
            let Ok(frontier) = anchor.extend_frontier(frontier) else {
                return Ok(Some(FromEndorser::ChainEnd { log, certificate: last_certificate.cloned() }));
            };
            let is_full = chain.is_some_and(|chain| chain.count_links_above(final_size) >= MAX_CHAIN_LENGTH);
            let Some(refill_time) = self.compute_refill_time(now, log).filter(|_| !is_full) else { return Ok(None) };
            anchor.certificate.verify(&self.context, validators)?;
            self.refill_times.insert(log, refill_time);
            let chains = &mut self.record.as_mut().expect("the record exists").chains;
            let chain = Chain::append_anchor(chains.remove(&log), anchor, frontier, final_size);
            chains.insert(log, chain);
            self.is_record_changed = true;
        }
        let statement = head.state.registry.get_endorsers().create_statement(checkpoint);
        Ok(Some(FromEndorser::Share { statement, signature: self.context.sign_bls(&*membership.signer, &statement) }))
    }

    /// Returns the refill time of `log` after one more checkpoint, or `None` if that exceeds the rate limit.
    fn compute_refill_time(&self, now: MissionTime, log: LogId) -> Option<MissionTime> {
        let interval_ms = self.head.state.registry.parameters.anchor_delay_ms.div_ceil(2);
        let latest_time = now.add_ms(ENDORSEMENT_BURST_COUNT.saturating_mul(interval_ms));
        // A later time is from before the clock stepped back.
        let previous_time = self.refill_times.get(&log).copied().filter(|time| *time <= latest_time);
        Some(previous_time.map_or(now, |time| time.max(now)).add_ms(interval_ms)).filter(|time| *time <= latest_time)
    }
}

fn get_size(certificate: &AnchorCertificate) -> u64 {
    certificate.statement.checkpoint.size
}
