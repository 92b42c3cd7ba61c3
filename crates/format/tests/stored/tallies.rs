//! The time that a directory's tallies give it, while one mount's clock is an hour ahead.

use tarn_format::{Ino, Key, Part, QuotaKey, Seat, Tally, Time};

const NOW: Time = 1_800_000_000_000_000_000;
const HOUR: Time = 3_600_000_000_000;

/// The tallies once `seat` has made a change, having seen them. Its own is the last, if `has_one`.
fn changed(seen: &[Tally], seat: u16, has_one: bool, now: Time) -> Vec<Tally> {
    let mut tallies = seen.to_vec();
    let mut own = tallies.pop_if(|_| has_one).unwrap_or_default();
    own.note_change(Seat(seat), now, seen);
    [tallies, vec![own]].concat()
}

fn time(tallies: &[Tally]) -> Time {
    Tally::modified_time(tallies, 0).unwrap()
}

#[test]
fn mounts_that_have_not_heard_of_each_others_changes_never_show_the_same_time() {
    let base = changed(&[], 0, false, NOW + HOUR);
    let mut shown = std::collections::BTreeMap::new();
    for seat in 1..Seat::COUNT {
        let mut tallies = base.clone();
        for change in 0..50 {
            tallies = changed(&tallies, seat, change > 0, NOW + change * 1_000_003);
            assert_eq!(shown.insert(time(&tallies), seat), None);
        }
    }
}

#[test]
fn every_seat_has_keys_of_its_own_and_the_first_keep_their_one_byte() {
    let key = |seat| Key::new(Ino(5), Part::Tally(Seat(seat)));
    let mut keys = std::collections::BTreeSet::new();
    for seat in 0..Seat::COUNT {
        assert_eq!(key(seat).part(), Some(Part::Tally(Seat(seat))));
        assert!(Key::family(Ino(5), Part::Tally(Seat(0))).contains(&key(seat)));
        assert!(keys.insert(QuotaKey::Tally(Seat(seat)).key()));
    }
    assert_eq!(key(127).as_bytes()[8..], [1, 127]);
    assert_eq!(key(256).as_bytes()[8..], [1, 1, 0]);
}

/// Python finds new modules by comparing a directory's time as a float.
#[test]
fn every_change_moves_the_time_by_enough_to_show_in_floating_point() {
    let seconds = |time: Time| (time / 1_000_000_000) as f64 + (time % 1_000_000_000) as f64 * 1e-9;
    let mut tallies = changed(&[], 0, false, NOW + HOUR);
    for change in 0..10_000 {
        let before = seconds(time(&tallies));
        tallies = changed(&tallies, 1, change > 0, NOW + change * 1_000_003);
        assert!(seconds(time(&tallies)) > before, "change {change}");
    }
}
