//! Verifies and orders what a target has signed about one command.

use crate::report::ChainQueries;
use crate::stage::get_precedence;
use crate::statement::has_valid_key;
use crate::{FleetKeys, LoggedEntry};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The first entry of each distinct outcome statement whose signature verifies, in order of logging.
pub(crate) struct SatelliteStatements<'a> {
    pub authentic: Vec<&'a LoggedEntry>,
    /// Logged after the replacement of their key, and not confirmed by the hash chain.
    pub unproven: Vec<&'a LoggedEntry>,
}

impl<'a> SatelliteStatements<'a> {
    pub fn from_entries(keys: FleetKeys<'_>, entries: &[&'a LoggedEntry], chains: ChainQueries<'_>) -> Self {
        let mut encodings = BTreeSet::new();
        let mut statements = Self { authentic: Vec::new(), unproven: Vec::new() };
        for entry in entries {
            let Some(outcome) = entry.leaf.entry.list_outcomes().first() else { continue };
            let is_new = encodings.insert(codec::encode(&entry.leaf.entry));
            if !is_new {
                continue;
            }
            let Ok(is_valid) = has_valid_key(keys, outcome.satellite, &entry.leaf) else { continue };
            // The replacement of a key counts from its entry on, so it must do so before it is final too.
            let replacement_time = keys.find_pending_key_replacement(chains.operations.values(), outcome.satellite);
            let is_chained = || entry.leaf.entry.get_link().is_some_and(|signed| (chains.is_chained)(&signed.link));
            if replacement_time.is_none_or(|time| entry.leaf.time < time) && (is_valid || is_chained()) {
                statements.authentic.push(*entry);
            } else {
                statements.unproven.push(*entry);
            }
        }
        statements
    }
}

/// What one boot has signed about the command. Outcomes from before the satellite kept a chain have no boot.
struct BootOutcomes<'a> {
    boot: Option<BootId>,
    /// The position of its first entry among those of all boots.
    arrival_index: usize,
    incarnation: u32,
    /// The signed time of that entry. It is capped at the time of logging, since the satellite's clock may be ahead.
    time: MissionTime,
    /// In order of incarnation and sequence number.
    entries: Vec<(&'a Outcome, &'a LoggedEntry)>,
}

impl BootOutcomes<'_> {
    /// A gate holds a command until it is confirmed, so a boot that has only accepted it precedes every hold, whatever
    /// the clocks show.
    fn get_sort_key(&self) -> (u32, bool, MissionTime, usize) {
        let has_held = self.entries.iter().any(|(outcome, _)| outcome.kind == OutcomeKind::Held);
        (self.incarnation, has_held, self.time, self.arrival_index)
    }

    fn is_holding(&self) -> bool {
        self.entries.last().is_some_and(|(outcome, _)| outcome.kind == OutcomeKind::Held)
    }
}

/// The statements of a command's target, by boot, in order of signing. Store-and-forward logs them in any order.
pub(crate) struct OutcomeSequence<'a>(Vec<BootOutcomes<'a>>);

impl<'a> OutcomeSequence<'a> {
    /// `statements` must be in order of logging.
    pub fn from_statements(statements: &[&'a LoggedEntry], target: NodeId, command: CommandId) -> Self {
        let mut boots = Vec::<BootOutcomes<'a>>::new();
        for &entry in statements {
            let Some(outcome) = entry.leaf.entry.find_outcome(command).filter(|outcome| outcome.satellite == target)
            else {
                continue;
            };
            let link = entry.leaf.entry.get_link().map(|signed| &signed.link);
            let boot = link.map(|link| link.boot);
            match boots.iter_mut().find(|known| known.boot == boot) {
                Some(known) => known.entries.push((outcome, entry)),
                None => boots.push(BootOutcomes {
                    boot,
                    arrival_index: boots.len(),
                    incarnation: link.map_or(0, |link| link.incarnation),
                    time: link.map_or(outcome.time, |link| link.time).min(entry.leaf.time),
                    entries: vec![(outcome, entry)],
                }),
            }
        }
        for boot in &mut boots {
            boot.entries.sort_by_key(|(_, entry)| {
                entry.leaf.entry.get_link().map(|signed| (signed.link.incarnation, signed.link.sequence))
            });
        }
        boots.sort_by_key(BootOutcomes::get_sort_key);
        Self(boots)
    }

    /// Lists the distinct outcomes, with the decisive one last.
    pub fn list_outcomes(&self) -> Vec<Outcome> {
        let mut outcomes = Vec::from_iter(self.0.iter().flat_map(|boot| &boot.entries).map(|(outcome, _)| *outcome));
        outcomes.sort_by_key(|outcome| get_precedence(outcome.kind));
        outcomes.dedup();
        outcomes.into_iter().cloned().collect()
    }

    /// Lists the boots that have signed an outcome.
    pub fn list_boots(&self) -> Vec<BootId> {
        self.0.iter().filter_map(|boot| boot.boot).collect()
    }

    /// Lists the boots that may still hold the command, with the likeliest last. A clock can be behind and an entry can
    /// be late, so a hold is excluded only by a boot that follows it by both, and that has released the command.
    pub fn list_holding_boots(&self) -> Vec<BootId> {
        let is_open = |(index, boot): &(usize, &BootOutcomes<'_>)| {
            let is_released =
                |later: &BootOutcomes<'_>| !later.is_holding() && later.arrival_index > boot.arrival_index;
            boot.is_holding() && !self.0[index + 1..].iter().any(is_released)
        };
        self.0.iter().enumerate().filter(is_open).filter_map(|(_, boot)| boot.boot).collect()
    }

    /// Returns the newest copy of the command that the gate has admitted.
    pub fn find_admitted_copy(&self) -> Option<&'a SignedCommand> {
        let mut entries = self.0.iter().flat_map(|boot| &boot.entries);
        let find_copy = |(outcome, entry): &(&Outcome, &'a LoggedEntry)| {
            Some(&entry.leaf.entry.get_link()?.link.find_copy(outcome.command)?.command)
        };
        // A gate that has lost its record of a run admits the command again, possibly with other signers.
        let run_index = entries.position(|(outcome, _)| outcome.kind.is_success());
        let entries = self.0.iter().flat_map(|boot| &boot.entries);
        entries.take(run_index.map_or(usize::MAX, |index| index + 1)).filter_map(find_copy).last()
    }
}
