//! The TLS server, the WAN dialers, and who may connect.

use super::{Input, client_limits::ClientLimits, connections};
use crossbeam_channel::Sender;
use orbital_config::{GatewayAddress, GatewayConfig, KeySeed, ValidatorAddress};
use orbital_net::{
    Connection, Endpoint, HEAD_PROBE_INTERVAL, PeerKey, ProcessingBudget, RedialBackoff, RemotePeer, Service,
};
use orbital_protocol::{codec::Statement, *};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

const REDIAL_BACKOFF: RedialBackoff = RedialBackoff::new(Duration::from_millis(20), Duration::from_millis(500));
const LISTENER_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The part of mission time that the node's thread spends on one gateway or validator. A hacked center has eight shares.
const PEER_PROCESSING_SHARE: f64 = 0.05;

/// What the registry says about a connection's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PeerRole {
    Gateway(NodeId),
    Validator(LogId, ValidatorId),
    Client {
        principal: PrincipalId,
        may_upload: bool,
    },
    /// A gateway or validator that checks whether its head is too old to know this gateway's key.
    HeadProbe,
}

/// The part of the configuration that can change while the gateway runs.
#[derive(Clone)]
pub struct PeerAddresses {
    pub validators: Vec<ValidatorAddress>,
    gateways: Vec<GatewayAddress>,
}

impl PeerAddresses {
    pub fn from_config(config: &GatewayConfig) -> Self {
        Self { validators: config.validators.clone(), gateways: config.gateways.clone() }
    }

    pub fn create_announcement(&self) -> FromGateway {
        FromGateway::ValidatorAddresses(
            self.validators.iter().map(|peer| (peer.center, peer.number, peer.address)).collect(),
        )
    }
}

/// The state that all network tasks share.
pub struct Network {
    center: NodeId,
    /// Written by the node's thread.
    pub addresses: watch::Sender<PeerAddresses>,
    pub genesis: Arc<Genesis>,
    pub head: watch::Receiver<Arc<RootSnapshot>>,
    /// Written by the node's thread.
    pub connected_gateways: watch::Sender<Vec<NodeId>>,
    /// The head's registry without the principals that pending operations revoke. Written by the node's thread.
    pub client_registry: watch::Sender<Hashed<Registry>>,
    keys: Vec<(Ed25519PublicKey, KeySeed)>,
    inputs: Sender<Input>,
    client_limits: ClientLimits,
    clock_speed: f64,
    peer_budgets: Mutex<BTreeMap<PeerKey, Arc<ProcessingBudget>>>,
}

impl Network {
    pub fn new(
        config: &GatewayConfig,
        genesis: Arc<Genesis>,
        head: watch::Receiver<Arc<RootSnapshot>>,
        inputs: Sender<Input>,
        clock_speed: f64,
    ) -> anyhow::Result<Self> {
        let paths = [&config.node.key].into_iter().chain(&config.node.next_key);
        let seeds: Vec<_> = paths.map(|path| orbital_config::read_key_file(path)).collect::<Result<_, _>>()?;
        let keys = seeds.into_iter().map(|seed| (SecretKeys::from_seed(seed).get_ed25519_key(), seed)).collect();
        let client_registry = watch::Sender::new(head.borrow().state.registry.clone());
        Ok(Self {
            client_registry,
            center: config.center,
            addresses: watch::Sender::new(PeerAddresses::from_config(config)),
            genesis,
            head,
            connected_gateways: watch::Sender::default(),
            keys,
            inputs,
            client_limits: ClientLimits::new(connections::CLIENT_TIMEOUT),
            clock_speed,
            peer_budgets: Mutex::default(),
        })
    }

    /// Returns the key that the registry lists for this gateway, or else the last one configured.
    pub fn select_key(&self) -> &(Ed25519PublicKey, KeySeed) {
        let registered = self.head.borrow().state.registry.get_node_keys(self.center).map(|keys| keys.ed25519);
        let keys = self.keys.iter().find(|(key, _)| Some(*key) == registered);
        keys.unwrap_or(&self.keys[self.keys.len() - 1])
    }

    /// Queues an input for the node's thread, and waits while its queue is full.
    pub fn send_input(&self, input: Input) {
        if let Err(error) = self.inputs.try_send(input) {
            tokio::task::block_in_place(|| drop(self.inputs.send(error.into_inner())));
        }
    }

    /// Serves and dials, and starts over whenever the registry selects the gateway's other key or an address changes.
    pub async fn run_network(self: Arc<Self>, listener: std::net::TcpListener) {
        loop {
            let (key, seed) = self.select_key();
            let endpoint = Endpoint::new(&SecretKeys::from_seed(*seed), self.genesis.compute_hash());
            let listener = match listener.try_clone().and_then(tokio::net::TcpListener::from_std) {
                Ok(listener) => listener,
                Err(error) => {
                    tracing::error!(%error, "cannot register the listening socket");
                    tokio::time::sleep(LISTENER_RETRY_DELAY).await;
                    continue;
                }
            };
            let gateways = self.addresses.borrow().gateways.clone();
            // One connection per pair: the lower number dials.
            let peers = gateways.iter().filter(|gateway| gateway.center > self.center);
            let dialers = futures::future::join_all(peers.map(|gateway| self.dial_gateway(&endpoint, gateway)));
            let others = gateways.iter().filter(|gateway| gateway.center != self.center);
            let probes = futures::future::join_all(others.map(|gateway| self.probe_gateway(&endpoint, gateway)));
            let authorizer = self.clone();
            let handler = self.clone();
            let server = endpoint.clone().serve_connections(
                listener,
                move |key, service| authorizer.identify_peer(key, service),
                move |connection, peer| {
                    let network = handler.clone();
                    async move { network.serve_peer(connection, peer).await }
                },
            );
            tokio::select! {
                _ = futures::future::join3(server, dialers, probes) => {}
                () = self.wait_until(|| self.select_key().0 != *key) => tracing::info!("switched keys"),
                () = self.wait_until(|| self.addresses.borrow().gateways != gateways) => {}
            }
        }
    }

