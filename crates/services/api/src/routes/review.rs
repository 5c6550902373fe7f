//! What an approver sees beside an order: its conflicts and its attachments. An approval despite a conflict needs consent.

use super::{Path, SharedState, commands::GATEWAY_TIMEOUT, entries::ProvenEntryBody, submissions::SubmissionRequest};
use crate::{
    error::{ApiError, ApiResult},
    state::ServerState,
};
use axum::{Json, extract::State};
use futures::future::join_all;
use orbital_client::{ApprovalAnnouncement, RivalPair};
use orbital_history::{ConflictFinder, Conflicts};
use orbital_orders::AttachmentSummary;
use orbital_protocol::*;
use std::collections::BTreeSet;
use tokio::time::timeout;

/// Returns the conflicts of each of `orders` in the server's catalog. `None` stands for an order that can have none.
pub(super) async fn find_conflicts(state: &ServerState, orders: &[Option<&CommandOrder>]) -> Vec<Conflicts> {
    let satellites = BTreeSet::from_iter(orders.iter().flatten().map(|order| order.satellite));
    if satellites.is_empty() {
        return vec![Conflicts::default(); orders.len()];
    }
    let unread_logs = state.commands.read_logs(GATEWAY_TIMEOUT).await;
    let catalog = state.commands.lock_catalog().await;
    let reports = catalog.list_reports().filter(|report| satellites.contains(&report.command.order.satellite));
    let is_complete = unread_logs.is_empty() && catalog.get_evictions().is_empty();
    let finder = ConflictFinder::new(reports, state.clock.get_time(), is_complete);
    orders.iter().map(|order| order.map(|order| finder.find_conflicts(order)).unwrap_or_default()).collect()
}

pub(super) async fn summarize_attachments(state: &ServerState, order: &CommandOrder) -> Vec<AttachmentSummary> {
    let summarize_file = async |attachment: &Attachment| {
        let result = timeout(GATEWAY_TIMEOUT, state.client.find_attachment(attachment.content.digest)).await;
        let proven = result.ok().and_then(Result::ok).flatten();
        AttachmentSummary::new(attachment, proven.as_ref().and_then(|proven| proven.entry.leaf.entry.get_attachment()))
    };
    join_all(order.list_attachments().iter().take(MAX_ATTACHMENT_COUNT).map(summarize_file)).await
}

pub(super) async fn get_attachment(
    State(state): SharedState,
    Path(digest): Path<Hash>,
) -> ApiResult<Json<ProvenEntryBody>> {
    let create_error = || ApiError::from_not_found(format!("no center has attachment {digest}"));
    Ok(Json(ProvenEntryBody::new(state.client.find_attachment(digest).await?.ok_or_else(create_error)?)))
}

impl SubmissionRequest {
    /// Fails if the submission has the approval that releases a command whose conflicts need consent, and the request has none.
    pub async fn check_conflicts(&self) -> ApiResult<ApprovalAnnouncement> {
        let commands = self.signed.submission.entries.iter().filter_map(Entry::get_command);
        let approved = commands.filter(|command| command.signatures.len() > 1);
        let orders = self.select_checked_orders(approved.map(|command| &command.order).collect());
        let ids = orders.iter().map(|order| order.compute_id()).collect();
        self.state.client.announce_approval(ids, self.check_order_conflicts(orders)).await
    }

    fn select_checked_orders<'a>(&self, mut orders: Vec<&'a CommandOrder>) -> Vec<&'a CommandOrder> {
        let table = &self.state.client.get_session().get_head().state.registry.hazard_table;
        orders
            .retain(|order| !self.allows_conflicts && table.classify_action(&order.action) == CommandClass::Hazardous);
        orders
    }

    /// Does the same for an approval of `orders`, without an announcement.
    pub async fn check_order_conflicts(&self, orders: Vec<&CommandOrder>) -> ApiResult<Vec<RivalPair>> {
        let registry = &self.state.client.get_session().get_head().state.registry;
        let orders = self.select_checked_orders(orders);
        let mut pairs = Vec::new();
        if orders.is_empty() {
            return Ok(pairs);
        }
        let now = self.state.clock.get_time();
        let results = find_conflicts(&self.state, &Vec::from_iter(orders.iter().copied().map(Some))).await;
        let catalog = self.state.commands.lock_catalog().await;
        let mut unchecked_orders = Vec::new();
        for (order, conflicts) in orders.into_iter().zip(results) {
            let id = order.compute_id();
            if catalog.get_report(id).is_none_or(|report| report.needs_conflict_check(now)) {
                conflicts.check_approval(id)?;
                pairs.extend(conflicts.list_rivals().map(|rival| (id, rival)));
                unchecked_orders.extend(conflicts.may_have_more_conflicts.then_some(order));
            }
        }
        drop(catalog);
        // The catalog may lag, or lack a center. Validators of format 3 have no index that would show more.
        if registry.get_format() >= FleetFormat::V4 {
            pairs.extend(self.state.client.check_order_conflicts(self.get_center(), &unchecked_orders, now).await?);
        }
        Ok(pairs)
    }
}
