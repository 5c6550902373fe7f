//! `orbital store`: backs up and restores a validator's logs.

use super::absent_epoch::AbsentEpochArguments;
use super::archived_branches::visit_branches;
use super::backup_location::{BackupLocation, record_location};
use super::center_copy::CenterCopy;
use super::longer_archives::check_longer_archives;
use anyhow::{Context, bail, ensure};
use orbital_audit::{Cause, LogCopy, LogReport};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_protocol::{Genesis, LogId, NodeId, RootSnapshot, RootVerifier, StandardScheme};
use orbital_storage::archive::{LogArchive, ObjectStore, is_receipt_lost};
use orbital_storage::durable_file::replace_file;
use orbital_storage::log::{ArchiveProgress, Archiver, BranchUpload};
use orbital_storage::marked_directory::initialize_directory;
use orbital_storage::object_stores::open_object_store;
use orbital_storage::{Directory, DirectoryLock, EntryLog, LogOptions, LogReader, LogRecord, StorageError};
use orbital_validator::{
    create_log_options, get_log_directory, has_write_ahead_log, open_revocation_store, write_matching_head,
    write_restored_operations, write_stored_state, write_witnessed_anchor,
};
use std::collections::btree_map::{BTreeMap, Entry};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

const RESOLVE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);
const STAGING_NAME: &str = "restoring";
/// The file, in the staging directory, with the names that are being moved into the data directory.
const INSTALLATION_LIST_NAME: &str = "installing";

/// Initialize an archive, or back up or restore a validator's entries.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Mark a directory as the location of an archive or a backup. Run it while its file system is mounted.
    Init {
        /// A directory. It is created if its parent exists.
        location: String,
    },
    /// Copy what is not yet at LOCATION, audit the copy, and repair it. The validator may be running.
    Backup {
        /// The validator's node.toml.
        #[arg(long)]
        config: PathBuf,
        /// A directory or s3://BUCKET/PREFIX.
        #[arg(long, value_name = "LOCATION")]
        to: String,
        /// Succeed although the validator lacks root-final entries of a closed epoch, which no other copy has either.
        #[arg(long)]
        allow_lost_entries: bool,
        /// Use an S3 server without conditional writes. No other backup to LOCATION may run, since this one could undo it.
        #[arg(long)]
        allow_unconditional_writes: bool,
        #[command(flatten)]
        keys: KeyArguments,
    },
    /// Audit a backup or an archive, and fill an empty data directory from it.
    Restore {
        /// The validator's node.toml.
        #[arg(long)]
        config: PathBuf,
        #[arg(long, value_name = "LOCATION")]
        from: String,
        /// Succeed although the copy lacks root-final entries.
        #[arg(long)]
        allow_lost_entries: bool,
        #[command(flatten)]
        absent_epoch: AbsentEpochArguments,
        #[command(flatten)]
        keys: KeyArguments,
    },
}

#[derive(clap::Args)]
struct KeyArguments {
    /// A copy of another center, whose governance operations name keys of this center's authors. Repeatable.
    #[arg(long, value_name = "SOURCE")]
    keys_from: Vec<String>,
    /// Accept submissions whose key is in no surviving governance operation. Their signatures stay unchecked.
    #[arg(long)]
    allow_unknown_keys: bool,
}

impl KeyArguments {
    fn is_acceptable(&self, report: &LogReport) -> bool {
        report.unverified_signature_count == 0 || self.allow_unknown_keys
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Init { location } => initialize_location(&location),
        Action::Backup { config, to, allow_lost_entries, allow_unconditional_writes, keys } => back_up_logs(
            &ValidatorConfig::read_file(&config)?,
            &to,
            allow_lost_entries,
            allow_unconditional_writes,
            &keys,
        ),
        Action::Restore { config, from, allow_lost_entries, absent_epoch, keys } => {
            restore_logs(&ValidatorConfig::read_file(&config)?, &from, allow_lost_entries, absent_epoch, &keys)
        }
    }
}

fn initialize_location(location: &str) -> anyhow::Result<()> {
    if location.contains("://") {
        open_object_store(location)?;
        println!("{location} is a bucket, which needs no marker");
    } else {
        initialize_directory(location)?;
        println!("{location} is ready for an archive or a backup");
    }
    Ok(())
}

