//! Keeps new governance keys from voiding the operations that were logged since their draft.

use anyhow::ensure;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Checks a replacement that is submitted through `center`, and that alone leads from the registry `head` to `after`.
/// `operations` are what each center holds.
pub fn check_pending_operations(
    context: &CryptoContext,
    center: NodeId,
    operations: &BTreeMap<NodeId, Vec<SignedGovernance>>,
    head: &Registry,
    after: &Registry,
) -> anyhow::Result<()> {
    let is_voided = |signed: &&SignedGovernance| {
        !signed.operation.compute_id().is_superseded(head)
            && after.find_operation_record(signed.operation.compute_id().hash).is_none()
            && signed.verify(context, &head.governance_keys).is_ok()
            && signed.verify(context, &after.governance_keys).is_err()
    };
    for (holder, held) in operations {
        for signed in held.iter().filter(is_voided) {
            let mut remaining = after.clone();
            remaining.remove_revoked_principals(&signed.operation);
            ensure!(
                remaining.principals == after.principals,
                "the new governance keys could void a pending revocation; draft the replacement again, into a new file, \
                 which repeats that revocation"
            );
            // Proposers take the replacement after the operations that reach them with it.
            let has_same_route =
                head.parameters.has_wan || operations.get(&center).is_some_and(|own| own.contains(signed));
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
        }
    }
    Ok(())
}
