//! `orbital console`: signs for the web console, which therefore never sees a secret key.

mod listener;
mod signer;

use super::client_session::ClientArguments;
use anyhow::{Context, ensure};
use std::net::Ipv4Addr;
use std::time::Duration;
use url::Url;

/// Print a link that signs in to the web console, and sign there with this profile's key.
///
/// This terminal shows each order that the console asks to sign, and signs it only after you confirm it here.
#[derive(clap::Args)]
pub struct Arguments {
    /// The address of `orbital serve`.
    #[arg(default_value = "http://127.0.0.1:8470")]
    url: Url,
    /// How long the link's token is valid, in wall time.
    #[arg(long, default_value = "12h", value_name = "DURATION", value_parser = super::token::parse_lifetime)]
    valid_for: Duration,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(Arguments { mut url, valid_for, client }: Arguments) -> anyhow::Result<()> {
    ensure!(
        matches!(url.scheme(), "http" | "https"),
        "URL is `{url}`, expected one that starts with http:// or https://"
    );
    client.run_session_from_saved_head(async |session| {
        signer::refresh_head(session).await;
        let token = super::token::create_token(session, valid_for)?;
        let socket = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let secret = hex::encode(rand::random::<[u8; 32]>());
        let (router, requests) = listener::create_router(&url.origin().ascii_serialization(), &secret)?;
        url.set_fragment(Some(&format!("token={token}&signer={}-{secret}", socket.local_addr()?.port())));
        println!("Open this link in a browser on this machine, and keep this program running:\n{url}");
        tokio::select! {
            result = axum::serve(socket, router) => result.context("cannot listen for the console"),
            () = signer::answer_requests(session, requests) => Ok(()),
        }
    })
}