fn back_up_logs(
    config: &ValidatorConfig,
    location: &str,
    allows_lost_entries: bool,
    allows_unconditional_writes: bool,
    keys: &KeyArguments,
) -> anyhow::Result<()> {
    let data_directory = config.node.data_directory.to_str().context("data_directory is not UTF-8")?;
    let archive_location = config.get_archive().map(|archive| archive.location.to_string_lossy().into_owned());
    let mut copy = open_copy(config, data_directory, archive_location.as_deref())?;
    copy.add_operations_from(&keys.keys_from)?;
    ensure!(!copy.heads.is_empty(), "the validator has not stored a root head yet");
    let genesis = config.node.read_genesis()?;
    let target = BackupLocation::open(location, config, allows_unconditional_writes)?;
    let mut upload_errors = upload_logs(&copy, &genesis, &target.objects, false)?;
    let mut audit_result = audit_backup(&genesis, location);
    if let Err(error) = &audit_result {
        upload_errors.iter().for_each(|error| eprintln!("warning: {error:#}"));
        eprintln!("warning: repairing the backup: {error:#}");
        // An altered store must not replace what is left of the backup.
        require_unaltered(&copy, &genesis).context("the validator's own log is altered; back up another")?;
        upload_errors = upload_logs(&copy, &genesis, &target.objects, true)?;
        audit_result = audit_backup(&genesis, location).context("the backup cannot be repaired from this validator");
    }
    upload_errors.into_iter().try_for_each(Err)?;
    let (backup, reports) = audit_result?;
    require_certified_trees(&copy, &backup, &reports)?;
    reports.iter().for_each(|report| println!("{} in {location}", describe_extent(report)));
    let newest_head = copy.heads.iter().max_by_key(|head| head.head.header.get_position()).expect("heads is not empty");
    for (log, loss) in list_lost_entries(newest_head, copy.center, &reports) {
        ensure!(
            !newest_head.state.chain.logs[&log].status.is_active(),
            "the validator does not hold the anchor of {log} yet; retry, or back up another"
        );
        ensure!(
            allows_lost_entries,
            "the validator {loss}; everything else is backed up. Retry, back up another, or pass --allow-lost-entries if no copy has them"
        );
        eprintln!("warning: the validator {loss}");
    }
    if let Some(LogReport { log, unverified_signature_count, .. }) =
        reports.iter().find(|report| !keys.is_acceptable(report))
    {
        bail!(
            "a restore would refuse {unverified_signature_count} submissions of {log} that match no known key; pass \
             --keys-from, or --allow-unknown-keys if no copy has their governance operations"
        );
    }
    Ok(())
}

/// Lists each log of `center` whose anchor in `head` exceeds what `reports` prove, with the predicate of a message.
fn list_lost_entries(head: &RootSnapshot, center: NodeId, reports: &[LogReport]) -> Vec<(LogId, String)> {
    let mut losses = Vec::new();
    for (&log, state) in head.state.chain.logs.iter().filter(|(log, _)| log.center == center) {
        let size = reports
            .iter()
            .find(|report| report.log == log)
            .map_or(0, |report| report.root_final_count + report.witnessed_count);
        if size < state.get_size() {
            losses
                .push((log, format!("cannot prove entries {size} to {} of {log} as root-final", state.get_size() - 1)));
        }
    }
    losses
}

/// Fails unless `backup`, whose audit has returned `reports`, holds every entry of `copy` that has a receipt.
fn require_certified_trees(copy: &CenterCopy, backup: &CenterCopy, reports: &[LogReport]) -> anyhow::Result<()> {
    for log_copy in copy.logs.values() {
        let LogCopy::Store(reader) = log_copy else { continue };
        let log = reader.get_log_id();
        let branches = copy.open_orphaned_branches(reader)?;
        for receipt in branches.iter().map(|(_, receipt)| receipt).chain(copy.receipts.get(&log)) {
            let tree = &receipt.checkpoint;
            let is_audited = reports.iter().any(|report| report.log == log && report.root == tree.root);
            ensure!(
                is_audited || backup.has_archived_tree(tree)?,
                "the location holds another branch of {log}, and lacks the validator's branch of size {}; use an empty location",
                tree.size
            );
        }
    }
    Ok(())
}

