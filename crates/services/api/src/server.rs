//! Binds the listener and runs the server.

use crate::{
    connections::serve_connections, forecasts::ForecastCache, freshness::HeadTracker, overview, routes,
    state::ServerState,
};
use axum_server::tls_rustls::RustlsConfig;
use orbital_client::{Client, ClientError};
use orbital_config::{ClientProfile, ConfigError};
use orbital_net::PrincipalQuota;
use std::{collections::BTreeSet, io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};
use tokio::sync::{Semaphore, watch};

// One principal gets at most half of each.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 1024;
const MAX_CONCURRENT_HISTORY_COUNT: usize = 8;
const MAX_SUBSCRIPTION_COUNT: usize = 128;

/// In mission time. The console and the command line show forecasts to the minute.
const MAX_FORECAST_AGE: Duration = Duration::from_secs(60);
/// In wall time. It applies instead on a clock that runs more than 30 times faster.
const MIN_FORECAST_INTERVAL: Duration = Duration::from_secs(2);

/// PEM files.
#[derive(Clone)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    async fn load_config(&self) -> Result<RustlsConfig, ServerError> {
        RustlsConfig::from_pem_file(&self.certificate, &self.key).await.map_err(ServerError::Tls)
    }
}

pub struct ServerOptions {
    /// The server's own key, addresses and data directory. Submissions need a key with the relay role.
    pub profile: ClientProfile,
    pub listen: SocketAddr,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
}

impl ServerOptions {
    /// Fails if [`Server::bind`] could not load a file. A server with the same files may be running.
    pub async fn check_files(&self) -> Result<(), ServerError> {
        if let Some(files) = &self.tls {
            files.load_config().await?;
        }
        self.profile.read_clock()?;
        Client::from_profile(&self.profile)?;
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("listen address {0} is not a loopback address, so it needs a TLS certificate and key")]
    TlsRequired(SocketAddr),
    #[error("cannot load the TLS certificate and key: {0}")]
    Tls(io::Error),
    #[error("cannot use the OIDC issuer: {0}")]
    Oidc(String),
    #[error("cannot serve on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Config(#[from] ConfigError),
}

pub struct Server {
    state: Arc<ServerState>,
    listener: tokio::net::TcpListener,
    address: SocketAddr,
    tls: Option<RustlsConfig>,
}

impl Server {
    /// Must be called inside a multi-threaded tokio runtime.
    pub async fn bind(ServerOptions { profile, listen, tls }: ServerOptions) -> Result<Self, ServerError> {
        let tls = match tls {
            Some(files) => Some(files.load_config().await?),
            None if listen.ip().is_loopback() => None,
            None => return Err(ServerError::TlsRequired(listen)),
        };
        let bind_listener = async {
            let listener = tokio::net::TcpListener::bind(listen).await?;
            Ok((listener.local_addr()?, listener))
        };
        let (address, listener) =
            bind_listener.await.map_err(|cause| ServerError::Listen { address: listen, cause })?;
        let clock = profile.read_clock()?;
        let centers =
            Vec::from_iter(profile.validators.iter().map(|validator| validator.center).collect::<BTreeSet<_>>());
        let client = Client::from_profile(&profile)?;
        let heads = HeadTracker::new(client.clone(), &centers, profile.data_directory.clone());
        let max_forecast_age = clock.convert_to_wall_duration(MAX_FORECAST_AGE).max(MIN_FORECAST_INTERVAL);
        let (commands, archived_commands) =
            crate::command_archive::open_follower(&client, &profile.data_directory).await;
        let state = ServerState {
            access: Default::default(),
            commands,
            archived_commands,
            utc: orbital_config::UtcScale::from_genesis(client.get_session().get_genesis()),
            dictionaries: Default::default(),
            client,
            clock,
            forecasts: ForecastCache::new(max_forecast_age),
            opportunity_path: Default::default(),
            expediting_gains: ForecastCache::new(max_forecast_age),
            expediting_permits: Semaphore::new(1),
            home_center: profile.center,
            heads,
            consensus: Default::default(),
            centers,
            node_names: Default::default(),
            index_directory: profile.data_directory.join("search"),
            search_retention: Default::default(),
            indexers: Default::default(),
            fleet_report: watch::Sender::new(None),
            plan: Default::default(),
            command_alerts: Default::default(),
            history_quota: PrincipalQuota::new(MAX_CONCURRENT_HISTORY_COUNT),
            passed_checks: Default::default(),
            request_quota: PrincipalQuota::new(MAX_CONCURRENT_REQUEST_COUNT),
            subscription_quota: PrincipalQuota::new(MAX_SUBSCRIPTION_COUNT),
        };
        Ok(Self { state: Arc::new(state), listener, address, tls })
    }

    /// Makes the server tell what the passes in the file at `path` would gain for a waiting command. It reads the file
    /// for each answer, so the file may be replaced. Only the first call has an effect, even if the file is unreadable now.
    pub fn offer_expediting(&self, path: PathBuf) -> Result<(), ServerError> {
        routes::expediting::read_opportunities(self.state.utc, self.state.opportunity_path.get_or_init(|| path))?;
        Ok(())
    }

    /// Lets `names` stand for the numbers of nodes. Only a first call, before [`Self::serve_requests`], has an effect.
    pub fn set_node_names(&self, names: orbital_contact_plan::NodeNames) {
        self.state.node_names.get_or_init(|| names);
    }

    /// Replaces the default retention. Only a first call, before [`Self::serve_requests`], has an effect.
    pub fn set_search_retention(&self, retention: crate::SearchRetention) {
        self.state.search_retention.get_or_init(|| retention);
    }

    /// Replaces the default, which takes only the tokens of principals. Only a first call has an effect.
    pub fn set_access_options(&self, options: crate::AccessOptions) -> Result<(), ServerError> {
        let policy = routes::credentials::AccessPolicy::new(options).map_err(ServerError::Oidc)?;
        self.state.access.get_or_init(|| policy);
        Ok(())
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Serves until the runtime stops.
    pub async fn serve_requests(self) -> Result<(), ServerError> {
        let state = Arc::clone(&self.state);
        tokio::spawn(async move { state.heads.follow_heads().await });
        tokio::spawn(overview::refresh_overview(Arc::clone(&self.state)));
        tokio::spawn(crate::command_alerts::refresh_command_alerts(Arc::clone(&self.state)));
        tokio::spawn(crate::command_archive::archive_ended_commands(Arc::clone(&self.state)));
        let tls = self.tls.map(|tls| tls.get_inner().into());
        match serve_connections(self.listener, tls, routes::create_router(self.state), Default::default()).await {}
    }
}
