//! `orbital serve`: the HTTP API and the web console.

use orbital_api::{Server, ServerOptions, TlsFiles};
use orbital_config::{ClientProfile, ConfigFile};
use std::{net::SocketAddr, path::PathBuf};

/// Serve the HTTP API, the metrics and the web console.
#[derive(clap::Args)]
pub struct Arguments {
    /// The server's own client profile. Its key needs the relay role [default: that of `relay` in --cluster].
    #[arg(long)]
    profile: Option<PathBuf>,
    /// The directory of a local cluster.
    #[arg(long, env = "ORBITAL_CLUSTER", default_value = "cluster")]
    cluster: PathBuf,
    /// Any address other than loopback needs TLS.
    #[arg(long, default_value = "127.0.0.1:8470")]
    listen: SocketAddr,
    /// A PEM certificate chain.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The passes that can be booked. The console then shows what they would gain for a waiting command.
    #[arg(long, value_name = "FILE")]
    opportunities: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { profile, cluster, listen, tls_certificate, tls_key, opportunities } = arguments;
    orbital_config::initialize_logging();
    let tls = tls_certificate.zip(tls_key).map(|(certificate, key)| TlsFiles { certificate, key });
    let profile = match profile {
        Some(path) => ClientProfile::read_file(&path)?,
        None => super::client_session::read_cluster_profile(&cluster, "relay")?,
    };
    let options = ServerOptions { profile, listen, tls };
    tokio::runtime::Runtime::new()?.block_on(async {
        let server = Server::bind(options).await?;
        if let Some(path) = opportunities {
            server.offer_expediting(path)?;
        }
        println!("Serving on {}", server.get_url());
        Ok(server.serve_requests().await?)
    })
}
