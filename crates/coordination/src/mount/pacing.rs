//! When a lane's next segment leaves, and how many copies of it are raced.
//!
//! Segments are acknowledged in order, so each waits for the slowest of those ahead of it. Sending
//! them more often therefore gains little, and on a store with stragglers a second copy gains much.

use std::time::Duration;

use tarn_host::Moment;

/// While a segment is on its way, later commits wait this long from when it left, and share a PUT.
const PACE: Duration = Duration::from_millis(12);
/// The shared lane's pace, which sets what a busy volume pays.
const SHARED_PACE: Duration = Duration::from_millis(24);
/// A segment that this many later ones have had to wait for is a straggler. Since one holds up every
/// mount, the shared lane then sends two copies of each segment for a while.
const OVERTAKEN_MIN: usize = 3;
const STRAGGLER_MEMORY: Duration = Duration::from_secs(20);
/// Callers that were answered together tend to come back together, within this time.
const GATHERING: Duration = Duration::from_millis(6);
/// A commit that comes this soon after the last one landed was probably waiting for it.
const BACK_TO_BACK: Duration = Duration::from_millis(60);
/// A segment gets one more copy for every this many commits that have come back to back, since a
/// longer streak makes it surer that a program is waiting for the store.
const STREAK_PER_COPY: u32 = 2;
/// Outside a series, a segment is worth at most one copy for each commit that waits for it, within these bounds.
const COPIES_FOR_ONE: u32 = 2;
const COPIES_MAX: u32 = 4;
/// After this many commits back to back, with never two in flight at once, a program is doing
/// nothing but wait for them. It then gains all the time that an extra copy saves, whereas a build
/// with eight compilers would gain only an eighth.
const SERIES_MIN: u32 = 5;
const SERIES_COPIES: u32 = 7;
/// If no caller has waited for a commit for this long, as under `--async-close`, none is raced.
const DEMAND_MEMORY: Duration = Duration::from_secs(1);
/// Barriers have a segment sent this often on average, so a program that prints a line for each file costs 20 PUTs a second.
const BARRIER_PACE: Duration = Duration::from_millis(50);
/// They have one raced this often. A run that speaks more often than that is reporting progress, which nobody waits for.
const BARRIER_RACE_PACE: Duration = Duration::from_millis(500);
/// So many may come at once after a silence, as a command's last lines, its exit and the next prompt do.
const BARRIER_BURST: u32 = 4;
/// The mounts of a volume tend to end a step together, so their barriers share this many copies. On 25 mounts the last
/// then saves a round as much as an `fsync`'s last does (`journal/one-round.md`).
const BARRIER_COPIES_IN_ALL: u32 = 75;

/// What a lane is being used for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// Each mount commits to its own lane.
    Private,
    /// This is the steward's lane, and it stores every mount's small batches.
    Shared,
    /// There is a shared lane, and this lane takes only what is too large for that, or too slow
    /// there.
    Overflow,
}

#[derive(Default)]
pub(super) struct Pacing {
    last_sent: Moment,
    last_landed: Moment,
    last_awaited: Moment,
    /// When the last barrier had its changes sent, by either route.
    barrier_due: Moment,
    barriers: Allowance,
    barrier_races: Allowance,
    /// The fewest copies that the next segment is worth.
    urgency: u32,
    /// How many segments in a row have been sent back to back.
    streak: u32,
    /// How many of the latest segments of that streak found no other in flight.
    series: u32,
    /// How many more commits are expected soon: as many as last landed together, less those that
    /// have been sent since.
    expected: usize,
    /// A moving average of how long a segment takes to land.
    latency: Option<Duration>,
    expects_stragglers_until: Moment,
}

/// A leaky bucket that holds [`BARRIER_BURST`] turns.
#[derive(Default)]
struct Allowance {
    empty_at: Moment,
}

impl Allowance {
    /// How long it is until there is room for another turn, if one leaks out in each `pace`.
    fn wait(&self, now: Moment, pace: Duration) -> Duration {
        (self.empty_at - now).saturating_sub(pace * (BARRIER_BURST - 1))
    }

    fn take(&mut self, now: Moment, pace: Duration) {
        self.empty_at = self.empty_at.max(now) + pace;
    }
}

