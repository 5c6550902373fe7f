//! `orbital serve`: the HTTP API and the web console.

use orbital_api::{AccessOptions, OidcOptions, SearchRetention, Server, ServerOptions, TlsFiles};
use orbital_config::{CONFIG_POLL_INTERVAL, ClientProfile, ConfigWatcher};
use std::{io::Write, net::SocketAddr, path::PathBuf, time::Duration};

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
    /// How many of each center's newest entries the search index keeps in the data directory, at 13 bytes each
    /// [default: 8 billion, and without --search-archive the older ones while a quarter of the disk is free].
    #[arg(long, value_name = "COUNT")]
    search_entry_count: Option<u64>,
    /// An existing directory for the search index of older entries. Without it, a search does not find those that are not kept.
    #[arg(long, value_name = "DIRECTORY")]
    search_archive: Option<PathBuf>,
    #[command(flatten)]
    access: AccessArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Access")]
struct AccessArguments {
    /// Refuse a token while its expiry is further ahead than this.
    #[arg(long, default_value = "90d", value_name = "DURATION", value_parser = super::token::parse_lifetime)]
    max_token_lifetime: Duration,
    /// Let the ID tokens of this OpenID Connect provider read.
    #[arg(long, value_name = "URL", requires_all = ["oidc_client_id", "oidc_allow"])]
    oidc_issuer: Option<String>,
    /// The client that the provider has registered, with the console's address as its redirect URI.
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    oidc_client_id: Option<String>,
    /// A file with that client's secret, unless it is a public client.
    #[arg(long, value_name = "FILE", requires = "oidc_issuer")]
    oidc_client_secret_file: Option<PathBuf>,
    /// Admit tokens with this claim, as in groups=flight. May be repeated, and one match suffices.
    #[arg(long, value_name = "CLAIM=VALUE", requires = "oidc_issuer", value_parser = parse_claim)]
    oidc_allow: Vec<(String, String)>,
}

impl AccessArguments {
    fn read_options(self) -> anyhow::Result<AccessOptions> {
        let client_secret = self.oidc_client_secret_file.as_deref().map(orbital_config::read_token_file).transpose()?;
        let create_options =
            |(issuer, client_id)| OidcOptions { issuer, client_id, client_secret, allowed_claims: self.oidc_allow };
        let oidc = self.oidc_issuer.zip(self.oidc_client_id).map(create_options);
        Ok(AccessOptions { max_token_lifetime: self.max_token_lifetime, oidc })
    }
}

fn parse_claim(text: &str) -> Result<(String, String), &'static str> {
    let parts = text.split_once('=').filter(|(name, value)| !name.is_empty() && !value.is_empty());
    parts.map(|(name, value)| (name.into(), value.into())).ok_or("expected CLAIM=VALUE, as in groups=flight")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { profile, cluster, mut listen, tls_certificate, tls_key, opportunities, .. } = arguments;
    let retention =
        SearchRetention { entry_count: arguments.search_entry_count, archive_directory: arguments.search_archive };
    if let Some(directory) = &retention.archive_directory {
        anyhow::ensure!(directory.is_dir(), "--search-archive {} is not a directory", directory.display());
    }
    let access = arguments.access.read_options()?;
    let names = super::names::get_node_names().map_err(anyhow::Error::msg)?;
    orbital_config::initialize_logging();
    let tls = tls_certificate.zip(tls_key).map(|(certificate, key)| TlsFiles { certificate, key });
    let profile_path = match profile {
        Some(path) => path,
        None => super::client_session::find_cluster_profile(&cluster, "relay")?,
    };
    let mut watcher = ConfigWatcher::<ClientProfile>::open(&profile_path)?;
    let mut is_first_start = true;
    // A session's addresses are fixed, so new ones need a new server. Dropping the runtime ends every task of the old one.
    loop {
        let options = ServerOptions { profile: watcher.get_config().clone(), listen, tls: tls.clone() };
        tokio::runtime::Runtime::new()?.block_on(async {
            let server = Server::bind(options).await?;
            server.set_access_options(access.clone())?;
            server.set_search_retention(retention.clone());
            server.set_node_names(names.clone());
            if let Some(path) = &opportunities {
                match server.offer_expediting(path.clone()) {
                    Err(error) if !is_first_start => eprintln!("warning: cannot read the opportunities yet: {error}"),
                    result => result?,
                }
            }
            is_first_start = false;
            listen = server.get_address();
            orbital_config::notify_ready();
            // The reader of the first line may have closed the pipe.
            let _closed = writeln!(std::io::stdout(), "Serving on {}", server.get_url());
            tokio::select! {
                result = server.serve_requests() => result,
                () = wait_for_reload(&mut watcher, listen, tls.as_ref()) => Ok(()),
            }
        })?;
    }
}

/// Completes once the addresses have changed, and a new server can read its files.
async fn wait_for_reload(watcher: &mut ConfigWatcher<ClientProfile>, listen: SocketAddr, tls: Option<&TlsFiles>) {
    wait_for_new_addresses(watcher).await;
    for failure_count in 1_u64.. {
        let options = ServerOptions { profile: watcher.get_config().clone(), listen, tls: tls.cloned() };
        let Err(error) = options.check_files().await else { return };
        if failure_count.is_power_of_two() {
            eprintln!("warning: keeping the previous addresses until the file is readable: {error}");
        }
        tokio::time::sleep(CONFIG_POLL_INTERVAL).await;
        watcher.poll_change();
    }
}

pub(super) async fn wait_for_new_addresses(watcher: &mut ConfigWatcher<ClientProfile>) {
    let ClientProfile { validators, gateways, .. } = watcher.get_config().clone();
    while watcher.poll_change().is_none_or(|profile| profile.validators == validators && profile.gateways == gateways) {
        tokio::time::sleep(CONFIG_POLL_INTERVAL).await;
    }
}
