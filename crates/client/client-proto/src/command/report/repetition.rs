//! Cancels a mission gate's packet under each identifier that the gate gives it.
//!
//! The gate logs a repetition unsigned, and signs it only if it then finds no cancellation. A client logs its cancellation, and
//! then looks for a repetition. Both do so at [`Client::find_repetition_centers`], so one of the two sees the other.

use super::Lookup;
use crate::{Acknowledgement, Client, ClientError, CommandRefusal, CommandReport, Submitter};
use orbital_history::GroupOrder;
use orbital_protocol::*;

impl Client {
    /// Returns the report of the newest identifier of the packet in `report`. For any other command, that is `report`.
    pub async fn find_newest_repetition(
        &self,
        center: NodeId,
        mut report: CommandReport,
    ) -> Result<CommandReport, ClientError> {
        while let Some(id) = report.repeated_as {
            report = self.get_command_report(center, id).await?;
        }
        Ok(report)
    }

    /// Returns [`orbital_history::CommandCatalog::find_repetition_center`] for each of `ids`.
    pub async fn find_repetition_centers(
        &self,
        center: NodeId,
        ids: &[CommandId],
        is_signed_by_gate: bool,
    ) -> Result<Vec<Option<NodeId>>, ClientError> {
        let mut lookup = Lookup::new(self, center)?;
        let mut first_ids = ids.to_vec();
        while !first_ids.is_empty() {
            lookup.add_commands(&first_ids).await?;
            first_ids = ids.iter().map(|id| lookup.catalog.find_first_identifier(*id)).collect();
            first_ids.retain(|id| !lookup.queried_ids.contains(id));
        }
        let registry = &self.get_session().get_head().state.registry;
        let is_complete = lookup.list_unread_centers().is_empty();
        let find_center = |id| lookup.catalog.find_repetition_center(id, registry, is_complete, is_signed_by_gate);
        Ok(ids.iter().copied().map(find_center).collect())
    }

    /// Makes the gate's check before the first signature on a repetition, which its operator may give before the gate has. Also
    /// fails for a replacement of a packet that has a repetition, which its group does not end.
    pub(crate) async fn check_repeated_command(
        &self,
        center: NodeId,
        report: &CommandReport,
    ) -> Result<(), ClientError> {
        let is_packet = |member: &&GroupOrder| member.get_order().predecessor.is_some();
        if let Some(member) =
            report.list_other_members().find(is_packet).filter(|_| report.command.order.get_group_id().is_some())
            && let Some(repetition) = self.get_command_report(center, member.get_id()).await?.repeated_as
        {
            return Err(CommandRefusal::Repeated { command: member.get_id(), repetition }.into());
        }
        let Some(id) = report.command.order.get_repeated_id().filter(|_| report.signers.is_empty()) else {
            return Ok(());
        };
        let Some(deciding_center) = self.find_repetition_centers(center, &[id], false).await?[0] else {
            let center = report.unread_centers.first().copied().unwrap_or(center);
            return Err(CommandRefusal::RepetitionUnchecked { command: report.id, center }.into());
        };
        let listing =
            self.limit_optional_read(deciding_center, self.find_command_entries(deciding_center, report.id)).await;
        let is_announced = listing.is_ok_and(|listing| {
            listing.entries.iter().any(|(_, proven)| proven.entry.leaf.entry.get_order() == Some(&report.command.order))
        });
        let original = self.get_command_report(center, id).await?;
        match original.find_authorized_cancellation() {
            None if !is_announced || original.unread_centers.contains(&deciding_center) => {
                Err(CommandRefusal::RepetitionUnchecked { command: report.id, center: deciding_center }.into())
            }
            Some(request) => {
                Err(CommandRefusal::CancellationRequested { command: report.id, cancellation: request.id }.into())
            }
            None => Ok(()),
        }
    }
}

impl Submitter {
    /// Returns the result of the last cancellation.
    pub(in crate::command) async fn cancel_packet(
        &self,
        report: &CommandReport,
        now: MissionTime,
    ) -> Result<(CommandId, Acknowledgement), ClientError> {
        let client = self.get_client();
        let mut report = report.clone();
        loop {
            report = client.find_newest_repetition(self.get_center(), report).await?;
            let (cancellation, receipt) = self.log_cancellation(&report, now).await?;
            let Some(predecessor) = report.command.order.predecessor.filter(|_| report.command.order.is_repeatable())
            else {
                return Ok((cancellation, receipt));
            };
            let centers = client.find_repetition_centers(self.get_center(), &[report.id], false).await;
            let deciding_center = centers.ok().and_then(|centers| centers[0]);
            let center = deciding_center.or(report.unread_centers.first().copied()).unwrap_or(self.get_center());
            let is_copied = deciding_center.is_some()
                && (center == self.get_center()
                    || (!report.unread_centers.contains(&center)
                        && self.copy_order(cancellation, center).await.is_ok()));
            let refusal = CommandRefusal::RepetitionUnknown { command: report.id, center };
            report = client.get_command_report(self.get_center(), report.id).await.map_err(|_| refusal.clone())?;
            if report.repeated_as.is_some() {
                continue;
            }
            let has_succeeded = async || {
                let report = client.get_command_report(self.get_center(), predecessor).await;
                report.is_ok_and(|report| report.get_terminal_outcome().is_some_and(OutcomeKind::is_success))
            };
            let is_final = (is_copied && !report.unread_centers.contains(&center)) || has_succeeded().await;
            return if is_final { Ok((cancellation, receipt)) } else { Err(refusal.into()) };
        }
    }

    async fn copy_order(&self, id: CommandId, center: NodeId) -> Result<Acknowledgement, ClientError> {
        let client = self.get_client();
        let entry = Entry::Command(Box::new(client.get_command_report(self.get_center(), id).await?.command));
        let submitter = client.open_submitter(center);
        client.limit_optional_read(center, submitter.submit_entries(vec![entry])).await
    }
}
