//! Asks a center's validators until enough of them have given a usable answer.

mod hedge_budget;

pub(crate) use hedge_budget::HedgeBudget;

use crate::channel::Channel;
use crate::session::ValidatorSlot;
use crate::{Client, ClientError};
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::{FuturesUnordered, pending};
use orbital_protocol::Ed25519PublicKey;
use orbital_protocol::ledger::Refusal;
use orbital_protocol::{Hashed, LogId, NodeId, ValidatorSet};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(1);

/// Whom to ask, and how many answers are needed.
#[derive(Clone, Copy)]
pub(crate) struct Query {
    pub center: NodeId,
    /// `None` for the root head, which concerns no one log.
    pub log: Option<LogId>,
    pub agreement: Agreement,
    /// How long a validator may hold the request on purpose.
    pub server_wait: Duration,
    /// Whether a refusal counts only after every validator has answered, failed or timed out. Mirrors are then asked too.
    pub asks_all: bool,
    /// Whether an answer also needs the earlier epochs of `log`.
    pub spans_epochs: bool,
    /// Whether every validator is asked at once, so that a silent one adds no delay.
    pub is_broadcast: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// For an answer that carries its own proof.
    One,
    /// 3 of 7: at least one is honest.
    OneHonest,
    /// 5 of 7: at least one is honest and has every entry that was ground-final when the query began.
    Quorum,
}

impl Agreement {
    pub fn get_answer_count(self, validators: &ValidatorSet) -> usize {
        match self {
            Self::One => 1,
            Self::OneHonest => validators.members.len() - validators.get_quorum_size() + 1,
            Self::Quorum => validators.get_quorum_size(),
        }
    }
}

impl Query {
    pub fn new(log: LogId, agreement: Agreement) -> Self {
        Self {
            center: log.center,
            log: Some(log),
            agreement,
            server_wait: Duration::ZERO,
            asks_all: false,
            spans_epochs: false,
            is_broadcast: false,
        }
    }
}

/// The last result from each validator, by its index in the session's addresses.
struct Tally<T> {
    answers: BTreeMap<usize, (Ed25519PublicKey, T)>,
    failures: BTreeMap<usize, (Option<Ed25519PublicKey>, ClientError)>,
}

impl<T> Tally<T> {
    fn count_answers(&self, voters: &ValidatorSet) -> usize {
        count_voters(voters, self.answers.values().map(|(key, _)| key))
    }

    /// Returns the refusal on which enough validators agree.
    fn find_agreed_refusal(&self, voters: &ValidatorSet) -> Option<ClientError> {
        let list_refusals = || {
            self.failures.values().filter_map(|(key, error)| match error {
                ClientError::Refused(refusal) => Some((key, refusal)),
                _ => None,
            })
        };
        let list_keys =
            |predicate: fn(&Refusal) -> bool| list_refusals().filter(move |(_, refusal)| predicate(refusal));
        let count_keys = |predicate| count_voters(voters, list_keys(predicate).flat_map(|(key, _)| key));
        let one_honest = Agreement::OneHonest.get_answer_count(voters);
        let quorum = voters.get_quorum_size();
        // A refused handshake has no channel and so no key. Each address still counts only once.
        let invalid_refusals: Vec<_> = list_keys(|refusal| matches!(refusal, Refusal::Invalid(_))).collect();
        if invalid_refusals.len() >= one_honest {
            return Some(invalid_refusals[0].1.clone().into());
        }
        if count_keys(|refusal| matches!(refusal, Refusal::NotFound | Refusal::Unavailable)) < quorum {
            return None;
        }
        let is_unavailable = count_keys(|refusal| *refusal == Refusal::Unavailable) >= one_honest;
        Some(if is_unavailable { Refusal::Unavailable } else { Refusal::NotFound }.into())
    }

