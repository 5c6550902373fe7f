//! A status, a list or a lookup states nothing negative about what it has not read.

use crate::absence::{create_client_with_short_timeout, stop_center};
use crate::mock::*;
use orbital_client::{Client, CommandProgress, CommandStage, Refusal, Session, SessionOptions, Timeouts};
use orbital_fixtures::TestFleet;
use orbital_net::gateway::{GatewayAddress, GatewayRequest, GatewayResponse, GatewayStatus};
use orbital_net::ledger::{ClientMessage, Request, ServerMessage};
use orbital_net::{Connection, Endpoint, bind_listener};
use orbital_protocol::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };
const NOW: MissionTime = MissionTime(2);

fn log_order(fleet: &MockFleet, branch: u8, order: CommandOrder) -> CommandId {
    let id = order.compute_id();
    fleet.append_entries(LOG, branch, vec![Entry::Command(Box::new(FLEET.sign_command(order, &[OPERATOR])))]);
    id
}

async fn inspect_command(client: &Client, id: CommandId) -> (CommandProgress, orbital_client::Explanation) {
    let report = client.get_command_report(CENTER, id).await.unwrap();
    let progress = client.inspect_deliveries(&[&report], &Default::default(), NOW).await[0];
    (progress, client.explain_command(&report, progress, NOW))
}

/// Logs a command, and at `OTHER_CENTER` a revocation of its signer, which is listed only while `is_listed` is set.
fn log_command_and_revocation(fleet: &MockFleet, is_listed: Arc<AtomicBool>) -> CommandId {
    let governance = FLEET.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id: OPERATOR }]);
    fleet.append_entries(OTHER_LOG, 0, vec![Entry::Governance(Box::new(governance))]);
    let behavior: Behavior = Arc::new(move |message, answer_honestly| match *message {
        ClientMessage::Request { id, request: Request::FindGovernance { .. } } if !is_listed.load(Ordering::SeqCst) => {
            vec![ServerMessage::Response { id, result: Err(Refusal::NotReady) }]
        }
        _ => answer_honestly(),
    });
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(behavior.clone()));
    log_order(fleet, 0, TestFleet::create_order(NodeId(3), 16, 0))
}

#[tokio::test]
async fn wait_for_slow_governance_entries_of_a_center_that_has_answered() {
    let (fleet, is_listed) = (MockFleet::start_fleet(), Arc::<AtomicBool>::default());
    let id = log_command_and_revocation(&fleet, is_listed.clone());
    let client = fleet.create_client(OPERATOR);
    let list_late = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        is_listed.store(true, Ordering::SeqCst);
    };
    let ((_, explanation), ()) = tokio::join!(inspect_command(&client, id), list_late);
    assert!(explanation.obstacles.iter().any(|obstacle| obstacle.kind == "voiding-pending"), "{explanation:?}");
}

#[tokio::test]
async fn warn_of_center_that_does_not_list_its_governance_entries() {
    let fleet = MockFleet::start_fleet();
    let id = log_command_and_revocation(&fleet, Arc::default());
    let (_, explanation) = inspect_command(&create_client_with_short_timeout(&fleet), id).await;
    assert!(explanation.warnings.concat().contains("center 1002 has not listed"), "{explanation:?}");
}

/// Starts a gateway that has heard no satellite, and has one unlogged entry. It names `unlogged_id`, and without one it does not answer.
fn start_gateway(center: NodeId, unlogged_id: Option<CommandId>) -> GatewayAddress {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = GatewayAddress { center, address: listener.local_addr().unwrap() };
    let serve_client = move |Connection { mut reader, mut writer, .. }, ()| async move {
        let response = match (reader.read_message().await, unlogged_id) {
            (Ok(GatewayRequest::GetFullLinkReport), _) => GatewayResponse::LinkReport(LinkReport::default()),
            (Ok(GatewayRequest::GetStatus), _) => {
                // Zeros decode as a status, whose encoding has no fixed size.
                let status = (0..1024).find_map(|size| borsh::from_slice(&vec![0; size]).ok()).unwrap();
                GatewayResponse::Status(GatewayStatus { center, unlogged_entry_count: 1, ..status })
            }
            (Ok(GatewayRequest::FindUnloggedCommands(ids)), Some(unlogged_id)) => {
                GatewayResponse::Commands(ids.into_iter().filter(|id| *id == unlogged_id).collect())
            }
            _ => return,
        };
        let _closed = writer.write_message(&response).await;
    };
    let endpoint = Endpoint::new(&create_keys(KeyOwner::Gateway(center)), FLEET.context.genesis_hash);
    tokio::spawn(endpoint.serve_connections(listener, |_, _| Ok(()), serve_client));
    address
}

