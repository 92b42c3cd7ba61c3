//! A volume whose objects were copied, as a backup is. It has the same id and secret as the
//! original, and goes on to use the same names for other bytes.

use std::fs;
use std::net::TcpListener;

use tarn_testbed::{Placement, Testbed, VOLUME, run_script, succeed};

use crate::{MIB, TARN, noise};

const COPY: &str = "s3://bucket/copy";

fn volume_and_copy() -> Testbed {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0-2"]);
    succeed(testbed.tarn().args(["create", VOLUME]));
    run_script(testbed.scratch(), "cp -a store/bucket.d/volume.d store/bucket.d/copy.d");
    testbed
}

#[test]
fn a_cache_that_served_the_original_gives_the_copy_no_wrong_bytes() {
    let (testbed, mut random) = (volume_and_copy(), fastrand::Rng::with_seed(1));
    for url in [VOLUME, COPY] {
        let (placement, bytes) =
            (Placement { url, ..Placement::default() }, noise(&mut random, 20 * MIB));
        let writer = testbed.mount_placed(placement);
        fs::write(writer.join("file"), &bytes).unwrap();
        writer.unmount();
        let reader = testbed.mount_placed(Placement { cache: "../shared-cache", ..placement });
        assert!(fs::read(reader.join("file")).unwrap() == bytes, "wrong bytes in {url}");
        reader.unmount();
    }
}

#[test]
fn a_mount_of_the_copy_is_not_taken_for_the_originals_steward() {
    let testbed = volume_and_copy();
    let listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let placement = Placement { listen: &listen, ..Placement::default() };
    let original = testbed.mount_placed(placement);
    original.run("echo > of-the-original");
    original.crash();
    let copy = testbed.mount_placed(Placement { url: COPY, ..placement });
    copy.run("echo > of-the-copy");
    assert_eq!(testbed.mount().run("ls").trim(), "of-the-original");
}
