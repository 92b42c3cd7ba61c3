//! Mounts come and go, and crash. Only their seals and their stewards' terms remain, and no new mount reads those.

use std::fs;
use std::process::Command;

use tarn_testbed::{Testbed, VOLUME, side_by_side, succeed};

use crate::testbed;

const MOUNTS_AT_ONCE: usize = 10;
const TERMS_PER_OBJECT: usize = 32;

#[test]
fn history_costs_nothing_after_40_mounts_and_crashes() {
    history_costs_nothing(4);
}

#[test]
#[ignore = "long"]
fn history_costs_nothing_after_1000_mounts_and_1000_crashes() {
    history_costs_nothing(200);
}

/// In each generation half of the mounts crash. In every third, the steward is among them.
fn history_costs_nothing(generations: usize) {
    let testbed = testbed();
    let live_through = |generation: usize| {
        let mounts = testbed.mounts::<MOUNTS_AT_ONCE>();
        side_by_side(&mounts, |index, mount| {
            let path = mount.join(index.to_string());
            let previous = generation.checked_sub(1).map(|number| number.to_string());
            assert_eq!(fs::read_to_string(&path).ok(), previous);
            fs::write(path, generation.to_string()).unwrap();
        });
        let (doomed, spared): (Vec<_>, Vec<_>) = (0..)
            .zip(mounts)
            .partition(|(index, _)| (index % 2 == 0) == generation.is_multiple_of(3));
        doomed.into_iter().for_each(|(_, mount)| mount.crash());
        spared.into_iter().for_each(|(_, mount)| mount.unmount());
    };
    live_through(0);
    let young = measure(&testbed, MOUNTS_AT_ONCE / 2);
    (1..generations).for_each(live_through);
    let old = measure(&testbed, generations * MOUNTS_AT_ONCE / 2);
    println!("young: {young:?}, old: {old:?}");
    assert!(old.other_objects <= young.other_objects + 2);
    let epochs = testbed.status(VOLUME)["epoch"].as_u64().unwrap() as usize + 1;
    assert!(old.objects_of_terms <= epochs / TERMS_PER_OBJECT);
    assert!(old.bytes_read_to_mount <= young.bytes_read_to_mount + 4096);
    assert!(old.requests_to_mount <= young.requests_to_mount + 4);
}

#[derive(Debug)]
struct Costs {
    objects_of_terms: usize,
    /// Those that hold neither a seal nor terms.
    other_objects: i64,
    requests_to_mount: u64,
    bytes_read_to_mount: u64,
}

fn measure(testbed: &Testbed, crashes: usize) -> Costs {
    let counters = format!("{}/_tarn/counters", testbed.endpoint());
    let curl = |method| succeed(Command::new("curl").args(["--fail", "-X", method, &counters]));
    testbed.collect_garbage();
    testbed.fsck();
    let files = testbed.files_of_objects();
    let objects_of_terms =
        files.iter().filter(|file| file.parent().unwrap().ends_with("term.d")).count();
    let other_objects = (files.len() - objects_of_terms) as i64 - crashes as i64;
    curl("DELETE");
    let mount = testbed.mount();
    assert_eq!(mount.run("ls | wc -l"), MOUNTS_AT_ONCE.to_string());
    let counted: serde_json::Value = serde_json::from_str(&curl("GET")).unwrap();
    mount.unmount();
    let count = |name: &str| counted[name].as_u64().unwrap();
    Costs {
        objects_of_terms,
        other_objects,
        requests_to_mount: count("get") + count("head") + count("list"),
        bytes_read_to_mount: count("bytes_out"),
    }
}
