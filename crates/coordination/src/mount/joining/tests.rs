//! What the simulator cannot show: there, a task that has been dropped never takes another step.

use std::future::pending;

use async_trait::async_trait;
use tarn_chunks::CacheConfig;
use tarn_format::{Head, Ino, Key, Manifest, Part, VolumeId};
use tarn_host::{Channel, DialError, Network, Secret, TokioHost};
use tarn_store::{Backend, Condition, MemoryBackend, Store};

use super::*;
use crate::{Mount, Setup, Unavailable};

struct Alone;

#[async_trait]
impl Network for Alone {
    fn address(&self) -> String {
        "alone:1".into()
    }

    fn trust(&self, _: &Secret) {}

    async fn dial(&self, _: &str, _: Channel) -> Result<Link, DialError> {
        Err(DialError::Refused)
    }

    async fn accept(&self, _: Channel) -> Link {
        pending().await
    }
}

pub(in crate::mount) async fn mount() -> Mount {
    let (host, objects) = (TokioHost::seeded(0), Arc::new(MemoryBackend::new()));
    let head = Head::new(VolumeId::default(), [0; 32], Manifest::default());
    objects.put(Head::KEY, head.encode(), Condition::Absent).await.unwrap();
    let setup = Setup {
        store: Store::new(host.clone(), objects),
        host,
        may_store: true,
        is_errand: false,
        outwaits_stalls: true,
        network: Arc::new(Alone),
        cache: CacheConfig { memory_bytes: 1 << 20, disk: None },
    };
    Mount::start(setup).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_link_that_has_been_given_up_marks_no_batch_as_offered() {
    let mount = mount().await;
    let change = mount.transact(|transaction| {
        transaction.put(Key::new(Ino::ROOT, Part::Xattr(b"name")), &1_u64);
        Ok::<_, Unavailable>(())
    });
    change.await.unwrap();
    let shared = &mount.shared;
    let (old, current) = shared.with_state(|state| {
        let old = state.link_number;
        shared.disconnect(state);
        // The link broke in the middle of a release, so a join must offer the batch.
        let writer = state.writer.as_mut().unwrap();
        writer.retained = Holdings::default();
        writer.outbox.close(state.now, 1);
        (old, state.link_number)
    });
    let offered = |state: &mut State| {
        state.writer.as_ref().unwrap().outbox.closed().filter(|it| it.offered).count()
    };
    let join = |link_number| shared.prepare_join(link_number, false, None).now_or_never().unwrap();

    let stale = join(old);
    assert_eq!(shared.with_state(offered), 0);
    assert!(stale.is_none());
    assert_eq!(join(current).unwrap().0.offers.len(), 1);
    assert_eq!(shared.with_state(offered), 1);
}
