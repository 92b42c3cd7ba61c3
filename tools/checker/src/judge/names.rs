//! Rules for the namespace: lookups, listings, renames and directory mtimes.

use std::collections::{BTreeMap, HashMap};

use super::register::Register;
use super::{Case, Promise, Verdict};
use crate::history::{Action, Operation, Outcome, SURVEYOR, Time, parent, split};

/// Everything that made, removed or looked for one name.
#[derive(Default)]
struct Name<'a> {
    /// Each with whether the name is present afterwards.
    changes: Vec<(&'a Operation, bool)>,
    /// Each with whether it found the name.
    sightings: Vec<(&'a Operation, bool)>,
}

/// Names by directory.
type Directories<'a> = BTreeMap<&'a str, BTreeMap<&'a str, Name<'a>>>;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let mut directories = gather_changes(case);
    gather_lookups(case, &mut directories);
    for (directory, names) in &mut directories {
        let observers = case.by_path.get(directory).map_or(&[][..], Vec::as_slice);
        for listing in observers.iter().filter(|observer| observer.action == Action::List) {
            check_listing(verdict, listing, names);
        }
        for (name, history) in names.iter() {
            check_presence(case, verdict, name, history);
        }
        check_mtimes(case, verdict, observers, names);
    }
    let mut renames = BTreeMap::new();
    for operation in &case.history.operations {
        if let Action::Move { to, .. } = &operation.action {
            renames.insert(split(&operation.path), split(to));
        }
    }
    let name = |(directory, name)| directories.get(directory)?.get(name);
    for (from, to) in renames {
        if let (Some(source), Some(target)) = (name(from), name(to)) {
            check_rename(case, verdict, from.1, source, target);
        }
    }
}

fn gather_changes<'a>(case: &Case<'a>) -> Directories<'a> {
    let mut directories = Directories::new();
    for operation in &case.history.operations {
        let mut note = |path: &'a str, present| {
            let (directory, name) = split(path);
            let name = directories.entry(directory).or_default().entry(name).or_default();
            if operation.may_have_happened() {
                name.changes.push((operation, present));
            }
        };
        match &operation.action {
            action if action.creates() => note(&operation.path, true),
            Action::Remove { .. } => note(&operation.path, false),
            Action::Move { to, .. } => {
                note(&operation.path, false);
                note(to, true);
            }
            _ => {}
        }
    }
    directories
}

/// Any operation's outcome says whether its path was there: a create succeeds only if it was not.
fn gather_lookups<'a>(case: &Case<'a>, directories: &mut Directories<'a>) {
    for operation in &case.history.operations {
        let found = match (&operation.action, &operation.outcome) {
            (_, Outcome::Failed(_) | Outcome::Unfinished) => continue,
            (action, Outcome::Done) if action.creates() => false,
            (_, Outcome::Absent) => false,
            _ => true,
        };
        let names = directories.get_mut(parent(&operation.path));
        if let Some(name) = names.and_then(|names| names.get_mut(split(&operation.path).1)) {
            name.sightings.push((operation, found));
        }
    }
}

/// A listing shows no invented name, and no untouched name twice. It is a sighting of every name.
fn check_listing<'a>(
    verdict: &mut Verdict,
    listing: &'a Operation,
    names: &mut BTreeMap<&'a str, Name<'a>>,
) {
    let listed = match &listing.outcome {
        Outcome::Names(listed) => listed.as_slice(),
        Outcome::Absent => &[],
        _ => return,
    };
    let mut counts = HashMap::<&str, usize>::new();
    for name in listed {
        *counts.entry(name).or_default() += 1;
    }
    let touched = |(change, _): &(&Operation, bool)| {
        change.start <= listing.end && listing.start <= change.settled()
    };
    let plausible = counts.iter().all(|(name, count)| {
        names.get(name).is_some_and(|name| *count == 1 || name.changes.iter().any(touched))
    });
    verdict.check(&[Promise::Directories], plausible, || {
        format!("a repeated or invented name\n{listing}")
    });
    for (name, history) in names {
        history.sightings.push((listing, counts.contains_key(name)));
    }
}

