//! `orbital host`: the keys and the configuration of one host of a deployment.

use super::input::parse_hash;
use anyhow::{Context, ensure};
use orbital_cluster::{Cluster, Host, InstallOptions, Installation, ProcessId};
use orbital_protocol::Hash;
use std::path::PathBuf;

/// Generate this host's keys, and install a fleet's configuration around them.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The host's directory. Run the command as its owner.
    #[arg(long, global = true, default_value = "/var/lib/orbital")]
    directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate a key in place for each node or principal that has none, and write their public keys.
    GenerateKeys {
        /// As in validator-1001-3, gateway-1001, satellite-7, or a principal's name.
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Copy the files of every node and principal whose key is here. It can be repeated.
    Install {
        /// A copy of the directory of `orbital cluster init --public-keys`.
        fleet: PathBuf,
        /// The fingerprint that `cluster init` has printed, from a channel that you trust.
        #[arg(long, value_name = "HEX", env = "ORBITAL_FINGERPRINT", value_parser = parse_hash)]
        fingerprint: Hash,
        /// Also install this instance of the planner service, whose principal's key must be here. Repeatable.
        #[arg(long, value_name = "NUMBER")]
        planner: Vec<u8>,
        /// Replace the files that differ from the fleet's, and keep each as NAME.old.
        #[arg(long)]
        replace: bool,
        /// Accept keys that the genesis does not list, because governance registers them.
        #[arg(long)]
        allow_unlisted_keys: bool,
    },
}

pub fn run_command(Arguments { command, directory }: Arguments) -> anyhow::Result<()> {
    let host = Host::open_directory(&directory)?;
    let (fleet, options) = match command {
        Command::GenerateKeys { names } => {
            let paths = host.generate_keys(&names)?;
            println!(
                "Send these public keys, and no other file, to whoever runs `orbital cluster init --public-keys`:"
            );
            paths.iter().for_each(|path| println!("  {}", path.display()));
            return Ok(());
        }
        Command::Install { fleet, fingerprint, planner, replace, allow_unlisted_keys } => (
            Cluster::open_directory(&fleet)
                .with_context(|| format!("{} is not a fleet's directory", fleet.display()))?,
            InstallOptions {
                fingerprint,
                planner_instances: planner,
                replaces_files: replace,
                allows_unlisted_keys: allow_unlisted_keys,
            },
        ),
    };
    let Installation { processes, principals, kept_paths } = host.install_fleet(&fleet, &options)?;
    for name in principals {
        println!("Profile of {name}: {}", directory.join("clients").join(&name).join("profile.toml").display());
    }
    for id in processes {
        if let ProcessId::Satellite(_) = id {
            println!("Before the first start of {id}, name its flight software and install its counter.");
        }
        println!("Start {id} with: systemctl enable --now orbital-{}", id.to_string().replacen('-', "@", 1));
    }
    let kept_paths = Vec::from_iter(kept_paths.iter().map(|path| path.display().to_string()));
    ensure!(
        kept_paths.is_empty(),
        "these files differ from the fleet's, and stay unless you pass --replace: {}",
        kept_paths.join(", ")
    );
    Ok(())
}
