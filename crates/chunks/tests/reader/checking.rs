//! Right bytes or the right error, whatever the caches hold.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tarn_chunks::{CacheConfig, ReadError};
use tarn_format::{Framing, Identity, ObjectId, Place, WriterId};
use tarn_store::Urgency;

use crate::fixture::{MEMORY, VOLUME, Volume, content, repack};

#[tokio::test(start_paused = true)]
async fn frames_of_any_size_read_back_through_a_cache_of_any_size() {
    let volume = Volume::new();
    for length in [0, 1, 5000, (32 << 10) - 9, 100_000, 1 << 20] {
        let chunks = volume.pack(repack(1), 0..9, length);
        for memory_bytes in [0, 100_000, 64 << 20] {
            volume.mount(CacheConfig { memory_bytes, disk: None }).read(&chunks).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn readers_share_one_request_and_neighbours_need_no_waiting() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..10, 1000);
    let mount = volume.mount(MEMORY);
    join_all(chunks[..5].chunks(1).map(|chunk| mount.read(chunk))).await;
    assert!(mount.read(&chunks).now_or_never().is_some());
    assert_eq!(mount.gets(), 1);
}

#[tokio::test(start_paused = true)]
async fn bad_cached_bytes_are_replaced_from_the_store() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..30, 10_000);
    for wrong in [vec![0; 400_000], vec![1; 10], Vec::new()] {
        let mount = volume.mount(MEMORY);
        mount.reader.remember(repack(1), wrong.into());
        mount.read(&chunks).await;
        assert!(mount.reader.counters().refetches > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_stores_own_faults_are_errors_and_none_is_remembered() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..2, 1000);
    let (id, place) = chunks[1];
    let (mount, body) = (volume.mount(MEMORY), volume.body(repack(1)));
    let elsewhere = Place { object: repack(2), ..place };
    assert!(matches!(mount.reader.chunk(id, elsewhere).await, Err(ReadError::Missing(_))));
    volume.objects.overwrite(&repack(1).to_string(), body.slice(..1500));
    assert!(matches!(mount.reader.chunk(id, place).await, Err(ReadError::Damaged(..))));
    assert!(matches!(mount.reader.chunk(id, chunks[0].1).await, Err(ReadError::Damaged(..))));
    volume.objects.overwrite(&repack(1).to_string(), body);
    mount.read(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_where_a_segment_was_means_that_the_segment_is_missing() {
    let volume = Volume::new();
    let segment = ObjectId::Segment { writer: WriterId(1), slot: 1 };
    let (id, place) = volume.pack(segment, 0..1, 1000)[0];
    volume.objects.overwrite(&segment.to_string(), Bytes::new());
    let outcome = volume.mount(MEMORY).reader.chunk(id, place).await;
    assert!(matches!(outcome, Err(ReadError::Missing(_))));
}

#[tokio::test(start_paused = true)]
async fn frames_to_move_come_in_the_order_asked_from_few_requests() {
    let volume = Volume::new();
    let mut chunks = volume.pack(repack(1), 0..300, 3000);
    chunks.extend(volume.pack(repack(2), 300..600, 3000));
    chunks.sort_by_key(|(id, _)| id.number * 7919 % 600);
    let mount = volume.mount(MEMORY);
    let frames = mount.reader.frames(&chunks, Urgency::Background).await.unwrap();
    assert_eq!((frames.len(), mount.gets()), (600, 2));
    for ((id, _), found) in chunks.into_iter().zip(frames) {
        assert_eq!(
            Framing::plain(VOLUME).decode(Identity::Chunk(id), &found).unwrap(),
            content(id, 3000)
        );
    }
}
