//! Rules about commands: the satellites' execution logs against the ledger. Signers and classes are those of genesis.

use super::signatures::verify_statement;
use super::{Checker, Rule};
use crate::node_log::Execution;
use crate::record::{Event, Location, Record};
use crate::tree::{compute_path_root, hash_leaf_bytes, hash_parts};
use orbital_protocol::{
    ChainEvent, ChainLink, CommandAction, CommandId, CommandOrder, DeliveryEvent, Entry, GovernanceAction, Hash,
    MissionTime, NodeId, OutcomeKind, SignedCommand, SignedLink, codec,
};
use std::collections::{BTreeMap, BTreeSet};

const DEFAULT_TOLERANCE_MS: u64 = 60_000;

/// What the records and logs hold about one command.
#[derive(Debug, Default)]
pub(super) struct CommandFacts<'a> {
    pub order: Option<CommandOrder>,
    /// The Unix time at which a recorder first sent it.
    send_us: Option<u64>,
    /// The Unix time of its first receipt from a log that neither forked nor was destroyed.
    pub receipt_us: Option<u64>,
    /// Each stored copy, and each copy that has a receipt from a forked log or a hacked center.
    pub copies: Vec<LoggedCopy>,
    /// Outcomes with the target's signature that are not orphaned.
    pub outcomes: BTreeSet<OutcomeKind>,
    /// The subset of `outcomes` under the final head's anchors.
    root_final_outcomes: BTreeSet<OutcomeKind>,
    /// The time of the newest outcome, by the target's clock.
    outcome_time: MissionTime,
    /// The centers that have logged a terminal outcome.
    outcome_centers: BTreeSet<NodeId>,
    is_uplink_logged: bool,
    is_ended_by_retirement: bool,
    pub executions: Vec<(NodeId, &'a Execution)>,
}

#[derive(Debug)]
pub(super) struct LoggedCopy {
    pub location: Location,
    is_authorized: bool,
    is_root_final: bool,
}

pub(super) type Commands<'a> = BTreeMap<CommandId, CommandFacts<'a>>;

/// Returns the end of the tolerance of a timed order.
pub(super) fn compute_latest_start(order: &CommandOrder) -> Option<MissionTime> {
    Some(order.execute_at?.add_ms(order.extensions.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS)))
}

