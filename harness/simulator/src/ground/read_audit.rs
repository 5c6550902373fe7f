//! An auditor reads acknowledged entries with the shipped client, also during faults. Each answer, absence and error is
//! compared with what the reachable honest validators hold.

use super::Ground;
use super::reader::holds_checkpoint;
use super::reviews::Review;
use super::validator::{Branch, InstanceId, Validator};
use crate::context::Context;
use orbital_client_proto::{Client, ClientError};
use orbital_history::HistoryQuery;
use orbital_protocol::ledger::Refusal;
use orbital_protocol::*;
use orbital_scenario::{EntryKey, Promise, VALIDATOR_COUNT};
use rand::RngExt;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReadKind {
    Entry,
    Batch,
    ControlList,
    LogSize,
}

/// A read whose answer must cover the entry `key`.
pub(crate) struct AuditedRead {
    kind: ReadKind,
    key: EntryKey,
    center: NodeId,
    is_root_final: bool,
    /// The reachable processes that held the entry when the read began, with their start counts.
    holders: BTreeSet<(InstanceId, u32)>,
}

impl AuditedRead {
    /// Returns whether the answer covers the entry.
    pub(super) async fn run_read(&self, client: &Client) -> Result<bool, ClientError> {
        let EntryKey { log, index, leaf_hash } = self.key;
        let location = EntryLocation { log, index };
        let is_expected = |leaf: &Leaf| leaf.compute_hash() == leaf_hash;
        Ok(match self.kind {
            ReadKind::Entry => is_expected(&client.get_entry(location, Some(leaf_hash)).await?.entry.leaf),
            ReadKind::Batch => is_expected(&client.read_entries(location, 1).await?.leaves[0]),
            ReadKind::ControlList => {
                client.list_control_entries(location).await?.first().is_some_and(|(_, leaf)| is_expected(leaf))
            }
            ReadKind::LogSize => client.find_last_entry(log, 0).await?.is_some_and(|last| last.entry.index >= index),
        })
    }
}

fn read_leaf(validator: &Validator, key: EntryKey) -> Option<Leaf> {
    let leaf = validator.get_view()?.copies.get(&key.log)?.active_branch.reader.read_leaf(key.index).ok()?;
    (leaf.compute_hash() == key.leaf_hash).then_some(leaf)
}

/// A proof needs the hashes up to a root-final anchor. A copy that has missed every anchor between the entry and its own end
/// has none, unless the newest anchor precedes the entry, so that the receipt suffices.
fn holds_covering_anchor(validator: &Validator, key: EntryKey) -> bool {
    validator.get_view().and_then(|view| view.copies.get(&key.log)).is_some_and(|copy| {
        let anchor_size = copy.prover.get_root_final_size();
        anchor_size <= copy.active_branch.reader.get_size() || key.index < copy.get_matching_size()
    })
}

impl Ground {
    /// Lets the auditor at `center` read the newest and a random entry of each log, and prove a random period.
    pub fn start_read_audit(&mut self, context: &mut Context, center: NodeId) -> anyhow::Result<()> {
        if !context.conditions.is_center_online(center) {
            return Ok(());
        }
        for keys in context.observer.list_entries().chunk_by(|first, second| first.log == second.log) {
            let newest_key = keys[keys.len() - 1];
            let random_key = *keys.choose(&mut context.random).expect("a chunk is not empty");
            let is_control = |key: &&EntryKey| {
                let leaf = self.validators.values().find_map(|validator| read_leaf(validator, **key));
                leaf.is_some_and(|leaf| leaf.entry.is_control())
            };
            let is_active = self.client_heads[&center].state.get_active_validators(newest_key.log).is_some();
            let mut reads = vec![(ReadKind::Batch, newest_key), (ReadKind::Entry, random_key)];
            reads.extend(is_active.then_some((ReadKind::LogSize, newest_key)));
            reads.extend(keys.iter().rfind(is_control).map(|key| (ReadKind::ControlList, *key)));
            for (kind, key) in reads {
                let is_root_final = context.observer.has_root_final_proof(key);
                let holders = self.list_reachable_holders(context, center, key);
                let read = AuditedRead { kind, key, center, is_root_final, holders };
                self.start_review(context, center, Review::Read(read))?;
            }
        }
        let Some(command) = context.scenario.commands.choose(&mut context.random) else { return Ok(()) };
        let from = context.random.random_range(0..=context.now.0);
        let to = context.random.random_range(from..=context.now.0) + 1;
        let query =
            HistoryQuery { satellite: command.satellite, from: Some(MissionTime(from)), to: Some(MissionTime(to)) };
        self.start_review(context, center, Review::History(query))
    }

