//! Replaces a satellite's key with one that it has proven, or must prove before the operation takes effect.

use crate::commands::client_session::ClientSession;
use anyhow::{bail, ensure};
use orbital_protocol::*;

/// In format 3 the root takes no proof of a key. The present key needs one too, in case a pending operation replaces it first.
pub fn create_key_actions(
    registry: &Registry,
    id: NodeId,
    keys: NodeKeys,
    allows_unproven_key: bool,
) -> Vec<GovernanceAction> {
    let mut actions = vec![GovernanceAction::SetSatellite { id, keys }];
    if registry.has_satellite(id) && !allows_unproven_key && registry.get_format() >= FleetFormat::V4 {
        actions.push(GovernanceAction::RequireProvenKey { id });
    }
    actions
}

/// Says for which satellites the root will wait.
pub fn print_required_proofs(operation: &GovernanceOperation, registry: &Registry) {
    let gets_new_key = |id: &NodeId| list_new_keys(operation, registry).any(|other| other == *id);
    for id in operation.list_required_key_proofs().filter(gets_new_key) {
        eprintln!(
            "If satellite {id} votes, the operation stays pending until it has signed with its new key, which must be \
             on board. For a lost or leaked key, draft `set-satellite` with --allow-unproven-key."
        );
    }
}

/// Lists the satellites of `registry` to which `operation` gives another key.
fn list_new_keys(operation: &GovernanceOperation, registry: &Registry) -> impl Iterator<Item = NodeId> {
    operation.actions.iter().filter_map(|action| match action {
        GovernanceAction::SetSatellite { id, keys } if registry.get_satellite_keys(*id)? != keys => Some(*id),
        _ => None,
    })
}

/// Checks that no later draft among the `pending` operations gives a new key to a satellite that `operation` retires.
pub fn check_pending_rekeyings<'a>(
    context: &CryptoContext,
    operation: &GovernanceOperation,
    pending: impl Iterator<Item = &'a SignedGovernance>,
    head: &Registry,
) -> anyhow::Result<()> {
    for signed in pending.filter(|signed| signed.operation.get_order() > operation.get_order()) {
        let is_retired = |id: &NodeId| operation.actions.contains(&GovernanceAction::RetireSatellite { id: *id });
        if let Some(id) = list_new_keys(&signed.operation, head).find(is_retired)
            && !signed.operation.compute_id().is_superseded(head)
            && signed.verify(context, &head.governance_keys).is_ok()
        {
            bail!(
                "a pending operation gives satellite {id} a new key, and as the later draft could undo this retirement; \
                 draft the retirement again, into a new file"
            );
        }
    }
    Ok(())
}

/// Checks that a voter's new key does not lack its proof merely because it was drafted in format 3.
pub async fn check_drafted_format(
    session: &ClientSession,
    operation: &GovernanceOperation,
    before: &Registry,
) -> anyhow::Result<()> {
    let genesis_format = session.client.get_session().get_genesis().registry.get_format();
    let lacks_proof = |id: &NodeId| operation.list_required_key_proofs().all(|other| other != *id);
    let Some(id) = list_new_keys(operation, before).find(lacks_proof) else { return Ok(()) };
    if genesis_format > FleetFormat::V3 || !operation.needs_readiness(before) {
        return Ok(());
    }
    let history = session.client.collect_registries().await;
    let mut registries = history.get_versions().iter().map(|version| &*version.registry);
    let drafted = registries.find(|registry| registry.governance_sequence >= operation.sequence);
    ensure!(
        drafted.is_none_or(|registry| registry.get_format() > FleetFormat::V3),
        "the new key of satellite {id} was drafted in format 3, so the root would not wait for its proof; draft it again, \
         into a new file, once `enable-format` is in effect"
    );
    Ok(())
}

pub async fn create_rekeying_action(
    session: &ClientSession,
    registry: &Registry,
    command: CommandId,
) -> anyhow::Result<GovernanceAction> {
    let report = session.client.get_command_report(session.center, command).await?;
    let CommandOrder { satellite: id, ref action, .. } = report.command.order;
    ensure!(*action == CommandAction::GenerateKey {}, "command {command} is not one of `command issue --generate-key`");
    let keys = match &report.generated_keys[..] {
        [keys] => keys.clone(),
        [] => bail!("satellite {id} has proven no key for command {command}, which is {}", report.stage),
        _ => bail!(
            "several keys are reported for command {command}, so the present key of satellite {id} may have leaked"
        ),
    };
    ensure!(registry.has_satellite(id), CommandError::UnknownSatellite(id));
    // The satellite has destroyed a key that was replaced.
    let head = session.client.get_session().get_head();
    let committees = head.list_committees(session.client.get_session().get_genesis());
    let has_voted = committees.into_iter().any(|committee| committee.get_keys(id) == Some(&keys));
    ensure!(
        !has_voted && registry.get_satellite_keys(id) != Some(&keys),
        "the key of command {command} is or was registered; generate another"
    );
    eprintln!("Satellite {id} has proven that it holds key {}.", keys.ed25519);
    Ok(GovernanceAction::SetSatellite { id, keys })
}