/// Returns the errors of single epochs, which must keep the others neither out of the backup nor from their repair.
fn upload_logs(
    copy: &CenterCopy,
    genesis: &Genesis,
    objects: &Arc<dyn ObjectStore>,
    is_repair: bool,
) -> anyhow::Result<Vec<anyhow::Error>> {
    let verifier = create_verifier(genesis);
    copy.heads.iter().try_for_each(|head| verifier.verify_snapshot(head))?;
    let mut heads = [&copy.heads[..], &[genesis.create_snapshot()]].concat();
    heads.sort_by_key(|head| std::cmp::Reverse(head.head.header.get_position()));
    for &log in heads[0].state.chain.logs.keys().filter(|log| log.center == copy.center) {
        let archive = LogArchive::new(objects.clone(), log.epoch);
        archive.claim_epoch(log, &verifier)?;
        archive.add_revocations(&copy.revocations)?;
    }
    let mut errors = Vec::new();
    for log_copy in copy.logs.values() {
        let LogCopy::Store(reader) = log_copy else { bail!("data_directory is an archive, not a validator's data") };
        let archive = LogArchive::new(objects.clone(), reader.get_log_id().epoch);
        errors.extend(upload_log(copy, reader, archive, &heads, &verifier, is_repair).err());
    }
    Ok(errors)
}

/// `heads` are verified, and the newest is first.
fn upload_log(
    copy: &CenterCopy,
    reader: &LogReader,
    archive: LogArchive,
    heads: &[RootSnapshot],
    verifier: &RootVerifier,
    is_repair: bool,
) -> anyhow::Result<()> {
    let log = reader.get_log_id();
    let _spinner = super::progress::start_spinner(format!("copying {log}"));
    let mut archiver = Archiver::open(reader.clone(), archive.clone(), verifier)?;
    archive.add_operations(&copy.operations)?;
    if is_repair {
        archiver.restart_upload();
    }
    // A log whose end is lost holds only the anchor of an older head.
    for head in heads {
        if run_steps(|| archiver.upload_records(head))? == ArchiveProgress::Finished {
            break;
        }
    }
    upload_branches(copy, reader, &archive, heads)?;
    if let Some(receipt) = copy.receipts.get(&log) {
        run_steps(|| archiver.upload_tail(receipt))?;
    }
    if let Some(anchor) = copy.find_witnessed_anchor(log) {
        anchor.verify(verifier, &heads[0].state.registry)?;
        archiver.upload_witnessed_anchor(anchor)?;
    }
    let branch_count = archive.read_branches().map_or(0, |branches| branches.len());
    if branch_count > 0 {
        eprintln!("note: {log} has forked; losing branches in the backup: {branch_count}");
    }
    Ok(())
}

/// Uploads the orphaned branches of `active`, and repairs those that `archive` lists as losing although `active` is on them.
fn upload_branches(
    copy: &CenterCopy,
    active: &LogReader,
    archive: &LogArchive,
    heads: &[RootSnapshot],
) -> anyhow::Result<()> {
    let log = active.get_log_id();
    let mut branches = copy.open_orphaned_branches(active)?;
    // The final audit reports an unreadable list.
    for listed in archive.read_branches().unwrap_or_default() {
        let receipt = if is_receipt_lost(&listed.receipt) { copy.receipts.get(&log) } else { Some(&listed.receipt) };
        if let Some(receipt) = receipt
            && active.holds_checkpoint(&listed.receipt.checkpoint)?
        {
            branches.push((active.clone(), receipt.clone()));
        }
    }
    // The record stream of `archive` equals `active` up to any anchor that both hold.
    let archived_anchor = archive.read_head()?.and_then(|head| head.get_anchor());
    let anchors = heads.iter().filter_map(|head| Some(head.state.chain.logs.get(&log)?.get_checkpoint(log)));
    let held_anchors = anchors.chain(archived_anchor).filter(|anchor| active.holds_checkpoint(anchor).unwrap_or(false));
    let held_size = held_anchors.map(|anchor| anchor.size).max();
    let anchored_size = held_size.min(archived_anchor.map(|anchor| anchor.size)).unwrap_or(0);
    for (branch, receipt) in branches {
        let mut upload = BranchUpload::start_upload(archive.clone(), active, anchored_size, branch, receipt)?;
        run_steps(|| upload.upload_chunk())?;
    }
    Ok(())
}

