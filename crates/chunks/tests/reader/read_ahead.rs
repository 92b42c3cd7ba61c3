//! Few requests and fewer waits for neighbours, and little waste for a lone read.

use tarn_chunks::CacheConfig;

use tarn_store::Condition;

use crate::fixture::{LATENCY, MEMORY, THROTTLED_KEY, Volume, repack, scatter};

#[tokio::test(start_paused = true)]
async fn a_subtree_takes_few_waits_in_any_order() {
    let volume = Volume::new();
    let subtree = volume.pack(repack(1), 0..4000, 4000)[800..1300].to_vec();
    let backwards = subtree.iter().rev().copied().collect();
    for chunks in [scatter(&subtree, 500, 1), backwards, subtree] {
        let mount = volume.mount(MEMORY);
        let waits = mount.read(&chunks).await;
        let fetched = mount.store.usage().bytes_read;
        println!("{waits:.1} waits, {} requests, {fetched} bytes", mount.gets());
        assert!(waits < 7.0 && mount.gets() <= 14 && fetched < 8 << 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_read_is_one_request() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..2000, 4000);
    let mount = volume.mount(MEMORY);
    mount.read(&chunks[1000..1001]).await;
    assert_eq!((mount.gets(), mount.store.usage().bytes_read), (1, 1 << 20));
}

#[tokio::test(start_paused = true)]
async fn neighbours_that_keep_going_unread_are_fetched_less() {
    let volume = Volume::new();
    let one_of_pack = |n: u64| volume.pack(repack(2 * n), n * 10..(n + 1) * 10, 100_000)[3];
    let chunks: Vec<_> = (0..100).map(one_of_pack).collect();
    let mount = volume.mount(MEMORY);
    mount.read(&chunks).await;
    assert!(mount.store.usage().bytes_read < 45_000_000);
}

#[tokio::test(start_paused = true)]
async fn prefetched_chunks_arrive_together_and_only_once() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..16, 1 << 20);
    let mount = volume.mount(MEMORY);
    chunks.iter().for_each(|&(id, place)| mount.reader.prefetch([(id, place)]));
    assert!(mount.read(&chunks).await < 2.0);
    assert_eq!(mount.store.usage().bytes_read, volume.body(repack(1)).len() as u64);
}

#[tokio::test(start_paused = true)]
async fn memory_bounds_what_is_kept_and_what_is_prefetched() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..16, 1 << 20);
    let mount = volume.mount(CacheConfig { memory_bytes: 4 << 20, disk: None });
    chunks.iter().for_each(|&(id, place)| mount.reader.prefetch([(id, place)]));
    mount.read(&chunks[..1]).await;
    assert!(mount.store.usage().bytes_read < 4 << 20);
    mount.read(&chunks).await;
    let before = mount.store.usage().bytes_read;
    mount.read(&chunks).await;
    assert!(mount.store.usage().bytes_read - before >= 12 << 20);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_asked_for_twice_past_the_end_of_a_pack() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..200, 4000);
    let mount = volume.mount(MEMORY);
    mount.read(&chunks).await;
    tokio::time::sleep(LATENCY).await;
    assert_eq!(mount.gets(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_stream_does_not_evict_its_own_read_ahead() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..40, 1 << 20);
    let mount = volume.mount(CacheConfig { memory_bytes: 16 << 20, disk: None });
    for at in 0..chunks.len() {
        chunks[at..].iter().take(8).for_each(|&(id, place)| mount.reader.prefetch([(id, place)]));
        tokio::time::sleep(2 * LATENCY).await;
        let before = mount.gets();
        mount.read(&chunks[at..=at]).await;
        assert_eq!(mount.gets(), before);
    }
    assert_eq!(mount.store.usage().bytes_read, volume.body(repack(1)).len() as u64);
}

#[tokio::test(start_paused = true)]
async fn a_throttling_store_is_asked_for_no_guesses() {
    let volume = Volume::new();
    let (id, place) = volume.pack(repack(1), 0..1, 600_000)[0];
    for (throttled, answered, gets) in [(0, 0, 1), (1, 7, 0), (1, 8, 1), (2, 8, 0)] {
        let mount = volume.mount(MEMORY);
        for _ in 0..throttled {
            let _ = mount.store.direct().put(THROTTLED_KEY, "".into(), Condition::Absent).await;
        }
        for _ in 0..answered {
            mount.store.read_if_present("absent").await.unwrap();
        }
        mount.reader.prefetch([(id, place)]);
        tokio::time::sleep(LATENCY * 2).await;
        assert_eq!(mount.gets() - answered, gets);
    }
}

#[tokio::test(start_paused = true)]
async fn a_guess_that_is_given_up_fails_no_read_that_it_spanned() {
    let volume = Volume::new();
    let chunks = volume.pack(repack(1), 0..3, 600_000);
    let mount = volume.mount(MEMORY);
    let guess = async {
        tokio::time::sleep(LATENCY / 2).await;
        mount.reader.prefetch_start(repack(1), 1_800_000);
        // The store has no room by the time that the guess's turn comes.
        let _ = mount.store.direct().put(THROTTLED_KEY, "".into(), Condition::Absent).await;
    };
    tokio::join!(mount.read(&chunks[1..2]), guess);
}