impl Checker<'_> {
    pub(super) fn check_commands(&self) {
        let mut commands = self.collect_logged_facts();
        self.run.records.iter().for_each(|record| self.collect_recorded_facts(record, &mut commands));
        for (&node, log) in &self.run.nodes {
            for execution in &log.executions {
                commands.entry(execution.command).or_default().executions.push((node, execution));
            }
        }
        for (&id, facts) in &commands {
            let is_byzantine = |node| self.run.faults.byzantine_satellites.contains(node);
            if facts.order.as_ref().is_some_and(|order| is_byzantine(&order.satellite))
                && facts.executions.iter().all(|(node, _)| is_byzantine(node))
            {
                self.add_count("commands, to a Byzantine target", 1);
                continue;
            }
            self.require(Rule::ExecutedOnce, facts.executions.len() <= 1, || format!("{id}: {:?}", facts.executions));
            if let Some(&(node, execution)) = facts.executions.first() {
                self.require(Rule::ExecutedIsLogged, !facts.copies.is_empty(), || format!("{node}: {execution:?}"));
                facts.order.iter().for_each(|order| self.check_execution(node, execution, order, &commands));
            }
            if let Some(order) = &facts.order {
                self.check_outcomes(id, order, &commands);
                self.check_decisions(id, order, facts);
            }
        }
        self.run.records.iter().for_each(|record| self.check_reports(record, &commands));
    }

    fn collect_logged_facts(&self) -> Commands<'_> {
        let mut commands = Commands::new();
        for (log, index, entry) in self.list_control_entries() {
            let location = Location { log, index };
            let is_orphaned = self.run.faults.may_have_orphans(log) && !self.is_anchored(location);
            match entry {
                Entry::Command(command) => self.add_copy(&mut commands, command, location, self.is_anchored(location)),
                Entry::Delivery(delivery) if matches!(delivery.event, DeliveryEvent::Uplinked { .. }) => {
                    commands.entry(delivery.command).or_default().is_uplink_logged = true;
                }
                Entry::ChainedOutcome(signed) | Entry::ChainLink(signed) if !is_orphaned => {
                    for copy in signed.link.list_copies() {
                        let claimed_location = Location { log: copy.log, index: copy.index };
                        if self.is_private(claimed_location)
                            && log.center != copy.log.center
                            && self.is_anchored(location)
                        {
                            self.add_copy(&mut commands, &copy.command, claimed_location, false);
                        }
                    }
                    for outcome in signed.link.list_outcomes() {
                        let is_signed = self.is_link_signed(outcome.satellite, signed);
                        self.require(Rule::OutcomeIsTrue, is_signed, || {
                            format!("{location:?} has an invalid signature")
                        });
                        let facts = commands.entry(outcome.command).or_default();
                        facts.outcomes.insert(outcome.kind);
                        facts.outcome_time = facts.outcome_time.max(signed.link.time);
                        facts.outcome_centers.extend(outcome.kind.is_terminal().then_some(log.center));
                        if self.is_anchored(location) {
                            facts.root_final_outcomes.insert(outcome.kind);
                        }
                    }
                }
                _ => {}
            }
        }
        commands
    }

    /// Returns whether a hacked center has claimed `location` beyond the end of its public log.
    fn is_private(&self, location: Location) -> bool {
        self.run.faults.hacked_centers.contains(&location.log.center) && self.get_leaf_hashes(location, 1).is_none()
    }

    fn is_link_signed(&self, satellite: NodeId, signed: &SignedLink) -> bool {
        let domain = "orbital/1/chain-link";
        let statement = codec::encode(&signed.link);
        let later_keys = self.list_governance_actions().filter_map(|(_, action)| match action {
            GovernanceAction::SetSatellite { id, keys } if *id == satellite => Some(keys),
            _ => None,
        });
        self.run
            .genesis
            .registry
            .committee
            .get_keys(satellite)
            .into_iter()
            .chain(later_keys)
            .any(|keys| verify_statement(self.genesis_hash, domain, &statement, &keys.ed25519, &signed.signature))
    }

    pub(super) fn convert_to_unix_ms(&self, mission_ms: u64) -> u64 {
        self.run.genesis.mission_start_unix_ms + (mission_ms as f64 / self.run.speed) as u64
    }

    /// Returns whether a declared loss of the disk erased the record of `execution`, and a root-final link admits that:
    /// it starts a later boot from a disk that no counter vouches for, and that was last written before the execution.
    fn is_record_provably_lost(&self, node: NodeId, execution: &Execution) -> bool {
        let unix_ms = self.convert_to_unix_ms(execution.time.0);
        let skew_ms = self.run.faults.max_clock_skew_ms;
        let is_declared = self.run.faults.disk_losses.iter().any(|loss| {
            loss.satellite == node
                && loss.start_ms <= unix_ms + skew_ms
                && unix_ms <= loss.end_ms.saturating_add(skew_ms)
        });
        let admits_loss = |link: &ChainLink| matches!(link.event, ChainEvent::Start { is_disk_current: false, disk_time } if (disk_time..=link.time).contains(&execution.time));
        is_declared
            && self.list_control_entries().any(|(log, index, entry)| {
                entry.get_link().is_some_and(|signed| admits_loss(&signed.link) && self.is_link_signed(node, signed))
                    && self.is_anchored(Location { log, index })
            })
    }

    fn collect_recorded_facts(&self, record: &Record, commands: &mut Commands) {
        let mut sent = BTreeMap::new();
        let mut center = NodeId(0);
        for timed in &record.events {
            let (content, location) = match &timed.event {
                Event::Start { center: id } => {
                    center = *id;
                    continue;
                }
                Event::EndedByRetirement(command) => {
                    commands.entry(*command).or_default().is_ended_by_retirement = true;
                    continue;
                }
                Event::Send(request) => {
                    if let Ok(command) = codec::decode::<SignedCommand>(&request.command) {
                        commands.entry(command.order.compute_id()).or_default().send_us.get_or_insert(timed.time_us);
                        sent.insert(request.content, command);
                    }
                    continue;
                }
                Event::Acknowledged { content, acknowledgement } => (content, Some(acknowledgement.get_location())),
                // The receipt may have reached a gateway on a losing branch, but not the recorder.
                Event::Failed { content, is_definite: false, .. } => {
                    let mut logs = self.run.faults.list_logs_with_orphans();
                    (content, logs.find(|log| log.center == center).map(|log| Location { log, index: u64::MAX }))
                }
                _ => continue,
            };
            let Some((command, location)) = sent.get(content).zip(location) else { continue };
            if self.may_be_orphaned(location) {
                self.add_copy(commands, command, location, false);
            }
            if matches!(timed.event, Event::Acknowledged { .. }) && !self.run.faults.may_lose_entries(location.log) {
                commands.entry(command.order.compute_id()).or_default().receipt_us.get_or_insert(timed.time_us);
            }
        }
    }

    fn add_copy(&self, commands: &mut Commands, command: &SignedCommand, location: Location, is_root_final: bool) {
        let order_bytes = codec::encode(&command.order);
        let valid_keys = command.signatures.iter().filter_map(|(id, signature)| {
            let principal = self.run.genesis.registry.principals.get(id)?;
            let (domain, statement) = match &command.sequence {
                Some(proof) if proof.signer == *id => {
                    let order_hash = hash_parts([&codec::encode("orbital/1/command"), &order_bytes]);
                    let (index, count) = (proof.index.into(), proof.command_count);
                    let root =
                        compute_path_root(hash_leaf_bytes(&order_hash.0), index, count.into(), &proof.inclusion)?;
                    ("orbital/1/command-sequence", codec::encode(&(count, root)))
                }
                _ => ("orbital/1/command", order_bytes.clone()),
            };
            verify_statement(self.genesis_hash, domain, &statement, &principal.key, signature).then_some(principal.key)
        });
        let required_count =
            if self.is_hazardous(&command.order) || command.order.extensions.needs_approver { 2 } else { 1 };
        let is_authorized = valid_keys.collect::<BTreeSet<_>>().len() >= required_count;
        let facts = commands.entry(command.order.compute_id()).or_default();
        facts.order = Some(command.order.clone());
        facts.copies.push(LoggedCopy { location, is_authorized, is_root_final });
    }

    fn is_hazardous(&self, order: &CommandOrder) -> bool {
        match &order.action {
            CommandAction::Cancel { .. }
            | CommandAction::CancelCommands { .. }
            | CommandAction::Confirm { .. }
            | CommandAction::Select { .. } => false,
            CommandAction::SoftwareLoad { .. } | CommandAction::GenerateKey {} => true,
            CommandAction::Packet { bytes } => {
                let apid = bytes.first_chunk().map(|word| u16::from_be_bytes(*word) & 0x7ff);
                !self.run.genesis.registry.hazard_table.routine.iter().any(|rule| Some(rule.apid) == apid)
            }
        }
    }

    fn check_execution(&self, node: NodeId, execution: &Execution, order: &CommandOrder, commands: &Commands) {
        let facts = &commands[&execution.command];
        let time = execution.time;
        let describe_execution = || format!("satellite {node}: {execution:?} of {order:?}");
        let expected_digest: Option<Hash> = match &order.action {
            CommandAction::Packet { bytes } => Some(hash_parts([bytes])),
            CommandAction::SoftwareLoad { image } => Some(image.digest),
            CommandAction::GenerateKey {} => None,
            CommandAction::Cancel { .. }
            | CommandAction::CancelCommands { .. }
            | CommandAction::Confirm { .. }
            | CommandAction::Select { .. } => None,
        };
        let mut earlier =
            self.run.nodes[&node].executions.iter().take_while(|other| other.command != execution.command);
        let is_as_ordered = (node, Some(execution.payload_digest)) == (order.satellite, expected_digest)
            && (order.execute_at.unwrap_or(order.not_before)..=order.not_after).contains(&time)
            && compute_latest_start(order).is_none_or(|latest_start| time <= latest_start)
            && order.predecessor.is_none_or(|predecessor| earlier.any(|other| other.command == predecessor));
        self.require(Rule::ExecutedAsOrdered, is_as_ordered, describe_execution);
        self.require(
            Rule::ExecutedIsAuthorized,
            facts.copies.iter().any(|copy| copy.is_authorized),
            describe_execution,
        );
        let is_private = facts.copies.iter().any(|copy| self.is_private(copy.location));
        self.add_count("executions on a private receipt", is_private.into());
        // Only outcomes are logged again after a fork.
        if !is_private && !facts.copies.iter().any(|copy| self.may_be_orphaned(copy.location)) {
            self.require(Rule::UplinkIsLogged, facts.is_uplink_logged, describe_execution);
        }
        let is_hazardous = self.is_hazardous(order);
        self.add_count(if is_hazardous { "executions, hazardous" } else { "executions, routine" }, 1);
        if !is_hazardous {
            return;
        }
        let latest_ms = time.0 + (self.run.faults.max_clock_skew_ms as f64 * self.run.speed) as u64;
        let final_copies = facts.copies.iter().filter(|copy| copy.is_authorized && copy.is_root_final);
        let earliest_ms = final_copies.filter_map(|copy| self.find_earliest_finality_ms(copy.location)).min();
        self.require(Rule::HazardousIsRootFinal, earliest_ms.is_some_and(|time_ms| time_ms <= latest_ms), || {
            format!("{}; root-final no earlier than {earliest_ms:?}", describe_execution())
        });
        let latest_unix_ms = self.convert_to_unix_ms(latest_ms);
        for outage in &self.run.faults.root_outages {
            if facts.send_us.is_some_and(|send_us| (outage.start_ms..outage.end_ms).contains(&(send_us / 1000))) {
                self.require(Rule::NoHazardousWithoutQuorum, latest_unix_ms >= outage.end_ms, describe_execution);
            }
        }
    }

    /// Returns the first mission time at which any node held a head or a witnessed header above the last head that is
    /// known not to anchor `location`.
    fn find_earliest_finality_ms(&self, Location { log, index }: Location) -> Option<u64> {
        let heads = self.heads.values().filter(|head| head.get_anchor_size(log) <= index);
        let position = heads.map(|head| head.position).max().unwrap_or_default();
        let node_heads = self.run.nodes.values().flat_map(|log| log.heads.iter().chain(&log.witnessed_headers));
        node_heads.filter(|head| (head.committee_epoch, head.height) > position).map(|head| head.time.0).min()
    }

    fn is_satellite_retired(&self, id: NodeId) -> bool {
        self.list_governance_actions().any(|(_, action)| *action == GovernanceAction::RetireSatellite { id })
    }

    /// Returns false if `kind` is a refusal that neither the logs nor a declared fault explain.
    fn has_cause(&self, kind: OutcomeKind, id: CommandId, order: &CommandOrder, commands: &Commands) -> bool {
        let facts = &commands[&id];
        let faults = &self.run.faults;
        match kind {
            OutcomeKind::Cancelled => {
                commands.values().flat_map(|other| &other.order).any(|other| other.list_cancelled_ids().contains(&id))
            }
            OutcomeKind::Missed => {
                compute_latest_start(order).is_some_and(|latest_start| latest_start <= facts.outcome_time)
            }
            // A confirmation also expires when its command no longer waits.
            OutcomeKind::Expired => order.not_after <= facts.outcome_time || order.compute_confirmed_id().is_some(),
            OutcomeKind::PredecessorFailed => {
                let predecessor = order.predecessor.and_then(|predecessor| commands.get(&predecessor));
                predecessor
                    .is_some_and(|facts| facts.outcomes.iter().any(|kind| kind.is_terminal() && !kind.is_success()))
            }
            OutcomeKind::Unauthorized => {
                facts.copies.iter().any(|copy| self.may_be_orphaned(copy.location))
                    || self.is_satellite_retired(order.satellite)
            }
            OutcomeKind::WrongIncarnation => faults.disk_losses.iter().any(|loss| loss.satellite == order.satellite),
            _ => true,
        }
    }

    fn check_outcomes(&self, id: CommandId, order: &CommandOrder, commands: &Commands) {
        let facts = &commands[&id];
        let describe_command = || {
            let locations: Vec<_> = facts.copies.iter().map(|copy| copy.location).collect();
            format!("{id} {order:?} at {locations:?}: outcomes {:?}, executions {:?}", facts.outcomes, facts.executions)
        };
        let is_executed = !facts.executions.is_empty();
        for kind in &facts.outcomes {
            let is_true = match kind {
                OutcomeKind::Executed if order.action.is_cancellation() => (order.list_cancelled_ids().iter())
                    .all(|target| commands.get(target).is_none_or(|facts| facts.executions.is_empty())),
                OutcomeKind::Executed => is_executed || order.compute_confirmed_id().is_some(),
                _ if !kind.is_terminal() || kind.is_effect_unknown() => true,
                _ => !is_executed,
            };
            self.require(Rule::OutcomeIsTrue, is_true, describe_command);
            self.require(Rule::RefusalHasCause, self.has_cause(*kind, id, order, commands), describe_command);
            self.add_count(format!("outcomes, {kind:?}").to_lowercase(), 1);
        }
        let is_final = |facts: &CommandFacts| facts.copies.iter().any(|copy| copy.is_authorized && copy.is_root_final);
        match (facts.copies.iter().any(|copy| copy.is_authorized), is_final(facts)) {
            (false, _) => self.add_count("commands, unapproved", 1),
            (true, false) if self.is_hazardous(order) => self.add_count("commands, hazardous and not root-final", 1),
            _ => self.add_count("commands, other", 1),
        }
        if let Some(&(node, execution)) = facts.executions.first() {
            let is_reported =
                facts.root_final_outcomes.iter().any(|kind| *kind == OutcomeKind::Executed || kind.is_effect_unknown());
            self.require(Rule::OutcomeIsRootFinal, is_reported, describe_command);
            let expected_count = self.run.genesis.registry.centers.len().min(2);
            self.require(Rule::OutcomeIsAtTwoCenters, facts.outcome_centers.len() >= expected_count, describe_command);
            let has_any = |kinds: [OutcomeKind; 2]| kinds.iter().any(|kind| facts.outcomes.contains(kind));
            let is_logged = has_any([OutcomeKind::Executed, OutcomeKind::Failed])
                || (has_any([OutcomeKind::EffectUnknown, OutcomeKind::WrongIncarnation])
                    && self.is_record_provably_lost(node, execution));
            self.require(Rule::OutcomeIsLogged, is_logged, describe_command);
        }
        // A command whose predecessor is orphaned waits until its window ends.
        if is_final(facts)
            && order.predecessor.is_none_or(|predecessor| commands.get(&predecessor).is_some_and(is_final))
        {
            self.require(
                Rule::EverythingSettles,
                facts.outcomes.iter().any(|kind| kind.is_terminal())
                    || (facts.is_ended_by_retirement && self.is_satellite_retired(order.satellite)),
                describe_command,
            );
        }
    }
}
