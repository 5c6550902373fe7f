//! Judges what was observed in a run against each [`Rule`].

mod bookings;
mod commands;
mod digests;
mod gate;
mod governance;
mod history;
mod reads;
mod report;
mod root;
mod services;
mod signatures;
mod stores;
mod submissions;
mod subscription;
mod withheld;

pub use report::{Report, Rule};
pub use withheld::FILLER_LEAF_HASH;

use crate::faults::Faults;
use crate::node_log::NodeLog;
use crate::record::{Head, Location, Record};
use crate::station_log::{ScheduleUpdate, read_schedule_updates};
use crate::store::{Audit, Fingerprint, StoredLog, StoredSubmission};
use crate::tree::Tree;
use anyhow::Context;
use orbital_config::{ClockConfig, ConfigFile};
use orbital_protocol::{Genesis, Hash, LogId, NodeId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

/// Everything that a run leaves behind.
#[derive(Clone)]
pub struct Observations {
    pub genesis: Genesis,
    /// Mission seconds per wall second.
    pub speed: f64,
    pub faults: Faults,
    pub records: Vec<Record>,
    /// The records of the Python client.
    pub python_records: Vec<Record>,
    /// One honest validator's copy of each log.
    pub logs: BTreeMap<LogId, StoredLog>,
    pub fingerprints: Vec<Fingerprint>,
    /// Each audit report, with the name of its file.
    pub audits: Vec<(String, Audit)>,
    pub nodes: BTreeMap<NodeId, NodeLog>,
    pub schedule_updates: Vec<ScheduleUpdate>,
}

impl Observations {
    /// Reads everything but the Python records, the fingerprints, the audits and the faults. `stores` are data directories.
    pub fn read_files(cluster_directory: &Path, records: &[PathBuf], stores: &[PathBuf]) -> anyhow::Result<Self> {
        let genesis = orbital_config::read_genesis(&cluster_directory.join("genesis.json"))?;
        let records = read_in_parallel(records, Record::read_file)?;
        let logs = read_in_parallel(stores, StoredLog::read_logs)?.into_iter().flatten();
        let logs: BTreeMap<_, _> = logs.map(|log| (log.id, log)).collect();
        let mut nodes = BTreeMap::new();
        for entry in std::fs::read_dir(cluster_directory)? {
            let entry = entry?;
            if let Some(("satellite" | "gateway", number)) = entry.file_name().to_string_lossy().split_once('-') {
                nodes.insert(number.parse()?, NodeLog::read_directory(&entry.path().join("logs"))?);
            }
        }
        Ok(Self {
            speed: ClockConfig::read_file(&cluster_directory.join("clock.toml"))?.speed,
            faults: Faults::default(),
            logs,
            records,
            python_records: Vec::new(),
            fingerprints: Vec::new(),
            audits: Vec::new(),
            nodes,
            schedule_updates: read_schedule_updates(cluster_directory)?,
            genesis,
        })
    }
}

fn read_in_parallel<T: Send>(paths: &[PathBuf], read_path: fn(&Path) -> anyhow::Result<T>) -> anyhow::Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = paths.iter().map(|path| scope.spawn(move || read_path(path))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a reader does not panic")).collect()
    })
}

struct Checker<'a> {
    run: &'a Observations,
    genesis_hash: Hash,
    /// The heads of all records, by position, and the newest of them.
    heads: BTreeMap<(u32, u64), &'a Head>,
    final_head: &'a Head,
    /// The first stored submission with each content.
    stored: HashMap<Hash, (LogId, &'a StoredSubmission)>,
    /// Where each digest of [`StoredLog::packet_digests`] is.
    digest_locations: HashMap<Hash, Vec<Location>>,
    /// The size of the largest anchor of each log that matches the stored tree: in a final head, or in a withheld log also a
    /// witnessed one that the final anchor extends.
    proven_sizes: HashMap<LogId, u64>,
    report: Mutex<Report>,
}

