//! The state that all clients of one process share.

use crate::channel::Channel;
use crate::latency::CenterLatencies;
use crate::mirror::Outages;
use crate::trust::TrustStore;
use crate::{ClientError, Clock};
use orbital_protocol::Ed25519PublicKey;
use orbital_protocol::{
    CryptoContext, ForkEvidence, Genesis, LogId, NodeId, RootSnapshot, RootVerifier, SignatureScheme, StandardScheme,
    ValidatorId,
};
use orbital_protocol::{gateway::GatewayAddress, ledger::ValidatorAddress};
use parking_lot::Mutex;
use rand::distr::{Distribution, StandardUniform};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub type MissionTimeSource = Arc<dyn Fn() -> orbital_protocol::MissionTime + Send + Sync>;

#[derive(Clone)]
pub struct SessionOptions {
    /// The validators of every center that the process may dial.
    pub validators: Vec<ValidatorAddress>,
    pub gateways: Vec<GatewayAddress>,
    pub scheme: Arc<dyn SignatureScheme>,
    pub timeouts: Timeouts,
    /// Tells whether it is too late for an approval. Without it, the center's gateway and newest entry do.
    pub mission_clock: Option<MissionTimeSource>,
}

impl SessionOptions {
    pub fn new(validators: Vec<ValidatorAddress>, gateways: Vec<GatewayAddress>) -> Self {
        Self {
            validators,
            gateways,
            scheme: Arc::new(StandardScheme::default()),
            timeouts: Timeouts::default(),
            mission_clock: None,
        }
    }
}

/// All in wall time. They affect latency and load only, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// After this time without an answer, a read or dial also goes to the next validator, and a submitter checks
    /// whether its validator still responds. A submitter extends it to match the latency that it observes.
    pub failover: Duration,
    /// A read fails after this time.
    pub request: Duration,
    /// The interval between background refreshes of the root head and comparisons of certificates.
    pub monitor_interval: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            failover: Duration::from_millis(50),
            request: Duration::from_secs(10),
            monitor_interval: Duration::from_secs(1),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SessionStatistics {
    /// Answers that failed verification, by center and validator number, and the reason for the last of them.
    pub invalid_answers: BTreeMap<(NodeId, ValidatorId), (u64, String)>,
    /// How often a submitter left a validator.
    pub failover_count: u64,
    /// How many submissions validators refused as overloaded. Each was sent again.
    pub overload_count: u64,
}

/// Genesis, the newest root head, verified certificates and the connections for reads. Clones share them.
#[derive(Clone)]
pub struct Session(pub(crate) Arc<SessionState>);

pub(crate) struct SessionState {
    pub trust: TrustStore,
    pub timeouts: Timeouts,
    pub validators: BTreeMap<NodeId, Vec<ValidatorSlot>>,
    /// Per center, held by the task that polls for a newer head on behalf of all waiters.
    pub head_pollers: BTreeMap<NodeId, futures::lock::Mutex<()>>,
    pub gateways: Vec<GatewayAddress>,
    pub latencies: BTreeMap<NodeId, Mutex<CenterLatencies>>,
    pub outages: Outages,
    pub statistics: Mutex<SessionStatistics>,
    pub next_monitor_time: Mutex<Duration>,
    pub clock: Clock,
    pub mission_clock: Option<MissionTimeSource>,
    pub random: Mutex<ChaCha20Rng>,
}

pub(crate) struct ValidatorSlot {
    pub address: ValidatorAddress,
    /// Any principal may read, so all clients of the session share one connection per validator.
    /// It is stored with the key that was asked for when it was dialed.
    pub channel: futures::lock::Mutex<Option<(Option<Ed25519PublicKey>, Arc<Channel>)>>,
}