    fn describe_failures(&self, slots: &[ValidatorSlot]) -> String {
        let describe_slot = |(index, slot): (usize, &ValidatorSlot)| {
            let failure = self.failures.get(&index).map_or("no answer".to_owned(), |(_, error)| error.to_string());
            (!self.answers.contains_key(&index))
                .then(|| format!("validator {} at {}: {failure}", slot.address.number, slot.address.address))
        };
        slots.iter().enumerate().filter_map(describe_slot).collect::<Vec<_>>().join("; ")
    }
}

pub(crate) fn count_voters<'a>(voters: &ValidatorSet, keys: impl Iterator<Item = &'a Ed25519PublicKey>) -> usize {
    keys.filter_map(|key| voters.find_validator(key)).collect::<BTreeSet<_>>().len()
}

impl Client {
    /// Returns the validators that can commit a submission to `log`, and so can judge one.
    pub(crate) fn get_voters(&self, log: LogId) -> Result<Hashed<ValidatorSet>, ClientError> {
        self.get_session()
            .get_head()
            .state
            .registry
            .get_validators(log)
            .cloned()
            .ok_or(ClientError::UnknownCenter(log.center))
    }

    /// Returns the validator sets within which unproven answers about `log` count: the center's newest, and the log's
    /// own while it is active. Without `log`, every set counts.
    fn list_voters(&self, center: NodeId, log: Option<LogId>) -> Vec<Hashed<ValidatorSet>> {
        let state = &self.get_session().get_head().state;
        let epochs = state.registry.centers.get(&center).map_or(&[][..], |center| &center.epochs);
        match log {
            Some(log) => epochs.last().into_iter().chain(state.get_active_validators(log)).cloned().collect(),
            None => epochs.to_vec(),
        }
    }

    /// Returns the index of the validator at which this client starts. Clients spread evenly by key.
    pub(crate) fn get_preferred_validator(&self, center: NodeId) -> usize {
        let get_home = || match self.get_principal() {
            Ok(principal) => principal.0 as usize,
            Err(_) => self.0.signer.get_public_key().0[0].into(),
        };
        *self.0.preferred_validators.lock().entry(center).or_insert_with(get_home)
    }

