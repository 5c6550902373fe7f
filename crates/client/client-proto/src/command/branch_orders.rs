//! Reads the orders that a forked log has outside the root's anchor.
//!
//! A validator lists and looks up the entries of its active branch only, so a rollback would hide those of the losing one.

use crate::branch::fetch_batch;
use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{CertifiedTrees, Client, ClientError, LogBranch};
use futures::{StreamExt, TryStreamExt, stream};
use orbital_history::LoggedEntry;
use orbital_protocol::ledger::{Refusal, Request};
use orbital_protocol::{Checkpoint, Entry, LogId};
use std::sync::Arc;

/// Bounds the memory that the culprits of a fork can take.
const MAX_ORDER_COUNT: usize = 32_768;
/// The proofs of one attempt must arrive within a fraction of the request timeout.
const MAX_ATTEMPT_ORDER_COUNT: usize = 64;
const CONCURRENT_PROOF_COUNT: usize = 16;

impl Client {
    /// Returns whether an honest validator of the center of the open `log` reports that it has forked.
    pub(super) async fn fetch_fork_state(&self, log: LogId) -> Result<bool, ClientError> {
        let fetch_status =
            |channel: Arc<Channel>| async move { Ok(expect_response!(channel, Request::GetStatus, Status)) };
        let statuses = self.query_validators(Query::new(log, Agreement::Quorum), fetch_status).await?;
        let claim_count = statuses.iter().filter(|status| status.log == log && status.is_forked).count();
        Ok(claim_count >= Agreement::OneHonest.get_answer_count(&*self.get_voters(log)?))
    }

    /// Returns the orders on each branch of `certified` that any holder serves.
    pub(super) async fn collect_branch_orders(
        &self,
        certified: &CertifiedTrees,
    ) -> Result<Vec<LoggedEntry>, ClientError> {
        Ok(self.collect_orders_by_tree(certified).await?.into_iter().map(|(_, order)| order).collect())
    }

    /// Returns the result of [`Self::collect_branch_orders`], with a tree that has each order.
    pub(super) async fn collect_orders_by_tree(
        &self,
        certified: &CertifiedTrees,
    ) -> Result<Vec<(Checkpoint, LoggedEntry)>, ClientError> {
        let mut orders = Vec::new();
        for branch in self.find_branches(certified).await {
            match async { self.read_branch_orders(certified.anchor, branch?, &mut orders).await }.await {
                // A faulty validator can show the receipt of a branch whose entries nobody has.
                Ok(()) | Err(ClientError::Refused(Refusal::Unavailable)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(orders)
    }

    /// It verifies each order against the branch's tree. A mirror cannot prove the status of an entry that has lost to a
    /// witnessed anchor.
    async fn read_branch_orders(
        &self,
        anchor: Checkpoint,
        branch: LogBranch,
        orders: &mut Vec<(Checkpoint, LoggedEntry)>,
    ) -> Result<(), ClientError> {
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
                let prove_order = |(index, _)| fetch_batch(&channel, tree, index, 1);
                let entries: Vec<_> =
                    stream::iter(page.orders).map(prove_order).buffered(CONCURRENT_PROOF_COUNT).try_collect().await?;
                Ok((entries, page.end_index))
            };
            let (entries, end_index) = self.query_holders(tree, start_index, read_page).await?;
            let entries = entries.into_iter().map(|mut batch| LoggedEntry {
                location: batch.start,
                status: self.get_session().get_branch_status(anchor, batch.start.index),
                leaf: batch.leaves.swap_remove(0),
            });
            orders.extend(
                entries.filter(|entry| matches!(entry.leaf.entry, Entry::Command(_))).map(|entry| (tree, entry)),
            );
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
