use orbital_protocol::{NodeId, ValidatorId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// One process of a cluster. Its text form, such as `validator-1001-3`, is also the name of its directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ProcessId {
    Emulator,
    Validator {
        center: NodeId,
        number: ValidatorId,
    },
    Gateway(NodeId),
    Satellite(NodeId),
    /// An instance of the planner service, from 1.
    Planner(u8),
}

impl ProcessId {
    /// Returns the role, which is also the subcommand of `orbital` that runs the process.
    pub fn get_role(self) -> &'static str {
        match self {
            Self::Emulator => "emulator",
            Self::Validator { .. } => "validator",
            Self::Gateway(_) => "gateway",
            Self::Satellite(_) => "satellite",
            Self::Planner(_) => "planner",
        }
    }

    /// Returns the center that the process belongs to.
    pub fn get_center(self) -> Option<NodeId> {
        match self {
            Self::Validator { center, .. } | Self::Gateway(center) => Some(center),
            Self::Emulator | Self::Satellite(_) | Self::Planner(_) => None,
        }
    }

    /// Tests whether `selector` is the process's name or a prefix of whole components, such as `validator-1001`.
    pub fn matches_selector(self, selector: &str) -> bool {
        self.to_string().strip_prefix(selector).is_some_and(|rest| rest.is_empty() || rest.starts_with('-'))
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = self.get_role();
        match self {
            Self::Emulator => formatter.pad(role),
            Self::Planner(number) => formatter.pad(&format!("{role}-{number}")),
            Self::Validator { center, number } => formatter.pad(&format!("{role}-{}-{number}", center.0)),
            Self::Gateway(node) | Self::Satellite(node) => formatter.pad(&format!("{role}-{}", node.0)),
        }
    }
}

impl FromStr for ProcessId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse_node = |digits: &str| digits.parse().ok().map(NodeId);
        let id = match name.split('-').collect::<Vec<_>>()[..] {
            ["emulator"] => Some(Self::Emulator),
            ["validator", center, number] => {
                parse_node(center).zip(number.parse().ok()).map(|(center, number)| Self::Validator { center, number })
            }
            ["gateway", center] => parse_node(center).map(Self::Gateway),
            ["satellite", satellite] => parse_node(satellite).map(Self::Satellite),
            ["planner", number] => number.parse().ok().map(Self::Planner),
            _ => None,
        };
        id.ok_or_else(|| {
            format!(
                "`{name}` is not emulator, validator-CENTER-NUMBER, gateway-CENTER, satellite-NUMBER or planner-NUMBER"
            )
        })
    }
}

impl TryFrom<String> for ProcessId {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<ProcessId> for String {
    fn from(id: ProcessId) -> String {
        id.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_printed_names() {
        for name in ["emulator", "validator-1001-3", "gateway-1002", "satellite-31", "planner-2"] {
            assert_eq!(name.parse::<ProcessId>().unwrap().to_string(), name);
        }
        assert!("validator-1001".parse::<ProcessId>().is_err());
    }

    #[test]
    fn match_selectors_on_whole_components() {
        let id = ProcessId::Satellite(NodeId(31));
        assert!(id.matches_selector("satellite") && id.matches_selector("satellite-31"));
        assert!(!id.matches_selector("satellite-3"));
    }
}
