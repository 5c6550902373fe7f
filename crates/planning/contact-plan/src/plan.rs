//! A fleet's contact plan and its canonical encoding.

use crate::file::{MAX_TIME_MS, ParseError, PlanContext, PlanFile, ScheduledContact};
use crate::{MissionTime, NodeId, Pass, Site, Sites};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::Hash;
use orbital_protocol::codec::{self, DecodeError};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

const FORMAT_VERSION: u8 = 1;
const COMPACT_FORMAT_VERSION: u8 = 2;

/// The milliseconds since the previous start, the duration in milliseconds, the sender, the receiver and the rate.
type CompactContact = (u64, u64, u16, u16, u32);

/// The value of [`Contact::bytes_per_s`] for a contact without a rate limit.
pub const UNLIMITED_RATE: u32 = u32::MAX;

/// `sender` can transmit to `receiver` in the half-open interval from `start` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    pub start: MissionTime,
    pub end: MissionTime,
    pub sender: NodeId,
    pub receiver: NodeId,
    pub bytes_per_s: u32,
}

/// Contacts that can carry data, sorted by start and without duplicates. Contacts of one pair may overlap.
///
/// A clone shares the contacts. Equality and the binary encodings ignore the sites.
#[derive(Clone, Debug, Default)]
pub struct ContactPlan {
    contacts: Arc<Vec<Contact>>,
    sites: Arc<Sites>,
}

impl PartialEq for ContactPlan {
    fn eq(&self, other: &Self) -> bool {
        self.contacts == other.contacts
    }
}

impl Eq for ContactPlan {}

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Parse(#[from] ParseError),
    #[error("the plan has absolute times but no epoch; name the UTC time of the mission's start as the epoch")]
    MissingEpoch,
    #[error("node number {0} is greater than the maximum {max}", max = u16::MAX)]
    NodeOutOfRange(u64),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("plan encoding is not canonical: contacts are unsorted, duplicated, empty or out of range")]
    NotCanonical,
}

impl Contact {
    pub fn reverse_direction(self) -> Self {
        Self { sender: self.receiver, receiver: self.sender, ..self }
    }

    fn format_ionrc_line(&self) -> String {
        let [start_s, end_s] = [self.start, self.end].map(MissionTime::to_fractional_seconds);
        format!("a contact +{start_s} +{end_s} {} {} {}\n", self.sender.0, self.receiver.0, self.bytes_per_s)
    }

    fn can_carry_data(&self) -> bool {
        self.start < self.end && self.end.0 <= MAX_TIME_MS && self.sender != self.receiver && self.bytes_per_s > 0
    }
}

impl TryFrom<&ScheduledContact> for Contact {
    type Error = PlanError;

    fn try_from(contact: &ScheduledContact) -> Result<Self, PlanError> {
        let convert_node = |node: u64| u16::try_from(node).map(NodeId).map_err(|_| PlanError::NodeOutOfRange(node));
        Ok(Self {
            start: MissionTime(contact.start_ms),
            end: MissionTime(contact.end_ms),
            sender: convert_node(contact.sender)?,
            receiver: convert_node(contact.receiver)?,
            // The cast saturates at UNLIMITED_RATE.
            bytes_per_s: contact.bytes_per_s.ceil() as u32,
        })
    }
}

impl ContactPlan {
    /// Drops loopback contacts and those without duration or rate.
    pub fn new(contacts: impl IntoIterator<Item = Contact>) -> Self {
        // Filtering afterwards keeps the size hint, so that a large plan is allocated once.
        let mut contacts = Vec::from_iter(contacts);
        contacts.retain(Contact::can_carry_data);
        contacts.sort_unstable();
        contacts.dedup();
        Self { contacts: Arc::new(contacts), sites: Arc::default() }
    }

    /// Declares the sites that serve the passes. A plan that is selected from this one keeps them.
    pub fn with_sites(self, sites: Sites) -> Self {
        Self { sites: Arc::new(sites), ..self }
    }

    pub fn get_sites(&self) -> &Sites {
        &self.sites
    }

    /// Parses a plan file whose times are relative to the mission start.
    pub fn parse(text: &str) -> Result<Self, PlanError> {
        Ok(Self::parse_with_warnings(text)?.0)
    }

    /// Does what [`Self::parse`] does, and returns [`PlanFile::warnings`] too.
    pub fn parse_with_warnings(text: &str) -> Result<(Self, Vec<String>), PlanError> {
        Self::parse_in_context(text, &PlanContext::default())
    }

