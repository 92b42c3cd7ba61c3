//! How far to fetch ahead of programs that read files in sequence.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;
use tarn_chunks::WINDOW_BYTES_MIN;

use crate::Handle;

/// A shorter run is as likely to be a peek into the file as the start of a stream.
const RUN_MIN: u64 = 768 << 10;
/// A window is moved on by at least this much at a time.
const STEP_MIN: u64 = 2 << 20;
/// A window that has grown moves by whole packs, if it holds several.
const PACK_STEP: u64 = 4 << 20;
/// The nearest part of a window, one in this many, is decoded too.
const DECODED_SHARE: u64 = 4;
/// The kernel's reads of one stream arrive a little out of order.
const SEQUENTIAL_SLACK: u64 = 1 << 20;
/// A stream counts as active if it took one of this many latest steps.
const RECENT_STEPS: usize = 32;

/// How far one handle has been read in sequence, and fetched ahead.
#[derive(Default)]
pub(crate) struct Stream {
    run: Range<u64>,
    fetched_to: u64,
    decoded_to: u64,
}

/// What to begin on ahead of a stream.
#[derive(Clone)]
pub(crate) struct Ahead {
    pub(crate) fetch: Range<u64>,
    pub(crate) decode: Range<u64>,
}

impl Stream {
    /// Says that the last step has got only as far as `offset`, so that the next goes on from there.
    pub(crate) fn stop_at(&mut self, offset: u64) {
        self.fetched_to = self.fetched_to.min(offset);
    }

    /// Whether the latest reads have been here and there, and not one after another.
    pub(crate) fn is_scattered(&self) -> bool {
        self.run.start > 0 && self.run.end - self.run.start < RUN_MIN
    }
}

/// The handles that have lately moved their windows on, which share the room for them.
#[derive(Default)]
pub(crate) struct Streams(Mutex<VecDeque<Handle>>);

impl Streams {
    /// Notes a read, and returns what to fetch ahead of it. The window grows with the run, up to its share of all the `windows`.
    pub(crate) fn advance(
        &self,
        handle: Handle,
        stream: &mut Stream,
        read: &Range<u64>,
        windows: impl FnOnce() -> u64,
    ) -> Option<Ahead> {
        if read.start.abs_diff(stream.run.end) > SEQUENTIAL_SLACK {
            *stream = Stream { run: read.clone(), ..Stream::default() };
            return None;
        }
        stream.run = stream.run.start.min(read.start)..stream.run.end.max(read.end);
        let run_length = stream.run.end - stream.run.start;
        if run_length < RUN_MIN {
            return None;
        }
        let mut recent = self.0.lock();
        let mut active: Vec<_> = recent.iter().chain([&handle]).collect();
        active.sort_unstable();
        active.dedup();
        let (windows, count) = (windows(), active.len() as u64);
        let length = run_length.saturating_mul(8).min((windows / count).max(STEP_MIN));
        let mut to = stream.run.end.saturating_add(length);
        if windows > WINDOW_BYTES_MIN && length >= 2 * PACK_STEP {
            to -= to % PACK_STEP;
        }
        let from = stream.fetched_to.max(stream.run.end);
        if to.saturating_sub(from) < STEP_MIN {
            return None;
        }
        recent.truncate(RECENT_STEPS - 1);
        recent.push_front(handle);
        stream.fetched_to = to;
        let near =
            stream.run.end + length.min((WINDOW_BYTES_MIN / count).max(STEP_MIN)) / DECODED_SHARE;
        let decode = stream.decoded_to.clamp(stream.run.end, near)..near;
        stream.decoded_to = near;
        Some(Ahead { fetch: from..to, decode })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far ahead `count` streams have fetched in all, after reading `length` bytes in turns.
    fn lead(count: u64, length: u64, windows: u64) -> u64 {
        const READ: u64 = 128 << 10;
        let shared = Streams::default();
        let mut streams: Vec<_> = (0..count).map(|n| (Handle(n), Stream::default())).collect();
        for offset in (0..length).step_by(READ as usize) {
            for (handle, stream) in &mut streams {
                shared.advance(*handle, stream, &(offset..offset + READ), || windows);
            }
        }
        streams.iter().map(|(_, stream)| stream.fetched_to.saturating_sub(length)).sum()
    }

    #[test]
    fn a_peek_fetches_nothing_ahead_and_streams_share_one_allowance() {
        assert_eq!(lead(1, 512 << 10, WINDOW_BYTES_MIN), 0);
        for windows in [WINDOW_BYTES_MIN, 4 * WINDOW_BYTES_MIN] {
            for count in [1, 2, 8] {
                assert!((windows / 2..=windows).contains(&lead(count, 100 << 20, windows)));
            }
        }
    }
}