fn check_presence(case: &Case, verdict: &mut Verdict, name: &str, history: &Name) {
    let changes: Vec<_> = history.changes.iter().map(|(change, _)| *change).collect();
    let register = Register::new(&case.timeline, &changes);
    for &(observer, found) in &history.sightings {
        let explanation = (history.changes.iter())
            .filter(|(change, present)| *present == found && change.start <= observer.end)
            .map(|(change, _)| *change)
            .max_by_key(|change| change.settled());
        if found && explanation.is_none() {
            verdict.check(&[Promise::Directories], false, || {
                format!("{name} was found before anybody made it\n{observer}")
            });
        }
        let settled = explanation.map_or(Time::MIN, Operation::settled);
        let listing = (observer.action == Action::List).then_some(Promise::Directories);
        register.check(verdict, observer, settled, listing, || {
            let since = explanation.map_or("the start".into(), Operation::to_string);
            format!("{name} {}, as after {since}", if found { "present" } else { "absent" })
        });
    }
}

/// A token is planted once and renamed once, so until it is removed it is never under both names
/// or under neither.
fn check_rename(case: &Case, verdict: &mut Verdict, token: &str, source: &Name, target: &Name) {
    let planted = source.changes.iter().find(|(change, present)| *present && change.saved);
    let Some((planted, _)) = planted else { return };
    let removals = target.changes.iter().filter(|(_, present)| !present);
    let removed_from = removals.map(|(removal, _)| removal.start).min().unwrap_or(Time::MAX);
    let (mut shows_renamed, mut shows_unrenamed) = (Vec::new(), Vec::new());
    for (name, found_if_renamed) in [(source, false), (target, true)] {
        for &(observer, found) in &name.sightings {
            if planted.is_owed_at(observer.start)
                && observer.end < removed_from
                && observer.action.commit().is_none()
            {
                let side = if found == found_if_renamed {
                    &mut shows_renamed
                } else {
                    &mut shows_unrenamed
                };
                side.push(observer);
            }
        }
    }
    let renamed_from = target.changes.iter().map(|(rename, _)| rename.start).min();
    let contradiction = shows_unrenamed.iter().find_map(|later| {
        let earlier = shows_renamed.iter().find(|earlier| {
            // Nothing changes during a survey. Otherwise a crash may undo a rename that was seen.
            let one_survey = later.node() == SURVEYOR && earlier.id.session() == later.id.session();
            let since = renamed_from.unwrap_or(earlier.start).min(earlier.start);
            one_survey
                || earlier.end < later.start && !case.timeline.may_have_lost(since, later.end)
        })?;
        Some(format!("renamed:     {earlier}\nnot renamed: {later}"))
    });
    verdict.check(&[Promise::Visible], contradiction.is_none(), || {
        format!("the rename of {token} was not atomic\n{}", contradiction.as_deref().unwrap_or(""))
    });
}

/// An mtime that was seen before a change began is not seen after that change was made durable,
/// nor on the mount that made it once it has returned.
/// Comparing only for equality keeps the rule true when wall clocks disagree.
fn check_mtimes(
    case: &Case,
    verdict: &mut Verdict,
    observers: &[&Operation],
    names: &BTreeMap<&str, Name>,
) {
    let changes = names.values().flat_map(|name| &name.changes).map(|(change, _)| *change);
    let changes: Vec<_> = changes.collect();
    let mut registers = HashMap::new();
    let mut first_to_see = HashMap::new();
    for observer in observers {
        if let Outcome::Attributes { modified_ns, .. } = observer.outcome {
            let first = *first_to_see.entry(modified_ns).or_insert(observer);
            let session = observer.id.session();
            let register = registers.entry(session).or_insert_with(|| {
                let is_owed = |it: &&Operation| it.confirmed || it.id.session() == session;
                Register::new(
                    &case.timeline,
                    &changes.iter().copied().filter(is_owed).collect::<Vec<_>>(),
                )
            });
            let also = Some(Promise::Directories);
            register.check(verdict, observer, first.end, also, || format!("the mtime of {first}"));
        }
    }
}
