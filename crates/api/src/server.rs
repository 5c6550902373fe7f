//! Binds the listener and runs the server.

use crate::{overview, routes, state::ServerState};
use axum_server::tls_rustls::RustlsConfig;
use orbital_client::{Client, ClientError};
use orbital_config::{ClientProfile, ConfigError};
use std::{collections::BTreeSet, io, net::SocketAddr, path::PathBuf, sync::Arc};
use tokio::sync::{Semaphore, watch};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 512;
const MAX_SUBSCRIPTION_COUNT: usize = 64;

/// PEM files.
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub struct ServerOptions {
    /// The server's own key, addresses and data directory. Submissions need a key with the relay role.
    pub profile: ClientProfile,
    pub listen: SocketAddr,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("listen address {0} is not a loopback address, so it needs a TLS certificate and key")]
    TlsRequired(SocketAddr),
    #[error("cannot load the TLS certificate and key: {0}")]
    Tls(io::Error),
    #[error("cannot serve on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Config(#[from] ConfigError),
}

pub struct Server {
    state: Arc<ServerState>,
    listener: std::net::TcpListener,
    address: SocketAddr,
    tls: Option<RustlsConfig>,
}

impl Server {
    /// Must be called inside a multi-threaded tokio runtime.
    pub async fn bind(ServerOptions { profile, listen, tls }: ServerOptions) -> Result<Self, ServerError> {
        let tls = match tls {
            Some(files) => {
                Some(RustlsConfig::from_pem_file(files.certificate, files.key).await.map_err(ServerError::Tls)?)
            }
            None if listen.ip().is_loopback() => None,
            None => return Err(ServerError::TlsRequired(listen)),
        };
        let bind_listener = async {
            let listener = tokio::net::TcpListener::bind(listen).await?;
            Ok((listener.local_addr()?, listener.into_std()?))
        };
        let (address, listener) =
            bind_listener.await.map_err(|cause| ServerError::Listen { address: listen, cause })?;
        let state = ServerState {
            client: Client::from_profile(&profile)?,
            clock: profile.read_clock()?,
            home_center: profile.center,
            centers: Vec::from_iter(
                profile.validators.iter().map(|validator| validator.center).collect::<BTreeSet<_>>(),
            ),
            index_directory: profile.data_directory.join("search"),
            indexers: Default::default(),
            overview: watch::Sender::new(None),
            plan: Default::default(),
            finished_commands: Default::default(),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT),
            subscription_permits: Arc::new(Semaphore::new(MAX_SUBSCRIPTION_COUNT)),
        };
        Ok(Self { state: Arc::new(state), listener, address, tls })
    }

    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Serves until the runtime stops.
    pub async fn serve_requests(self) -> Result<(), ServerError> {
        tokio::spawn(overview::refresh_overview(Arc::clone(&self.state)));
        let service = routes::create_router(self.state).into_make_service();
        let serve = async {
            match self.tls {
                Some(tls) => axum_server::from_tcp_rustls(self.listener, tls)?.serve(service).await,
                None => axum_server::from_tcp(self.listener)?.serve(service).await,
            }
        };
        serve.await.map_err(|cause| ServerError::Listen { address: self.address, cause })
    }
}
