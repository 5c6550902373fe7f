//! `orbital timestamp`: RFC 3161 timestamps of root heads, and their connection to proofs.

mod authority;
mod store;

pub use authority::read_authorities;

use super::client_session::{ClientArguments, ClientSession};
use super::input::parse_timeout;
use anyhow::{Context, ensure};
use authority::Authority;
use orbital_evidence::{DatedEntry, StampedHead, TimestampFile, VerifyOptions, get_timestamp_path, verify_path};
use orbital_protocol::{Checkpoint, RecordProof};
use std::path::{Path, PathBuf};
use std::time::Duration;
use store::HeadStore;

/// How soon `--follow` tries again after a failure, unless its interval is shorter.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Have an outside authority state when the ledger's entries existed.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    timestamps: TimestampArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Get a timestamp of the newest root head, unless it has one.
    Head {
        /// Continue with each new head, also through outages.
        #[arg(long)]
        follow: bool,
        /// The least wall time between two timestamps.
        #[arg(long, default_value = "5min", value_parser = parse_timeout, requires = "follow")]
        interval: Duration,
    },
    /// Write the earliest timestamps of a proof's entries to PROOF.timestamps, for `orbital verify --authority-ca`.
    Proof { proof: PathBuf },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Timestamps")]
pub struct TimestampArguments {
    /// The URL of an RFC 3161 authority. It learns only hashes.
    #[arg(long, global = true, value_name = "URL", env = "ORBITAL_AUTHORITY")]
    authority: Option<reqwest::Url>,
    /// The CA certificates of that authority.
    #[arg(long, global = true, value_name = "FILE", env = "ORBITAL_AUTHORITY_CA")]
    authority_ca: Option<PathBuf>,
    /// The timestamps of root heads. A lost one cannot be replaced [default: timestamps in the profile's data directory].
    #[arg(long, global = true, value_name = "DIRECTORY", env = "ORBITAL_TIMESTAMP_DIRECTORY")]
    timestamp_directory: Option<PathBuf>,
}

pub struct Timestamper<'a> {
    session: &'a ClientSession,
    authority: Option<Authority>,
    store: HeadStore,
}

/// The timestamps of a proof.
pub struct ProofTimestamps {
    pub file: TimestampFile,
    pub unstamped_count: usize,
    /// Why the authority has not stamped the newest entries.
    pub authority_error: Option<anyhow::Error>,
}

impl<'a> Timestamper<'a> {
    pub fn new(session: &'a ClientSession, arguments: &TimestampArguments) -> anyhow::Result<Self> {
        let create_authority = |url| {
            let ca_path = arguments.authority_ca.as_deref().context("--authority needs --authority-ca")?;
            Authority::new(url, ca_path, session.get_timeout())
        };
        let directory = arguments.timestamp_directory.clone();
        let store = HeadStore::new(directory.unwrap_or_else(|| session.profile.data_directory.join("timestamps")));
        Ok(Self { session, authority: arguments.authority.clone().map(create_authority).transpose()?, store })
    }

    fn get_authority(&self) -> anyhow::Result<&Authority> {
        self.authority.as_ref().context("no timestamp authority is configured; pass --authority and --authority-ca")
    }

    /// Returns the timestamp of the session's head, and whether it is new.
    async fn stamp_head(&self) -> anyhow::Result<(StampedHead, bool)> {
        let head = self.session.client.get_session().get_head();
        let header = &head.head.header;
        if let Some(stamped) = self.store.find_head(header)? {
            return Ok((stamped, false));
        }
        let token = self.get_authority()?.request_token(header.compute_id().hash).await?;
        let records = head.state.chain.logs.keys().filter_map(|log| head.prove_record(*log));
        let stamped = StampedHead::new(header.clone(), token, records);
        self.store.add_head(&stamped)?;
        Ok((stamped, true))
    }

    /// Returns a new timestamp of the largest anchor that holds `entry`, if there is one.
    async fn stamp_newest_anchor(&self, entry: &DatedEntry) -> anyhow::Result<Option<StampedHead>> {
        let Some(anchor) = self.session.client.get_session().get_newest_anchor(entry.tree.log) else { return Ok(None) };
        if anchor.get_size() <= entry.index {
            return Ok(None);
        }
        let record = RecordProof::clone(&anchor.proof);
        if !record.is_witnessed() {
            return Ok(Some(self.stamp_head().await?.0));
        }
        let token = self.get_authority()?.request_token(record.head.header.compute_id().hash).await?;
        Ok(Some(StampedHead::new(record.head.header.clone(), token, [record])))
    }

