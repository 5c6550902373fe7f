//! Collects what the rules of [`SignerContext`] need.

use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_history::{CommandRefusal, SignatureEffect, SignerContext};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse, OrderSummary};
use orbital_protocol::*;
use std::time::Duration;

/// Bounds how long another center's silent gateway delays an issue. Only the own center's can refuse it, and gets a request's time.
pub(super) const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns the context in which this client signs at `now`.
    pub async fn fetch_signer_context(&self, center: NodeId, now: MissionTime) -> Result<SignerContext, ClientError> {
        let registry = self.fetch_client_registry(center).await;
        let state = RootState { registry, chain: self.get_session().get_head().state.chain.clone() };
        Ok(SignerContext { principal: self.get_principal()?, state, now })
    }

    /// Returns the head's registry after the pending revocations that the validators of `center` report in time.
    pub(crate) async fn fetch_client_registry(&self, center: NodeId) -> Hashed<Registry> {
        let revocations = self.limit_optional_read(center, self.fetch_revocations(center)).await.unwrap_or_default();
        let head = self.get_session().get_head();
        if revocations.is_empty() {
            return head.state.registry.clone();
        }
        let mut registry = Registry::clone(&head.state.registry);
        revocations.iter().for_each(|signed| registry.remove_revoked_principals(&signed.operation));
        Hashed::new(registry)
    }

    /// Applies [`SignerContext::check_approval`] to what the centers have logged about command `id` by now. It fails
    /// with [`ClientError::CommandNotFound`] if they have nothing, since the command may have been orphaned.
    pub async fn check_approval(
        &self,
        center: NodeId,
        signer: &SignerContext,
        id: CommandId,
    ) -> Result<SignatureEffect, ClientError> {
        let report = self.get_command_report(center, id).await?;
        self.check_repeated_command(center, &report).await?;
        let target = match report.command.order.compute_target_id() {
            Some(id) => Some(self.get_command_report(center, id).await?),
            None => None,
        };
        Ok(signer.check_approval(&report, target.as_ref())?.effect)
    }

    /// Fails if this client's signature on `order` would not count.
    pub fn check_own_limits(&self, order: &CommandOrder) -> Result<(), ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        Ok(registry.check_principal_limits(self.get_principal()?, order).map_err(CommandRefusal::from)?)
    }

    /// Makes `order` a replacement of command `id`, or an alternative to it. Without a predecessor, it gets that of `id`.
    pub async fn join_group(
        &self,
        center: NodeId,
        order: &mut CommandOrder,
        id: CommandId,
        is_alternative: bool,
        now: MissionTime,
    ) -> Result<(), ClientError> {
        let (link, predecessor) = self.draft_member(center, id, is_alternative, now).await?;
        order.predecessor = order.predecessor.or(predecessor);
        order.set_group_link(link);
        Ok(())
    }

    /// Returns the link for [`CommandOrder::set_group_link`] of an order that replaces command `id`, or is an alternative to it.
    pub async fn draft_group_link(
        &self,
        center: NodeId,
        id: CommandId,
        is_alternative: bool,
        now: MissionTime,
    ) -> Result<GroupLink, ClientError> {
        Ok(self.draft_member(center, id, is_alternative, now).await?.0)
    }

    /// Also returns the predecessor of command `id`.
    async fn draft_member(
        &self,
        center: NodeId,
        id: CommandId,
        is_alternative: bool,
        now: MissionTime,
    ) -> Result<(GroupLink, Option<CommandId>), ClientError> {
        let (report, signer) =
            futures::try_join!(self.get_command_report(center, id), self.fetch_signer_context(center, now))?;
        Ok((signer.draft_group_link(&report, is_alternative)?, report.command.order.predecessor))
    }

    /// Checks an order before it is signed, for an issue and for a dry run alike: its limits, and its predecessor and
    /// its group if those are found in time. The predecessor of a campaign's command is issued with it.
    pub async fn check_new_order(&self, center: NodeId, order: &CommandOrder) -> Result<(), ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        SignedCommand::create_unsigned(order.clone()).check_limits(registry)?;
        let max_lead_ms = registry.parameters.max_command_validity_ms;
        let is_late = order.extensions.issued_at.is_some_and(|time| order.not_before.get_ms_since(time) > max_lead_ms);
        if is_late && order.get_group_id().is_some() {
            return Err(CommandRefusal::WindowTooLate(max_lead_ms).into());
        }
        if let (Some(id), None) = (order.predecessor, &order.extensions.campaign)
            && let Ok(predecessor) = self.limit_optional_read(center, self.get_command_report(center, id)).await
        {
            predecessor.check_successor(order)?;
        }
        if let Some(id) = order.get_group_id()
            && let Ok(first) = self.limit_optional_read(center, self.get_command_report(center, id)).await
        {
            first.check_group_link(order)?;
        }
        Ok(())
    }

    /// Fails if the gateway of `center` finds that one of the new `orders` cannot be on board in time. Unless they are
    /// drafts, every gateway that answers keeps their uploaded images for them.
    pub async fn announce_orders(
        &self,
        center: NodeId,
        orders: &[&CommandOrder],
        is_draft: bool,
    ) -> Result<(), ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let summaries = split_sequences(orders, registry).flat_map(|members| {
            members.iter().map(|order| {
                let is_in_sequence = members.len() > 1 && order.execute_at.is_some();
                (*order, OrderSummary { is_in_sequence, ..OrderSummary::new(order, registry) })
            })
        });
        self.announce_summaries(center, summaries.collect(), is_draft).await
    }

    /// Like [`Self::announce_orders`], for orders that are signed already.
    pub async fn announce_commands(&self, center: NodeId, commands: &[&SignedCommand]) -> Result<(), ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let summaries = commands.iter().map(|command| (&command.order, OrderSummary::from_command(command, registry)));
        self.announce_summaries(center, summaries.collect(), false).await
    }

    async fn announce_summaries(
        &self,
        center: NodeId,
        summaries: Vec<(&CommandOrder, OrderSummary)>,
        is_draft: bool,
    ) -> Result<(), ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let summaries = summaries.into_iter().filter_map(|(order, summary)| {
            let waits_on_board = order.get_start_time() > order.extensions.issued_at.unwrap_or_default();
            (!order.action.is_control() && (summary.image.is_some() || waits_on_board)).then_some(summary)
        });
        let orders = Vec::from_iter(summaries);
        if orders.is_empty() || registry.get_format() < FleetFormat::V4 {
            return Ok(());
        }
        let needs_all_gateways = !is_draft && orders.iter().any(|order| order.image.is_some());
        let request = &GatewayRequest::AnnounceOrders { orders, is_draft };
        let centers = self.list_centers().into_iter().filter(|other| *other == center || needs_all_gateways);
        let find_excess = |other| async move {
            let timeout = if other == center { self.get_timeouts().request } else { ANNOUNCEMENT_TIMEOUT };
            match self.limit_time(timeout, self.query_gateway(other, request)).await {
                Some(Ok(GatewayResponse::ExcessOrder(excess))) if other == center => excess,
                _ => None,
            }
        };
        let excess = join_all(centers.map(find_excess)).await.into_iter().flatten().next();
        excess.map_or(Ok(()), |excess| Err(CommandRefusal::Excess(excess).into()))
    }

    /// Reads [`crate::SessionOptions::mission_clock`], or else the later of the times of the newest entry and of the
    /// gateway of `center`. The entry alone is stale at an idle center.
    pub(super) async fn read_mission_time(&self, center: NodeId) -> Result<MissionTime, ClientError> {
        if let Some(clock) = &self.get_session().0.mission_clock {
            return Ok(clock());
        }
        let last = self.find_last_entry(self.get_session().get_current_log(center)?, 0).await?;
        let gateway = self.limit_optional_read(center, self.get_gateway_status(center)).await;
        let entry_time = last.map_or(MissionTime::ZERO, |proven| proven.entry.leaf.time);
        Ok(gateway.map_or(entry_time, |status| status.time.max(entry_time)))
    }
}
