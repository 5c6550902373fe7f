//! Who may approve, cancel and confirm a command now. Every interface decides with these functions and no others.
//!
//! They keep honest operators from signing what should not run. The gate does not rely on them.

mod countersignature;
mod group;
mod permission;
mod refusal;

pub use permission::{Permission, SignatureEffect};
pub use refusal::CommandRefusal;

use crate::{CommandReport, CommandRequest, CommandSigner, CommandStage};
use orbital_protocol::*;

/// The principal who is about to sign, and what is known at that time.
#[derive(Clone, Debug)]
pub struct SignerContext {
    pub principal: PrincipalId,
    /// The newest state, without the principals whose revocation is pending.
    pub state: RootState,
    pub now: MissionTime,
}

impl SignerContext {
    /// Checks the second signature on the order in `report`. For a cancellation or confirmation, `target` is the report
    /// of the command that it names. The owner of an unsigned packet gives the first signature in the same way.
    pub fn check_approval<'a>(
        &self,
        report: &'a CommandReport,
        target: Option<&'a CommandReport>,
    ) -> Result<Permission<'a>, CommandRefusal> {
        let order = &report.command.order;
        if report.find_awaited_owner(&self.state.registry) == Some(self.principal) {
            report.check_approvability(&self.state, self.now)?;
            self.check_limits(order)?;
            let effect = match order.needs_two_signers(&self.state.registry) {
                true => SignatureEffect::RequestApproval,
                false => SignatureEffect::Release,
            };
            return Ok(Permission { effect, report, request: None });
        }
        self.check_second_signature(report)?;
        self.check_decision_limits(report, order)?;
        if order.extensions.campaign.is_some() {
            return Err(CommandRefusal::PartOfCampaign(report.id));
        }
        let Some(target_id) = order.compute_target_id() else {
            let effect = match order.action {
                CommandAction::Select { choice: Some(_) } => SignatureEffect::Select,
                CommandAction::Select { choice: None } => SignatureEffect::SelectNone,
                _ if order.action.is_cancellation() => SignatureEffect::Cancel,
                _ => SignatureEffect::Release,
            };
            return Ok(Permission { effect, report, request: None });
        };
        let target = target.ok_or(CommandRefusal::UnknownTarget(target_id))?;
        assert_eq!(target.id, target_id, "target is not the command that order {} names", report.id);
        let CommandAction::Confirm { boot, .. } = order.action else {
            self.check_cancellable(target)?;
            return Ok(Permission { effect: SignatureEffect::Cancel, report: target, request: None });
        };
        if self.check_confirmable(target)? != boot {
            return Err(CommandRefusal::WrongBoot(target.id));
        }
        Ok(Permission { effect: SignatureEffect::Confirm, report: target, request: None })
    }

    /// A command that needs two signers is cancelled by its owner, by one of its signers, or by two other people.
    pub fn check_cancellation<'a>(&self, report: &'a CommandReport) -> Result<Permission<'a>, CommandRefusal> {
        self.check_cancellable(report)?;
        let order = &report.command.order;
        let has_authority = !order.needs_two_signers(&self.state.registry)
            || order.extensions.owner == Some(self.principal)
            || self.is_signer(&report.signers)
            || report.authority.other_copies.iter().any(|(_, signers)| self.is_signer(signers));
        let mut cancellation = order.create_cancellation([0; 16]);
        cancellation.extensions.needs_approver = !has_authority;
        self.check_limits(&cancellation)?;
        self.state.registry.check_cancellation_limits(self.principal, order)?;
        if has_authority && self.has_role(Role::Operator) {
            return Ok(Permission { effect: SignatureEffect::Cancel, report, request: None });
        }
        if let Some(request) = self.find_approvable_request(&report.cancellations, order.create_cancellation([0; 16])) {
            return Ok(Permission { effect: SignatureEffect::Cancel, report, request: Some(request) });
        }
        self.require_role(Role::Operator)?;
        Ok(Permission { effect: SignatureEffect::RequestCancellation, report, request: None })
    }

    /// Returns the format in which the principal cancels the copies in `evidence`, each given with its signers. It is format 3 if
    /// one of them does not show the principal's authority by itself, so that the target judges by the copies that it has.
    pub fn select_cancellation_format<'a>(
        &self,
        evidence: impl IntoIterator<Item = (&'a SignedCommand, &'a [CommandSigner])>,
    ) -> FleetFormat {
        let registry = &self.state.registry;
        let shows_authority = |(copy, signers): (&SignedCommand, &[CommandSigner])| {
            let signers = list_current_signers(registry, signers).filter(|(id, _)| *id == self.principal);
            copy.order.permits_cancellation(&[self.principal], signers, registry)
        };
        if evidence.into_iter().all(shows_authority) { registry.get_format() } else { FleetFormat::V3 }
    }

    /// A held command is confirmed by as many people as it needed signers.
    pub fn check_confirmation<'a>(&self, report: &'a CommandReport) -> Result<Permission<'a>, CommandRefusal> {
        let boot = self.check_confirmable(report)?;
        let order = &report.command.order;
        self.check_limits(&order.create_confirmation([0; 16], boot, report.class))?;
        let confirmation = order.create_confirmation([0; 16], boot, CommandClass::Hazardous);
        if let Some(request) = self.find_approvable_request(&report.confirmations, confirmation) {
            return Ok(Permission { effect: SignatureEffect::Confirm, report, request: Some(request) });
        }
        self.require_role(Role::Operator)?;
        let effect = match order.needs_two_signers(&self.state.registry) {
            true => SignatureEffect::RequestConfirmation,
            false => SignatureEffect::Confirm,
        };
        Ok(Permission { effect, report, request: None })
    }

    /// Returns the commands of a whole campaign that lack their approval. If one of them can no longer get it, the
    /// campaign would run in part, so none may be signed.
    pub fn check_campaign_approval<'a>(
        &self,
        reports: &'a [CommandReport],
    ) -> Result<Vec<&'a CommandReport>, CommandRefusal> {
        let last = CommandReport::verify_campaign(reports)?;
        let mut unapproved = Vec::new();
        for report in reports {
            match self.check_second_signature(report) {
                Ok(()) => unapproved.push(report),
                Err(CommandRefusal::AlreadyApproved { .. }) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        if unapproved.is_empty() {
            return Err(CommandRefusal::AlreadyApproved { command: last.id, stage: last.stage });
        }
        Ok(unapproved)
    }

    /// Returns the commands of a whole campaign that have not ended, except where a cancellation at `center` would be
    /// redundant. The principal must be able to cancel each of them alone. `center` is `None` if it is not chosen yet.
    pub fn check_campaign_cancellation<'a>(
        &self,
        reports: &'a [CommandReport],
        center: Option<NodeId>,
    ) -> Result<Vec<&'a CommandReport>, CommandRefusal> {
        let last = CommandReport::verify_campaign(reports)?;
        let mut cancellable = Vec::new();
        for report in reports {
            if report.cancellations.iter().any(|request| self.covers_new_cancellation(request, center)) {
                continue;
            }
            match self.check_cancellation(report) {
                Ok(Permission { effect: SignatureEffect::Cancel, request: None, .. }) => cancellable.push(report),
                Ok(_) => return Err(CommandRefusal::NotASigner(report.id)),
                Err(CommandRefusal::Finished { .. } | CommandRefusal::Expired(_) | CommandRefusal::Orphaned { .. }) => {
                }
                Err(refusal) => return Err(refusal),
            }
        }
        if cancellable.is_empty() {
            return Err(CommandRefusal::NothingToCancel(last.id));
        }
        Ok(cancellable)
    }

    /// Until the target has signed for `request`, a revocation of its signer or a fault of its center can stop it.
    fn covers_new_cancellation(&self, request: &CommandRequest, center: Option<NodeId>) -> bool {
        let has_same_route =
            center.map_or(self.state.registry.parameters.has_wan, |center| center == request.location.log.center);
        let is_repetition = self.is_signer(&request.signers) && has_same_route;
        request.is_effective() && (is_repetition || request.stage == CommandStage::Reported(OutcomeKind::Executed))
    }

    fn check_second_signature(&self, report: &CommandReport) -> Result<(), CommandRefusal> {
        report.check_approvability(&self.state, self.now)?;
        if let Some(owner) = report.find_awaited_owner(&self.state.registry) {
            let owner_name = self.state.registry.principals[&owner].name.clone();
            return Err(CommandRefusal::Unsigned { command: report.id, owner_name });
        }
        if self.is_signer(&report.signers) {
            return Err(CommandRefusal::AlreadySigned(report.id));
        }
        self.require_role(Role::Approver)?;
        self.check_limits(&report.command.order)
    }

    /// Fails if the principal has expired, or if its signature on `order` would not count.
    pub fn check_limits(&self, order: &CommandOrder) -> Result<(), CommandRefusal> {
        self.state.registry.check_principal_expiry(self.principal, self.now)?;
        Ok(self.state.registry.check_principal_limits(self.principal, order)?)
    }

    fn check_cancellable(&self, report: &CommandReport) -> Result<(), CommandRefusal> {
        if let Some(repetition) = report.repeated_as {
            return Err(CommandRefusal::Repeated { command: report.id, repetition });
        }
        if !report.is_blocked_packet() {
            check_not_finished(report)?;
        }
        if report.command.order.action.is_control() {
            return Err(CommandRefusal::NotCancellable(report.id));
        }
        if self.now > report.command.order.not_after {
            return Err(CommandRefusal::Expired(report.id));
        }
        Ok(())
    }

    /// Returns the boot that holds the command.
    fn check_confirmable(&self, report: &CommandReport) -> Result<BootId, CommandRefusal> {
        let boot = report.held_boot.ok_or(CommandRefusal::NotHeld { command: report.id, stage: report.stage })?;
        check_not_cancelled(report)?;
        if self.now > report.command.order.get_start_deadline() {
            return Err(CommandRefusal::Expired(report.id));
        }
        self.check_group_confirmation(report, boot)?;
        self.state.registry.check_confirmation_limits(self.principal, &report.command.order)?;
        Ok(boot)
    }

    /// Returns another operator's request for `expected` that lacks only this principal's approval.
    fn find_approvable_request<'a>(
        &self,
        requests: &'a [CommandRequest],
        expected: CommandOrder,
    ) -> Option<&'a CommandRequest> {
        requests.iter().find(|request| {
            request.awaits_approval_of(&expected)
                && has_operator(&self.state.registry, &request.signers)
                && !self.is_signer(&request.signers)
                && self.has_role(Role::Approver)
        })
    }

    fn is_signer(&self, signers: &[CommandSigner]) -> bool {
        list_current_signers(&self.state.registry, signers).any(|(id, _)| id == self.principal)
    }

    fn has_role(&self, role: Role) -> bool {
        self.state.registry.principals.get(&self.principal).is_some_and(|principal| principal.roles.contains(&role))
    }

    fn require_role(&self, role: Role) -> Result<(), CommandRefusal> {
        if !self.has_role(role) {
            return Err(CommandRefusal::MissingRole { principal: self.principal, role });
        }
        Ok(())
    }
}

