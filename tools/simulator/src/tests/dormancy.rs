//! Mounts that fall asleep, and what they find when they wake.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, RenameMode, Timing};
use tarn_volume::{Uncheckpointed, destroy, move_log};
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, mounts, root};
use crate::client::{Client, Finish};
use crate::history::{Call, Edit};
use crate::machine::network::CutKind;
use crate::machine::store::Outage;
use crate::run::{enact, simulate};
use crate::{Fault, Plan};

const UNUSED: Duration = Duration::from_secs(55);
const HOUR: Duration = Duration::from_secs(3600);

async fn put_to_sleep(client: &Client) {
    sleep(UNUSED + Duration::from_secs(1)).await;
    assert!(client.try_to_sleep(UNUSED).await);
}

fn requests(client: &Client) -> u64 {
    let usage = client.filesystem.vitals().store;
    usage.puts + usage.gets + usage.background_gets
}

#[test]
fn the_last_mount_to_sleep_closes_the_volume_and_the_first_to_wake_opens_it() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 2).await;
        put_to_sleep(&clients[1]).await;
        let file = make_file(&clients[0], "file").await;
        put_to_sleep(&clients[0]).await;
        let (head, before) = (world.head().await, Vec::from_iter(clients.iter().map(requests)));
        assert!(head.steward.is_none() && head.members.is_empty());
        sleep(2 * UNUSED).await;
        assert!(clients.iter().map(requests).eq(before));

        let began = Instant::now();
        assert_eq!(clients[1].find(Call::Lookup(root("file"))).await, Ok(file));
        assert!(began.elapsed() < Duration::from_millis(300), "{:?}", began.elapsed());
        let other = make_file(&clients[1], "other").await;
        assert_eq!(clients[0].find(Call::Lookup(root("other"))).await, Ok(other));
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("suspending a mount"), 0);
}

#[test]
fn an_open_file_keeps_its_mount_awake_and_that_mount_its_steward() {
    assert_sound(&simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 2).await;
        let open = clients[1].open(make_file(&clients[0], "file").await, false).await.unwrap();
        sleep(2 * UNUSED).await;
        assert!(!clients[0].try_to_sleep(UNUSED).await && !clients[1].try_to_sleep(UNUSED).await);
        clients[1].release(open).await;
        put_to_sleep(&clients[1]).await;
    }));
}

#[test]
fn a_call_is_answered_at_any_step_of_falling_asleep() {
    for delay_ms in (0..300).step_by(5) {
        assert_sound(&simulate(&Plan::calm(), delay_ms, async |world| {
            let client = mount(world).await;
            make_file(&client, "first").await;
            sleep(2 * UNUSED).await;
            let call = async {
                sleep(Duration::from_millis(delay_ms)).await;
                make_file(&client, "second").await
            };
            futures::join!(client.try_to_sleep(UNUSED), call);
        }));
    }
}

#[test]
fn a_lapse_outlasts_a_sleep() {
    assert_sound(&simulate(&Plan::calm(), 0, async |world| {
        let client = mount(world).await;
        make_file(&client, "before").await;
        harm(&client);
        client.process.pause();
        sleep(Timing::LEASE + Duration::from_secs(10)).await;
        client.process.resume();
        put_to_sleep(&client).await;
        let made = client.call(Call::Make(root("after"), Kind::File)).await;
        assert_eq!(made.err(), Some(Errno(libc::EIO)));
        client.call(Call::Lookup(root("before"))).await.unwrap();
    }));
}

/// A mount that is starting would give up after four seconds.
#[test]
fn a_mount_that_wakes_in_a_cut_waits_for_its_steward() {
    assert_sound(&simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 2).await;
        put_to_sleep(&clients[1]).await;
        let work = async {
            for _ in 0..30 {
                clients[0].call(Call::Stat(Ino::ROOT)).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let node = world.node(clients[1].process.id).unwrap();
        let cut = world.inflict(&node, Fault::Cut(CutKind::Both), Duration::from_secs(15));
        futures::join!(work, cut, make_file(&clients[1], "file"));
    }));
}

