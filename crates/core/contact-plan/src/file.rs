//! A plan file as written, before it is restricted to a fleet's node numbers.

use crate::{hdtn, ionrc};
use std::collections::BTreeSet;

/// The latest time that a plan may name, about 31,000 years. It keeps all arithmetic on times in range.
pub(crate) const MAX_TIME_MS: u64 = 1_000_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PlanFormat {
    Ionrc,
    HdtnJson,
}

/// One directed, scheduled entry of a plan file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledContact {
    pub start_ms: u64,
    pub end_ms: u64,
    pub sender: u64,
    pub receiver: u64,
    /// Infinite for an HDTN contact without a rate limit.
    pub bytes_per_s: f64,
}

/// The scheduled contacts of a file, in file order. Registrations and hypothetical contacts are left out.
#[derive(Clone, Debug, PartialEq)]
pub struct PlanFile {
    pub format: PlanFormat,
    pub contacts: Vec<ScheduledContact>,
    /// The file has absolute times and no epoch was given, so they were read as time since the Unix epoch.
    pub has_unpinned_times: bool,
    /// One message for each line or contact that was left out as invalid.
    pub warnings: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    #[error("line {line_number}: {reason}")]
    Line { line_number: usize, reason: String },
    #[error("contacts[{index}]: {reason}")]
    JsonContact { index: usize, reason: String },
    #[error("invalid HDTN JSON: {0}")]
    Json(serde_json::Error),
}

// `#[from]` would also make the error the source, and an error chain would print it twice.
impl From<serde_json::Error> for ParseError {
    fn from(error: serde_json::Error) -> Self {
        Self::Json(error)
    }
}

impl PlanFile {
    /// Parses ION `ionrc` text or HDTN JSON; the first character decides which.
    ///
    /// `epoch_unix_s` is the moment that `+0` and mission time 0 stand for. It matters only if the file has
    /// absolute times.
    pub fn parse(text: &str, epoch_unix_s: Option<i64>) -> Result<Self, ParseError> {
        let text = text.trim_start_matches('\u{feff}');
        if text.trim_start().starts_with(['{', '[']) {
            hdtn::parse_json(text)
        } else {
            ionrc::parse(text, epoch_unix_s)
        }
    }

    pub fn collect_nodes(&self) -> BTreeSet<u64> {
        self.contacts.iter().flat_map(|contact| [contact.sender, contact.receiver]).collect()
    }

    pub fn get_first_start_ms(&self) -> Option<u64> {
        self.contacts.iter().map(|contact| contact.start_ms).min()
    }

    pub fn get_last_end_ms(&self) -> Option<u64> {
        self.contacts.iter().map(|contact| contact.end_ms).max()
    }
}

/// Parses `yyyy/mm/dd-hh:mm:ss` (ION, UTC) or RFC 3339 into Unix seconds.
pub fn parse_utc_timestamp(text: &str) -> Result<i64, String> {
    jiff::civil::DateTime::strptime("%Y/%m/%d-%H:%M:%S", text)
        .and_then(|date_time| jiff::tz::Offset::UTC.to_timestamp(date_time))
        .or_else(|ion_error| text.parse::<jiff::Timestamp>().map_err(|_| ion_error))
        .map(|timestamp| timestamp.as_second())
        .map_err(|error| format!("timestamp `{text}` is neither yyyy/mm/dd-hh:mm:ss nor RFC 3339: {error}"))
}

pub(crate) fn convert_to_milliseconds(seconds: f64) -> Result<u64, String> {
    let milliseconds = (seconds * 1000.0).round();
    if (0.0..=MAX_TIME_MS as f64).contains(&milliseconds) {
        Ok(milliseconds as u64)
    } else {
        Err(format!("time {seconds} s is outside the range 0 to {} s", MAX_TIME_MS / 1000))
    }
}

impl ScheduledContact {
    pub(crate) fn validate(self) -> Result<Self, String> {
        if self.end_ms < self.start_ms {
            let [start_s, end_s] = [self.start_ms, self.end_ms].map(|time_ms| time_ms as f64 / 1000.0);
            return Err(format!("the contact ends at {end_s} s, before its start at {start_s} s"));
        }
        if self.bytes_per_s < 0.0 || self.bytes_per_s.is_nan() {
            return Err(format!("rate {} bytes/s is negative or not a number", self.bytes_per_s));
        }
        Ok(self)
    }
}