pub fn check_run(run: &Observations) -> anyhow::Result<Report> {
    let heads: BTreeMap<_, _> =
        run.records.iter().flat_map(Record::list_heads).map(|(_, head)| (head.position, head)).collect();
    let final_head = *heads.values().next_back().context("no record holds a root head")?;
    let genesis_hash = signatures::compute_genesis_hash(&run.genesis);
    let mut checker = Checker {
        run,
        genesis_hash,
        heads,
        final_head,
        stored: HashMap::new(),
        proven_sizes: HashMap::new(),
        digest_locations: digests::index_digests(run),
        report: Mutex::default(),
    };
    checker.index_logs();
    let anchors = checker.heads.values().flat_map(|head| &head.anchors).map(|(anchor, _)| anchor);
    let proven = anchors.filter(|anchor| checker.compute_root(anchor.log, anchor.size) == Some(anchor.root));
    checker.proven_sizes = proven.map(|anchor| (anchor.log, anchor.size)).collect();
    let extended_sizes = withheld::find_extended_sizes(run, final_head, &checker.proven_sizes);
    for checkpoint in withheld::list_witnessed_checkpoints(run) {
        let is_stored = checker.compute_root(checkpoint.log, checkpoint.size) == Some(checkpoint.root);
        if is_stored && extended_sizes.get(&checkpoint.log) >= Some(&checkpoint.size) {
            let proven_size = checker.proven_sizes.entry(checkpoint.log).or_default();
            *proven_size = checkpoint.size.max(*proven_size);
        }
    }
    let checker = &checker;
    std::thread::scope(|scope| {
        for record in &run.records {
            scope.spawn(|| checker.check_submissions(record));
            scope.spawn(|| checker.check_reads(record));
            scope.spawn(|| checker.check_subscription(record));
            scope.spawn(|| checker.check_histories(record));
            scope.spawn(|| checker.check_services(record));
        }
        for record in &run.python_records {
            scope.spawn(|| checker.check_reads(record));
            scope.spawn(|| checker.check_services(record));
            scope.spawn(|| checker.check_writes(record));
        }
        checker.check_stores();
        checker.check_mirrors();
        checker.check_audits();
        checker.check_revocations();
        checker.check_governance();
        checker.check_bookings();
        checker.check_root();
        checker.check_commands();
    });
    Ok(std::mem::take(&mut checker.report.lock()))
}

impl Checker<'_> {
    /// Counts one evaluation of `rule`, and a violation unless `condition` holds.
    fn require(&self, rule: Rule, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.report.lock().add_evaluation(rule, (!condition).then(describe_violation));
    }

    fn add_count(&self, name: impl Into<String>, count: u64) {
        *self.report.lock().counts.entry(name.into()).or_default() += count;
    }

    /// Returns how many of the stored entries of `log` the final head has anchored.
    fn get_anchored_size(&self, log: LogId) -> u64 {
        match self.run.faults.is_withheld(log) {
            true => self.proven_sizes.get(&log).copied().unwrap_or(0),
            false => self.final_head.get_anchor_size(log),
        }
    }

    fn is_anchored(&self, location: Location) -> bool {
        location.index < self.get_anchored_size(location.log)
    }

    /// Returns whether a declared fault can have taken the entry at `location`, or those that followed it.
    fn may_be_orphaned(&self, location: Location) -> bool {
        let faults = &self.run.faults;
        faults.may_lose_entries(location.log) || (faults.is_withheld(location.log) && !self.is_anchored(location))
    }

    /// Returns whether the root has anchored a withheld tree at `location`, so that nobody can prove any status there.
    fn is_under_withheld_anchor(&self, Location { log, index }: Location) -> bool {
        (self.get_anchored_size(log)..self.final_head.get_anchor_size(log)).contains(&index)
    }

    fn compute_root(&self, log: LogId, size: u64) -> Option<Hash> {
        // The last epoch of a retired center has no store.
        self.run.logs.get(&log).map_or(&Tree::default(), |stored| &stored.tree).compute_root(size)
    }

    fn get_leaf_hashes(&self, start: Location, entry_count: u64) -> Option<&[Hash]> {
        let leaf_hashes = self.run.logs.get(&start.log)?.tree.get_leaf_hashes();
        leaf_hashes.get(start.index as usize..)?.get(..entry_count as usize)
    }
}

/// Returns the newest of a session's `heads` that was recorded before `time_us`.
fn find_known_head<'a>(heads: &[(u64, &'a Head)], time_us: u64) -> Option<&'a Head> {
    heads[..heads.partition_point(|(head_us, _)| *head_us < time_us)].last().map(|(_, head)| *head)
}
