//! What a commit includes, and what its close waits for.

use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tarn_store::Urgency;
use tokio::time::{sleep, timeout};

use super::{assert_sound, make_file, mount};
use crate::client::Finish;
use crate::history::{Answer, Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::{Plan, chronicle, workload};

/// The history does not describe a commit inside another call, so this checks for itself.
#[test]
fn unlocking_commits_what_is_staged() {
    let mut seen = None;
    simulate(&Plan::calm(), 0, async |world| {
        let (writer, reader) = (mount(world).await, mount(world).await);
        let ino = writer.find(Call::Make((Ino::ROOT, "log".into()), Kind::File)).await.unwrap();
        writer.call(Call::Lock(ino, 1)).await.unwrap();
        let before_closing = async {
            writer.call(Call::Unlock(ino, 1)).await.unwrap();
            reader.call(Call::Lock(ino, 2)).await.unwrap();
            seen = reader.call(Call::Stat(ino)).await.ok();
        };
        let edits = vec![Edit::Append(Data("entry".into()))];
        writer.edit(ino, edits, before_closing, Finish::Close).await.unwrap();
    });
    assert!(matches!(seen, Some(Answer::Stat { size: Some(5), .. })), "{seen:?}");
}

#[test]
fn an_unlock_stores_what_its_mount_did_under_the_lock() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, holder) = (mount(world).await, mount(world).await);
        let ino = make_file(&holder, "database").await;
        make_file(&holder, "journal").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        holder.call(Call::Unlink((Ino::ROOT, "journal".into()))).await.unwrap();
        holder.call(Call::Unlock(ino, 1)).await.unwrap();
        world.kill(&world.node(holder.process.id).unwrap());
        other.call(Call::Lookup((Ino::ROOT, "journal".into()))).await.unwrap_err();
    });
    assert_sound(&outcome);
}

#[test]
fn an_unlock_with_nothing_to_store_does_not_wait() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let holder = mount(world).await;
        let ino = make_file(&holder, "file").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        world.bucket.outages.lock().push((None, Outage::Laneless));
        timeout(Duration::from_millis(500), holder.call(Call::Unlock(ino, 1)))
            .await
            .unwrap()
            .unwrap();
        world.kill(&world.node(holder.process.id).unwrap());
    });
    assert_sound(&outcome);
}

/// The file's last change is another mount's, but its close still answers for making it.
#[test]
fn a_close_waits_for_the_directory_time_under_another_mounts_change() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (maker, other, deaf) = (mount(world).await, mount(world).await, mount(world).await);
        let directory = Call::Make((Ino::ROOT, "directory".into()), Kind::Directory);
        let directory = maker.find(directory).await.unwrap();
        other.call(Call::Stat(directory)).await.unwrap();
        deaf.call(Call::Stat(directory)).await.unwrap();
        sleep(Duration::from_millis(500)).await;
        deaf.call(Call::Stat(directory)).await.unwrap();
        chronicle::record(deaf.process.id, Fact::Harmed);
        let ino = maker.find(Call::Make((directory, "file".into()), Kind::File)).await.unwrap();
        let file = maker.open(ino, true).await.unwrap();
        let made = chronicle::position().0;
        world.switch.cut(Cut { process: deaf.process.id, kind: CutKind::Deaf });
        other.call(Call::SetMode(ino, 0)).await.unwrap();
        maker.call(Call::Stat(ino)).await.unwrap();
        maker.settle(file, made).await.unwrap();
        let _ = deaf.call(Call::Stat(directory)).await;
    });
    assert_sound(&outcome);
    assert!(outcome.mentions("previews have waited out") > 0, "{}", outcome.transcript());
}

/// Unpacking an archive goes at the pace of the store, however slow the steward's machine is.
#[test]
fn a_close_in_a_directory_that_nobody_else_has_seen_waits_for_no_other_mount() {
    let mut was_answered = false;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, maker) = (mount(world).await, mount(world).await);
        let directory = Call::Make((Ino::ROOT, "directory".into()), Kind::Directory);
        let directory = maker.find(directory).await.unwrap();
        maker.call(Call::Stat(directory)).await.unwrap();
        workload::sync(&maker).await.unwrap();
        let cut = Cut { process: steward.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        maker.call(Call::Make((directory, "file".into()), Kind::File)).await.unwrap();
        was_answered = timeout(Duration::from_millis(500), workload::sync(&maker)).await.is_ok();
        world.switch.mend(cut);
        steward.call(Call::Stat(directory)).await.unwrap();
    });
    assert!(was_answered, "{}", outcome.transcript());
    assert_sound(&outcome);
}

/// The idle mount must still see the directory's new time when it does ask.
#[test]
fn a_close_does_not_wait_for_a_mount_that_has_no_lease_on_its_directory() {
    let mut was_answered = false;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (reader, maker, idle) = (mount(world).await, mount(world).await, mount(world).await);
        let directory = Call::Make((Ino::ROOT, "directory".into()), Kind::Directory);
        let directory = maker.find(directory).await.unwrap();
        workload::sync(&maker).await.unwrap();
        reader.call(Call::Stat(directory)).await.unwrap();
        maker.call(Call::Make((directory, "file".into()), Kind::File)).await.unwrap();
        let cut = Cut { process: idle.process.id, kind: CutKind::Deaf };
        world.switch.cut(cut);
        was_answered = timeout(Duration::from_millis(500), workload::sync(&maker)).await.is_ok();
        world.switch.mend(cut);
        idle.call(Call::Stat(directory)).await.unwrap();
    });
    assert!(was_answered, "{}", outcome.transcript());
    assert_sound(&outcome);
}

/// One copy is never answered, and each of the hundred after it is turned away at once.
#[test]
fn a_request_outlasts_any_number_of_retries() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (_, store) = world.tool();
        let failing = async {
            world.outage((None, Outage::Silent), Duration::from_millis(100)).await;
            world.outage((None, Outage::Failing), Duration::from_secs(60)).await;
        };
        let creating = store.create("object", vec![0; 1 << 20].into(), Urgency::Foreground);
        join(creating, failing).await.0.unwrap_err();
    });
    assert_sound(&outcome);
}