impl Pacing {
    /// When the next segment may leave. Every wait is divided by `tempo`, or by more if the store
    /// is so quick that a segment would otherwise wait for longer than it takes to store.
    pub(super) fn next_at(
        &self,
        role: Role,
        is_sending: bool,
        commits: usize,
        tempo: u32,
    ) -> Moment {
        let measured = self.latency.map_or(1.0, |latency| SHARED_PACE.div_duration_f32(latency));
        let tempo = tempo.max(measured as u32);
        if role == Role::Shared {
            return self.last_sent + SHARED_PACE / tempo;
        }
        let paced = self.last_sent + if is_sending { PACE / tempo } else { Duration::ZERO };
        if commits < self.expected {
            paced.max(self.last_landed + GATHERING / tempo)
        } else {
            paced
        }
    }

    /// Notes that a segment leaves, and says how many copies it is worth.
    pub(super) fn send(
        &mut self,
        now: Moment,
        role: Role,
        is_sending: bool,
        commits: usize,
    ) -> u32 {
        let is_back_to_back =
            now - self.last_landed < BACK_TO_BACK && now - self.last_awaited < DEMAND_MEMORY;
        self.streak = if is_back_to_back { self.streak.saturating_add(1) } else { 0 };
        self.series =
            if is_back_to_back && !is_sending { self.series.saturating_add(1) } else { 0 };
        self.expected = self.expected.saturating_sub(commits);
        self.last_sent = now;
        let urgency = std::mem::take(&mut self.urgency);
        let deserved = (commits as u32).clamp(COPIES_FOR_ONE, COPIES_MAX);
        match role {
            Role::Private if self.series >= SERIES_MIN => SERIES_COPIES,
            Role::Private => deserved.min(1 + self.streak / STREAK_PER_COPY).max(urgency),
            Role::Shared if now < self.expects_stragglers_until => 2,
            Role::Shared | Role::Overflow => 1,
        }
    }

    pub(super) fn last_sent(&self) -> Moment {
        self.last_sent
    }

    pub(super) fn note_awaited(&mut self, now: Moment) {
        self.last_awaited = now;
    }

    /// Notes that a member of a run waits for the next segment. Its closes do not, so it has asked for durability
    /// by name, and its run spends few PUTs otherwise.
    pub(super) fn note_synced_by_member(&mut self) {
        self.urgency = SERIES_COPIES;
    }

    /// How long a barrier's changes wait to be sent, on a volume with so many `mounts`.
    pub(super) fn delay_of_barrier(&mut self, now: Moment, mounts: usize) -> Duration {
        if self.barrier_due < now {
            self.barrier_due = now + self.barriers.wait(now, BARRIER_PACE);
            self.barriers.take(now, BARRIER_PACE);
            if self.barrier_races.wait(now, BARRIER_RACE_PACE).is_zero() {
                self.barrier_races.take(now, BARRIER_RACE_PACE);
                let share = BARRIER_COPIES_IN_ALL / mounts.max(1) as u32;
                self.urgency = self.urgency.max(share.min(COPIES_MAX));
            }
        }
        self.barrier_due - now
    }

    pub(super) fn note_latency(&mut self, latency: Duration) {
        self.latency = Some(self.latency.map_or(latency, |average| (average * 7 + latency) / 8));
    }

    /// Notes that a segment has landed after so many `later` ones.
    pub(super) fn note_overtaken(&mut self, now: Moment, later: usize) {
        if later >= OVERTAKEN_MIN && now - self.last_landed > SHARED_PACE * OVERTAKEN_MIN as u32 {
            self.expects_stragglers_until = now + STRAGGLER_MEMORY;
        }
    }

