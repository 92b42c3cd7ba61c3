//! What a piece's call was asked to do.
//!
//! A WRITE says neither how long its call is, nor whether that call has `RWF_APPEND`: the kernel sends
//! an append as a plain write at the size that it knows. Only the calling thread shows those things.

use std::ops::Range;

use libc::*;
use tarn_format::Ino;

use super::queued::find_queued;
use super::unfinished::Status;
use crate::threads::{SystemCall, Thread};

/// The kernel shortens any longer call to this.
const CALL_BYTES_MAX: u64 = 0x7fff_f000;

/// Where a call has asked for its bytes to go.
#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub(crate) enum Placement {
    AtOffset,
    AtEnd,
    #[default]
    Unknown,
}

/// As much as could be learnt of a call.
#[derive(Clone, Copy, Default)]
pub(crate) struct Intent {
    pub(crate) placement: Placement,
    /// The call has no more buffers than this.
    pub(crate) buffers: Option<usize>,
    /// The call itself, if it is one of `write`, `writev` and their like.
    pub(super) call: Option<SystemCall>,
}

/// A piece whose call is to be found.
#[derive(Clone)]
pub(crate) struct Sought {
    pub(crate) thread: Thread,
    pub(crate) ino: Ino,
    pub(crate) bytes: Range<u64>,
    /// The descriptor has `O_APPEND`.
    pub(crate) appends: bool,
    /// The piece need not be the first of its call.
    pub(crate) may_continue: bool,
}

impl Intent {
    /// The intent of a call that cannot append.
    pub(crate) const PLAIN: Self =
        Self { placement: Placement::AtOffset, buffers: None, call: None };

    /// Inspects the caller of a piece. To find a call in a queue costs much more than any other,
    /// so that is done only if `searches_queues`.
    pub(crate) async fn of(piece: Sought, searches_queues: bool) -> Self {
        let Some(call) = piece.thread.waiting_call().await else { return Self::default() };
        let seen = |buffers: u64, flags: u64| Self {
            placement: Placement::of(flags),
            buffers: Some(buffers as usize),
            call: Some(call),
        };
        #[expect(non_upper_case_globals, reason = "these are the kernel's names")]
        match call.number {
            _ if call.is_queued_io() && searches_queues => {
                piece.thread.look_apart(move || find_queued(&piece, call)).await.unwrap_or_default()
            }
            _ if call.is_queued_io() => Self::default(),
            SYS_write | SYS_pwrite64 => seen(1, 0),
            SYS_writev | SYS_pwritev => seen(call.arguments[2], 0),
            SYS_pwritev2
                if Placement::of(call.arguments[5]) == Placement::AtEnd
                    && Status::of(piece.thread).is_some_and(|it| it.is_dumping_core()) =>
            {
                Self::PLAIN
            }
            SYS_pwritev2 => seen(call.arguments[2], call.arguments[5]),
            // These write one pipeful at a time, and each counts as a call of its own.
            SYS_sendfile | SYS_splice | SYS_copy_file_range => {
                Self { buffers: Some(1), ..Self::PLAIN }
            }
            _ => Self::default(),
        }
    }

    /// Whether it was read from the caller's registers, and not picked from a queue.
    pub(crate) fn is_certain(&self) -> bool {
        self.call.is_some()
    }

    /// How many bytes the call is to write, if that can be learnt without reading its memory.
    pub(super) fn plain_length(&self) -> Option<u64> {
        let call = self.call.filter(|call| [SYS_write, SYS_pwrite64].contains(&call.number))?;
        Some(call.arguments[2].min(CALL_BYTES_MAX))
    }

    /// How many bytes the call is to write, if it has a vector of buffers.
    pub(super) async fn vector_length(&self, thread: Thread) -> Option<u64> {
        let [_, address, buffers, ..] = self.call?.arguments;
        let buffers = buffers.min(UIO_MAXIOV as u64) as usize;
        let vector = thread.look_apart(move || thread.read_words(address, 2 * buffers)).await?;
        let lengths = vector.into_iter().skip(1).step_by(2);
        Some(lengths.fold(0, u64::saturating_add).min(CALL_BYTES_MAX))
    }
}

impl Placement {
    /// What a call with these `RWF_` flags asks for.
    pub(super) fn of(flags: u64) -> Self {
        if flags & RWF_APPEND as u64 == 0 { Self::AtOffset } else { Self::AtEnd }
    }
}
