//! Why a principal may not sign.

use crate::CommandStage;
use orbital_protocol::*;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandRefusal {
    #[error("principal {principal} lacks the {} role", format!("{role:?}").to_lowercase())]
    MissingRole { principal: PrincipalId, role: Role },
    #[error(transparent)]
    OutsideLimits(#[from] LimitError),
    #[error("you have already signed command {0}; a different operator must be its approver")]
    AlreadySigned(CommandId),
    #[error("command {command} needs no further signature: it is {stage}")]
    AlreadyApproved { command: CommandId, stage: CommandStage },
    #[error("command {command} cannot be countersigned: {cause}")]
    NotCountersignable { command: CommandId, cause: &'static str },
    #[error("command {0} belongs to a campaign, which is approved as a whole")]
    PartOfCampaign(CommandId),
    #[error("its campaign is approved only as a whole, and {0}")]
    CampaignBlocked(Box<CommandRefusal>),
    #[error("command {0} has no valid signature of an operator, whose key or role was revoked; issue a new one")]
    AuthorRevoked(CommandId),
    #[error(
        "command {command} has no signature, because a mission gate cannot tell who has sent a packet; its owner {owner_name:?} must approve it first"
    )]
    Unsigned { command: CommandId, owner_name: String },
    #[error("command {command} is {stage} and is never replayed; issue a new one")]
    Orphaned { command: CommandId, stage: CommandStage },
    #[error("the validity window of command {0} has ended, or its execution time and tolerance have passed")]
    Expired(CommandId),
    #[error("satellite {satellite} has lost its disk since command {command} was issued; issue a new one")]
    WrongIncarnation { command: CommandId, satellite: NodeId },
    #[error("command {command} is invalid under the current registry: {cause}")]
    Invalid { command: CommandId, cause: CommandError },
    #[error(
        "command {command} cannot be approved or confirmed, because cancellation {cancellation} has been logged; issue a new one"
    )]
    CancellationRequested { command: CommandId, cancellation: CommandId },
    #[error("too late: the satellite has already reported command {command} as {}", CommandStage::Reported(*kind))]
    Finished { command: CommandId, kind: OutcomeKind },
    #[error("its mission gate has issued the packet of command {command} again; use command {repetition}")]
    Repeated { command: CommandId, repetition: CommandId },
    #[error(
        "the cancellation of command {command} is logged, but center {center} does not answer, so its mission gate may issue the packet again; repeat the cancellation"
    )]
    RepetitionUnknown { command: CommandId, center: NodeId },
    #[error(
        "command {command} repeats a packet whose cancellation center {center} may have; approve it once its gate has printed it"
    )]
    RepetitionUnchecked { command: CommandId, center: NodeId },
    #[error("command {command} is {stage}, expected held; only a held command can be confirmed")]
    NotHeld { command: CommandId, stage: CommandStage },
    #[error("the satellite has restarted since the confirmation of command {0} was requested; confirm it again")]
    WrongBoot(CommandId),
    #[error(
        "command {0} is a cancellation, confirmation or selection, which cannot be cancelled; cancel the command that it names, or issue a cancelled command again"
    )]
    NotCancellable(CommandId),
    #[error("only an operator who signed command {0} may cancel it alone; two others can cancel it together")]
    NotASigner(CommandId),
    #[error("command {0}, which the order names, was not found")]
    UnknownTarget(CommandId),
    #[error("every command of campaign {0} has ended or has a cancellation")]
    NothingToCancel(CommandId),
    #[error(
        "the satellite cannot know predecessor {0}: it is for another satellite, or its window ended over 60 days earlier"
    )]
    UnknownPredecessor(CommandId),
    #[error("command {0} is a cancellation, confirmation, selection or recovery command, which no group can hold")]
    NotReplaceable(CommandId),
    #[error(
        "command {0} waits for an earlier stage of its rollout, which a replacement or an alternative would skip; cancel it and issue a new rollout"
    )]
    Staged(CommandId),
    #[error(
        "command {member} runs only after command {predecessor}, so its replacement or alternative needs that or another predecessor"
    )]
    PredecessorOmitted { member: CommandId, predecessor: CommandId },
    #[error(
        "the order's last start time precedes the first of its predecessor {0}, so it could never run; choose a later time or another predecessor"
    )]
    BeforePredecessor(CommandId),
    #[error(
        "the window of the replacement or alternative opens more than max_command_validity_ms ({0}) after its issue, and a satellite would not take it until then; set an earlier not_before"
    )]
    WindowTooLate(u64),
    #[error("command {0} is an alternative that is not selected; cancel it and add another alternative instead")]
    UnselectedAlternative(CommandId),
    #[error("command {0} has no alternative or replacement, so there is nothing to select")]
    NoGroup(CommandId),
    #[error("command {0} lacks its approval or has lost it, so it cannot be selected")]
    NotApproved(CommandId),
    #[error("replacement or selection {decision} overrides command {command}; replace the command that it chooses")]
    Superseded { command: CommandId, decision: CommandId },
    #[error("the order's group link misstates command {0}, or names it for another satellite; draft the link again")]
    FalseGroupLink(CommandId),
    #[error(
        "command {member} of the group of {command} may have run, and the satellite has not reported on it since its restart; wait for that"
    )]
    MemberUnreported { command: CommandId, member: CommandId },
    #[error(
        "command {command} can start at the same time as approved command {}{}; replace or cancel that, or approve with explicit consent",
        others[0],
        if others.len() > 1 { format!(" and {} more", others.len() - 1) } else { String::new() }
    )]
    Conflict { command: CommandId, others: Vec<CommandId> },
    #[error(
        "the conflicts of command {command} are unknown, because neither center {center} nor a mirror has listed its commands; try again, or approve with explicit consent"
    )]
    ConflictsUnknown { command: CommandId, center: NodeId },
    #[error(
        "command {command} can start at the same time as command {other}, which someone is approving; check that, and try again or approve with explicit consent"
    )]
    ConcurrentApproval { command: CommandId, other: CommandId },
    #[error(transparent)]
    Excess(gateway::ExcessOrder),
    #[error(transparent)]
    InvalidCampaign(#[from] CampaignError),
}

