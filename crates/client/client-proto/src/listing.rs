//! Reads the entries that validators list. Each entry has a proof, and no list does.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::session::ValidatorSlot;
use crate::{Client, ClientError, ProvenEntry};
use futures::StreamExt;
use futures::future::join_all;
use orbital_history::LoggedEntry;
use orbital_protocol::ledger::{EntryLocation, MAX_LOCATION_COUNT, Refusal, Request};
use orbital_protocol::{Entry, EntryStatus, Leaf, LogId, NodeId, ValidatorId};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_CONCURRENT_PROOF_COUNT: usize = 32;

/// What several validators have listed.
pub(crate) struct Listing {
    /// Each listed entry that has a proof, in log order.
    pub entries: Vec<(EntryLocation, ProvenEntry)>,
    /// The listed governance entries that the session had verified before. They are not in `entries`.
    known_entries: Vec<LoggedEntry>,
    /// Whether an honest validator has listed a further entry, which nobody has proven.
    pub has_unproven_entry: bool,
    /// The last of `entries` up to which the list of an honest validator is proven without a gap.
    proven_end: Option<EntryLocation>,
}

/// A page of the control entries of a log.
pub struct ControlPage {
    pub entries: Vec<(EntryLocation, ProvenEntry)>,
    /// A validator that has not answered, and that may be the only holder of a contested or orphaned entry.
    pub unread_holder: Option<(NodeId, ValidatorId)>,
}

impl Client {
    /// Returns up to `MAX_LOCATION_COUNT` command, delivery, outcome and governance entries from `start`, in log order and
    /// without a gap. The result is empty only at the end of the log. It can lack contested and orphaned entries; see [`ControlPage`].
    pub async fn list_control_entries(&self, start: EntryLocation) -> Result<Vec<(EntryLocation, Leaf)>, ClientError> {
        let entries = self.collect_control_entries(start).await?;
        Ok(entries.into_iter().map(|(location, proven)| (location, proven.entry.leaf)).collect())
    }

    /// Returns the entries of [`Self::list_control_entries`] with their proofs and statuses.
    pub async fn collect_control_entries(
        &self,
        start: EntryLocation,
    ) -> Result<Vec<(EntryLocation, ProvenEntry)>, ClientError> {
        Ok(self.collect_control_page(start, &mut None).await?.entries)
    }

    /// Like [`Self::collect_control_entries`], for a loop that must end although the log grows. The first call that finds
    /// entries in an open log sets `end_index`. No control entry from there on was ground-final before that call.
    pub async fn collect_bounded_entries(
        &self,
        start: EntryLocation,
        end_index: &mut Option<u64>,
    ) -> Result<ControlPage, ClientError> {
        let log = start.log;
        let mut listed_end = None;
        let page = self.collect_control_page(start, &mut listed_end).await?;
        let session = self.get_session();
        if !page.entries.is_empty() && session.is_log_open(log) && !session.may_have_branches(log) {
            if listed_end.is_none() && end_index.is_none() {
                listed_end = self.limit_time(self.get_timeouts().failover * 20, self.fetch_size_bound(log)).await;
            }
            *end_index = listed_end.into_iter().chain(*end_index).min();
        }
        Ok(page)
    }

    /// Returns the largest size that a quorum reports. A faulty validator can only raise it.
    async fn fetch_size_bound(&self, log: LogId) -> u64 {
        let fetch_size = |channel: Arc<Channel>| async move {
            let status = expect_response!(channel, Request::GetStatus, Status);
            if status.log == log && status.is_ready { Ok(status.size) } else { Err(Refusal::Pending.into()) }
        };
        let sizes = self.query_validators(Query::new(log, Agreement::Quorum), fetch_size).await;
        sizes.into_iter().flatten().max().unwrap_or(u64::MAX)
    }

    /// Sets `listed_end` to the index after the last listed entry, if each list reaches the end of its validator's log.
    async fn collect_control_page(
        &self,
        start: EntryLocation,
        listed_end: &mut Option<u64>,
    ) -> Result<ControlPage, ClientError> {
        let log = start.log;
        let request = Request::ListControlEntries { log, start_index: start.index, max_count: MAX_LOCATION_COUNT };
        let is_expected = |location: &EntryLocation, leaf: &Leaf| {
            location.log == log && *location >= start && leaf.entry.is_control()
        };
        let mut listing = self.collect_listing(log, &request, &is_expected, Agreement::Quorum).await?;
        let reaches_tail = listing.proven_end.is_none_or(|end| !self.is_anchored(end));
        let mut unread_holder = None;
        if reaches_tail && self.get_session().may_have_branches(log) {
            unread_holder = Box::pin(self.add_entries_of_all_holders(log, &request, &is_expected, &mut listing)).await;
        }
        // A root-final entry shows that the lists are incomplete.
        let is_branch_tail = self.get_session().may_have_branches(log)
            && listing.entries.iter().all(|(_, proven)| proven.entry.status != EntryStatus::RootFinal);
        if !listing.has_unproven_entry && listing.entries.len() < MAX_LOCATION_COUNT as usize {
            *listed_end = listing.entries.last().map(|(last, _)| last.index + 1);
        }
        if listing.proven_end.is_none() && !listing.has_unproven_entry && is_branch_tail {
            return Ok(ControlPage { entries: listing.entries, unread_holder });
        }
        if listing.proven_end.is_none() && !listing.has_unproven_entry && !listing.entries.is_empty() {
            // The entries are ground-final, so three honest validators can list them.
            listing = self.collect_listing(log, &request, &is_expected, Agreement::OneHonest).await?;
        }
        match listing.proven_end {
            Some(end) => listing.entries.retain(|(location, _)| *location <= end),
            None if listing.has_unproven_entry || !listing.entries.is_empty() => {
                return Err(Refusal::Unavailable.into());
            }
            None => {}
        }
        Ok(ControlPage { entries: listing.entries, unread_holder })
    }

