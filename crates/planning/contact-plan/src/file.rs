//! A plan file as written, before it is restricted to a fleet's node numbers.

use crate::{MissionTime, NodeNames, Site, UtcScale, hdtn, ionrc, pass_list};
use jiff::Timestamp;
use std::collections::BTreeSet;

/// The latest time that a plan may name, about 31,000 years. It keeps all arithmetic on times in range.
pub(crate) const MAX_TIME_MS: u64 = 1_000_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PlanFormat {
    Ionrc,
    HdtnJson,
    Csv,
}

/// What a reader or writer knows besides the plan.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PlanContext {
    /// The UTC time of mission time 0.
    pub epoch: Option<Timestamp>,
    pub names: NodeNames,
}

impl PlanContext {
    /// Returns `time` in RFC 3339, or `None` without an epoch.
    pub fn format_utc(&self, time: MissionTime) -> Option<String> {
        let scale = UtcScale::new(self.epoch?.as_millisecond().try_into().ok()?);
        scale.to_timestamp(time).map(|_| scale.format_time(time))
    }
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
    /// An index into [`PlanFile::sites`].
    pub site_index: Option<u16>,
}

/// The scheduled contacts of a file, in file order. Registrations and hypothetical contacts are left out.
#[derive(Clone, Debug, PartialEq)]
pub struct PlanFile {
    pub format: PlanFormat,
    pub contacts: Vec<ScheduledContact>,
    /// Those of `contacts` that a pass list marks as fixed.
    pub fixed_contacts: Vec<ScheduledContact>,
    /// The contacts whose status in a pass list says that they do not occur. They are not among `contacts`.
    pub cancelled_contacts: Vec<ScheduledContact>,
    /// The UTC time of time 0: that of the [`PlanContext`], or else the one that the file declares.
    pub epoch: Option<Timestamp>,
    /// The names that a pass list gives beside node numbers.
    pub names: NodeNames,
    pub sites: Vec<Site>,
    /// The file has absolute times and no epoch was given, so they were read as time since the Unix epoch.
    pub has_unpinned_times: bool,
    /// One message for each line or contact that was left out as invalid.
    pub warnings: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    #[error("line {line_number}: {reason}")]
    Line { line_number: usize, reason: String },
    #[error("{0}")]
    PassList(String),
    #[error("epoch {0} s is out of range")]
    Epoch(i64),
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
    pub(crate) fn new(format: PlanFormat, epoch: Option<Timestamp>) -> Self {
        Self {
            format,
            contacts: Vec::new(),
            fixed_contacts: Vec::new(),
            cancelled_contacts: Vec::new(),
            epoch,
            names: NodeNames::default(),
            sites: Vec::new(),
            has_unpinned_times: false,
            warnings: Vec::new(),
        }
    }

    /// Does what [`Self::parse_in_context`] does, without names. `epoch_unix_s` is the UTC time of mission time 0.
    pub fn parse(text: &str, epoch_unix_s: Option<i64>) -> Result<Self, ParseError> {
        let epoch = epoch_unix_s.map(|seconds| Timestamp::from_second(seconds).map_err(|_| ParseError::Epoch(seconds)));
        Self::parse_in_context(text, &PlanContext { epoch: epoch.transpose()?, ..PlanContext::default() })
    }

