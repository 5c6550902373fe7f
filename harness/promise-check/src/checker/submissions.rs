//! Rules about one session's submissions and their results.

use super::report::LoadSummary;
use super::signatures::verify_statement;
use super::{Checker, Rule, find_known_head};
use crate::record::{Acknowledged, Event, Head, Location, Record, Request};
use orbital_protocol::{Entry, GovernanceAction, Hash, Hashed, LogId, NodeId, Receipt, ValidatorSet, codec};
use std::collections::{BTreeSet, HashMap};

const QUORUM_SIZE: usize = 5;
/// A destroyed center may lose what it acknowledged in this period before its destruction.
const MAX_LOSS_MS: u64 = 5_000;
const MIN_REPORTED_STALL_MS: u64 = 200;

impl Checker<'_> {
    pub(super) fn check_submissions(&self, record: &Record) {
        let name = &record.name;
        let heads = record.list_heads().collect::<Vec<_>>();
        let mut pending = HashMap::new();
        let mut acknowledged = HashMap::new();
        let mut last_locations = HashMap::new();
        for timed in &record.events {
            match &timed.event {
                Event::Send(request) => {
                    pending.insert(request.content, (timed.time_us, request));
                    if let Some((log, stored)) = self.stored.get(&request.content) {
                        let location = Location { log: *log, index: stored.first_index };
                        let previous = last_locations.insert(request.client, location);
                        self.require(Rule::ClientOrder, previous < Some(location), || {
                            format!("{name}: client {} sent {previous:?} before {location:?}", request.client)
                        });
                    }
                }
                Event::Acknowledged { content, acknowledgement } => {
                    let request = pending.remove(content);
                    self.require(Rule::StoredWasSent, request.is_some(), || {
                        format!("{name}: {content} is not pending")
                    });
                    let Some((send_us, request)) = request else { continue };
                    self.check_acknowledgement(
                        name,
                        request,
                        acknowledgement,
                        timed.time_us,
                        find_known_head(&heads, send_us),
                    );
                    acknowledged.insert(content, acknowledgement.first_index);
                }
                Event::Failed { content, is_definite, reason } => {
                    let entry_count = pending.remove(content).map_or(0, |(_, request)| request.entry_count);
                    let result = if *is_definite { "rejected entries" } else { "entries with an unknown result" };
                    self.add_count(result, entry_count.into());
                    if *is_definite {
                        let stored = self.stored.get(content);
                        self.require(Rule::RejectedIsAbsent, stored.is_none(), || {
                            format!("{name}: {reason}: {stored:?}")
                        });
                    }
                }
                Event::Retried { content, first_index } => {
                    let expected = acknowledged.get(content);
                    self.require(Rule::RetryReturnsFirstResult, expected == Some(first_index), || {
                        format!("{name}: the retry of {content} returned index {first_index}, expected {expected:?}")
                    });
                }
                Event::Receipt(receipt) => self.check_receipt(name, receipt),
                _ => {}
            }
        }
        let is_finished = record.is_finished();
        self.require(Rule::EverythingSettles, is_finished && pending.is_empty(), || {
            format!("{name}: {} submissions have no result; is_finished = {is_finished}", pending.len())
        });
        self.check_load(record);
    }

    fn check_acknowledgement(
        &self,
        name: &str,
        request: &Request,
        result: &Acknowledged,
        time_us: u64,
        known_head: Option<&Head>,
    ) {
        let (log, describe_result) = (result.checkpoint.log, || format!("{name}: {request:?}: {result:?}"));
        let first = Location { log, index: result.first_index };
        let last = Location { log, index: first.index + u64::from(request.entry_count) - 1 };
        let is_stored = self.stored.get(&request.content).is_some_and(|(stored_log, stored)| {
            (*stored_log, stored.first_index, stored.sequence, stored.time)
                == (log, first.index, result.sequence, result.time)
        });
        let may_be_lost = self.may_be_lost(first, time_us);
        let final_root = self.compute_root(log, result.checkpoint.size);
        if self.run.faults.get_destruction_ms(log).is_some() && final_root.is_none() {
            self.require(Rule::LossIsBounded, is_stored || may_be_lost, describe_result);
            self.add_count("acknowledged entries, lost", if is_stored { 0 } else { request.entry_count.into() });
        } else {
            let is_same_tree = final_root == Some(result.checkpoint.root) && last.index < result.checkpoint.size;
            let has_lost_fork = self.run.faults.has_forked(log) && may_be_lost && !is_same_tree;
            self.require(Rule::AcknowledgedIsStored, is_stored || has_lost_fork, describe_result);
            self.require(Rule::ReceiptMatchesLog, is_same_tree || has_lost_fork, describe_result);
        }
        self.require(
            Rule::NoReceiptAgainstRoot,
            !known_head.is_some_and(|head| head.has_ruled(first)),
            describe_result,
        );
        self.require(Rule::EverythingSettles, self.final_head.has_ruled(last), describe_result);
        let status = if is_stored && self.is_anchored(last) { "root-final" } else { "not root-final" };
        self.add_count(format!("acknowledged entries, {status}"), request.entry_count.into());
    }

    /// Returns whether a declared fault can remove an entry from the final log that was acknowledged at `time_us`.
    pub(super) fn may_be_lost(&self, location: Location, time_us: u64) -> bool {
        let time_ms = time_us / 1000;
        let faults = &self.run.faults;
        let is_recent = |destruction_ms| destruction_ms <= time_ms + MAX_LOSS_MS;
        faults.get_fork(location.log).is_some_and(|fork| fork.start_ms <= time_ms)
            || (faults.get_destruction_ms(location.log).is_some_and(is_recent) && !self.is_anchored(location))
    }

    fn check_receipt(&self, name: &str, receipt: &Receipt) {
        let validators = self.find_validators(receipt.checkpoint.log);
        let statement = codec::encode(&receipt.checkpoint);
        let valid_signatures = receipt.signatures.iter().filter(|(number, signature)| {
            let keys = validators.and_then(|validators| validators.members.get(usize::from(number.0).wrapping_sub(1)));
            keys.is_some_and(|keys| {
                verify_statement(self.genesis_hash, "orbital/1/checkpoint", &statement, &keys.ed25519, signature)
            })
        });
        let signers: BTreeSet<_> = valid_signatures.map(|(number, _)| number).collect();
        self.require(Rule::ReceiptHasQuorum, signers.len() >= QUORUM_SIZE, || format!("{name}: {receipt:?}"));
    }

    /// Takes later epochs from the root-final governance entries.
    fn find_validators(&self, log: LogId) -> Option<&ValidatorSet> {
        if log.epoch == 0 {
            return self.run.genesis.registry.get_validators(log).map(|validators| &**validators);
        }
        let entries = self.list_control_entries().filter(|&(log, index, _)| self.is_anchored(Location { log, index }));
        find_replacement(&self.final_head.validator_hashes, log, entries.map(|(_, _, entry)| entry))
    }

    /// Summarizes throughput and latency, and checks each period without an acknowledgement.
    fn check_load(&self, record: &Record) {
        let mut center = NodeId(0);
        let mut start_ms = 0;
        let mut progress_ms = 0;
        let mut entry_count = 0;
        let mut requests = HashMap::new();
        let mut latencies_us = Vec::new();
        let mut stalls_ms = Vec::new();
        for timed in &record.events {
            let now_ms = timed.time_us / 1000;
            match &timed.event {
                Event::Start { center: id } => {
                    center = *id;
                    start_ms = now_ms;
                    progress_ms = now_ms;
                }
                Event::Send(request) => drop(requests.insert(request.content, request)),
                Event::Acknowledged { .. } | Event::Stop => {
                    let stall_ms = now_ms.saturating_sub(progress_ms);
                    if stall_ms > MIN_REPORTED_STALL_MS {
                        stalls_ms.push((progress_ms - start_ms, stall_ms));
                    }
                    let outages = self.run.faults.center_outages.iter().filter(|outage| outage.center == Some(center));
                    let outage_ms: u64 = outages
                        .map(|outage| outage.end_ms.min(now_ms).saturating_sub(outage.start_ms.max(progress_ms)))
                        .sum();
                    self.require(Rule::CenterAccepts, stall_ms <= outage_ms + self.run.faults.max_stall_ms, || {
                        format!(
                            "{}: no receipt for {stall_ms} ms from {progress_ms}; outage_ms = {outage_ms}",
                            record.name
                        )
                    });
                    progress_ms = now_ms;
                    let Event::Acknowledged { content, .. } = &timed.event else { break };
                    if let Some(request) = requests.remove(content) {
                        entry_count += u64::from(request.entry_count);
                        latencies_us.push(timed.time_us.saturating_sub(request.scheduled_us));
                    }
                }
                _ => {}
            }
        }
        latencies_us.sort_unstable();
        let get_percentile = |percent| latencies_us.get(latencies_us.len() * percent / 100).copied().unwrap_or(0);
        let summary = LoadSummary {
            start_ms,
            entries_per_s: entry_count * 1000 / progress_ms.saturating_sub(start_ms).max(1),
            latency_p50_us: get_percentile(50),
            latency_p99_us: get_percentile(99),
            stalls_ms,
        };
        self.report.lock().load.insert(record.name.clone(), summary);
    }
}

