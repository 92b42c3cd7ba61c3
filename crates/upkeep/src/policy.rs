//! When upkeep does how much. Nothing here can cost data, only time and space.

use std::collections::BTreeSet;
use std::time::Duration;

use tarn_format::{Manifest, ObjectId, Run};
use tarn_index::{levels, stored_bytes};

/// For each request that deletes the garbage of a volume that has been closed. Its unmount waits, and its head lists that for the next steward.
pub(crate) const LAST_DELETION_PATIENCE: Duration = Duration::from_secs(4);
/// A pack is closed once it holds this much.
pub(crate) const PACK_BYTES: u64 = 8 << 20;
/// How many packs a mount's upkeep sends at once.
pub(crate) const UPLOADS_MAX: usize = 3;
/// How long a checkpoint waits before each further try at the chunks that it could not read.
pub(crate) const REREAD_PAUSES: [Duration; 3] =
    [Duration::from_millis(500), Duration::from_secs(1), Duration::from_secs(2)];

/// A level this small is always merged into the next.
const LEVEL_BYTES_MIN: u64 = 16 << 10;
/// Each level is at least this many times as large as all those above it.
const LEVEL_RATIO: u64 = 4;
/// Checkpoints leave levels of several runs alone, so those pile up. A compaction is due beyond
/// this many.
const LEVELS_MAX: usize = 12;

/// One compaction removes at most this many orphans, since a message to every mount names them all.
pub(crate) const ORPHANS_MAX: usize = 1 << 18;
/// It gives up at most this many packs, and as many leaked objects, since the head names them all.
pub(crate) const GARBAGE_OBJECTS_MAX: usize = 1 << 14;

/// Packs smaller than this are gathered into larger ones.
const PACK_BYTES_MIN: u64 = PACK_BYTES / 4;
/// A pack is emptied once less than this share of it is live.
const LIVE_PERCENT_MIN: u64 = 67;
/// One compaction moves no more than this, where each chunk counts as at least `CHUNK_COST_BYTES`.
const MOVED_BYTES_MAX: u64 = 512 << 20;
const CHUNK_COST_BYTES: u64 = 4 << 10;

/// No compaction is due for less than these.
const FREED_BYTES_MIN: u64 = 8 << 20;
const NEW_PACKS_MIN: u64 = 64;
const UPPER_RUNS_BYTES_MIN: u64 = 512 << 10;
/// Besides its packs, which are weighed, a crash can leave locks, late segments and half a checkpoint.
const SEALED_LANES_MIN: u64 = 32;
/// To store less than this for a month costs less than a compaction's requests do.
const FORK_FREED_BYTES_MIN: u64 = 1 << 20;

/// How many of `runs` stay as they are when changes of `raw_bytes` are checkpointed in.
///
/// The oldest level is left to compactions, and so is any that has outgrown one run. No checkpoint
/// therefore costs as much as the volume is large, which matters because writers may be waiting for
/// it.
pub(crate) fn runs_to_keep(runs: &[Run], frozen_runs: usize, raw_bytes: u64) -> usize {
    const TYPICAL_COMPRESSION: u64 = 4;
    let (mut kept, mut merged_bytes) = (runs.len(), raw_bytes / TYPICAL_COMPRESSION);
    for level in levels(runs).rev() {
        let [run] = level else { break };
        let bytes = stored_bytes(run);
        if kept <= frozen_runs.max(1) || bytes > LEVEL_BYTES_MIN.max(LEVEL_RATIO * merged_bytes) {
            break;
        }
        merged_bytes += bytes;
        kept -= 1;
    }
    kept
}

pub(crate) fn compaction_is_due(manifest: &Manifest) -> bool {
    arrears(manifest, 0) > 0
        || manifest.totals.unweighed_lanes() > 0
        || manifest.totals.postponed_packs > 0
}

