//! `orbital key`: creates a key on the host that will use it.

use orbital_protocol::{SecretKeys, Signer};
use std::path::PathBuf;

/// Create a secret key, or print its public keys.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new secret key file, and its public keys beside it as FILE.pub. Never overwrites a key.
    Generate { file: PathBuf },
    /// Print the public keys of a secret key file as JSON.
    Show { file: PathBuf },
}

pub fn run_command(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let format_public_keys = |keys: &SecretKeys| serde_json::to_string_pretty(&keys.get_node_keys());
    match action {
        Action::Generate { file } => {
            let keys = SecretKeys::generate();
            orbital_config::write_key_file(&file, &keys.get_seed())?;
            let public_path = file.with_added_extension("pub");
            orbital_config::write_text(&public_path, &(format_public_keys(&keys)? + "\n"))?;
            println!("Wrote {}. Only {} should leave this host.", file.display(), public_path.display());
        }
        Action::Show { file } => println!("{}", format_public_keys(&orbital_config::read_secret_keys(&file)?)?),
    }
    Ok(())
}
