//! Files that are open and have no name, while compactions run.

use std::time::Duration;

use tarn_format::{Ino, Kind, Quota};
use tarn_fs::{Errno, RenameMode, Timing};
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::client::Finish;
use crate::history::{Call, Data, Edit, Fact};
use crate::run::simulate;
use crate::{Fault, Plan, chronicle, workload};

#[test]
fn a_newcomer_is_not_sealed_over_an_orphan_poll_that_it_never_got() {
    for delay_ms in (0..300).step_by(10) {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let steward = mount(world).await;
            let name = (Ino::ROOT, "orphan".to_owned());
            let ino = steward.find(Call::Make(name.clone(), Kind::File)).await.unwrap();
            steward.open(ino, false).await.unwrap();
            steward.call(Call::Unlink(name)).await.unwrap();
            workload::sync(&steward).await.unwrap();
            let arrival = async {
                sleep(Duration::from_millis(delay_ms)).await;
                mount(world).await
            };
            let _newcomer = futures::join!(steward.call(Call::CollectGarbage), arrival);
            sleep(Duration::from_secs(5)).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("sparing an orphan"), 1);
        assert_eq!(outcome.mentions("suspending a mount"), 0, "{}", outcome.transcript());
    }
}

#[test]
fn a_lapsed_mounts_fsync_of_a_reclaimed_file_gives_eio() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&steward, "file").await;
        let file = victim.open(ino, true).await.unwrap();
        let removal = async {
            sleep(Timing::LEASE * 2).await;
            steward.call(Call::Unlink((Ino::ROOT, "file".into()))).await.unwrap();
            workload::sync(&steward).await.unwrap();
            steward.call(Call::CollectGarbage).await.unwrap();
        };
        futures::join!(world.stall(&victim, Fault::Pause, Timing::LEASE * 3), removal);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(victim.call(Call::Stat(ino)).await, Err(Errno(libc::ESTALE)));
        assert_eq!(victim.sync(file, 0).await, Err(Errno(libc::EIO)));
    });
    assert_sound(&outcome);
}

/// A mount whose lease has run out is not asked which orphans it has open, and so may find one half
/// reclaimed.
#[test]
fn a_half_reclaimed_orphan_never_reads_as_zeros() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (writer, reader) = (mount(world).await, mount(world).await);
        let name = (Ino::ROOT, "orphan".to_owned());
        let ino = writer.find(Call::Make(name.clone(), Kind::File)).await.unwrap();
        let edits = vec![Edit::Append(Data("content".into()))];
        writer.edit(ino, edits, async {}, Finish::Close).await.unwrap();
        let file = reader.open(ino, false).await.unwrap();
        chronicle::record(reader.process.id, Fact::Harmed);
        reader.process.pause();
        sleep(Timing::LEASE + Duration::from_secs(10)).await;
        writer.call(Call::Unlink(name)).await.unwrap();
        workload::sync(&writer).await.unwrap();
        // Not yet durable when the collection checkpoints, so it outlives the compaction.
        writer.call(Call::SetMode(ino, 0)).await.unwrap();
        writer.call(Call::CollectGarbage).await.unwrap();
        workload::sync(&writer).await.unwrap();
        reader.process.resume();
        let _ = reader.read(file).await;
    });
    assert_sound(&outcome);
    assert!(outcome.transcript().contains(&format!("Err(Errno({:x}))", libc::ESTALE)));
}

/// Nothing keeps a file between its lookup and its open but the time until the next compaction.
/// After that the open gives ESTALE, on which a kernel looks the name up again.
#[test]
fn a_file_that_is_replaced_between_lookup_and_open_is_opened_or_stale() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (writer, reader) = (mount(world).await, mount(world).await);
        let [name, new] = ["file", "new"].map(|name| (Ino::ROOT, name.to_owned()));
        let (old, _) = (make_file(&writer, "file").await, make_file(&writer, "new").await);
        assert_eq!(reader.find(Call::Lookup(name.clone())).await, Ok(old));
        writer.call(Call::Rename(new, name, RenameMode::Replace)).await.unwrap();
        workload::sync(&writer).await.unwrap();
        assert_eq!(workload::read(&reader, old).await, Ok(()));
        writer.call(Call::CollectGarbage).await.unwrap();
        assert_eq!(workload::read(&reader, old).await, Err(Errno(libc::ESTALE)));
    });
    assert_sound(&outcome);
}

/// It orphans nothing, so it has no reason to wait for the quota while its answer grows old.
#[test]
fn a_rename_onto_itself_looks_for_no_orphan_to_charge() {
    let quota = Some(Quota { bytes: Some(1 << 30), inodes: None });
    let outcome = simulate(&Plan { quota, ..Plan::calm() }, 0, async |world| {
        make_file(&mount(world).await, "file").await;
        let (newcomer, name) = (mount(world).await, (Ino::ROOT, "file".to_owned()));
        newcomer.find(Call::Lookup(name.clone())).await.unwrap();
        let began = chronicle::position().1;
        newcomer.call(Call::Rename(name.clone(), name, RenameMode::Replace)).await.unwrap();
        assert_eq!(chronicle::position().1, began, "it waited for the store");
    });
    assert_sound(&outcome);
}
