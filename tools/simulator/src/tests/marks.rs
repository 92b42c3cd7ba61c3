//! What each kind of unsaved change costs the other mounts, after each fate of its writer.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind, Quota};
use tarn_fs::{Errno, RenameMode, Result};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::{assert_sound, make_file, mount, mounts, root};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::world::World;
use crate::{Fault, Plan, chronicle, workload};

const REFUSED: Result<()> = Err(Errno(libc::EIO));
/// Longer than a suspension takes, and well short of a lease.
const BRIEF: Duration = Duration::from_secs(10);
/// By then the steward has said that a stored batch is durable.
const PUBLISHING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Creation,
    Extension,
    Overwrite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Kill,
    Vanishing,
    Lapse,
    /// It is killed, the other mounts leave, and a new one comes.
    PausedVolume,
    /// It is killed, and the other mounts fall asleep.
    DormantVolume,
}

#[derive(Clone, Copy, Debug)]
enum Remedy {
    Sync,
    Commit,
}

async fn rename(client: &Client, from: &str, to: &str) -> Result<()> {
    client.call(Call::Rename(root(from), root(to), RenameMode::Replace)).await.map(drop)
}

async fn append(client: &Client, ino: Ino) {
    let record = vec![Edit::Append(Data("saved".into()))];
    client.edit(ino, record, async {}, Finish::Close).await.unwrap();
}

/// Leaves `change` staged in `directory/draft` until `closing` ends, beside the file `saved`.
async fn stage(
    writer: &Client,
    change: Change,
    closing: impl Future<Output = ()> + Send + 'static,
) -> (Ino, Ino) {
    append(writer, make_file(writer, "saved").await).await;
    let directory = writer.find(Call::Make(root("directory"), Kind::Directory)).await.unwrap();
    let name = (directory, "draft".to_owned());
    let mut old = None;
    if change != Change::Creation {
        let ino = writer.find(Call::Make(name.clone(), Kind::File)).await.unwrap();
        append(writer, *old.insert(ino)).await;
    }
    let offset = if change == Change::Extension { 5 } else { 0 };
    let (edits, (staged, has_staged)) =
        (vec![Edit::Write(offset, Data("new".into()))], oneshot::channel());
    let (client, draft) = (writer.clone(), name.clone());
    tokio::spawn(async move {
        let dawdling = async { (_ = staged.send(()), closing.await).1 };
        match old {
            Some(ino) => client.edit(ino, edits, dawdling, Finish::Close).await,
            None => client.edit_new(draft, edits, dawdling, Finish::Close).await,
        }
    });
    has_staged.await.unwrap();
    workload::sync(writer).await.unwrap();
    (directory, writer.find(Call::Lookup(name)).await.unwrap())
}

/// Returns a mount that is at work afterwards.
async fn befall(world: &Arc<World>, fate: Fate, writer: &Client, others: &[Client]) -> Client {
    let node = |client: &Client| world.node(client.process.id).unwrap();
    chronicle::record(writer.process.id, Fact::Harmed);
    match fate {
        Fate::Vanishing => {
            world.switch.cut(Cut { process: writer.process.id, kind: CutKind::Both })
        }
        Fate::Lapse => {
            let (world, node) = (world.clone(), node(writer));
            tokio::spawn(async move { world.inflict(&node, Fault::Pause, 4 * BRIEF).await });
            return others[0].clone();
        }
        _ => {}
    }
    world.kill(&node(writer));
    if fate == Fate::PausedVolume {
        for other in others {
            world.leave(&node(other)).await;
        }
        return mount(world).await;
    } else if fate == Fate::DormantVolume {
        for _ in 0..6 {
            sleep(2 * BRIEF).await;
            for other in others {
                other.try_to_sleep(BRIEF).await;
            }
        }
        assert!(world.head().await.steward.is_none(), "a mount has stayed awake");
    }
    others[0].clone()
}

