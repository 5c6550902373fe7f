//! Answers the requests of clients that change nothing.

use crate::GatewayMachine;
use orbital_protocol::MissionTime;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};

/// Returns `None` for an upload, an announcement or a request for the head, which the driver answers.
pub fn answer_query(
    node: &mut (impl GatewayMachine + ?Sized),
    now: MissionTime,
    request: &GatewayRequest,
) -> Option<GatewayResponse> {
    Some(match *request {
        GatewayRequest::GetStatus => GatewayResponse::Status(node.get_status(now)),
        GatewayRequest::GetVoteProgress { log, index } => {
            GatewayResponse::VoteProgress(node.get_vote_progress(now, log, index))
        }
        GatewayRequest::GetProposalStatus { log, index } => {
            let status =
                node.get_replica_mut().map(|replica| crate::vote_status::read_proposal_status(replica, log, index));
            GatewayResponse::ProposalStatus(status.unwrap_or_default())
        }
        GatewayRequest::GetPendingOperations => {
            let replica = node.get_replica_mut();
            let operations = replica.iter().flat_map(|replica| replica.list_pending_operations());
            GatewayResponse::PendingOperations(operations.map(|(_, signed)| (**signed).clone()).collect())
        }
        GatewayRequest::GetRecoveryReport => match node.create_recovery_report() {
            Some(report) => GatewayResponse::RecoveryReport {
                head: Box::new((*node.get_snapshot()).clone()),
                report: orbital_protocol::codec::encode(&report),
            },
            None => GatewayResponse::Refused("the gateway has no root replica".into()),
        },
        GatewayRequest::GetPlanChanges => GatewayResponse::PlanChanges(node.list_plan_changes()),
        GatewayRequest::GetPlan => match node.read_plan() {
            Some(bytes) => GatewayResponse::Plan(bytes),
            None => GatewayResponse::Refused("the contact plan has not reached this gateway yet".into()),
        },
        GatewayRequest::GetDictionary(id) => match node.read_dictionary(id) {
            Some(bytes) => GatewayResponse::Dictionary(bytes),
            None => GatewayResponse::Refused("this gateway does not have the dictionary".into()),
        },
        GatewayRequest::FindBlobs(ref ids) => {
            GatewayResponse::StoredBlobs(ids.iter().copied().filter(|id| node.has_blob(*id)).collect())
        }
        GatewayRequest::FindUnloggedCommands(ref ids) => GatewayResponse::Commands(node.find_unlogged_commands(ids)),
        GatewayRequest::ListLoads(ref targets) => GatewayResponse::Loads(node.list_loads(now, targets)),
        GatewayRequest::GetLinkReport => {
            let mut report = node.get_link_report(now);
            report.stalled_commands.clear();
            report.pending_rejoins.clear();
            report.uplink_losses.clear();
            report.cancellation_bytes.clear();
            GatewayResponse::LinkReport(report)
        }
        GatewayRequest::GetLinkReportWithStalls => {
            let mut report = node.get_link_report(now);
            report.uplink_losses.clear();
            report.cancellation_bytes.clear();
            GatewayResponse::LinkReport(report)
        }
        GatewayRequest::GetFullLinkReport => GatewayResponse::LinkReport(node.get_link_report(now)),
        GatewayRequest::GetHead { .. }
        | GatewayRequest::UploadBlob(_)
        | GatewayRequest::RelayBlob { .. }
        | GatewayRequest::AnnounceOrders { .. }
        | GatewayRequest::AnnounceApproval { .. } => {
            return None;
        }
    })
}
