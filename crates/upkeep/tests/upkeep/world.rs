//! One volume, the files that it should hold, and a writer and steward in one.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use tarn_format::Framing;

use bytes::Bytes;
use tarn_chunks::{CacheConfig, ReadError, Reader};
use tarn_format::*;
use tarn_host::{HostRef, TokioHost};
use tarn_index::Merge;
use tarn_store::{MemoryBackend, Store};
use tarn_upkeep::{Compacted, Revision, Upkeep, UpkeepError};

pub(crate) const VOLUME: VolumeId = VolumeId(7);
pub(crate) const WRITER: WriterId = WriterId(5);

pub(crate) struct World {
    pub(crate) host: HostRef,
    pub(crate) backend: Arc<MemoryBackend>,
    pub(crate) store: Store,
    pub(crate) upkeep: Upkeep,
    pub(crate) head: Head,
    /// What each file should hold, orphans included.
    pub(crate) files: BTreeMap<Ino, File>,
    uncheckpointed: Vec<DurableBatch>,
    counter: u64,
    pub(crate) frozen_runs: usize,
}

#[derive(Default)]
pub(crate) struct File {
    pub(crate) content: Vec<u8>,
    pub(crate) unlinked: bool,
    pub(crate) directory: Ino,
    extents: BTreeMap<u64, Extent>,
}

impl World {
    pub(crate) fn new() -> Self {
        let (host, backend) = (TokioHost::seeded(1), Arc::new(MemoryBackend::new()));
        let store = Store::new(host.clone(), backend.clone());
        let mut head = Head::new(VOLUME, [0; 32], Manifest::default());
        (head.epoch, head.next_writer) = (Epoch(2), WriterId(WRITER.0 + 1));
        head.members.push(Member {
            levels: tarn_format::Levels::SPOKEN,
            writer: WRITER,
            seat: Seat(0),
            address: String::new(),
            checkpointed_slot: 0,
            checkpointed_sequence: 0,
            end: None,
            is_read_only: false,
            namespace: None,
        });
        let upkeep = Upkeep::new(host.clone(), store.clone(), reader(&host, &store), head.epoch);
        let (files, uncheckpointed, counter, frozen_runs) = Default::default();
        Self { host, backend, store, upkeep, head, files, uncheckpointed, counter, frozen_runs }
    }

    /// A new steward, with an empty cache.
    pub(crate) fn restart(&mut self) {
        self.head.epoch.0 += 1;
        let reader = reader(&self.host, &self.store);
        self.upkeep = Upkeep::new(self.host.clone(), self.store.clone(), reader, self.head.epoch);
        self.frozen_runs = 0;
    }

    /// Writes random bytes as one chunk: in a pack of its own if it is large, or else inline.
    pub(crate) fn write(&mut self, ino: Ino, start: usize, length: usize) {
        self.counter += 1;
        let id = ChunkId { writer: WRITER, number: self.counter };
        let words = std::iter::repeat_with(|| self.host.random().to_le_bytes());
        let bytes: Vec<u8> = words.flatten().take(length).collect();
        let file = self.files.entry(ino).or_default();
        let overwritten = length.min(file.content.len().saturating_sub(start));
        file.content.resize(file.content.len().max(start + length), 0);
        file.content[start..start + length].copy_from_slice(&bytes);
        let mut changes = file.overlay(ino, start as u64, length as u32, id);
        changes.push(placed(ino, (!file.unlinked).into(), Kind::File, file.directory));

        let frame = Framing::plain(VOLUME).encode(Identity::Chunk(id), &bytes);
        if length < 100_000 {
            let chunk = InlineChunk { ino, id, length: frame.len() as u32 };
            return self.commit(changes, vec![(chunk, frame)], overwritten);
        }
        let mut pack = PackBuilder::new(ObjectId::Pack { writer: WRITER, number: self.counter });
        changes.push((Key::new(ino, Part::Chunk(id)), Some(pack.push(&frame).encode())));
        let (object, body) = pack.finish();
        changes.push((Key::pack(object), Some((body.len() as u64).encode())));
        self.backend.overwrite(&object.to_string(), body);
        self.commit(changes, Vec::new(), overwritten);
    }

    pub(crate) fn make_directory(&mut self, ino: Ino, parent: Ino) {
        self.commit_metadata(vec![placed(ino, 2, Kind::Directory, parent)]);
    }

