//! A directory with one file per timestamped root head. The names sort in the order of the heads.

use anyhow::{Context, ensure};
use orbital_evidence::{StampedHead, TimestampFile};
use orbital_protocol::{BlockHeader, LogId};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const NAME_PREFIX: &str = "head-";

pub struct HeadStore(PathBuf);

fn read_head(path: &Path) -> anyhow::Result<StampedHead> {
    let read_file = || {
        let head = TimestampFile::read_file(path)?.heads.pop().context("it has no head")?;
        head.parse_token()?;
        anyhow::Ok(head)
    };
    read_file().with_context(|| format!("{} is damaged; restore or remove it", path.display()))
}

impl HeadStore {
    pub fn new(directory: PathBuf) -> Self {
        Self(directory)
    }

    fn get_path(&self, header: &BlockHeader) -> PathBuf {
        self.0.join(format!("{NAME_PREFIX}{:010}-{:020}.json", header.committee_epoch, header.height))
    }

    pub fn find_head(&self, header: &BlockHeader) -> anyhow::Result<Option<StampedHead>> {
        let path = self.get_path(header);
        let head = path.exists().then(|| read_head(&path)).transpose()?;
        let is_same_fleet = head.as_ref().is_none_or(|head| head.header == *header);
        ensure!(
            is_same_fleet,
            "{} has another head of that height; each fleet needs its own directory",
            path.display()
        );
        Ok(head)
    }

    pub fn add_head(&self, head: &StampedHead) -> anyhow::Result<()> {
        Ok(orbital_config::write_text(&self.get_path(&head.header), &TimestampFile::new(vec![head.clone()]).to_json())?)
    }

    /// Oldest first.
    pub fn list_paths(&self) -> anyhow::Result<Vec<PathBuf>> {
        let children = match std::fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.and_then(|children| children.collect::<Result<Vec<_>, _>>()),
        };
        let names = children
            .with_context(|| format!("cannot read {}", self.0.display()))?
            .into_iter()
            .map(|child| child.file_name());
        let is_head = |name: &str| name.starts_with(NAME_PREFIX) && name.ends_with(".json");
        let mut names = Vec::from_iter(names.filter(|name| name.to_str().is_some_and(is_head)));
        names.sort_unstable();
        Ok(names.into_iter().map(|name| self.0.join(name)).collect())
    }

    /// Returns the first of `paths` whose anchor of `log` holds `index`. Anchors never shrink.
    pub fn find_earliest_head(mut paths: &[PathBuf], log: LogId, index: u64) -> anyhow::Result<Option<StampedHead>> {
        let mut earliest = None;
        while !paths.is_empty() {
            let middle = paths.len() / 2;
            let head = read_head(&paths[middle])?;
            if head.get_anchor(log).is_some_and(|anchor| index < anchor.size) {
                (earliest, paths) = (Some(head), &paths[..middle]);
            } else {
                paths = &paths[middle + 1..];
            }
        }
        Ok(earliest)
    }
}
