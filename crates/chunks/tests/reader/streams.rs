//! The window of a stream, which follows its rate.

use std::time::Duration;

use tarn_chunks::{CacheConfig, WINDOW_BYTES_MIN};
use tokio::time::{Instant, sleep};

use crate::fixture::{Chunk, MEMORY, Mount, Volume, repack};
use crate::peers::Switch;

const PACKS: u64 = 80;

/// A file as a mount writes it.
fn file(volume: &Volume) -> Vec<Chunk> {
    (0..PACKS).flat_map(|n| volume.pack(repack(n), 4 * n..4 * n + 4, 1 << 20)).collect()
}

/// Reads `chunks` with a `pause` after each, and fetches ahead by whole packs. Returns the widest window.
async fn stream(mount: &Mount, chunks: &[Chunk], pause: Duration) -> u64 {
    let (mut fetched, mut widest) = (0, 0);
    for at in 0..chunks.len() {
        let window = mount.reader.window_bytes();
        let to = ((at + (window >> 20) as usize) / 4 * 4).clamp(fetched, chunks.len());
        mount.reader.prefetch(chunks[fetched..to].iter().copied());
        (fetched, widest) = (to, widest.max(window));
        mount.read(&chunks[at..=at]).await;
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
    widest
}

fn stored_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|(_, place)| u64::from(place.length)).sum()
}

#[tokio::test(start_paused = true)]
async fn a_fast_stream_fetches_whole_packs_once_through_a_window_that_is_larger_than_the_cache() {
    let volume = Volume::new();
    let chunks = file(&volume);
    let mount = volume.mount(CacheConfig { memory_bytes: 96 << 20, disk: None });
    let began = Instant::now();
    assert_eq!(stream(&mount, &chunks, Duration::ZERO).await, 4 * WINDOW_BYTES_MIN);
    // The least window would take seven trips of 60 ms, and five requests for each pack.
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    assert!(mount.gets() < 5 * PACKS / 2, "{}", mount.gets());
    assert_eq!(mount.store.usage().bytes_read, stored_bytes(&chunks));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(mount.reader.window_bytes(), WINDOW_BYTES_MIN);
}

#[tokio::test(start_paused = true)]
async fn a_slow_stream_keeps_a_small_window() {
    let volume = Volume::new();
    let chunks = &file(&volume)[..160];
    assert!(
        stream(&volume.mount(MEMORY), chunks, Duration::from_millis(20)).await
            < 2 * WINDOW_BYTES_MIN
    );
}

#[tokio::test(start_paused = true)]
async fn a_mount_with_a_peer_keeps_the_least_window() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let mounts = [1, 2].map(|me| switch.mount(&volume, me, 2));
    assert_eq!(stream(&mounts[0], &file(&volume)[..160], Duration::ZERO).await, WINDOW_BYTES_MIN);
}
