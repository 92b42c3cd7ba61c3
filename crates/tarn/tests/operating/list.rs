//! `tarn list`

use std::fs;

use serde_json::json;
use tarn_cloud::{CloudBackend, Service, StoreConfig};
use tarn_format::Head;
use tarn_store::{Backend, Condition};
use tarn_testbed::{Placement, Testbed, succeed, wait_until};

use crate::TARN;
use crate::reports::{assert_fails, assert_is_recent, report};

fn bucket(testbed: &Testbed) -> CloudBackend {
    let command = testbed.tarn();
    let variables =
        command.get_envs().filter_map(|(name, value)| name.to_str().zip(value?.to_str()));
    CloudBackend::of_bucket(Service::S3, "b", &StoreConfig::from_variables(variables)).unwrap()
}

#[tokio::test]
async fn volumes_are_listed_with_their_states_and_parents() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    for words in [
        "create s3://b/template",
        "snapshot s3://b/template v1",
        "fork s3://b/template@v1 s3://b/team/a",
        "fork s3://b/template s3://other/far",
        "fork s3://b/team/a s3://b/team/b",
        "destroy s3://b/team/a --yes",
        "create s3://b/template/nested",
        "fork s3://b/template s3://b/gone",
        "destroy s3://b/gone --yes",
    ] {
        report(&testbed, words);
    }
    for (key, body) in [("junk/head", "?"), ("begun/head", "creating 1"), ("photos/cat", "")] {
        bucket(&testbed).put(key, body.into(), Condition::Absent).await.unwrap();
    }
    let _mount = testbed.mount_placed(Placement { url: "s3://b/team/b", ..Placement::default() });
    let list = |words: &str| {
        succeed(testbed.tarn().arg("list").args(words.split(' '))).replace('\t', " | ")
    };
    insta::assert_snapshot!(list("s3://b"), @"
    s3://b/begun | unfinished
    s3://b/junk | unreadable | its head is damaged: it does not start as a head does
    s3://b/team/a | retired | from s3://b/template@v1
    s3://b/team/b | mounted | from s3://b/team/a
    s3://b/template | paused
    ");
    insta::assert_snapshot!(list("s3://b/template --forks"), @"
    s3://b/team/a | retired | from s3://b/template@v1
    s3://other/far | paused | from s3://b/template
    ");
    assert_eq!(list("s3://b/ --nested"), list("s3://b") + "s3://b/template/nested | paused\n");
    assert_eq!(list("s3://b/tea"), "");
    let team = report(&testbed, "list s3://b/team");
    assert_eq!(
        json!([team.len(), team[1]["mounts"], team[1]["parent"]]),
        json!([2, 1, "s3://b/team/a"])
    );
    assert_is_recent(&team[1]["head_written_at"]);

    assert_fails(testbed.tarn().args(["list", "s3://b/gone", "--forks"]), 3, "no volume");
    assert_fails(testbed.tarn().args(["list", "s3://b", "--forks"]), 1, "needs a volume");
    assert_fails(
        testbed.tarn().args(["list", "s3://b/team"]).env("AWS_SECRET_ACCESS_KEY", "wrong"),
        5,
        "refused",
    );
    for url in ["b", "s3://", "s3:///a", "s3://b/../c"] {
        assert_fails(testbed.tarn().args(["list", url]), 2, "invalid value");
    }
}

#[tokio::test]
async fn a_listing_of_several_pages_is_whole_though_requests_fail() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    report(&testbed, "create s3://b/0000");
    let bucket = bucket(&testbed);
    let head = bucket.get("0000/head", None).await.unwrap().bytes;
    for number in 1..1100 {
        bucket.put(&format!("{number:04}/head"), head.clone(), Condition::Absent).await.unwrap();
    }
    testbed.set_store(r#"{"error_rate": 0.02, "throttle_rate": 0.02}"#);
    let urls = Vec::from_iter(report(&testbed, "list s3://b").iter().map(|it| it["url"].clone()));
    assert_eq!(urls, Vec::from_iter((0..1100).map(|number| format!("s3://b/{number:04}"))));
}

#[tokio::test]
async fn every_stored_byte_is_billed_to_one_volume() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    let noise = |mebibytes: usize| Vec::from_iter((0..mebibytes << 20).map(|_| fastrand::u8(..)));
    fs::create_dir(testbed.scratch().join("tree")).unwrap();
    fs::write(testbed.scratch().join("tree/kept"), noise(4)).unwrap();
    fs::write(testbed.scratch().join("tree/replaced"), noise(2)).unwrap();
    report(&testbed, "create s3://b/template --from tree");
    report(&testbed, "snapshot s3://b/template v1");
    report(&testbed, "fork s3://b/template@v1 s3://b/fork");
    let mount = testbed.mount_placed(Placement { url: "s3://b/fork", ..Placement::default() });
    fs::write(mount.join("replaced"), noise(1)).unwrap();
    fs::hard_link(mount.join("kept"), mount.join("linked")).unwrap();
    mount.unmount();

    let check = async || {
        let listed = report(&testbed, "list s3://b --sizes");
        let bytes = |name: &str| [0, 1].map(|at| listed[at]["sizes"][name].as_u64().unwrap());
        assert_eq!(bytes("stored_bytes").map(|it| it >> 20), [1, 6]);
        assert_eq!(bytes("inherited_bytes").map(|it| it >> 20), [4, 0]);
        let objects = bucket(&testbed).list("", None).await.unwrap();
        assert_eq!(
            bytes("stored_bytes").iter().sum::<u64>(),
            objects.iter().map(|it| it.size).sum::<u64>()
        );
        assert_eq!(listed[0]["sizes"], testbed.status("s3://b/fork")["at_last_checkpoint"]);
    };
    check().await;
    report(&testbed, "snapshot s3://b/template v1 --delete");
    report(&testbed, "destroy s3://b/template --yes");
    check().await;
}

