use tarn_format::{Entry, Kind, Value};

use super::*;

const NOW: Moment = Moment(std::time::Duration::ZERO);
const A: Seat = Seat(0);
const B: Seat = Seat(1);
const C: Seat = Seat(127);

fn inodes(range: std::ops::Range<u64>) -> KeyRange {
    Key::first_of(Ino(range.start))..Key::first_of(Ino(range.end))
}

fn name(name: &str) -> KeyRange {
    Key::new(Ino(5), Part::Entry(name.as_bytes())).alone()
}

fn greedy(needed: KeyRange, mode: Mode) -> Vec<Claim> {
    vec![Claim { needed, wanted: Key::everything(), mode }]
}

fn exact(needed: KeyRange, mode: Mode) -> Vec<Claim> {
    vec![Claim { wanted: needed.clone(), needed, mode }]
}

fn is_never_costly(_: Seat, _: &mut [Claim]) -> bool {
    false
}

fn ask(table: &mut LeaseTable, seat: Seat, claims: Vec<Claim>) -> Vec<Decision> {
    table.request(NOW, seat, 0, claims, Turn::First);
    table.decide(NOW, true, is_never_costly)
}

fn give_back(
    table: &mut LeaseTable,
    recall: &Decision,
    range: KeyRange,
    grants_seen: u64,
) -> Vec<Decision> {
    let Decision::Recall { seat, recall, .. } = recall else { panic!("{recall:?} is no recall") };
    table.release(*seat, Some(*recall), &[Surrender { range, keep_shared: false }], grants_seen);
    table.decide(NOW, true, is_never_costly)
}

fn grant(seat: Seat, range: KeyRange, mode: Mode) -> Vec<Decision> {
    vec![Decision::Grant { seat, request: 0, leases: vec![Lease { range, mode }] }]
}

#[test]
fn a_grant_grows_up_to_what_others_write() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(inodes(10..11), Mode::Exclusive));
    ask(&mut table, A, exact(inodes(15..16), Mode::Shared));
    ask(&mut table, C, exact(inodes(30..31), Mode::Exclusive));
    assert_eq!(
        ask(&mut table, B, greedy(inodes(20..21), Mode::Shared)),
        grant(B, inodes(11..30), Mode::Shared)
    );
}

#[test]
fn a_release_does_not_undo_a_grant_that_it_crossed() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(inodes(0..100), Mode::Shared));
    let recall = ask(&mut table, B, greedy(inodes(10..11), Mode::Exclusive));
    // A decides to give everything back while this grant is on its way to it.
    ask(&mut table, A, exact(inodes(50..51), Mode::Exclusive));
    assert_eq!(
        give_back(&mut table, &recall[0], inodes(0..100), 1),
        grant(B, inodes(0..50), Mode::Exclusive)
    );
}

#[test]
fn readers_do_not_overtake_a_waiting_writer() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(inodes(1..2), Mode::Shared));
    let recall = ask(&mut table, B, exact(inodes(1..2), Mode::Exclusive));
    assert_eq!(ask(&mut table, C, exact(inodes(1..2), Mode::Shared)), []);
    let decisions = give_back(&mut table, &recall[0], inodes(1..2), 1);
    assert!(matches!(
        decisions[..],
        [Decision::Grant { seat: B, .. }, Decision::Recall { seat: B, .. }]
    ));
}

#[test]
fn only_readers_are_served_until_old_read_lease_has_run_out() {
    let mut table = LeaseTable::default();
    table.request(NOW, A, 0, exact(inodes(1..2), Mode::Exclusive), Turn::First);
    table.request(NOW, B, 0, exact(inodes(1..2), Mode::Shared), Turn::First);
    assert_eq!(table.decide(NOW, false, is_never_costly), grant(B, inodes(1..2), Mode::Shared));
}

#[test]
fn a_directory_with_two_writers_is_leased_a_name_at_a_time() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(name("a"), Mode::Exclusive));
    assert_eq!(
        ask(&mut table, B, greedy(name("b"), Mode::Exclusive)),
        grant(B, name("b"), Mode::Exclusive)
    );
    assert_eq!(
        ask(&mut table, A, greedy(name("c"), Mode::Exclusive)),
        grant(A, name("c"), Mode::Exclusive)
    );
}

#[test]
fn a_mount_that_rejoins_keeps_only_what_it_declares() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, greedy(inodes(1..2), Mode::Exclusive));
    table.reset(A, &[Lease { range: inodes(7..8), mode: Mode::Shared }]);
    assert_eq!(
        ask(&mut table, B, greedy(inodes(1..2), Mode::Exclusive)),
        grant(B, inodes(0..7), Mode::Exclusive)
    );
}

#[test]
fn an_operation_that_sits_on_a_key_gets_its_next_one_ahead_of_those_waiting_for_both() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(inodes(1..2), Mode::Exclusive));
    ask(&mut table, B, exact(inodes(1..3), Mode::Exclusive));
    table.request(NOW, A, 0, exact(inodes(2..3), Mode::Exclusive), Turn::Continuing);
    assert_eq!(table.decide(NOW, true, is_never_costly), grant(A, inodes(2..3), Mode::Exclusive));
}

