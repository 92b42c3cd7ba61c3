use super::*;

fn kept() -> Estate {
    let estate = Estate::default();
    estate.begin().unwrap();
    estate
}

fn left_by(estate: &Estate) -> Vec<(u64, u64)> {
    let left = Estate::inherit(estate.file().unwrap()).unwrap().take(Section::Node).unwrap();
    left.into_iter().map(|(Id(id, _), value)| (id, value)).collect()
}

#[test]
fn an_heir_finds_the_last_value_of_each_entry_through_many_compactions() {
    let (estate, mut model) = (kept(), BTreeMap::new());
    for step in 0..200_000_u64 {
        let id = step * step % 1009;
        if step % 3 == 0 {
            estate.remove(Section::Node, id);
            model.remove(&id);
        } else {
            estate.put(Section::Node, id, || step);
            model.insert(id, step);
        }
        if step % 9973 == 0 {
            assert_eq!(left_by(&estate), Vec::from_iter(model.clone()));
        }
    }
    let blocks =
        std::os::unix::fs::MetadataExt::blocks(&estate.file().unwrap().metadata().unwrap());
    assert!(blocks * 512 < 1 << 20, "{blocks} blocks");
}

#[test]
fn changes_that_are_made_together_are_found_together() {
    let estate = kept();
    let first = estate.hold(Section::Node, 1, || 10);
    let together = estate.together();
    drop(first);
    estate.put(Section::Node, 2, || 20);
    assert_eq!(left_by(&estate), [(1, 10)]);
    drop(together);
    assert_eq!(left_by(&estate), [(2, 20)]);
}

#[test]
fn a_compaction_publishes_nothing_early() {
    let estate = kept();
    estate.put(Section::Node, 1, || 10);
    let together = estate.together();
    estate.remove(Section::Node, 1);
    estate.shrink();
    estate.put(Section::Node, 2, || 20);
    assert_eq!(left_by(&estate), [(1, 10)]);
    drop(together);
    assert_eq!(left_by(&estate), [(2, 20)]);
}

#[test]
fn an_entry_from_before_a_stop_does_not_remove_its_replacement() {
    let estate = kept();
    let old = estate.hold(Section::Node, 1, || 10);
    estate.stop();
    estate.begin().unwrap();
    let new = estate.hold(Section::Node, 1, || 11);
    assert!(new.is_kept() && !old.is_kept());
    drop(old);
    assert_eq!(left_by(&estate), [(1, 11)]);
}

#[test]
fn what_cannot_be_decoded_is_an_error() {
    let estate = kept();
    estate.put(Section::Node, 1, || "text");
    assert!(Estate::inherit(estate.file().unwrap()).unwrap().take::<u64>(Section::Node).is_err());
    assert!(Estate::inherit(File::open("/dev/null").unwrap()).is_err());
}
