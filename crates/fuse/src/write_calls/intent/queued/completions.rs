//! Telling whether an append has ended, when as many bytes have come as the shortest in its `io_submit` has.
//!
//! The kernel carries the appends out one by one, and puts an event in the program's ring of completions after each.

use tarn_format::Ino;
use tarn_linux::threads::{SystemCall, Thread};

use super::{Description, Opened, Source, WORDS, being_submitted, halves, length_of};

/// Of `struct aio_ring`, and of each `struct io_event` that follows it.
const SLOT_BYTES: u64 = 32;
/// How many new events are looked through.
const EVENTS_MAX: usize = 128;

/// The place in the ring for the next event, and what an earlier round has left there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct NextEvent {
    place: u32,
    places: u32,
    old: Event,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Event {
    control_block: u64,
    count: u64,
}

pub(crate) enum Verdict {
    Ended,
    /// It is at least this long.
    GoesOn(Source, u64),
}

impl NextEvent {
    /// That of the context in `call`, which `thread` is in. This can block.
    pub(crate) fn of(thread: Thread, call: SystemCall) -> Option<Self> {
        let header = thread.read_words(call.arguments[0], 2)?;
        let ([_, places], [_, place]) = (halves(header[0]), halves(header[1]));
        Some(Self { place, places, old: Event::at(thread, call, place)? })
    }

    /// What has become of the append to `ino` that had `written` so much when this was noted. This can block.
    pub(crate) fn judge(
        self,
        thread: Thread,
        ino: Ino,
        source: Source,
        written: u64,
    ) -> Option<Verdict> {
        let (call, now) = (source.call, Self::of(thread, source.call)?);
        let is_to_file = |it: &Description| {
            it.descriptor.and_then(|it| Opened::by(thread, it)?.ino) == Some(ino.0)
        };
        if now != self {
            let places =
                (self.place..self.places).chain(0..self.place).take_while(|it| *it != now.place);
            let events = places.take(EVENTS_MAX).filter_map(|place| Event::at(thread, call, place));
            let blocks = events
                .filter(|it| it.count == written)
                .filter_map(|it| thread.read_words(it.control_block, WORDS));
            return blocks
                .filter_map(|it| Description::of_control_block(&it))
                .find(is_to_file)
                .map(|_| Verdict::Ended);
        }
        let mut longer = Vec::new();
        for Description { buffers, .. } in
            being_submitted(thread, call)?.into_iter().filter(is_to_file)
        {
            longer.extend(
                Some((length_of(thread, buffers)?, buffers))
                    .filter(|(length, _)| *length > written),
            );
        }
        let (least, buffers) = *longer.iter().min_by_key(|(length, _)| *length)?;
        let may_be_longer = longer.iter().any(|(length, _)| *length > least);
        Some(Verdict::GoesOn(Source { buffers, may_be_longer, ..source }, least))
    }
}

impl Event {
    fn at(thread: Thread, call: SystemCall, place: u32) -> Option<Self> {
        let words = thread
            .read_words(call.arguments[0].checked_add(SLOT_BYTES * (1 + u64::from(place)))?, 3)?;
        Some(Self { control_block: words[1], count: words[2] })
    }
}