fn run_steps(
    mut run_step: impl FnMut() -> Result<ArchiveProgress, StorageError>,
) -> Result<ArchiveProgress, StorageError> {
    loop {
        match run_step()? {
            ArchiveProgress::Unfinished => {}
            progress => return Ok(progress),
        }
    }
}

fn audit_backup(genesis: &Genesis, location: &str) -> anyhow::Result<(CenterCopy, Vec<LogReport>)> {
    let mut copy = CenterCopy::open_location(location, None)?;
    copy.check_omissions()?;
    let (reports, head) = require_unaltered(&copy, genesis)?;
    copy.audit_archived_branches(create_verifier(genesis).get_context(), &head);
    copy.audit_absent_epoch(genesis, &head, AbsentEpochArguments::default())?;
    copy.check_omissions()?;
    Ok((copy, reports))
}

/// Returns the newest verified head too.
fn require_unaltered(copy: &CenterCopy, genesis: &Genesis) -> anyhow::Result<(Vec<LogReport>, RootSnapshot)> {
    let (reports, head) = copy.audit_logs(genesis, None, |_, _| Ok(()))?;
    match reports.iter().find(|report| is_altered(report, copy)) {
        Some(report) => bail!("{report}"),
        None => Ok((reports, head)),
    }
}

/// A log that ends early is usable if an anchor or a receipt covers all of it.
fn is_altered(report: &LogReport, copy: &CenterCopy) -> bool {
    let receipt_size = copy.receipts.get(&report.log).map_or(0, |receipt| receipt.checkpoint.size);
    match report.finding.as_ref().map(|finding| &finding.cause) {
        None | Some(Cause::UnknownKey { .. } | Cause::BranchSignature { .. }) => false,
        Some(Cause::Missing { .. }) => report.entry_count > report.root_final_count.max(receipt_size),
        Some(_) => true,
    }
}

fn find_matching_head<'a>(report: &LogReport, copy: &'a CenterCopy) -> Option<&'a RootSnapshot> {
    let get_anchor_size = |head: &RootSnapshot| Some(head.state.chain.logs.get(&report.log)?.get_size());
    copy.heads.iter().find(|head| get_anchor_size(head) == Some(report.root_final_count))
}

/// Also warns of the finding, if there is one.
fn describe_extent(
    LogReport { log, entry_count, root_final_count, witnessed_count, finding, .. }: &LogReport,
) -> String {
    let root_final_count = root_final_count + witnessed_count;
    if let Some(finding) = finding {
        eprintln!("warning: {log}: {}", finding.cause);
    }
    format!("{log}: {root_final_count} root-final entries and {} later ones are intact", entry_count - root_final_count)
}

struct RestoredLog {
    writer: EntryLog,
    /// With the bytes to retain, if the source is the validator's own archive. The log may then exceed the local disk.
    archiver: Option<(Archiver, u64)>,
}

impl RestoredLog {
    fn open_log(
        data_directory: &Path,
        source: &LogCopy,
        options: LogOptions,
        own_archive: Option<&ArchiveConfig>,
        genesis: &Genesis,
    ) -> Result<Self, StorageError> {
        let log = source.get_log_id();
        let writer = EntryLog::open(&Directory::open(get_log_directory(data_directory, log))?, log, options)?;
        let (LogCopy::Archive { archive, .. }, Some(config)) = (source, own_archive) else {
            return Ok(Self { writer, archiver: None });
        };
        let reader = writer.get_reader();
        reader.attach_archive(archive.clone());
        let archiver = Archiver::open(reader, archive.clone(), &create_verifier(genesis))?;
        Ok(Self { writer, archiver: Some((archiver, config.retained_bytes)) })
    }

