//! The editor of a SQLite index, while mounts stall, lapse, leave and die. The next must be told just when the last was lost.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Ino, LockFamily};
use tarn_fs::{Editor, FileLocks, LockRequest, Result, Sequel};
use tokio::time::sleep;

use super::{assert_sound, harm, make_file, mount, seeds};
use crate::Plan;
use crate::client::{Client, Finish};
use crate::history::{Data, Edit};
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::world::World;

const ROUNDS: usize = 12;
const PRESENCE: LockRequest = LockRequest {
    owner: 1,
    pid: 1,
    family: LockFamily::Range,
    exclusive: false,
    first: 128,
    last: 128,
};
const WRITE: LockRequest = LockRequest { exclusive: true, first: 120, last: 120, ..PRESENCE };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Resign,
    Abandon,
    /// It gives up its last lock while it is ahead.
    Close,
    Leave,
    Kill,
    Lapse,
    /// These two cost it nothing, and it then resigns.
    Pause,
    Cut,
}

async fn on<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    client: &Client,
    call: impl FnOnce(Arc<FileLocks>) -> F,
) -> T {
    client.process.run(call(client.filesystem.locks.clone())).await.unwrap().unwrap()
}

async fn connect(world: &World, index: Ino) -> Client {
    let client = mount(world).await;
    on(&client, async move |it| it.try_lock(index, PRESENCE).await).await;
    client
}

async fn editor_seen_by(client: &Client, index: Ino) -> Editor {
    on(client, async move |it| it.editing(index).await).await.editor
}

/// Waits for as long as it takes, and returns what came before.
async fn become_editor(client: &Client, index: Ino) -> Editor {
    on(client, async move |locks| {
        loop {
            match locks.try_to_edit(index, None, true).await? {
                (before, true) => return Ok(before.editor),
                (before, false) => {
                    locks.await_editor(index, &before, Duration::from_secs(1)).await?
                }
            }
        }
    })
    .await
}

async fn take_turns(world: &World) {
    let first = mount(world).await;
    let (index, log) = (make_file(&first, "db-shm").await, make_file(&first, "db-wal").await);
    world.leave(&world.node(first.process.id).unwrap()).await;
    let mut mounts = Vec::new();
    let (mut last, mut paused) = (Ending::Resign, None::<Client>);
    for _ in 0..ROUNDS {
        while mounts.len() < 3 {
            mounts.push(connect(world, index).await);
        }
        let editor = mounts.swap_remove(world.dice.between(0, 99) as usize % 3);
        let is_clean = matches!(last, Ending::Resign | Ending::Pause | Ending::Cut);
        let before = become_editor(&editor, index).await;
        assert_eq!(before, if is_clean { Editor::Nobody } else { Editor::Lost }, "after {last:?}");
        if let Some(lapsed) = paused.take() {
            lapsed.process.resume();
            let locks = lapsed.filesystem.locks.clone();
            let resign = async move { locks.end_edition(index, Sequel::Resign).await };
            let _ = lapsed.process.run(resign).await;
            world.kill(&world.node(lapsed.process.id).unwrap());
        }

        on(&editor, async move |it| it.try_lock(index, WRITE).await).await;
        let frame = vec![Edit::Append(Data("frame".into()))];
        editor.edit(log, frame, async {}, Finish::Close).await.unwrap();
        on(&editor, async move |it| it.unlock(index, WRITE).await.unwrap()).await;
        // What nobody has seen may be lost with its mount.
        if world.dice.chance(0.5) {
            let seen = editor_seen_by(&mounts[0], index).await;
            assert!(matches!(seen, Editor::Other { is_ahead: true, .. }), "{seen:?}");
        }

        use Ending::*;
        last = world.dice.pick(&[Resign, Abandon, Close, Leave, Kill, Lapse, Pause, Cut]);
        let node = world.node(editor.process.id).unwrap();
        match last {
            Resign | Abandon => {}
            Close => {
                on(&editor, async move |it| it.unlock(index, PRESENCE).await.unwrap()).await;
                on(&editor, async move |it| it.try_lock(index, PRESENCE).await).await;
            }
            Leave => world.leave(&node).await,
            Kill => world.kill(&node),
            Lapse => {
                harm(&editor);
                editor.process.pause();
                paused = Some(editor.clone());
            }
            Pause | Cut => stall(world, &editor, &mounts[0], index, last == Cut).await,
        }
        if matches!(last, Resign | Abandon | Pause | Cut) {
            let sequel = if last == Abandon { Sequel::Abandon } else { Sequel::Resign };
            on(&editor, async move |it| it.end_edition(index, sequel).await).await;
        }
        mounts.extend((!matches!(last, Leave | Kill | Lapse)).then_some(editor));
    }
    // A sentinel may still be telling of the last kill.
    sleep(Duration::from_secs(5)).await;
}

/// The `editor` is away for long enough to be suspended, and its `rival` must not take its place.
async fn stall(world: &World, editor: &Client, rival: &Client, index: Ino, is_cut: bool) {
    let cut = Cut { process: editor.process.id, kind: CutKind::Both };
    harm(editor);
    if is_cut {
        world.switch.cut(cut)
    } else {
        editor.process.pause()
    }
    let attempt = on(rival, async move |it| it.try_to_edit(index, None, false).await);
    let come_back = async {
        sleep(world.dice.millis(100, 10_000)).await;
        if is_cut { world.switch.mend(cut) } else { editor.process.resume() }
    };
    let ((before, has_become), ()) = tokio::join!(attempt, come_back);
    assert!(!has_become && matches!(before.editor, Editor::Other { .. }), "{before:?}");
}

#[test]
fn the_next_editor_is_told_just_when_the_last_was_lost() {
    for seed in seeds("EDITOR_SEEDS", 0..40) {
        assert_sound(&simulate(&Plan::calm(), seed, async |world| take_turns(world).await));
    }
}
