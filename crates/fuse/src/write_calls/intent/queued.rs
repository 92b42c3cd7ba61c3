//! Finding a piece's call among those that a program has queued, with io_uring or Linux's AIO.
//!
//! Such a call is described in the program's memory, and not in its thread's registers. Nothing says
//! which description a piece belongs to, and a ring keeps old ones until their places are reused. So
//! every description that could be the piece's is consulted, and they are believed only if they agree.
//!
//! Only AIO's are believed about a call's length. A program may reuse a ring's entry as soon as it has
//! been submitted, and a wrong length could have a finished call taken back.

use std::collections::HashMap;
use std::ops::Range;

use tarn_linux::threads::{Buffers, Description, SystemCall, Thread, field};

use super::{Intent, Placement, Sought, Source, length_of};

/// If it is not known which of a batch's writes is under way, all are looked at after every piece.
const TWINS_MAX: usize = 128;

/// What `/proc` shows of a descriptor.
#[derive(Clone, Copy)]
struct Opened {
    /// `None` if it is no file.
    ino: Option<u64>,
    position: u64,
}

/// The intent of the call that `piece` is part of. Its thread is in `call`. This can block.
pub(super) fn find_queued(piece: &Sought, call: SystemCall) -> Option<Intent> {
    let is_aio = call.is_made && call.number == libc::SYS_io_submit;
    let descriptions = match is_aio {
        true => writes_among(piece.thread.being_submitted(call)?),
        false => writes_among(piece.thread.in_rings()?),
    };
    let mut descriptors = HashMap::new();
    let candidates = descriptions.iter().filter_map(|description| {
        let opened = description.descriptor.and_then(|number| {
            *descriptors.entry(number).or_insert_with(|| Opened::by(piece.thread, number))
        });
        let (placement, buffers) = (placement_of(description, piece, opened)?, description.buffers);
        // A vector's length is not in its description.
        if is_aio && length_of(piece.thread, buffers).is_some_and(|it| it < piece.bytes.end - piece.bytes.start) {
            return None;
        }
        let is_first = match placement {
            Placement::AtOffset => description.offset == Some(piece.bytes.start),
            Placement::AtEnd | Placement::Unknown => !piece.may_continue,
        };
        let source = (is_aio && is_first).then_some(Source::new(buffers, call));
        let seems_to_go_on = placement == Placement::AtOffset
            && matches!((description.offset, buffers), (Some(start), Buffers::One { length, .. }) if start.saturating_add(length) > piece.bytes.end);
        Some(Intent { placement, buffers: Some(buffers.count()), seems_to_go_on, source, ..Intent::default() })
    });
    let length = |it: Source| length_of(piece.thread, it.buffers);
    candidates.reduce(|one, other| {
        let twins =
            one.source.zip(other.source).filter(|(one, other)| one.buffers != other.buffers);
        let are_unequal = twins.is_some_and(|(one, other)| length(one) != length(other));
        Intent {
            placement: if one.placement == other.placement {
                one.placement
            } else {
                Placement::Unknown
            },
            buffers: one.buffers.max(other.buffers),
            seems_to_go_on: one.seems_to_go_on && other.seems_to_go_on,
            has_unequal_twins: one.has_unequal_twins || are_unequal,
            call: None,
            source: match twins {
                Some(_) if are_unequal || descriptions.len() > TWINS_MAX => None,
                Some((one, _)) => Some(Source { has_twins: true, ..one }),
                None => other.source.and(one.source),
            },
        }
    })
}

/// The addresses of `bytes` in each write of an `io_submit` that is long enough to have them. This can block.
pub(super) fn addresses_in_batch(
    thread: Thread,
    call: SystemCall,
    bytes: Range<u64>,
) -> Option<Vec<Range<u64>>> {
    let batch =
        thread.being_submitted(call).map(writes_among).filter(|batch| batch.len() <= TWINS_MAX)?;
    let mut parts = Vec::new();
    for Description { buffers, .. } in batch {
        if length_of(thread, buffers)? >= bytes.end {
            parts.extend(thread.addresses_of(buffers, bytes.clone())?);
        }
    }
    (!parts.is_empty()).then_some(parts)
}

/// Where `write` would have `piece` go, or `None` if it cannot be that piece's call.
fn placement_of(write: &Description, piece: &Sought, opened: Option<Opened>) -> Option<Placement> {
    let room = match write.buffers {
        Buffers::One { length, .. } => length.checked_sub(piece.bytes.end - piece.bytes.start)?,
        Buffers::Vector { .. } | Buffers::NarrowVector { .. } => u64::MAX,
    };
    if opened.is_some_and(|opened| opened.ino != Some(piece.ino.0)) {
        return None;
    }
    if piece.appends || Placement::of(write.flags) == Placement::AtEnd {
        return Some(Placement::AtEnd);
    }
    let Some(start) = write.offset.or(opened.map(|opened| opened.position)) else {
        return Some(Placement::Unknown);
    };
    let written_before = piece.bytes.start.checked_sub(start)?;
    (written_before == 0 || piece.may_continue && written_before <= room)
        .then_some(Placement::AtOffset)
}

impl Opened {
    fn by(thread: Thread, descriptor: u32) -> Option<Self> {
        let info = thread.descriptor_info(descriptor)?;
        let number = |name| field(&info, name)?.parse().ok();
        Some(Self { ino: number("ino:"), position: number("pos:").unwrap_or(0) })
    }
}

fn writes_among(mut descriptions: Vec<Description>) -> Vec<Description> {
    descriptions.retain(|it| it.writes);
    descriptions
}
