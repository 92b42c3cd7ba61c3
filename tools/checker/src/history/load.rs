//! Merges history files, from one machine or many, into what the judge reads.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::content::Origin;
use super::{
    Action, Event, Fault, FaultKind, Hearing, Inspection, Manner, Mode, Notice, Operation,
    OperationId, Outcome, SECOND, SURVEYOR, SessionId, Time,
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lifetime {
    /// When its first operation, the mount, ended.
    pub mounted: Time,
    pub last_seen: Time,
    pub mode: Mode,
}

#[derive(Default)]
pub(crate) struct History {
    /// In order of their start.
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    pub inspections: Vec<Inspection>,
    pub notices: Vec<Notice>,
    pub hearings: BTreeMap<OperationId, Hearing>,
    pub sessions: BTreeMap<SessionId, Lifetime>,
    /// The directories that anybody ever tried to mark as rebuildable.
    pub marked: HashSet<PathBuf>,
}

impl History {
    /// Reads every `.jsonl` file under `paths`. No two clocks may differ by more than `skew`.
    pub(crate) fn load(paths: &[PathBuf], skew: Time) -> Result<Self> {
        let mut events = Vec::new();
        for path in paths {
            read_events(path, &mut events)?;
        }
        ensure!(!events.is_empty(), "found no history in {paths:?}");
        Self::from_events(events, skew)
    }

    pub(crate) fn from_events(events: Vec<Event>, skew: Time) -> Result<Self> {
        let mut history = Self::default();
        let mut operations = BTreeMap::new();
        // With every interval widened, one that still ends before another starts really did.
        let margin = skew / 2;
        for event in events {
            match event {
                Event::Began { id, at, path, action } => {
                    if let Action::Mark(directory) = &action {
                        history.marked.insert(directory.into());
                    }
                    let operation = Operation {
                        id,
                        start: at - margin,
                        end: at + margin,
                        path,
                        action,
                        outcome: Outcome::Unfinished,
                        confirmed: false,
                        saved: false,
                        owed_from: Time::MAX,
                    };
                    if operations.insert(id, operation).is_some() {
                        bail!(
                            "{:?} was recorded twice; each node needs its own index",
                            id.session()
                        );
                    }
                }
                Event::Ended { id, at, outcome } => {
                    let operation = operations.get_mut(&id).context("an end with no beginning")?;
                    (operation.end, operation.outcome) = (at + margin, outcome);
                }
                Event::Fault(fault) => history.faults.push(Fault {
                    began: fault.began - margin,
                    in_force: fault.in_force + margin,
                    ended: fault.ended - margin,
                    ..fault
                }),
                Event::Hearing(hearing) => _ = history.hearings.insert(hearing.errand.run, hearing),
                Event::Notice(notice) => history.notices.push(notice),
                Event::Inspection(inspection) => history.inspections.push(inspection),
            }
        }
        history.operations = operations.into_values().collect();
        history.note_lifetimes();
        history.infer_kills();
        history.infer_absences();
        history.narrow_forks();
        history.operations.sort_by_key(|operation| operation.start);
        history.note_what_was_saved();
        Ok(history)
    }

    /// A run lasts for as long as its program likes, so its length is no wait.
    pub(crate) fn is_run(&self, operation: &Operation) -> bool {
        self.hearings.contains_key(&operation.id)
    }

    fn note_lifetimes(&mut self) {
        for Operation { id, end, action, .. } in &self.operations {
            let mode = if let Action::Mount(mode) = action { *mode } else { Mode::default() };
            let first = Lifetime { mounted: *end, last_seen: *end, mode };
            let lifetime = self.sessions.entry(id.session()).or_insert(first);
            lifetime.last_seen = lifetime.last_seen.max(*end);
        }
        for operation in &mut self.operations {
            if operation.outcome == Outcome::Unfinished {
                operation.end = self.sessions[&operation.id.session()].last_seen;
            }
        }
    }

    /// A machine that loses power records nothing: its history just stops.
    fn infer_kills(&mut self) {
        let never_killed = |operation: &&Operation| match operation.action {
            Action::Mount(_) => !operation.succeeded(),
            Action::Unmount => operation.succeeded(),
            _ => false,
        };
        let spared: HashSet<_> =
            self.operations.iter().filter(never_killed).map(|end| end.id.session()).collect();
        for (session, lifetime) in &self.sessions {
            let next = SessionId { number: session.number + 1, ..*session };
            let next_mounted = self.sessions.get(&next).map_or(Time::MAX, |next| next.mounted);
            let recorded = self.faults.iter().any(|fault| {
                fault.kind == FaultKind::Kill
                    && fault.nodes.contains(&session.node)
                    && (lifetime.mounted..next_mounted).contains(&fault.in_force)
            });
            if !recorded && !spared.contains(session) {
                self.faults.push(Fault {
                    kind: FaultKind::Kill,
                    label: Fault::INFERRED_KILL.into(),
                    nodes: vec![session.node],
                    began: lifetime.last_seen - SECOND,
                    in_force: lifetime.last_seen,
                    ended: lifetime.last_seen,
                });
            }
        }
    }

    /// The survey of a fork is recorded as having run all through its command. But a fork is of one moment, which is no
    /// earlier than the last write that it shows. So it owes whatever any mount had confirmed before that began.
    fn narrow_forks(&mut self) {
        let starts: HashMap<_, _> = self.operations.iter().map(|it| (it.id, it.start)).collect();
        let is_in_fork = |it: &Operation| {
            let spans = |fault: &Fault| it.start <= fault.began && fault.ended <= it.end;
            it.node() == SURVEYOR
                && self.faults.iter().any(|fault| fault.kind == FaultKind::Fork && spans(fault))
        };
        let mut moments = HashMap::<SessionId, Time>::new();
        for reader in self.operations.iter().filter(|it| is_in_fork(it)) {
            let Outcome::Contents(pieces) = &reader.outcome else { continue };
            for piece in pieces {
                if let Origin::Write(id, _) = piece.origin
                    && let Some(start) = starts.get(&id)
                {
                    let moment = moments.entry(reader.id.session()).or_insert(*start);
                    *moment = (*start).max(*moment);
                }
            }
        }
        for operation in &mut self.operations {
            if let Some(moment) = moments.get(&operation.id.session()) {
                operation.start = (*moment).clamp(operation.start, operation.end);
            }
        }
    }

    /// A survey only visits what it finds. A listing that lacks a name also answers for every
    /// path at or below that name, so spell those answers out.
    fn infer_absences(&mut self) {
        let mut questions = HashMap::new();
        for Operation { path, action, .. } in &self.operations {
            let (path, question) = match action {
                _ if action.creates() => (parent(path), Action::List),
                Action::Move { to, .. } => (parent(to), Action::List),
                Action::Stamp { .. } => (path.as_str(), Action::STAT),
                Action::Label { .. } => (path.as_str(), Action::Read(Manner::Label)),
                Action::BuildNest => (path.as_str(), Action::Census),
                _ if action.size().is_some() => (path.as_str(), Action::READ),
                _ => continue,
            };
            questions.insert(path, question);
        }
        let mut surveys: HashMap<SessionId, HashMap<&str, &Operation>> = HashMap::new();
        for operation in &self.operations {
            if operation.node() == SURVEYOR && operation.action == Action::List {
                surveys
                    .entry(operation.id.session())
                    .or_default()
                    .insert(&operation.path, operation);
            }
        }
        let mut answers = Vec::new();
        for (session, listings) in &surveys {
            for (path, question) in &questions {
                answers.extend(listing_that_lacks(path, listings).map(|listing| Operation {
                    id: OperationId::new(*session, 0),
                    path: (*path).into(),
                    action: question.clone(),
                    outcome: Outcome::Absent,
                    ..*listing
                }));
            }
        }
        self.operations.append(&mut answers);
    }
}

/// Splits a path into its directory and its last name. The root is the empty path.
pub(crate) fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub(crate) fn parent(path: &str) -> &str {
    split(path).0
}

fn listing_that_lacks<'a>(
    path: &str,
    listings: &HashMap<&str, &'a Operation>,
) -> Option<&'a Operation> {
    let (directory, name) = split(path);
    match listings.get(directory) {
        Some(listing) => match &listing.outcome {
            Outcome::Names(names) if !names.iter().any(|listed| listed == name) => Some(listing),
            _ => None,
        },
        None if directory.is_empty() => None,
        None => listing_that_lacks(directory, listings),
    }
}

fn read_events(path: &Path, events: &mut Vec<Event>) -> Result<()> {
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            read_events(&entry?.path(), events)?;
        }
    } else if path.extension().is_some_and(|extension| extension == "jsonl") {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        for line in BufReader::new(file).lines() {
            match serde_json::from_str(&line?) {
                Ok(event) => events.push(event),
                // The line is empty, or its recorder died in the middle of it.
                Err(error) if error.is_eof() => {}
                Err(error) => return Err(error).with_context(|| path.display().to_string()),
            }
        }
    }
    Ok(())
}
