//! Compares the source of a restore with the other archives of the center.

use super::center_copy::CenterCopy;
use anyhow::ensure;
use orbital_audit::{LogCopy, LogReport};
use orbital_config::ValidatorConfig;
use orbital_protocol::{LogId, RootVerifier};
use orbital_storage::archive::LogArchive;
use orbital_storage::object_stores::open_optional_archive;
use std::collections::{BTreeMap, BTreeSet};

/// Names the archive of `archive_group`, or of the group of `source`, that certifies the most entries of each log beyond
/// `reports`. That is an error for a center with `destroyed_epochs`, whose validators have no peer.
pub fn check_longer_archives(
    config: &ValidatorConfig,
    source: &CenterCopy,
    verifier: &RootVerifier,
    reports: &[LogReport],
    allows_lost_entries: bool,
) -> anyhow::Result<()> {
    let mut locations =
        BTreeSet::from_iter(config.archive_group.iter().map(|path| path.to_string_lossy().into_owned()));
    for log in source.logs.values() {
        if let LogCopy::Archive { archive, .. } = log {
            locations.extend(archive.list_group_locations()?);
        }
    }
    let mut longest_copies = BTreeMap::new();
    for location in locations {
        let mut read_sizes = || {
            let objects = open_optional_archive(&location)?;
            for epoch in 0.. {
                let log = LogId { center: config.center, epoch };
                let size = read_certified_size(&LogArchive::new(objects.clone(), epoch), log, verifier)?;
                if size.is_none() && reports.iter().all(|report| report.log.epoch <= epoch) {
                    break;
                }
                let copy = (size.unwrap_or(0), location.clone());
                let longest = longest_copies.entry(log).or_insert(copy.clone());
                *longest = copy.max(longest.clone());
            }
            anyhow::Ok(())
        };
        if let Err(error) = read_sizes() {
            eprintln!("warning: cannot tell whether {location} has more entries: {error:#}");
        }
    }
    for (log, (size, location)) in longest_copies {
        let restored_size = reports.iter().find(|report| report.log == log).map_or(0, |report| report.entry_count);
        if size > restored_size {
            let difference = format!("{location} has {size} final entries of {log}, and this copy has {restored_size}");
            ensure!(
                allows_lost_entries || !config.destroyed_epochs.contains(&log.epoch),
                "nothing was restored: {difference}. Restore from that archive, or pass --allow-lost-entries"
            );
            eprintln!("warning: {difference}; restore from that archive unless a running validator has them");
        }
    }
    Ok(())
}

/// Returns `None` if the archive has no head of `log`.
fn read_certified_size(archive: &LogArchive, log: LogId, verifier: &RootVerifier) -> anyhow::Result<Option<u64>> {
    let Some(head) = archive.read_head()?.filter(|head| head.log == log) else { return Ok(None) };
    verifier.verify_snapshot(&head.snapshot)?;
    let Some(validators) = head.snapshot.state.registry.get_validators(log) else { return Ok(None) };
    let receipt = archive.read_tail().unwrap_or_default().map(|tail| tail.receipt);
    let receipt = receipt
        .filter(|receipt| receipt.checkpoint.log == log && receipt.verify(verifier.get_context(), validators).is_ok());
    let trees = head.get_anchor().into_iter().chain(receipt.map(|receipt| receipt.checkpoint));
    Ok(trees.map(|tree| tree.size).max())
}