    pub(crate) fn unlink(&mut self, ino: Ino) {
        if let Some(file) = self.files.get_mut(&ino) {
            file.unlinked = true;
            let size = file.content.len();
            self.commit(vec![attributes(ino, 0)], Vec::new(), size);
        }
    }

    pub(crate) fn commit(
        &mut self,
        changes: Vec<Change>,
        inline: Vec<(InlineChunk, Bytes)>,
        freed: usize,
    ) {
        self.counter += 1;
        let (chunks, frames) = inline.into_iter().unzip();
        let batch = Arc::new(Batch {
            id: BatchId { writer: WRITER, sequence: self.counter },
            stamp: self.counter,
            changes: changes.into_iter().collect::<BTreeMap<_, _>>().into_iter().collect(),
            chunks,
            freed_bytes: freed as u64,
        });
        let object = ObjectId::Segment { writer: WRITER, slot: self.counter };
        let (body, durable) = segment::encode(
            &Framing::plain(VOLUME),
            object,
            0,
            &[LooseBatch { batch, frames, is_marked: false }],
        );
        self.backend.overwrite(&object.to_string(), body);
        self.uncheckpointed.extend(durable);
    }

    /// Commits changes of any size, since it skips storing the segment that a checkpoint would not
    /// read.
    pub(crate) fn commit_metadata(&mut self, mut changes: Vec<Change>) {
        self.counter += 1;
        changes.sort_by(|(left, _), (right, _)| left.cmp(right));
        let (id, stamp) = (BatchId { writer: WRITER, sequence: self.counter }, self.counter);
        let batch = Arc::new(Batch { id, stamp, changes, chunks: Vec::new(), freed_bytes: 0 });
        let segment = ObjectId::Segment { writer: WRITER, slot: self.counter };
        self.uncheckpointed.push(DurableBatch { batch, segment, payload_offset: 0 });
    }

    pub(crate) fn last_segment(&self) -> ObjectId {
        self.uncheckpointed.last().unwrap().segment
    }

    pub(crate) async fn checkpoint(&mut self) {
        self.try_checkpoint().await.unwrap();
    }

    /// Checkpoints as a steward does, sparing the segments that are stranded.
    pub(crate) async fn checkpoint_sparingly(&mut self) {
        let batches = mem::take(&mut self.uncheckpointed);
        let mut revision = self.upkeep.checkpoint(&self.head.manifest, &batches, 0).await.unwrap();
        let segments = batches.iter().map(|durable| durable.segment);
        revision.garbage.extend(
            segments.filter(|segment| !revision.stranded.contains(segment)).map(|it| (it, 0)),
        );
        self.accept(revision).await;
    }

    pub(crate) async fn try_checkpoint(&mut self) -> Result<(), UpkeepError> {
        let batches = mem::take(&mut self.uncheckpointed);
        let checkpointed =
            self.upkeep.checkpoint(&self.head.manifest, &batches, self.frozen_runs).await;
        let mut revision = checkpointed?;
        revision.garbage.extend(batches.iter().map(|durable| (durable.segment, 0)));
        self.accept(revision).await;
        Ok(())
    }

    /// Surveys and compacts, condemning the orphans that are not `open`.
    pub(crate) async fn start_compaction(
        &mut self,
        open: impl Fn(Ino) -> bool,
    ) -> Result<Compacted, UpkeepError> {
        let survey = self.upkeep.survey(&self.head).await?;
        let condemned: BTreeSet<_> =
            survey.orphans().into_iter().filter(|ino| !open(*ino)).collect();
        for ino in &condemned {
            assert!(self.files.remove(ino).is_none_or(|file| file.unlinked), "{ino} is no orphan");
        }
        self.frozen_runs = self.head.manifest.runs.len();
        self.upkeep.compact(survey, &condemned).await
    }

    pub(crate) async fn finish_compaction(&mut self, compacted: Compacted) {
        self.frozen_runs = 0;
        self.accept(compacted.apply(&self.head.manifest)).await;
    }

    pub(crate) async fn compact(&mut self) {
        let compacted = self.start_compaction(|_| false).await.unwrap();
        self.finish_compaction(compacted).await;
    }

    async fn accept(&mut self, Revision { manifest, garbage, .. }: Revision) {
        self.head.manifest = manifest;
        let keys: Vec<_> = garbage.keys().map(ToString::to_string).collect();
        self.store.delete(&keys).await.unwrap();
    }

