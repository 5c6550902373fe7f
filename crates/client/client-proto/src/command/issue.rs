//! Issues, approves, cancels and confirms commands.

use crate::{Acknowledgement, Client, ClientError, CommandReport, CommandStage, Submitter};
use orbital_history::CommandRequest;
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
    /// Returns an order with a fresh nonce for the target's incarnation in the session's head, owned by this client.
    ///
    /// A caller with a clock should also set [`OrderExtensions::issued_at`].
    pub fn create_order(&self, satellite: NodeId, action: CommandAction, options: OrderOptions) -> CommandOrder {
        let OrderOptions { not_before, not_after, execute_at, predecessor } = options;
        let state = &self.get_session().get_head().state;
        let (incarnation, dictionary) =
            (state.get_incarnation(satellite), state.registry.extensions.find_dictionary_digest(&action));
        CommandOrder {
            nonce: self.get_session().draw_random(),
            satellite,
            incarnation,
            not_before,
            not_after,
            execute_at,
            predecessor,
            action,
            extensions: OrderExtensions { owner: self.get_principal().ok(), dictionary, ..Default::default() },
        }
    }
}

impl Submitter {
    /// Signs `order` as its operator and logs it. A hazardous command then needs [`Self::approve_command`].
    pub async fn issue_command(&self, order: CommandOrder) -> Result<Acknowledgement, ClientError> {
        self.submit_entries(vec![Entry::Command(Box::new(self.sign_new_order(order)?))]).await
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
    ///
    /// If this client may not cancel the command alone, the cancellation awaits the same call by an approver.
    pub async fn cancel_command(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        self.sign_request(self.draft_cancellation(report, now)?, &report.cancellations).await
    }

    fn draft_cancellation(&self, report: &CommandReport, now: MissionTime) -> Result<CommandOrder, ClientError> {
        let target = &report.command.order;
        if let Some(kind) = report.get_terminal_outcome() {
            return Err(ClientError::CommandFinished { command: report.id, kind });
        }
        if now > target.not_after {
            return Err(ClientError::CommandExpired(report.id));
        }
        let mut order = target.create_cancellation(self.get_client().get_session().draw_random());
        let (session, signed) =
            (self.get_client().get_session(), self.sign_command(SignedCommand::create_unsigned(order.clone()))?);
        order.extensions.needs_approver = self.authorize_command(&signed).is_err()
            || !signed.may_cancel(&report.command, session.get_context(), &session.get_head().state.registry);
        Ok(order)
    }

    /// Logs a confirmation of the held command in `report` and returns the confirmation's own identifier. That of a
    /// hazardous command awaits the same call by a second person.
    ///
    /// The caller asserts that the command has not run before the target's restart. If it has, it runs again.
    pub async fn confirm_command(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let boot = report.held_boot.ok_or(ClientError::CommandNotHeld { command: report.id, stage: report.stage })?;
        let target = &report.command.order;
        if now > target.get_start_deadline() {
            return Err(ClientError::CommandExpired(report.id));
        }
        let class =
            self.get_client().get_session().get_head().state.registry.hazard_table.classify_action(&target.action);
        self.sign_request(
            target.create_confirmation(self.get_client().get_session().draw_random(), boot, class),
            &report.confirmations,
        )
        .await
    }

    /// Signs and logs the orders of a campaign. If one is invalid, none is logged.
    pub async fn issue_campaign(&self, orders: Vec<CommandOrder>) -> Result<(), ClientError> {
        let commands = orders.into_iter().map(|order| self.sign_new_order(order)).collect::<Result<_, _>>()?;
        self.submit_commands(commands).await.map(drop)
    }

    /// Signs each command of [`Client::get_campaign_reports`] that awaits approval, and returns their number. If one of
    /// them can no longer be approved, it signs none. Repeating the call completes an interrupted approval.
    pub async fn approve_campaign(&self, reports: &[CommandReport], now: MissionTime) -> Result<usize, ClientError> {
        let mut commands = Vec::new();
        for report in reports {
            report.check_campaign_approval(now)?;
            if report.stage == CommandStage::AwaitingApproval {
                let command = self.sign_command(report.command.clone())?;
                self.authorize_command(&command)?;
                commands.push(command);
            }
        }
        self.submit_commands(commands).await
    }

    /// Logs a cancellation of each command that has not ended and has none yet, and returns their number. Unless this
    /// client may cancel all of them alone, it logs none.
    pub async fn cancel_campaign(&self, reports: &[CommandReport], now: MissionTime) -> Result<usize, ClientError> {
        let mut commands = Vec::new();
        for report in reports.iter().filter(|report| report.find_authorized_cancellation().is_none()) {
            match self.draft_cancellation(report, now) {
                Err(ClientError::CommandFinished { .. } | ClientError::CommandExpired(_)) => {}
                Ok(order) if order.extensions.needs_approver => return Err(CampaignError::NotASigner(report.id).into()),
                result => commands.push(self.sign_new_order(result?)?),
            }
        }
        self.submit_commands(commands).await
    }

    async fn submit_commands(&self, commands: Vec<SignedCommand>) -> Result<usize, ClientError> {
        let command_count = commands.len();
        for entries in split_submissions(commands.into_iter().map(Box::new).map(Entry::Command)) {
            self.submit_entries(entries).await?;
        }
        Ok(command_count)
    }

    fn sign_new_order(&self, order: CommandOrder) -> Result<SignedCommand, ClientError> {
        let command = self.sign_command(SignedCommand::create_unsigned(order))?;
        match self.authorize_command(&command) {
            Ok(_) | Err(CommandError::MissingApprover) => Ok(command),
            Err(error) => Err(error.into()),
        }
    }

    /// Approves another person's request among `earlier_requests` that equals `order` but for its nonce, or else issues `order`.
    async fn sign_request(
        &self,
        order: CommandOrder,
        earlier_requests: &[CommandRequest],
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let is_open = |request: &&CommandRequest| {
            order.extensions.needs_approver && request.stage == CommandStage::AwaitingApproval
        };
        for request in earlier_requests.iter().filter(is_open) {
            let earlier = self.get_client().get_command_report(self.get_center(), request.id).await?.command;
            if earlier.order != (CommandOrder { nonce: earlier.order.nonce, ..order.clone() }) {
                continue;
            }
            let approved = self.sign_command(earlier)?;
            if self.authorize_command(&approved).is_ok() {
                return Ok((request.id, self.submit_entries(vec![Entry::Command(Box::new(approved))]).await?));
            }
        }
        Ok((order.compute_id(), self.issue_command(order).await?))
    }

    fn sign_command(&self, mut command: SignedCommand) -> Result<SignedCommand, ClientError> {
        let client = self.get_client();
        command.add_signature(client.get_session().get_context(), client.get_principal()?, &*client.0.keys.signer);
        Ok(command)
    }

    fn authorize_command(&self, command: &SignedCommand) -> Result<CommandClass, CommandError> {
        let session = self.get_client().get_session();
        command.authorize(session.get_context(), &session.get_head().state.registry)
    }
}
