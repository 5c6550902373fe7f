//! The stages of a command, and the precedence among its outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::OutcomeKind;
use serde::{Deserialize, Serialize};

/// How far a command has come. Only `Reported` says what the satellite did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommandStage {
    /// It lacks a valid signature that its class needs.
    AwaitingApproval,
    /// A cancellation was logged before it was approved, or the command that it names has ended, so approval is refused.
    Withdrawn,
    AwaitingRoot,
    /// It has the finality that its class needs.
    AwaitingUplink,
    /// A gateway claims to have sent it.
    Uplinked,
    /// The window ended without a terminal outcome. If the command could be sent, an outcome may still arrive.
    WindowEnded,
    /// It could be sent, and its terminal outcome is overdue. It may have run.
    OutcomeUnknown,
    Contested,
    /// It was logged on a branch that lost.
    Orphaned,
    /// The target signed this outcome.
    #[serde(untagged)]
    Reported(OutcomeKind),
}

impl CommandStage {
    /// Returns whether the command can still run with no other intervention than its approval.
    pub fn is_under_way(self) -> bool {
        self.awaits_delivery() || self == Self::Reported(OutcomeKind::Accepted)
    }

    /// Returns whether the command is under way, and its target has not confirmed that it has it.
    pub fn awaits_delivery(self) -> bool {
        matches!(self, Self::AwaitingApproval | Self::AwaitingRoot | Self::AwaitingUplink | Self::Uplinked)
    }
}

impl std::fmt::Display for CommandStage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl std::str::FromStr for CommandStage {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        serde_json::from_value(text.trim().into())
            .map_err(|_| format!("{text:?} is not a stage, such as awaiting-approval, uplinked or executed"))
    }
}

/// Of the outcomes of one command, that with the highest precedence is its stage, and among equals the newest.
///
/// A satellite that has lost its record of an execution answers the same command again, and that answer must not
/// replace the execution.
pub(crate) fn get_precedence(kind: OutcomeKind) -> u8 {
    match kind {
        OutcomeKind::Executed | OutcomeKind::Forwarded => 4,
        OutcomeKind::Failed => 3,
        _ if kind.is_effect_unknown() => 1,
        _ if kind.is_terminal() => 2,
        _ => 0,
    }
}