    fn list_reachable_holders(&self, context: &Context, center: NodeId, key: EntryKey) -> BTreeSet<(InstanceId, u32)> {
        let logs = context.list_linked_centers(center).into_iter().map(|center| self.get_current_log(center));
        let honest_logs = logs.filter(|log| !context.observer.has_log_forked(*log, context.now));
        let auditor_key = context.keys.create_signer(KeyOwner::Principal(FleetSpec::AUDITOR)).get_ed25519_key();
        let admits_auditor =
            |validator: &&Validator| validator.get_view().is_some_and(|view| view.find_client(&auditor_key).is_some());
        let validators = honest_logs.flat_map(|log| self.list_validators(log)).filter(admits_auditor);
        let is_reachable =
            |validator: &&Validator| !validator.is_isolated && self.can_serve_branch(validator, Branch::First);
        let holders = validators
            .filter(is_reachable)
            .filter(|validator| !validator.is_faulty && read_leaf(validator, key).is_some());
        holders.map(|validator| (validator.id, validator.start_count)).collect()
    }

    /// No holder may exist throughout a read that denies the entry, and no quorum that can prove it throughout one that fails.
    pub(super) fn check_read(&self, context: &mut Context, read: AuditedRead, result: Result<bool, ClientError>) {
        let AuditedRead { kind, key, center, is_root_final, mut holders } = read;
        holders = &holders & &self.list_reachable_holders(context, center, key);
        let is_forked = context.observer.has_log_forked(key.log, context.now);
        let may_be_orphaned =
            !is_root_final && (is_forked || self.list_validators(key.log).all(|validator| validator.is_destroyed));
        let has_quorum = |center| {
            let is_prover =
                |id: &InstanceId| id.log.center == center && holds_covering_anchor(&self.validators[id], key);
            holders.iter().filter(|(id, _)| is_prover(id)).count() >= compute_quorum_size(VALIDATOR_COUNT.into())
        };
        let is_violation = match &result {
            Ok(true) => false,
            // More than two faulty validators can certify another tree, or agree on an absence.
            _ if is_forked && kind != ReadKind::Entry => false,
            Ok(false)
            | Err(
                ClientError::EntryNotFound(_)
                | ClientError::Orphaned(_)
                | ClientError::Refused(Refusal::NotFound | Refusal::Unavailable),
            ) => !holders.is_empty() && !may_be_orphaned,
            Err(_) => kind == ReadKind::Entry && is_root_final && context.scenario.fleet.get_centers().any(has_quorum),
        };
        if is_violation {
            let answer = result.map_or_else(|error| format!("fails with `{error}`"), |_| "omits it".into());
            let centers = BTreeSet::from_iter(holders.iter().map(|(id, _)| id.log.center.0));
            let description =
                format!("centers {centers:?} hold {key}, but a read of kind {kind:?} at {center} {answer}");
            context.observer.record_violation(context.now, Promise::P1, description);
        }
    }

    /// Returns a log of which fewer than two active centers have a quorum that holds the root's anchor.
    pub fn find_log_without_two_copies(&self) -> Option<LogId> {
        let state = &self.client_heads[&NodeId::FIRST_CENTER].state;
        let has_copy = |center, anchor: &Checkpoint| {
            let views = self.list_validators(self.get_current_log(center)).filter_map(Validator::get_view);
            let copies = views.filter_map(|view| view.copies.get(&anchor.log));
            let holder_count = copies.filter(|copy| holds_checkpoint(&copy.active_branch.reader, anchor)).count();
            holder_count >= compute_quorum_size(VALIDATOR_COUNT.into())
        };
        let mut anchors = state.chain.logs.iter().map(|(log, state)| state.get_checkpoint(*log));
        let lacks_copies = |anchor: &Checkpoint| {
            anchor.size > 0
                && state.registry.list_active_centers().filter(|center| has_copy(*center, anchor)).count() < 2
        };
        anchors.find(lacks_copies).map(|anchor| anchor.log)
    }
}