/// A fork's garbage may be little beside what it has inherited, and yet most of what it stores.
pub(crate) fn is_wasteful_fork(Manifest { runs, totals, .. }: &Manifest) -> bool {
    let Some(inherited_bytes) = totals.inherited_bytes else { return false };
    let own_bytes = totals.stored_bytes.saturating_sub(inherited_bytes);
    // A compaction gives the fork its own copy of the index, and frees none of an ancestor's bytes.
    let price = runs.iter().map(stored_bytes).sum::<u64>().max(FORK_FREED_BYTES_MIN);
    totals.freed_bytes.min(own_bytes) >= price.max(own_bytes / 3)
}

/// A compaction costs as much as the index is large, so each threshold grows with the volume.
pub(crate) fn arrears(Manifest { runs, totals, .. }: &Manifest, crashed: u64) -> u64 {
    let mut sizes = levels(runs).map(|level| level.iter().map(stored_bytes).sum::<u64>());
    let (base_bytes, upper_bytes) = (sizes.next().unwrap_or(0), sizes.sum::<u64>());
    let packs_expected = totals.inodes / 1000 + totals.stored_bytes / PACK_BYTES / 4;
    // A compaction leaves at most 1.5 times the live bytes. A sixth of that is a further 0.3 or so.
    (totals.freed_bytes / FREED_BYTES_MIN.max(totals.stored_bytes / 6))
        .max(totals.new_packs / (NEW_PACKS_MIN + packs_expected))
        .max(upper_bytes / UPPER_RUNS_BYTES_MIN.max(base_bytes / 2))
        .max((levels(runs).count() / (LEVELS_MAX + 1)) as u64)
        .max((totals.sealed_lanes + crashed) / (SEALED_LANES_MIN + totals.inodes / 1000))
}

/// What is live in one pack.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Occupancy {
    pub(crate) bytes: u64,
    pub(crate) chunks: u64,
}

impl Occupancy {
    pub(crate) fn add(&mut self, chunk_bytes: u64) {
        self.bytes += chunk_bytes;
        self.chunks += 1;
    }

    pub(crate) fn remove(&mut self, share: Self) {
        self.bytes -= share.bytes;
        self.chunks -= share.chunks;
    }
}

/// A pack in the table that holds something live.
pub(crate) struct LivePack {
    pub(crate) object: ObjectId,
    pub(crate) size: u64,
    pub(crate) live: Occupancy,
}

impl LivePack {
    fn live_percent(&self) -> u64 {
        self.live.bytes * 100 / self.size.max(1)
    }
}

/// Whether a pack of this `size`, of which so many bytes are `live`, is small or mostly dead.
pub(crate) fn is_worth_emptying(size: u64, live: u64) -> bool {
    size < PACK_BYTES_MIN || live * 100 / size < LIVE_PERCENT_MIN
}

/// The packs to empty now, the emptiest first, and how many more must wait for another compaction.
/// The `thin` ones are emptied if there is room, but make none due.
pub(crate) fn packs_to_empty(
    mut packs: Vec<LivePack>,
    thin: &BTreeSet<ObjectId>,
) -> (Vec<ObjectId>, u64) {
    let is_wasteful = |pack: &LivePack| is_worth_emptying(pack.size, pack.live.bytes);
    packs.retain(|pack| is_wasteful(pack) || thin.contains(&pack.object));
    if let [only] = &packs[..]
        && only.live_percent() >= LIVE_PERCENT_MIN
    {
        return (Vec::new(), 0);
    }
    packs.sort_by_key(|pack| (!is_wasteful(pack), pack.live_percent()));
    let mut moved_bytes = 0;
    let within_budget = |pack: &&LivePack| {
        let spent = moved_bytes;
        // However costly they are, several packs must fit, or small ones would never be merged.
        moved_bytes +=
            pack.live.bytes.max(pack.live.chunks * CHUNK_COST_BYTES).min(MOVED_BYTES_MAX / 4);
        spent < MOVED_BYTES_MAX
    };
    let chosen: Vec<_> = packs.iter().take_while(within_budget).map(|pack| pack.object).collect();
    let postponed = packs[chosen.len()..].iter().filter(|pack| is_wasteful(pack)).count() as u64;
    (chosen, postponed)
}
