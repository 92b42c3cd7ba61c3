//! The disk cache, on a real disk and the real clock.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use futures::future::join_all;
use tarn_chunks::CacheConfig;
use tarn_format::{ChunkId, Identity, PackBuilder, WriterId};

use crate::fixture::{Chunk, Mount, Volume, content, repack};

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

/// A chunk of 1 MiB in which only the bits of `mask` vary, stored as the pack `number` after a small one.
pub(crate) fn large_chunk(volume: &Volume, number: u64, mask: u8) -> (Chunk, Vec<u8>) {
    let id = ChunkId { writer: WriterId(0), number };
    let bytes = Vec::from_iter(content(id, 1 << 20).into_iter().map(|byte| byte & mask));
    let mut pack = PackBuilder::new(repack(number));
    pack.push(&[0; 1000]);
    let place = pack.push(&volume.framing.encode(Identity::Chunk(id), &bytes));
    volume.objects.overwrite(&repack(number).to_string(), pack.finish().1);
    ((id, place), bytes)
}

/// A mount with no room in memory for a chunk.
fn peeker(volume: &Volume, directory: &Path, bytes: u64) -> Mount {
    volume.mount(CacheConfig { memory_bytes: 0, disk: Some((directory.to_owned(), bytes)) })
}

pub(crate) async fn peek(mount: &Mount, ((id, place), bytes): &(Chunk, Vec<u8>), at: u32) {
    let found = mount.reader.peek(*id, *place, at..at + 4096).await.unwrap().unwrap();
    assert!(found == bytes[at as usize..][..4096], "wrong bytes at {at}");
    mount.reader.settle().await;
}

#[tokio::test]
async fn a_second_peek_into_a_large_chunk_reads_only_its_own_spans() {
    let volumes = [Volume::new, Volume::encrypted];
    for (volume, mask) in volumes.into_iter().flat_map(|make| [(make(), 0xff), (make(), 0x0f)]) {
        let directory = tempfile::tempdir().unwrap();
        let (chunk, mount) =
            (large_chunk(&volume, 1, mask), peeker(&volume, directory.path(), 8 << 20));
        peek(&mount, &chunk, 5).await;
        for at in [0, 30_000, 32_768, 500_000, (1 << 20) - 4096] {
            let before = mount.reader.counters().bytes_from_disk;
            peek(&mount, &chunk, at).await;
            assert!((1..=64 << 10).contains(&(mount.reader.counters().bytes_from_disk - before)));
        }
        let ((id, place), bytes) = chunk;
        let files = std::fs::read_dir(&directory).unwrap().map(|it| it.unwrap().path());
        let mut cached = files.filter_map(|path| std::fs::read(path).ok());
        let is_clear = cached.any(|it| it.windows(64).any(|part| *part == bytes[500_000..][..64]));
        assert_eq!(is_clear, !volume.framing.is_encrypted());
        assert_eq!(mount.reader.peek(id, place, 1_048_570..1_048_577).await.unwrap(), None);
        assert_eq!(mount.gets(), 1);
    }
}

#[tokio::test]
async fn a_peek_is_not_given_bad_bytes_that_another_mount_has_cached() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let (chunk, mount) =
        (large_chunk(&volume, 1, 0xff), peeker(&volume, directory.path(), 8 << 20));
    peek(&mount, &chunk, 100_000).await;
    let other = peeker(&volume, directory.path(), 8 << 20);
    other.reader.remember_on_disk(repack(1), vec![7; 1 << 20].into());
    other.reader.settle().await;
    peek(&mount, &chunk, 100_000).await;
}

#[tokio::test]
async fn a_peek_into_an_encrypted_chunk_is_not_given_a_forgery_that_has_the_same_crc() {
    let (volume, directory) = (Volume::encrypted(), tempfile::tempdir().unwrap());
    let (chunk, mount) =
        (large_chunk(&volume, 1, 0xff), peeker(&volume, directory.path(), 8 << 20));
    peek(&mount, &chunk, 100_000).await;
    let crc = |byte| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &[byte]);
    let change = [&[1][..], &(crc(0) ^ crc(1)).to_le_bytes()].concat();
    let mut forged = volume.body(repack(1)).to_vec();
    forged[102_000..].iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
    mount.reader.remember_on_disk(repack(1), forged.into());
    mount.reader.settle().await;
    peek(&mount, &chunk, 100_000).await;
}

#[tokio::test]
async fn unpacked_copies_take_no_room_from_the_chunks_themselves() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let chunks = Vec::from_iter((0..16).map(|number| large_chunk(&volume, number, 0x01)));
    let mount = peeker(&volume, directory.path(), 8 << 20);
    for chunk in chunks.iter().cycle().take(48) {
        peek(&mount, chunk, 100_000).await;
    }
    assert_eq!(mount.gets(), 16);
}

#[tokio::test]
async fn a_burst_of_packs_is_found_while_it_is_queued_and_once_it_is_written() {
    let (volume, directory) = (Volume::new(), tempfile::tempdir().unwrap());
    let packs =
        Vec::from_iter((0..12).rev().map(|n| volume.pack(repack(n), 4 * n..4 * n + 4, 1 << 20)));
    let writer = read_through(&volume, directory.path(), 1 << 30, &[]).await;
    (0..12).for_each(|n| writer.reader.remember_on_disk(repack(n), volume.body(repack(n))));
    writer.read(&packs[0][..1]).await;
    writer.reader.settle().await;
    assert_eq!(writer.gets(), 0);
    assert_eq!(read_through(&volume, directory.path(), 1 << 30, &packs.concat()).await.gets(), 0);
}
