//! What many forks of one template cost. The simulator and the model test them under faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::Head;
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    Version,
};
use tarn_upkeep::Upkeep;
use tarn_volume::{Depth, Problem, destroy, detach, fork, fsck, open_snapshot, take_snapshot};

use crate::fixture::Fixture;

const TEMPLATE: &str = "s3://bucket/template";
const FORKS: usize = 10_000;

/// A detached volume's adopted objects, which its forks only read.
struct Directory(Arc<dyn Backend>, String);

#[async_trait]
impl Backend for Directory {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.0.get_watched(&format!("{}/{key}", self.1), range, progress).await
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<Version, RequestError> {
        unreachable!()
    }

    async fn list_page(&self, _: Listing<'_>) -> Result<Page, RequestError> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<(), RequestError> {
        unreachable!()
    }
}

/// Gives a new process's way to any URL. The fixture's volume is the template.
fn endpoint(fixture: &Fixture) -> impl Fn(&str) -> Store {
    let template: Arc<dyn Backend> = fixture.backend.clone();
    let volumes = Mutex::new(BTreeMap::from([(TEMPLATE.to_owned(), template)]));
    let connect = Arc::new(move |url: &str| {
        let mut volumes = volumes.lock();
        let (url, directory) = url.split_at(url.find("/adopted/").unwrap_or(url.len()));
        let volume =
            volumes.entry(url.to_owned()).or_insert_with(|| Arc::new(MemoryBackend::new())).clone();
        Ok(match directory.strip_prefix('/') {
            Some(directory) => Arc::new(Directory(volume, directory.to_owned())),
            None => volume,
        })
    });
    move |url| Store::among_relatives(fixture.host.clone(), url, connect.clone()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn each_of_ten_thousand_forks_adds_one_pin_and_replaces_nothing() {
    let fixture = Fixture::sample().await;
    let (at, name) = (endpoint(&fixture), "v1".parse().unwrap());
    take_snapshot(at(TEMPLATE), &name, None).await.unwrap();
    let snapshot = open_snapshot(&at(TEMPLATE), &name).await.unwrap();
    let (template, head) =
        (fixture.backend.memory.snapshot(), snapshot.read_if_present(Head::KEY).await);

    let mut costs = BTreeSet::new();
    for number in 0..FORKS {
        let (parent, target) = (at(snapshot.url().unwrap()), at(&format!("s3://bucket/{number}")));
        fork(parent.clone(), target.clone(), None, None).await.unwrap();
        costs.insert([parent.usage(), target.usage()].map(|usage| (usage.gets, usage.puts)));
    }
    assert_eq!(Vec::from_iter(costs), [[(2, 1), (2, 2)]]);
    assert_eq!(fixture.backend.memory.snapshot(), template);
    let later = snapshot.read_if_present(Head::KEY).await;
    assert_eq!(later.unwrap().unwrap().version, head.unwrap().unwrap().version);

    destroy(at("s3://bucket/0")).await.unwrap();
    assert_eq!(snapshot.list("pin", None).await.unwrap().len(), FORKS - 1);
}

#[tokio::test(start_paused = true)]
async fn a_fork_fails_rather_than_lack_a_chunk_that_arrived_damaged() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    let stored = fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"in tail ")]);
    let mut body = fixture.get(stored[0].segment).to_vec();
    body[stored[0].payload_offset as usize] ^= 1;
    fixture.put(stored[0].segment, body);
    let at = endpoint(&fixture);
    let error = fork(at(TEMPLATE), at("s3://bucket/fork"), None, None).await.unwrap_err();
    assert!(error.to_string().contains("a chunk in it fails its checksum"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn fsck_follows_the_whole_chain_of_pins() {
    let fixture = Fixture::sample().await;
    let (at, child, grandchild) = (endpoint(&fixture), "s3://bucket/child", "s3://bucket/next");
    fork(at(TEMPLATE), at(child), None, None).await.unwrap();
    fork(at(child), at(grandchild), None, None).await.unwrap();
    let check = || fsck(fixture.host.clone(), at(grandchild), Depth::Data);
    assert_eq!(check().await.unwrap().problems, []);

    let pin = fixture.keys().into_iter().find(|key| key.starts_with("pin/")).unwrap();
    fixture.store.delete(&[pin]).await.unwrap();
    assert_eq!(check().await.unwrap().problems, [Problem::Unpinned(TEMPLATE.into())]);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_outsleeps_a_detaching_reads_the_adopted_objects_and_deletes_none() {
    let fixture = Fixture::sample().await;
    let (at, child) = (endpoint(&fixture), "s3://bucket/child");
    let head = fork(at(TEMPLATE), at(child), None, None).await.unwrap();
    let (sleeper, run) = (at(child), head.manifest.runs[0].contents.object.to_string());
    sleeper.read_if_present(Head::KEY).await.unwrap();
    detach(at(child), &|_| {}).await.unwrap();
    destroy(at(TEMPLATE)).await.unwrap();
    assert_eq!(fixture.keys(), [Head::KEY]);
    assert!(sleeper.read_if_present(&run).await.unwrap().is_some());
    let cache = CacheConfig { memory_bytes: 1 << 20, disk: None };
    let reader = Reader::new(fixture.host.clone(), sleeper.clone(), None, head.framing(), cache);
    let upkeep = Upkeep::new(fixture.host.clone(), sleeper, reader, head.epoch);
    upkeep.delete(&head, vec![head.manifest.runs[0].contents.object]).await.unwrap();
    assert!(fsck(fixture.host.clone(), at(child), Depth::Data).await.unwrap().is_sound());
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_made_at_any_moment_of_its_parents_detaching_stays_whole() {
    for requests in 0.. {
        let fixture = Fixture::sample().await;
        let (at, origin, child) = (endpoint(&fixture), "s3://bucket/origin", "s3://bucket/child");
        // Only the fixture's own volume can be stalled, so that becomes the fork.
        let source = tarn_volume::Parent::new(at(TEMPLATE), None).await.unwrap();
        tarn_volume::copy(source, at(origin), None, std::future::pending(), &|_| {}).await.unwrap();
        destroy(at(TEMPLATE)).await.unwrap();
        fork(at(origin), at(TEMPLATE), None, None).await.unwrap();
        let forking = async { fork(at(TEMPLATE), at(child), None, None).await.map(drop).unwrap() };
        let detaching = async { drop(detach(at(TEMPLATE), &|_| {}).await) };
        let mut jobs = [forking.boxed_local(), detaching.boxed_local()];
        jobs.rotate_left(requests % 2);
        let [mut stalled, other] = jobs;
        *fixture.backend.stall_after.lock() = Some(requests / 2);
        let has_ended = tokio::select! {
            () = &mut stalled => true,
            () = fixture.backend.stalled.notified() => false,
        };
        *fixture.backend.stall_after.lock() = None;
        other.await;
        if !has_ended {
            fixture.backend.wake.notify_one();
            stalled.await;
        }
        destroy(at(origin)).await.unwrap();
        for url in [TEMPLATE, child] {
            let report = fsck(fixture.host.clone(), at(url), Depth::Data).await.unwrap();
            assert_eq!(report.problems, [], "{url}, after {requests}");
        }
        // Detaching takes more requests than forking.
        if has_ended && requests % 2 == 1 {
            break;
        }
    }
}
