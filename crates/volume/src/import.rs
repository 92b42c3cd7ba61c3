//! Packing a local tree: files are read and compressed in parallel, and packed in inode order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tarn_format::{
    CHUNK_BYTES_MAX, ChunkId, Extent, Framing, Identity, Key, Manifest, Part, Place, Quota,
    QuotaKey, Time, Totals, Value, WriterId,
};
use tarn_upkeep::{Destination, Output};

use crate::groups::{Groups, group_of};
use crate::source::{Content, Cursor, Node, Origin, Origins, Source, changed};
use crate::{OnProgress, Progress, VolumeError};

/// With packs of 8 MiB and jobs of up to 2 MiB, these keep file bytes in memory under 200 MiB.
const UPLOADS_MAX: usize = 16;
const JOBS_MAX: usize = 16;
/// A thread is given about a chunk's worth of work, where a file counts as at least this much.
const FILE_COST_BYTES: u64 = 16 << 10;

/// The part of a file that becomes one chunk.
struct FilePart {
    origin: Origin,
    id: ChunkId,
    /// The file's change time when the tree was walked.
    changed: Time,
    range: Range<u64>,
}

/// Stores everything in `source`, and returns the top of its index.
pub(crate) async fn import(
    source: Arc<Source>,
    quota: Option<Quota>,
    framing: &Framing,
    destination: &Arc<Destination>,
    on_progress: OnProgress<'_>,
) -> Result<Manifest, VolumeError> {
    let (inodes, bytes_total) = (source.inodes, source.file_bytes);
    let mut progress = Progress { inodes, bytes_done: 0, bytes_total };
    on_progress(progress);

    let mut output = Output::new(destination, UPLOADS_MAX);
    let mut places = Groups::default();
    let jobs = source.files.clone().map(|(origins, root)| jobs(&source, origins, root));
    let mut encoded = stream::iter(jobs.into_iter().flatten())
        .map(|job| {
            let framing = framing.clone();
            tokio::task::spawn_blocking(move || job?.encode(&framing))
        })
        .buffered(JOBS_MAX)
        .boxed();
    while let Some(frames) = encoded.next().await {
        for (piece, frame) in frames.expect("encoding does not panic")? {
            progress.bytes_done += piece.length();
            places.push(group_of(piece.id.number), &output.push_frame(&frame).await?)?;
        }
        on_progress(progress);
    }
    source.clone().check_unchanged().await?;

    let mut of_inode_zero = BTreeMap::from_iter(output.close_packs().await?);
    if let Some(quota) = quota {
        of_inode_zero.insert(QuotaKey::Limits.key(), Some(quota.encode()));
        of_inode_zero.insert(QuotaKey::Base.key(), Some(source.usage.encode()));
    }
    for (key, value) in of_inode_zero {
        output.push_entry(&key, value.as_deref()).await?;
    }
    let (mut places, mut last_chunk) = (places.iter(), 0);
    for node in source.nodes() {
        let node = node?;
        let placed = cut(&node, &mut last_chunk).into_iter().zip(&mut places);
        let chunks: Vec<_> =
            placed.map(|(piece, place)| place.map(|it| (piece, it))).try_collect()?;
        for (key, value) in entries_of(&node, &chunks) {
            output.push_entry(&key, Some(&value)).await?;
        }
    }
    let runs = output.flush().await?;
    let bytes = output.packed_bytes();
    output.keep();
    let totals = Totals { inodes, live_bytes: bytes, stored_bytes: bytes, ..Totals::default() };
    Ok(Manifest { runs, totals, hint: None })
}

impl FilePart {
    fn length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The parts of `node`, whose chunks are numbered on from `last_chunk`.
fn cut(node: &Node, last_chunk: &mut u64) -> Vec<FilePart> {
    let Content::File(data) = &node.content else { return Vec::new() };
    let (mut pieces, changed) = (Vec::new(), node.attributes.changed);
    for range in data {
        for start in range.clone().step_by(CHUNK_BYTES_MAX) {
            *last_chunk += 1;
            let id = ChunkId { writer: WriterId(0), number: *last_chunk };
            let range = start..range.end.min(start + CHUNK_BYTES_MAX as u64);
            pieces.push(FilePart { origin: node.origin.clone(), id, changed, range });
        }
    }
    pieces
}

/// Pieces for one thread to read and compress.
struct Job {
    pieces: Vec<FilePart>,
    origins: Arc<Origins>,
    /// It starts at the first piece's directory, so that no job walks down from the root.
    cursor: Cursor,
}

fn jobs(
    source: &Source,
    origins: Arc<Origins>,
    mut cursor: Cursor,
) -> impl Iterator<Item = Result<Job, VolumeError>> + Send {
    let mut last_chunk = 0;
    let mut remaining = source.nodes().map_ok(move |node| cut(&node, &mut last_chunk)).flatten_ok();
    let mut next = move || {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < CHUNK_BYTES_MAX as u64
            && let Some(piece) = remaining.next().transpose()?
        {
            bytes += piece.length().max(FILE_COST_BYTES);
            pieces.push(piece);
        }
        let Some(first) = pieces.first() else { return Ok(None) };
        cursor.approach(&origins, &first.origin)?;
        Ok(Some(Job { pieces, origins: origins.clone(), cursor: cursor.clone() }))
    };
    std::iter::from_fn(move || next().transpose())
}

impl Job {
    fn encode(mut self, framing: &Framing) -> Result<Vec<(FilePart, Bytes)>, VolumeError> {
        let encode_piece = |piece: FilePart| {
            let local = |error| VolumeError::Local(self.origins.path(&piece.origin), error);
            let mut content = vec![0; piece.length() as usize];
            let file = self.cursor.open(&self.origins, &piece.origin)?;
            let read = file.read_exact_at(&mut content, piece.range.start);
            if changed(&file.metadata().map_err(local)?) != piece.changed {
                return Err(VolumeError::SourceChanged(self.origins.path(&piece.origin)));
            }
            read.map_err(local)?;
            let frame = framing.encode(Identity::Chunk(piece.id), &content);
            Ok((piece, frame))
        };
        self.pieces.into_iter().map(encode_piece).collect()
    }
}

/// An inode's keys and values, in order.
fn entries_of(node: &Node, chunks: &[(FilePart, Place)]) -> Vec<(Key, Vec<u8>)> {
    let mut all = Vec::new();
    let mut put =
        |part: Part<'_>, value: &[u8]| all.push((Key::new(node.ino, part), value.to_vec()));
    put(Part::Attributes, &node.attributes.encode());
    for (name, value) in &node.xattrs {
        put(Part::Xattr(name), value);
    }
    for (piece, _) in chunks {
        let extent = Extent { length: piece.length() as u32, chunk: piece.id, skip: 0 };
        put(Part::Extent(piece.range.end), &extent.encode());
    }
    for (piece, place) in chunks {
        put(Part::Chunk(piece.id), &place.encode());
    }
    match &node.content {
        Content::Symlink(target) => put(Part::Target, target),
        Content::Directory(entries) => {
            entries.iter().for_each(|(name, entry)| put(Part::Entry(name), &entry.encode()));
        }
        Content::File(..) | Content::Special => {}
    }
    all
}
