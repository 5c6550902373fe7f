//! Operators log their orders with the shipped `issue_command`, `approve_command`, `cancel_command` and `confirm_command`.

use super::submissions::Item;
use orbital_client_proto::{Acknowledgement, ClientError, CommandRefusal, Submitter};
use orbital_protocol::*;

#[derive(Clone)]
pub(crate) enum OperatorCall {
    /// `approval` follows the receipt.
    Issue {
        approval: Option<Box<Item>>,
    },
    Approve,
    /// `signer` cancels or confirms. The client makes an order of its own, with another nonce than the item's.
    Request {
        signer: PrincipalId,
    },
}

impl OperatorCall {
    pub fn get_signer(&self) -> PrincipalId {
        match self {
            Self::Issue { .. } => FleetSpec::FIRST_OPERATOR,
            Self::Approve => FleetSpec::SECOND_OPERATOR,
            Self::Request { signer } => *signer,
        }
    }

    /// If the client signs nothing, because the center is down or the order is late, the operators log `command` as a
    /// plain entry. A scenario thus logs all of its orders, and the gate must refuse the late ones itself. Only an
    /// orphaned command is never logged again.
    pub async fn log_command(
        &self,
        submitter: &Submitter,
        command: &SignedCommand,
        now: MissionTime,
    ) -> Result<Acknowledgement, ClientError> {
        match self.call_client(submitter, command, now).await {
            result @ (Ok(_)
            | Err(
                ClientError::UnknownResult { .. } | ClientError::CommandRefused(CommandRefusal::Orphaned { .. }),
            )) => {
                tracing::debug!(%now, action = ?command.order.action, is_logged = result.is_ok(), "a call has ended");
                result
            }
            Err(error) => {
                tracing::debug!(%now, action = ?command.order.action, %error, "operators log an order as a plain entry");
                submitter.submit_entries(vec![Entry::Command(Box::new(command.clone()))]).await
            }
        }
    }

    async fn call_client(
        &self,
        submitter: &Submitter,
        command: &SignedCommand,
        now: MissionTime,
    ) -> Result<Acknowledgement, ClientError> {
        let order = &command.order;
        if let Self::Issue { .. } = self {
            return submitter.issue_command(order.clone()).await;
        }
        let client = submitter.get_client();
        client.refresh_head(submitter.get_center()).await?;
        let id = order.list_target_ids().pop().unwrap_or_else(|| order.compute_id());
        let report = client.get_command_report(submitter.get_center(), id).await?;
        match order.action {
            CommandAction::Cancel { .. } | CommandAction::CancelCommands { .. } => {
                Ok(submitter.cancel_command(&report, now).await?.1)
            }
            // The operators have checked the telemetry up to the hold of `boot`, and no further.
            CommandAction::Confirm { boot, .. } if report.held_boot != Some(boot) => {
                Err(CommandRefusal::WrongBoot(order.compute_id()).into())
            }
            CommandAction::Confirm { .. } => Ok(submitter.confirm_command(&report, now).await?.1),
            _ => submitter.approve_command(report.command).await,
        }
    }
}