    /// Parses ION `ionrc` text, HDTN JSON or a CSV pass list. The content decides which.
    pub fn parse_in_context(text: &str, context: &PlanContext) -> Result<Self, ParseError> {
        let text = text.trim_start_matches('\u{feff}');
        if text.trim_start().starts_with(['{', '[']) {
            return Ok(Self { epoch: context.epoch, ..hdtn::parse_json(text)? });
        }
        // A comment of an `ionrc` file may look like a header.
        let has_contact_command = text.lines().any(|line| line.split_whitespace().take(2).eq(["a", "contact"]));
        if has_contact_command {
            return ionrc::parse(text, context);
        }
        match pass_list::find_table(text).map_err(ParseError::PassList)? {
            Some(table) => pass_list::parse_table(&table, context).map_err(ParseError::PassList),
            None => ionrc::parse(text, context),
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

/// A time as a file writes it.
#[derive(Clone, Copy)]
pub(crate) enum FileTime {
    /// Milliseconds from the epoch that the file declares, or else from mission time 0.
    Relative(i64),
    Utc(Timestamp),
}

#[derive(Clone, Copy)]
pub(crate) enum Booking {
    Scheduled,
    Fixed,
    Cancelled,
}

/// Converts the times of a file to mission time, and collects its contacts.
pub(crate) struct PlanBuilder {
    pub file: PlanFile,
    pub declared_epoch: Option<Timestamp>,
    expired_count: usize,
}

impl PlanBuilder {
    pub fn new(format: PlanFormat, context: &PlanContext, declared_epoch: Option<Timestamp>) -> Self {
        Self { file: PlanFile::new(format, context.epoch.or(declared_epoch)), declared_epoch, expired_count: 0 }
    }

    /// Returns the milliseconds from the epoch, which are negative before it.
    pub fn convert_time(&mut self, time: FileTime) -> i64 {
        match time {
            FileTime::Relative(offset_ms) => {
                offset_ms + self.declared_epoch.map_or(0, |epoch| self.convert_timestamp(epoch))
            }
            FileTime::Utc(timestamp) => {
                self.file.has_unpinned_times |= self.file.epoch.is_none();
                self.convert_timestamp(timestamp)
            }
        }
    }

    fn convert_timestamp(&self, timestamp: Timestamp) -> i64 {
        timestamp.as_millisecond() - self.file.epoch.unwrap_or_default().as_millisecond()
    }

    /// Adds the part of a contact that follows the epoch.
    pub fn add_contact(
        &mut self,
        [start_ms, end_ms]: [i64; 2],
        [sender, receiver]: [u64; 2],
        bytes_per_s: f64,
        site_index: Option<u16>,
        booking: Booking,
    ) -> Result<(), String> {
        check_interval(start_ms, end_ms)?;
        if start_ms < 0 && end_ms <= 0 {
            self.expired_count += 1;
            return Ok(());
        }
        let [start_ms, end_ms] = [start_ms, end_ms].map(|time_ms| time_ms.max(0).cast_unsigned());
        let contact =
            ScheduledContact { start_ms, end_ms, sender, receiver, bytes_per_s, site_index }.validate_rate()?;
        match booking {
            Booking::Scheduled => self.file.contacts.push(contact),
            Booking::Fixed => {
                self.file.contacts.push(contact);
                self.file.fixed_contacts.push(contact);
            }
            Booking::Cancelled => self.file.cancelled_contacts.push(contact),
        }
        Ok(())
    }

    pub fn finish_file(mut self) -> PlanFile {
        if self.expired_count > 0 {
            let count = self.expired_count;
            let epoch = self.file.epoch.unwrap_or_default();
            self.file.warnings.push(format!("{count} contacts are left out: they end before the epoch, {epoch}"));
        }
        if let count @ 1.. = self.file.cancelled_contacts.len() {
            self.file.warnings.push(format!("{count} contacts are cancelled according to their status"));
        }
        self.file
    }
}

pub(crate) fn check_interval(start_ms: i64, end_ms: i64) -> Result<(), String> {
    if end_ms < start_ms {
        return Err(format!("the contact ends {} s before its start", (start_ms - end_ms) as f64 / 1000.0));
    }
    Ok(())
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
    pub(crate) fn validate_rate(self) -> Result<Self, String> {
        if self.bytes_per_s < 0.0 || self.bytes_per_s.is_nan() {
            return Err(format!("rate {} bytes/s is negative or not a number", self.bytes_per_s));
        }
        Ok(self)
    }
}
