//! What an ordered port reads from the ledger and writes to it, besides its first order for each packet.

use crate::command_view::{CommandView, Progress};
use orbital_client::{Client, ClientError, DurableSubmitter, EntryLocation};
use orbital_config::MissionClock;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The result of a lookup that has not failed.
#[derive(Clone, Debug)]
pub(crate) enum CommandLookup {
    Found(Box<CommandView>),
    /// No center that has answered has its order.
    Missing {
        has_unread_center: bool,
    },
}

impl CommandLookup {
    pub fn get_view(&self) -> Option<&CommandView> {
        if let Self::Found(view) = self { Some(view) } else { None }
    }
}

/// A write may have taken effect although it fails.
pub(crate) trait PortLedger {
    fn get_time(&self) -> MissionTime;

    fn is_log_open(&self, log: LogId) -> bool;

    fn create_repetition(&self, order: &CommandOrder) -> CommandOrder;

    /// Returns the class of the packet, and whether the gate gives the order a signature.
    fn classify_order(&self, order: &CommandOrder) -> Result<(CommandClass, bool), CommandError>;

    /// Returns a result for each of `ids`. A center counts as read for all of them or for none.
    async fn read_commands(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<CommandLookup>>;

    /// See [`Client::find_repetition_centers`].
    async fn find_repetition_centers(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<Option<NodeId>>>;

    /// Returns the location and the leaf hash of each entry. `orders` must not be empty.
    async fn log_orders(
        &self,
        center: NodeId,
        orders: &[CommandOrder],
        is_signed: bool,
    ) -> anyhow::Result<Vec<(EntryLocation, Hash)>>;

    /// `orders` are the gate's own, and must not be empty.
    async fn cancel_orders(&self, center: NodeId, orders: &[CommandOrder]) -> anyhow::Result<()>;
}

pub(crate) struct ClientLedger<'a> {
    pub client: &'a Client,
    pub submitter: &'a DurableSubmitter,
    pub clock: MissionClock,
    pub sign_hazardous_commands: bool,
}

impl PortLedger for ClientLedger<'_> {
    fn get_time(&self) -> MissionTime {
        self.clock.get_time()
    }

    fn is_log_open(&self, log: LogId) -> bool {
        self.client.get_session().is_log_open(log)
    }

    fn create_repetition(&self, order: &CommandOrder) -> CommandOrder {
        let session = self.client.get_session();
        let mut repetition = order.create_repetition(rand::random(), self.get_time());
        repetition.set_routine_only(order.is_routine_only(), session.get_head().state.registry.get_format());
        repetition.mark_repeatable();
        repetition
    }

    fn classify_order(&self, order: &CommandOrder) -> Result<(CommandClass, bool), CommandError> {
        let registry = &self.client.get_session().get_head().state.registry;
        SignedCommand::create_unsigned(order.clone()).check_limits(registry)?;
        let class = registry.hazard_table.classify_action(&order.action);
        Ok((class, order.is_routine_only() || self.sign_hazardous_commands))
    }

    async fn read_commands(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<CommandLookup>> {
        let results = self.client.get_command_reports(center, ids).await?;
        let members = results.iter().flatten().flat_map(|report| report.list_other_members());
        let member_ids = Vec::from_iter(BTreeSet::from_iter(members.map(|member| member.get_id())));
        let member_results = self.client.get_command_reports(center, &member_ids).await?;
        let (state, now) = (&self.client.get_session().get_head().state, self.get_time());
        let member_progress = BTreeMap::from_iter(
            member_results.iter().flatten().map(|report| (report.id, Progress::from_report(report, state, now))),
        );
        let find_progress = |id| member_progress.get(&id).copied().unwrap_or(Progress::Unknown);
        let create_lookup = |result| match result {
            Ok(report) => Ok(CommandLookup::Found(CommandView::from_report(&report, find_progress, state, now).into())),
            Err(ClientError::CommandNotFound { unread_centers, .. }) => {
                Ok(CommandLookup::Missing { has_unread_center: !unread_centers.is_empty() })
            }
            Err(error) => Err(error.into()),
        };
        results.into_iter().map(create_lookup).collect()
    }

    async fn find_repetition_centers(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<Option<NodeId>>> {
        Ok(self.client.find_repetition_centers(center, ids, self.sign_hazardous_commands).await?)
    }

    async fn log_orders(
        &self,
        center: NodeId,
        orders: &[CommandOrder],
        is_signed: bool,
    ) -> anyhow::Result<Vec<(EntryLocation, Hash)>> {
        let submitter = self.client.open_submitter(center);
        let commands = match is_signed {
            true => submitter.sign_new_orders(orders)?,
            false => orders.iter().cloned().map(SignedCommand::create_unsigned).collect(),
        };
        let submit_commands = async {
            // The digests use the same key, and would take each sequence number first.
            let _route = self.submitter.lock_route().await;
            let mut logged = Vec::new();
            for entries in split_submissions(commands.into_iter().map(Box::new).map(Entry::Command)) {
                let receipt = submitter.submit_entries(entries.clone()).await?;
                logged.extend(entries.into_iter().zip(0u16..).map(|(entry, position)| {
                    (receipt.get_location(position.into()), receipt.create_leaf(position, entry).compute_hash())
                }));
            }
            anyhow::Ok(logged)
        };
        tokio::time::timeout(self.client.get_session().get_timeouts().request, submit_commands).await?
    }

    async fn cancel_orders(&self, center: NodeId, orders: &[CommandOrder]) -> anyhow::Result<()> {
        let session = self.client.get_session();
        let commands = Vec::from_iter(orders.iter().cloned().map(SignedCommand::create_unsigned));
        let cancellations = CommandOrder::plan_cancellations(
            session.get_head().state.registry.get_format(),
            self.client.get_principal()?,
            &Vec::from_iter(&commands),
            rand::random,
        );
        self.log_orders(center, &cancellations, true).await.map(drop)
    }
}
