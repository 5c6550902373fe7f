//! The sites of a center, and the site that serves each ground pass.
//!
//! A contact names only its center, so nodes and plan changes know no sites. Plan files and predictions carry them for
//! those who book antennas.

use crate::{MissionTime, NodeId, Pass};
use std::collections::BTreeMap;

/// Antennas at one location, of which any can serve any of its passes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub center: NodeId,
    /// Unique within the center.
    pub name: String,
    pub antenna_count: u8,
}

#[derive(Clone, Debug, Default)]
pub struct Sites {
    sites: Vec<Site>,
    /// By satellite and center, in the order of their starts.
    passes: BTreeMap<[NodeId; 2], Vec<SitePass>>,
    longest_pass_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct SitePass {
    start: MissionTime,
    end: MissionTime,
    site_index: u16,
}

impl Site {
    pub const MAX_COUNT: usize = 1000;

    /// Checks the fields of a site that a file declares.
    pub fn parse_fields(center: NodeId, name: &str, antenna_count: &str) -> Result<Self, String> {
        if !center.is_center() {
            return Err(format!("site `{name:.40}` belongs to node {center}, which is not a center"));
        }
        if name.is_empty() || name.contains(char::is_control) {
            return Err(format!("the name of a site of center {center} is empty or has a control character"));
        }
        let count = crate::table::parse_integer(antenna_count).filter(|count| *count > 0);
        let antenna_count = count.ok_or_else(|| format!("antenna_count `{antenna_count:.40}` is not 1 to 255"))?;
        Ok(Self { center, name: name.to_owned(), antenna_count })
    }

    /// Returns the index of this site in `sites`, to which it is appended if it is new.
    pub(crate) fn insert_into(self, sites: &mut Vec<Self>) -> Result<u16, String> {
        let index = sites.iter().position(|site| (site.center, &site.name) == (self.center, &self.name));
        match index {
            Some(index) if sites[index] == self => Ok(index as u16),
            Some(index) => Err(format!(
                "site `{:.40}` of center {} has both antenna_count {} and {}",
                self.name, self.center, sites[index].antenna_count, self.antenna_count
            )),
            None if sites.len() == Self::MAX_COUNT => Err(format!("a plan has at most {} sites", Self::MAX_COUNT)),
            None => {
                sites.push(self);
                Ok(sites.len() as u16 - 1)
            }
        }
    }
}

impl Sites {
    /// Each of `passes` comes with an index into `sites`.
    pub fn new(sites: Vec<Site>, passes: impl IntoIterator<Item = (Pass, u16)>) -> Self {
        let mut result = Self { sites, ..Self::default() };
        for (pass, site_index) in passes {
            assert_eq!(result.sites[usize::from(site_index)].center, pass.peer, "{pass} is at another center's site");
            result.longest_pass_ms = result.longest_pass_ms.max(pass.end.get_ms_since(pass.start));
            let site_pass = SitePass { start: pass.start, end: pass.end, site_index };
            result.passes.entry(pass.get_nodes()).or_default().push(site_pass);
        }
        for passes in result.passes.values_mut() {
            passes.sort_unstable();
            passes.dedup_by_key(|pass| (pass.start, pass.end));
        }
        result
    }

    pub fn list_sites(&self) -> &[Site] {
        &self.sites
    }

    /// Returns the index of the site that serves `pass`. A pass from an earlier prediction has other times, so it takes
    /// the site of the closest pass that it overlaps.
    pub fn find_site_index(&self, pass: &Pass) -> Option<u16> {
        let passes = self.passes.get(&pass.get_nodes())?;
        let started = passes[..passes.partition_point(|other| other.start < pass.end)].iter().rev();
        let overlapping = started
            .take_while(|other| other.start.add_ms(self.longest_pass_ms) > pass.start)
            .filter(|other| other.end > pass.start);
        let compute_distance =
            |other: &&SitePass| other.start.0.abs_diff(pass.start.0) + other.end.0.abs_diff(pass.end.0);
        overlapping.min_by_key(compute_distance).map(|other| other.site_index)
    }

    pub fn find_site(&self, pass: &Pass) -> Option<&Site> {
        self.find_site_index(pass).map(|index| &self.sites[usize::from(index)])
    }

    /// Returns the same sites, with each pass `offset_ms` later.
    pub fn shift_passes(&self, offset_ms: u64) -> Self {
        let shift_pass = |(pass, index): (Pass, u16)| {
            (Pass { start: pass.start.add_ms(offset_ms), end: pass.end.add_ms(offset_ms), ..pass }, index)
        };
        Self::new(self.sites.clone(), self.list_passes().map(shift_pass))
    }

    /// Returns the sites and passes of both. Where their antenna counts differ, that of `other` applies.
    pub(crate) fn merge_sites(&self, other: &Self) -> Self {
        let mut sites = other.sites.clone();
        let mut find_or_append = |site: &Site| {
            let index = sites.iter().position(|known| (known.center, &known.name) == (site.center, &site.name));
            index.unwrap_or_else(|| {
                sites.push(site.clone());
                sites.len() - 1
            }) as u16
        };
        let indexes = Vec::from_iter(self.sites.iter().map(&mut find_or_append));
        let own_passes = self.list_passes().map(|(pass, index)| (pass, indexes[usize::from(index)]));
        Self::new(sites, other.list_passes().chain(own_passes))
    }

    fn list_passes(&self) -> impl Iterator<Item = (Pass, u16)> {
        self.passes.iter().flat_map(|(&[satellite, peer], passes)| {
            let convert_pass =
                move |pass: &SitePass| (Pass { start: pass.start, end: pass.end, satellite, peer }, pass.site_index);
            passes.iter().map(convert_pass)
        })
    }
}
