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

use tarn_linux::threads::{Buffers, SystemCall, Thread, field};

use super::{Intent, Placement, Sought, Source, length_of};

/// Both kinds of description are this many 64-bit words long.
const WORDS: usize = 8;
/// Twice as many as the largest ring has. A process with more is not searched.
const DESCRIPTIONS_MAX: usize = 1 << 16;
/// If it is not known which of a batch's writes is under way, all are looked at after every piece.
const TWINS_MAX: usize = 128;
/// The offset at which a ring's submission entries are mapped, as `/proc` prints it.
const ENTRIES_OFFSET: &str = "10000000";
const IOSQE_FIXED_FILE: u8 = 1;
/// `IORING_OP_WRITE_FIXED` and `IORING_OP_WRITE`.
const RING_WRITES: [u8; 2] = [5, 23];
/// `IORING_OP_WRITEV` and `IORING_OP_WRITEV_FIXED`.
const RING_VECTOR_WRITES: [u8; 2] = [2, 61];
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PWRITEV: u16 = 8;

/// A write, as its program has described it.
struct Description {
    /// `None` for a file that is registered with the ring, which could be any.
    descriptor: Option<u32>,
    /// `None` for the descriptor's own position.
    offset: Option<u64>,
    buffers: Buffers,
    flags: u64,
}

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
        true => being_submitted(piece.thread, call)?,
        false => in_rings(piece.thread)?,
    };
    let mut descriptors = HashMap::new();
    let candidates = descriptions.iter().filter_map(|description| {
        let opened = description.descriptor.and_then(|number| {
            *descriptors.entry(number).or_insert_with(|| Opened::by(piece.thread, number))
        });
        let (placement, buffers) = (description.placement_of(piece, opened)?, description.buffers);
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
    let batch = being_submitted(thread, call).filter(|batch| batch.len() <= TWINS_MAX)?;
    let mut parts = Vec::new();
    for Description { buffers, .. } in batch {
        if length_of(thread, buffers)? >= bytes.end {
            parts.extend(thread.addresses_of(buffers, bytes.clone())?);
        }
    }
    (!parts.is_empty()).then_some(parts)
}

impl Description {
    /// Where it would have `piece` go, or `None` if it cannot be that piece's call.
    fn placement_of(&self, piece: &Sought, opened: Option<Opened>) -> Option<Placement> {
        let room = match self.buffers {
            Buffers::One { length, .. } => {
                length.checked_sub(piece.bytes.end - piece.bytes.start)?
            }
            Buffers::Vector { .. } | Buffers::NarrowVector { .. } => u64::MAX,
        };
        if opened.is_some_and(|opened| opened.ino != Some(piece.ino.0)) {
            return None;
        }
        if piece.appends || Placement::of(self.flags) == Placement::AtEnd {
            return Some(Placement::AtEnd);
        }
        let Some(start) = self.offset.or(opened.map(|opened| opened.position)) else {
            return Some(Placement::Unknown);
        };
        let written_before = piece.bytes.start.checked_sub(start)?;
        (written_before == 0 || piece.may_continue && written_before <= room)
            .then_some(Placement::AtOffset)
    }

    /// Reads a `struct io_uring_sqe`.
    fn of_ring_entry(words: &[u64; WORDS]) -> Option<Self> {
        let [operation, entry_flags, ..] = words[0].to_ne_bytes();
        let ([_, descriptor], [length, flags]) = (halves(words[0]), halves(words[3]));
        Some(Self {
            descriptor: (entry_flags & IOSQE_FIXED_FILE == 0).then_some(descriptor),
            offset: (words[1] != u64::MAX).then_some(words[1]),
            buffers: match operation {
                _ if RING_WRITES.contains(&operation) => {
                    Buffers::One { address: words[2], length: length.into() }
                }
                _ if RING_VECTOR_WRITES.contains(&operation) => {
                    Buffers::Vector { address: words[2], count: length.into() }
                }
                _ => return None,
            },
            flags: flags.into(),
        })
    }

    /// Reads a `struct iocb`.
    fn of_control_block(words: &[u64]) -> Option<Self> {
        let [first, second, ..] = words[2].to_ne_bytes();
        Some(Self {
            descriptor: Some(halves(words[2])[1]),
            offset: Some(words[5]),
            buffers: match u16::from_ne_bytes([first, second]) {
                IOCB_CMD_PWRITE => Buffers::One { address: words[3], length: words[4] },
                IOCB_CMD_PWRITEV => Buffers::Vector { address: words[3], count: words[4] },
                _ => return None,
            },
            // The kernel's header orders the halves of this word so that the flags are its upper one.
            flags: words[1] >> 32,
        })
    }
}

impl Opened {
    fn by(thread: Thread, descriptor: u32) -> Option<Self> {
        let info = thread.descriptor_info(descriptor)?;
        let number = |name| field(&info, name)?.parse().ok();
        Some(Self { ino: number("ino:"), position: number("pos:").unwrap_or(0) })
    }
}

/// The writes in all the rings that `thread`'s process has mapped.
fn in_rings(thread: Thread) -> Option<Vec<Description>> {
    let (mut descriptions, mut room) = (Vec::new(), DESCRIPTIONS_MAX);
    for line in thread.mappings()? {
        let mut fields = line.split_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        if fields.nth(1)? != ENTRIES_OFFSET || fields.nth(2) != Some("anon_inode:[io_uring]") {
            continue;
        }
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).ok());
        let count = (end? - start?) as usize / size_of::<[u64; WORDS]>();
        room = room.checked_sub(count)?;
        let words = thread.read_words(start?, count * WORDS)?;
        descriptions.extend(words.as_chunks().0.iter().filter_map(Description::of_ring_entry));
    }
    Some(descriptions)
}

/// The writes among the arguments of an `io_submit`.
fn being_submitted(thread: Thread, call: SystemCall) -> Option<Vec<Description>> {
    let [_, count, array, ..] = call.arguments;
    let count = usize::try_from(count).ok().filter(|count| *count <= DESCRIPTIONS_MAX)?;
    let read = |address| thread.read_words(address, WORDS);
    let blocks = thread.read_words(array, count)?.into_iter().map(read);
    let blocks = blocks.collect::<Option<Vec<_>>>()?;
    Some(blocks.iter().filter_map(|words| Description::of_control_block(words)).collect())
}

/// The two 32-bit fields in a word, in the order of their addresses.
fn halves(word: u64) -> [u32; 2] {
    zerocopy::transmute!(word)
}
