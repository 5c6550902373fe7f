//! Names the principals that an operation replaces, since `set-principal` also takes a number that is in use.

use anyhow::bail;
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

/// What `draft` has found, for `sign` to show offline. It is not signed, and `submit` looks again.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacedPrincipal {
    id: PrincipalId,
    previous: Principal,
    next: Principal,
}

impl fmt::Display for ReplacedPrincipal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_principal = |principal: &Principal| {
            let roles = serde_json::to_string(&principal.roles).expect("roles are strings");
            format!("{} (roles {roles}, key {})", quote_text(&principal.name), principal.key)
        };
        let [previous, next] = [&self.previous, &self.next].map(describe_principal);
        write!(formatter, "replaces principal {}, {previous}, with {next}", self.id)
    }
}

pub fn list_replaced_principals(operation: &GovernanceOperation, before: &Registry) -> Vec<ReplacedPrincipal> {
    let find_replacement = |action: &GovernanceAction| {
        let GovernanceAction::SetPrincipal { id, principal: next } = action else { return None };
        let previous = before.principals.get(id).filter(|previous| *previous != next)?;
        Some(ReplacedPrincipal { id: *id, previous: previous.clone(), next: next.clone() })
    };
    operation.actions.iter().filter_map(find_replacement).collect()
}

pub fn print_replacements(replacements: &[ReplacedPrincipal]) {
    for replacement in replacements {
        eprintln!("The operation {replacement}.");
    }
}

/// Fails if `operation` replaces another person, whom the signers were not shown in `drafted`.
pub fn check_replacements(
    operation: &GovernanceOperation,
    before: &Registry,
    drafted: &[ReplacedPrincipal],
) -> anyhow::Result<()> {
    for replacement in list_replaced_principals(operation, before) {
        let ReplacedPrincipal { id, previous, next } = &replacement;
        let is_shown = drafted.iter().any(|shown| shown.id == *id && shown.previous.name == previous.name);
        if previous.name != next.name && !is_shown {
            bail!("the operation {replacement}, which its draft did not show; draft it again, into a new file");
        }
    }
    Ok(())
}

/// Lists the name of each principal in `before` whose number `operation` revokes or limits.
pub fn list_restricted_principals(operation: &GovernanceOperation, before: &Registry) -> BTreeMap<PrincipalId, String> {
    let find_name = |action: &GovernanceAction| match action {
        GovernanceAction::RevokePrincipal { id } | GovernanceAction::SetPrincipalLimits { id, .. } => {
            Some((*id, before.principals.get(id)?.name.clone()))
        }
        _ => None,
    };
    operation.actions.iter().filter_map(find_name).collect()
}

pub fn print_restrictions(names: &BTreeMap<PrincipalId, String>) {
    for (id, name) in names {
        eprintln!("The operation revokes or limits principal {id}, {}.", quote_text(name));
    }
}

/// Fails if one of the `drafted` numbers now belongs to another person, whom `operation` would revoke or limit.
pub fn check_restrictions(
    operation: &GovernanceOperation,
    before: &Registry,
    drafted: &BTreeMap<PrincipalId, String>,
) -> anyhow::Result<()> {
    for (id, name) in list_restricted_principals(operation, before) {
        if let Some(drafted_name) = drafted.get(&id).filter(|drafted_name| **drafted_name != name) {
            bail!(
                "the operation would revoke or limit {}, who has got number {id} from {} since its draft; draft it again, \
                 into a new file",
                quote_text(&name),
                quote_text(drafted_name)
            );
        }
    }
    Ok(())
}