#[test]
fn a_mount_that_has_lost_the_store_in_its_sleep_works_through_its_last_steward() {
    assert_sound(&simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 2).await;
        put_to_sleep(&clients[1]).await;
        let file = make_file(&clients[0], "file").await;
        harm(&clients[1]);
        world.bucket.outages.lock().push((Some(clients[1].process.id), Outage::Silent));
        assert_eq!(clients[1].find(Call::Lookup(root("file"))).await, Ok(file));
        make_file(&clients[1], "other").await;
        world.bucket.outages.lock().clear();
    }));
}

#[test]
fn a_loss_outlasts_its_steward_while_the_other_mounts_sleep() {
    for (seed, dies) in (0..4).zip([false, true].into_iter().cycle()) {
        assert_sound(&simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 3).await;
            let [steward, loser] = [0, 1].map(|it| world.node(clients[it].process.id).unwrap());
            make_file(&clients[1], "saved").await;
            let file = make_file(&clients[1], "file").await;
            let lapse = world.inflict(&loser, Fault::Pause, Duration::from_secs(40));
            clients[1].edit(file, vec![Edit::Truncate(5)], lapse, Finish::Close).await.unwrap_err();
            world.leave(&loser).await;
            put_to_sleep(&clients[2]).await;
            sleep(UNUSED).await;
            assert!(clients[2].filesystem.vitals().is_dormant);
            if dies {
                world.kill(&steward);
            } else {
                world.leave(&steward).await;
            }
            let rename = Call::Rename(root("file"), root("saved"), RenameMode::Replace);
            assert_eq!(mount(world).await.call(rename).await, Err(Errno(libc::EIO)));
        }));
    }
}

/// The judge is not asked, since it knows of no such commands.
#[test]
fn a_mount_that_has_overslept_fails_at_once_and_writes_nothing() {
    for case in 0..4 {
        let mut has_ended = false;
        enact(HOUR, &Plan::calm(), case, async |world| {
            let client = mount(world).await;
            make_file(&client, "file").await;
            put_to_sleep(&client).await;
            let (process, store) = world.tool();
            let log = (case == 1).then_some("s3://fast/log");
            match case {
                0 | 1 => _ = move_log(process, store, log, Uncheckpointed::Refuse).await.unwrap(),
                _ => _ = destroy(store).await.unwrap(),
            }
            if case == 3 {
                let ((process, store), owner) =
                    (world.tool(), tarn_volume::Owner { uid: 0, gid: 0 });
                tarn_volume::create(process, store, None, owner, Default::default(), &|_| {})
                    .await
                    .unwrap();
            }
            let (before, began) = (world.bucket.objects.snapshot(), Instant::now());
            for call in [Call::Lookup(root("file")), Call::Make(root("new"), Kind::File)] {
                assert_eq!(client.call(call).await.err(), Some(Errno(libc::EIO)));
            }
            assert!(began.elapsed() < Timing::READ_LEASE);
            put_to_sleep(&client).await;
            assert!(world.bucket.objects.snapshot() == before);
            has_ended = true;
        });
        assert!(has_ended);
    }
}

#[test]
fn a_mount_does_not_wake_into_an_earlier_copy_of_its_prefix() {
    let mut has_ended = false;
    enact(HOUR, &Plan::calm(), 0, async |world| {
        let (objects, backup) = (&world.bucket.objects, world.bucket.objects.snapshot());
        let client = mount(world).await;
        make_file(&client, "file").await;
        put_to_sleep(&client).await;
        backup.into_iter().for_each(|(key, body)| objects.overwrite(&key, body));
        let before = objects.snapshot();
        for call in [Call::Lookup(root("file")), Call::Make(root("new"), Kind::File)] {
            assert_eq!(client.call(call).await.err(), Some(Errno(libc::EIO)));
        }
        assert!(objects.snapshot() == before);
        has_ended = true;
    });
    assert!(has_ended);
}

#[test]
fn a_mount_wakes_in_time_though_the_store_rejects_nine_writes_in_ten() {
    for seed in 0..40 {
        simulate(&Plan::calm(), seed, async |world| {
            let client = mount(world).await;
            put_to_sleep(&client).await;
            world.bucket.outages.lock().push((None, Outage::WriteStorm));
            assert!(client.call(Call::Stat(Ino::ROOT)).await.is_ok(), "seed {seed}");
        });
    }
}
