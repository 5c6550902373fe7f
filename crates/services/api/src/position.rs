//! A position within a center's logs, as cursors and event identifiers spell it.

use orbital_client::EntryLocation;
use orbital_protocol::{LogId, NodeId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// `EPOCH:INDEX`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Position {
    pub epoch: u32,
    pub index: u64,
}

impl Position {
    pub fn from_location(location: EntryLocation) -> Self {
        Self { epoch: location.log.epoch, index: location.index }
    }

    pub fn to_location(self, center: NodeId) -> EntryLocation {
        EntryLocation { log: LogId { center, epoch: self.epoch }, index: self.index }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.epoch, self.index)
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.to_string()
    }
}

impl TryFrom<String> for Position {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse =
            |(epoch, index): (&str, &str)| Some(Self { epoch: epoch.parse().ok()?, index: index.parse().ok()? });
        let position = text.split_once(':').and_then(parse).filter(|position| position.index < 1 << 63);
        position.ok_or_else(|| format!("position {text:?} is not EPOCH:INDEX"))
    }
}