    /// Runs `attempt` once against every holder of a forked log, and returns the first success. A validator that
    /// holds another branch fails, and is not at fault.
    pub(crate) async fn query_any_branch<T, Attempt>(
        &self,
        log: LogId,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
    ) -> Option<T>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        self.list_holders().next()?;
        let attempt = &attempt;
        let attempts = Vec::from_iter(
            self.list_holders()
                .map(|slot| Box::pin(async move { attempt(self.connect_holder(log, slot).await?).await })),
        );
        let result = self.limit_time(self.get_timeouts().failover * 20, select_ok(attempts)).await;
        Some(result?.ok()?.0)
    }

    /// Runs `attempt` against as many validators as the query needs. It adds the next validator whenever one fails
    /// or is slow, and retries those that failed, until it has enough answers or an agreed refusal, or times out.
    pub(crate) async fn query_validators<T, Attempt>(
        &self,
        query: Query,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
    ) -> Result<Vec<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let center = query.center;
        let slots = self.get_session().get_slots(center)?;
        let timeouts = self.get_timeouts();
        let deadline = self.get_time() + timeouts.request + query.server_wait;
        // A quorum needs most validators anyway, and the wait of a server is no sign of its load.
        let has_budget = query.agreement == Agreement::One && query.server_wait.is_zero();
        let run_attempt = |index: usize, delay: Duration| {
            let attempt = &attempt;
            async move {
                self.sleep_for(delay).await;
                let result = match self.get_channel(&slots[index]).await {
                    Ok(channel) => {
                        let (key, started_at) = (channel.key, self.get_time());
                        let result = attempt(channel).await;
                        if has_budget && result.is_ok() {
                            let latency = self.get_time().saturating_sub(started_at);
                            self.0.hedge_budgets.lock().entry(center).or_default().record_answer(latency);
                        }
                        result.map(|answer| (key, answer)).map_err(|error| (Some(key), error))
                    }
                    Err(error) => Err((None, error)),
                };
                (index, delay, result)
            }
        };
        let first_index = self.get_preferred_validator(center);
        let mut indexes = Vec::from_iter((0..slots.len()).map(|offset| (first_index + offset) % slots.len()));
        indexes.sort_by_cached_key(|index| self.get_session().is_slow(center, *index));
        let mut remaining_indexes = VecDeque::from(indexes);
        // An unknown center may be known after the first connection has brought a newer head.
        let initial_count =
            self.list_voters(center, query.log).first().map_or(1, |voters| query.agreement.get_answer_count(voters));
        let initial_count = if query.is_broadcast { slots.len() } else { initial_count };
        let mut attempts: FuturesUnordered<_> = remaining_indexes
            .drain(..initial_count.min(slots.len()))
            .map(|index| run_attempt(index, Duration::ZERO))
            .collect();
        let mut tally = Tally { answers: BTreeMap::new(), failures: BTreeMap::new() };
        let mut attempted_at = self.get_time();
        loop {
            let hedge_delay =
                if !remaining_indexes.is_empty() { timeouts.failover + query.server_wait } else { Duration::MAX };
            let timeout = deadline.saturating_sub(self.get_time()).min(hedge_delay);
            let waited_since = self.get_time();
            let finished = self.limit_time(timeout, attempts.by_ref().chain(pending()).next()).await.flatten();
            let mut adds_validator = true;
            match finished {
                Some((index, _, Ok((_, answer)))) if query.agreement == Agreement::One => {
                    self.0.preferred_validators.lock().insert(center, index);
                    return Ok(vec![answer]);
                }
                Some((index, _, Ok(answer))) => {
                    tally.failures.remove(&index);
                    tally.answers.insert(index, answer);
                    adds_validator = false;
                }
                Some((_, _, Err((_, error @ ClientError::ConflictingHeads { .. })))) => return Err(error),
                Some((index, delay, Err(failure))) => {
                    self.get_session().record_failure(&slots[index].address, &failure.1);
                    let is_overloaded = matches!(failure.1, ClientError::Refused(Refusal::Overloaded));
                    tally.failures.insert(index, failure);
                    let delay = (delay * 2).max(MIN_RETRY_DELAY);
                    // One attempt goes from validator to validator, so that refusals do not multiply the requests.
                    if is_overloaded {
                        remaining_indexes.push_back(index);
                        let delay = delay.min(MAX_OVERLOAD_DELAY);
                        attempts.extend(remaining_indexes.pop_front().map(|index| run_attempt(index, delay)));
                        (adds_validator, attempted_at) = (false, self.get_time() + delay);
                    } else {
                        let delay = delay.min(MAX_RETRY_DELAY).max(query.server_wait * slots.len() as u32);
                        attempts.push(run_attempt(index, delay));
                    }
                }
                None if attempted_at > waited_since => adds_validator = false,
                None if has_budget => {
                    let elapsed = self.get_time().saturating_sub(attempted_at);
                    adds_validator = self.0.hedge_budgets.lock().entry(center).or_default().acquire_hedge(elapsed);
                }
                None => {}
            }
            for voters in self.list_voters(center, query.log) {
                if tally.count_answers(&voters) >= query.agreement.get_answer_count(&voters) {
                    return Ok(tally.answers.into_values().map(|(_, answer)| answer).collect());
                }
                // A branch that lost may be on a single validator, so a quorum that lacks an entry settles nothing.
                let is_complete = tally.failures.len() == slots.len() || self.get_time() >= deadline;
                if let Some(refusal) = tally.find_agreed_refusal(&voters)
                    && (is_complete || !query.asks_all)
                {
                    return Err(refusal);
                }
            }
            if self.get_time() >= deadline {
                let timeout_ms = timeouts.request.as_millis();
                let failures = tally.describe_failures(slots);
                return Err(ClientError::Timeout { center, timeout_ms, failures });
            }
            if adds_validator {
                attempted_at = self.get_time();
                attempts.extend(remaining_indexes.pop_front().map(|index| run_attempt(index, Duration::ZERO)));
            }
        }
    }
}