impl CommandRequest {
    /// Its order must equal `expected`, since a time or a predecessor in it could delay its effect for good.
    fn awaits_approval_of(&self, expected: &CommandOrder) -> bool {
        let order = &self.command.order;
        let mut expected = CommandOrder { nonce: order.nonce, ..expected.clone() };
        expected.extensions.needs_approver = true;
        expected.extensions.issued_at = order.extensions.issued_at;
        self.stage == CommandStage::AwaitingApproval && *order == expected
    }
}

impl CommandReport {
    /// Returns the last of `reports`, if they are exactly those of one campaign.
    pub fn verify_campaign(reports: &[Self]) -> Result<&Self, CampaignError> {
        let last = reports.last().ok_or(CampaignError::BrokenLink(0))?;
        verify_campaign(last.id, &Vec::from_iter(reports.iter().map(|report| &report.command.order)))?;
        Ok(last)
    }

    /// Checks that the gate can know this command when `successor` arrives.
    pub fn check_successor(&self, successor: &CommandOrder) -> Result<(), CommandRefusal> {
        if !successor.can_follow(&self.command.order) {
            return Err(CommandRefusal::UnknownPredecessor(self.id));
        }
        // Such a replacement is never ready, and leaves the old command in force.
        let is_too_early = successor.get_start_deadline() < self.command.order.get_start_time();
        if is_too_early && successor.get_group_id().is_some() {
            return Err(CommandRefusal::BeforePredecessor(self.id));
        }
        Ok(())
    }

