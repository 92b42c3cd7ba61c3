//! The disk cache, on a real disk and the real clock.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use futures::future::join_all;
use tarn_chunks::CacheConfig;

use crate::fixture::{Chunk, Mount, Volume, repack};

async fn read_through(volume: &Volume, directory: &Path, bytes: u64, chunks: &[Chunk]) -> Mount {
    let disk = Some((directory.to_owned(), bytes));
    let mount = volume.mount(CacheConfig { memory_bytes: 32 << 20, disk });
    mount.read(chunks).await;
    mount.reader.settle().await;
    mount
}

fn only_file(directory: &Path) -> PathBuf {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|e| e.unwrap().path()).collect();
    assert_eq!(paths.len(), 1);
    paths.remove(0)
}

#[tokio::test]
async fn the_next_mount_reads_from_disk_what_only_its_user_can() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let chunks = volume.pack(repack(1), 0..4, 600_000);
    read_through(&volume, directory.path(), 64 << 20, &chunks).await;
    assert_eq!(read_through(&volume, directory.path(), 64 << 20, &chunks).await.gets(), 0);
    assert_eq!(fs::metadata(only_file(directory.path())).unwrap().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn mounts_that_share_a_directory_share_its_bound_which_can_shrink() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let packs: Vec<_> = (0..4).map(|n| volume.pack(repack(n), n * 9..n * 9 + 6, 600_000)).collect();
    for bytes in [4 << 20, 1 << 20] {
        join_all(packs.iter().map(|pack| read_through(&volume, directory.path(), bytes, pack)))
            .await;
        let length = fs::metadata(only_file(directory.path())).unwrap().len();
        assert!((bytes / 2..=bytes).contains(&length), "{length} of {bytes}");
    }
}

#[tokio::test]
async fn a_mount_that_reads_far_more_than_fits_leaves_its_neighbour_a_working_set() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let working_set = volume.pack(repack(0), 0..3, 600_000);
    read_through(&volume, directory.path(), 8 << 20, &working_set).await;
    read_through(&volume, directory.path(), 8 << 20, &volume.pack(repack(1), 10..50, 600_000))
        .await;
    assert_eq!(read_through(&volume, directory.path(), 8 << 20, &working_set).await.gets(), 0);
}

#[tokio::test]
async fn a_damaged_cache_costs_requests_and_mends_itself() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let chunks = volume.pack(repack(1), 0..3, 600_000);
    let read = || read_through(&volume, directory.path(), 8 << 20, &chunks);
    read().await;
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.iter_mut().skip(32 << 10).step_by(9000).for_each(|byte| *byte ^= 1),
        |bytes| bytes.truncate(100_000),
        |bytes| bytes.fill(0xff),
    ];
    for damage in damages {
        let path = only_file(directory.path());
        let mut bytes = fs::read(&path).unwrap();
        damage(&mut bytes);
        fs::write(&path, bytes).unwrap();
        assert!(read().await.gets() > 0);
        assert_eq!(read().await.gets(), 0);
    }
}

#[tokio::test]
async fn a_file_that_others_could_reach_is_left_alone() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let chunks = volume.pack(repack(1), 0..3, 1000);
    read_through(&volume, directory.path(), 8 << 20, &chunks).await;
    let (path, victim) = (only_file(directory.path()), directory.path().join("victim"));
    let plants: [fn(&Path, &Path); 3] = [
        |victim, path| symlink(victim, path).unwrap(),
        |victim, path| fs::hard_link(victim, path).unwrap(),
        |victim, path| {
            fs::rename(victim, path).unwrap();
            fs::set_permissions(path, PermissionsExt::from_mode(0o666)).unwrap();
        },
    ];
    for plant in plants {
        fs::remove_file(&path).unwrap();
        fs::write(&victim, "precious").unwrap();
        fs::set_permissions(&victim, PermissionsExt::from_mode(0o600)).unwrap();
        plant(&victim, &path);
        read_through(&volume, directory.path(), 8 << 20, &chunks).await;
        assert_eq!(fs::read(&path).unwrap(), b"precious");
    }
    read_through(&volume, &path.join("not-a-directory"), 8 << 20, &chunks).await;
}

#[tokio::test]
async fn what_is_shed_from_memory_comes_back_from_the_disk() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let chunks = volume.pack(repack(1), 0..4, 600_000);
    let mount = read_through(&volume, directory.path(), 64 << 20, &chunks).await;
    let (gets, from_disk) = (mount.gets(), mount.reader.counters().bytes_from_disk);
    mount.reader.shed_memory();
    mount.read(&chunks).await;
    assert_eq!(mount.gets(), gets);
    assert!(mount.reader.counters().bytes_from_disk >= from_disk + 4 * 600_000);
}
