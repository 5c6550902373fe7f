//! The record: one JSON line per event of one client session.

use anyhow::Context;
use orbital_client::CommandStage;
use orbital_contact_plan::Pass;
use orbital_history::HistoryProof;
use orbital_protocol::{
    Checkpoint, CommandId, EntryProof, EpochStatus, Hash, LogId, MissionTime, NodeId, PrincipalId, Receipt, Registry,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io::{BufRead, BufReader};
use std::path::Path;

/// The satellite of the recorder's own telemetry entries.
pub const LOAD_SATELLITE: NodeId = NodeId(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedEvent {
    /// Unix time. It never decreases within a record.
    pub time_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// The load on `center` begins.
    Start {
        center: NodeId,
    },
    /// Written before the submission is handed to the client library.
    Send(Request),
    Acknowledged {
        content: Hash,
        acknowledgement: Acknowledged,
    },
    /// `is_definite`: the error states that the submission is not logged.
    Failed {
        content: Hash,
        is_definite: bool,
        reason: String,
    },
    /// The result of sending the signed bytes of an acknowledged submission again.
    Retried {
        content: Hash,
        first_index: u64,
    },
    /// The signatures of a sample of the acknowledgements.
    Receipt(Receipt),
    Read(Box<Read>),
    Search(Box<Search>),
    /// A command entry from the server-sent events of the HTTP API.
    Streamed(Location),
    /// That stream has withdrawn the entries of one log from this location on.
    StreamRewound(Location),
    /// That stream has reported a range as lost or withheld, and the recorder has resumed after it.
    StreamUnreadable {
        start: Location,
        end_index: u64,
    },
    /// The digest of a telemetry packet that was sent to the mission gate.
    PacketSent(Hash),
    /// The digest of a datagram that the mission gate passed on.
    PacketForwarded(Hash),
    /// The matches of all centers for the digest of a forwarded packet, after the end of all faults.
    PacketSearch {
        digest: Hash,
        result: Result<Vec<Location>, String>,
    },
    /// A submission of one telemetry digest through the HTTP API.
    HttpWrite {
        digest: Hash,
        result: WriteResult,
    },
    /// A durable submitter has synced this telemetry digest to its outbox.
    DurablyStored(Hash),
    /// The passes of the next hours that the HTTP API lists as booked.
    Bookings(Vec<Pass>),
    /// The registry of the session's last head.
    Registry(Box<Registry>),
    /// A subscription's batch. `digest` covers its leaf hashes.
    Batch {
        start: Location,
        entry_count: u64,
        digest: Hash,
        root_final_size: u64,
    },
    Rewound(Location),
    /// The subscription has reported a range as lost or withheld, and the recorder has resumed after it.
    Unreadable {
        start: Location,
        end_index: u64,
    },
    /// Written after the session has accepted the head.
    Head(Head),
    Reported(Reported),
    /// The target of the command is retired, and its report expects nothing further.
    EndedByRetirement(CommandId),
    /// The proof of one satellite's whole history, or the error. It follows the wait for all outcomes.
    History(Result<Box<HistoryProof>, String>),
    /// The client library discarded answers of a validator that did not verify.
    InvalidAnswers {
        center: NodeId,
        validator: u8,
        reason: String,
    },
    /// The load ends. The recorder now waits for results, root finality and outcomes.
    Stop,
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub log: LogId,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// See [`crate::tree::hash_content`]. No two requests have the same content.
    pub content: Hash,
    pub client: PrincipalId,
    pub entry_count: u32,
    pub scheduled_us: u64,
    /// The encoded `SignedCommand`, if the submission starts with one.
    #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
    pub command: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledged {
    pub sequence: u64,
    pub first_index: u64,
    pub time: MissionTime,
    pub checkpoint: Checkpoint,
}

impl Acknowledged {
    /// Returns the location of the first entry.
    pub fn get_location(&self) -> Location {
        Location { log: self.checkpoint.log, index: self.first_index }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WriteResult {
    Logged(Location),
    /// The error states that the entry is not logged.
    Refused(String),
    Unknown(String),
}

/// What the client library reports about a command, as `orbital command status` shows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reported {
    pub command: CommandId,
    pub start_us: u64,
    /// `None`: no center has the command.
    pub stage: Option<CommandStage>,
    /// The report expects nothing further, and excludes that the command has run.
    pub denies_execution: bool,
}

/// A read of an entry whose acknowledgement precedes `start_us`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub start_us: u64,
    pub location: Location,
    pub leaf_hash: Hash,
    /// The read follows the end of all faults, and the wait for the root's ruling.
    pub is_last: bool,
    /// The HTTP server answered, from its own session.
    #[serde(default)]
    pub is_http: bool,
    pub answer: Answer,
}

/// A search for the packet digest of an entry that was acknowledged before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub location: Location,
    pub leaf_hash: Hash,
    /// See [`Read::is_last`].
    pub is_last: bool,
    pub result: Result<SearchPage, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchPage {
    pub matches: Vec<Location>,
    pub is_complete: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Answer {
    Proof(Box<EntryProof>),
    /// The center states that there is no such entry.
    Absent,
    /// The center states that the root has anchored the index, and that it does not have the data.
    Unavailable,
    /// The session's head has closed the epoch below the index, and no validator gave a proof.
    Orphaned,
    /// A timeout or a connection error.
    Error(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    /// The committee epoch and the height.
    pub position: (u32, u64),
    pub hash: Hash,
    pub parent_hash: Hash,
    pub anchors: Vec<(Checkpoint, EpochStatus)>,
    /// The closed logs on whose tails the root has not ruled.
    #[serde(default)]
    pub undecided_logs: Vec<LogId>,
    /// The hash of the validator set of each log after epoch 0.
    pub validator_hashes: Vec<(LogId, Hash)>,
}

impl Head {
    pub fn get_anchor(&self, log: LogId) -> Option<&(Checkpoint, EpochStatus)> {
        self.anchors.iter().find(|(anchor, _)| anchor.log == log)
    }

    pub fn get_anchor_size(&self, log: LogId) -> u64 {
        self.get_anchor(log).map_or(0, |(anchor, _)| anchor.size)
    }

    /// Returns whether the entry at `location` is root-final or orphaned under this head.
    pub fn has_ruled(&self, location: Location) -> bool {
        location.index < self.get_anchor_size(location.log) || self.is_tail_orphaned(location.log)
    }

    pub fn is_tail_orphaned(&self, log: LogId) -> bool {
        self.get_anchor(log).is_some_and(|(_, status)| !status.is_active()) && !self.undecided_logs.contains(&log)
    }
}

#[derive(Clone, Debug)]
pub struct Record {
    pub name: String,
    pub events: Vec<TimedEvent>,
}

impl Record {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Ok(Self { name: path.file_stem().unwrap_or_default().to_string_lossy().into(), events: read_json_lines(path)? })
    }

    pub fn is_finished(&self) -> bool {
        self.events.last().is_some_and(|timed| matches!(timed.event, Event::Finish))
    }

    pub fn list_heads(&self) -> impl Iterator<Item = (u64, &Head)> {
        self.events.iter().filter_map(|timed| match &timed.event {
            Event::Head(head) => Some((timed.time_us, head)),
            _ => None,
        })
    }
}

pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let file = std::fs::File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("invalid line {} in {}", index + 1, path.display()))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}