    /// Returns the operator who must sign first, if this is a packet that a mission gate has logged without a signature.
    pub fn find_awaited_owner(&self, registry: &Registry) -> Option<PrincipalId> {
        let SignedCommand { order, signatures, .. } = &self.command;
        let owner = order.extensions.owner?;
        let is_awaited = signatures.is_empty()
            && matches!(order.action, CommandAction::Packet { .. })
            && order.extensions.campaign.is_none()
            && registry.principals.get(&owner)?.roles.contains(&Role::Operator);
        is_awaited.then_some(owner)
    }

    /// Checks what an approval needs whoever signs it.
    pub fn check_approvability(&self, state: &RootState, now: MissionTime) -> Result<(), CommandRefusal> {
        let Self { id: command, stage, .. } = *self;
        let order = &self.command.order;
        if matches!(stage, CommandStage::Orphaned | CommandStage::Contested) {
            return Err(CommandRefusal::Orphaned { command, stage });
        }
        if self.is_authorized {
            return Err(CommandRefusal::AlreadyApproved { command, stage });
        }
        check_not_cancelled(self)?;
        if let Some(repetition) = self.repeated_as {
            return Err(CommandRefusal::Repeated { command, repetition });
        }
        check_not_finished(self)?;
        if let Some((command, kind)) = self.outcome_log.finished_target {
            return Err(CommandRefusal::Finished { command, kind });
        }
        if now > order.get_start_deadline() {
            return Err(CommandRefusal::Expired(command));
        }
        self.command.check_limits(&state.registry).map_err(|cause| CommandRefusal::Invalid { command, cause })?;
        // A recovery command runs in any incarnation, and so does its cancellation.
        if self.is_for_earlier_incarnation(state) && !order.action.is_cancellation() {
            return Err(CommandRefusal::WrongIncarnation { command, satellite: order.satellite });
        }
        let mut signers = self.signers.clone();
        signers.retain(|signer| state.registry.check_principal_limits(signer.principal, order).is_ok());
        if !has_operator(&state.registry, &signers) && self.find_awaited_owner(&state.registry).is_none() {
            return Err(self
                .find_exceeded_limit(&state.registry)
                .map_or(CommandRefusal::AuthorRevoked(command), Into::into));
        }
        self.check_group_approvability(now)
    }