    /// Finds the earliest stored timestamp of each entry. An authority stamps those that have none.
    pub async fn stamp_entries(&self, entries: &[DatedEntry]) -> anyhow::Result<ProofTimestamps> {
        let mut result =
            ProofTimestamps { file: TimestampFile::new(Vec::new()), unstamped_count: 0, authority_error: None };
        let mut entries = entries.to_vec();
        entries.sort_by_key(|entry| (entry.tree.log, entry.tree.size, entry.tree.root, entry.index));
        let paths = self.store.list_paths()?;
        // The tree of the last link, and how many of its entries that covers.
        let mut linked: Option<(Checkpoint, u64)> = None;
        for entry in &entries {
            let tree = entry.tree;
            if linked.is_some_and(|(linked_tree, size)| linked_tree == tree && entry.index < size) {
                continue;
            }
            let mut head = HeadStore::find_earliest_head(&paths, tree.log, entry.index)?;
            if head.is_none() && self.authority.is_some() && result.authority_error.is_none() {
                head = self
                    .stamp_newest_anchor(entry)
                    .await
                    .map_err(|error| result.authority_error = Some(error))
                    .unwrap_or_default();
            }
            let Some((anchor, head)) = head.and_then(|head| Some((head.get_anchor(tree.log)?, head))) else {
                result.unstamped_count += 1;
                continue;
            };
            let (smaller, larger) = if anchor.size <= tree.size { (anchor, tree) } else { (tree, anchor) };
            let mut prefix = None;
            let mut prefix_root = larger.root;
            if smaller.size < larger.size {
                (prefix, prefix_root) = self
                    .session
                    .client
                    .prove_prefix(smaller.size, larger)
                    .await
                    .map(|(proof, root)| (Some(proof), root))?;
            }
            ensure!(
                prefix_root == smaller.root,
                "the proof and the timestamped head at height {} have different branches of {}",
                head.header.height,
                tree.log
            );
            result.file.add_link(&head, tree, prefix);
            linked = Some((tree, smaller.size));
        }
        Ok(result)
    }

    async fn stamp_proof(&self, path: &Path) -> anyhow::Result<()> {
        ensure!(!path.is_dir(), "{} is a directory; `orbital export` adds the timestamps of an export", path.display());
        let session = self.session.client.get_session();
        let entries =
            verify_path(path, session.get_genesis(), session.get_verifier(), VerifyOptions::default())?.dated_entries;
        let ProofTimestamps { file, unstamped_count, authority_error } = self.stamp_entries(&entries).await?;
        authority_error.map_or(Ok(()), Err)?;
        let remedy = if self.authority.is_some() { "repeat this once they are root-final" } else { "pass --authority" };
        ensure!(unstamped_count == 0, "no timestamped head covers {unstamped_count} of the proof's entries; {remedy}");
        let output_path = get_timestamp_path(path);
        orbital_config::write_text(&output_path, &file.to_json())?;
        let result = serde_json::json!({"path": output_path, "head_count": file.heads.len()});
        self.session.print_result(&result, format!("wrote {}; keep it beside the proof", output_path.display()))
    }

    fn print_head(&self, head: &StampedHead) -> anyhow::Result<()> {
        let (id, time) = (head.header.compute_id(), head.parse_token()?.time.to_string());
        let text = format!("root head {} at height {} existed by {time}", id.hash, id.height);
        let value = serde_json::json!({"head": id, "proven_time": time});
        // A closed output must not end the timestamps.
        let line = if self.session.is_json { value.to_string() } else { text };
        let _closed = std::io::Write::write_all(&mut std::io::stdout(), format!("{line}\n").as_bytes());
        Ok(())
    }

    async fn follow_heads(&self, interval: Duration) -> anyhow::Result<()> {
        self.get_authority()?;
        loop {
            let stamp_new_head = async {
                // Another center can have supplied a newer head, also if this one does not answer.
                let refresh = self.session.client.refresh_head(self.session.center).await;
                if let (head, true) = self.stamp_head().await? {
                    self.print_head(&head)?;
                }
                anyhow::Ok(refresh?)
            };
            let result = stamp_new_head.await.inspect_err(|error| eprintln!("warning: {error:#}; trying again"));
            tokio::time::sleep(if result.is_ok() { interval } else { interval.min(RETRY_INTERVAL) }).await;
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let run_action = async |session: &ClientSession| {
        let timestamper = Timestamper::new(session, &arguments.timestamps)?;
        match &arguments.command {
            Command::Head { follow: true, interval } => timestamper.follow_heads(*interval).await,
            Command::Head { follow: false, .. } => timestamper.print_head(&timestamper.stamp_head().await?.0),
            Command::Proof { proof } => timestamper.stamp_proof(proof).await,
        }
    };
    match arguments.command {
        Command::Head { follow: true, .. } => arguments.client.run_session_from_saved_head(run_action),
        _ => arguments.client.run_session(run_action),
    }
}
