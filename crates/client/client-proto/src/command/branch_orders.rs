//! Reads the orders that a forked log has outside the root's anchor.
//!
//! A validator lists and looks up the entries of its active branch only, so a rollback would hide those of the losing one.

use crate::channel::{Channel, expect_response};
use crate::{CertifiedTrees, Client, ClientError, LogBranch};
use futures::{StreamExt, TryStreamExt, stream};
use orbital_history::LoggedEntry;
use orbital_protocol::Entry;
use orbital_protocol::ledger::{EntryLocation, Refusal, Request};
use std::sync::Arc;

/// Bounds the memory that the culprits of a fork can take.
const MAX_ORDER_COUNT: usize = 32_768;
/// The proofs of one attempt must arrive within a fraction of the request timeout.
const MAX_ATTEMPT_ORDER_COUNT: usize = 64;
const CONCURRENT_PROOF_COUNT: usize = 16;

impl Client {
    /// Returns the orders on each branch of `certified` that any holder serves.
    pub(super) async fn collect_branch_orders(
        &self,
        certified: &CertifiedTrees,
    ) -> Result<Vec<LoggedEntry>, ClientError> {
        let mut orders = Vec::new();
        for branch in self.find_branches(certified).await {
            match async { self.read_branch_orders(branch?, &mut orders).await }.await {
                // A faulty validator can show the receipt of a branch whose entries nobody has.
                Ok(()) | Err(ClientError::Refused(Refusal::Unavailable)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(orders)
    }

    async fn read_branch_orders(&self, branch: LogBranch, orders: &mut Vec<LoggedEntry>) -> Result<(), ClientError> {
        let LogBranch { tree, first_index: mut start_index } = branch;
        while start_index < tree.size {
            let read_page = |channel: Arc<Channel>, _| async move {
                let mut page = expect_response!(channel, Request::ListBranchOrders { tree, start_index }, BranchOrders);
                if let Some((index, _)) = page.orders.drain(page.orders.len().min(MAX_ATTEMPT_ORDER_COUNT)..).next() {
                    page.end_index = index;
                }
                if page.end_index <= start_index {
                    return Err(ClientError::from_invalid_answer("the page of orders does not advance"));
                }
                let prove_order = |(index, leaf_hash)| {
                    self.fetch_entry(channel.clone(), EntryLocation { log: tree.log, index }, Some(leaf_hash))
                };
                let entries: Vec<_> =
                    stream::iter(page.orders).map(prove_order).buffered(CONCURRENT_PROOF_COUNT).try_collect().await?;
                Ok((entries, page.end_index))
            };
            let (entries, end_index) = self.query_holders(tree, start_index, read_page).await?;
            let entries = entries.into_iter().map(|proven| LoggedEntry::from(proven.entry));
            orders.extend(entries.filter(|entry| matches!(entry.leaf.entry, Entry::Command(_))));
            if orders.len() > MAX_ORDER_COUNT {
                return Err(Refusal::Invalid(format!(
                    "{} has over {MAX_ORDER_COUNT} orders outside its anchor",
                    tree.log
                ))
                .into());
            }
            start_index = end_index;
        }
        Ok(())
    }
}
