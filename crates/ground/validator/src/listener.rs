//! Maps each incoming connection's key to a role and hands the connection to its service.

use crate::{clients, driver, node::Node, transfer};
use orbital_net::{Connection, Endpoint, PeerKey, Service};
use orbital_protocol::{LogId, PrincipalId, ValidatorId};
use std::sync::Arc;
use tokio::net::TcpListener;

enum Caller {
    Client(PrincipalId),
    /// A client whose revocation is not durable yet. Its connection is closed, so it tries again.
    SuspendedClient,
    /// A member of a validator set. Its first message names the epoch.
    Validator,
    /// A replaced validator of the center, with its last log and its number there.
    Predecessor(LogId, ValidatorId),
}

pub(crate) async fn accept_connections(node: Arc<Node>, listener: TcpListener) {
    let authorizing_node = node.clone();
    let authorize_peer = move |key: &PeerKey, service| identify_caller(&authorizing_node, key, service);
    let keys: Vec<_> = node.identities.iter().map(|identity| &*identity.keys).collect();
    let endpoint = Endpoint::with_alternative_keys(&node.get_identity().keys, &keys, node.get_context().genesis_hash);
    let handle_connection = move |connection, caller| serve_connection(node.clone(), connection, caller);
    endpoint.serve_connections(listener, authorize_peer, handle_connection).await;
}

fn identify_caller(node: &Node, key: &PeerKey, service: Service) -> Result<Caller, String> {
    let (view, center) = (node.get_view(), node.config.center);
    let describe_refusal = || format!("key {key} is not registered or was revoked");
    match service {
        Service::Ledger if node.has_unsynced_revocation(&view, key) => Ok(Caller::SuspendedClient),
        Service::Ledger => view.find_client(key).map(Caller::Client).ok_or_else(describe_refusal),
        Service::Receipts => view.find_registered_client(key).map(Caller::Client).ok_or_else(describe_refusal),
        Service::CatchUp => {
            let is_member =
                view.client_registry.centers.keys().any(|center| view.identify_validator(*center, key).is_some());
            is_member.then_some(Caller::Validator).ok_or(format!("key {key} is not a validator of any center"))
        }
        Service::Consensus => {
            let is_member = view.identify_validator(center, key).is_some();
            is_member.then_some(Caller::Validator).ok_or(format!("key {key} is not a validator of center {center}"))
        }
        Service::ReverseCatchUp => {
            let caller =
                transfer::identify_predecessor(node, key).map(|(log, number)| Caller::Predecessor(log, number));
            caller.ok_or(format!("key {key} is not a replaced validator of center {center}"))
        }
        _ => Err(format!("a validator does not offer the service {service:?}")),
    }
}

async fn serve_connection(node: Arc<Node>, connection: Connection, caller: Caller) {
    let service = connection.service;
    let result = match (node.wrap_connection(connection).await, caller) {
        (Ok(connection), Caller::Client(client)) => clients::serve_client(node, connection, client).await,
        (Ok(_), Caller::SuspendedClient) => return,
        (Ok(connection), Caller::Validator) if service == Service::CatchUp => {
            transfer::serve_peer(node, connection).await
        }
        (Ok(connection), Caller::Validator) => driver::accept_peer(&node, connection).await,
        (Ok(connection), Caller::Predecessor(last_log, number)) => {
            return transfer::accept_predecessor(&node, last_log, number, connection);
        }
        (Err(error), _) => Err(error),
    };
    if let Err(error) = result {
        tracing::debug!(?service, "connection ended: {error:#}");
    }
}