    /// Sends a request for locations to a quorum, and returns each entry that any of them names and that verifies and
    /// satisfies `is_expected`. A faulty validator can neither add an entry nor hide one that was ground-final before
    /// the call. The result can have any of the later ones.
    pub(crate) async fn collect_entries(
        &self,
        log: LogId,
        request: Request,
        is_expected: impl Fn(&EntryLocation, &Leaf) -> bool,
    ) -> Result<Listing, ClientError> {
        self.collect_listing(log, &request, &is_expected, Agreement::Quorum).await
    }

    /// Returns one page of the governance entries of `log`, in log order, and [`Listing::has_unproven_entry`].
    pub(crate) async fn collect_governance_page(
        &self,
        log: LogId,
        skip_count: u32,
    ) -> Result<(Vec<LoggedEntry>, bool), ClientError> {
        let is_expected = |_: &EntryLocation, leaf: &Leaf| matches!(leaf.entry, Entry::Governance(_));
        let listing = self.collect_entries(log, Request::FindGovernance { log, skip_count }, is_expected).await?;
        let mut entries =
            Vec::from_iter(listing.entries.into_iter().map(|(_, proven)| LoggedEntry::from(proven.entry)));
        let mut known = self.get_trust().known_operations.lock();
        entries.iter().for_each(|entry| known.add_entry(entry));
        entries.extend(listing.known_entries);
        entries.sort_by_key(|entry| entry.location);
        Ok((entries, listing.has_unproven_entry))
    }

    /// Only a quorum can show that there is no entry, so under another `agreement` a list without one does not count.
    async fn collect_listing(
        &self,
        log: LogId,
        request: &Request,
        is_expected: &impl Fn(&EntryLocation, &Leaf) -> bool,
        agreement: Agreement,
    ) -> Result<Listing, ClientError> {
        let entries = &Mutex::new(BTreeMap::new());
        let known_entries = &Mutex::new(BTreeMap::new());
        let has_entry = || !entries.lock().is_empty() || !known_entries.lock().is_empty();
        let fetch_list = |channel: Arc<Channel>| async move {
            let mut locations = fetch_locations(&channel, log, request).await?;
            if matches!(request, Request::FindGovernance { .. }) {
                let (known, mut listed) = (self.get_trust().known_operations.lock(), known_entries.lock());
                let mut add_entry =
                    |entry: &LoggedEntry| _ = listed.entry(entry.location).or_insert_with(|| entry.clone());
                locations.retain(|location| known.get_entry(location).map(&mut add_entry).is_none());
            }
            let list = self.prove_locations(channel, locations, is_expected, entries).await?;
            match list.first() {
                // A validator that names an entry and cannot prove its status must not count toward its absence.
                Some(_) if !has_entry() => Err(Refusal::Unavailable.into()),
                None if agreement != Agreement::Quorum => Err(Refusal::Pending.into()),
                _ => Ok(list),
            }
        };
        let query = Query {
            spans_epochs: matches!(request, Request::FindCommand { .. } | Request::FindOverlappingOrders(_)),
            ..Query::new(log, agreement)
        };
        let lists = self.query_with_mirrors(query, fetch_list, has_entry).await?;
        let entries = std::mem::take(&mut *entries.lock());
        let mut known_entries = std::mem::take(&mut *known_entries.lock());
        known_entries.retain(|location, _| !entries.contains_key(location));
        let honest_count = Agreement::OneHonest.get_answer_count(&*self.get_voters(log)?);
        let is_proven = |location: &&EntryLocation| entries.contains_key(*location);
        let mut ends =
            Vec::from_iter(lists.iter().filter_map(|list| list.iter().take_while(is_proven).last().copied()));
        ends.sort_unstable();
        let gap_count = lists.iter().filter(|list| !list.iter().all(|location| is_proven(&location))).count();
        Ok(Listing {
            has_unproven_entry: gap_count >= honest_count,
            proven_end: ends.into_iter().nth_back(honest_count - 1),
            entries: entries.into_iter().collect(),
            known_entries: known_entries.into_values().collect(),
        })
    }