#[test]
fn what_has_expired_since_a_pause_is_listed_and_one_command_frees_it() {
    let testbed = Testbed::new(TARN, &["--latency-ms", "0"]);
    for (url, keep) in [("s3://b/expired", "1d"), ("s3://b/kept", "1d"), ("s3://b/tidy", "off")] {
        report(&testbed, &format!("create {url} --keep {keep}"));
        for _ in 0..if keep == "off" { 1 } else { 3 } {
            let mount = testbed.mount_placed(Placement { url, ..Placement::default() });
            let noise = Vec::from_iter((0..12 << 20).map(|_| fastrand::u8(..)));
            fs::write(mount.join("output"), noise).unwrap();
            mount.unmount();
        }
    }
    let mebibytes = |name: &str| {
        let listed = report(&testbed, "list s3://b --sizes");
        [0, 1, 2].map(|at| listed[at]["sizes"][name].as_u64().unwrap() >> 20)
    };
    assert_eq!([mebibytes("stored_bytes"), mebibytes("reclaimable_bytes")], [[36, 36, 12], [0; 3]]);

    // It is as if a day had passed for that one.
    let (bucket, runtime) = (bucket(&testbed), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(async {
        let stored = bucket.get("expired/head", None).await.unwrap();
        let mut head = Head::decode(&stored.bytes).unwrap();
        head.history.as_mut().unwrap().keep_seconds = 1;
        bucket
            .put("expired/head", head.encode(), Condition::Unchanged(stored.version))
            .await
            .unwrap();
    });
    wait_until("its points have expired", || mebibytes("reclaimable_bytes") == [24, 0, 0]);

    let collected = report(&testbed, "gc --all s3://b");
    assert_eq!(Vec::from_iter(collected.iter().map(|it| &it["url"])), ["s3://b/expired"]);
    assert_eq!([mebibytes("stored_bytes"), mebibytes("reclaimable_bytes")], [[12, 36, 12], [0; 3]]);
    assert!(report(&testbed, "gc --all s3://b").is_empty());
    report(&testbed, "fsck s3://b/expired --data");
    assert_fails(
        testbed.tarn().args(["gc", "s3://b/kept", "--all", "s3://b"]),
        2,
        "cannot be used",
    );
}