#[test]
fn a_lookup_in_a_contended_directory_may_go_on_to_write_unless_the_name_is_shared() {
    let mut table = LeaseTable::default();
    ask(&mut table, A, exact(name("read"), Mode::Shared));
    [A, B].into_iter().for_each(|seat| table.note_writer(NOW, seat, Ino(5)));
    for (text, mode) in [("new", Mode::Exclusive), ("read", Mode::Shared)] {
        assert_eq!(
            ask(&mut table, B, greedy(name(text), Mode::Shared)),
            grant(B, name(text), mode)
        );
    }
}

#[test]
fn a_name_brings_the_file_that_it_leads_to_by_the_time_it_is_granted() {
    let file = |ino| Some(Entry { ino: Ino(ino), kind: Kind::File }.encode());
    let mut table = LeaseTable::default();
    table.request(NOW, A, 0, exact(name("hot"), Mode::Exclusive), Turn::First);
    table.anticipate(|_| file(8));
    table.anticipate(|_| file(9));
    let leases = [name("hot"), Key::first_of(Ino(9)).alone()]
        .map(|range| Lease { range, mode: Mode::Exclusive });
    let expected = Decision::Grant { seat: A, request: 0, leases: leases.into() };
    assert_eq!(table.decide(NOW, true, is_never_costly), [expected]);
}

#[test]
fn a_costly_grant_to_a_reader_waits_until_it_is_cheap_or_late_or_holds_up_a_writer() {
    let postponed = || {
        let mut table = LeaseTable::default();
        table.request(NOW, A, 0, exact(inodes(1..2), Mode::Shared), Turn::First);
        assert_eq!(table.decide(NOW, true, |_, _| true), []);
        table.note_durable();
        assert_eq!(table.decide(NOW, true, |_, _| true), []);
        table
    };
    let granted = grant(A, inodes(1..2), Mode::Shared);

    let mut table = postponed();
    table.note_durable();
    assert_eq!(table.decide(NOW, true, is_never_costly), granted);

    assert_eq!(postponed().decide(NOW + timing::POSTPONEMENT, true, |_, _| true), granted);

    let mut table = postponed();
    table.request(NOW, B, 0, exact(inodes(1..2), Mode::Exclusive), Turn::First);
    assert_eq!(table.decide(NOW, true, |_, _| true)[..1], granted);
}

#[test]
fn a_mount_is_granted_a_prefix_that_it_alone_keeps_using() {
    let mut table = LeaseTable::default();
    let mut make = |seat, text| ask(&mut table, seat, exact(name(text), Mode::Exclusive));
    for text in ["part-1-k", "part-1-x", "part-1-b", "log-a", "log-b", "log-c"] {
        make(B, "part-20-a");
        assert_eq!(make(A, text), grant(A, name(text), Mode::Exclusive));
    }
    let prefix = name("part-1-").start..name("part-1.").start;
    assert_eq!(make(A, "part-1-f"), grant(A, prefix, Mode::Exclusive));

    make(B, "log-d1");
    assert_eq!(make(A, "log-d2"), grant(A, name("log-d2"), Mode::Exclusive));
}

#[test]
fn a_reader_that_has_queued_behind_a_writer_is_postponed_like_any_other() {
    let mut table = LeaseTable::default();
    table.request(NOW, A, 0, exact(inodes(1..2), Mode::Exclusive), Turn::First);
    table.request(NOW, B, 0, exact(inodes(1..2), Mode::Shared), Turn::First);
    let [_, Decision::Recall { recall, .. }] = table.decide(NOW, true, |_, _| true)[..] else {
        panic!("the writer is granted its key, which is then recalled")
    };
    table.release(A, Some(recall), &[Surrender { range: inodes(1..2), keep_shared: true }], 1);
    assert_eq!(table.decide(NOW, true, |_, _| true), []);
}

#[test]
fn a_backlog_enters_in_slices_in_its_order_and_readers_pass_while_nobody_may_write() {
    let mut table = LeaseTable::default();
    for id in 1..=1000 {
        let mode = if id % 100 == 0 { Mode::Shared } else { Mode::Exclusive };
        table.receive(NOW, A, id, exact(inodes(id..id + 1), mode), Turn::First);
    }
    let mut serve = |may_write| {
        table.admit(NOW, may_write);
        let id =
            |decision| if let Decision::Grant { request, .. } = decision { request } else { 0 };
        Vec::from_iter(table.decide(NOW, may_write, is_never_costly).into_iter().map(id))
    };
    assert_eq!(serve(false), Vec::from_iter((100..=1000).step_by(100)));
    let slices = [(); 8].map(|()| serve(true));
    assert!(slices.iter().all(|slice| slice.len() <= 128));
    assert_eq!(slices.concat(), Vec::from_iter((1..1000).filter(|id| id % 100 != 0)));
}

#[test]
fn requests_that_wait_for_a_silent_mount_do_not_keep_the_rest_out() {
    let mut table = LeaseTable::default();
    ask(&mut table, C, exact(inodes(1..2), Mode::Exclusive));
    (0..128)
        .for_each(|id| table.receive(NOW, A, id, exact(inodes(1..2), Mode::Shared), Turn::First));
    table.admit(NOW, true);
    table.decide(NOW, true, is_never_costly);
    table.receive(NOW, B, 0, exact(inodes(2..3), Mode::Shared), Turn::First);
    let later = NOW + timing::MOMENT;
    table.admit(later, true);
    assert_eq!(table.decide(later, true, is_never_costly), grant(B, inodes(2..3), Mode::Shared));
}
