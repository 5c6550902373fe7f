//! `orbital audit`: checks a stored or archived log against its authors and the root chain.

use super::absent_epoch::AbsentEpochArguments;
use super::audit_fleet::{FleetConnection, find_default_profile};
use super::audit_progress::AuditProgress;
use super::center_copy::CenterCopy;
use anyhow::{Context, ensure};
use orbital_audit::{Cause, LogReport, find_first_altered_entry};
use orbital_protocol::Genesis;
use std::path::PathBuf;

/// Rehash a validator's data or an archive, check it from genesis, and name the first altered entry.
#[derive(clap::Args)]
pub struct Arguments {
    /// A validator's data directory, or an archive or backup (a directory or s3://BUCKET/PREFIX).
    source: String,
    #[arg(long)]
    genesis: PathBuf,
    /// The validator's archive, if it has released segments.
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Another copy of the same center, with which a finding is narrowed to one entry. It is audited first.
    #[arg(long, value_name = "SOURCE")]
    reference: Option<String>,
    /// The archive of --reference, if that is a data directory with released segments.
    #[arg(long, value_name = "LOCATION", requires = "reference")]
    reference_archive: Option<String>,
    /// The client profile with which to fetch the current root head [default: ORBITAL_PROFILE, or the auditor of the
    /// local cluster].
    #[arg(long)]
    profile: Option<PathBuf>,
    /// Ask no node. A copy that is old, or was rolled back together with its stored head, then passes.
    #[arg(long = "offline", conflicts_with = "profile")]
    is_offline: bool,
    #[command(flatten)]
    absent_epoch: AbsentEpochArguments,
    /// A copy of another center, whose governance operations name keys of this center's authors. Repeatable.
    #[arg(long, value_name = "SOURCE")]
    keys_from: Vec<String>,
    /// Skip the root-final entries that an earlier audit with this file has passed, and record the new ones in it.
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    history: super::audit_history::HistoryArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = orbital_config::read_genesis(&arguments.genesis)?;
    let open_copy = || CenterCopy::open_location(&arguments.source, arguments.archive.as_deref());
    let mut copy = open_copy()?;
    let mut fleet = None;
    if !arguments.is_offline && !arguments.history.is_requested() {
        fleet = Some(FleetConnection::open(&arguments.profile.clone().map_or_else(find_default_profile, Ok)?)?);
        // The copy of a running validator must not be older than the anchors.
        copy = open_copy()?;
    }
    copy.add_operations_from(&arguments.keys_from)?;
    if arguments.history.is_requested() {
        ensure!(arguments.progress.is_none(), "a history proof needs every entry, so --progress does not apply");
        // A history proof states how far it reaches, so an old copy gives no wrong one.
        let profile = arguments.profile.as_deref();
        let current_head = profile.map(FleetConnection::open).transpose()?.map(|fleet| fleet.get_head());
        return arguments.history.write_proof(&genesis, copy, current_head, profile, arguments.json);
    }
    let verifier = super::store::create_verifier(&genesis);
    let read_progress = |path| AuditProgress::read_file(path, verifier.get_context().genesis_hash, &arguments.source);
    let progress = arguments.progress.as_deref().map(read_progress).transpose()?;
    copy.start_positions = progress.as_ref().map(|progress| progress.positions.clone()).unwrap_or_default();
    copy.witnessed_anchors.extend(fleet.iter().flat_map(|fleet| fleet.list_witnessed_anchors(copy.center)));
    let clear_invented_entries = |reports: &mut [LogReport]| {
        reports
            .iter_mut()
            .try_for_each(|report| fleet.iter().try_for_each(|fleet| fleet.clear_invented_entries(report)))
    };
    let (mut reports, head) =
        copy.audit_logs(&genesis, fleet.as_ref().map(FleetConnection::get_head), |_, _| Ok(()))?;
    clear_invented_entries(&mut reports)?;
    let is_intact = reports.iter().all(|report| report.finding.is_none());
    if !is_intact && let Some(location) = arguments.reference.as_deref() {
        let reference = CenterCopy::open_location(location, arguments.reference_archive.as_deref())?;
        narrow_findings(&mut reports, &copy, &reference, &genesis)?;
    }

