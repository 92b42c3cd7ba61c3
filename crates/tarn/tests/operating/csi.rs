//! `tarn csi`, through its gRPC interface. `scripts/test-kubernetes.sh` puts it under a kubelet.

mod driver;

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;

use tarn_csi::proto::volume_content_source::{SnapshotSource, Type as Source, VolumeSource};
use tarn_csi::proto::*;
use tarn_testbed::{VOLUME, side_by_side, succeed, wait_until};
use tonic::{Code, Status};

use self::driver::{Driver, SECRET, order, shared};

const MIB: i64 = 1 << 20;

#[track_caller]
fn assert_code<T>(outcome: Result<T, Status>, code: Code) {
    let status = outcome.err().expect("it succeeded");
    assert_eq!(status.code(), code, "{status}");
    assert!(!status.message().contains(SECRET), "{status}");
}

fn clone_of(source: Source, name: &str, bytes: i64) -> CreateVolumeRequest {
    let volume_content_source = Some(VolumeContentSource { r#type: Some(source) });
    CreateVolumeRequest { volume_content_source, ..order(name, bytes) }
}

fn volume(id: &str) -> Source {
    Source::Volume(VolumeSource { volume_id: id.into() })
}

fn snapshot(id: &str) -> Source {
    Source::Snapshot(SnapshotSource { snapshot_id: id.into() })
}

#[test]
fn a_volume_is_made_shared_grown_and_deleted_by_calls_that_are_all_repeated() {
    let (driver, id) = (Driver::new(), "s3://bucket/claims/pvc-1");
    for _ in 0..2 {
        let made = driver.create(order("pvc-1", MIB)).unwrap();
        assert_eq!((&*made.volume_id, made.capacity_bytes), (id, MIB));
        driver.publish(id, "a").and(driver.publish(id, "b")).unwrap();
    }
    assert_code(driver.create(order("pvc-1", 2 * MIB)), Code::AlreadyExists);
    let root = driver.path("a").metadata().unwrap();
    assert_eq!((root.uid(), root.gid()), (1000, 2000));

    let fill = || fs::write(driver.path("a/file"), vec![7; 3 << 20]);
    assert_eq!(fill().unwrap_err().kind(), ErrorKind::QuotaExceeded);
    for asked in [8, 8, 4] {
        assert_eq!(driver.expand(id, asked * MIB).unwrap(), 8 * MIB);
    }
    fill().unwrap();
    assert_eq!(fs::read(driver.path("b/file")).unwrap(), vec![7; 3 << 20]);
    let [bytes, inodes] = driver.usage(id, "a").unwrap()[..] else { panic!() };
    assert_eq!((bytes.total, bytes.used / MIB, inodes.used), (8 * MIB, 3, 2));
    assert_eq!(bytes.available, bytes.total - bytes.used);

    assert_code(driver.delete(id), Code::FailedPrecondition);
    for _ in 0..2 {
        driver.unpublish(id, "a").and(driver.unpublish(id, "b")).and(driver.delete(id)).unwrap();
        assert!(!driver.path("a").exists());
    }
    assert_code(driver.publish(id, "a"), Code::NotFound);
    assert_code(driver.usage(id, "a"), Code::NotFound);
    assert_code(driver.expand(id, MIB), Code::NotFound);
    assert_code(driver.snapshot(id, "late"), Code::NotFound);
    assert_code(driver.validate(id, shared(&[])), Code::NotFound);
}

#[test]
fn clones_start_from_a_volume_or_a_snapshot_and_outlive_both() {
    let driver = Driver::new();
    driver.publish(VOLUME, "source").unwrap();
    fs::write(driver.path("source/file"), "then").unwrap();
    let taken = driver.snapshot(VOLUME, "snapshot-1").unwrap();
    assert!(taken.ready_to_use && taken.creation_time.is_some());
    fs::write(driver.path("source/file"), "now").unwrap();
    fs::write(driver.path("source/large"), vec![7; 2 << 20]).unwrap();
    let id = &driver.snapshot(VOLUME, "snapshot-1").unwrap().snapshot_id;
    assert_eq!(*id, taken.snapshot_id);

    assert_code(driver.create(clone_of(volume(VOLUME), "now", MIB)), Code::OutOfRange);
    for _ in 0..2 {
        for (source, name) in [(snapshot(id), "then"), (volume(VOLUME), "now")] {
            let made = driver.create(clone_of(source.clone(), name, 4 * MIB)).unwrap();
            assert_eq!(made.capacity_bytes, 4 * MIB);
            assert_eq!(made.content_source.unwrap().r#type, Some(source));
        }
    }
    assert_code(driver.create(clone_of(snapshot(id), "now", 4 * MIB)), Code::AlreadyExists);
    assert_code(driver.create(order("now", 4 * MIB)), Code::AlreadyExists);

    driver.unpublish(VOLUME, "source").unwrap();
    assert_code(driver.delete(VOLUME), Code::FailedPrecondition);
    for _ in 0..2 {
        driver.delete_snapshot(id).and(driver.delete(VOLUME)).unwrap();
    }
    assert_code(driver.create(clone_of(snapshot(id), "late", MIB)), Code::NotFound);
    driver.create(clone_of(volume(VOLUME), "now", 4 * MIB)).unwrap();
    for name in ["then", "now"] {
        driver.publish(&format!("s3://bucket/claims/{name}"), name).unwrap();
        assert_eq!(fs::read_to_string(driver.path(name).join("file")).unwrap(), name);
    }
}

#[test]
fn a_repeat_finishes_a_clone_that_was_cut_short() {
    let driver = Driver::new();
    succeed(driver.testbed.tarn().args(["fork", VOLUME, "s3://bucket/claims/unsized"]));
    driver.testbed.set_store(r#"{"latency_ms": "1000"}"#);
    let fork = driver.testbed.tarn().args(["fork", VOLUME, "s3://bucket/claims/claimed"]).spawn();
    let head = driver.path("store/bucket.d/claims.d/claimed.d/head.o");
    wait_until("the fork has claimed its name", || head.exists());
    fork.and_then(|mut fork| fork.kill().and(fork.wait())).unwrap();
    driver.testbed.set_store(r#"{"latency_ms": "0"}"#);
    assert!(succeed(driver.testbed.tarn().args(["list", "s3://bucket"])).contains("unfinished"));

    for name in ["unsized", "claimed"] {
        let id = driver.create(clone_of(volume(VOLUME), name, MIB)).unwrap().volume_id;
        driver.publish(&id, name).unwrap();
        assert_eq!(driver.usage(&id, name).unwrap()[0].total, MIB);
    }
}

#[test]
fn a_clone_of_a_time_is_repeated_and_another_volumes_mount_is_left_alone() {
    let driver = Driver::new();
    driver.publish(VOLUME, "a").unwrap();
    fs::write(driver.path("a/file"), "text").unwrap();
    let point = format!("{VOLUME}@{}", jiff::Timestamp::now());
    let clone = || driver.create(clone_of(snapshot(&point), "then", MIB)).unwrap().volume_id;
    assert_eq!(clone(), clone());
    driver.expand(&clone(), 8 * MIB).unwrap();
    assert_eq!(
        driver.create(clone_of(snapshot(&point), "then", MIB)).unwrap().capacity_bytes,
        8 * MIB
    );
    driver.unpublish(&clone(), "a").unwrap();
    assert_eq!(fs::read_to_string(driver.path("a/file")).unwrap(), "text");
}

#[test]
fn a_mount_outlives_the_driver_and_rivals_make_only_one() {
    let mut driver = Driver::new();
    let outcomes =
        side_by_side(&[(); 8], |_, ()| driver.publish(VOLUME, "a").map_err(|it| it.code()));
    assert!(outcomes.contains(&Ok(Empty {})));
    assert!(
        outcomes.iter().all(|it| matches!(it, Ok(Empty {}) | Err(Code::Aborted))),
        "{outcomes:?}"
    );
    let mut file = File::create(driver.path("a/file")).unwrap();
    file.write_all(b"before, ").unwrap();
    driver.restart();
    file.write_all(b"after").unwrap();
    assert_code(driver.unpublish(VOLUME, "a"), Code::FailedPrecondition);
    drop(file);
    driver.unpublish(VOLUME, "a").unwrap();
    assert!(!driver.path("a").exists());

    let reader = NodePublishVolumeRequest { readonly: true, ..driver.publication(VOLUME, "b") };
    driver.publish_as(reader.clone()).and(driver.publish_as(reader)).unwrap();
    assert_code(driver.publish(VOLUME, "b"), Code::AlreadyExists);
    assert_code(driver.publish("s3://bucket/other", "b"), Code::AlreadyExists);
    assert_eq!(fs::read_to_string(driver.path("b/file")).unwrap(), "before, after");
    let refusal = fs::write(driver.path("b/file"), "").unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ReadOnlyFilesystem);
}

#[test]
fn pods_share_the_agents_cache_and_an_earlier_drivers_goes_with_its_pod() {
    let driver = Driver::new();
    let has = |name| driver.path(name).exists();
    driver.publish(VOLUME, "a").and(driver.publish(VOLUME, "b")).unwrap();
    fs::write(driver.path("a/file"), vec![7; 3 << 20]).unwrap();
    assert_eq!(fs::read(driver.path("b/file")).unwrap(), vec![7; 3 << 20]);
    wait_until("they have a cache", || has("cache/spans-0"));
    fs::create_dir(driver.path("a.tarn-cache")).unwrap();
    driver.unpublish(VOLUME, "a").unwrap();
    assert_code(driver.publish("s3://bucket/absent", "b"), Code::AlreadyExists);
    assert_code(driver.publish("s3://bucket/absent", "c"), Code::NotFound);
    assert_eq!(["a.tarn-cache", "b.tarn-cache", "c.tarn-cache"].map(has), [false; 3]);
}

#[test]
fn a_snapshot_is_published_twice_with_keys_that_end_in_newlines() {
    let driver = Driver::new();
    let id = driver.snapshot(VOLUME, "snapshot-1").unwrap().snapshot_id;
    let mut request = driver.publication(&id, "a");
    request.secrets.values_mut().for_each(|value| value.push('\n'));
    driver.publish_as(request.clone()).and(driver.publish_as(request)).unwrap();
}

#[test]
fn a_key_in_the_secret_encrypts_a_volume_and_its_clones() {
    let (driver, [first, second]) = (Driver::new(), ["1f", "2e"].map(|it| it.repeat(32)));
    let create = |mut request: CreateVolumeRequest, name: &str, keys: &str| {
        request.secrets.insert(name.into(), format!("{keys}\n"));
        driver.create(request).map(|made| made.volume_id)
    };
    let publish = |id: &str, name: &str, key: &str| {
        let mut request = driver.publication(id, name);
        request.secrets.insert("TARN_KEY".into(), key.into());
        driver.publish_as(request)
    };
    assert_code(create(order("pvc-1", MIB), "TARN_KEY_FILE", "/key"), Code::InvalidArgument);
    assert_code(create(order("pvc-1", MIB), "TARN_KEY", ""), Code::Internal);
    let [id, _] = [(); 2].map(|()| create(order("pvc-1", MIB), "TARN_KEY", &first).unwrap());
    assert_code(driver.publish(&id, "a"), Code::PermissionDenied);
    publish(&id, "a", &first).unwrap();
    fs::write(driver.path("a/file"), "bytes").unwrap();

    let both = format!("{second},{first}");
    let clone_with = |keys| create(clone_of(volume(&id), "pvc-2", MIB), "TARN_KEY", keys);
    assert_code(clone_with(&both), Code::PermissionDenied);
    let clone = clone_with(&first).unwrap();
    assert_code(publish(&clone, "b", &second), Code::PermissionDenied);
    publish(&clone, "b", &first).unwrap();
    assert_eq!(fs::read(driver.path("b/file")).unwrap(), b"bytes");
}

#[test]
fn a_repeated_publication_gives_the_mount_the_secrets_new_keys_if_they_will_do() {
    let driver = Driver::new();
    let publish_with = |name: &str, value: &str| {
        let mut request = driver.publication(VOLUME, "a");
        request.secrets.insert(name.into(), value.into());
        driver.publish_as(request)
    };
    driver.publish(VOLUME, "a").unwrap();
    assert_code(publish_with("AWS_SECRET_ACCESS_KEY", "mistyped"), Code::PermissionDenied);
    assert_code(publish_with("AWS_ACCESS_KEY_ID", "reader"), Code::PermissionDenied);
    for _ in 0..2 {
        publish_with("AWS_SESSION_TOKEN", "the-next-token").unwrap();
        fs::write(driver.path("a/file"), "saved").unwrap();
    }
    let log = fs::read_to_string(driver.testbed.scratch().join("log")).unwrap();
    assert_eq!(log.matches("has been given new keys").count(), 1);
    assert!(!log.contains("the-next-token") && !log.contains("mistyped"));
}

#[test]
fn bad_requests_are_refused_and_no_name_leaves_the_prefix() {
    let driver = Driver::new();
    let flaws: [fn(&mut CreateVolumeRequest); 8] = [
        |it| it.name.clear(),
        |it| it.volume_capabilities.clear(),
        |it| it.volume_capabilities[0].mount = None,
        |it| it.volume_capabilities.push(shared(&[&format!("pid-file={SECRET}")])),
        |it| it.capacity_range = Some(CapacityRange { required_bytes: 2, limit_bytes: 1 }),
        |it| it.parameters.clear(),
        |it| _ = it.parameters.insert("owner".into(), "me".into()),
        |it| _ = it.parameters.insert("from".into(), "here".into()),
    ];
    for flaw in flaws {
        let mut request = order("pvc-1", MIB);
        flaw(&mut request);
        assert_code(driver.create(request), Code::InvalidArgument);
    }
    assert_eq!(succeed(driver.testbed.tarn().args(["list", "s3://bucket/claims"])), "");
    assert!(driver.validate(VOLUME, shared(&["id-mapped", "best-effort"])).unwrap());
    assert!(!driver.validate(VOLUME, shared(&["suid"])).unwrap());

    for name in ["../volume", "a/b", "a@b", "--help", "2027-01-01", &"long".repeat(32)] {
        let id = driver.create(order(name, 0)).unwrap().volume_id;
        assert!(id.strip_prefix("s3://bucket/claims/csi_").is_some_and(|it| it.len() == 32));
        let taken = driver.snapshot(&id, name).unwrap().snapshot_id;
        driver.delete_snapshot(&taken).and(driver.delete(&id)).unwrap();
    }
    for id in ["nonsense", VOLUME, "s3://bucket/volume@--list"] {
        driver.delete_snapshot(id).unwrap();
    }
    driver.testbed.fsck();
}

#[test]
fn a_secret_gives_keys_and_nothing_else_and_is_never_logged() {
    let driver = Driver::new();
    let publish_with = |name: &str, value: &str| {
        let mut request = driver.publication(VOLUME, "a");
        request.secrets.insert(name.into(), value.into());
        driver.publish_as(request)
    };
    // The driver and the agent both have keys that would do.
    let secrets = Default::default();
    let keyless = NodePublishVolumeRequest { secrets, ..driver.publication(VOLUME, "a") };
    assert_code(driver.publish_as(keyless), Code::InvalidArgument);
    assert_code(publish_with("AWS_CONFIG_FILE", SECRET), Code::InvalidArgument);
    assert_code(
        publish_with("AWS_ENDPOINT_URL_S3", driver.testbed.endpoint()),
        Code::InvalidArgument,
    );
    assert_code(
        publish_with("AWS_SECRET_ACCESS_KEY", &format!("{SECRET}x")),
        Code::PermissionDenied,
    );
    publish_with("LD_PRELOAD", "/a-tenants-library").unwrap();
    driver.create(order("pvc-1", MIB)).unwrap();
    let log = fs::read_to_string(driver.path("log")).unwrap();
    assert!(log.contains("NodePublishVolume") && log.contains("TRACE"));
    assert!(!log.contains(SECRET) && !log.contains("a-tenants-library"));
}
