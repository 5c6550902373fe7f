//! `orbital token`: a bearer token for the HTTP API.

use super::client_session::{ClientArguments, ClientSession};
use orbital_protocol::{AccessToken, MAX_TOKEN_LIFETIME};
use std::time::Duration;

/// Print a token with which this principal reads through the HTTP API or signs in to the console.
#[derive(clap::Args)]
pub struct Arguments {
    /// How long the token is valid, in wall time: at most 90d.
    #[arg(long, default_value = "12h", value_name = "DURATION", value_parser = parse_lifetime)]
    valid_for: Duration,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let token = create_token(session, arguments.valid_for)?;
        session.print_result(&serde_json::json!({"token": token.to_string()}), token)
    })
}

pub fn create_token(session: &ClientSession, lifetime: Duration) -> anyhow::Result<AccessToken> {
    let client = &session.client;
    let expiry_unix_s = orbital_config::get_unix_time().saturating_add(lifetime).as_secs();
    Ok(AccessToken::create(
        client.get_session().get_context(),
        client.get_signer(),
        client.get_principal()?,
        expiry_unix_s,
    )?)
}

pub fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = orbital_contact_plan::parse_duration(text)?;
    let max_day_count = MAX_TOKEN_LIFETIME.as_secs() / 86_400;
    if lifetime <= MAX_TOKEN_LIFETIME {
        Ok(lifetime)
    } else {
        Err(format!("a token lives for at most {max_day_count}d"))
    }
}
