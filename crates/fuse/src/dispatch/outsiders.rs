//! No program outside a run learns of a close inside one until it is durable (journal/run-volume.md).
//!
//! **A reply waits for the marks of whatever it lets an outsider learn.** For an outsider's own call, those are the
//! marks of the keys that it has read. But the kernel also tells outsiders of a member's calls by itself: through a watch, a
//! mapping, a file's size, a FIFO, a directory's lock or `getcwd`. There the member is the one who waits.

use fuse_abi::linux::{fuse_attr_out, fuse_entry_out};
use tarn_format::Ino;
use tarn_fs::{CallerId, Cause, Error, Handle, Io, Learnt, Mark, Outsiders, Party, Result, boxed};
use tarn_linux::dentry::NodeId;
use zerocopy::FromBytes;

use super::Dispatcher;
use super::heading::{Detail, Heading};
use super::replies::Reply;
use super::table::{Effect, Gives};
use crate::caller::{Caller, Origin};

/// If outsiders are in this many places, any move of a directory is taken to move one.
const PLACES_MAX: usize = 256;

impl Dispatcher {
    pub(super) fn party_of(&self, request: Heading, caller: Caller) -> Party {
        let batches = &self.adapter.cache.filesystem.batches;
        match caller.origin {
            _ if !request.effect.is_part_of_call() => {
                (request.handle.filter(|_| batches.has_run()))
                    .map_or(Party::Mount, |handle| self.outsiders().party_behind(handle))
            }
            Origin::Own(_) | Origin::Replay => Party::Mount,
            Origin::Unseen => Party::Outsider(None),
            Origin::Program => {
                let spell = batches.run_of(|| self.adapter.cache.membership.batch_of(caller));
                let outsider = Party::Outsider(Some(CallerId(caller.thread.0)));
                spell.map_or(outsider, Party::Member)
            }
        }
    }

    /// Fails a change by a member of a run that has been ended, and which has yet to be killed.
    pub(super) fn admit_member(&self, effect: Effect, caller: Caller) -> Result<()> {
        let batches = &self.adapter.cache.filesystem.batches;
        let tag = || {
            (effect.is_change() && !caller.is_own())
                .then(|| self.adapter.cache.membership.batch_of(caller))?
        };
        if batches.has_ended_for(tag) { Err(Io(Cause::LostWrites)) } else { Ok(()) }
    }

    /// Has a run know if `error` says that the mount could not serve its member, and nothing about the call or its file.
    pub(super) fn note_failed_call(&self, request: &Heading, error: Error) {
        use Cause::{Lapsed, Overdue, Predecessor, Unreachable};
        let cache = &self.adapter.cache;
        if let Io(Unreachable | Overdue | Lapsed | Predecessor) = error {
            cache
                .filesystem
                .batches
                .note_failed_call(|| cache.membership.answerable_for(request.thread));
        }
    }

    /// What a member's request must wait for before it is carried out, since the kernel will tell an outsider of it.
    pub(super) fn mark_before(&self, request: Heading) -> Option<Mark> {
        let ino = || self.adapter.cache.nodes.ino(request.subject());
        // The kernel shows a change in a mapping, in the size that `FIONREAD` goes by, and to dnotify.
        let changes_open_inode = request.effect.is_change() && self.outsiders().have_open(ino());
        // A close waits afterwards, and so for itself too. dnotify has no event for it.
        let is_overheard = request.effect != Effect::Closes
            && (self.is_overheard(request) || self.may_reach_dnotify(request));
        let is_told = changes_open_inode || is_overheard || self.moves_outsider(request);
        is_told.then(|| self.outsiders().last_close())?
    }

    /// The kernel does not say which of an outsider's open directories have such a watch.
    fn may_reach_dnotify(&self, request: Heading) -> bool {
        let nodes = &self.adapter.cache.nodes;
        let is_watched = |node, _| {
            (node == NodeId::ROOT || nodes.is_directory(node))
                && self.outsiders().have_open(nodes.ino(node))
        };
        self.outsiders().have_any_directory_open() && self.raises_event(request, is_watched)
    }

