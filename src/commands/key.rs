//! `orbital key`: creates a key on the host or the token that will use it.

use anyhow::Context;
use orbital_protocol::{PrincipalSigner, Signer, codec};
use orbital_signer::{KeyFile, PassphraseSource, PrincipalKey};
use std::path::{Path, PathBuf};

/// Create a secret key, set its passphrase, or print its public keys.
///
/// A passphrase or a token's PIN comes from the file that ORBITAL_PASSPHRASE_FILE names, or else from the terminal.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new secret key file, and its public keys beside it as FILE.pub. Never overwrites a key.
    Generate {
        file: PathBuf,
        /// Encrypt the file. Not for a node's key.
        #[arg(long)]
        passphrase: bool,
        /// Let a token generate the key, unless it has one under this URI. FILE then holds the URI. Not for a node's key.
        ///
        /// As in 'pkcs11:token=LABEL;object=LABEL?module-path=/usr/lib/softhsm/libsofthsm2.so'.
        #[arg(long, value_name = "URI", conflicts_with = "passphrase")]
        pkcs11: Option<String>,
    },
    /// Encrypt the key file of a principal or a governor, or change its passphrase.
    SetPassphrase {
        file: PathBuf,
        /// A file whose first line is the new passphrase [default: the terminal].
        #[arg(long, value_name = "FILE")]
        new_passphrase_file: Option<PathBuf>,
    },
    /// Print the public keys of a key file: as JSON, or in OpenSSH's format for a key in ssh-agent or on a token.
    Show { file: PathBuf },
}

pub fn run_command(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let source = PassphraseSource::Environment;
    match action {
        Action::Generate { file, pkcs11: Some(uri), .. } => {
            let (public_path, is_new) = orbital_signer::generate_token_key(&file, &uri, &source)?;
            let origin = if is_new { "has generated the key" } else { "already had the key" };
            println!("The token {origin}. Wrote its URI to {}. Share {}.", file.display(), public_path.display());
        }
        Action::Generate { file, passphrase, pkcs11: None } => {
            let public_path = if passphrase {
                orbital_signer::generate_encrypted_key(&file, &source.read_new_passphrase()?)?
            } else {
                orbital_config::generate_key_files(&file)?
            };
            println!("Wrote {}. Only {} should leave this host.", file.display(), public_path.display());
        }
        Action::SetPassphrase { file, new_passphrase_file } => set_passphrase(&file, new_passphrase_file.as_deref())?,
        Action::Show { file } => match KeyFile::read_file(&file)?.unlock_keys(&file, &source)? {
            Some(keys) => print!("{}", codec::format_json(&keys.get_node_keys())),
            None => print!("{}", orbital_signer::format_openssh_key(&PrincipalKey::open_file(&file)?.get_public_key())),
        },
    }
    Ok(())
}

fn set_passphrase(path: &Path, new_passphrase_path: Option<&Path>) -> anyhow::Result<()> {
    let keys = KeyFile::read_file(path)?.unlock_keys(path, &PassphraseSource::Environment)?;
    let keys =
        keys.with_context(|| format!("{} only names a key, which its agent or token protects", path.display()))?;
    let passphrase = new_passphrase_path
        .map_or_else(PassphraseSource::prompt_new_passphrase, orbital_signer::read_passphrase_file)?;
    orbital_signer::set_passphrase(path, &keys, &passphrase)?;
    println!("Encrypted {}. Earlier copies of the file are unchanged, so destroy them.", path.display());
    Ok(())
}
