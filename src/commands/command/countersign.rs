//! `orbital command countersign`.

use super::status::POLL_INTERVAL;
use crate::commands::client_session::ClientSession;
use crate::commands::input::parse_hash;
use crate::commands::progress::start_spinner;
use anyhow::{Context, ensure};
use orbital_client::ClientError;
use orbital_history::CommandRefusal;
use orbital_protocol::CommandId;

#[derive(clap::Args)]
pub struct CountersignArguments {
    /// The identifiers, as `governance draft` lists them. Check each order with `status` first.
    #[arg(required = true, value_parser = parse_hash)]
    ids: Vec<CommandId>,
    /// Wait until each satellite has reported the signature as on board.
    #[arg(long)]
    wait: bool,
}

/// A repetition completes an interrupted call.
pub async fn countersign_commands(session: &ClientSession, arguments: CountersignArguments) -> anyhow::Result<()> {
    let CountersignArguments { ids, wait } = arguments;
    let submitter = session.client.open_submitter(session.center);
    let mut logged_count = 0;
    for &id in &ids {
        let countersign_command = async || match submitter.countersign_command(id).await {
            Err(ClientError::CommandRefused(CommandRefusal::AlreadySigned(_))) => Ok(false),
            result => result.map(|_| true),
        };
        let result = session.await_receipt(&submitter, countersign_command()).await;
        if result.with_context(|| format!("cannot countersign command {id}"))? {
            logged_count += 1;
        } else {
            eprintln!("You have already signed command {id}.");
        }
    }
    if wait {
        wait_until_on_board(session, &ids).await?;
    }
    let (result, text) = match logged_count {
        _ if wait => ("on-board", format!("your signature on {} commands", ids.len())),
        0 => ("already-signed", "no signature was added".into()),
        _ => ("logged", format!("your signature on {logged_count} commands")),
    };
    let text = format!("{result}: {text}");
    session.print_result(&serde_json::json!({"ids": ids, "result": result}), text)
}

async fn wait_until_on_board(session: &ClientSession, ids: &[CommandId]) -> anyhow::Result<()> {
    let principal = session.client.get_principal()?;
    let _spinner = start_spinner("waiting for the satellites".into());
    for &id in ids {
        loop {
            match session.client.get_command_report(session.center, id).await {
                Ok(report) if !report.outcomes.is_empty() && report.list_signers().contains(&principal) => break,
                Ok(report) => {
                    let (stage, is_terminal) = report.get_stage_at(session.get_time()?);
                    ensure!(!is_terminal, "command {id} has ended as {stage} without your signature");
                    // A concurrent countersignature has arrived first, and the satellite takes only a copy that has it too.
                    let is_pending =
                        report.list_pending_countersigners().iter().any(|signer| signer.principal == principal);
                    ensure!(
                        is_pending || report.list_signers().contains(&principal) || !report.unread_centers.is_empty(),
                        "command {id} has other signatures on board now; countersign it again"
                    );
                }
                Err(error) if error.is_retryable() => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
