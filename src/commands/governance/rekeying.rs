//! Registers the key that a satellite has generated and proven.

use crate::commands::client_session::ClientSession;
use anyhow::{bail, ensure};
use orbital_protocol::*;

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