    /// Returns the first limit because of which one of the signatures does not count.
    pub fn find_exceeded_limit(&self, registry: &Registry) -> Option<LimitError> {
        let mut signers = list_current_signers(registry, &self.signers);
        signers.find_map(|(id, _)| registry.check_principal_limits(id, &self.command.order).err())
    }
}

/// Lists those of `signers` who still have the key with which they signed.
fn list_current_signers<'a>(
    registry: &'a Registry,
    signers: &'a [CommandSigner],
) -> impl Iterator<Item = (PrincipalId, &'a Principal)> {
    signers.iter().filter_map(|signer| {
        let principal = registry.principals.get(&signer.principal)?;
        (principal.key == signer.key).then_some((signer.principal, principal))
    })
}

fn has_operator(registry: &Registry, signers: &[CommandSigner]) -> bool {
    list_current_signers(registry, signers).any(|(_, principal)| principal.roles.contains(&Role::Operator))
}

fn check_not_cancelled(report: &CommandReport) -> Result<(), CommandRefusal> {
    match report.find_authorized_cancellation() {
        Some(request) => Err(CommandRefusal::CancellationRequested { command: report.id, cancellation: request.id }),
        None => Ok(()),
    }
}

fn check_not_finished(report: &CommandReport) -> Result<(), CommandRefusal> {
    match report.get_terminal_outcome() {
        Some(kind) => Err(CommandRefusal::Finished { command: report.id, kind }),
        None => Ok(()),
    }
}
