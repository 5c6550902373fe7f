//! A gateway whose root heads the test creates.

use super::center::*;
use orbital_cluster::ProcessId;
use orbital_net::gateway::{GatewayRequest, GatewayResponse};
use orbital_net::{Connection, Endpoint, Service, bind_listener};
use orbital_protocol::*;
use tokio::sync::{mpsc, watch};

pub struct TestGateway {
    pub heads: watch::Sender<RootSnapshot>,
    pub witnessed_anchors: watch::Sender<Vec<RootAnchor>>,
    pub addresses: watch::Sender<Vec<(NodeId, ValidatorId, std::net::SocketAddr)>>,
    pub revocations: watch::Sender<Vec<SignedGovernance>>,
    pub operations: mpsc::UnboundedReceiver<SignedGovernance>,
    pub anchors: mpsc::UnboundedReceiver<Anchor>,
    pub evidence: mpsc::UnboundedReceiver<Box<ForkEvidence>>,
    task: tokio::task::JoinHandle<()>,
}

impl TestGateway {
    pub fn start(center: &TestCenter) -> Self {
        Self::start_at(center, CENTER)
    }

    pub fn start_at(center: &TestCenter, id: NodeId) -> Self {
        let endpoint = Endpoint::new(&center.get_secret_keys(KeyOwner::Gateway(id)), center.fleet.context.genesis_hash);
        let listener = bind_listener(center.cluster.get_address(ProcessId::Gateway(id)).unwrap()).unwrap();
        let (heads, head_receiver) = watch::channel(center.head.clone());
        let (witnessed_anchors, witnessed_receiver) = watch::channel(Vec::new());
        let (addresses, address_receiver) = watch::channel(Vec::new());
        let (revocations, revocation_receiver) = watch::channel(Vec::new());
        let (operation_sender, operations) = mpsc::unbounded_channel();
        let (anchor_sender, anchors) = mpsc::unbounded_channel();
        let (evidence_sender, evidence) = mpsc::unbounded_channel();
        let serve_validator = move |Connection { mut reader, mut writer, service, .. }, ()| {
            let mut heads = head_receiver.clone();
            let anchor_sender = anchor_sender.clone();
            let evidence_sender = evidence_sender.clone();
            let mut witnessed_anchors = witnessed_receiver.clone();
            let mut addresses = address_receiver.clone();
            let mut revocations = revocation_receiver.clone();
            let operation_sender = operation_sender.clone();
            heads.mark_changed();
            async move {
                if service == Service::GatewayClient {
                    if let Ok(GatewayRequest::GetHead { known_position, known_registry_hash }) =
                        reader.read_message().await
                    {
                        let base = UpdateBase { position: known_position, registry_hash: known_registry_hash };
                        let update = Box::new(heads.borrow().create_update(Some(base)));
                        let _closed = writer.write_message(&GatewayResponse::Head(Some(update))).await;
                    }
                    return;
                }
                loop {
                    tokio::select! {
                        Ok(()) = heads.changed() => {
                            // As on a new connection, a validator that lacks the base must fetch the head.
                            let head = heads.borrow_and_update().clone();
                            let has_short_heads = head.state.registry.get_format() >= FleetFormat::V4;
                            let update = head.create_update(has_short_heads.then(|| head.get_update_base()));
                            let _closed = writer.write_message(&FromGateway::Head(Box::new(update))).await;
                        }
                        Ok(()) = witnessed_anchors.changed() => {
                            let message = FromGateway::Witnessed(witnessed_anchors.borrow_and_update().clone());
                            let _closed = writer.write_message(&message).await;
                        }
                        Ok(()) = addresses.changed() => {
                            let message = FromGateway::ValidatorAddresses(addresses.borrow_and_update().clone());
                            let _closed = writer.write_message(&message).await;
                        }
                        Ok(()) = revocations.changed() => {
                            let pending = revocations.borrow_and_update().clone();
                            for signed in pending {
                                let _closed = writer.write_message(&FromGateway::Revocation(signed)).await;
                            }
                        }
                        message = reader.read_message() => match message {
                            Ok(ToGateway::Anchor(anchor)) => drop(anchor_sender.send(anchor)),
                            Ok(ToGateway::Evidence(evidence)) => drop(evidence_sender.send(evidence)),
                            Ok(ToGateway::Governance(signed)) => drop(operation_sender.send(signed)),
                            Ok(_) => {}
                            Err(_) => return,
                        },
                    }
                }
            }
        };
        Self {
            heads,
            witnessed_anchors,
            addresses,
            revocations,
            operations,
            anchors,
            evidence,
            task: tokio::spawn(endpoint.serve_connections(listener, |_, _| Ok(()), serve_validator)),
        }
    }

    pub fn finalize_governance(&self, center: &mut TestCenter, action: GovernanceAction) {
        center.finalize_governance(action);
        self.heads.send_replace(center.head.clone());
    }

    /// Finalizes each anchor that fits, until `is_done` accepts the state of `log`.
    pub async fn finalize_anchors(&mut self, center: &mut TestCenter, log: LogId, is_done: impl Fn(&LogState) -> bool) {
        while !is_done(&center.head.state.chain.logs[&log]) {
            let anchor = tokio::time::timeout(TIMEOUT, self.anchors.recv()).await.unwrap().unwrap();
            let context = &center.fleet.context;
            if center.head.state.clone().apply_anchor(context, &anchor).is_ok() {
                center.head =
                    center.fleet.finalize_block(&center.head, |state| state.apply_anchor(context, &anchor).unwrap());
                self.heads.send_replace(center.head.clone());
            }
        }
    }
}

impl Drop for TestGateway {
    fn drop(&mut self) {
        self.task.abort();
    }
}
