//! Notices that a center no longer serves root-final entries that are indexed already.
//!
//! The index keeps them, since a restored backup or archive makes them readable again.

use orbital_client::{Client, ClientError, EntryLocation, Refusal};
use orbital_protocol::LogId;

/// Returns the first index of the unavailable end of the first `size` entries of `log`, or `None` if the last one is
/// served. `previous_result` saves the search while it still holds.
pub(crate) async fn find_unavailable_end(
    client: &Client,
    log: LogId,
    size: u64,
    previous_result: Option<u64>,
) -> Result<Option<u64>, ClientError> {
    let is_unavailable = async |index| match client.read_entries(EntryLocation { log, index }, 1).await {
        Err(ClientError::Refused(Refusal::Unavailable)) => Ok(true),
        result => result.map(|_| false),
    };
    if size == 0 || !is_unavailable(size - 1).await? {
        return Ok(None);
    }
    let mut candidates = 0..size - 1;
    let mut hints = previous_result.into_iter().flat_map(|index| [index, index.saturating_sub(1)]);
    while !candidates.is_empty() {
        let hint = hints.find(|index| candidates.contains(index));
        let index = hint.unwrap_or(candidates.start.midpoint(candidates.end));
        if is_unavailable(index).await? {
            candidates.end = index;
        } else {
            candidates.start = index + 1;
        }
    }
    Ok(Some(candidates.end))
}