    /// The live keys of the index.
    pub(crate) async fn index(&self) -> BTreeMap<Key, Bytes> {
        let reader = reader(&self.host, &self.store);
        let mut merge =
            Merge::open(&reader, &self.head.manifest.runs, BTreeMap::new()).await.unwrap();
        let mut index = BTreeMap::new();
        while let Some((key, value)) = merge.next_live().await.unwrap() {
            index.insert(key, value);
        }
        index
    }

    /// How many live keys the index has.
    pub(crate) async fn count_keys(&self) -> u64 {
        let reader = reader(&self.host, &self.store);
        let mut merge =
            Merge::open(&reader, &self.head.manifest.runs, BTreeMap::new()).await.unwrap();
        let mut count = 0;
        while merge.next_live().await.unwrap().is_some() {
            count += 1;
        }
        count
    }

    /// Reads every file from the store with an empty cache, and returns those that give errors.
    pub(crate) async fn verify(&self) -> Vec<(Ino, ReadError)> {
        let (reader, index) = (reader(&self.host, &self.store), self.index().await);
        let mut unreadable = Vec::new();
        for (&ino, file) in &self.files {
            match read(&reader, &index, ino).await {
                Ok(content) => assert!(content == file.content, "inode {ino} has wrong bytes"),
                Err(error) => unreadable.push((ino, error)),
            }
        }
        unreadable
    }

    pub(crate) fn objects(&self) -> BTreeMap<ObjectId, u64> {
        let object =
            |(key, body): (String, Bytes)| Some((ObjectId::parse(&key)?, body.len() as u64));
        self.backend.snapshot().into_iter().filter_map(object).collect()
    }
}

impl File {
    /// Puts a new extent over the old ones, and returns the changes to their keys.
    fn overlay(&mut self, ino: Ino, start: u64, length: u32, chunk: ChunkId) -> Vec<Change> {
        let end = start + u64::from(length);
        let overlaps = |last: &u64, old: &mut Extent| last - u64::from(old.length) < end;
        let covered: Vec<_> = self.extents.extract_if(start + 1.., overlaps).collect();
        let mut pieces = vec![(end, Extent { length, chunk, skip: 0 })];
        for &(old_end, old) in &covered {
            let old_start = old_end - u64::from(old.length);
            if old_start < start {
                pieces.push((start, Extent { length: (start - old_start) as u32, ..old }));
            }
            if end < old_end {
                let cut = (end - old_start) as u32;
                pieces.push((
                    old_end,
                    Extent { length: old.length - cut, skip: old.skip + cut, ..old },
                ));
            }
        }
        self.extents.extend(pieces.iter().copied());
        let key = |end| Key::new(ino, Part::Extent(end));
        let deletes = covered.iter().map(|(end, _)| (key(*end), None));
        deletes
            .chain(pieces.iter().map(|(end, extent)| (key(*end), Some(extent.encode()))))
            .collect()
    }
}

async fn read(
    reader: &Reader,
    index: &BTreeMap<Key, Bytes>,
    ino: Ino,
) -> Result<Vec<u8>, ReadError> {
    let mut content = Vec::new();
    for (key, value) in index.range(Key::family(ino, Part::Extent(0))) {
        let Some(Part::Extent(end)) = key.part() else { unreachable!() };
        let Extent { length, chunk, skip } = Extent::decode(value).unwrap();
        let place = Place::decode(&index[&Key::new(ino, Part::Chunk(chunk))]).unwrap();
        content.resize(end as usize - length as usize, 0);
        content.extend(&reader.chunk(chunk, place).await?[skip as usize..][..length as usize]);
    }
    Ok(content)
}

pub(crate) fn reader(host: &HostRef, store: &Store) -> Reader {
    let cache = CacheConfig { memory_bytes: 32 << 20, disk: None };
    Reader::new(host.clone(), store.clone(), None, Framing::plain(VOLUME), cache)
}

/// Upkeep looks at nothing but the links.
pub(crate) fn attributes(ino: Ino, links: u32) -> Change {
    placed(ino, links, Kind::File, Ino(0))
}

fn placed(ino: Ino, links: u32, kind: Kind, parent: Ino) -> Change {
    let zeros = Attributes::decode(&[0; 13]).unwrap();
    (Key::first_of(ino), Some(Attributes { links, kind, parent, ..zeros }.encode()))
}
