//! What the caller may sign: the answers of [`SignerContext`] as JSON, and their enforcement on submissions.

use super::{Caller, submissions::SubmissionRequest};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use orbital_client::{ClientError, CommandReport};
use orbital_history::{CommandRefusal, Permission, SignatureEffect, SignerContext};
use orbital_protocol::*;
use serde::Serialize;

const MAX_NAMED_DEPENDENT_COUNT: usize = 8;

#[derive(Default, Serialize)]
struct ActionBody {
    is_allowed: bool,
    effect: Option<SignatureEffect>,
    /// Another person's request to approve, instead of a new order.
    request: Option<CommandId>,
    reason: Option<&'static str>,
    /// The error code with which the server would refuse the submission.
    code: Option<&'static str>,
    text: String,
    /// Of a campaign, the commands that the action covers.
    #[serde(skip_serializing_if = "Option::is_none")]
    command_ids: Option<Vec<CommandId>>,
    /// Of a cancellation, the format in which to write it.
    #[serde(skip_serializing_if = "Option::is_none")]
    format: Option<FleetFormat>,
    /// Of a replacement or an alternative, the `group` of the new order.
    #[serde(skip_serializing_if = "Option::is_none")]
    group: Option<GroupLink>,
    /// Of a selection, the order with a nonce of 0, and its encoding.
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<CommandOrder>,
    #[serde(skip_serializing_if = "Option::is_none")]
    order_hex: Option<String>,
}

impl ActionBody {
    fn from_refusal(refusal: &CommandRefusal) -> Self {
        let code = Some(ApiError::from(refusal.clone()).get_code());
        Self { code, reason: Some(refusal.get_reason()), text: refusal.to_string(), ..Self::default() }
    }

    /// The caller's evidence is the copy in each of `reports`.
    fn with_format<'a>(self, signer: &SignerContext, reports: impl IntoIterator<Item = &'a CommandReport>) -> Self {
        let evidence = reports.into_iter().map(|report| (&report.command, &report.signers[..]));
        Self { format: Some(signer.select_cancellation_format(evidence)), ..self }
    }

    fn from_check(result: Result<Permission<'_>, CommandRefusal>) -> Self {
        match result {
            Ok(permission) => Self {
                is_allowed: true,
                effect: Some(permission.effect),
                request: permission.request.map(|request| request.id),
                text: permission.to_string(),
                ..Self::default()
            },
            Err(refusal) => Self::from_refusal(&refusal),
        }
    }

    fn from_link_check(result: Result<GroupLink, CommandRefusal>, text: &str) -> Self {
        match result {
            Ok(link) => Self {
                is_allowed: true,
                effect: Some(SignatureEffect::RequestApproval),
                text: text.into(),
                group: Some(link),
                ..Self::default()
            },
            Err(refusal) => Self::from_refusal(&refusal),
        }
    }

    fn from_selection_check(result: Result<(Permission<'_>, CommandOrder), CommandRefusal>) -> Self {
        match result {
            Ok((permission, order)) => Self {
                order_hex: Some(hex::encode(codec::encode(&order))),
                order: Some(order),
                ..Self::from_check(Ok(permission))
            },
            Err(refusal) => Self::from_refusal(&refusal),
        }
    }

    fn from_campaign_check(
        result: Result<Vec<&CommandReport>, CommandRefusal>,
        effect: SignatureEffect,
        format_text: impl FnOnce(usize) -> String,
    ) -> Self {
        match result {
            Ok(reports) => Self {
                is_allowed: true,
                effect: Some(effect),
                text: format_text(reports.len()),
                command_ids: Some(reports.iter().map(|report| report.id).collect()),
                ..Self::default()
            },
            Err(refusal) => Self::from_refusal(&refusal),
        }
    }
}

#[derive(Serialize)]
pub(super) struct CommandActions {
    approve: ActionBody,
    cancel: ActionBody,
    confirm: ActionBody,
    countersign: ActionBody,
    /// Lists omit them.
    #[serde(flatten)]
    group: Option<GroupActions>,
}

#[derive(Serialize)]
struct GroupActions {
    replace: ActionBody,
    add_alternative: ActionBody,
    select: ActionBody,
    select_none: ActionBody,
}

impl CommandActions {
    pub fn new(signer: &SignerContext, report: &CommandReport, target: Option<&CommandReport>) -> Self {
        Self {
            approve: ActionBody::from_check(signer.check_approval(report, target)),
            cancel: ActionBody::from_check(signer.check_cancellation(report)).with_format(signer, [report]),
            confirm: ActionBody::from_check(signer.check_confirmation(report)),
            countersign: ActionBody::from_check(signer.check_countersignature(report)),
            group: None,
        }
    }

    pub fn add_group_actions(&mut self, signer: &SignerContext, report: &CommandReport) {
        self.group = Some(GroupActions {
            replace: ActionBody::from_link_check(
                signer.draft_group_link(report, false),
                "An order with this group and needs_approver runs instead, if it is on board before this command starts.",
            ),
            add_alternative: ActionBody::from_link_check(
                signer.draft_group_link(report, true),
                "An order with this group and needs_approver runs instead, if two people select it in time.",
            ),
            select: ActionBody::from_selection_check(signer.check_selection(report, false)),
            select_none: ActionBody::from_selection_check(signer.check_selection(report, true)),
        });
    }

