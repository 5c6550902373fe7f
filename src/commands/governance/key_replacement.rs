//! Keeps new governance keys from voiding the operations that were logged since their draft.

use anyhow::{bail, ensure};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Which operations new governance keys may void. Each option is for keys that have leaked.
#[derive(clap::Args)]
pub struct LossArguments {
    /// Replace the governance keys although this center's log cannot be read. An operation that only it holds is then
    /// void, even a revocation. May be repeated.
    #[arg(long = "skip-center", value_name = "CENTER", value_parser = crate::commands::names::parse_node)]
    pub skipped_centers: Vec<NodeId>,
    /// Replace the governance keys although they can overtake pending operations: changes of the satellites or of the
    /// finality, or more than a proposer holds. Those may then be void.
    #[arg(long)]
    void_operations: bool,
}

/// The root postpones a change of its committee during a dispute, and some until the satellites have signed for it.
fn may_wait(operation: &GovernanceOperation) -> bool {
    operation.actions.iter().any(|action| {
        matches!(
            action,
            GovernanceAction::SetSatellite { .. }
                | GovernanceAction::RetireSatellite { .. }
                | GovernanceAction::SetEndorsers { .. }
                | GovernanceAction::DisableWitnessVotes {}
                | GovernanceAction::EnableWitnessVotes {}
        )
    })
}

/// Checks that no log that stays active in `after` can hide an operation, except at the `skipped_centers`.
pub fn check_unread_logs(unread_logs: &[LogId], skipped_centers: &[NodeId], after: &RootState) -> anyhow::Result<()> {
    let may_hide_operation =
        |log: &&LogId| after.get_active_validators(**log).is_some() && !skipped_centers.contains(&log.center);
    if let Some(log) = unread_logs.iter().find(may_hide_operation) {
        bail!(
            "the new governance keys could void an operation in {log}, even a revocation, and its validators do not answer; \
             retry once they do. If the keys have leaked, pass --skip-center {}, and compare with `orbital governance \
             registry` once that center is back",
            log.center
        );
    }
    Ok(())
}

/// Checks a `replacement` that is submitted through `center`, and that alone leads from the registry `head` to `after`.
/// `operations` are what each center holds, and lead to `pending`.
pub fn check_pending_operations(
    context: &CryptoContext,
    replacement: &GovernanceOperation,
    center: NodeId,
    operations: &BTreeMap<NodeId, Vec<SignedGovernance>>,
    accepted_losses: &LossArguments,
    [head, pending, after]: [&Registry; 3],
) -> anyhow::Result<()> {
    let replacement_id = replacement.compute_id();
    // These include the keys of principals whose registration is pending too, and which `after` therefore lacks.
    let mut omitted_revocations = Vec::new();
    for key in pending.extensions.governance.list_keys_revoked_since(head.governance_sequence) {
        omitted_revocations.push(GovernanceAction::RevokeKey { key });
    }
    omitted_revocations.retain(|action| !replacement.actions.contains(action));
    let is_voided = |signed: &&SignedGovernance| {
        !signed.operation.compute_id().is_superseded(head)
            && signed.operation.compute_id() != replacement_id
            && signed.verify(context, &head.governance_keys).is_ok()
            && signed.verify(context, &after.governance_keys).is_err()
    };
    let ids = operations.values().flatten().filter(is_voided).map(|signed| signed.operation.compute_id());
    let exceeds_pool = BTreeSet::from_iter(ids).len() >= MAX_GOVERNANCE_COUNT;
    // Any other replacement has a quota of its own.
    let is_ordinary = !replacement.is_urgent() && replacement.find_awaited_readiness(head).is_none();
    for (holder, held) in operations {
        for signed in held.iter().filter(is_voided) {
            let mut remaining = after.clone();
            remaining.remove_revoked_principals(&signed.operation);
            let is_omitted = signed.operation.actions.iter().any(|action| omitted_revocations.contains(action));
            ensure!(
                !is_omitted && remaining.principals == after.principals,
                "the new governance keys could void a pending revocation; draft the replacement again, into a new file, \
                 which repeats that revocation"
            );
            ensure!(
                !may_wait(&signed.operation) || accepted_losses.void_operations,
                "the new governance keys could void operation {}, which changes the satellites or the finality and can \
                 wait; retry once it is in effect or withdrawn. If the keys have leaked, pass --void-operations",
                signed.operation.compute_id().hash
            );
            // Proposers take the replacement after the operations that reach them with it.
            // Gateways share only those that they hold, and the others return from their own center.
            let is_shared = head.parameters.has_wan && (!exceeds_pool || accepted_losses.void_operations);
            let has_same_route = is_shared || operations.get(&center).is_some_and(|own| own.contains(signed));
            let is_revocation_only = signed
                .operation
                .actions
                .iter()
                .all(|action| action.is_revocation() || matches!(action, GovernanceAction::Queue { .. }));
            ensure!(
                has_same_route || is_revocation_only,
                "the new governance keys could void an operation that is pending at center {holder}; pass --center {holder}, \
                 or retry once it is in effect"
            );
            ensure!(
                !exceeds_pool || is_revocation_only || is_ordinary || accepted_losses.void_operations,
                "with a revocation, a readmission or a change of a voter, the new governance keys could overtake some of \
                 at least {MAX_GOVERNANCE_COUNT} pending operations; retry once those are in effect. If the keys have leaked, \
                 pass --void-operations"
            );
            ensure!(
                !exceeds_pool
                    || is_revocation_only
                    || accepted_losses.void_operations
                    || signed.operation.compute_id() < replacement_id,
                "the new governance keys could void later drafts, since at least {MAX_GOVERNANCE_COUNT} operations are pending; \
                 draft the replacement again, into a new file, or retry once they are in effect"
            );
        }
    }
    Ok(())
}