    /// Whether a member could store to a page that an outsider can see, which sends no request.
    fn may_share_pages(&self, is_chosen: impl Fn(Ino) -> bool) -> bool {
        let may_store = |ino| is_chosen(ino) && self.adapter.cache.nodes.may_be_dirty(ino);
        self.outsiders().last_close().is_some()
            && self.outsiders().shared_files().into_iter().any(may_store)
    }

    /// Whether `request` may change the path that the kernel gives for an outsider's working directory or open file.
    fn moves_outsider(&self, request: Heading) -> bool {
        if !matches!(request.effect, Effect::Removes | Effect::Moves) {
            return false;
        }
        let nodes = &self.adapter.cache.nodes;
        let moved = Vec::from_iter(request.named_inodes());
        if request.directories == [None; 2] {
            return moved.iter().any(|file| self.outsiders().have_open(nodes.ino(*file)));
        }
        let mut places = self.outsiders().open_inodes(PLACES_MAX);
        places.extend(self.adapter.replay.eavesdroppers.working_directories(PLACES_MAX));
        let is_moved = |ino: &Ino| {
            let node = nodes.main_node(*ino).unwrap_or((*ino).into());
            let is_below = |it| nodes.lineage(it).any(|above| moved.contains(&above));
            match node == NodeId::ROOT || nodes.is_directory(node) {
                true => is_below(node),
                false => nodes.sole_directory_of(node).map_or(nodes.has(node), is_below),
            }
        };
        places.len() >= PLACES_MAX || places.iter().any(is_moved)
    }

    /// Returns `outcome` once it may be sent, or else an error that tells nothing.
    pub(super) async fn hold(&self, request: Heading, outcome: Result<Reply>) -> Result<Reply> {
        let Some(mark) = self.mark_after(request, outcome.as_ref().ok()).await else {
            return outcome;
        };
        boxed(|| async move {
            let (cache, wait) = (&self.adapter.cache, self.outsiders().await_mark(mark));
            let waited = match (request.detail, &outcome) {
                (Detail::FillsPages(offset), Ok(reply)) => {
                    let (ino, length) = (cache.nodes.ino(request.node), reply.as_ref().len());
                    let _holding = cache.notifier.holding(ino);
                    cache.holding_pages(ino, offset + length as u64, wait).await
                }
                (_, Ok(_)) if request.effect.is_lasting() => {
                    self.outsiders().await_mark_through_outage(mark).await
                }
                _ => wait.await,
            };
            if let (Err(_), Ok(reply)) = (&waited, &outcome) {
                boxed(|| self.take_back(request, reply)).await;
            }
            waited.and(outcome)
        })
        .await
    }

    async fn mark_after(&self, request: Heading, reply: Option<&Reply>) -> Option<Mark> {
        let is_member = match Party::current() {
            Party::Mount => return None,
            _ if !request.effect.is_part_of_call() => return None,
            party => party.is_member(),
        };
        let (outsiders, thread) = (self.outsiders(), request.thread);
        let ino = || self.adapter.cache.nodes.ino(request.node);
        let mut is_joined =
            is_member && (self.fifos.is_any_shared() || outsiders.share_any_directory());
        match request.effect {
            Effect::Reads if request.fills_pages() && is_member && outsiders.have_open(ino()) => {
                outsiders.show_bytes(ino());
            }
            Effect::Closes if is_member => {
                is_joined |= self.is_overheard(request)
                    || self.is_on_writable_handle(request)
                        && Box::pin(outsiders.may_execute_early(ino())).await;
            }
            _ if request.gives == Gives::Directory && !is_member => {
                is_joined = outsiders.share_directory(ino());
                outsiders.show_lock(ino());
            }
            Effect::ShowsAttributes => {
                if !is_member && self.adapter.cache.filesystem.batches.has_run() {
                    Box::pin(self.adapter.replay.eavesdroppers.note_stat(thread, ino())).await;
                }
                if reply.is_some_and(is_of_fifo)
                    && Box::pin(thread.waiting_call())
                        .await
                        .is_none_or(|it| it.opens_file() || !it.is_known())
                {
                    is_joined |= self.fifos.note_open(request.node, is_member);
                }
            }
            _ => {}
        }
        is_joined |= match request.effect {
            Effect::FindsName | Effect::ShowsAttributes => false,
            // These can begin the sharing, while a close is pending.
            Effect::OpensToRead | Effect::Reads => self.may_share_pages(|it| it == ino()),
            _ => self.may_share_pages(|it| is_member || it == ino()),
        };
        let Learnt { keys, tallies } = Learnt::current();
        let shows_tallies = match request.effect {
            _ if tallies.is_none() => false,
            Effect::ShowsAttributes => !Box::pin(thread.is_checking_permissions()).await,
            effect => {
                matches!(effect, Effect::ShowsTallies | Effect::BeginsBatch | Effect::EndsBatch)
            }
        };
        let last_close = is_joined.then(|| outsiders.last_close()).flatten();
        Mark::stricter(Mark::stricter(keys, tallies.filter(|_| shows_tallies)), last_close)
    }

