//! A call that runs out of time while it waits for a second copy is undone.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind};
use tarn_fs::Errno;
use tokio::time::sleep;

use super::{assert_sound, make_file, mounts, root};
use crate::client::Client;
use crate::history::Call;
use crate::run::{audit, simulate};
use crate::{Fault, Plan};

#[test]
fn a_name_whose_call_fails_in_an_outage_is_not_left_behind() {
    let mut failures = 0;
    for seed in 0..12 {
        let mut is_left = false;
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let [steward, maker] = &mounts(world, 2).await[..] else { unreachable!() };
            let (file, name) = (make_file(maker, "file").await, root("lock"));
            make_file(maker, "lock").await;
            maker.call(Call::Unlink(name.clone())).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let call = match seed % 3 {
                0 => Call::Make(name.clone(), Kind::File),
                1 => Call::Make(name.clone(), Kind::Directory),
                _ => Call::Link(file, name.clone()),
            };
            let nodes = world.living();
            let cuts =
                nodes.iter().map(|it| world.inflict(it, Fault::Isolate, Duration::from_secs(45)));
            let attempt = async {
                sleep(Duration::from_millis(1)).await;
                maker.call(call).await
            };
            if join(join_all(cuts), attempt).await.1.is_err() {
                failures += 1;
                is_left = steward.call(Call::Lookup(name)).await != Err(Errno(libc::ENOENT));
            }
            sleep(Duration::from_secs(10)).await;
            audit(world).await;
        });
        assert!(!is_left, "{}seed {seed}", outcome.transcript());
        assert_sound(&outcome);
    }
    assert!(failures > 0);
}

/// Has one of two mounts ask for a lock just as it is isolated for 45 s, alone or with the other, and then runs `afterwards` on it.
fn after_a_failed_lock(is_alone: bool, afterwards: impl AsyncFn(&Client, Ino)) {
    for seed in 0..8 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 2).await;
            let locker = &clients[seed as usize % 2];
            let file = make_file(locker, "file").await;
            locker.call(Call::Lock(file, 1)).await.unwrap();
            locker.call(Call::Unlock(file, 1)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let mut nodes = world.living();
            nodes.retain(|node| !is_alone || node.process.id == locker.process.id);
            let cuts =
                nodes.iter().map(|it| world.inflict(it, Fault::Isolate, Duration::from_secs(45)));
            let attempt = async {
                sleep(Duration::from_millis(1)).await;
                locker.call(Call::Lock(file, 1)).await
            };
            assert_eq!(join(join_all(cuts), attempt).await.1, Err(Errno(libc::EIO)));
            sleep(Duration::from_secs(10)).await;
            afterwards(locker, file).await;
            sleep(Duration::from_secs(1)).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_lock_whose_call_has_failed_keeps_nobody_waiting() {
    after_a_failed_lock(false, async |client, file| {
        client.call(Call::Lock(file, 2)).await.unwrap();
    });
}

#[test]
fn a_lock_whose_call_has_failed_fails_no_read_after_a_lapse() {
    after_a_failed_lock(true, async |client, file| {
        let open = client.open(file, false).await.unwrap();
        client.read(open).await.unwrap();
    });
}