    fn append_records(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.writer.append_records(records, &[], |_| true)?;
        let syncer = self.writer.get_syncer();
        syncer.sync_log()?;
        if let Some((archiver, retained_bytes)) = &mut self.archiver {
            run_steps(|| archiver.release_segment(&syncer, *retained_bytes))?;
        }
        Ok(())
    }
}

pub fn create_verifier(genesis: &Genesis) -> RootVerifier {
    RootVerifier::new(genesis, Arc::new(StandardScheme::default()))
}

/// Compares directories by their canonical paths, and buckets by their names.
fn is_same_location(first: &Path, second: &Path) -> bool {
    first == second || resolve_path(first).is_some_and(|first| resolve_path(second) == Some(first))
}

/// Returns `None` for a path that does not exist, or whose file system does not answer.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let (sender, result) = std::sync::mpsc::channel();
    let path = path.to_owned();
    std::thread::spawn(move || sender.send(path.canonicalize()));
    result.recv_timeout(RESOLVE_TIMEOUT).ok()?.ok()
}

/// Finds the shards of a member of `archive_group` through the configuration, since the archives may have moved.
fn open_copy(config: &ValidatorConfig, location: &str, archive_location: Option<&str>) -> anyhow::Result<CenterCopy> {
    let archive_path = Path::new(archive_location.unwrap_or(location));
    let mut group_locations = Vec::new();
    let mut members = config.archive_group.iter();
    if members.clone().any(|member| member == archive_path)
        || members.any(|member| is_same_location(member, archive_path))
    {
        for member in &config.archive_group {
            let is_bucket = member.to_string_lossy().contains("://");
            let member = if is_bucket { member.clone() } else { std::path::absolute(member)? };
            group_locations.push(member.to_string_lossy().into_owned());
        }
    }
    CenterCopy::open_in_group(location, archive_location, group_locations)
}