    /// A contested or orphaned entry may be on a single validator, which no quorum needs to include. Returns
    /// [`ControlPage::unread_holder`].
    async fn add_entries_of_all_holders(
        &self,
        log: LogId,
        request: &Request,
        is_expected: &impl Fn(&EntryLocation, &Leaf) -> bool,
        listing: &mut Listing,
    ) -> Option<(NodeId, ValidatorId)> {
        let entries = &Mutex::new(BTreeMap::from_iter(std::mem::take(&mut listing.entries)));
        let timeouts = self.get_timeouts();
        // Returns the end of the holder's list, if it may hold further entries.
        let read_holder = |slot| async move {
            let fetch_list = async {
                let channel = self.connect_holder(log, slot).await?;
                Ok((fetch_locations(&channel, log, request).await?, channel))
            };
            let (locations, channel) = match self.limit_request(log.center, timeouts.failover * 10, fetch_list).await {
                Err(ClientError::Refused(Refusal::NotFound | Refusal::Unavailable)) => return Ok(None),
                result => result?,
            };
            let is_full = locations.len() == MAX_LOCATION_COUNT as usize;
            let proofs = self.prove_locations(channel, locations, is_expected, entries);
            let list = self.limit_request(log.center, timeouts.request / 4, proofs).await?;
            Ok::<_, ClientError>(list.into_iter().rfind(|location| is_full && entries.lock().contains_key(location)))
        };
        let results = join_all(self.list_holders().map(read_holder)).await;
        let page_end = results.iter().flatten().flatten().min().copied();
        listing.entries = std::mem::take(&mut *entries.lock()).into_iter().collect();
        listing.entries.retain(|(location, _)| page_end.is_none_or(|end| *location <= end));
        let registry = &self.get_session().get_head().state.registry;
        // The validators of a retired center never answer again, and without a WAN another center has no copy.
        let is_required = |slot: &ValidatorSlot| {
            let center = slot.address.center;
            !registry.is_center_retired(center) && (center == log.center || registry.parameters.has_wan)
        };
        let (slot, _) = self.list_holders().zip(results).find(|(slot, result)| result.is_err() && is_required(slot))?;
        Some((slot.address.center, slot.address.number))
    }

    /// Adds each of `locations` that `channel` proves to `entries`. Returns them in order, without those that have another
    /// kind of entry or one that can never become final.
    ///
    /// Each validator proves the entries that it names, so one that names false ones delays only its own answer.
    async fn prove_locations(
        &self,
        channel: Arc<Channel>,
        mut locations: Vec<EntryLocation>,
        is_expected: &impl Fn(&EntryLocation, &Leaf) -> bool,
        entries: &Mutex<BTreeMap<EntryLocation, ProvenEntry>>,
    ) -> Result<Vec<EntryLocation>, ClientError> {
        let prove_entry = |channel, location: EntryLocation| async move {
            if entries.lock().contains_key(&location) {
                return Ok(Some(location));
            }
            match self.fetch_entry(channel, location, None).await {
                Ok(proven) if is_expected(&location, &proven.entry.leaf) => {
                    drop(entries.lock().insert(location, proven))
                }
                Ok(_) => return Ok(None),
                Err(ClientError::Refused(Refusal::NotFound | Refusal::Unavailable)) => {}
                // A block that was committed just before its log closed or forked may never get a receipt.
                Err(ClientError::Refused(Refusal::Pending)) if !self.get_session().is_log_open(location.log) => {
                    let state = self.get_session().get_root_log(location.log);
                    if state.is_some_and(|state| !state.status.is_active() && location.index >= state.get_size()) {
                        return Ok(None);
                    }
                }
                Err(error) => return Err(error),
            }
            Ok(Some(location))
        };
        // In the same order, all validators would prove the same entries at the same time.
        locations.shuffle(&mut *self.get_session().0.random.lock());
        let proofs = futures::stream::iter(locations).map(|location| prove_entry(channel.clone(), location));
        let mut proofs = proofs.buffer_unordered(MAX_CONCURRENT_PROOF_COUNT);
        let mut list = Vec::new();
        while let Some(result) = proofs.next().await {
            list.extend(result?);
        }
        list.sort_unstable();
        Ok(list)
    }
}

pub(crate) async fn fetch_locations(
    channel: &Channel,
    log: LogId,
    request: &Request,
) -> Result<Vec<EntryLocation>, ClientError> {
    let locations = expect_response!(channel, request.clone(), Locations);
    if locations.len() > MAX_LOCATION_COUNT as usize
        || locations.iter().any(|location| location.log.center != log.center)
    {
        return Err(ClientError::from_invalid_answer("the locations are too many or of another center"));
    }
    Ok(locations)
}
