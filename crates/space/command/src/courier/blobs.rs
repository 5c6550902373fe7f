//! The blobs that a node holds or is collecting.

use super::{Limits, RETENTION_MS, Share, ShareUsage};
use crate::{Blob, BlobDisk, BlobRecord, Chunk, ChunkError, StoredBlobs};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::gateway::OrderSummary;
use orbital_protocol::{BlobId, Hash, MAX_IMAGE_BYTES, MissionTime, NodeId, PrincipalId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A small upload is charged as much as keeps their number below this.
pub const MAX_UPLOAD_COUNT: usize = 1024;
/// For the uploads that no command names yet. One principal gets half, which is two of the largest images.
const MAX_UNNAMED_UPLOAD_BYTES: u64 = 256 << 20;
const MAX_ANNOUNCED_LOAD_COUNT: usize = 8192;
/// The share of the uploads whose commands have ended. No satellite has this number, and earlier releases can decode it.
const ENDED_SHARE: Share = Share::Satellite(NodeId(0));

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub time: MissionTime,
    pub share: Share,
}

/// The need of one load for space in the store.
#[derive(Clone, Copy)]
pub struct ImageClaim {
    pub image: BlobId,
    /// The transfer cannot wait until another load has run.
    pub is_urgent: bool,
    /// When this node received the load.
    pub received_at: MissionTime,
}

pub struct BlobStore {
    max_bytes: u64,
    has_backups: bool,
    disk: Option<Arc<dyn BlobDisk>>,
    /// The records to delete.
    obsolete_names: Vec<Hash>,
    blobs: BTreeMap<BlobId, Blob>,
    /// The registry's blobs, then the images of held commands in the order of their transfer, as far as they fit in `max_bytes`.
    needed: Vec<BlobId>,
    /// The images of urgent claims that do not fit.
    displaced: BTreeSet<BlobId>,
    /// The latest [`ImageClaim::received_at`] of each image.
    claim_times: BTreeMap<BlobId, MissionTime>,
    /// The open loads that clients have named for an upload. They may still await their approval.
    pub announced_loads: Vec<OrderSummary>,
    /// Blobs that a client has uploaded ahead of their command, to this gateway or to another.
    uploads: BTreeMap<BlobId, Upload>,
    changed: BTreeSet<BlobId>,
    has_unsaved_segment: bool,
    /// Increases whenever the requests, the offers or the displaced images may have changed.
    revision: u64,
}

