//! The one loop that pages through the governance entries of a log.

use crate::{Client, ClientError};
use orbital_history::LoggedEntry;
use orbital_protocol::LogId;
use orbital_protocol::ledger::{MAX_LOCATION_COUNT, Refusal};
use std::collections::BTreeMap;
use std::time::Duration;

/// The governance entries of one log, as far as they have been read.
pub(crate) struct GovernanceListing {
    log: LogId,
    /// By the client's clock.
    deadline: Duration,
    /// Whether each page also has the short timeout of a read that the caller can do without.
    is_optional: bool,
    skip_count: u32,
    entries: BTreeMap<u64, LoggedEntry>,
    has_ended: bool,
    /// Why `entries` may lack an entry of the pages so far.
    error: Option<ClientError>,
}

impl GovernanceListing {
    /// `timeout` bounds all pages together.
    pub fn new(client: &Client, log: LogId, timeout: Duration) -> Self {
        let deadline = client.get_time().saturating_add(timeout);
        Self {
            log,
            deadline,
            is_optional: true,
            skip_count: 0,
            entries: BTreeMap::new(),
            has_ended: false,
            error: None,
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub async fn read_page(&mut self, client: &Client) {
        let center = self.log.center;
        let (page, is_optional) = (client.collect_governance_page(self.log, self.skip_count), self.is_optional);
        let page = async { if is_optional { client.limit_optional_read(center, page).await } else { page.await } };
        match client.limit_request(center, self.deadline.saturating_sub(client.get_time()), page).await {
            Ok((entries, has_unproven_entry)) => {
                let entries = entries.into_iter().filter(|entry| entry.location.log == self.log);
                self.entries.extend(entries.map(|entry| (entry.location.index, entry)));
                self.skip_count = self.skip_count.saturating_add(MAX_LOCATION_COUNT);
                // A faulty validator can fill every page with earlier entries, so only distinct ones count.
                self.has_ended = has_unproven_entry || self.entries.len() < self.skip_count as usize;
                self.error = has_unproven_entry.then(|| Refusal::Unavailable.into());
            }
            Err(error) => (self.has_ended, self.error) = (true, Some(error)),
        }
    }

    async fn read_pages(mut self, client: &Client) -> Self {
        while !self.has_ended {
            self.read_page(client).await;
        }
        self
    }

    /// Lists the entries so far. Any other may be missing.
    pub fn list_partial_entries(&self) -> impl Iterator<Item = &LoggedEntry> {
        self.entries.values()
    }

    /// Returns every governance entry that was ground-final before the first page, in log order.
    pub fn require_complete(self) -> Result<Vec<LoggedEntry>, ClientError> {
        assert!(self.has_ended, "the listing of {} has a further page", self.log);
        self.error.map_or(Ok(self.entries.into_values().collect()), Err)
    }
}

impl Client {
    /// Reads pages until the log ends, one fails, or `timeout` has passed.
    pub(crate) async fn read_governance_entries(&self, log: LogId, timeout: Duration) -> GovernanceListing {
        GovernanceListing::new(self, log, timeout).read_pages(self).await
    }

    /// Reads every governance entry of `log`, and waits for its mirrors if its center is dead.
    pub(crate) async fn fetch_governance_entries(&self, log: LogId) -> Result<Vec<LoggedEntry>, ClientError> {
        let listing = GovernanceListing::new(self, log, self.get_timeouts().request.saturating_mul(2));
        GovernanceListing { is_optional: false, ..listing }.read_pages(self).await.require_complete()
    }
}
