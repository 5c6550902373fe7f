//! Issues, approves, cancels and confirms commands. [`SignerContext`] decides what is allowed.

use crate::{Acknowledgement, Client, ClientError, CommandReport, Submitter};
use futures::future::{join, join_all};
use orbital_history::{CommandRefusal, Permission, SignerContext};
use orbital_protocol::*;
use std::{collections::BTreeSet, time::Duration};

/// Bounds how long another center delays the result of a cancellation.
const COPY_TIMEOUT: Duration = Duration::from_secs(3);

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
        let incarnation = state.get_incarnation(satellite);
        let dictionary = state.registry.extensions.find_dictionary_digest(&action);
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
        self.get_client().check_new_order(self.get_center(), &order).await?;
        // An announcement reserves space for a day, so it follows everything else that can refuse the order.
        let command = self.sign_new_order(order)?;
        self.get_client().announce_orders(self.get_center(), &[&command.order], false).await?;
        self.submit_entries(vec![Entry::Command(Box::new(command))]).await
    }

    /// Logs a mission gate's packet without reading its predecessor, which is the gate's own.
    pub async fn log_packet(&self, order: CommandOrder, is_signed: bool) -> Result<Acknowledgement, ClientError> {
        if !is_signed {
            return self.log_unsigned_command(order).await;
        }
        self.submit_entries(vec![Entry::Command(Box::new(self.sign_new_order(order)?))]).await
    }

    /// Logs a packet whose sender is unknown, without a signature. Its owner and then an approver must each call
    /// [`Self::approve_command`].
    pub async fn log_unsigned_command(&self, order: CommandOrder) -> Result<Acknowledgement, ClientError> {
        let command = SignedCommand::create_unsigned(order);
        command.check_limits(&self.get_client().get_session().get_head().state.registry)?;
        self.submit_entries(vec![Entry::Command(Box::new(command))]).await
    }

    /// Adds this client's signature to a command that another operator or a mission gate has logged, and logs it again.
    /// Fails unless [`Client::check_approval`] passes. A cancellation is logged at its command's center too.
    pub async fn approve_command(&self, command: SignedCommand) -> Result<Acknowledgement, ClientError> {
        let now = self.get_client().read_mission_time(self.get_center()).await?;
        let signer = self.fetch_signer_context(now).await?;
        let effect = self.get_client().check_approval(self.get_center(), &signer, command.order.compute_id()).await?;
        let command =
            if effect.needs_approver() { self.sign_new_order(command.order)? } else { self.sign_approval(command)? };
        let copy_to_centers = async {
            let read_report = |id| self.get_client().get_command_report(self.get_center(), id);
            let reports = join_all(command.order.list_cancelled_ids().into_iter().map(read_report)).await;
            self.copy_cancellations(&Vec::from_iter(reports.iter().flatten()), std::slice::from_ref(&command)).await;
        };
        join(self.submit_entries(vec![Entry::Command(Box::new(command.clone()))]), copy_to_centers).await.0
    }

    /// Adds this client's signature to the approved command `id`, so that it stays valid if one of its signers leaves. That holds
    /// once [`CommandReport::signers`] has this client. Fails unless [`SignerContext::check_countersignature`] passes.
    pub async fn countersign_command(&self, id: CommandId) -> Result<Acknowledgement, ClientError> {
        let now = self.get_client().read_mission_time(self.get_center()).await?;
        let report = self.get_client().get_command_report(self.get_center(), id).await?;
        self.fetch_signer_context(now).await?.check_countersignature(&report)?;
        self.submit_entries(vec![Entry::Command(Box::new(self.sign_approval(report.command)?))]).await
    }

    /// Logs a cancellation of the command in `report` here and at the command's center, and returns its own identifier.
    ///
    /// Success does not mean that the command is cancelled: that holds only once the target has signed
    /// [`OutcomeKind::Cancelled`]. Fails unless [`SignerContext::check_cancellation`] passes.
    ///
    /// If this client may not cancel the command alone, the cancellation awaits the same call by an approver.
    ///
    /// For a mission gate's packet, it cancels the newest identifier; see [`Client::find_newest_repetition`].
    pub async fn cancel_command(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        Box::pin(self.cancel_packet(report, now)).await
    }

    pub(super) async fn log_cancellation(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let signer = self.fetch_signer_context(now).await?;
        let permission = signer.check_cancellation(report)?;
        let order = if permission.effect.needs_approver() {
            report.command.order.create_cancellation(self.get_client().get_session().draw_random())
        } else {
            self.plan_cancellations(&signer, &[report]).remove(0)
        };
        let command = self.sign_request(permission, order)?;
        let id = command.order.compute_id();
        let submission = self.submit_entries(vec![Entry::Command(Box::new(command.clone()))]);
        Ok((id, join(submission, self.copy_cancellations(&[report], &[command])).await.0?))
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
        let signer = self.fetch_signer_context(now).await?;
        signer.check_confirmation(report)?;
        let boot = report.held_boot.expect("only a held command passes the check");
        // `report` may precede a cancellation, a fork or another restart.
        let current_report = self.get_client().get_command_report(self.get_center(), report.id).await?;
        let permission = signer.check_confirmation(&current_report)?;
        if current_report.held_boot != Some(boot) {
            return Err(CommandRefusal::WrongBoot(report.id).into());
        }
        let nonce = self.get_client().get_session().draw_random();
        let command =
            self.sign_request(permission, report.command.order.create_confirmation(nonce, boot, report.class))?;
        Ok((command.order.compute_id(), self.submit_entries(vec![Entry::Command(Box::new(command))]).await?))
    }

    /// Logs a selection of command `id`, or with `ends_all` of no member of its group, and returns the selection's identifier.
    /// It awaits the same call by a second person, and holds once the target has signed it as executed.
    pub async fn select_command(
        &self,
        id: CommandId,
        ends_all: bool,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let read_report = self.get_client().get_command_report(self.get_center(), id);
        let (report, signer) = futures::try_join!(read_report, self.fetch_signer_context(now))?;
        let (permission, order) = signer.check_selection(&report, ends_all)?;
        let nonce = self.get_client().get_session().draw_random();
        let command = self.sign_request(permission, CommandOrder { nonce, ..order })?;
        Ok((command.order.compute_id(), self.submit_entries(vec![Entry::Command(Box::new(command))]).await?))
    }

    /// Signs and logs the orders of a campaign, as [sequences](SignedCommand::sign_orders) where they form any. If one is
    /// invalid, none is logged.
    pub async fn issue_campaign(&self, orders: Vec<CommandOrder>) -> Result<(), ClientError> {
        let commands = self.sign_new_orders(&orders)?;
        self.get_client().announce_orders(self.get_center(), &Vec::from_iter(&orders), false).await?;
        self.submit_commands(commands).await.map(drop)
    }

    /// Signs `orders` as their operator, as [sequences](SignedCommand::sign_orders) where they form any. Fails if one is invalid.
    pub fn sign_new_orders(&self, orders: &[CommandOrder]) -> Result<Vec<SignedCommand>, ClientError> {
        let client = self.get_client();
        let (context, head) = (client.get_session().get_context(), client.get_session().get_head());
        let commands = SignedCommand::try_sign_orders(
            context,
            &head.state.registry,
            client.get_principal()?,
            |digest| client.get_signer().sign_digest(digest),
            orders,
        )?;
        commands.into_iter().map(|command| self.check_new_command(command)).collect()
    }

    /// Signs each command of [`Client::get_campaign_reports`] that awaits approval, and returns their number. If one of
    /// them can no longer be approved, it signs none. Repeating the call completes an interrupted approval.
    pub async fn approve_campaign(&self, reports: &[CommandReport], now: MissionTime) -> Result<usize, ClientError> {
        let id = CommandReport::verify_campaign(reports).map_err(CommandRefusal::from)?.id;
        // `reports` may precede a cancellation or a fork.
        let current_reports = self.get_client().get_campaign_reports(self.get_center(), id).await?;
        let unapproved = match self.fetch_signer_context(now).await?.check_campaign_approval(&current_reports) {
            Err(CommandRefusal::AlreadyApproved { .. }) => return Ok(0),
            result => result?,
        };
        let commands = unapproved.into_iter().map(|report| self.sign_approval(report.command.clone()));
        self.submit_commands(commands.collect::<Result<_, _>>()?).await
    }

    /// Logs a cancellation of each command that has not ended and has none by this client at this center, and returns their
    /// number. Unless this client may cancel all of them alone, it logs none.
    pub async fn cancel_campaign(&self, reports: &[CommandReport], now: MissionTime) -> Result<usize, ClientError> {
        let signer = self.fetch_signer_context(now).await?;
        let cancellable = match signer.check_campaign_cancellation(reports, Some(self.get_center())) {
            Err(CommandRefusal::NothingToCancel(_)) => return Ok(0),
            result => result?,
        };
        let orders = self.plan_cancellations(&signer, &cancellable);
        let commands = orders.into_iter().map(|order| self.sign_new_order(order)).collect::<Result<Vec<_>, _>>()?;
        join(self.submit_commands(commands.clone()), self.copy_cancellations(&cancellable, &commands)).await.0?;
        Ok(cancellable.len())
    }

    async fn fetch_signer_context(&self, now: MissionTime) -> Result<SignerContext, ClientError> {
        self.get_client().fetch_signer_context(self.get_center(), now).await
    }

    fn plan_cancellations(&self, signer: &SignerContext, reports: &[&CommandReport]) -> Vec<CommandOrder> {
        let session = self.get_client().get_session();
        let evidence = reports.iter().map(|report| report.select_evidence(signer.principal));
        let commands = Vec::from_iter(evidence.clone().map(|(copy, _)| copy));
        let format = signer.select_cancellation_format(evidence);
        CommandOrder::plan_cancellations(format, signer.principal, &commands, || session.draw_random())
    }

    /// Logs `cancellations` at the other centers that release the commands of `reports`, whose gateways then get them first.
    /// A failure leaves the delivery to this center.
    async fn copy_cancellations(&self, reports: &[&CommandReport], cancellations: &[SignedCommand]) {
        let client = self.get_client();
        let is_reachable = |report: &&&CommandReport| !report.unread_centers.contains(&report.location.log.center);
        let mut centers =
            BTreeSet::from_iter(reports.iter().filter(is_reachable).map(|report| report.location.log.center));
        centers.remove(&self.get_center());
        let copy_to_center = |center| async move {
            let submitter = client.open_submitter(center);
            let _best_effort = client.limit_time(COPY_TIMEOUT, submitter.submit_commands(cancellations.to_vec())).await;
        };
        join_all(centers.into_iter().map(copy_to_center)).await;
    }

    async fn submit_commands(&self, commands: Vec<SignedCommand>) -> Result<usize, ClientError> {
        let total_count = commands.len();
        let mut logged_count = 0;
        for entries in split_submissions(commands.into_iter().map(Box::new).map(Entry::Command)) {
            match self.submit_entries(entries).await {
                Ok(receipt) => logged_count += receipt.entry_count as usize,
                Err(error) if logged_count == 0 => return Err(error),
                Err(cause) => {
                    return Err(ClientError::PartlyLogged { logged_count, total_count, cause: Box::new(cause) });
                }
            }
        }
        Ok(total_count)
    }

    fn sign_new_order(&self, order: CommandOrder) -> Result<SignedCommand, ClientError> {
        self.check_new_command(self.sign_command(SignedCommand::create_unsigned(order))?)
    }

    fn check_new_command(&self, command: SignedCommand) -> Result<SignedCommand, ClientError> {
        self.get_client().check_own_limits(&command.order)?;
        match self.authorize_command(&command) {
            Ok(_) | Err(CommandError::MissingApprover) => Ok(command),
            Err(error) => Err(error.into()),
        }
    }

    /// Approves the request that `permission` names, or else issues `order`.
    fn sign_request(&self, permission: Permission<'_>, mut order: CommandOrder) -> Result<SignedCommand, ClientError> {
        order.extensions.needs_approver = permission.effect.needs_approver();
        match permission.request {
            Some(request) => self.sign_approval(request.command.clone()),
            None => self.sign_new_order(order),
        }
    }

    /// Drops the invalid signatures first, which could otherwise leave no room for this client's.
    fn sign_approval(&self, mut command: SignedCommand) -> Result<SignedCommand, ClientError> {
        let session = self.get_client().get_session();
        let head = session.get_head();
        let signers =
            Vec::from_iter(command.list_valid_signers(session.get_context(), &head.state.registry).map(|(id, _)| id));
        command.signatures.retain(|(id, _)| signers.contains(id));
        let command = self.sign_command(command)?;
        self.authorize_command(&command)?;
        Ok(command)
    }

    fn sign_command(&self, mut command: SignedCommand) -> Result<SignedCommand, ClientError> {
        let client = self.get_client();
        command.insert_signature(client.get_principal()?, client.sign_statement(&command.order)?);
        Ok(command)
    }

    fn authorize_command(&self, command: &SignedCommand) -> Result<CommandClass, CommandError> {
        let session = self.get_client().get_session();
        command.authorize(session.get_context(), &session.get_head().state.registry)
    }
}
