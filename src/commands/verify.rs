//! `orbital verify`

use super::input::parse_hash;
use super::order_text::{OfflineArguments, TextContext};
use super::progress::create_progress_bar;
use super::telemetry::{ComparisonArguments, format_result, hash_capture};
use super::timestamp::read_authorities;
use anyhow::{Context, ensure};
use orbital_contact_plan::format_duration;
use orbital_evidence::*;
use orbital_protocol::{Genesis, Hash, RootVerifier, StandardScheme};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Verify a proof file or an export offline, and print what it proves.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file from --proof of `orbital get`, `command history` or `telemetry verify`, or the directory of `orbital export`.
    /// A history with a gap fails.
    proof: PathBuf,
    /// The fleet's genesis file, from a source that you trust [default with --fingerprint: that of the export].
    #[arg(long, required_unless_present = "fingerprint")]
    genesis: Option<PathBuf>,
    /// Fail unless the genesis has this fingerprint.
    #[arg(long, value_name = "HEX", env = "ORBITAL_FINGERPRINT", value_parser = parse_hash)]
    fingerprint: Option<Hash>,
    /// The CA certificates of the timestamp authorities that you trust. An entry without a timestamp then fails.
    #[arg(long, value_name = "FILE")]
    authority_ca: Option<PathBuf>,
    /// Fail if an entry got its timestamp over this long after its claimed time, as in 24h.
    #[arg(long, value_name = "DURATION", requires = "authority_ca", value_parser = orbital_contact_plan::parse_duration)]
    max_delay: Option<Duration>,
    /// The capture to compare with a telemetry proof. A proof with a gap then fails.
    #[arg(long, value_name = "FILE")]
    capture: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    offline: OfflineArguments,
    #[command(flatten)]
    comparison: ComparisonArguments,
}

impl Arguments {
    fn read_genesis(&self) -> anyhow::Result<Genesis> {
        ensure!(
            self.genesis.is_some() || self.proof.is_dir(),
            "a proof file needs --genesis; only an export has its own"
        );
        let path = self.genesis.clone().unwrap_or_else(|| self.proof.join(GENESIS_NAME));
        let genesis = orbital_config::read_genesis(&path)?;
        let result = self.fingerprint.map_or(Ok(()), |fingerprint| check_fingerprint(&genesis, fingerprint));
        result.with_context(|| format!("cannot trust {}", path.display()))?;
        Ok(genesis)
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = arguments.read_genesis()?;
    let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
    let mut context = arguments.offline.create_context(&genesis)?;
    let authorities = arguments.authority_ca.as_deref().map(read_authorities).transpose()?;
    let capture = arguments.capture.as_deref().map(|path| hash_capture(path, &arguments.comparison)).transpose()?;
    let size = arguments.proof.metadata().map_or(0, |metadata| metadata.len());
    let progress = create_progress_bar(size, "verifying the proof {bar:40} {bytes}/{total_bytes} [{elapsed}]");
    let options = VerifyOptions {
        capture,
        authorities: authorities.as_ref(),
        max_delay: arguments.max_delay,
        report_progress: Some(&|size| progress.inc(size)),
    };
    let result = verify_path(&arguments.proof, &genesis, &verifier, options);
    progress.finish_and_clear();
    let verification = result?;
    if let Some(Export { dictionaries, registry, .. }) = &verification.export {
        (context.dictionaries, context.registry) = (dictionaries.clone(), registry.clone());
    }
    if arguments.json {
        println!("{:#}", context.utc.to_json(&verification)?);
    } else {
        println!("{}", format_verification(&verification, &context)?);
    }
    verification.check_claims()
}

fn format_verification(verification: &Verification, context: &TextContext) -> anyhow::Result<String> {
    let content = match &verification.content {
        Content::Entry(entry) => super::entry_text::format_entry(entry, context)?,
        Content::History(summary) => super::history_file::format_summary(summary, context),
        Content::Telemetry(result) => format_result(result, context.utc),
    };
    let mut lines = vec![content, format!("  genesis    fingerprint {}", verification.genesis_fingerprint)];
    match &verification.timestamps {
        Some(TimeSummary { proven_time: Some(time), max_delay_s, unstamped_count, authorities }) => {
            let exception =
                if *unstamped_count > 0 { format!(", EXCEPT {unstamped_count} entries") } else { String::new() };
            let delay = format_duration(max_delay_s.saturating_mul(1000));
            lines.push(format!("  existed    by {time}, at most {delay} after the claimed time{exception}"));
            lines.extend(authorities.iter().map(|subject| format!("  authority  {subject}")));
        }
        None if get_timestamp_path(&verification.path).exists() => {
            lines.push("  existed    not checked; pass --authority-ca FILE to verify the timestamps".to_owned());
        }
        _ => {}
    }
    Ok(lines.join("\n"))
}
