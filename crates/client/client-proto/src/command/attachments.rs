//! Logs and reads the files that orders name.

use crate::{Client, ClientError, ProvenEntry, Submitter};
use futures::{StreamExt, stream::FuturesUnordered};
use orbital_protocol::*;

impl Client {
    /// Returns the entry with the file that has `digest`, from the first center that has it. `None` if no center that answers does.
    pub async fn find_attachment(&self, digest: Hash) -> Option<ProvenEntry> {
        let has_digest =
            |proven: &ProvenEntry| proven.entry.leaf.entry.get_attachment().map(Hash::compute) == Some(digest);
        let query_center = |center| async move {
            let read = self.find_command_entries(center, Attachment::derive_index_key(digest));
            let entries = self.limit_optional_read(center, read).await.ok()?.entries;
            entries.into_iter().map(|(_, proven)| proven).find(has_digest)
        };
        let mut results = FuturesUnordered::from_iter(self.list_centers().into_iter().map(query_center));
        while let Some(result) = results.next().await {
            if result.is_some() {
                return result;
            }
        }
        None
    }
}

impl Submitter {
    /// Logs the files of the attachments of `order`. Call it before [`Self::issue_command`].
    pub async fn log_attachments(&self, order: &CommandOrder, files: Vec<Vec<u8>>) -> Result<(), ClientError> {
        // Validators of format 3 may be unable to decode the entry.
        let head = self.get_client().get_session().get_head();
        SignedCommand::create_unsigned(order.clone()).check_limits(&head.state.registry)?;
        for entries in split_submissions(files.into_iter().map(|bytes| Entry::Attachment { bytes })) {
            self.submit_entries(entries).await?;
        }
        Ok(())
    }
}
