//! The rules whose races are too narrow for the tests on real mounts to hit.

use std::fs::File;

use tarn_format::Part;
use tarn_fs::KernelCache;

use super::*;

fn cache_valid_for(validity: Duration) -> Cache {
    let notifier = Notifier::new(File::create("/dev/null").unwrap().into());
    let cache = Cache::new(Arc::new(Nodes::new()), Arc::new(notifier), true);
    cache.set_validity(now() + validity);
    cache
}

fn name(name: &str) -> Key {
    Key::new(Ino::ROOT, Part::Entry(name.as_bytes()))
}

fn caller() -> Caller {
    Caller { request: 1, thread: Thread::current() }
}

const AGES: Duration = Duration::from_secs(3600);

#[test]
fn an_answer_that_a_withdrawal_overtook_is_not_cached() {
    let cache = cache_valid_for(AGES);
    let overtaken = cache.ticket(caller().thread);
    drop(cache.forget(&Key::all_of(Ino(2)), Key::all_of(Ino(2))));
    assert!(cache.register(caller(), overtaken, Ino(2), None).is_none());
    assert!(cache.register(caller(), cache.ticket(caller().thread), Ino(2), None).is_some());
}

#[test]
fn nor_is_one_that_could_outlive_the_validity_it_was_computed_under() {
    let cache = cache_valid_for(VALIDITY_NEEDED);
    let ticket = cache.ticket(caller().thread);
    cache.set_validity(now() + AGES);
    assert!(cache.register(caller(), ticket, Ino(2), None).is_none());
}

#[test]
fn a_release_stops_short_of_cached_names_that_are_not_needed() {
    let cache = cache_valid_for(AGES);
    for it in ["a", "c", "m", "x", "z"] {
        cache.registry.lock().add(caller(), Ino(2), Some(name(it)), now() + AGES, now());
    }
    let (released, _) = cache.forget(&name("m").alone(), Key::everything());
    assert_eq!(released, name("c").successor()..name("x"));
}