/// Returns the logged validator set that the root has given to `log`. The operations alone do not tell which: they can
/// share a sequence number, apply in any order, or be refused.
fn find_replacement<'a>(
    validator_hashes: &[(LogId, Hash)],
    log: LogId,
    entries: impl Iterator<Item = &'a Entry>,
) -> Option<&'a ValidatorSet> {
    let mut actions = entries.flat_map(|entry| match entry {
        Entry::Governance(governance) => &governance.operation.actions[..],
        _ => &[],
    });
    actions.find_map(|action| {
        let GovernanceAction::ReplaceValidators { center, validators } = action else { return None };
        (*center == log.center && validator_hashes.contains(&(log, Hashed::new(validators.clone()).get_hash())))
            .then_some(validators)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{GovernanceOperation, SecretKeys, SignedGovernance, Signer};

    #[test]
    fn find_validators_among_operations_with_one_sequence_number() {
        let center = NodeId(1001);
        let sets =
            [1, 2, 3, 4].map(|seed| ValidatorSet { members: vec![SecretKeys::from_seed([seed; 32]).get_node_keys()] });
        // The root has refused set 2, and set 3 is in no log.
        let entries = [0, 1, 2].map(|index| {
            let action = GovernanceAction::ReplaceValidators { center, validators: sets[index].clone() };
            let operation = GovernanceOperation::create_queued(0, index as u64, vec![action]);
            Entry::Governance(SignedGovernance::create_unsigned(operation).into())
        });
        let hashes = [(1, 0), (2, 1), (3, 3)]
            .map(|(epoch, index)| (LogId { center, epoch }, Hashed::new(sets[index].clone()).get_hash()));
        let found = hashes.map(|(log, _)| find_replacement(&hashes, log, entries.iter()));
        assert_eq!(found, [Some(&sets[0]), Some(&sets[1]), None]);
    }
}