fn lose(seed: u64, change: Change, fate: Fate, remedy: Remedy) {
    let scene = format!("seed {seed}: {change:?}, {fate:?}, {remedy:?}");
    let quota = seed.is_multiple_of(2).then_some(Quota { bytes: Some(1 << 20), inodes: None });
    assert_sound(&simulate(&Plan { quota, ..Plan::calm() }, seed, async |world| {
        let mut others = mounts(world, 3).await;
        // The first is the steward.
        let writer = others.remove(seed as usize % 3);
        let (directory, ino) = stage(&writer, change, pending()).await;
        let other = befall(world, fate, &writer, &others).await;

        let began = Instant::now();
        other.call(Call::Link(ino, (directory, "alias".into()))).await.expect(&scene);
        rename(&other, "directory", "moved").await.expect(&scene);
        let free = Call::Rename((directory, "draft".into()), root("draft"), RenameMode::Replace);
        other.call(free).await.expect(&scene);
        other.call(Call::SetMode(ino, 0o700)).await.expect(&scene);
        if change != Change::Overwrite {
            other.call(Call::SetMode(ino, 0o777)).await.expect(&scene);
        }
        assert!(began.elapsed() < BRIEF, "{scene}: harmless calls have waited for the writer");

        assert_eq!(rename(&other, "draft", "saved").await, REFUSED, "{scene}");
        let exchange = Call::Rename(root("saved"), root("draft"), RenameMode::Exchange);
        assert_eq!(other.call(exchange).await.map(drop), REFUSED, "{scene}");
        if change == Change::Overwrite {
            assert_eq!(other.call(Call::SetMode(ino, 0o777)).await.map(drop), REFUSED, "{scene}");
        }
        match remedy {
            Remedy::Sync => assert_eq!(other.sync_file(ino).await, REFUSED, "{scene}"),
            Remedy::Commit => append(&other, ino).await,
        }
        other.sync_file(ino).await.expect(&scene);
        other.call(Call::SetMode(ino, 0o777)).await.expect(&scene);
        rename(&other, "draft", "saved").await.expect(&scene);
        workload::sync(&other).await.expect(&scene);
        sleep(PUBLISHING).await;
    }));
}

#[test]
fn a_loss_refuses_only_the_calls_that_would_do_harm_until_a_commit_or_an_fsync() {
    use {Change::*, Fate::*};
    for change in [Creation, Extension, Overwrite] {
        for fate in [Kill, Vanishing, Lapse, PausedVolume, DormantVolume] {
            for seed in 0..6 {
                lose(seed, change, fate, if seed < 3 { Remedy::Sync } else { Remedy::Commit });
            }
        }
    }
}

/// The other mount renames the draft to the name `to`, while its writer stalls and a third mount does as `meanwhile` says.
fn rename_beside_a_stall(seed: u64, to: &str, meanwhile: impl AsyncFnOnce(&Client)) {
    assert_sound(&simulate(&Plan::calm(), seed, async |world| {
        let clients = mounts(world, 3).await;
        let [third, writer, other] = &clients[..] else { unreachable!() };
        let (directory, ino) = stage(writer, Change::Creation, sleep(9 * BRIEF)).await;
        let node = world.node(writer.process.id).unwrap();
        // A first stall costs the writer its token, so that only a question reaches its write.
        let moving = other.call(Call::Rename(
            (directory, "draft".into()),
            root("draft"),
            RenameMode::Replace,
        ));
        join(world.inflict(&node, Fault::Pause, BRIEF), moving).await.1.unwrap();
        sleep(BRIEF).await;
        let stall = world.inflict(&node, Fault::Pause, 2 * BRIEF);
        join(stall, join(rename(other, "draft", to), meanwhile(third))).await.1.0.unwrap();
        workload::sync(other).await.unwrap();
        workload::sync(third).await.unwrap();
        workload::read(third, ino).await.unwrap();
    }));
}

#[test]
fn a_rename_over_a_saved_file_waits_for_a_writer_that_stalls() {
    (0..4).for_each(|seed| rename_beside_a_stall(seed, "saved", async |_| {}));
}

#[test]
fn so_does_one_whose_target_is_saved_only_while_it_asks() {
    for step in 0..20 {
        rename_beside_a_stall(step, "free", async |third| {
            sleep(Duration::from_millis(200 * step)).await;
            let _ =
                third.call(Call::Rename(root("saved"), root("free"), RenameMode::NoReplace)).await;
        });
    }
}