#[tokio::test]
async fn count_possible_run_after_unlogged_uplink_in_unplanned_one_way_pass() {
    let fleet = MockFleet::start_fleet();
    let id = log_order(&fleet, 0, TestFleet::create_order(NodeId(3), 16, 0));
    let other_id = Some(Hash::default());
    for (unlogged_id, is_run_unknown) in [(other_id, false), (Some(id), true), (None, true)] {
        let gateways = vec![start_gateway(CENTER, other_id), start_gateway(OTHER_CENTER, unlogged_id)];
        let options = SessionOptions {
            timeouts: MockFleet::get_timeouts(),
            ..SessionOptions::new(fleet.addresses.clone(), gateways)
        };
        let client = Session::new(&FLEET.genesis, options).create_client(create_keys(KeyOwner::Principal(OPERATOR)));
        assert_eq!(inspect_command(&client, id).await.1.is_run_unknown, is_run_unknown, "{unlogged_id:?}");
    }
}

#[tokio::test]
async fn name_silent_holder_of_a_closed_log_until_its_orphaned_entries_are_listed() {
    let fleet = MockFleet::start_fleet();
    let orphaned = log_order(&fleet, 1, TestFleet::create_order(NodeId(3), 16, 0));
    let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
    let set_holder_behavior = |behavior: Option<Behavior>| {
        fleet.update_validators(OTHER_CENTER, [7], |validator| {
            (validator.mirrored_branch, validator.behavior) = (Some(1), behavior.clone());
        });
    };
    let ignore_requests: Behavior = Arc::new(|_, _| Vec::new());
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(head).unwrap();
    let follower = client.follow_commands();
    set_holder_behavior(Some(ignore_requests.clone()));
    let unread_logs = follower.read_logs(Duration::MAX).await;
    assert_eq!(Vec::from_iter(unread_logs.iter().map(|unread| unread.log)), [LOG]);
    assert!(unread_logs[0].reason.contains("validator 7 of center 1002"), "{unread_logs:?}");
    // A later outage of the holder hides nothing.
    for behavior in [None, Some(ignore_requests)] {
        set_holder_behavior(behavior);
        assert_eq!(follower.read_logs(Duration::MAX).await, []);
        assert_eq!(follower.lock_catalog().await.get_report(orphaned).unwrap().stage, CommandStage::Orphaned);
    }
}

#[tokio::test]
async fn find_attachment_of_order_on_losing_branch() {
    let fleet = MockFleet::start_fleet();
    let bytes = b"conjunction warning".to_vec();
    let mut order = TestFleet::create_order(NodeId(3), BURN_APID, 0);
    order.extensions.attachments = Some([Attachment::from_file("warning.txt".into(), &bytes).unwrap()].into());
    fleet.append_entries(LOG, 0, create_entries([1]));
    fleet.append_entries(LOG, 1, [vec![Entry::Attachment { bytes: bytes.clone() }], create_entries(2..6)].concat());
    log_order(&fleet, 1, order);
    let status = EpochStatus::Forked { culprits: Vec::from([3, 4, 5].map(ValidatorId)) };
    let head = FLEET.finalize_block(&FLEET.genesis.create_snapshot(), |state| {
        state.chain.logs.get_mut(&LOG).unwrap().status = status;
    });
    [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(1));
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(head).unwrap();
    let entry = client.find_attachment(Hash::compute(&bytes)).await.unwrap().unwrap().entry;
    assert_eq!((entry.leaf.entry.get_attachment(), entry.status), (Some(&bytes[..]), EntryStatus::Orphaned));
    assert!(client.find_attachment(Hash::default()).await.unwrap().is_none());
}

#[tokio::test]
async fn report_no_attachment_as_absent_while_a_center_is_unread() {
    let fleet = MockFleet::start_fleet();
    stop_center(&fleet, OTHER_CENTER);
    let client =
        fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(1), ..Timeouts::default() });
    assert!(client.find_attachment(Hash::default()).await.unwrap_err().is_retryable());
}
