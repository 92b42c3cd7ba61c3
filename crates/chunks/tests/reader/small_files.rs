//! Fetching the small files, once programs have waited for long enough.

use futures::stream;
use tarn_chunks::{CacheConfig, Listed};
use tarn_format::{Epoch, Ino, ObjectId};
use tarn_store::Condition;
use tokio::time::sleep;

use crate::fixture::{Chunk, LATENCY, MEMORY, Mount, THROTTLED_KEY, Volume, repack, scatter};
use crate::peers::Switch;

const SMALL_BYTES: u64 = 40_000_000;

/// 40 MB of small chunks in ten packs and 21 MB of large ones: all of them, and the small ones.
fn workspace(volume: &Volume) -> (Vec<Chunk>, Vec<Chunk>) {
    let pack = |n| volume.pack(repack(n), n * 1000..(n + 1) * 1000, 4000 - 9);
    let small: Vec<_> = (0..10).flat_map(pack).collect();
    let large = volume.pack(repack(10), 10_000..10_020, 1 << 20);
    ([&small[..], &large].concat(), small)
}

/// Does `work` and lets things settle, on a mount whose index lists `all`.
async fn with_index<T>(mount: &Mount, all: &[Chunk], work: impl Future<Output = T>) -> T {
    with_listing(
        mount,
        all.iter().map(|(_, place)| Listed::Chunk(Ino::ROOT, *place)).collect(),
        work,
    )
    .await
}

async fn with_listing<T>(mount: &Mount, listing: Vec<Listed>, work: impl Future<Output = T>) -> T {
    let catalog = || (300_000, stream::iter(listing.clone()));
    tokio::select! {
        biased;
        outcome = async { (work.await, sleep(100 * LATENCY).await).0 } => outcome,
        () = mount.reader.fetch_small_files(catalog) => unreachable!("it never returns"),
    }
}

fn bytes_read(mount: &Mount) -> u64 {
    mount.store.usage().bytes_read
}

#[tokio::test(start_paused = true)]
async fn scattered_reads_soon_stop_waiting_and_no_large_chunk_is_fetched() {
    let volume = Volume::new();
    let (all, small) = workspace(&volume);
    let (plain, mount) = (volume.mount(MEMORY), volume.mount(MEMORY));
    let chunks = scatter(&small, 2000, 1);
    assert!(plain.read(&chunks).await > 40.0);
    let waits = with_index(&mount, &all, mount.read(&chunks)).await;
    assert!(waits < 11.0, "{waits}");
    assert!(bytes_read(&mount) < SMALL_BYTES * 11 / 10, "{}", bytes_read(&mount));
    assert!(mount.gets() < 20);
}

#[tokio::test(start_paused = true)]
async fn a_glance_fetches_only_what_lies_around_it() {
    let volume = Volume::new();
    let (all, small) = workspace(&volume);
    let mount = volume.mount(MEMORY);
    with_index(&mount, &all, mount.read(&scatter(&small, 3, 1))).await;
    assert_eq!(mount.gets(), 3);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_that_would_not_fit_in_the_cache() {
    let volume = Volume::new();
    let (all, small) = workspace(&volume);
    let mount = volume.mount(CacheConfig { memory_bytes: 64 << 20, disk: None });
    with_index(&mount, &all, mount.read(&scatter(&small, 12, 1))).await;
    assert!(mount.gets() <= 12);
}

#[tokio::test(start_paused = true)]
async fn it_waits_for_a_throttling_store_to_have_room() {
    let volume = Volume::new();
    let (all, small) = workspace(&volume);
    let mount = volume.mount(MEMORY);
    let throttle = async {
        loop {
            let _ = mount.store.direct().put(THROTTLED_KEY, "".into(), Condition::Absent).await;
            sleep(LATENCY / 5).await;
        }
    };
    let read = async { (mount.read(&scatter(&small, 8, 1)).await, sleep(100 * LATENCY).await) };
    let work = async {
        tokio::select! { biased; _ = throttle => {}, _ = read => {} }
        assert!(mount.gets() <= 8);
        sleep(400 * LATENCY).await;
    };
    with_index(&mount, &all, work).await;
    assert!(bytes_read(&mount) >= SMALL_BYTES);
}

#[tokio::test(start_paused = true)]
async fn mounts_share_out_the_fetching_and_send_each_other_only_what_is_read() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let (all, small) = workspace(&volume);
    let mounts: Vec<_> = (1..=4).map(|me| switch.mount(&volume, me, 4)).collect();
    with_index(&mounts[0], &all, mounts[0].read(&scatter(&small, 6, 1))).await;
    let fetched: Vec<_> = mounts.iter().map(bytes_read).collect();
    assert!((SMALL_BYTES..SMALL_BYTES * 11 / 10).contains(&fetched.iter().sum()), "{fetched:?}");
    assert!(fetched.iter().all(|bytes| *bytes < SMALL_BYTES * 2 / 3), "{fetched:?}");
    assert!(mounts[0].reader.counters().bytes_from_peers <= 6 << 20);
    assert!(mounts[3].read(&scatter(&small, 2000, 2)).await < 0.1);
}