    pub(super) fn note_landed(&mut self, now: Moment, commits: usize) {
        (self.last_landed, self.expected) = (now, commits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(Duration::from_millis(1000 + ms))
    }

    #[test]
    fn one_caller_never_waits_and_gets_more_copies_until_it_pauses() {
        let mut pacing = Pacing::default();
        let copies = [0, 40, 80, 120, 160, 200, 240, 280, 500].map(|ms| {
            assert!(pacing.next_at(Role::Private, false, 1, 1) <= at(ms));
            pacing.note_awaited(at(ms));
            let copies = pacing.send(at(ms), Role::Private, false, 1);
            pacing.note_landed(at(ms + 39), 1);
            copies
        });
        assert_eq!(copies, [1, 1, 2, 2, 2, 7, 7, 7, 1]);
    }

    #[test]
    fn only_a_long_series_with_nothing_beside_it_gets_the_most_copies() {
        let mut pacing = Pacing::default();
        let copies: Vec<_> = (0..30)
            .map(|number| {
                pacing.note_awaited(at(number * 40));
                let copies = pacing.send(at(number * 40), Role::Private, number == 15, 1);
                pacing.note_landed(at(number * 40 + 39), 1);
                copies
            })
            .collect();
        assert_eq!(copies[13..17], [7, 7, 2, 2]);
        assert_eq!(copies[19..21], [2, 7]);
    }

    #[test]
    fn a_segment_beside_others_gets_a_copy_for_each_of_its_commits() {
        let mut pacing = Pacing::default();
        let mut ms = 0;
        let copies = [9, 9, 9, 9, 9, 9, 9, 4, 3, 2, 1].map(|commits| {
            ms += 40;
            pacing.note_awaited(at(ms));
            let copies = pacing.send(at(ms), Role::Private, true, commits);
            pacing.note_landed(at(ms + 39), commits);
            copies
        });
        assert_eq!(copies, [1, 1, 2, 2, 3, 3, 4, 4, 3, 2, 2]);
    }

    #[test]
    fn the_shared_lane_keeps_its_pace_unless_the_store_is_quicker_than_that() {
        let wait = |latency_ms| {
            let mut pacing = Pacing::default();
            pacing.note_latency(Duration::from_millis(latency_ms));
            pacing.send(at(0), Role::Shared, false, 1);
            pacing.next_at(Role::Shared, false, 1, 1) - at(0)
        };
        assert_eq!([80, 20, 2, 0].map(|ms| wait(ms).as_millis()), [24, 24, 2, 0]);
    }

    #[test]
    fn the_shared_lane_sends_two_copies_only_for_a_while_after_a_straggler() {
        let mut pacing = Pacing::default();
        pacing.note_overtaken(at(100), OVERTAKEN_MIN - 1);
        assert_eq!(pacing.send(at(100), Role::Shared, true, 1), 1);
        pacing.note_overtaken(at(200), OVERTAKEN_MIN);
        assert_eq!(pacing.send(at(200), Role::Shared, true, 1), 2);
        assert_eq!(pacing.send(at(200) + STRAGGLER_MEMORY, Role::Shared, true, 1), 1);
    }

    #[test]
    fn commits_that_nobody_waits_for_are_not_raced() {
        let mut pacing = Pacing::default();
        for ms in (0..400).step_by(40) {
            assert_eq!(pacing.send(at(ms), Role::Private, false, 1), 1);
            pacing.note_landed(at(ms + 39), 1);
        }
    }

    #[test]
    fn a_few_barriers_are_raced_at_once_and_a_stream_of_them_is_paced() {
        let (mut pacing, mut now) = (Pacing::default(), at(0));
        let mut pass = || {
            let delay = pacing.delay_of_barrier(now, 5);
            let copies = pacing.send(now + delay, Role::Private, false, 1);
            now = now + delay + Duration::from_millis(1);
            (delay, copies)
        };
        assert_eq!([(); 4].map(|()| pass()), [(Duration::ZERO, 4); 4]);
        let (delays, copies): (Vec<_>, Vec<_>) = (0..100).map(|_| pass()).unzip();
        assert!(delays.iter().sum::<Duration>() > BARRIER_PACE * 97);
        assert_eq!(copies.iter().sum::<u32>(), 100 + 3 * 9);
    }

    #[test]
    fn barriers_get_fewer_copies_among_more_mounts() {
        let copies = [1, 18, 25, 37, 38, 1000].map(|mounts| {
            let mut pacing = Pacing::default();
            pacing.delay_of_barrier(at(0), mounts);
            pacing.send(at(0), Role::Private, false, 1)
        });
        assert_eq!(copies, [4, 4, 3, 2, 1, 1]);
    }

    #[test]
    fn a_members_first_sync_gets_the_most_copies() {
        let mut pacing = Pacing::default();
        pacing.note_synced_by_member();
        assert_eq!([0, 500].map(|ms| pacing.send(at(ms), Role::Private, false, 1)), [7, 1]);
    }

    #[test]
    fn callers_that_were_answered_together_are_waited_for_briefly() {
        let mut pacing = Pacing::default();
        pacing.send(at(0), Role::Private, false, 3);
        assert_eq!(pacing.next_at(Role::Private, true, 1, 1), at(0) + PACE);
        pacing.note_landed(at(40), 3);
        assert_eq!(pacing.next_at(Role::Private, false, 2, 1), at(40) + GATHERING);
        assert!(pacing.next_at(Role::Private, false, 3, 1) <= at(40));
    }
}
