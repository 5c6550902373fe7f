//! One key's handle on a session: its identity, its connections and the root head.

use crate::channel::{Channel, expect_response};
use crate::machine::Scheduler;
use crate::session::ValidatorSlot;
use crate::submit::Route;
use crate::trust::{TrustStore, VerifiedRoot};
use crate::{ClientError, ClientMachine, Session, Timeouts};
use orbital_protocol::codec::Statement;
use orbital_protocol::ledger::{Request, ValidatorAddress};
use orbital_protocol::{
    Ed25519PublicKey, Ed25519Signature, NodeId, PrincipalId, PrincipalSigner, RecordProof, RootSnapshot, SigningError,
};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Reads, submits and issues commands with one key. Cloning is cheap.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub session: Session,
    pub signer: Arc<dyn PrincipalSigner>,
    pub scheduler: Arc<Mutex<Scheduler>>,
    /// Per center, the index of the validator that gave the last usable answer.
    pub preferred_validators: Mutex<BTreeMap<NodeId, usize>>,
    pub hedge_budgets: Mutex<BTreeMap<NodeId, crate::query::HedgeBudget>>,
    /// Per center, when a read that a command lookup can do without last timed out.
    pub timeout_times: Mutex<BTreeMap<NodeId, Duration>>,
    /// Per center, the connections that relayed submissions have used.
    pub idle_routes: Mutex<BTreeMap<NodeId, Vec<Route>>>,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        Scheduler::notify_driver(&self.scheduler, |scheduler| scheduler.effects.is_finished = true);
    }
}

impl Client {
    /// Returns a client, and the machine that its driver must run. Connections are opened on first use.
    pub fn new(session: Session, signer: Arc<dyn PrincipalSigner>) -> (Self, ClientMachine) {
        let clock = session.0.clock.clone();
        let scheduler = Arc::<Mutex<Scheduler>>::default();
        let mut machine = ClientMachine { clock, scheduler: scheduler.clone(), tasks: Default::default() };
        let (preferred_validators, hedge_budgets, timeout_times, idle_routes) = Default::default();
        let client = Self(Arc::new(ClientState {
            session,
            signer,
            scheduler,
            preferred_validators,
            hedge_budgets,
            timeout_times,
            idle_routes,
        }));
        machine.handle_operation(crate::monitor::run_monitor(&client));
        (client, machine)
    }

    pub fn get_session(&self) -> &Session {
        &self.0.session
    }

    pub fn get_signer(&self) -> &dyn PrincipalSigner {
        &*self.0.signer
    }

    pub fn sign_statement(&self, statement: &impl Statement) -> Result<Ed25519Signature, SigningError> {
        self.get_session().get_context().request_signature(self.get_signer(), statement)
    }

    /// Returns the principal or gateway that the newest head lists for the client's key.
    pub fn get_principal(&self) -> Result<PrincipalId, ClientError> {
        let key = self.0.signer.get_public_key();
        let registry = &self.get_session().get_head().state.registry;
        let principals = registry.principals.iter().map(|(id, principal)| (*id, principal.key));
        let gateways =
            registry.centers.iter().map(|(id, center)| (PrincipalId::from_gateway(*id), center.gateway.ed25519));
        let mut clients = principals.chain(gateways);
        clients.find_map(|(id, client_key)| (client_key == key).then_some(id)).ok_or(ClientError::UnknownKey(key))
    }

    pub(crate) fn get_trust(&self) -> &TrustStore {
        &self.0.session.0.trust
    }

    pub(crate) fn get_timeouts(&self) -> Timeouts {
        self.0.session.0.timeouts
    }

    /// Returns the session's connection to a validator, dialing if there is none.
    pub(crate) async fn get_channel(&self, slot: &ValidatorSlot) -> Result<Arc<Channel>, ClientError> {
        let mut pooled = slot.channel.lock().await;
        // A validator that holds two keys answers under its new one only on a connection that asked for it.
        let current_key = self.get_current_key(&slot.address);
        if let Some((_, channel)) = pooled.as_ref().filter(|(key, channel)| *key == current_key && channel.is_usable())
        {
            return Ok(channel.clone());
        }
        *pooled = None;
        let channel = Arc::new(self.dial_validator(slot.address, false).await?);
        Ok(pooled.insert((current_key, channel)).1.clone())
    }

    fn get_current_key(&self, validator: &ValidatorAddress) -> Option<Ed25519PublicKey> {
        let head = self.get_session().get_head();
        Some(head.state.registry.centers.get(&validator.center)?.epochs.last()?.get_keys(validator.number)?.ed25519)
    }

