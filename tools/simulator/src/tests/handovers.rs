//! The leases that mounts bring to a new steward.

use std::time::Duration;

use futures::future::join;
use tarn_format::Ino;
use tarn_fs::RenameMode;
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::{Plan, chronicle};

/// A mount tells a new steward of a name that it is only waiting for, and dies. The name's holder
/// joins after it, and must still count as its only holder.
#[test]
fn a_name_that_a_kernel_may_have_cached_does_not_weaken_a_lease_on_it() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, holder) = (mount(world).await, mount(world).await);
        let (mover, reader) = (mount(world).await, mount(world).await);
        let [source, target] = ["source", "target"].map(|name| (Ino::ROOT, name.to_owned()));
        make_file(&mover, "source").await;
        make_file(&holder, "target").await;
        holder.call(Call::Unlink(target.clone())).await.unwrap();
        chronicle::record(mover.process.id, Fact::Harmed);
        let cut = Cut { process: holder.process.id, kind: CutKind::Refusing };
        world.switch.cut(cut);
        let handover = async {
            sleep(Duration::from_millis(50)).await;
            let dying = async {
                chronicle::next_mention("this mount is now the steward").await;
                sleep(Duration::from_millis(200)).await;
                world.kill(&world.node(mover.process.id).unwrap());
                world.switch.mend(cut);
            };
            join(world.leave(&world.node(steward.process.id).unwrap()), dying).await;
        };
        let _ =
            join(mover.call(Call::Rename(source, target.clone(), RenameMode::Replace)), handover)
                .await;
        sleep(Duration::from_secs(8)).await;
        reader.call(Call::Lookup(target.clone())).await.unwrap_err();
        make_file(&holder, "target").await;
        let _ = reader.call(Call::Lookup(target)).await;
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("sealing a mount's lane"), 1, "{}", outcome.transcript());
}

/// A waiter keeps its lease on a file's locks through a hasty takeover. The holder has been sealed,
/// but does not know, and may go on believing in its lock for as long as its validity lasts.
#[test]
fn a_sealed_mounts_lock_is_not_taken_under_a_lease_that_was_kept() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (holder, waiter) = (mount(world).await, mount(world).await);
        let ino = make_file(&holder, "file").await;
        let file = holder.open(ino, false).await.unwrap();
        waiter.call(Call::Stat(ino)).await.unwrap();
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        let takeover = async {
            sleep(Duration::from_millis(300)).await;
            chronicle::record(holder.process.id, Fact::Harmed);
            world.switch.cut(Cut { process: holder.process.id, kind: CutKind::HalfOpen });
            world.bucket.outages.lock().push((Some(holder.process.id), Outage::Silent));
            mount(world).await
        };
        join(waiter.call(Call::Lock(ino, 2)), takeover).await.0.unwrap();
        let _ = holder.sync(file, 0).await;
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("sealing a mount's lane: it is gone"), 1);
}
