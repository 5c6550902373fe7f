//! Rules about governance: the final registry against the root-final operations.

use super::signatures::verify_statement;
use super::{Checker, Rule};
use crate::record::{Event, Location};
use orbital_protocol::{
    Entry, GovernanceAction, GovernanceKeys, NodeId, OperationResult, PrincipalId, Registry, SignedGovernance, codec,
};
use std::collections::{BTreeMap, BTreeSet};

/// A part of the registry that an action replaces as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Principal(PrincipalId),
    Satellite(NodeId),
    Gateway(NodeId),
    Validators(NodeId),
    HazardTable,
    ContactPlan,
    Dictionary,
    GovernanceKeys,
    Parameters,
}

/// A subject and its encoded value, which is empty if the subject does not exist.
type Assignment = (Subject, Vec<u8>);

fn list_registry_values(registry: &Registry) -> BTreeMap<Subject, Vec<u8>> {
    let mut values = BTreeMap::from([
        (Subject::HazardTable, codec::encode(&registry.hazard_table)),
        (Subject::ContactPlan, codec::encode(&registry.contact_plan)),
        (Subject::GovernanceKeys, codec::encode(&registry.governance_keys)),
        (Subject::Parameters, codec::encode(&registry.parameters)),
    ]);
    values.extend(registry.extensions.dictionaries.first().map(|blob| (Subject::Dictionary, codec::encode(blob))));
    values.extend(registry.principals.iter().map(|(id, value)| (Subject::Principal(*id), codec::encode(value))));
    for member in registry.committee.list_satellites() {
        values.insert(Subject::Satellite(member.id), codec::encode(&member.keys));
    }
    for (id, center) in &registry.centers {
        values.insert(Subject::Gateway(*id), codec::encode(&center.gateway));
        values.extend(center.epochs.last().map(|set| (Subject::Validators(*id), codec::encode(&**set))));
    }
    values
}

fn list_assignments(action: &GovernanceAction) -> Vec<Assignment> {
    use GovernanceAction::*;
    vec![match action {
        SetPrincipal { id, principal } => (Subject::Principal(*id), codec::encode(principal)),
        RevokePrincipal { id } => (Subject::Principal(*id), Vec::new()),
        SetSatellite { id, keys } => (Subject::Satellite(*id), codec::encode(keys)),
        RetireSatellite { id } => (Subject::Satellite(*id), Vec::new()),
        SetGateway { center, keys } => (Subject::Gateway(*center), codec::encode(keys)),
        ReplaceValidators { center, validators } => (Subject::Validators(*center), codec::encode(validators)),
        SetHazardTable { table } => (Subject::HazardTable, codec::encode(table)),
        SetContactPlan { plan, .. } => (Subject::ContactPlan, codec::encode(plan)),
        SetDictionary { dictionary } => (Subject::Dictionary, codec::encode(dictionary)),
        SetGovernanceKeys { keys } => (Subject::GovernanceKeys, codec::encode(keys)),
        SetParameters { parameters } => (Subject::Parameters, codec::encode(parameters)),
        AddCenter { center, gateway, validators } => {
            return vec![
                (Subject::Gateway(*center), codec::encode(gateway)),
                (Subject::Validators(*center), codec::encode(validators)),
            ];
        }
        _ => return Vec::new(),
    }]
}

