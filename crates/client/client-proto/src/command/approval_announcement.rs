//! Keeps two simultaneous approvals of overlapping commands from missing each other.
//!
//! A client announces its commands to the gateways, then reads their conflicts from the ledgers, and then asks the gateways which of
//! the unapproved ones are announced. An order is logged before its announcement, so at least one of two clients finds the other.

use super::checks::ANNOUNCEMENT_TIMEOUT;
use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_history::CommandRefusal;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;

/// Of two clients that find each other, the one with the lower identifier waits this long for the other to withdraw.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A command that is about to be approved, and an unapproved one that conflicts with it.
pub type RivalPair = (CommandId, CommandId);

/// Refuses the approvals of conflicting commands for two minutes, by which the ledgers show this one.
pub struct ApprovalAnnouncement {
    client: Client,
    nonce: [u8; 16],
    /// Empty if nothing was announced.
    commands: Vec<CommandId>,
}

impl Client {
    /// Announces the approval of `commands`, and then runs `check_conflicts`. Fails if that does, or if another client is approving one
    /// of the rivals that it returns.
    pub async fn announce_approval<Error: From<CommandRefusal>>(
        &self,
        mut commands: Vec<CommandId>,
        check_conflicts: impl Future<Output = Result<Vec<RivalPair>, Error>>,
    ) -> Result<ApprovalAnnouncement, Error> {
        if self.get_session().get_head().state.registry.get_format() < FleetFormat::V5 {
            commands.clear();
        }
        let announcement =
            ApprovalAnnouncement { client: self.clone(), nonce: self.get_session().draw_random(), commands };
        announcement.query_gateways(&announcement.commands, Vec::new()).await;
        let check_rivals = async { Ok(announcement.check_rivals(check_conflicts.await?).await?) };
        if let Err(error) = check_rivals.await {
            announcement.withdraw_commands().await;
            return Err(error);
        }
        Ok(announcement)
    }
}

impl ApprovalAnnouncement {
    /// Call it only if the approval was not sent.
    pub async fn withdraw_commands(&self) {
        self.query_gateways(&[], Vec::new()).await;
    }

    /// Runs `approval`, and withdraws the announcement if that fails before it has sent anything.
    pub async fn run_approval<T>(
        &self,
        approval: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let result = approval.await;
        if let Err(ClientError::CommandRefused(_) | ClientError::InvalidCommand(_) | ClientError::Signing(_)) = result {
            self.withdraw_commands().await;
        }
        result
    }

    async fn check_rivals(&self, mut pairs: Vec<RivalPair>) -> Result<(), CommandRefusal> {
        let deadline = self.client.get_time() + WITHDRAWAL_TIMEOUT;
        while !pairs.is_empty() {
            let rivals = BTreeSet::from_iter(pairs.iter().map(|(_, rival)| *rival));
            let announced = self.query_gateways(&self.commands, rivals.into_iter().collect()).await;
            pairs.retain(|(_, rival)| announced.contains(rival));
            let Some(&(command, other)) = pairs.iter().min_by_key(|(command, rival)| command.min(rival)) else { break };
            if other < command || self.client.get_time() >= deadline {
                return Err(CommandRefusal::ConcurrentApproval { command, other });
            }
            self.client.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sets the announced commands to `commands`, and returns those of `rivals` that any gateway has from another client.
    async fn query_gateways(&self, commands: &[CommandId], rivals: Vec<CommandId>) -> BTreeSet<CommandId> {
        let client = &self.client;
        let request = &GatewayRequest::AnnounceApproval { nonce: self.nonce, commands: commands.to_vec(), rivals };
        let query_gateway = |center| async move {
            match client.limit_time(ANNOUNCEMENT_TIMEOUT, client.query_gateway(center, request)).await {
                Some(Ok(GatewayResponse::Commands(announced))) => announced,
                _ => Vec::new(),
            }
        };
        let mut centers = Vec::from_iter(client.get_session().get_head().state.registry.list_active_centers());
        centers.retain(|_| !self.commands.is_empty());
        join_all(centers.into_iter().map(query_gateway)).await.into_iter().flatten().collect()
    }
}
