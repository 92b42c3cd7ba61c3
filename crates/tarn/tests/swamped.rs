//! A store that cannot keep up, and does not say so.

use std::fs;

use tarn_testbed::{Placement, Testbed, side_by_side, succeed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// Every connection that is kept takes one, and without one to spare every request fails. So
/// nothing but the mounts' own restraint can end this.
#[test]
fn a_store_with_fewer_descriptors_than_mounts_still_serves_them_all() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "5-20"]);
    let urls = Vec::from_iter((0..16).map(|number| format!("s3://bucket/volume-{number}")));
    side_by_side(&urls, |_, url| succeed(testbed.tarn().args(["create", url])));
    let mount = |url| testbed.mount_placed(Placement { url, ..Placement::default() });
    let (running, paused) = urls.split_at(12);
    let mut mounts = Vec::from_iter(running.iter().map(|url| mount(url)));

    testbed.limit_store_descriptors(Some(22));
    std::thread::scope(|scope| {
        let newcomers = Vec::from_iter(paused.iter().map(|url| scope.spawn(|| mount(url))));
        side_by_side(&mounts, |number, mount| {
            fs::write(mount.join("early"), [number as u8]).unwrap()
        });
        mounts.extend(newcomers.into_iter().map(|newcomer| newcomer.join().unwrap()));
    });
    side_by_side(&mounts, |number, mount| fs::write(mount.join("late"), [number as u8]).unwrap());
    testbed.limit_store_descriptors(None);

    for (number, (url, writer)) in urls.iter().zip(mounts).enumerate() {
        assert!(!writer.log().contains("lapsed"), "{}", writer.log());
        writer.unmount();
        let reader = mount(url);
        assert_eq!(fs::read(reader.join("late")).unwrap(), [number as u8]);
        if number < running.len() {
            assert_eq!(fs::read(reader.join("early")).unwrap(), [number as u8]);
        }
    }
}
