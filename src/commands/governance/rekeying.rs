//! Replaces a satellite's key with one that it has proven, or must prove before the operation takes effect.

use crate::commands::client_session::ClientSession;
use anyhow::{bail, ensure};
use orbital_protocol::*;

/// In format 3 the root takes no proof of a key.
pub fn create_key_actions(
    registry: &Registry,
    id: NodeId,
    keys: NodeKeys,
    allows_unproven_key: bool,
) -> Vec<GovernanceAction> {
    let is_replacement = registry.get_satellite_keys(id).is_some_and(|present_keys| *present_keys != keys);
    let mut actions = vec![GovernanceAction::SetSatellite { id, keys }];
    if is_replacement && !allows_unproven_key && registry.get_format() >= FleetFormat::V4 {
        actions.push(GovernanceAction::RequireProvenKey { id });
    }
    actions
}

/// Says for which satellites the root will wait.
pub fn print_required_proofs(operation: &GovernanceOperation) {
    for id in operation.list_required_key_proofs() {
        eprintln!(
            "If satellite {id} votes, the operation stays pending until it has signed with its new key, which must be \
             on board. For a lost or leaked key, draft `set-satellite` with --allow-unproven-key."
        );
    }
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