#[tokio::test(start_paused = true)]
async fn they_are_fetched_before_any_wait_only_if_the_working_set_has_been_drifting() {
    let volume = Volume::new();
    let (all, small) = workspace(&volume);
    let (chunks, mut hint) = (scatter(&small, 600, 1), None);
    for (session, working_set) in (1..).zip(chunks.chunks(200)) {
        let mount = volume.mount(MEMORY);
        hint.into_iter().for_each(|hint| mount.reader.follow_hint(hint));
        with_index(&mount, &all, mount.reader.prepare_for_work()).await;
        assert_eq!(bytes_read(&mount) > SMALL_BYTES / 2, session == 3);
        assert_eq!(mount.read(working_set).await == 0.0, session == 3);
        let object = ObjectId::Hint { epoch: Epoch(session), number: 1 };
        hint = mount.reader.save_hint(object, hint, |_| true).await;
    }
}

/// 160 MB in 32 packages of ten directories each, whose files lie in ten packs: as a list, and by package.
fn packages(volume: &Volume) -> (Vec<Listed>, Vec<Vec<Chunk>>) {
    let (mut listing, mut packages) = (Vec::new(), vec![Vec::new(); 32]);
    for part in 0..10 {
        let chunks = volume.pack(repack(part), part * 4000..(part + 1) * 4000, 4000 - 9);
        for (number, files) in chunks.chunks(125).enumerate() {
            let package = Ino(100 * (1 + number as u64));
            let directory = Ino(package.0 + 1 + part);
            listing.extend([
                Listed::Directory(Ino::ROOT, package),
                Listed::Directory(package, directory),
            ]);
            listing.extend(files.iter().map(|(_, place)| Listed::Chunk(directory, *place)));
            packages[number].extend(files);
        }
    }
    (listing, packages)
}

#[tokio::test(start_paused = true)]
async fn a_task_within_three_packages_fetches_those_and_one_that_is_everywhere_fetches_all() {
    let volume = Volume::new();
    let (listing, packages) = packages(&volume);
    let large = || volume.mount(CacheConfig { memory_bytes: 512 << 20, disk: None });
    let task = [3, 11, 29].map(|number| scatter(&packages[number], 300, 1)).concat();
    let (plain, mount) = (large(), large());
    let waits = with_listing(&mount, listing.clone(), mount.read(&task)).await;
    let unaided = plain.read(&task).await;
    assert!(waits < unaided / 2.0, "{waits} of {unaided}");
    assert!(bytes_read(&mount) < 3 * 900 * 4000 + 32_000_000, "{}", bytes_read(&mount));

    let mount = large();
    let waits =
        with_listing(&mount, listing, mount.read(&scatter(&packages.concat(), 2000, 1))).await;
    assert!(waits < 25.0, "{waits}");
    assert!(bytes_read(&mount) < 176_000_000, "{}", bytes_read(&mount));
}
