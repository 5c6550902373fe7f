//! The objects of one epoch that concern its [group](crate::shards), and the reads that use the shards.

use super::{LogArchive, ObjectStore, discard_corrupt, get_part_name};
use crate::StorageError;
use crate::local_reads::check_archive_access;
use crate::shards::{ArchiveGroup, PartShards, find_relative_location, resolve_location};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

pub(super) const GROUP_NAME: &str = "group";

type OpenLocation = fn(&str) -> io::Result<Arc<dyn ObjectStore>>;

#[derive(Clone)]
pub(super) enum GroupSource {
    Configured(Option<ArchiveGroup>),
    /// The `group` object, which is read at the first use, and the locations that replace those in it.
    Stored(OpenLocation, Vec<String>, Arc<OnceLock<Option<ArchiveGroup>>>),
}

impl Default for GroupSource {
    fn default() -> Self {
        Self::Configured(None)
    }
}

/// Counts of parts from the start of the record stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ShardProgress {
    pub sharded_count: u64,
    /// The full copies of these parts are deleted, as far as the group allows.
    pub compacted_count: u64,
    /// The current pass has checked these shards.
    pub scrubbed_count: u64,
}

#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct GroupObject {
    /// The directory above `epoch-E` in each member, relative to the one in this archive.
    locations: Vec<String>,
    own_index: u32,
    progress: ShardProgress,
}

impl LogArchive {
    /// The member at the own index of `group` must be this archive.
    pub fn with_group(self, group: Option<ArchiveGroup>) -> Self {
        Self { group: GroupSource::Configured(group), ..self }
    }

    /// Reads shards from `locations`, or, if there are none, from the archives that this one names. It must have no prefix.
    pub fn with_stored_group(self, open_location: OpenLocation, locations: Vec<String>) -> Self {
        Self { group: GroupSource::Stored(open_location, locations, Arc::default()), ..self }
    }

    pub(super) fn get_group(&self) -> Result<Option<&ArchiveGroup>, StorageError> {
        let (open_location, new_locations, group) = match &self.group {
            GroupSource::Configured(group) => return Ok(group.as_ref()),
            GroupSource::Stored(open_location, locations, group) => (open_location, locations, group),
        };
        if let Some(group) = group.get() {
            return Ok(group.as_ref());
        }
        let (locations, own_index) = match self.read_value::<GroupObject>(GROUP_NAME) {
            Ok(Some(stored)) if new_locations.is_empty() => (stored.locations, Some(stored.own_index as usize)),
            Ok(Some(stored)) => (new_locations.clone(), Some(stored.own_index as usize)),
            Ok(None) => (Vec::new(), None),
            // The full copies and the shards of `new_locations` remain readable. An audit lists the object.
            Err(StorageError::Corrupt { .. }) => (new_locations.clone(), None),
            Err(error) => return Err(error),
        };
        let open_member = |(index, location): (usize, &String)| {
            if Some(index) == own_index {
                return Ok(self.objects.clone());
            }
            open_location(&resolve_location(self.objects.get_location(), location))
        };
        let members = locations.iter().enumerate().map(open_member).collect::<Result<_, _>>();
        let members = members.map_err(|source| StorageError::Archive { path: self.get_path(GROUP_NAME), source })?;
        let stored_group = ArchiveGroup::new(members, own_index);
        Ok(group.get_or_init(|| stored_group).as_ref())
    }

    /// Lists the archives of the group, this one included, or none if there is no group.
    pub fn list_group_locations(&self) -> Result<Vec<String>, StorageError> {
        Ok(self.get_group()?.into_iter().flat_map(ArchiveGroup::list_locations).map(String::from).collect())
    }

    /// Returns whether a [`Sharder`](crate::log::Sharder) keeps the released parts of this archive.
    pub fn is_group_member(&self) -> bool {
        matches!(&self.group, GroupSource::Configured(Some(group)) if group.get_own_index().is_some())
    }