impl BlobStore {
    /// The damaged or missing records of `stored` are written again.
    pub fn new(
        limits: &Limits,
        stored: StoredBlobs,
        uploads: BTreeMap<BlobId, Upload>,
        announced_loads: Vec<OrderSummary>,
    ) -> Self {
        let blobs = BTreeMap::from_iter(stored.blobs.into_iter().map(|blob| (blob.get_id(), blob)));
        Self {
            max_bytes: limits.blob_bytes,
            has_backups: limits.has_blob_backups,
            disk: stored.disk,
            obsolete_names: stored.obsolete_names,
            changed: blobs.keys().copied().collect(),
            has_unsaved_segment: false,
            blobs,
            needed: Vec::new(),
            displaced: BTreeSet::new(),
            claim_times: BTreeMap::new(),
            announced_loads,
            uploads,
            revision: 0,
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_blob(&self, id: BlobId) -> Option<&Blob> {
        self.blobs.get(&id)
    }

    pub fn get_uploads(&self) -> &BTreeMap<BlobId, Upload> {
        &self.uploads
    }

    /// Lists the incomplete blobs that this node needs, each with its number of missing chunks.
    pub fn list_requests(&self) -> Vec<(BlobId, u32)> {
        self.list_incomplete_blobs(self.needed.iter())
    }

    pub fn list_displaced_images(&self) -> impl Iterator<Item = BlobId> {
        self.displaced.iter().copied()
    }

    /// Lists the incomplete copies of other gateways' uploads, as far as [`Self::list_requests`] omits them.
    pub fn list_copy_requests(&self) -> Vec<(BlobId, u32)> {
        self.list_incomplete_blobs(self.uploads.keys().filter(|id| !self.needed.contains(id)))
    }

    /// Lists the complete uploads of which other gateways should have a copy.
    pub fn list_offers(&self, now: MissionTime) -> impl Iterator<Item = BlobId> {
        let recent = self.uploads.iter().filter(move |(_, upload)| now.0.abs_diff(upload.time.0) <= RETENTION_MS);
        recent
            .filter(|(_, upload)| upload.share != ENDED_SHARE)
            .map(|(id, _)| *id)
            .filter(|id| self.is_complete_upload(*id))
    }

    pub fn has_unsaved_blob(&self) -> bool {
        self.has_unsaved_segment || self.changed.iter().any(|id| self.is_complete_upload(*id))
    }

    fn is_complete_upload(&self, id: BlobId) -> bool {
        self.uploads.contains_key(&id) && self.get_blob(id).is_some_and(Blob::is_complete)
    }

    fn list_incomplete_blobs<'a>(&self, ids: impl Iterator<Item = &'a BlobId>) -> Vec<(BlobId, u32)> {
        let requests = ids.filter_map(|id| Some((*id, self.blobs.get(id)?.get_missing_count())));
        requests.filter(|(_, missing_count)| *missing_count > 0).collect()
    }

    /// Deletes every blob that is neither in `registered`, nor among the first `claims` that fit, nor an upload.
    /// `images` has those of `claims`, in the order of their transfer.
    /// `registered` is not charged, so that a satellite always has space for the largest images of two sets of signers.
    pub fn set_needed_blobs(&mut self, registered: Vec<BlobId>, claims: &[ImageClaim], images: Vec<BlobId>) {
        self.revision += 1;
        self.blobs.values_mut().for_each(|blob| blob.remove_damaged_segments());
        let named = BTreeSet::from_iter(registered.iter().chain(&images));
        let ended = self.needed.iter().copied().filter(|id| !named.contains(id) && !self.is_uploaded_again(*id));
        let ended = Vec::from_iter(ended);
        ended.into_iter().for_each(|id| self.release_upload(id));
        self.needed = registered;
        let mut free_bytes = self.max_bytes;
        let mut selected = BTreeSet::new();
        self.displaced.clear();
        self.claim_times.clear();
        for &ImageClaim { image, is_urgent, received_at } in claims {
            let claim_time = self.claim_times.entry(image).or_default();
            *claim_time = received_at.max(*claim_time);
            if selected.contains(&image) || self.needed.contains(&image) {
                continue;
            }
            if u64::from(image.size) <= free_bytes {
                free_bytes -= u64::from(image.size);
                selected.insert(image);
            } else if is_urgent {
                self.displaced.insert(image);
            }
        }
        self.needed.extend(images.into_iter().filter(|image| selected.remove(image)));
        for &id in &self.needed {
            self.blobs.entry(id).or_insert_with(|| Blob::create_empty(id));
        }
        self.delete_obsolete_blobs();
    }

    /// Returns whether `load` names an upload, and is new.
    pub fn announce_load(&mut self, uploader: PrincipalId, load: OrderSummary) -> bool {
        let loads = &mut self.announced_loads;
        let is_new = loads.len() < MAX_ANNOUNCED_LOAD_COUNT && !loads.contains(&load);
        let Some(upload) = load.image.and_then(|id| self.uploads.get_mut(&id)).filter(|_| is_new) else { return false };
        if upload.share == ENDED_SHARE {
            upload.share = Share::Uploader(uploader);
        }
        loads.push(load);
        true
    }

    pub fn remove_announced_loads(&mut self, has_ended: impl Fn(&OrderSummary) -> bool) {
        let ended = Vec::from_iter(self.announced_loads.extract_if(.., |load| has_ended(load)));
        ended.iter().filter_map(|load| load.image).for_each(|id| self.release_upload(id));
    }

    /// Returns whether the upload of `id` followed its last load. It is then for a load that is not announced, as in format 3.
    fn is_uploaded_again(&self, id: BlobId) -> bool {
        self.uploads.get(&id).zip(self.claim_times.get(&id)).is_some_and(|(upload, time)| upload.time > *time)
    }

    /// Makes an upload evictable, unless an announced load still names it.
    fn release_upload(&mut self, id: BlobId) {
        if self.announced_loads.iter().all(|load| load.image != Some(id)) {
            self.uploads.entry(id).and_modify(|upload| upload.share = ENDED_SHARE);
        }
    }

    fn delete_obsolete_blobs(&mut self) {
        let is_obsolete = |id: &BlobId, _: &mut Blob| !self.needed.contains(id) && !self.uploads.contains_key(id);
        let obsolete = Vec::from_iter(self.blobs.extract_if(.., is_obsolete).map(|(_, blob)| blob));
        // A load can name the digest of another blob with a wrong size, and so the records of that blob. It gets no chunk.
        let stored = obsolete.iter().filter(|blob| self.blobs.keys().all(|id| id.digest != blob.get_id().digest));
        self.obsolete_names.extend(stored.flat_map(|blob| Blob::list_record_names(blob.get_id())));
    }

    /// Returns whether the chunk was new. A chunk that is not needed now is ignored.
    pub fn insert_chunk(&mut self, id: BlobId, index: u32, chunk: Arc<Chunk>) -> Result<bool, ChunkError> {
        let blob = self.blobs.get_mut(&id).filter(|blob| blob.get_missing_count().checked_sub(1) == Some(index));
        let Some(blob) = blob else { return Ok(false) };
        blob.prepend_chunk(chunk)?;
        self.revision += u64::from(blob.is_complete());
        self.has_unsaved_segment |= blob.is_at_segment_boundary();
        self.changed.insert(id);
        Ok(true)
    }

    /// Returns `false` if the uploads that no command names have exhausted the store or the share of `uploader`.
    pub fn insert_upload(&mut self, now: MissionTime, uploader: PrincipalId, blob: Blob) -> bool {
        let id = blob.get_id();
        if !self.reserve_upload(now, id, Share::Uploader(uploader)) {
            return false;
        }
        self.blobs.insert(id, blob);
        self.changed.insert(id);
        true
    }

    /// Begins a copy of another gateway's upload, and returns whether that is new. No signature names its uploader, so all
    /// copies are in one share, and a faulty gateway cannot exhaust that of a client.
    pub fn insert_offer(&mut self, now: MissionTime, id: BlobId) -> bool {
        let is_new = (1..=MAX_IMAGE_BYTES).contains(&id.size)
            && !(self.uploads.contains_key(&id) && self.blobs.contains_key(&id))
            && self.reserve_upload(now, id, Share::Superseded);
        if is_new {
            self.blobs.entry(id).or_insert_with(|| Blob::create_empty(id));
        }
        is_new
    }

    /// Old uploads and those of ended commands are deleted only to make space, because a clock that is ahead must not lose an image.
    fn reserve_upload(&mut self, now: MissionTime, id: BlobId, share: Share) -> bool {
        self.revision += 1;
        if !self.has_upload_capacity(id, share) {
            self.uploads.retain(|_, upload| now.0.abs_diff(upload.time.0) <= RETENTION_MS);
            while !self.has_upload_capacity(id, share)
                && let Some(ended_id) = self.find_oldest_ended_upload()
            {
                self.uploads.remove(&ended_id);
            }
            self.delete_obsolete_blobs();
        }
        if !self.needed.contains(&id) && !self.has_upload_capacity(id, share) {
            return false;
        }
        self.uploads.insert(id, Upload { time: now, share });
        true
    }

    fn find_oldest_ended_upload(&self) -> Option<BlobId> {
        let ended = self.uploads.iter().filter(|(id, upload)| upload.share == ENDED_SHARE && !self.needed.contains(id));
        ended.min_by_key(|(_, upload)| upload.time).map(|(id, _)| *id)
    }

    fn has_upload_capacity(&self, id: BlobId, share: Share) -> bool {
        let capacity = self.max_bytes.min(MAX_UNNAMED_UPLOAD_BYTES) as usize;
        let others = self.uploads.iter().filter(|(other, _)| **other != id && !self.needed.contains(other));
        let charges = others.map(|(id, upload)| (upload.share, (id.size as usize).max(capacity / MAX_UPLOAD_COUNT)));
        ShareUsage::new(capacity, charges).has_capacity(share)
    }

    /// Returns the names of the records to write, and with `None` those to delete. `may_fall_back`: release a96668e5 must
    /// be able to read them.
    pub fn take_changes(&mut self, may_fall_back: bool) -> Vec<(Hash, Option<BlobRecord>)> {
        self.has_unsaved_segment = false;
        let mut changes = Vec::from_iter(self.obsolete_names.drain(..).map(|name| (name, None)));
        for id in std::mem::take(&mut self.changed) {
            let records = self.blobs.get_mut(&id).map(|blob| match may_fall_back {
                true => blob.take_whole_records(self.has_backups),
                false => blob.take_records(self.has_backups, self.disk.as_ref()),
            });
            changes.extend(records.into_iter().flatten().map(|(name, record)| (name, Some(record))));
        }
        changes
    }
}