impl CommandRefusal {
    /// Returns the stable name of the variant, for programs.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::MissingRole { .. } => "missing-role",
            Self::OutsideLimits(_) => "outside-limits",
            Self::AlreadySigned(_) => "already-signed",
            Self::AlreadyApproved { .. } => "already-approved",
            Self::NotCountersignable { .. } => "not-countersignable",
            Self::PartOfCampaign(_) => "part-of-campaign",
            Self::CampaignBlocked(cause) => cause.get_reason(),
            Self::AuthorRevoked(_) => "author-revoked",
            Self::Unsigned { .. } => "unsigned",
            Self::Orphaned { .. } => "orphaned",
            Self::Expired(_) => "expired",
            Self::WrongIncarnation { .. } => "wrong-incarnation",
            Self::Invalid { .. } | Self::InvalidCampaign(_) | Self::UnknownPredecessor(_) | Self::Excess(_) => {
                "invalid"
            }
            Self::NotReplaceable(_) | Self::UnselectedAlternative(_) | Self::FalseGroupLink(_) => "invalid",
            Self::Staged(_) | Self::PredecessorOmitted { .. } | Self::BeforePredecessor(_) | Self::WindowTooLate(_) => {
                "invalid"
            }
            Self::Conflict { .. } | Self::ConflictsUnknown { .. } | Self::ConcurrentApproval { .. } => "conflict",
            Self::NoGroup(_) => "no-group",
            Self::NotApproved(_) => "not-approved",
            Self::Superseded { .. } => "superseded",
            Self::MemberUnreported { .. } => "member-unreported",
            Self::CancellationRequested { .. } => "cancellation-requested",
            Self::Finished { .. } => "too-late",
            Self::Repeated { .. } => "repeated",
            Self::RepetitionUnknown { .. } | Self::RepetitionUnchecked { .. } => "repetition-unknown",
            Self::NotHeld { .. } => "not-held",
            Self::WrongBoot(_) => "wrong-boot",
            Self::NotCancellable(_) => "not-cancellable",
            Self::NotASigner(_) => "not-a-signer",
            Self::UnknownTarget(_) => "unknown-target",
            Self::NothingToCancel(_) => "nothing-to-cancel",
        }
    }
}
