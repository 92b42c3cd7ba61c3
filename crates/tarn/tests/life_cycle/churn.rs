//! Endless overwrites and deletes, with nobody running `tarn gc`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use fastrand::Rng;

use tarn_testbed::{Mount, Testbed, VOLUME, side_by_side, succeed, wait_until};

use crate::{MIB, TARN, noise, testbed};

const SMALL_FILES: usize = 100;
const SMALL_BYTES: u64 = 40_000;
const LARGE_BYTES: u64 = 12 * MIB;
const LIVE_BYTES: u64 = 2 * (SMALL_FILES as u64 * SMALL_BYTES + LARGE_BYTES);
/// No compaction starts for less than 8 MiB, and the index and the head need a little.
const CONSTANT_BYTES: u64 = 9 * MIB;
const OBJECTS_MAX: u64 = 100;

/// One mount's files, and what they should hold.
struct Files {
    owner: usize,
    random: Rng,
    small: Vec<Vec<u8>>,
    large: Vec<u8>,
}

impl Files {
    fn create(owner: usize, mount: &Mount) -> Self {
        let mut random = Rng::with_seed(owner as u64);
        let large = noise(&mut random, LARGE_BYTES);
        fs::write(mount.join(format!("{owner}-large")), &large).unwrap();
        Self { owner, random, small: vec![Vec::new(); SMALL_FILES], large }
    }

    /// Replaces every small file, patches the large one, and writes and deletes another.
    fn churn(&mut self, mount: &Mount) {
        let path = |name: &str| mount.join(format!("{}-{name}", self.owner));
        let large = File::options().write(true).open(path("large")).unwrap();
        for (number, small) in self.small.iter_mut().enumerate() {
            *small = noise(&mut self.random, SMALL_BYTES);
            if self.random.bool() {
                fs::write(path(&number.to_string()), small).unwrap();
            } else {
                fs::write(path("draft"), small).unwrap();
                fs::rename(path("draft"), path(&number.to_string())).unwrap();
            }
            let patch = noise(&mut self.random, 50_000);
            let offset = self.random.usize(..self.large.len() - patch.len());
            large.write_all_at(&patch, offset as u64).unwrap();
            self.large[offset..][..patch.len()].copy_from_slice(&patch);
            if number % 10 == 0 {
                large.sync_all().unwrap();
            }
        }
        fs::write(path("scratch"), noise(&mut self.random, 6 * MIB)).unwrap();
        fs::remove_file(path("scratch")).unwrap();
    }

    fn check(&self, mount: &Mount) {
        let read = |name: &str| fs::read(mount.join(format!("{}-{name}", self.owner))).unwrap();
        assert!(read("large") == self.large);
        assert!((0..SMALL_FILES).all(|number| read(&number.to_string()) == self.small[number]));
    }
}

#[test]
fn stored_bytes_and_objects_settle_by_themselves() {
    settle(&testbed(), 0, OBJECTS_MAX);
}

#[test]
fn a_history_adds_no_more_than_its_limit() {
    settle(&Testbed::with_volume(TARN), 50 * MIB, 2 * OBJECTS_MAX);
}

fn settle(testbed: &Testbed, history_bytes: u64, objects_max: u64) {
    succeed(testbed.tarn().args(["history", VOLUME, "--limit", &history_bytes.to_string()]));
    let mounts = testbed.mounts::<2>();
    let files = side_by_side(&mounts, |owner, mount| Mutex::new(Files::create(owner, mount)));
    for era in 0..3 {
        // Each era writes six times what is live.
        side_by_side(&mounts, |owner, mount| {
            (0..6).for_each(|_| files[owner].lock().unwrap().churn(mount))
        });
        wait_until("the store has shrunk to twice what is live", || {
            let stored = testbed.stored();
            stored.bytes <= 2 * LIVE_BYTES + CONSTANT_BYTES + history_bytes
                && stored.objects <= objects_max
        });
        println!("after era {era}: {:?} for {LIVE_BYTES} live bytes", testbed.stored());
        files.iter().for_each(|files| files.lock().unwrap().check(&mounts[era % 2]));
    }
    let cold = testbed.start_cold(mounts);
    files.iter().for_each(|files| files.lock().unwrap().check(&cold));
}