    /// Parses a plan file that may have UTC times and names, and returns [`PlanFile::warnings`] too.
    pub fn parse_in_context(text: &str, context: &PlanContext) -> Result<(Self, Vec<String>), PlanError> {
        let file = PlanFile::parse_in_context(text, context)?;
        if file.has_unpinned_times {
            return Err(PlanError::MissingEpoch);
        }
        Ok((Self::from_file(&file)?, file.warnings))
    }

    pub fn from_file(file: &PlanFile) -> Result<Self, PlanError> {
        let contacts = file.contacts.iter().map(Contact::try_from).collect::<Result<Vec<_>, _>>()?;
        let site_indexes = file.contacts.iter().map(|contact| contact.site_index);
        let passes = contacts.iter().zip(site_indexes).filter_map(|(contact, index)| Some((contact.into(), index?)));
        let sites = Sites::new(file.sites.clone(), passes);
        Ok(Self::new(contacts).with_sites(sites))
    }

    /// Formats the plan as `ionrc` text that [`Self::parse`] reads back to an equal plan.
    pub fn format_ionrc(&self) -> String {
        self.list_ionrc_lines().collect()
    }

    /// Writes the text of [`Self::format_ionrc`], and declares the epoch of `context`, if any, in a comment.
    pub fn write_ionrc(&self, context: &PlanContext, output: &mut dyn io::Write) -> io::Result<()> {
        if let Some(epoch) = context.epoch {
            writeln!(output, "{} {epoch}", crate::ionrc::EPOCH_COMMENT)?;
        }
        self.list_ionrc_lines().try_for_each(|line| output.write_all(line.as_bytes()))
    }

    /// Lists the contacts without a site, and then those of each site below its declaration.
    fn list_ionrc_lines(&self) -> impl Iterator<Item = String> {
        let site_count = self.sites.list_sites().len() as u16;
        let mut groups = BTreeMap::from_iter((0..site_count).map(|index| (Some(index), Vec::new())));
        for contact in self.contacts.iter() {
            groups.entry(self.sites.find_site_index(&Pass::from(contact))).or_default().push(contact);
        }
        groups.into_iter().flat_map(|(site_index, contacts)| {
            let declaration = site_index.map(|index| {
                let Site { center, name, antenna_count } = &self.sites.list_sites()[usize::from(index)];
                format!("{} {} {antenna_count} {name}\n", crate::ionrc::SITE_COMMENT, center.0)
            });
            declaration.into_iter().chain(contacts.into_iter().map(Contact::format_ionrc_line))
        })
    }

