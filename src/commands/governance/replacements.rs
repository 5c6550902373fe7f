//! Names the principals that an operation replaces, since `set-principal` also takes a number that is in use.

use anyhow::bail;
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::fmt;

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