    /// Whether the kernel may raise an event for `request` at an outsider's watch.
    fn is_overheard(&self, request: Heading) -> bool {
        let (cache, eavesdroppers) = (&self.adapter.cache, &self.adapter.replay.eavesdroppers);
        if !eavesdroppers.has_any() {
            return false;
        }
        self.raises_event(request, |node, only_reads| {
            eavesdroppers.may_hear(cache.nodes.ino(node), only_reads)
        })
    }

    /// `is_watched` is also told whether the event would be that of a mere read.
    fn raises_event(&self, request: Heading, is_watched: impl Fn(NodeId, bool) -> bool) -> bool {
        let cache = &self.adapter.cache;
        let only_reads = match request.effect {
            _ if request.effect.is_change() => false,
            Effect::Closes if self.is_on_writable_handle(request) => false,
            Effect::OpensToRead | Effect::Reads | Effect::Closes | Effect::Lists => true,
            _ => return false,
        };
        let is_watched = |node| is_watched(node, only_reads);
        let subject = request.subject();
        request.other_locks().chain([request.node]).any(is_watched)
            || !request.effect.changes_names()
                && subject != NodeId::ROOT
                && cache.nodes.sole_directory_of(subject).is_none_or(is_watched)
    }

    fn is_on_writable_handle(&self, request: Heading) -> bool {
        let files = &self.adapter.cache.files;
        request.handle.is_some_and(|handle| files.get(handle).is_ok_and(|file| file.access.writes))
    }

    /// Ends the handle and the reference that `reply` would have given the kernel.
    async fn take_back(&self, request: Heading, reply: &Reply) {
        let number_at = |offset| Some(u64::read_from_prefix(reply.as_ref().get(offset..)?).ok()?.0);
        let (node, handle) = match request.gives {
            Gives::Node => (number_at(0), None),
            Gives::NodeAndFile => (number_at(0), number_at(size_of::<fuse_entry_out>())),
            Gives::File | Gives::Directory => (None, number_at(0)),
            Gives::Nothing if request.detail == Detail::TruncatesWithoutHandle => {
                return self.adapter.cache.fail_opening(Ino(request.node.0), request.thread);
            }
            Gives::Nothing => return,
        };
        match handle.map(Handle) {
            Some(handle) if request.gives == Gives::Directory => {
                self.adapter.listings.release_directory(handle).await;
            }
            Some(handle) => self.adapter.release(handle).await,
            None => {}
        }
        node.inspect(|node| self.forget(NodeId(*node), 1));
    }

    pub(super) fn forget(&self, node: NodeId, lookups: u64) {
        self.adapter.namespace.forget(node, lookups);
        self.fifos.note_forget(node, || !self.adapter.cache.nodes.has(node));
    }

    pub(super) fn outsiders(&self) -> &Outsiders {
        &self.adapter.cache.filesystem.outsiders
    }
}

fn is_of_fifo(attributes: &Reply) -> bool {
    fuse_attr_out::read_from_prefix(attributes.as_ref())
        .is_ok_and(|(it, _)| it.attr.mode & libc::S_IFMT == libc::S_IFIFO)
}
