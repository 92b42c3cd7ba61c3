//! What a commit includes, and what its close waits for.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use tarn_format::{Ino, Kind};
use tarn_fs::{Filesystem, Handle, OpenMode, Position, RenameMode, Result};
use tarn_store::Urgency;
use tokio::time::{sleep, timeout};

use super::{assert_sound, make_file, mount, root};
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::{Plan, chronicle, workload};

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
fn a_deaf_mount_shows_no_old_directory_time_after_a_close_under_another_mounts_change() {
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

/// Opens `ino` and stages a write, unknown to the history.
async fn stage(client: &Client, ino: Ino, truncate: bool, at: Position) -> Result<Handle> {
    let (handle, _) =
        client.filesystem.handles.open(ino, OpenMode { write: true, truncate }).await?;
    client.filesystem.writes.write(handle, at, "ours".into()).await.map(|()| handle)
}

async fn content(client: &Client, ino: Ino) -> Bytes {
    let (handle, _) = client.filesystem.handles.open(ino, OpenMode::default()).await.unwrap();
    client.filesystem.reads.read(handle, 0, 100).await.unwrap().bytes
}

#[test]
fn a_write_that_may_be_an_append_replaces_no_committed_byte() {
    simulate(&Plan::calm(), 0, async |world| {
        let (here, there) = (mount(world).await, mount(world).await);
        let theirs = || Data("theirs".into());
        let cases = [
            (Edit::Write(4, theirs()), "ourstheirs"),
            (Edit::Write(0, theirs()), "theirs"),
            (Edit::Append(theirs()), "ourstheirs"),
        ];
        for (number, (edit, expected)) in cases.into_iter().enumerate() {
            let ino = make_file(&here, &number.to_string()).await;
            let handle = stage(&here, ino, false, Position::InDoubt(0)).await.unwrap();
            there.edit(ino, vec![edit], async {}, Finish::Close).await.unwrap();
            here.filesystem.commits.commit(handle).await.unwrap();
            stage(&there, ino, false, Position::InDoubt(4)).await.unwrap_err();
            assert_eq!(content(&there, ino).await, expected);
        }
    });
}

/// Its program has had an error from `close`, and the release that follows tries again.
#[test]
fn a_commit_that_has_failed_is_saved_later_only_if_it_replaces_nothing_newer() {
    simulate(&Plan::calm(), 0, async |world| {
        let (here, there) = (mount(world).await, mount(world).await);
        for expected in ["ours", "theirs"] {
            let ino =
                there.find(Call::Make((Ino::ROOT, expected.into()), Kind::File)).await.unwrap();
            workload::sync(&there).await.unwrap();
            let handle = stage(&here, ino, true, Position::At(0)).await.unwrap();
            let close = async {
                sleep(Duration::from_secs(3)).await;
                // It is accepted without the store.
                here.filesystem.writes.write(handle, Position::At(0), "o".into()).await.unwrap();
                here.filesystem.commits.commit(handle).await.unwrap_err();
            };
            join(world.outage((None, Outage::Failing), Duration::from_secs(60)), close).await;
            if expected == "theirs" {
                let edits = vec![Edit::Truncate(0), Edit::Write(0, Data("theirs".into()))];
                there.edit(ino, edits, async {}, Finish::Close).await.unwrap();
            }
            here.filesystem.handles.release(handle).await;
            assert_eq!(content(&there, ino).await, expected);
        }
    });
}

/// Syncs a file, has `meanwhile` done by its own mount or another, and returns whether its close then needs the store.
fn does_close_after_fsync_wait(is_by_another: bool, meanwhile: &[Call]) -> bool {
    let mut has_waited = false;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, closer) = (mount(world).await, mount(world).await);
        let directory = closer.find(Call::Make(root("old"), Kind::Directory)).await.unwrap();
        closer.call(Call::Make(root("spare"), Kind::Directory)).await.unwrap();
        let ino = closer.find(Call::Make((directory, "log".into()), Kind::File)).await.unwrap();
        let file = closer.open(ino, true).await.unwrap();
        let synced = chronicle::position().0;
        closer.sync(file, synced).await.unwrap();
        world.bucket.outages.lock().push((None, Outage::Laneless));
        for call in meanwhile {
            if is_by_another { &other } else { &closer }.call(call.clone()).await.unwrap();
        }
        closer.call(Call::List(Ino::ROOT)).await.unwrap();
        let mut close = std::pin::pin!(closer.settle(file, synced));
        has_waited = timeout(Duration::from_millis(500), &mut close).await.is_err();
        world.bucket.outages.lock().clear();
        if has_waited {
            close.await.unwrap();
        }
        workload::sync(&closer).await.unwrap();
        // The judges count a batch as durable once the steward has heard of it.
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
    has_waited
}

#[test]
fn a_close_after_an_fsync_waits_for_a_directory_that_has_moved_but_not_for_a_new_one() {
    let make = |name| Call::Make(root(name), Kind::Directory);
    let rename = |to, mode| Call::Rename(root("old"), root(to), mode);
    for is_by_another in [false, true] {
        let waits = |calls: &[Call]| does_close_after_fsync_wait(is_by_another, calls);
        assert!(!waits(&[make("new"), make("newer")]));
        assert!(waits(&[rename("new", RenameMode::Replace)]));
        assert!(waits(&[rename("spare", RenameMode::Exchange)]));
        assert!(waits(&[rename("new", RenameMode::Replace), make("old")]));
    }
}

/// The kernel sends the second write just after the first writer's close has begun.
#[test]
fn a_mounts_waiting_writers_share_one_turn_at_a_file_that_another_wants() {
    for is_gathered in [true, false] {
        simulate(&Plan::calm(), 0, async |world| {
            let (there, here) = (mount(world).await, mount(world).await);
            let ino = make_file(&here, "hot").await;
            let Filesystem { handles, writes, commits, .. } = &*here.filesystem;
            let first = stage(&here, ino, false, Position::At(0)).await.unwrap();
            let (second, _) =
                handles.open(ino, OpenMode { write: true, truncate: false }).await.unwrap();
            let order = parking_lot::Mutex::new(Vec::new());
            let other = async {
                stage(&there, ino, false, Position::At(0)).await.unwrap();
                order.lock().push("other");
            };
            let own = async {
                sleep(Duration::from_millis(8)).await;
                writes.write(first, Position::At(0), "1st".into()).await.unwrap();
                let close = async {
                    if is_gathered {
                        commits.await_fellow_writers(first).await;
                    }
                    commits.commit(first).await.unwrap();
                };
                let write = async {
                    sleep(Duration::from_millis(1)).await;
                    writes.write(second, Position::At(0), "2nd".into()).await.unwrap();
                    order.lock().push("second");
                };
                join(close, write).await;
            };
            join(other, own).await;
            assert_eq!(order.lock()[0], if is_gathered { "second" } else { "other" });
        });
    }
}