    /// Returns the canonical encoding: a version byte and the borsh list of contacts.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(FORMAT_VERSION, &*self.contacts)
    }

    /// Returns the encoding in which a new plan travels to the satellites: a version byte and variable-length integers.
    pub fn encode_compact(&self) -> Vec<u8> {
        let previous_starts = [MissionTime::ZERO].into_iter().chain(self.contacts.iter().map(|contact| contact.start));
        let convert_contact = |(contact, previous_start): (&Contact, MissionTime)| -> CompactContact {
            let Contact { start, end, sender, receiver, bytes_per_s } = *contact;
            (start.0 - previous_start.0, end.0 - start.0, sender.0, receiver.0, bytes_per_s)
        };
        let contacts: Vec<_> = self.contacts.iter().zip(previous_starts).map(convert_contact).collect();
        let mut bytes = vec![COMPACT_FORMAT_VERSION];
        postcard::to_extend(&contacts, &mut bytes).expect("encoding to memory does not fail");
        bytes
    }

    fn decode_compact(body: &[u8]) -> Result<Self, PlanError> {
        let contacts: Vec<CompactContact> =
            postcard::from_bytes(body).map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let mut start = MissionTime::ZERO;
        let mut expanded = Vec::with_capacity(contacts.len());
        for (delay_ms, duration_ms, sender, receiver, bytes_per_s) in contacts {
            start = start.add_ms(delay_ms);
            let sender = NodeId(sender);
            let receiver = NodeId(receiver);
            expanded.push(Contact { start, end: start.add_ms(duration_ms), sender, receiver, bytes_per_s });
        }
        Some(Self::new(expanded)).filter(|plan| plan.encode_compact()[1..] == *body).ok_or(PlanError::NotCanonical)
    }

    /// Accepts only the output of [`Self::encode`] or [`Self::encode_compact`].
    pub fn decode(bytes: &[u8]) -> Result<Self, PlanError> {
        if let [COMPACT_FORMAT_VERSION, body @ ..] = bytes {
            return Self::decode_compact(body);
        }
        let contacts: Vec<Contact> = codec::decode_versioned(FORMAT_VERSION, bytes)?;
        let is_canonical = contacts.is_sorted_by(|a, b| a < b) && contacts.iter().all(Contact::can_carry_data);
        is_canonical
            .then(|| Self { contacts: Arc::new(contacts), sites: Arc::default() })
            .ok_or(PlanError::NotCanonical)
    }

    /// Returns the SHA-256 digest of the canonical encoding.
    pub fn compute_digest(&self) -> [u8; 32] {
        Hash::compute(&self.encode()).0
    }

    pub fn get_contacts(&self) -> &[Contact] {
        &self.contacts
    }

    /// Lists each contact with whether the plan also has its reverse. Of such a pair, it lists the first.
    pub fn list_contact_pairs(&self) -> impl Iterator<Item = (Contact, bool)> {
        let groups = self.contacts.chunk_by(|left, right| (left.start, left.end) == (right.start, right.end));
        groups.flat_map(|group| {
            group.iter().filter_map(|contact| {
                let is_two_way = group.binary_search(&contact.reverse_direction()).is_ok();
                (!is_two_way || contact.sender < contact.receiver).then_some((*contact, is_two_way))
            })
        })
    }

    /// Returns the contacts that start at or after `time`.
    pub fn get_contacts_from(&self, time: MissionTime) -> &[Contact] {
        &self.contacts[self.contacts.partition_point(|contact| contact.start < time)..]
    }

    /// Returns the contacts that end after `now`.
    pub fn select_unfinished_contacts(&self, now: MissionTime) -> Self {
        self.filter_contacts(|contact| contact.end > now)
    }

    pub fn filter_contacts(&self, is_kept: impl FnMut(&Contact) -> bool) -> Self {
        let contacts = Arc::new(self.contacts.iter().copied().filter(is_kept).collect());
        Self { contacts, sites: Arc::clone(&self.sites) }
    }

    /// Returns the contacts that `other` lacks.
    pub fn subtract_plan(&self, other: &Self) -> Self {
        let mut unread = other.get_contacts();
        self.filter_contacts(|contact| {
            // Both lists are sorted. An exponential search costs the logarithm of the distance to the previous match.
            let mut end_index = 1;
            while unread.get(end_index).is_some_and(|other| other < contact) {
                end_index *= 2;
            }
            unread = &unread[unread[..end_index.min(unread.len())].partition_point(|other| other < contact)..];
            unread.first() != Some(contact)
        })
    }

    /// Returns the contacts that overlap no contact of `other` with the same sender and receiver.
    pub fn subtract_overlapping(&self, other: &Self) -> Self {
        // For each pair, the starts in ascending order, each with the latest end so far.
        let mut intervals: BTreeMap<_, Vec<(MissionTime, MissionTime)>> = BTreeMap::new();
        for contact in other.get_contacts() {
            let earlier = intervals.entry((contact.sender, contact.receiver)).or_default();
            let latest_end = earlier.last().map_or(contact.end, |(_, end)| contact.end.max(*end));
            earlier.push((contact.start, latest_end));
        }
        self.filter_contacts(|contact| {
            let Some(intervals) = intervals.get(&(contact.sender, contact.receiver)) else { return true };
            let started = &intervals[..intervals.partition_point(|(start, _)| *start < contact.end)];
            started.last().is_none_or(|(_, latest_end)| *latest_end <= contact.start)
        })
    }

    /// Returns the contacts of both plans.
    pub fn merge_plan(&self, other: &Self) -> Self {
        let mut contacts = [self.get_contacts(), other.get_contacts()].concat();
        // The stable sort merges two sorted runs in linear time.
        contacts.sort();
        Self { sites: self.merge_sites(other), ..Self::new(contacts) }
    }

    pub(crate) fn merge_sites(&self, other: &Self) -> Arc<Sites> {
        if other.sites.list_sites().is_empty() || Arc::ptr_eq(&self.sites, &other.sites) {
            Arc::clone(&self.sites)
        } else if self.sites.list_sites().is_empty() {
            Arc::clone(&other.sites)
        } else {
            Arc::new(self.sites.merge_sites(&other.sites))
        }
    }

    pub fn get_last_end(&self) -> Option<MissionTime> {
        self.contacts.iter().map(|contact| contact.end).max()
    }

    pub fn collect_nodes(&self) -> BTreeSet<NodeId> {
        self.contacts.iter().flat_map(|contact| [contact.sender, contact.receiver]).collect()
    }
}