    async fn dial_gateway(&self, endpoint: &Endpoint, gateway: &GatewayAddress) {
        let run_connection = async || {
            let key = self.head.borrow().state.registry.get_node_keys(gateway.center).map(|keys| keys.ed25519);
            let Some(key) = key else { return };
            match endpoint.connect_peer(&RemotePeer { address: gateway.address, key }, Service::Wan).await {
                Ok(connection) => self.serve_peer(connection, PeerRole::Gateway(gateway.center)).await,
                Err(error) => tracing::debug!(center = %gateway.center, %error, "dial failed"),
            }
        };
        let mut backoff = REDIAL_BACKOFF;
        loop {
            backoff.run_attempt(run_connection()).await;
        }
    }

    /// While `gateway` is not connected, asks it for a head in which its key may have changed.
    async fn probe_gateway(&self, endpoint: &Endpoint, &GatewayAddress { center, address }: &GatewayAddress) {
        loop {
            tokio::time::sleep(HEAD_PROBE_INTERVAL).await;
            if self.connected_gateways.borrow().contains(&center) {
                continue;
            }
            let known = self.head.borrow().clone();
            match endpoint.probe_head(center, address, &known).await {
                Ok(Some(update)) => self.send_input(Input::UnauthenticatedHead(update)),
                Ok(None) => {}
                Err(error) => tracing::debug!(%center, %error, "head probe failed"),
            }
        }
    }

    /// Ends when the connection does, or when the registry no longer gives its key the same role.
    async fn serve_peer(&self, connection: Connection, peer: PeerRole) {
        let key = connection.peer_key;
        let service = connection.service;
        let serve_connection = async {
            match peer {
                PeerRole::Gateway(center) => connections::serve_gateway(self, connection, center).await,
                PeerRole::Validator(log, validator) => {
                    connections::serve_validator(self, connection, log, validator).await
                }
                PeerRole::HeadProbe => connections::serve_head_probe(self, connection).await,
                PeerRole::Client { principal, may_upload } => {
                    let _permits = self.client_limits.acquire_permits(principal).await?;
                    connections::serve_client(self, connection, principal, may_upload).await
                }
            }
        };
        tokio::select! {
            result = serve_connection => tracing::debug!(?peer, ?result, "connection ended"),
            () = self.wait_until(|| self.identify_peer(&key, service) != Ok(peer)) => {}
        }
    }

    /// Returns the budget of a registered gateway or validator. A new connection does not refill it.
    pub fn get_peer_budget(&self, key: PeerKey) -> Arc<ProcessingBudget> {
        let create_budget = || ProcessingBudget::new(PEER_PROCESSING_SHARE * self.clock_speed.max(1.0));
        self.peer_budgets.lock().entry(key).or_insert_with(create_budget).clone()
    }

    /// Evaluates `condition` at each new head, revocation and address.
    async fn wait_until(&self, condition: impl Fn() -> bool) {
        let mut head = self.head.clone();
        let mut client_registry = self.client_registry.subscribe();
        let mut addresses = self.addresses.subscribe();
        while !condition() {
            tokio::select! {
                _ = addresses.changed() => {}
                Ok(()) = head.changed() => {}
                _ = client_registry.changed() => {}
            }
        }
    }

    fn identify_peer(&self, key: &PeerKey, service: Service) -> Result<PeerRole, String> {
        let registry = self.head.borrow().state.registry.clone();
        let mut centers = registry.centers.iter();
        let is_node =
            || [Service::Wan, Service::Anchoring].into_iter().any(|service| self.identify_peer(key, service).is_ok());
        let peer = match service {
            Service::Wan => centers
                .find(|(id, center)| center.gateway.ed25519 == *key && **id != self.center)
                .map(|(id, _)| PeerRole::Gateway(*id)),
            // Validators of a closed epoch still need heads, and nothing that they send is trusted.
            Service::Anchoring => centers.find_map(|(&center, Center { epochs, .. })| {
                epochs.iter().enumerate().rev().find_map(|(epoch, validators)| {
                    Some(PeerRole::Validator(LogId { center, epoch: epoch as u32 }, validators.find_validator(key)?))
                })
            }),
            Service::GatewayClient => self
                .client_registry
                .borrow()
                .principals
                .iter()
                .find(|(_, principal)| principal.key == *key)
                .map(|(id, principal)| {
                    let may_upload = principal
                        .roles
                        .iter()
                        .any(|role| matches!(role, Role::Operator | Role::Approver | Role::Relay));
                    PeerRole::Client { principal: *id, may_upload }
                })
                .or_else(|| is_node().then_some(PeerRole::HeadProbe)),
            _ => return Err(format!("a gateway does not offer service {service:?}")),
        };
        peer.ok_or_else(|| format!("the registry does not allow key {key} to use service {service:?}"))
    }
}