fn restore_logs(
    config: &ValidatorConfig,
    location: &str,
    allows_lost_entries: bool,
    absent_epoch: AbsentEpochArguments,
    keys: &KeyArguments,
) -> anyhow::Result<()> {
    let data_directory = &config.node.data_directory;
    let _lock = DirectoryLock::acquire(data_directory)?;
    discard_partial_installation(data_directory)?;
    for entry in fs::read_dir(data_directory)? {
        let name = entry?.file_name();
        ensure!(
            name == "lock" || name == "lost+found" || name == STAGING_NAME,
            "{} is not empty; move its content away first",
            data_directory.display()
        );
    }
    let mut copy = open_copy(config, location, None)?;
    copy.add_operations_from(&keys.keys_from)?;
    ensure!(copy.center == config.center, "{location} is of center {}, not {}", copy.center, config.center);
    ensure!(copy.is_archive(), "{location} is a data directory; expected a backup or an archive");
    copy.omit_damaged_tails()?;

    // The logs are built beside their final paths, and moved only after the whole audit has passed.
    let staging_directory = data_directory.join(STAGING_NAME);
    if staging_directory.exists() {
        fs::remove_dir_all(&staging_directory)?;
    }
    let genesis = config.node.read_genesis()?;
    let own_archive = config.get_archive().filter(|archive| is_same_location(&archive.location, Path::new(location)));
    let own_archive = own_archive.as_ref();
    let mut restored_logs = BTreeMap::new();
    let (reports, head) = copy.audit_logs(&genesis, None, |log, records| {
        let restored = match restored_logs.entry(log) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let source = &copy.logs[&log.epoch];
                entry.insert(RestoredLog::open_log(
                    &staging_directory,
                    source,
                    create_log_options(config),
                    own_archive,
                    &genesis,
                )?)
            }
        };
        restored.append_records(records)
    })?;
    if let Some(report) = reports.iter().find(|report| is_altered(report, &copy) || !keys.is_acceptable(report)) {
        let _best_effort = fs::remove_dir_all(&staging_directory);
        bail!("nothing was restored: {report}");
    }
    let mut omissions = Vec::new();
    let mut has_branches = false;
    let verifier = create_verifier(&genesis);
    verifier.verify_snapshot(&head)?;
    check_longer_archives(config, &copy, &verifier, &reports, allows_lost_entries)
        .inspect_err(|_| drop(fs::remove_dir_all(&staging_directory)))?;
    for report in &reports {
        let mut receipts = Vec::new();
        if let Some(source @ LogCopy::Archive { archive, .. }) = copy.logs.get(&report.log.epoch) {
            let mut restored = match restored_logs.remove(&report.log) {
                Some(restored) => restored,
                None => RestoredLog::open_log(
                    &staging_directory,
                    source,
                    create_log_options(config),
                    own_archive,
                    &genesis,
                )?,
            };
            receipts = visit_branches(source, verifier.get_context(), &head, &mut omissions, |branch| {
                restored.writer.restore_branch(archive, branch)
            });
            has_branches |= !receipts.is_empty();
        }
        write_stored_state(
            &staging_directory,
            report.log,
            head.clone(),
            receipts.iter().chain(copy.receipts.get(&report.log)),
        )?;
        if let Some(anchor) = copy.find_witnessed_anchor(report.log).filter(|_| report.witnessed_count > 0) {
            write_witnessed_anchor(&staging_directory, anchor)?;
        }
        if let Some(matching_head) = find_matching_head(report, &copy) {
            write_matching_head(&staging_directory, report.log, matching_head)?;
        }
    }
    write_restored_operations(&Directory::open(&staging_directory)?, &copy.operations)?;
    open_revocation_store(&Directory::open(&staging_directory)?)?
        .update_store(&copy.revocations, &head.state.registry)?;
    record_location(&staging_directory, location);
    // The trees do not cover the signatures of the losing branches.
    if has_branches {
        let staged = open_copy(config, &staging_directory.to_string_lossy(), own_archive.and(Some(location)))?;
        for report in require_unaltered(&staged, &genesis).context("nothing was restored")?.0 {
            if let Some(cause @ Cause::BranchSignature { .. }) = report.finding.map(|finding| finding.cause) {
                eprintln!("warning: {}: {cause}", report.log);
            }
        }
    }
    copy.omissions.extend(omissions);
    copy.audit_absent_epoch(&genesis, &head, absent_epoch)?;
    install_staged_files(data_directory)?;
    reports.iter().for_each(|report| println!("{}", describe_extent(report)));
    copy.check_omissions().context("everything else was restored")?;
    for (_, loss) in list_lost_entries(&head, copy.center, &reports) {
        ensure!(
            allows_lost_entries,
            "{location} {loss}; everything else was restored. Use another copy, or pass --allow-lost-entries to accept this one"
        );
    }
    Ok(())
}

/// The list of names is durable before the first of them moves.
fn install_staged_files(data_directory: &Path) -> anyhow::Result<()> {
    let staging_directory = data_directory.join(STAGING_NAME);
    let entries = fs::read_dir(&staging_directory)?.collect::<Result<Vec<_>, _>>()?;
    let names = Vec::from_iter(entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned()));
    let list_path = staging_directory.join(INSTALLATION_LIST_NAME);
    replace_file(&list_path, names.join("\n").as_bytes())?;
    for name in names {
        fs::rename(staging_directory.join(&name), data_directory.join(&name))?;
    }
    fs::File::open(data_directory)?.sync_all()?;
    fs::remove_dir_all(&staging_directory)?;
    Ok(fs::File::open(data_directory)?.sync_all()?)
}

/// Moves what an interrupted restore has installed back into the staging directory, unless a validator has used it since.
fn discard_partial_installation(data_directory: &Path) -> anyhow::Result<()> {
    let staging_directory = data_directory.join(STAGING_NAME);
    let list_path = staging_directory.join(INSTALLATION_LIST_NAME);
    if !list_path.exists() || has_write_ahead_log(data_directory)? {
        return Ok(());
    }
    for name in fs::read_to_string(&list_path)?.lines() {
        if !staging_directory.join(name).exists() && data_directory.join(name).exists() {
            fs::rename(data_directory.join(name), staging_directory.join(name))?;
        }
    }
    Ok(fs::File::open(data_directory)?.sync_all()?)
}
