//! Logs and reads the files that orders name.

use crate::{Client, ClientError, ProvenEntry, Submitter};
use futures::{StreamExt, stream::FuturesUnordered};
use orbital_protocol::ledger::{MAX_BATCH_ENTRY_COUNT, Refusal};
use orbital_protocol::*;

impl Client {
    /// Returns the entry with the file that has `digest`, from the first center that has it on any branch. `None` only if
    /// every center was read.
    pub async fn find_attachment(&self, digest: Hash) -> Result<Option<ProvenEntry>, ClientError> {
        let query_center = |center| self.find_attachment_at(center, digest);
        let mut results = FuturesUnordered::from_iter(self.list_centers().into_iter().map(query_center));
        let mut result = Ok(None);
        while let Some(answer) = results.next().await {
            match answer {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Like [`Self::find_attachment`], for the active branches of one center.
    pub async fn find_indexed_attachment(
        &self,
        center: NodeId,
        digest: Hash,
    ) -> Result<Option<ProvenEntry>, ClientError> {
        let read = self.find_command_entries(center, Attachment::derive_index_key(digest));
        let listing = self.limit_optional_read(center, read).await?;
        let entries = listing.entries.into_iter().map(|(_, proven)| proven);
        let copies = entries.filter(|proven| has_digest(&proven.entry.leaf, digest));
        match copies.min_by_key(|proven| proven.entry.status == EntryStatus::Orphaned) {
            None if listing.has_unproven_entry => Err(Refusal::Unavailable.into()),
            found => Ok(found),
        }
    }

    async fn find_attachment_at(&self, center: NodeId, digest: Hash) -> Result<Option<ProvenEntry>, ClientError> {
        let mut result = self.find_indexed_attachment(center, digest).await;
        if let Ok(Some(_)) = result {
            return result;
        }
        let session = self.get_session();
        let mut logs = Vec::from_iter(session.get_head().state.chain.logs.keys().copied());
        logs.retain(|log| log.center == center && session.may_have_branches(*log));
        for log in logs {
            match Box::pin(self.find_branch_attachment(log, digest)).await {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Validators index only their active branch. A file precedes its order, so this reads back from each order that names it.
    async fn find_branch_attachment(&self, log: LogId, digest: Hash) -> Result<Option<ProvenEntry>, ClientError> {
        let certified = self.collect_certified_trees(log).await?;
        for (tree, order) in self.collect_orders_by_tree(&certified).await? {
            let mut attachments = order.leaf.entry.get_order().into_iter().flat_map(CommandOrder::list_attachments);
            if !attachments.any(|attachment| attachment.content.digest == digest) {
                continue;
            }
            let first_index = self.find_first_new_index(tree, &[certified.anchor]).await?;
            let mut end_index = order.location.index;
            while first_index < end_index {
                let start_index = first_index.max(end_index.saturating_sub(MAX_BATCH_ENTRY_COUNT.into()));
                if let Some(proven) = self.find_attachment_in_range(tree, start_index..end_index, digest).await? {
                    return Ok(Some(proven));
                }
                end_index = start_index;
            }
        }
        certified.check_holders_read().map(|()| None)
    }

    async fn find_attachment_in_range(
        &self,
        tree: Checkpoint,
        mut indexes: std::ops::Range<u64>,
        digest: Hash,
    ) -> Result<Option<ProvenEntry>, ClientError> {
        while !indexes.is_empty() {
            let batch = self.read_branch_entries(tree, indexes.start, (indexes.end - indexes.start) as u32).await?;
            if let Some((index, leaf)) = indexes.clone().zip(&batch.leaves).find(|(_, leaf)| has_digest(leaf, digest)) {
                let location = EntryLocation { log: tree.log, index };
                let prove_entry = |channel, _| self.fetch_entry(channel, location, Some(leaf.compute_hash()));
                return self.query_holders(tree, index, prove_entry).await.map(Some);
            }
            indexes.start += batch.leaves.len() as u64;
        }
        Ok(None)
    }
}

fn has_digest(leaf: &Leaf, digest: Hash) -> bool {
    leaf.entry.get_attachment().map(Hash::compute) == Some(digest)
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
