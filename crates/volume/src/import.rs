//! Packing a local tree: files are read and compressed in parallel, and packed in inode order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tarn_format::{
    CHUNK_BYTES_MAX, ChunkId, Extent, Identity, Ino, Key, Manifest, Part, Place, Quota, QuotaKey,
    Time, Totals, Usage, Value, VolumeId, WriterId, frame,
};
use tarn_upkeep::{Destination, Output};

use crate::source::{Content, Cursor, Node, Origins, Source, changed};
use crate::{OnProgress, Progress, VolumeError};

/// With packs of 8 MiB and jobs of up to 2 MiB, these keep file bytes in memory under 200 MiB.
const UPLOADS_MAX: usize = 16;
const JOBS_MAX: usize = 16;
/// A thread is given about a chunk's worth of work, where a file counts as at least this much.
const FILE_COST_BYTES: u64 = 16 << 10;

/// The part of a file that becomes one chunk.
#[derive(Clone)]
struct FilePart {
    ino: Ino,
    id: ChunkId,
    /// The file's change time when the tree was walked.
    changed: Time,
    range: Range<u64>,
}

/// Stores everything in `source`, and returns the top of its index.
pub(crate) async fn import(
    source: &Source,
    quota: Option<Quota>,
    volume: VolumeId,
    destination: &Arc<Destination>,
    on_progress: OnProgress<'_>,
) -> Result<Manifest, VolumeError> {
    let inodes = source.nodes.len() as u64;
    let bytes_total = source.nodes.iter().map(|node| node.attributes.allocated).sum();
    let mut progress = Progress { inodes, bytes_done: 0, bytes_total };
    on_progress(progress);

    let pieces = cut(source);
    let mut output = Output::new(destination, UPLOADS_MAX);
    let mut places = Vec::with_capacity(pieces.len());
    let jobs = source.files.clone().map(|(origins, root)| jobs(&pieces, origins, root));
    let mut encoded = stream::iter(jobs.into_iter().flatten())
        .map(|job| tokio::task::spawn_blocking(move || job?.encode(volume)))
        .buffered(JOBS_MAX)
        .boxed();
    while let Some(frames) = encoded.next().await {
        for frame in frames.expect("encoding does not panic")? {
            progress.bytes_done += pieces[places.len()].length();
            places.push(output.push_frame(&frame).await?);
        }
        on_progress(progress);
    }
    source.check_unchanged().await?;

    let mut of_inode_zero = BTreeMap::from_iter(output.close_packs().await?);
    if let Some(quota) = quota {
        of_inode_zero.insert(QuotaKey::Limits.key(), Some(quota.encode()));
        of_inode_zero.insert(QuotaKey::Base.key(), Some(source.usage().encode()));
    }
    for (key, value) in of_inode_zero {
        output.push_entry(&key, value.as_deref()).await?;
    }
    let mut chunks = pieces.iter().zip(places).peekable();
    for (ino, node) in source.numbered() {
        let own = std::iter::from_fn(|| chunks.next_if(|(piece, _)| piece.ino == ino));
        for (key, value) in entries_of(ino, node, &own.collect::<Vec<_>>()) {
            output.push_entry(&key, Some(&value)).await?;
        }
    }
    let runs = output.flush().await?;
    let bytes = output.packed_bytes();
    output.keep();
    let totals = Totals { inodes, live_bytes: bytes, stored_bytes: bytes, ..Totals::default() };
    Ok(Manifest { runs, totals, hint: None })
}

impl Source {
    /// What it counts as against a quota.
    pub(crate) fn usage(&self) -> Usage {
        self.nodes.iter().fold(Usage::default(), |sum, node| sum + Usage::of(&node.attributes))
    }
}

impl FilePart {
    fn length(&self) -> u64 {
        self.range.end - self.range.start
    }
}

fn cut(source: &Source) -> Vec<FilePart> {
    let mut pieces = Vec::new();
    for (ino, node) in source.numbered() {
        let Content::File(data) = &node.content else { continue };
        for range in data {
            for start in range.clone().step_by(CHUNK_BYTES_MAX) {
                let id = ChunkId { writer: WriterId(0), number: pieces.len() as u64 + 1 };
                let range = start..range.end.min(start + CHUNK_BYTES_MAX as u64);
                pieces.push(FilePart { ino, id, changed: node.attributes.changed, range });
            }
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
    pieces: &[FilePart],
    origins: Arc<Origins>,
    mut cursor: Cursor,
) -> impl Iterator<Item = Result<Job, VolumeError>> + Send {
    let mut remaining = pieces.iter();
    std::iter::from_fn(move || {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < CHUNK_BYTES_MAX as u64
            && let Some(piece) = remaining.next()
        {
            bytes += piece.length().max(FILE_COST_BYTES);
            pieces.push(piece.clone());
        }
        let arrived = cursor.approach(&origins, pieces.first()?.ino);
        Some(arrived.map(|()| Job { pieces, origins: origins.clone(), cursor: cursor.clone() }))
    })
}

impl Job {
    fn encode(mut self, volume: VolumeId) -> Result<Vec<Bytes>, VolumeError> {
        let encode_piece = |piece: &FilePart| {
            let local = |error| VolumeError::Local(self.origins.path(piece.ino), error);
            let mut content = vec![0; piece.length() as usize];
            let file = self.cursor.open(&self.origins, piece.ino)?;
            let read = file.read_exact_at(&mut content, piece.range.start);
            if changed(&file.metadata().map_err(local)?) != piece.changed {
                return Err(VolumeError::SourceChanged(self.origins.path(piece.ino)));
            }
            read.map_err(local)?;
            Ok(frame::encode(Identity::Chunk(volume, piece.id), &content))
        };
        self.pieces.iter().map(encode_piece).collect()
    }
}

/// An inode's keys and values, in order.
fn entries_of(ino: Ino, node: &Node, chunks: &[(&FilePart, Place)]) -> Vec<(Key, Vec<u8>)> {
    let mut all = Vec::new();
    let mut put = |part: Part<'_>, value: &[u8]| all.push((Key::new(ino, part), value.to_vec()));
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
