//! The handles of `orbital-client-proto`, with the constructors that need files or a runtime.

use crate::durable::SequenceLocks;
use crate::{ClientError, SessionOptions, SubmitLimits, Timeouts};
use derive_more::Deref;
use orbital_client_proto as proto;
use orbital_config::ClientProfile;
use orbital_protocol::{Genesis, NodeId};
use orbital_signer::PrincipalKey;
use std::sync::Arc;
use tokio::time::Instant;

/// Genesis, the newest root head, verified certificates and the connections for reads. Clones share them.
#[derive(Clone, Deref)]
pub struct Session(#[deref] proto::Session, Instant);

/// Reads, submits and issues commands with one key. Cloning is cheap.
#[derive(Clone, Deref)]
pub struct Client(#[deref] proto::Client, Session, SequenceLocks);

/// One key's ordered pipeline to one center: see [`proto::Submitter`].
#[derive(Deref)]
pub struct Submitter(#[deref] proto::Submitter, Client);

impl Session {
    /// `genesis` is the trust root. No answer from a server ever replaces it.
    pub fn new(genesis: &Genesis, options: SessionOptions) -> Self {
        let origin = Instant::now();
        Self(proto::Session::new(genesis, options, Arc::new(move || origin.elapsed()), rand::random()), origin)
    }

    /// Must be called inside a tokio runtime, which must outlive the client. Connections are opened on first use.
    pub fn create_client(&self, key: impl Into<PrincipalKey>) -> Client {
        let key = key.into();
        let endpoint = key.create_endpoint(self.get_context().genesis_hash);
        let (client, machine) = proto::Client::new(self.0.clone(), Arc::new(key));
        tokio::spawn(crate::driver::run_machine(machine, endpoint, self.1));
        Client(client, self.clone(), SequenceLocks::default())
    }
}

impl Client {
    /// Creates a session of its own, with the profile's genesis, key and saved state. Must be called inside a tokio
    /// runtime.
    pub fn from_profile(profile: &ClientProfile) -> Result<Self, ClientError> {
        Self::from_profile_with_timeouts(profile, Timeouts::default())
    }

    pub fn from_profile_with_timeouts(profile: &ClientProfile, timeouts: Timeouts) -> Result<Self, ClientError> {
        let convert_error = |error| ClientError::Config(Arc::new(error));
        // Only an approval needs the clock, and it can do without.
        let mission_clock = profile.read_clock().ok().map(|clock| Arc::new(move || clock.get_time()) as _);
        let options = SessionOptions {
            timeouts,
            mission_clock,
            ..SessionOptions::new(profile.validators.clone(), profile.gateways.clone())
        };
        let verified_hash = crate::state_file::read_genesis_hash(&profile.data_directory);
        let genesis = orbital_config::read_known_genesis(&profile.genesis, verified_hash).map_err(convert_error)?;
        let session = Session::new(&genesis, options);
        session.load_state(&profile.data_directory)?;
        Ok(session.create_client(PrincipalKey::open_file(&profile.key).map_err(convert_error)?))
    }

    pub fn get_session(&self) -> &Session {
        &self.1
    }

    pub(crate) fn get_sequence_locks(&self) -> &SequenceLocks {
        &self.2
    }

    /// Starts connecting in the background. Submissions may be made at once.
    pub fn open_submitter(&self, center: NodeId) -> Submitter {
        self.open_submitter_with_limits(center, SubmitLimits::default())
    }

    pub fn open_submitter_with_limits(&self, center: NodeId, limits: SubmitLimits) -> Submitter {
        Submitter(self.0.open_submitter_with_limits(center, limits), self.clone())
    }

    /// See [`proto::Client::open_tagged_submitter`].
    pub(crate) fn open_tagged_submitter(&self, center: NodeId) -> Submitter {
        Submitter(self.0.open_tagged_submitter(center), self.clone())
    }
}

impl Submitter {
    pub fn get_client(&self) -> &Client {
        &self.1
    }
}