impl Checker<'_> {
    /// Every operation must be logged before the end of the load, so that the last recorded registry covers it.
    pub(super) fn check_governance(&self) {
        let genesis = &self.run.genesis.registry;
        let registries =
            self.run.records.iter().flat_map(|record| &record.events).filter_map(|timed| match &timed.event {
                Event::Registry(registry) => Some(&**registry),
                _ => None,
            });
        let registry = registries.max_by_key(|registry| registry.governance_sequence).unwrap_or(genesis);
        let operations: BTreeMap<_, _> =
            self.list_operations().map(|(_, signed)| (signed.operation.compute_id().hash, signed)).collect();
        let mut taken_count = 0;
        for (hash, signed) in &operations {
            let is_taken = registry.find_operation_record(*hash).is_some();
            let is_signed = |keys| self.has_threshold(signed, keys);
            let later_keys = self.list_governance_actions().filter_map(|(_, action)| match action {
                GovernanceAction::SetGovernanceKeys { keys } if !signed.operation.actions.contains(action) => {
                    Some(keys)
                }
                _ => None,
            });
            let is_correct = match is_taken {
                true => later_keys.chain([&genesis.governance_keys]).any(is_signed),
                false => !is_signed(&registry.governance_keys),
            };
            taken_count += u64::from(is_taken);
            self.require(Rule::OperationIsTaken, is_correct, || format!("is_taken = {is_taken}: {signed:?}"));
        }
        let sequence = registry.governance_sequence;
        self.require(Rule::OperationIsTaken, sequence == genesis.governance_sequence + taken_count, || {
            format!("governance_sequence is {sequence} after {taken_count} operations")
        });

        let initial_values = list_registry_values(genesis).into_iter();
        let mut expected: BTreeMap<_, _> = initial_values.map(|(subject, value)| (subject, vec![value])).collect();
        for record in &registry.extensions.governance.operations {
            let actions = operations.get(&record.hash).into_iter().flat_map(|signed| &signed.operation.actions);
            for (subject, value) in actions.flat_map(list_assignments) {
                let candidates = expected.entry(subject).or_insert_with(|| vec![Vec::new()]);
                // Any other result leaves open which actions took effect.
                if record.result == OperationResult::Applied {
                    candidates.clear();
                }
                candidates.push(value);
            }
        }
        let mut values = list_registry_values(registry);
        for (subject, candidates) in expected {
            let value = values.remove(&subject).unwrap_or_default();
            self.require(Rule::RegistryMatchesOperations, candidates.contains(&value), || {
                format!("{subject:?} differs")
            });
        }
        self.require(Rule::RegistryMatchesOperations, values.is_empty(), || {
            format!("no operation sets {:?}", values.keys())
        });
        self.add_count("governance operations", taken_count);
    }

    fn has_threshold(&self, signed: &SignedGovernance, keys: &GovernanceKeys) -> bool {
        let statement = codec::encode(&signed.operation);
        let valid_signatures = signed.signatures.iter().filter(|(key, signature)| {
            keys.keys.contains(key)
                && verify_statement(self.genesis_hash, "orbital/1/governance", &statement, key, signature)
        });
        valid_signatures.map(|(key, _)| key).collect::<BTreeSet<_>>().len() >= keys.threshold.into()
    }

    /// No log has a submission of a principal from over `max_stall_ms` after its revocation. Without a WAN, this holds only
    /// for the log of the revocation.
    pub(super) fn check_revocations(&self) {
        let delay_ms = (self.run.faults.max_stall_ms as f64 * self.run.speed) as u64;
        for (location, action) in self.list_governance_actions() {
            let GovernanceAction::RevokePrincipal { id } = action else { continue };
            let mut actions = self.list_governance_actions();
            // A stored submission does not show which of a principal's keys signed it.
            if actions
                .any(|(_, other)| matches!(other, GovernanceAction::SetPrincipal { id: other, .. } if other == id))
            {
                continue;
            }
            let submissions = &self.run.logs[&location.log].submissions;
            let revocation = submissions.iter().rfind(|submission| submission.first_index <= location.index);
            let deadline = revocation.map(|submission| submission.time.add_ms(delay_ms));
            let has_wan = self.run.genesis.registry.parameters.has_wan;
            for log in self.run.logs.values().filter(|log| has_wan || log.id == location.log) {
                let last = log.submissions.iter().rfind(|submission| submission.client == *id);
                self.require(Rule::RevokedIsRefused, last.map(|submission| submission.time) <= deadline, || {
                    format!("{last:?} of {} follows the revocation at {location:?}", log.id)
                });
            }
        }
    }

    /// Returns all root-final operations, whether or not the root has taken them.
    fn list_operations(&self) -> impl Iterator<Item = (Location, &SignedGovernance)> {
        self.list_control_entries().filter_map(|(log, index, entry)| match entry {
            Entry::Governance(signed) if self.is_anchored(Location { log, index }) => {
                Some((Location { log, index }, &**signed))
            }
            _ => None,
        })
    }

    pub(super) fn list_governance_actions(&self) -> impl Iterator<Item = (Location, &GovernanceAction)> {
        self.list_operations()
            .flat_map(|(location, signed)| signed.operation.actions.iter().map(move |action| (location, action)))
    }
}
