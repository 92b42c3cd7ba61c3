//! The answer to each request, with the calls on the mirror that `tarn-fuse` makes for it, in the same order.

use tarn_format::{Attributes, Ino};
use tarn_fs::{Errno, Handle, RenameMode, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::{Access, Action, Driver, Receipt, ReplyMark, Unsent};

use super::Mount;
use crate::kernel::PAGE_BYTES;
use crate::volume::FILE;

const NODE: NodeId = NodeId(FILE.0);
const FILE_NAME: u8 = b'f';

#[derive(Clone, Copy, Debug)]
pub(crate) enum Change {
    Nothing,
    Mode(u16),
    Size(u64),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Found {
    pub(crate) node: NodeId,
    pub(crate) ino: Ino,
    pub(crate) may_be_cached: bool,
}

fn dentry(name: u8) -> Dentry {
    Dentry { directory: NodeId::ROOT, name: vec![name] }
}

pub(crate) async fn lookup(mount: &Mount, thread: Thread) -> Result<(Attributes, Unsent)> {
    let (mark, _holding) = (mount.nodes.mark(), mount.driver.holding(NodeId::ROOT));
    let mut stat = mount.driver.stat(FILE).await?;
    mount.drop_outgrown_pages(&stat).await;
    if mount.driver.own_call_of(thread).is_none() {
        mount.settle_stamp_before(NODE, &stat, Some(thread)).await;
    }
    let (node, is_contradicted) = mount.nodes.introduce(&dentry(FILE_NAME), &stat, mark);
    mount.driver.machine.delay().await;
    let unsent = mount.finish_lookup(thread, node, &mut stat, is_contradicted);
    Ok((stat.attributes, unsent))
}

pub(crate) async fn getattr(mount: &Mount, thread: Thread) -> Result<Attributes> {
    if mount.driver.own_call_of(thread).is_some() {
        return Ok(mount.answer_own_getattr(thread, NODE).await?.attributes);
    }
    mount.nodes.accept(NODE, Receipt::Request(thread));
    let stat = mount.catch_up(NODE, Some(thread)).await?;
    mount.driver.machine.delay().await;
    mount.keep_stamp(thread, NODE, &stat);
    mount.finish_getattr(thread, NODE, &stat);
    Ok(stat.attributes)
}

pub(crate) async fn setattr(
    mount: &Mount,
    thread: Thread,
    change: Change,
) -> Result<(Attributes, Unsent)> {
    let (nodes, world) = (&mount.nodes, &mount.driver);
    nodes.accept(NODE, Receipt::Lock(NODE));
    nodes.copy(NODE, |copy| copy.note_writers_excluded());
    if let Change::Size(size) = change {
        world.volume.lock().change(|it| (it.size, it.version) = (size, it.version + 1));
        world.machine.delay().await;
    }
    let holding = world.holding(NODE);
    let (unsent, mark) = (nodes.begin_unconditional(NODE, thread, NODE), nodes.mark());
    if let Change::Mode(mode) = change {
        world.machine.delay().await;
        world.volume.lock().change(|it| it.mode = mode);
    }
    let stat = mount.finish_setattr(NODE, &unsent, world.stat(FILE).await?, mark).await;
    if !matches!(change, Change::Size(_)) {
        drop(holding);
        mount.raise_size_first(&stat).await;
    }
    Ok((stat.attributes, unsent))
}

pub(crate) async fn link(mount: &Mount, thread: Thread) -> Result<(Attributes, Unsent)> {
    let (nodes, world) = (&mount.nodes, &mount.driver);
    let _holding = world.holding(NodeId::ROOT);
    let unsent = nodes.begin_unconditional(NODE, thread, NODE);
    world.volume.lock().change(|it| it.links += 1);
    let stat = world.stat(FILE).await?;
    nodes.introduce(&dentry(FILE_NAME), &stat, nodes.mark());
    nodes.tell_by(NODE, &unsent, &stat);
    Ok((stat.attributes, unsent))
}

/// A CREATE that finds the file, which another mount has given that name.
pub(crate) async fn create(mount: &Mount, thread: Thread) -> Result<(Attributes, Unsent)> {
    let (nodes, world) = (&mount.nodes, &mount.driver);
    let _holding = world.holding(NodeId::ROOT);
    nodes.introduce(&dentry(FILE_NAME), &world.stat(FILE).await?, nodes.mark());
    let unsent = nodes.begin_unconditional(NODE, thread, NodeId::ROOT);
    let stat = world.stat(FILE).await?;
    mount.drop_old_pages(&stat).await;
    nodes.tell_by(NODE, &unsent, &stat);
    Ok((stat.attributes, unsent))
}

pub(crate) async fn open(mount: &Mount, thread: Thread, access: Access) -> Result<ReplyMark> {
    let since = mount.nodes.open(FILE, access);
    let stat = mount.driver.stat(FILE).await?;
    mount.nodes.note_held(FILE);
    mount.drop_old_pages(&stat).await;
    let caught_up = mount.catch_up(NODE, Some(thread)).await;
    caught_up.map(|_| since).inspect_err(|_| {
        mount.nodes.note_released(FILE, Handle(0));
        mount.nodes.release(FILE, access, since);
    })
}

/// Fills the page at `start`. The attributes stand for the bytes that were read.
pub(crate) async fn read(mount: &Mount, start: u64) -> Result<Attributes> {
    let (nodes, _holding) = (&mount.nodes, mount.driver.holding(NODE));
    nodes.note_pages_made(FILE);
    let (size, mut has_size_risen) = (nodes.copy(FILE, |copy| copy.least_size()), false);
    loop {
        let mark = nodes.mark();
        let read = mount.driver.stat(FILE).await?.attributes;
        if nodes.is_stale(FILE) && !std::mem::replace(&mut has_size_risen, true) {
            mount.raise_size(FILE, start..start + PAGE_BYTES).await?;
            continue;
        }
        let length = read.size.saturating_sub(start).min(PAGE_BYTES);
        if length < PAGE_BYTES && !mount.note_short_page(FILE, start + length, mark) {
            continue;
        }
        mount.note_pages_read(FILE, start, &vec![1; length as usize], size);
        return Ok(read);
    }
}

pub(crate) async fn lookup_directory(
    mount: &Mount,
    thread: Thread,
    name: u8,
) -> (Option<Found>, Option<Unsent>) {
    let (nodes, world, dentry) = (&mount.nodes, &mount.driver, dentry(name));
    let (mark, _holding) = (nodes.mark(), world.holding(NodeId::ROOT));
    let Some(ino) = world.volume.lock().resolve(name) else { return (None, None) };
    let stat = world.stat(ino).await.expect("the store is in reach");
    let (node, _) = nodes.introduce(&dentry, &stat, mark);
    // Nothing here moves a main node, so the caller is bound to use its stand-in.
    nodes.promote(node);
    world.machine.delay().await;
    let unsent = mount.admit_name(thread, &dentry, node);
    (Some(Found { node, ino, may_be_cached: unsent.is_some() }), unsent)
}

pub(crate) async fn rename(
    mount: &Mount,
    thread: Thread,
    from: u8,
    to: u8,
) -> Result<Option<Unsent>> {
    let (world, [source, target]) = (&mount.driver, &[from, to].map(dentry));
    let _holding = world.holding(NodeId::ROOT);
    while !mount.may_move(source, world.volume.lock().resolve(from).ok_or(Errno(libc::ENOENT))?) {
        mount.await_receipts([source, target], world.has_started_again(thread).await).await?;
        world.machine.delay().await;
    }
    world.volume.lock().rename(from, to);
    world.machine.delay().await;
    mount.nodes.note_renamed(source, target, RenameMode::Replace, Default::default());
    Ok(mount.note_moves(thread, &[(source, Some(target)), (target, None)]).await)
}

/// Heeds another mount's commit.
pub(crate) async fn alert(mount: &Mount) {
    let revoke = || {
        for (node, mount) in mount.nodes.revoke([FILE]).into_iter().zip([mount.clone()]) {
            tokio::spawn(async move { mount.driver.carry_out(Action::DropPages(node)).await });
        }
    };
    mount.pass_on(FILE, revoke).await;
}