    /// Names in each action that cancels a command the `dependents`, which need that command to run.
    pub fn add_dependents(&mut self, dependents: &[CommandId]) {
        if dependents.is_empty() {
            return;
        }
        let mut names = Vec::from_iter(dependents.iter().take(MAX_NAMED_DEPENDENT_COUNT).map(|id| format!("{id:.12}")));
        names.extend((dependents.len() > names.len()).then(|| "...".to_owned()));
        let note =
            format!(" It also stops the commands that wait for it ({}): {}.", dependents.len(), names.join(", "));
        for action in [&mut self.approve, &mut self.cancel] {
            if matches!(action.effect, Some(SignatureEffect::Cancel | SignatureEffect::RequestCancellation)) {
                action.text += &note;
            }
        }
    }
}

#[derive(Serialize)]
pub(super) struct CampaignActions {
    approve: ActionBody,
    cancel: ActionBody,
}

impl CampaignActions {
    /// The cancellation is that for whichever of `centers` lacks the most.
    pub fn new(signer: &SignerContext, reports: &[CommandReport], centers: &[NodeId]) -> Self {
        let total_count = reports.len();
        let format_approval = |count| format!("Your signature releases {count} of the {total_count} commands.");
        let format_cancellation = |count| {
            format!(
                "Your signature cancels {count} of the {total_count} commands. \
                 Each cancellation holds only if it arrives before its command starts."
            )
        };
        let approval = signer.check_campaign_approval(reports);
        let cancellations = centers.iter().map(|center| signer.check_campaign_cancellation(reports, Some(*center)));
        let cancellation = cancellations.max_by_key(|result| result.as_ref().map_or(0, Vec::len));
        let cancellation = cancellation.unwrap_or_else(|| signer.check_campaign_cancellation(reports, None));
        let cancellable = cancellation.as_ref().cloned().unwrap_or_default();
        Self {
            approve: ActionBody::from_campaign_check(approval, SignatureEffect::Release, format_approval),
            cancel: ActionBody::from_campaign_check(cancellation, SignatureEffect::Cancel, format_cancellation)
                .with_format(signer, cancellable),
        }
    }
}

impl Caller {
    pub(super) fn create_signer_context(self, server: &ServerState) -> SignerContext {
        let chain = server.client.get_session().get_head().state.chain.clone();
        let state = RootState { registry: server.heads.get_client_registry(), chain };
        SignerContext { principal: self.0, state, now: server.clock.get_time() }
    }
}

impl SubmissionRequest {
    pub fn create_signer_context(&self) -> SignerContext {
        self.caller.create_signer_context(&self.state)
    }

    /// Applies the rules to each approval, cancellation and confirmation, whichever route it has come by.
    pub async fn check_commands(&self) -> ApiResult<()> {
        for entry in &self.signed.submission.entries {
            if let Entry::Command(command) = entry {
                check_command(&self.state, &self.create_signer_context(), self.get_center(), command).await?;
            }
        }
        Ok(())
    }

    pub fn authorize_command(&self, command: &SignedCommand) -> Result<(), CommandError> {
        let session = self.state.client.get_session();
        command.authorize(session.get_context(), &session.get_head().state.registry).map(drop)
    }

    /// Like [`Self::authorize_command`], for a command that may still await its approval.
    pub fn authorize_order(&self, command: &SignedCommand) -> Result<(), CommandError> {
        match self.authorize_command(command) {
            Err(CommandError::MissingApprover) => Ok(()),
            result => result,
        }
    }
}

async fn check_command(
    state: &ServerState,
    signer: &SignerContext,
    center: NodeId,
    command: &SignedCommand,
) -> ApiResult<()> {
    if let [_, .., (approver, _)] = &command.signatures[..] {
        let approver = SignerContext { principal: *approver, ..signer.clone() };
        let id = command.order.compute_id();
        let Err(error) = state.client.check_approval(center, &approver, id).await else { return Ok(()) };
        // Clients log an approved cancellation at its command's center too.
        let is_copy = command.order.action.is_cancellation()
            && matches!(error, ClientError::CommandRefused(CommandRefusal::AlreadyApproved { .. }))
            && state.client.get_command_report(center, id).await?.command == *command;
        return if is_copy { Ok(()) } else { Err(error.into()) };
    }
    state.client.check_new_order(center, &command.order).await?;
    let context = state.client.get_session().get_context();
    if matches!(command.order.action, CommandAction::CancelCommands { .. })
        && !command.may_cancel_unseen(context, &signer.state.registry)
    {
        let principal = signer.principal;
        return Err(ApiError::from_forbidden(format!("principal {principal} cannot cancel each of the targets alone")));
    }
    // The targets of a campaign's cancellation are checked together.
    let [target_id] = command.order.list_target_ids()[..] else { return Ok(()) };
    let is_cancellation = command.order.action.is_cancellation();
    let target = match state.client.get_command_report(center, target_id).await {
        // The command may be at a center that does not answer, and its cancellation must not wait for that.
        Err(ClientError::CommandNotFound { .. }) if is_cancellation => return Ok(()),
        result => result?,
    };
    let permission =
        if is_cancellation { signer.check_cancellation(&target)? } else { signer.check_confirmation(&target)? };
    let is_effective_alone = !permission.effect.needs_approver() && permission.request.is_none();
    if !is_effective_alone && !command.order.extensions.needs_approver {
        return Err(ApiError::from_forbidden(format!(
            "principal {} cannot act on command {target_id} alone, so the order must have needs_approver",
            signer.principal
        )));
    }
    Ok(())
}
