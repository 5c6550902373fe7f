//! What an allowed signature does.

use crate::{CommandReport, CommandRequest};
use orbital_protocol::{CommandAction, GroupRole};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum SignatureEffect {
    /// The command goes to its satellite.
    Release,
    Cancel,
    Confirm,
    /// The order has `needs_approver`, and no effect until a second person signs it.
    RequestCancellation,
    RequestConfirmation,
    /// The owner's signature on a hazardous packet that was logged without one.
    RequestApproval,
    /// The member runs, and no other of its group.
    Select,
    /// No member of the group runs.
    SelectNone,
    RequestSelection,
    RequestSelectionOfNone,
    /// The command stays valid if one of its earlier signers leaves.
    Countersign,
}

impl SignatureEffect {
    pub fn needs_approver(self) -> bool {
        !matches!(self, Self::Release | Self::Cancel | Self::Confirm | Self::Select | Self::SelectNone)
    }
}

/// The result of a check that has passed. It displays as sentences for the signer.
#[derive(Clone, Copy, Debug)]
pub struct Permission<'a> {
    pub effect: SignatureEffect,
    /// The command that the signature releases, cancels or confirms.
    pub report: &'a CommandReport,
    /// Another person's request, which the signer approves instead of issuing a new order.
    pub request: Option<&'a CommandRequest>,
}

impl fmt::Display for Permission<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const CANCELLATION_NOTE: &str = " That holds only if the cancellation arrives before the command starts.";
        const CONFIRMATION_NOTE: &str = " If the command ran before the restart, it runs again.";
        const SELECTION_NOTE: &str = " That holds only if the selection arrives before a command of the group starts.";
        let (verb, note) = match self.effect {
            SignatureEffect::Release if self.report.command.order.get_group_role() == GroupRole::Replacement => (
                "releases",
                " It runs instead of the command that it replaces, if it is on board before that starts. The successors of that command then end as predecessor-failed.",
            ),
            SignatureEffect::Release if self.report.command.order.get_group_role() == GroupRole::Alternative => {
                ("releases", " It runs only if two people select it.")
            }
            SignatureEffect::Release => ("releases", ""),
            SignatureEffect::RequestApproval => ("issues", ""),
            SignatureEffect::Countersign => {
                ("countersigns", " Once that is on board, it runs even if an earlier signer leaves.")
            }
            SignatureEffect::Cancel => ("cancels", CANCELLATION_NOTE),
            SignatureEffect::Confirm => ("confirms held", CONFIRMATION_NOTE),
            SignatureEffect::RequestCancellation => ("requests the cancellation of", CANCELLATION_NOTE),
            SignatureEffect::RequestConfirmation => ("requests the confirmation of held", CONFIRMATION_NOTE),
            SignatureEffect::Select => ("selects", SELECTION_NOTE),
            SignatureEffect::SelectNone => ("ends every command in the group of", SELECTION_NOTE),
            SignatureEffect::RequestSelection => ("requests the selection of", SELECTION_NOTE),
            SignatureEffect::RequestSelectionOfNone => {
                ("requests the end of every command in the group of", SELECTION_NOTE)
            }
        };
        let CommandReport { id, command, .. } = self.report;
        let id = match command.order.action {
            CommandAction::Select { choice } => choice.unwrap_or(self.report.get_group_id()),
            _ => *id,
        };
        write!(formatter, "Your signature {verb} command {id:.12} for satellite {}.{note}", command.order.satellite)?;
        if self.effect.needs_approver() {
            formatter.write_str(" Your signature has no effect until a second person approves.")?;
        }
        let is_cancellation = matches!(self.effect, SignatureEffect::Cancel | SignatureEffect::RequestCancellation);
        if is_cancellation
            && !self.report.release.was_approved
            && let Some(link) = command.order.extensions.campaign.as_deref().filter(|link| link.command_count > 1)
        {
            let other_count = link.command_count - 1;
            write!(
                formatter,
                " Its campaign can then never be approved, which stops its other commands ({other_count})."
            )?;
        }
        if is_cancellation
            && self.report.release.was_approved
            && command.order.get_final_campaign_link().is_some_and(|link| link.command_count > 1)
        {
            formatter.write_str(" Its identifier is also that of its campaign, whose other commands stay in force.")?;
        }
        // A permission has no clock, and a member whose time had passed at this command's issue cannot run.
        let warnings =
            [self.report.describe_open_members(self.report.issued_at), self.report.describe_replaced_member()];
        for warning in warnings.into_iter().flatten().filter(|_| is_cancellation) {
            write!(formatter, " {warning}")?;
        }
        if !is_cancellation && let Some(request) = self.report.find_open_cancellation() {
            write!(formatter, " {} has requested its cancellation.", request.format_signer_names())?;
        }
        Ok(())
    }
}
