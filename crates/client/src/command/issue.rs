//! Issues, approves and cancels commands.

use crate::{Acknowledgement, Client, ClientError, CommandReport, Submitter};
use orbital_protocol::*;

/// The parts of an order that the operator chooses besides its action. All times are mission time.
#[derive(Clone, Copy, Debug)]
pub struct OrderOptions {
    pub not_before: MissionTime,
    pub not_after: MissionTime,
    pub execute_at: Option<MissionTime>,
    pub predecessor: Option<CommandId>,
}

impl Client {
    /// Returns an order with a fresh nonce for the target's incarnation in the session's head.
    pub fn create_order(&self, satellite: NodeId, action: CommandAction, options: OrderOptions) -> CommandOrder {
        let OrderOptions { not_before, not_after, execute_at, predecessor } = options;
        let incarnation = self.get_session().get_head().state.get_incarnation(satellite);
        CommandOrder {
            nonce: rand::random(),
            satellite,
            incarnation,
            not_before,
            not_after,
            execute_at,
            predecessor,
            action,
            extensions: Default::default(),
        }
    }
}

impl Submitter {
    /// Signs `order` as its operator and logs it. A hazardous command then needs [`Self::approve_command`].
    pub async fn issue_command(&self, order: CommandOrder) -> Result<Acknowledgement, ClientError> {
        let command = self.sign_command(SignedCommand::create_unsigned(order))?;
        match self.authorize_command(&command) {
            Ok(_) | Err(CommandError::MissingApprover) => {
                self.submit_entries(vec![Entry::Command(Box::new(command))]).await
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Adds this client's signature to a command that another operator has signed, and logs it again with both.
    /// Fails if a cancellation of the command has been logged.
    pub async fn approve_command(&self, command: SignedCommand) -> Result<Acknowledgement, ClientError> {
        let command = self.sign_command(command)?;
        self.authorize_command(&command)?;
        self.get_client().check_not_cancelled(self.get_center(), command.order.compute_id()).await?;
        self.submit_entries(vec![Entry::Command(Box::new(command))]).await
    }

    /// Logs a cancellation of the command in `report` and returns the cancellation's own identifier.
    ///
    /// Success does not mean that the command is cancelled: that holds only once the target has signed
    /// [`OutcomeKind::Cancelled`]. Fails if the target has already reported a terminal outcome, or the window has ended.
    pub async fn cancel_command(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let target = &report.command.order;
        if let Some(kind) = report.get_terminal_outcome() {
            return Err(ClientError::CommandFinished { command: report.id, kind });
        }
        if now > target.not_after {
            return Err(ClientError::CommandExpired(report.id));
        }
        let order = target.create_cancellation(rand::random());
        Ok((order.compute_id(), self.issue_command(order).await?))
    }

    fn sign_command(&self, mut command: SignedCommand) -> Result<SignedCommand, ClientError> {
        let client = self.get_client();
        command.add_signature(client.get_session().get_context(), client.get_principal()?, &client.0.keys);
        Ok(command)
    }

    fn authorize_command(&self, command: &SignedCommand) -> Result<CommandClass, CommandError> {
        let session = self.get_client().get_session();
        command.authorize(session.get_context(), &session.get_head().state.registry)
    }
}