    /// Returns the stored progress of a member. Fails if its shards are for another index or group size.
    pub(crate) fn claim_shard_index(&self) -> Result<Option<ShardProgress>, StorageError> {
        let Some(expected) = self.create_group_object(ShardProgress::default()) else { return Ok(None) };
        let stored = discard_corrupt(self.read_value::<GroupObject>(GROUP_NAME))?;
        let get_position = |object: &GroupObject| (object.own_index + 1, object.locations.len());
        let progress = match stored {
            Some(stored) if get_position(&stored) != get_position(&expected) => {
                let (shard_number, shard_count) = get_position(&stored);
                return Err(StorageError::WrongShard { path: self.get_path(""), shard_number, shard_count });
            }
            stored => stored.map(|stored| stored.progress).unwrap_or_default(),
        };
        self.write_shard_progress(progress)?;
        Ok(Some(progress))
    }

    /// Writes only if the object differs.
    pub(crate) fn write_shard_progress(&self, progress: ShardProgress) -> Result<(), StorageError> {
        match self.create_group_object(progress) {
            Some(object) if discard_corrupt(self.read_value(GROUP_NAME))?.as_ref() != Some(&object) => {
                self.write_value(GROUP_NAME, &object)
            }
            _ => Ok(()),
        }
    }

    fn create_group_object(&self, progress: ShardProgress) -> Option<GroupObject> {
        let GroupSource::Configured(Some(group)) = &self.group else { return None };
        let add_prefix = |location: &str| format!("{location}/{}", self.prefix);
        let base = add_prefix(self.objects.get_location());
        let locations = group.list_locations().map(|location| find_relative_location(&base, &add_prefix(location)));
        Some(GroupObject { locations: locations.collect(), own_index: group.get_own_index()? as u32, progress })
    }

    pub(crate) fn get_member_shards(&self, part_number: u64) -> PartShards<'_> {
        let GroupSource::Configured(Some(group)) = &self.group else { panic!("the archive is in no group") };
        group.get_shards(self.get_object_name(&get_shard_name(part_number)), part_number)
    }

    /// Returns `range` of a part from its shards or its full copy, and fewer bytes if neither has them.
    pub(super) fn read_part(&self, part_number: u64, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        check_archive_access().map_err(|error| self.describe_failure(part_number, error))?;
        let read_full_range = || self.read_object(&get_part_name(part_number), Some(range.clone()));
        let Some(group) = self.get_group()? else { return Ok(read_full_range()?.unwrap_or_default()) };
        let mut shards = group.get_shards(self.get_object_name(&get_shard_name(part_number)), part_number);
        let own_header = shards.read_own_header();
        if let Some(bytes) = own_header.as_ref().and_then(|header| shards.read_range(header, range.clone())) {
            return Ok(bytes);
        }
        // The other archives can serve a read although the own one fails.
        let full_result = match shards.take_error() {
            Some(error) if own_header.is_none() => Err(self.describe_failure(part_number, error)),
            _ => read_full_range(),
        };
        if let Ok(Some(bytes)) = full_result {
            return Ok(bytes);
        }
        let peers =
            if full_result.is_err() { shards.read_peer_headers_after_failure() } else { shards.read_peer_headers() };
        let trusted_header = peers.find_trusted_header().filter(|header| Some(*header) != own_header.as_ref());
        if let Some(bytes) = trusted_header.and_then(|header| shards.read_range(header, range.clone())) {
            return Ok(bytes);
        }
        full_result?;
        // An archive that does not answer may hold a shard, if there are any.
        match shards.take_error().filter(|_| own_header.is_some() || !peers.is_empty()) {
            Some(error) => Err(self.describe_failure(part_number, error)),
            None => Ok(Vec::new()),
        }
    }

    /// Sends no deletion for an absent object, since a bucket with versions would store each one.
    pub(crate) fn delete_full_part(&self, part_number: u64) -> Result<(), StorageError> {
        let name = get_part_name(part_number);
        if self.read_object(&name, Some(0..1))?.is_none() {
            return Ok(());
        }
        let result = self.objects.delete_object(&self.get_object_name(&name));
        result.map_err(|source| StorageError::Archive { path: self.get_path(&name), source })
    }

    pub(crate) fn describe_failure(&self, part_number: u64, source: io::Error) -> StorageError {
        StorageError::Archive { path: self.get_path(&get_shard_name(part_number)), source }
    }

    pub(crate) fn describe_shard_loss(&self, part_number: u64) -> StorageError {
        StorageError::Corrupt { path: self.get_path(&get_shard_name(part_number)), offset: 0 }
    }
}

pub(super) fn get_shard_name(part_number: u64) -> String {
    format!("shard-{part_number:08}")
}