    /// Opens a new connection to a validator of any epoch. A replaced one can still serve what carries a proof.
    /// See [`crate::Connection::awaits_receipts`].
    pub(crate) async fn dial_validator(
        &self,
        validator: ValidatorAddress,
        awaits_receipts: bool,
    ) -> Result<Channel, ClientError> {
        let channel = Channel::open_channel(self, validator, self.get_current_key(&validator), awaits_receipts).await?;
        if self.is_validator_key(validator.center, &channel.key) {
            return Ok(channel);
        }
        // The validators may have been replaced since the session's head. A head verifies from genesis, so it is the
        // one thing that can be taken from an unknown server.
        self.fetch_head(&channel).await?;
        match self.is_validator_key(validator.center, &channel.key) {
            true => Ok(channel),
            false => Err(ClientError::UnknownServer(channel.key)),
        }
    }

    fn is_validator_key(&self, center: NodeId, key: &Ed25519PublicKey) -> bool {
        let head = self.get_session().get_head();
        let mut epochs = head.state.registry.centers.get(&center).into_iter().flat_map(|center| &center.epochs);
        epochs.any(|validators| validators.find_validator(key).is_some())
    }

    /// Takes the validator's root head and witnessed anchors, as far as they are newer than the session's.
    pub(crate) async fn fetch_head(&self, channel: &Channel) -> Result<(), ClientError> {
        let _single_fetch = channel.head_lock.lock().await;
        let get_position = || self.get_session().get_head().head.header.get_position();
        self.fetch_final_head(channel).await?;
        // A head that reaches the validator between two requests replaces the witnessed anchors that it covers.
        loop {
            let position = get_position();
            if !self.fetch_witnessed_anchors(channel).await? {
                return Ok(());
            }
            self.fetch_final_head(channel).await?;
            if get_position() == position {
                return Ok(());
            }
        }
    }

    async fn fetch_final_head(&self, channel: &Channel) -> Result<(), ClientError> {
        let known = self.get_session().get_head();
        let request = Request::GetHead {
            known_position: known.head.header.get_position(),
            known_registry_hash: known.state.registry.get_hash(),
        };
        if let Some(update) = expect_response!(channel, request, Head) {
            self.get_trust().accept_head(update.into_snapshot(&known))?;
        }
        Ok(())
    }

    /// Returns `false` without a request unless a witnessed anchor can exist.
    async fn fetch_witnessed_anchors(&self, channel: &Channel) -> Result<bool, ClientError> {
        let VerifiedRoot { head, witnessed_anchors } = self.get_trust().get_root();
        let committee = &head.state.registry.committee;
        let mut known_sizes = Vec::new();
        for &log in head.state.chain.logs.keys() {
            if head.state.may_have_witnessed_anchor(log) {
                known_sizes.push((log, witnessed_anchors.get_root_final_size(&head, log)));
            }
        }
        if known_sizes.is_empty() {
            return Ok(false);
        }
        for anchor in expect_response!(channel, Request::GetWitnessedAnchors { known_sizes }, WitnessedAnchors) {
            // The validator may have learned of a new committee between the two requests.
            if anchor.proof.head.header.committee_epoch <= committee.epoch {
                self.get_trust().accept_witnessed_anchor(anchor)?;
            }
        }
        Ok(true)
    }

    /// Ensures that the session knows the head or the witnessed anchor that `proof` names, so that no later answer can
    /// fall behind it. It does not verify `proof`.
    pub(crate) async fn fetch_root_of_record(&self, channel: &Channel, proof: &RecordProof) -> Result<(), ClientError> {
        let anchor = &proof.record.checkpoint;
        let is_known = |head: &RootSnapshot| match proof.is_witnessed() {
            true => self.get_session().get_root_final_size(anchor.log) >= anchor.size,
            false => head.head.header.get_position() >= proof.head.header.get_position(),
        };
        self.fetch_head_unless(channel, is_known).await?;
        match is_known(&self.get_session().get_head()) {
            true => Ok(()),
            false => Err(ClientError::from_invalid_answer("the validator withholds the head that its proof names")),
        }
    }

    /// Fetches the validator's head unless `is_known` holds, before or after a concurrent fetch.
    pub(crate) async fn fetch_head_unless(
        &self,
        channel: &Channel,
        is_known: impl Fn(&RootSnapshot) -> bool,
    ) -> Result<(), ClientError> {
        if is_known(&self.get_session().get_head()) {
            return Ok(());
        }
        drop(channel.head_lock.lock().await);
        if is_known(&self.get_session().get_head()) { Ok(()) } else { self.fetch_head(channel).await }
    }
}
