//! `orbital telemetry verify`

use super::report::format_result;
use crate::commands::capture::{LayoutArguments, describe_capture_error, open_capture};
use crate::commands::client_session::{ClientArguments, ClientSession};
use crate::commands::input::parse_satellite;
use crate::commands::progress::{create_progress_bar, start_spinner};
use anyhow::{Context, ensure};
use orbital_client::PeriodPlan;
use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::{NodeId, PrincipalId};
use orbital_storage::durable_file::replace_file_with;
use orbital_telemetry::*;
use std::io::{self, BufWriter, Seek};
use std::path::{Path, PathBuf};

const TEMPORARY_FILE_ERROR: &str = "cannot use a temporary file; TMPDIR selects its directory";

#[derive(clap::Args)]
pub struct Arguments {
    /// A capture of CCSDS space packets.
    file: PathBuf,
    #[arg(long, value_parser = parse_satellite)]
    satellite: NodeId,
    /// The start of the period in which the packets were logged: RFC 3339, a duration ago as in -2h, or mission seconds.
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    from: TimeArgument,
    /// The end of that period, inclusive.
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true, default_value = "now")]
    to: TimeArgument,
    /// Write the proof for `orbital verify PROOF --capture FILE`. It discloses every entry of the period.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    comparison: ComparisonArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub struct ComparisonArguments {
    /// Compare the capture only with the digests of the client with this number. Repeat it for each trusted client.
    #[arg(long = "source", value_name = "CLIENT")]
    sources: Vec<u32>,
    #[command(flatten)]
    layout: LayoutArguments,
}

pub fn hash_capture(path: &Path, arguments: &ComparisonArguments) -> anyhow::Result<HashedCapture> {
    let ComparisonArguments { sources, layout } = arguments;
    let size = path.metadata().map_or(0, |metadata| metadata.len());
    let progress = create_progress_bar(size, "reading the capture {bar:40} {bytes}/{total_bytes}, {eta} left");
    let result = open_capture(path, layout.create_layout())
        .and_then(|reader| HashedCapture::read_capture(reader, |size| progress.inc(size)));
    progress.finish_and_clear();
    let mut capture = result.map_err(|error| describe_capture_error(path, error))?;
    capture.comparison.set_trusted_clients(sources.iter().copied().map(PrincipalId).collect());
    if capture.padding_bytes > 0 {
        eprintln!("warning: {} bytes of the capture are fill, which is not compared", capture.padding_bytes);
    }
    Ok(capture)
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let capture = hash_capture(&arguments.file, &arguments.comparison)?;
    if let Some(proof) = arguments.proof.as_deref().and_then(|path| path.canonicalize().ok()) {
        ensure!(arguments.file.canonicalize().ok() != Some(proof), "--proof names the capture, which it would replace");
    }
    arguments.client.run_session(async |session| {
        let (mut capture, utc, now) = (capture, session.utc, session.get_time()?);
        let [from, to] = [arguments.from, arguments.to].map(|time| time.resolve_time(utc, now));
        let (from, to) = (from.map_err(anyhow::Error::msg)?, to.map_err(anyhow::Error::msg)?);
        ensure!(from <= to, "--from is {}, which is after --to, {}", utc.format_time(from), utc.format_time(to));
        if session.client.get_session().get_head().state.registry.get_node_keys(arguments.satellite).is_none() {
            eprintln!("warning: the fleet has no satellite {}, or has retired it", arguments.satellite);
        }
        let spinner = start_spinner("finding the period in each log".to_owned());
        let plan = session.client.plan_period(arguments.satellite, from..=to).await?;
        drop(spinner);
        let period = read_period(session, plan, &mut capture.comparison, arguments.proof.as_deref()).await?;
        let spinner = start_spinner("comparing".to_owned());
        let mut result = TelemetryResult { period, capture: Some(capture.compare_packets().context(TEMPORARY_FILE_ERROR)?) };
        drop(spinner);
        // A quorum has confirmed the end of each open log, which only a reader of the proof cannot see.
        for PeriodGap { log, .. } in std::mem::take(&mut result.period.gaps).iter().filter(|_| arguments.proof.is_some()) {
            eprintln!(
                "warning: {log} has no entry after --to, so the proof cannot show that the capture is complete; write it \
                 again after that center's next entry, such as one of `orbital submit action TEXT --center {}`",
                log.center
            );
        }
        session.print_result(&result, format_result(&result, utc))?;
        Ok(result.check_match().inspect_err(|_| warn_of_orphaned_entries(session, &result.period))?)
    })
}

async fn read_period(
    session: &ClientSession,
    plan: PeriodPlan,
    comparison: &mut CaptureComparison,
    proof_path: Option<&Path>,
) -> anyhow::Result<PeriodSummary> {
    let create_writer = |_| ProofWriter::new(BufWriter::new(tempfile::tempfile()?), &plan.header);
    let mut writer = proof_path.map(create_writer).transpose().context(TEMPORARY_FILE_ERROR)?;
    let mut verifier = PeriodVerifier::new(session.client.get_session().get_verifier(), plan.header.clone())?;
    let template = "reading the logs {bar:40} {human_pos}/{human_len} entries, {eta} left";
    let progress = create_progress_bar(plan.count_entries(), template);
    let visit_record = |record| {
        if let ProofRecord::Leaves(leaves) = &record {
            progress.inc(leaves.len() as u64);
        }
        writer.as_mut().map_or(Ok(()), |writer| writer.write_record(&record))?;
        verifier.add_record(record, &mut |digest| comparison.add_digest(digest))
    };
    let result = session.client.read_period(plan, visit_record).await;
    progress.finish_and_clear();
    match result {
        Err(orbital_client::PeriodReadError::Record(PeriodError::Io(error))) => {
            Err(error).context(TEMPORARY_FILE_ERROR)
        }
        Err(orbital_client::PeriodReadError::Record(error)) => {
            Err(error).context("a log has forked or a new epoch has started during the read; repeat the command")
        }
        result => Ok(result?),
    }?;
    let summary = verifier.create_summary()?;
    if let Some((writer, path)) = writer.zip(proof_path) {
        let file = writer.finish_proof().context(TEMPORARY_FILE_ERROR)?.into_inner()?;
        let copy_proof = |output: &mut dyn io::Write| {
            (&file).rewind()?;
            io::copy(&mut &file, output).map(drop)
        };
        replace_file_with(path, &copy_proof).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(summary)
}

fn warn_of_orphaned_entries(session: &ClientSession, period: &PeriodSummary) {
    let session = session.client.get_session();
    let head = session.get_head();
    let first_times = || period.sections.iter().map(|section| (section.tree.log, section.first_time_ms));
    for &log in head.state.chain.logs.keys() {
        let ends_later =
            period.sections.iter().any(|section| section.tree.log == log && section.last_time_ms > period.to_ms);
        if session.may_have_branches(log)
            && !ends_later
            && !is_log_superseded(&head, log, period.from_ms, first_times())
        {
            eprintln!(
                "warning: {log} may have orphaned digests of the period. They count only once `orbital relog` or their \
                 mission gate has logged them again, with the time of that copy"
            );
        }
    }
}
