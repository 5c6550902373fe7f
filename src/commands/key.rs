//! `orbital key`: creates a key on the host that will use it.

use orbital_protocol::{Signer, codec};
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
    match action {
        Action::Generate { file } => {
            let public_path = orbital_config::generate_key_files(&file)?;
            println!("Wrote {}. Only {} should leave this host.", file.display(), public_path.display());
        }
        Action::Show { file } => {
            print!("{}", codec::format_json(&orbital_config::read_secret_keys(&file)?.get_node_keys()))
        }
    }
    Ok(())
}
