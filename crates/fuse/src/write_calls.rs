//! Keeps commits between `write()` calls.
//!
//! The kernel splits a large `write()` call into several WRITE requests, which we call pieces. It
//! sends one piece at a time and one call per file at a time, but marks neither the first piece of
//! a call nor the last. A close by another thread can arrive between any two pieces. The commit for
//! that close must include the whole call if the call has returned, and must not store half of it
//! if it has not.

use std::future::ready;
use std::time::Duration;

use tarn_fs::{Errno, Handle, Result};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use crate::own_calls::FileLock;
use crate::threads::Thread;

/// The kernel ends a direct piece at this many pages of its caller's memory, or else at 1 MiB.
pub(crate) const PIECE_PAGES_MAX: usize = 256;
/// The smallest page size on any architecture.
pub(crate) const PAGE_BYTES: usize = 4096;
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// The wait for a lull is bounded by a number of polls and not by a time, so that it does not run
/// out while the daemon is paused.
const LOOKS_MAX: usize = 1_000;

/// Tracks the `write()` calls on one file. Its writes and commits take turns.
#[derive(Default)]
pub(crate) struct WriteCalls {
    progress: Mutex<Progress>,
    /// Held by the one request that is trying for the kernel's lock on the file. That takes a
    /// thread, and there is no limit to the number of requests that may want it.
    locking: Mutex<()>,
}

/// While a turn is held, the file's other writes and commits wait.
pub(crate) type Turn<'a> = MutexGuard<'a, Progress>;

#[derive(Default)]
pub(crate) enum Progress {
    #[default]
    BetweenCalls,
    /// This piece was the last to arrive, and its call may have more pieces to come.
    After(WriteRequest),
    /// The file has been committed since this piece arrived. If its call sends another piece, that
    /// is refused, so the call returns a short count and is not torn.
    CutAfter(WriteRequest),
    Stopped,
}

/// One WRITE request.
#[derive(Clone, Copy)]
pub(crate) struct WriteRequest {
    pub(crate) thread: Thread,
    pub(crate) handle: Handle,
    pub(crate) start: u64,
    pub(crate) end: u64,
    /// The request bypassed the kernel's page cache.
    pub(crate) is_direct: bool,
    /// The request is known to be the whole of its call, so a close by another thread need not take
    /// the kernel's lock on the file to find that out.
    pub(crate) is_whole_call: bool,
}

/// What the arrival of a request that wants to commit proves about the `write()` calls on its file.
#[derive(Clone, Copy)]
pub(crate) enum Proof {
    /// The request came from this thread, which therefore cannot be inside a `write()`.
    Thread(Thread),
    /// This handle has been released, so no `write()` through it is under way.
    Released(Handle),
    /// The request's caller holds the kernel's lock on the file. Every `write()` holds that lock
    /// from start to finish, so none is under way.
    Locked,
    Nothing,
    /// The request proves nothing, and its caller has locked some of the file's pages. A writer
    /// that holds the kernel's lock on the file may be waiting for those pages, so waiting for that
    /// lock could deadlock.
    InTheWay,
    /// The request proves nothing, and its caller holds a directory's lock. A call of our own may
    /// need that one, so it cannot even be tried.
    InDirectory,
}

