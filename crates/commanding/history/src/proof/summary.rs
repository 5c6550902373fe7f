//! What a history proof states.

use crate::CommandSigner;
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::fmt;

/// Selects the commands that `satellite` ran from `from` to `to`, both inclusive, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryQuery {
    pub satellite: NodeId,
    /// `None`: from just after the first link of the satellite's chain, or from 0 if anything is known to precede that.
    pub from: Option<MissionTime>,
    /// `None`: until just before the satellite's newest root-final statement whose signing time the ground bounds.
    pub to: Option<MissionTime>,
}

impl HistoryQuery {
    /// Returns whether `entry` can be evidence for this query. A reader need not keep the others.
    pub fn is_relevant(&self, entry: &Entry) -> bool {
        let satellite = match entry {
            Entry::Governance(_) => return true,
            Entry::Command(command) => Some(command.order.satellite),
            Entry::Outcome(signed) => Some(signed.outcome.satellite),
            Entry::ChainHead(received) => Some(received.signed.head.satellite),
            _ => entry.get_link().map(|signed| signed.link.satellite),
        };
        satellite == Some(self.satellite)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistorySummary {
    pub satellite: NodeId,
    #[serde(rename = "from_ms")]
    pub from: MissionTime,
    #[serde(rename = "to_ms")]
    pub to: MissionTime,
    /// Whether `gaps` is empty.
    pub is_complete: bool,
    pub gaps: Vec<HistoryGap>,
    /// Every command that ran or may have run, in the order in which the satellite reported them.
    pub commands: Vec<ExecutedCommand>,
    /// The runs that only the satellite's clock places outside the period. Its heads in the file show that clock as
    /// correct; otherwise these runs are in `commands`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub adjacent_runs: Vec<AdjacentRun>,
    /// Covers the satellite, the period and the entries, so it identifies the file's content in a citation.
    pub content_hash: Hash,
}

impl HistorySummary {
    pub fn get_query(&self) -> HistoryQuery {
        HistoryQuery { satellite: self.satellite, from: Some(self.from), to: Some(self.to) }
    }

    /// Returns the name of the first field that differs from `expected`, which answers the same query.
    pub(super) fn find_difference(&self, expected: &Self) -> Option<&'static str> {
        let Self { satellite: _, from: _, to: _, is_complete, gaps, commands, adjacent_runs, content_hash } = expected;
        assert_eq!(self.get_query(), expected.get_query());
        let comparisons = [
            ("gaps", self.gaps == *gaps),
            ("is_complete", self.is_complete == *is_complete),
            ("commands", self.commands == *commands),
            ("adjacent_runs", self.adjacent_runs == *adjacent_runs),
            ("content_hash", self.content_hash == *content_hash),
        ];
        comparisons.into_iter().find_map(|(field, is_equal)| (!is_equal).then_some(field))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutedCommand {
    pub id: CommandId,
    /// `Executed`, or a kind for which [`OutcomeKind::is_effect_unknown`] holds.
    pub outcome: OutcomeKind,
    /// The time by the satellite's clock.
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
    /// `None` only with the gap [`HistoryGap::MissingOrder`].
    pub record: Option<OrderRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdjacentRun {
    pub id: CommandId,
    pub outcome: OutcomeKind,
    /// The time by the satellite's clock.
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
}

/// An order as it was logged, judged under the registry of its time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderRecord {
    pub order: CommandOrder,
    pub class: CommandClass,
    pub signers: Vec<CommandSigner>,
    pub is_authorized: bool,
    pub registry_sequence: u64,
    pub location: EntryLocation,
    #[serde(rename = "logged_at_ms")]
    pub logged_at: MissionTime,
}

/// Something that the file does not prove.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum HistoryGap {
    /// The satellite may have run further commands in this period.
    UnprovenPeriod {
        from_ms: MissionTime,
        to_ms: MissionTime,
        cause: UnprovenCause,
    },
    MissingLinks(ChainGap),
    BranchedChain(ChainBranch),
    /// The file has no root-final command entry for this command. Its record, if any, is the satellite's copy.
    MissingOrder {
        command: CommandId,
    },
    /// No known registry authorizes the signatures of this command.
    MissingAuthorization {
        command: CommandId,
    },
    /// A link between the admission of this command and its run is absent, so the run may rest on other signatures.
    MissingAdmission {
        command: CommandId,
    },
    /// The governance entries do not lead from genesis to the head's registry.
    MissingGovernance {},
}

impl fmt::Display for HistoryGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_text(formatter, |time| time.to_string())
    }
}

impl HistoryGap {
    pub fn write_text(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        format_time: impl Fn(MissionTime) -> String,
    ) -> fmt::Result {
        match self {
            Self::UnprovenPeriod { from_ms, to_ms, cause } => {
                let cause = match cause {
                    UnprovenCause::BeforeFirstPoint => "the file has no earlier statement of the satellite",
                    UnprovenCause::Gap => "links of the outcome chain are missing",
                    UnprovenCause::Branch => "the outcome chain has branched",
                    UnprovenCause::Restart => "the satellite restarted, and cannot show that its disk was current",
                    UnprovenCause::NewIncarnation => "the satellite lost its disk",
                    UnprovenCause::AfterLastPoint => {
                        "the file has no root-final statement that the satellite has provably signed later"
                    }
                };
                write!(
                    formatter,
                    "commands may have run from {} to {}: {cause}",
                    format_time(*from_ms),
                    format_time(*to_ms)
                )
            }
            Self::MissingLinks(ChainGap { incarnation, first_sequence, last_sequence }) => {
                write!(formatter, "links {first_sequence} to {last_sequence} of incarnation {incarnation} are missing")
            }
            Self::BranchedChain(ChainBranch { incarnation, sequence, hashes }) => {
                write!(formatter, "incarnation {incarnation} signed {} links with sequence {sequence}", hashes.len())
            }
            Self::MissingOrder { command } => {
                write!(formatter, "the file has no root-final entry in which an operator logged command {command}")
            }
            Self::MissingAuthorization { command } => {
                write!(formatter, "command {command} lacks a valid signature that its class needs")
            }
            Self::MissingAdmission { command } => {
                write!(
                    formatter,
                    "the file does not prove which signatures of command {command} the satellite admitted"
                )
            }
            Self::MissingGovernance {} => {
                write!(
                    formatter,
                    "a governance operation is missing, so the root does not confirm former keys and names"
                )
            }
        }
    }
}
