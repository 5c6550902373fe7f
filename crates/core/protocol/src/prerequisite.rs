//! Prerequisites: the commands of other satellites whose signed success an order needs. They form the stages of a rollout.

use crate::{derive::*, *};

pub const MAX_PREREQUISITE_COUNT: usize = 100;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Prerequisite {
    pub satellite: NodeId,
    pub command: CommandId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PrerequisiteState {
    /// Each has a success, or there is none.
    Met,
    Open,
    /// This one has ended without a success.
    Failed(Prerequisite),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PrerequisiteError {
    #[error("the order has {0} prerequisites, expected 1..={MAX_PREREQUISITE_COUNT}")]
    InvalidCount(usize),
    #[error("the packet and the prerequisites have {0} bytes together; the limit is {MAX_COMMAND_PACKET_BYTES}")]
    TooLarge(usize),
    #[error("an order with prerequisites must {0}")]
    InvalidOrder(&'static str),
}

impl CommandOrder {
    /// Changes the identifier.
    pub fn set_prerequisites(&mut self, prerequisites: &[Prerequisite]) {
        self.extensions.prerequisites = Some(prerequisites.into());
        self.extensions.needs_approver = true;
    }

    pub fn list_prerequisites(&self) -> &[Prerequisite] {
        self.extensions.prerequisites.as_deref().unwrap_or_default()
    }

    /// Lists the commands that must succeed first: the predecessor and the prerequisites.
    pub fn list_required_commands(&self) -> impl Iterator<Item = CommandId> {
        self.predecessor.into_iter().chain(self.list_prerequisites().iter().map(|required| required.command))
    }

    /// `find_outcome` returns the terminal outcome that the satellite of a prerequisite has signed for it.
    pub fn evaluate_prerequisites(
        &self,
        find_outcome: impl Fn(Prerequisite) -> Option<OutcomeKind>,
    ) -> PrerequisiteState {
        let mut state = PrerequisiteState::Met;
        for &prerequisite in self.list_prerequisites() {
            match find_outcome(prerequisite) {
                Some(kind) if kind.is_success() => {}
                Some(_) => return PrerequisiteState::Failed(prerequisite),
                None => state = PrerequisiteState::Open,
            }
        }
        state
    }

    pub(crate) fn check_prerequisite_limits(&self, registry: &Registry) -> Result<(), CommandError> {
        let Some(prerequisites) = &self.extensions.prerequisites else { return Ok(()) };
        registry.get_format().require_format(FleetFormat::V4, "a rollout in stages")?;
        if !(1..=MAX_PREREQUISITE_COUNT).contains(&prerequisites.len()) {
            return Err(PrerequisiteError::InvalidCount(prerequisites.len()).into());
        }
        // A link of the outcome chain and a cancellation must each have space for the whole order.
        if let CommandAction::Packet { bytes } = &self.action
            && let byte_count = bytes.len() + codec::get_encoded_size(prerequisites)
            && byte_count > MAX_COMMAND_PACKET_BYTES
        {
            return Err(PrerequisiteError::TooLarge(byte_count).into());
        }
        let requirements = [
            (self.extensions.needs_approver, "have needs_approver"),
            (!self.action.is_control(), "not be a cancellation, confirmation or selection"),
            (self.extensions.group.is_none(), "not be a replacement or an alternative"),
            (prerequisites.iter().all(|other| other.satellite != self.satellite), "name only other satellites in them"),
        ];
        let violation = requirements.into_iter().find(|(is_met, _)| !is_met);
        violation.map_or(Ok(()), |(_, requirement)| Err(PrerequisiteError::InvalidOrder(requirement).into()))
    }
}