impl WriteCalls {
    /// Waits for the turn to write `piece`. If the piece is certainly the first of its call, this
    /// runs `between` first, which may commit.
    pub(crate) async fn admit(
        &self,
        piece: WriteRequest,
        between: impl Future<Output = Result<()>>,
    ) -> Result<Turn<'_>> {
        let mut turn = self.progress.lock().await;
        match *turn {
            Progress::Stopped => return Err(Errno(libc::ENOTCONN)),
            // A commit has cut this piece's call short. EINTR makes that call return the count that
            // was committed. If the piece begins a new call after all, that call has written
            // nothing.
            Progress::CutAfter(last)
                if piece.may_continue(&last) && !last.ended_its_call().await =>
            {
                *turn = Progress::BetweenCalls;
                return Err(Errno(libc::EINTR));
            }
            Progress::After(last) if piece.may_continue(&last) => {}
            _ => between.await?,
        }
        *turn = if piece.is_whole_call { Progress::BetweenCalls } else { Progress::After(piece) };
        Ok(turn)
    }

    /// Cuts short the call that may be under way, so that it ends with the pieces that it has
    /// written. This does nothing if another request has the turn.
    pub(crate) fn cut(&self) {
        if let Ok(mut turn) = self.progress.try_lock()
            && let Progress::After(piece) = *turn
        {
            *turn = Progress::CutAfter(piece);
        }
    }

    /// Runs `between` if it is known, without waiting, that no call will add to the pieces that it
    /// has written.
    pub(crate) async fn if_idle(&self, between: impl Future<Output = Result<()>>) -> Result<()> {
        match self.progress.try_lock() {
            Ok(turn) if matches!(*turn, Progress::BetweenCalls | Progress::CutAfter(_)) => {
                between.await
            }
            _ => Ok(()),
        }
    }

    /// Waits for a turn at which no call is half-way through.
    ///
    /// Unless `proof` shows that already, this takes the kernel's lock on the file by calling
    /// `lock`. If the lock cannot be had, the call that may be under way is cut short.
    pub(crate) async fn between_calls<F: Future<Output = Option<FileLock>>>(
        &self,
        proof: Proof,
        lock: impl FnOnce(Thread) -> F,
    ) -> Turn<'_> {
        let mut turn = self.progress.lock().await;
        turn.conclude(proof);
        if matches!(*turn, Progress::After(_)) && !matches!(proof, Proof::InDirectory) {
            drop(turn);
            turn = tokio::select! {
                turn = self.outlast_call(lock) => turn,
                turn = self.lull(), if matches!(proof, Proof::InTheWay) => turn,
            };
        }
        if let Progress::After(piece) = *turn {
            *turn = Progress::CutAfter(piece);
        }
        turn
    }

    /// Like [`Self::between_calls`], for a commit that can be put off. It never cuts a call short:
    /// if `lock` fails, it gives no turn.
    pub(crate) async fn between_whole_calls<F: Future<Output = Option<FileLock>>>(
        &self,
        lock: impl FnOnce(Thread) -> F,
    ) -> Option<Turn<'_>> {
        let turn = self.outlast_call(lock).await;
        matches!(*turn, Progress::BetweenCalls).then_some(turn)
    }

    /// Waits for a turn at which the last call is known to be over, unless `lock` fails.
    async fn outlast_call<F: Future<Output = Option<FileLock>>>(
        &self,
        lock: impl FnOnce(Thread) -> F,
    ) -> Turn<'_> {
        let _locking = self.locking.lock().await;
        let turn = self.progress.lock().await;
        let (Progress::After(piece) | Progress::CutAfter(piece)) = *turn else { return turn };
        drop(turn);
        let lock = lock(piece.thread).await;
        let mut turn = self.progress.lock().await;
        if let Some(lock) = lock {
            turn.conclude(Proof::Locked);
            lock.unlock().await;
        }
        turn
    }

    /// Waits for a turn at which the last piece looks like the end of its call, so that a cut is
    /// unlikely to shorten any call. If the writer has stalled, this takes a turn anyway.
    async fn lull(&self) -> Turn<'_> {
        for _ in 0..LOOKS_MAX {
            sleep(LOOK_INTERVAL).await;
            let turn = self.progress.lock().await;
            match *turn {
                Progress::After(last) if !last.looks_last().await => {}
                _ => return turn,
            }
        }
        self.progress.lock().await
    }

    /// The turn for a request whose caller holds the kernel's lock on the file.
    pub(crate) async fn while_locked(&self) -> Turn<'_> {
        self.between_calls(Proof::Locked, |_| ready(None)).await
    }

    /// Lets the call that is under way finish, and fails all later ones.
    pub(crate) async fn stop<F: Future<Output = Option<FileLock>>>(
        &self,
        lock: impl FnOnce(Thread) -> F,
    ) {
        *self.between_calls(Proof::Nothing, lock).await = Progress::Stopped;
    }
}

/// In a call with this many `buffers`, a direct piece that is no longer than the result must be the
/// call's last.
pub(crate) fn surely_one_piece(buffers: usize) -> usize {
    // Each buffer may begin and end in the middle of a page.
    PIECE_PAGES_MAX.saturating_sub(buffers.saturating_mul(2)) * PAGE_BYTES
}

impl Progress {
    fn conclude(&mut self, proof: Proof) {
        if matches!(self, Self::After(piece) | Self::CutAfter(piece) if piece.is_last_given(proof))
        {
            *self = Self::BetweenCalls;
        }
    }
}

impl WriteRequest {
    fn may_continue(&self, earlier: &Self) -> bool {
        (self.thread, self.handle, self.start) == (earlier.thread, earlier.handle, earlier.end)
    }

    /// Whether this piece is too short to be a middle piece of the call that its thread is in now.
    async fn ended_its_call(&self) -> bool {
        self.thread.buffers_being_written().await.is_some_and(|buffers| self.is_short(buffers))
    }

    /// Like [`Self::ended_its_call`], but if the thread's call cannot be seen, it is assumed to
    /// have one buffer.
    async fn looks_last(&self) -> bool {
        self.is_short(self.thread.buffers_being_written().await.unwrap_or(1))
    }

    fn is_short(&self, buffers: usize) -> bool {
        self.is_direct && self.end - self.start <= surely_one_piece(buffers) as u64
    }

    fn is_last_given(&self, proof: Proof) -> bool {
        match proof {
            Proof::Thread(thread) => !thread.is_anonymous() && thread == self.thread,
            Proof::Released(handle) => handle == self.handle,
            Proof::Locked => true,
            Proof::Nothing | Proof::InTheWay | Proof::InDirectory => false,
        }
    }
}
