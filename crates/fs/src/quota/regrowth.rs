//! Letting a file grow back after `ftruncate` or a hole, however full the volume is.
//!
//! The room that those free is anybody's at once, and must not be given out twice. So the file may take
//! the volume back to where it was only as long as nothing else here has grown.

use parking_lot::Mutex;

/// What an open file held before it was truncated.
#[derive(Clone, Copy)]
pub(super) struct Regrowth {
    pub(super) bytes: u64,
    /// The [`Level::growths`] at that time.
    growths: u64,
}

/// What all of a mount's regrowths share.
#[derive(Default)]
pub(super) struct Regrowths(Mutex<Level>);

#[derive(Default)]
struct Level {
    /// Counts the writes that may have taken room which a truncation had freed.
    growths: u64,
    /// The most that the volume has held at any truncation since the last of those.
    bytes: u64,
    /// How far this mount's regrowths have ever raised a level that was over the limit. The next
    /// truncation starts from the raised level, so a leeway for each would add up.
    raised: u64,
}

impl Level {
    /// Whether it is as high as `used`, or can be raised to that within `leeway`.
    fn reach(&mut self, used: u64, leeway: u64) -> bool {
        let rise = used.saturating_sub(self.bytes);
        let fits = rise <= leeway.saturating_sub(self.raised);
        if fits {
            self.bytes += rise;
            self.raised += rise;
        }
        fits
    }
}

impl Regrowths {
    /// Notes that a file of `bytes` is being shrunk, perhaps not for the first time, in a volume that holds `used`.
    pub(super) fn begin(&self, earlier: Option<Regrowth>, bytes: u64, used: u64) -> Regrowth {
        let mut level = self.0.lock();
        level.bytes = level.bytes.max(used);
        let earlier = earlier.filter(|it| it.growths == level.growths);
        Regrowth { bytes: bytes.max(earlier.map_or(0, |it| it.bytes)), growths: level.growths }
    }

    /// Whether a write may make the volume hold `used`. `regrowth` is given if it leaves its file no
    /// larger than before, and then it has `leeway` for what others have written meanwhile.
    pub(super) fn admit(
        &self,
        regrowth: Option<Regrowth>,
        used: u64,
        limit: u64,
        leeway: u64,
    ) -> bool {
        let mut level = self.0.lock();
        let limit = match regrowth {
            Some(regrowth) if regrowth.growths == level.growths => {
                return used <= limit.saturating_add(leeway) || level.reach(used, leeway);
            }
            Some(_) => limit.saturating_add(leeway),
            None => limit,
        };
        if used <= limit {
            *level = Level { growths: level.growths + 1, bytes: 0, ..*level };
        }
        used <= limit
    }
}