impl Session {
    /// `genesis` is the trust root. No answer from a server ever replaces it. `seed` must differ between sessions,
    /// since nonces derive from it.
    pub fn new(genesis: &Genesis, options: SessionOptions, clock: Clock, seed: [u8; 32]) -> Self {
        let mut validators = BTreeMap::<_, Vec<_>>::new();
        for address in options.validators {
            validators.entry(address.center).or_default().push(ValidatorSlot { address, channel: Default::default() });
        }
        let latency_margin = options.timeouts.failover / 25;
        Self(Arc::new(SessionState {
            trust: TrustStore::new(genesis, options.scheme),
            timeouts: options.timeouts,
            latencies: validators
                .iter()
                .map(|(center, slots)| (*center, CenterLatencies::new(slots.len(), latency_margin).into()))
                .collect(),
            head_pollers: validators.keys().map(|center| (*center, Default::default())).collect(),
            validators,
            gateways: options.gateways,
            outages: Outages::default(),
            statistics: Mutex::default(),
            next_monitor_time: Mutex::default(),
            clock,
            mission_clock: options.mission_clock,
            random: Mutex::new(ChaCha20Rng::from_seed(seed)),
        }))
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.0.trust.genesis
    }

    pub fn get_context(&self) -> &CryptoContext {
        self.0.trust.get_context()
    }

    /// Returns the newest root head that the session has verified.
    pub fn get_head(&self) -> Arc<RootSnapshot> {
        self.0.trust.get_head()
    }

    /// Returns the verifier that knows each committee up to the newest head.
    pub fn get_verifier(&self) -> &RootVerifier {
        &self.0.trust.verifier
    }

    /// Verifies a head that was obtained by other means, and keeps it if it is newer.
    pub fn accept_head(&self, snapshot: RootSnapshot) -> Result<(), ClientError> {
        self.0.trust.accept_head(snapshot)
    }

    /// Returns the newest log of `center` in the newest head.
    pub fn get_current_log(&self, center: NodeId) -> Result<LogId, ClientError> {
        self.get_head().state.registry.get_current_log(center).ok_or(ClientError::UnknownCenter(center))
    }

    /// Returns the evidence of a fork in `log`, if the session has found or received any.
    pub fn get_evidence(&self, log: LogId) -> Option<Arc<ForkEvidence>> {
        self.0.trust.get_evidence(log)
    }

    /// Returns whether `log` is active and has a known fork. A read then sees only one branch.
    pub fn is_contested(&self, log: LogId) -> bool {
        self.get_evidence(log).is_some() && self.get_head().state.get_active_validators(log).is_some()
    }

    /// Returns whether `log` is active and has no known fork.
    pub fn is_log_open(&self, log: LogId) -> bool {
        self.get_evidence(log).is_none() && self.get_head().state.get_active_validators(log).is_some()
    }

    /// Returns why `log`, which is not open, takes no entries.
    pub fn explain_closed_log(&self, log: LogId) -> ClientError {
        let head = self.get_head();
        let is_undecided = head.state.chain.logs.get(&log).is_some_and(|state| state.is_tail_undecided());
        match self.has_forked(log) || is_undecided {
            true => ClientError::Forked(log),
            false => ClientError::LogClosed { log, is_retired: head.state.registry.is_center_retired(log.center) },
        }
    }

    pub fn get_timeouts(&self) -> Timeouts {
        self.0.timeouts
    }

    pub fn get_statistics(&self) -> SessionStatistics {
        self.0.statistics.lock().clone()
    }

    pub(crate) fn draw_random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.0.random.lock().random()
    }

    /// Returns whether the receipts of the validator with `index` in the addresses of `center` have been slow.
    pub(crate) fn is_slow(&self, center: NodeId, index: usize) -> bool {
        self.0.latencies[&center].lock().is_slow(index, (self.0.clock)())
    }

    pub(crate) fn get_slots(&self, center: NodeId) -> Result<&[ValidatorSlot], ClientError> {
        self.0.validators.get(&center).map(Vec::as_slice).ok_or(ClientError::UnknownCenter(center))
    }

    pub(crate) fn record_failure(&self, validator: &ValidatorAddress, error: &ClientError) {
        let ValidatorAddress { center, number, .. } = *validator;
        tracing::debug!(%center, %number, %error, "no usable answer");
        if let ClientError::InvalidAnswer(reason) = error {
            let mut statistics = self.0.statistics.lock();
            let (answer_count, last_reason) = statistics.invalid_answers.entry((center, number)).or_default();
            *answer_count += 1;
            last_reason.clone_from(reason);
        }
    }
}