    let mut mirror_reports = Vec::new();
    let archive_location = if copy.is_archive() { Some(&*arguments.source) } else { arguments.archive.as_deref() };
    copy.audit_archived_branches(verifier.get_context(), &head);
    copy.audit_archive_objects()?;
    copy.audit_absent_epoch(&genesis, &head, arguments.absent_epoch)?;
    for mut mirror in copy.open_mirrors(archive_location, &head)? {
        mirror.audit_archived_branches(verifier.get_context(), &head);
        mirror.audit_archive_objects()?;
        mirror.audit_absent_epoch(&genesis, &head, arguments.absent_epoch)?;
        copy.omissions.extend(mirror.omissions.iter().map(|omission| format!("mirror-{}/{omission}", mirror.center)));
        mirror_reports.extend(mirror.audit_logs(&genesis, Some(head.clone()), |_, _| Ok(()))?.0);
    }
    clear_invented_entries(&mut mirror_reports)?;
    let is_intact = is_intact
        && copy.omissions.is_empty()
        && mirror_reports.iter().all(|report| report.finding.is_none() || is_lagging(report));
    let unaudited_directories = Vec::from_iter(copy.find_control_directory());

    let root_height = head.head.header.height;
    if arguments.json {
        let result = serde_json::json!({
            "is_intact": is_intact,
            "is_offline": arguments.is_offline,
            "root_height": root_height,
            "logs": reports,
            "mirrored_logs": mirror_reports,
            "unaudited_directories": unaudited_directories,
            "omissions": copy.omissions,
        });
        println!("{result:#}");
    } else {
        println!("root head at height {root_height} verified from genesis");
        if arguments.is_offline {
            println!("not audited: whether the root has anchored later entries, since --offline asks no node");
        }
        reports.iter().for_each(|report| println!("{report}"));
        for report @ LogReport { log, entry_count, .. } in &mirror_reports {
            match is_lagging(report) {
                true => println!("mirror of {log}: {entry_count} entries intact; it ends before the newest anchor"),
                false => println!("mirror of {report}"),
            }
        }
        for path in &unaudited_directories {
            println!("not audited: {}, whose proofs each reader verifies", path.display());
        }
    }
    let is_narrow =
        reports.iter().flat_map(|report| &report.finding).all(|finding| finding.indexes.clone().count() == 1);
    ensure!(is_narrow, "the copy is altered; pass --reference with another validator's copy to name the exact entry");
    copy.check_omissions().context("the copy is incomplete")?;
    ensure!(is_intact, "the copy is altered or incomplete");
    progress.map_or(Ok(()), |progress| progress.write_file(reports.iter().chain(&mirror_reports)))
}

/// A mirror follows its center asynchronously, so it may end before an anchor.
fn is_lagging(report: &LogReport) -> bool {
    let cause = report.finding.as_ref().map(|finding| &finding.cause);
    matches!(cause, Some(Cause::Missing { .. })) && report.unverified_signature_count == 0
}

fn narrow_findings(
    reports: &mut [LogReport],
    copy: &CenterCopy,
    reference: &CenterCopy,
    genesis: &Genesis,
) -> anyhow::Result<()> {
    ensure!(reference.center == copy.center, "the reference is of center {}, not {}", reference.center, copy.center);
    let (reference_reports, _) = reference.audit_logs(genesis, None, |_, _| Ok(()))?;
    if let Some(report) = reference_reports.iter().find(|report| report.finding.is_some()) {
        anyhow::bail!("the reference is not intact either: {report}");
    }
    for report in reports {
        if let Some(finding) = &mut report.finding
            && let Some((copy, reference)) = copy.logs.get(&report.log.epoch).zip(reference.logs.get(&report.log.epoch))
            && let Some(index) = find_first_altered_entry(copy, reference)?.filter(|index| *index < finding.indexes.end)
        {
            finding.indexes = index..index + 1;
        }
    }
    Ok(())
}
