//! Judges the signatures of a command under the registry of its time.

use crate::report::MAX_PENDING_PERIOD_MS;
use crate::{FleetKeys, LoggedEntry};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// A principal whose signature on an order is valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandSigner {
    pub principal: PrincipalId,
    /// The name that the registry listed with `key`.
    pub name: String,
    pub key: Ed25519PublicKey,
    /// When the governance operation that revoked or replaced `key` was logged.
    #[serde(rename = "key_removed_at_ms")]
    pub key_removed_at: Option<MissionTime>,
}

impl CommandSigner {
    /// Brings `key_removed_at` of a stored signer up to date.
    pub fn update_key_removal(&mut self, registries: &RegistryHistory) {
        self.key_removed_at = find_key_removal(registries, self.principal, &self.key);
    }
}

/// A command as an operator logged it, or as its target copied it into a chain link.
#[derive(Clone, Copy)]
pub(crate) struct LoggedCopy<'a> {
    pub entry: &'a LoggedEntry,
    pub command: &'a SignedCommand,
    pub logged_at: MissionTime,
    /// For a satellite's copy: where its bundle said that the command was logged.
    pub claimed_location: Option<EntryLocation>,
}

impl<'a> LoggedCopy<'a> {
    /// `entry` must be about the command with `id`.
    pub fn from_entry(entry: &'a LoggedEntry, id: CommandId) -> Option<Self> {
        if let Entry::Command(command) = &entry.leaf.entry {
            return Some(Self { entry, command, logged_at: entry.leaf.time, claimed_location: None });
        }
        let link = &entry.leaf.entry.get_link()?.link;
        let copy = link.find_copy(id).filter(|copy| copy.command.order.satellite == link.satellite)?;
        Some(Self {
            entry,
            command: &copy.command,
            logged_at: copy.header.time.min(entry.leaf.time),
            claimed_location: Some(EntryLocation { log: copy.log, index: copy.index }),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Authorization {
    pub class: CommandClass,
    pub is_authorized: bool,
    /// The `governance_sequence` of the registry that was applied.
    pub registry_sequence: u64,
}

impl Authorization {
    fn new(command: &SignedCommand, registry: &Registry, is_authorized: bool) -> Self {
        let class = registry.hazard_table.classify_action(&command.order.action);
        Self { class, is_authorized, registry_sequence: registry.governance_sequence }
    }
}

/// Which registries may authorize a command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RegistryScope {
    /// The newest, under which a gate will judge a command that it has not seen yet.
    Head,
    /// The same, with the replaced keys that still count on a cancellation.
    HeadWithReplacedKeys,
    /// The newest at the time of logging.
    Logging,
    /// The same, and for the approval of a hazardous command also those before the operations that may have been pending then.
    /// A client logs only an approval that is valid under its head, so that is evidence of such a registry. A single signature is not.
    LoggingOrPending,
    /// The closest to the time of logging that authorizes it. This is for a command that a gate has admitted, since a
    /// satellite learns of a change of the registry hours after it is logged.
    Closest,
}

impl FleetKeys<'_> {
    /// Returns the first of `copies` that is authorized, or else the first with an operator's signature, or else the first.
    pub(crate) fn select_copy<'a>(
        &self,
        copies: &[LoggedCopy<'a>],
        scope: RegistryScope,
    ) -> Option<(LoggedCopy<'a>, Authorization)> {
        let context = self.verifier.get_context();
        let distance_counts = Vec::from_iter(copies.iter().map(|copy| self.count_registries(copy, scope)));
        for distance in 0..distance_counts.iter().copied().max()? {
            for (copy, _) in copies.iter().zip(&distance_counts).filter(|(_, count)| distance < **count) {
                let registry = self.select_registry(copy, scope, distance);
                let needs_approval = scope == RegistryScope::LoggingOrPending && distance > 0;
                let result = copy.command.authorize(context, &registry);
                if result.is_ok_and(|class| class == CommandClass::Hazardous || !needs_approval) {
                    return Some((*copy, Authorization::new(copy.command, &registry, true)));
                }
            }
        }
        let has_operator =
            |copy: &&LoggedCopy<'_>| copy.command.find_operator(context, &self.select_registry(copy, scope, 0)).is_ok();
        let first_signed = copies.iter().find(|copy| !copy.command.signatures.is_empty());
        let copy = copies.iter().find(has_operator).or(first_signed).or(copies.first())?;
        Some((*copy, Authorization::new(copy.command, &self.select_registry(copy, scope, 0), false)))
    }

    /// Selects the copy of a command on which its target has acted at `outcome_time`. `copies` has those of the ledgers
    /// before those of the target, and `admitted` is the content of the target's newest one.
    pub(crate) fn select_admitted_copy<'a>(
        &self,
        copies: &[LoggedCopy<'a>],
        admitted: Option<&SignedCommand>,
        outcome_time: MissionTime,
    ) -> Option<(LoggedCopy<'a>, Authorization)> {
        // A gate admits any operator's copy of a cancellation, and the outcome does not say which one had authority.
        let is_admitted =
            |copy: &LoggedCopy<'_>| Some(copy.command) == admitted && !copy.command.order.action.is_cancellation();
        let mut candidates = copies.to_vec();
        if copies.iter().any(is_admitted) {
            candidates.retain(is_admitted);
        } else if copies.len() > 1 {
            let registry = self.registries.get_registry_at(outcome_time);
            candidates.sort_by_cached_key(|copy| {
                (
                    copy.claimed_location.is_some(),
                    copy.command.authorize(self.verifier.get_context(), registry).is_err(),
                )
            });
        }
        self.select_copy(&candidates, RegistryScope::Closest)
    }

    /// Lists the principals whose signatures verify under any key that they have had. Other signatures name nobody.
    pub(crate) fn list_signers(&self, copy: &LoggedCopy<'_>) -> Vec<CommandSigner> {
        let mut signers = Vec::new();
        for (principal, signature) in copy.command.signatures.iter().take(MAX_COMMAND_SIGNATURE_COUNT) {
            let signer = self.identify_signer(copy, *principal, signature);
            signers.extend(signer.filter(|signer| !signers.contains(signer)));
        }
        signers
    }

    fn count_registries(&self, copy: &LoggedCopy<'_>, scope: RegistryScope) -> usize {
        let versions = self.registries.get_versions();
        let may_be_pending = |version: &&RegistryVersion| {
            (version.earliest_time..version.earliest_time.add_ms(MAX_PENDING_PERIOD_MS)).contains(&copy.logged_at)
        };
        // Validators refuse a principal from the entry of its revocation on.
        let is_listed =
            |(id, _): &(PrincipalId, _)| self.registries.get_registry_at(copy.logged_at).principals.contains_key(id);
        let signatures = &copy.command.signatures;
        match scope {
            RegistryScope::Closest => versions.len(),
            RegistryScope::LoggingOrPending if signatures.len() > 1 && signatures.iter().all(is_listed) => {
                1 + versions.iter().skip(1).filter(may_be_pending).count()
            }
            _ => 1,
        }
    }

    fn select_registry(&self, copy: &LoggedCopy<'_>, scope: RegistryScope, distance: usize) -> Cow<'_, Registry> {
        let head_registry = self.registries.get_head_registry();
        // The head says nothing about the commands of a retired satellite.
        let is_member = head_registry.has_satellite(copy.command.order.satellite);
        match scope {
            RegistryScope::Head if is_member => Cow::Borrowed(head_registry),
            RegistryScope::HeadWithReplacedKeys if is_member => self.resolve_head_registry(copy.command),
            _ => {
                // A retirement is pending for hours, in which commands for that satellite are still logged.
                let has_target = |registry: &Hashed<Registry>| registry.has_satellite(copy.command.order.satellite);
                let first_distance = self.registries.list_registries_until(copy.logged_at).position(has_target);
                let distance = distance.max(first_distance.unwrap_or(0));
                let registry = self.registries.list_registries_around(copy.logged_at).nth(distance);
                Cow::Borrowed(registry.expect("distance is below the version count"))
            }
        }
    }

    /// Returns whether `order` is routine under a registry that was the newest between `start_time` and `end_time`.
    pub(crate) fn was_routine(&self, order: &CommandOrder, start_time: MissionTime, end_time: MissionTime) -> bool {
        let versions = self.registries.get_versions().iter();
        let later_versions =
            versions.filter(|version| start_time < version.earliest_time && version.earliest_time <= end_time);
        std::iter::once(self.registries.get_registry_at(start_time))
            .chain(later_versions.map(|version| &*version.registry))
            .any(|registry| registry.hazard_table.classify_action(&order.action) == CommandClass::Routine)
    }

    /// Returns whether an approver's signature would authorize one of `copies` under the newest registry.
    pub(crate) fn lacks_only_approver(&self, copies: &[LoggedCopy<'_>]) -> bool {
        let registry = self.registries.get_head_registry();
        let authorize_copy = |copy: &LoggedCopy<'_>| copy.command.authorize(self.verifier.get_context(), registry);
        copies.iter().any(|copy| authorize_copy(copy) == Err(CommandError::MissingApprover))
    }

    fn resolve_head_registry(&self, signed: &SignedCommand) -> Cow<'_, Registry> {
        let key_history = self.registries.get_key_history();
        key_history.resolve_registry(self.verifier.get_context(), self.registries.get_head_registry(), signed)
    }

    fn identify_signer(
        &self,
        copy: &LoggedCopy<'_>,
        principal: PrincipalId,
        signature: &Ed25519Signature,
    ) -> Option<CommandSigner> {
        let registries = self.registries.list_registries_around(copy.logged_at);
        let mut previous_key = None;
        // An older registry is read only if the newer keys have not signed.
        let mut candidates = registries
            .filter_map(|registry| registry.principals.get(&principal))
            .filter(|candidate| previous_key.replace(candidate.key) != Some(candidate.key));
        let is_signer = |candidate: &&Principal| {
            copy.command.verify_signature(self.verifier.get_context(), principal, &candidate.key, signature)
        };
        let Principal { name, key, .. } = candidates.find(is_signer)?;
        let key_removed_at = find_key_removal(self.registries, principal, key);
        Some(CommandSigner { principal, name: name.clone(), key: *key, key_removed_at })
    }
}

fn find_key_removal(
    registries: &RegistryHistory,
    principal: PrincipalId,
    key: &Ed25519PublicKey,
) -> Option<MissionTime> {
    let lacks_key = |version: &&RegistryVersion| {
        version.registry.principals.get(&principal).is_none_or(|listed| listed.key != *key)
    };
    registries.get_versions().iter().rev().take_while(lacks_key).last().map(|version| version.earliest_time)
}
