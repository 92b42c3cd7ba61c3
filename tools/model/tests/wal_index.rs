//! A model of how two mounts share the index of a SQLite log: a database of one page, whose value each commit raises by one.
//!
//! The connections take SQLite's steps, each on its own mount's copy of the index. Any mount may be lost. A reader must get
//! the value of its snapshot, and no snapshot may lack a commit that had been confirmed when it began.

use stateright::{Checker, Model, Property};

const FRAMES_MAX: usize = 3;
/// The read locks. The first has no mark, and its holder reads only the database.
const SLOTS: usize = 3;
const UNUSED: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    OnlyTheEditorSetsMarks,
    AheadAtEachUnlock,
    AwaitTheEdition,
    AwaitAWritersMount,
    CatchUpAtEachLock,
    LogBeforeIndex,
    DatabaseBeforeIndex,
    ZeroAfterALoss,
    EditAtTheLastClose,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Job {
    Read,
    Write,
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// A connection's next step. Where it has a choice, as of syncing or of setting a mark, this makes it.
    Go(usize, bool),
    /// The kernel drops its pages.
    Refresh(usize),
    Publish,
    Resign,
    Lose(usize),
    LastClose(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Header {
    salt: u8,
    frames: u8,
    /// What a reader of this snapshot must find.
    value: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Index {
    header: Option<Header>,
    backfilled: u8,
    marks: [u8; SLOTS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Log {
    salt: u8,
    length: u8,
    frames: [u8; FRAMES_MAX],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Files {
    log: Log,
    database: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Editor {
    Nobody,
    Lost,
    Mount { mount: usize, is_ahead: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Stage {
    Idle,
    HasHeader,
    HasChosen { slot: usize, mark: u8 },
    HasLocked { slot: usize, mark: u8 },
    Reading { slot: usize, backfilled: u8 },
    Writing { slot: usize },
    HasWritten { is_synced: bool },
    HasSetHeader { is_synced: bool },
    Checkpointing,
    Surveying { slot: usize, safe: u8 },
    Backfilling { safe: u8 },
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Connection {
    mount: usize,
    job: Job,
    rounds: u8,
    stage: Stage,
    header: Header,
    /// The last value that had been confirmed when its transaction began.
    owed: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    connections: Vec<Connection>,
    editor: Editor,
    published: Index,
    copies: [Index; 2],
    stored: Files,
    /// The files with the editor's staged writes.
    staged: Files,
    lost: Option<usize>,
    /// The editor has died between a commit and its unlock, and nobody knows yet.
    is_silent: bool,
    confirmed: u8,
    /// The part of that which a lost mount may not take with it: it was synced, or another mount has read it.
    durable: u8,
    is_wrong: bool,
}

impl Connection {
    fn reads_under(&self, wanted: usize) -> bool {
        use Stage::*;
        matches!(self.stage, HasLocked { slot, .. } | Reading { slot, .. } | Writing { slot } if slot == wanted)
    }

    fn writes(&self) -> bool {
        use Stage::*;
        matches!(self.stage, Writing { .. } | HasWritten { .. } | HasSetHeader { .. })
    }

    fn checkpoints(&self) -> bool {
        use Stage::*;
        matches!(self.stage, Checkpointing | Surveying { .. } | Backfilling { .. })
    }

    fn end_round(&mut self) {
        self.rounds -= 1;
        self.stage = if self.rounds == 0 { Stage::Done } else { Stage::Idle };
        (self.header, self.owed) = Default::default();
    }
}

struct Sharing {
    /// Each connection's mount, its job, and how often it does that.
    connections: &'static [(usize, Job, u8)],
    without: Option<Rule>,
}

impl World {
    fn any(&self, holds: impl Fn(&Connection) -> bool) -> bool {
        self.connections.iter().any(holds)
    }

    fn is_editor(&self, wanted: usize) -> bool {
        matches!(self.editor, Editor::Mount { mount, .. } if mount == wanted)
    }

    fn files(&self, mount: usize) -> Files {
        if self.is_editor(mount) { self.staged } else { self.stored }
    }

    fn refresh(&mut self, mount: usize) {
        if !self.is_editor(mount) {
            self.copies[mount] = self.published;
        }
    }

    /// Rebuilds the index from the log.
    fn recover(&mut self, mount: usize) -> Header {
        let Files { log: Log { salt, length, frames }, database } = self.files(mount);
        let value = frames[..length.into()].last().copied().unwrap_or(database);
        let header = Header { salt, frames: length, value };
        (self.copies[mount].header, self.copies[mount].backfilled) = (Some(header), 0);
        for slot in 1..SLOTS {
            if !self.any(|it| it.reads_under(slot)) {
                let mark = if slot == 1 && length > 0 { length } else { UNUSED };
                self.copies[mount].marks[slot] = mark;
            }
        }
        header
    }
}

impl Sharing {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What a daemon does before it grants an exclusive lock.
    fn edit(&self, world: &mut World, mount: usize) -> Option<()> {
        let is_lost = match world.editor {
            Editor::Mount { .. } => return world.is_editor(mount).then_some(()),
            editor => editor == Editor::Lost,
        };
        self.has(Rule::CatchUpAtEachLock).then(|| world.refresh(mount));
        (world.editor, world.staged) = (Editor::Mount { mount, is_ahead: is_lost }, world.stored);
        world.copies[mount].header.take_if(|_| is_lost && self.has(Rule::ZeroAfterALoss));
        Some(())
    }

    fn end_exclusive_lock(&self, world: &mut World) {
        if let Editor::Mount { is_ahead, .. } = &mut world.editor {
            *is_ahead |= self.has(Rule::AheadAtEachUnlock);
        }
    }

    /// What it does after it has granted a shared one.
    fn await_edition(&self, world: &mut World, mount: usize) -> Option<()> {
        match world.editor {
            Editor::Lost => self.edit(world, mount)?,
            _ if world.is_silent && self.has(Rule::AwaitAWritersMount) => return None,
            Editor::Mount { is_ahead: true, .. } if self.has(Rule::AwaitTheEdition) => {
                world.is_editor(mount).then_some(())?;
            }
            _ => {}
        }
        self.has(Rule::CatchUpAtEachLock).then(|| world.refresh(mount));
        Some(())
    }

    fn set_mark(&self, world: &mut World, mount: usize, frames: u8) -> Option<()> {
        let slot = (1..SLOTS).find(|slot| !world.any(|it| it.reads_under(*slot)))?;
        match self.edit(world, mount) {
            Some(()) => self.end_exclusive_lock(world),
            None if self.has(Rule::OnlyTheEditorSetsMarks) => return None,
            None => world.published.marks[slot] = frames,
        }
        world.copies[mount].marks[slot] = frames;
        Some(())
    }

    fn go(&self, world: &mut World, number: usize, chooses: bool) -> Option<()> {
        use Stage::*;
        let mut it = world.connections[number];
        let (mount, index) = (it.mount, world.copies[it.mount]);
        let has_choice = matches!(it.stage, HasHeader | Writing { .. } | Backfilling { .. });
        if chooses && it.stage == (HasSetHeader { is_synced: true }) && world.lost.is_none() {
            (world.is_silent, world.confirmed) = (true, it.header.value);
            world.durable = world.confirmed;
            return Some(());
        }
        (has_choice || !chooses).then_some(())?;
        it.stage = match it.stage {
            Done => return None,
            Idle if index.header.is_none() => {
                (!world.any(|it| it.writes() || it.checkpoints())).then_some(())?;
                self.edit(world, mount)?;
                world.copies[mount].header.is_none().then(|| world.recover(mount));
                self.end_exclusive_lock(world);
                Idle
            }
            Idle if it.job == Job::Checkpoint => {
                self.edit(world, mount)?;
                Checkpointing
            }
            Idle => {
                (it.header, it.owed) = (index.header?, world.confirmed);
                HasHeader
            }
            HasHeader if index.backfilled == it.header.frames && !chooses => {
                HasChosen { slot: 0, mark: 0 }
            }
            HasHeader => {
                if chooses {
                    self.set_mark(world, mount, it.header.frames)?;
                }
                let marks = world.copies[mount].marks;
                let usable = (1..SLOTS).filter(|slot| marks[*slot] <= it.header.frames);
                let best = usable.max_by_key(|slot| marks[*slot]);
                best.map_or(Idle, |slot| HasChosen { slot, mark: marks[slot] })
            }
            HasChosen { slot, mark } => (slot > 0
                || !world.any(|it| matches!(it.stage, Backfilling { .. })))
            .then_some(HasLocked { slot, mark })?,
            HasLocked { slot, mark } => {
                self.await_edition(world, mount)?;
                let Index { header, backfilled, marks } = world.copies[mount];
                if header == Some(it.header) && marks[slot] == mark {
                    world.is_wrong |= it.header.value < it.owed;
                    Reading { slot, backfilled }
                } else {
                    Idle
                }
            }
            Reading { slot, backfilled } if it.job == Job::Read => {
                let (Files { log, database }, frames) = (world.files(mount), it.header.frames);
                let is_in_log = slot > 0 && frames > backfilled;
                let value = if is_in_log { log.frames[usize::from(frames) - 1] } else { database };
                world.is_wrong |= value != it.header.value;
                if !world.is_editor(mount) {
                    world.durable = world.durable.max(value);
                    world.confirmed = world.confirmed.max(value);
                }
                it.end_round();
                it.stage
            }
            Reading { slot, .. } => {
                (!world.any(Connection::writes)).then_some(())?;
                self.edit(world, mount)?;
                if world.copies[mount].header == Some(it.header) {
                    Writing { slot }
                } else {
                    self.end_exclusive_lock(world);
                    Idle
                }
            }
            Writing { slot } => {
                let has_readers = (1..SLOTS).any(|slot| world.any(|it| it.reads_under(slot)));
                if slot == 0 && index.backfilled > 0 && !has_readers {
                    it.header = Header { salt: it.header.salt + 1, frames: 0, ..it.header };
                    world.copies[mount] =
                        Index { header: Some(it.header), backfilled: 0, marks: [0, 0, UNUSED] };
                    self.end_exclusive_lock(world);
                }
                if slot == 0 && !world.any(|it| it.reads_under(1)) {
                    world.copies[mount].marks[1] = it.header.frames;
                    self.end_exclusive_lock(world);
                }
                world.is_wrong |= it.header.value < world.confirmed;
                let (Header { salt, frames, value }, log) = (&mut it.header, &mut world.staged.log);
                *value += 1;
                log.frames[usize::from(*frames)] = *value;
                *frames += 1;
                (log.salt, log.length) = (*salt, *frames);
                chooses.then(|| world.stored.log = world.staged.log);
                HasWritten { is_synced: chooses }
            }
            HasWritten { is_synced } => {
                world.copies[mount].header = Some(it.header);
                HasSetHeader { is_synced }
            }
            HasSetHeader { is_synced } => {
                self.end_exclusive_lock(world);
                world.confirmed = it.header.value;
                is_synced.then(|| world.durable = it.header.value);
                it.end_round();
                it.stage
            }
            Checkpointing => match index.header {
                Some(header) => {
                    it.header = header;
                    Surveying { slot: 1, safe: header.frames }
                }
                None => Idle,
            },
            Surveying { slot, mut safe } if slot < SLOTS => {
                if safe > index.marks[slot] && world.any(|it| it.reads_under(slot)) {
                    safe = index.marks[slot];
                } else if safe > index.marks[slot] {
                    world.copies[mount].marks[slot] = if slot == 1 { safe } else { UNUSED };
                    self.end_exclusive_lock(world);
                }
                Surveying { slot: slot + 1, safe }
            }
            Surveying { safe, .. } => {
                let is_same_log = index.header.is_some_and(|now| now.salt == it.header.salt);
                if index.backfilled < safe && is_same_log && !world.any(|it| it.reads_under(0)) {
                    world.stored.log = world.staged.log;
                    world.staged.database = world.staged.log.frames[usize::from(safe) - 1];
                    Backfilling { safe }
                } else {
                    self.end_exclusive_lock(world);
                    it.end_round();
                    it.stage
                }
            }
            Backfilling { safe } => {
                // SQLite syncs the database only if it has all of the log, and may have been told not to.
                if chooses && index.header.is_some_and(|now| now.frames == safe) {
                    world.stored.database = world.staged.database;
                }
                world.copies[mount].backfilled = safe;
                self.end_exclusive_lock(world);
                it.end_round();
                it.stage
            }
        };
        world.connections[number] = it;
        Some(())
    }
}

impl Model for Sharing {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let index = Index { header: Some(Header::default()), backfilled: 0, marks: [0, 0, UNUSED] };
        let (stage, header) = (Stage::Idle, Header::default());
        let connect =
            |&(mount, job, rounds)| Connection { mount, job, rounds, stage, header, owed: 0 };
        vec![World {
            connections: self.connections.iter().map(connect).collect(),
            editor: Editor::Nobody,
            published: index,
            copies: [index; 2],
            stored: Files::default(),
            staged: Files::default(),
            lost: None,
            is_silent: false,
            confirmed: 0,
            durable: 0,
            is_wrong: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let connections = 0..world.connections.len();
        steps.extend(connections.flat_map(|it| [Step::Go(it, false), Step::Go(it, true)]));
        steps
            .extend((0..2).flat_map(|it| [Step::Refresh(it), Step::Lose(it), Step::LastClose(it)]));
        steps.extend([Step::Publish, Step::Resign]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        let needs_living_editor = match step {
            Step::Go(number, _) => world.is_editor(world.connections[number].mount),
            Step::Lose(mount) => !world.is_editor(mount),
            _ => matches!(step, Step::Publish | Step::Resign),
        };
        match (step, world.editor) {
            _ if world.is_silent && needs_living_editor => return None,
            (Step::Go(number, chooses), _) => self.go(&mut next, number, chooses)?,
            (Step::Refresh(mount), _) => next.refresh(mount),
            (Step::Publish, Editor::Mount { mount, .. }) => {
                self.has(Rule::LogBeforeIndex).then(|| next.stored.log = world.staged.log);
                if self.has(Rule::DatabaseBeforeIndex) {
                    next.stored.database = world.staged.database;
                }
                next.published = world.copies[mount];
                next.editor = Editor::Mount { mount, is_ahead: false };
            }
            (Step::Resign, Editor::Mount { is_ahead: false, .. })
                if !world.any(|it| it.writes() || it.checkpoints()) =>
            {
                (next.editor, next.staged) = (Editor::Nobody, Files::default());
            }
            (Step::Lose(mount), _) if world.lost.is_none() => {
                (next.lost, next.is_silent) = (Some(mount), false);
                if world.is_editor(mount) {
                    (next.editor, next.staged) = (Editor::Lost, Files::default());
                    next.confirmed = world.durable;
                }
                for it in &mut next.connections {
                    it.owed = it.owed.min(next.confirmed);
                    (it.mount == mount).then(|| it.stage = Stage::Done);
                }
            }
            (Step::LastClose(mount), _)
                if world.lost != Some(mount) && !world.any(|it| it.stage != Stage::Done) =>
            {
                if self.has(Rule::EditAtTheLastClose) {
                    self.edit(&mut next, mount)?;
                }
                let header = next.copies[mount].header.unwrap_or_else(|| next.recover(mount));
                next = World { is_wrong: header.value < world.confirmed, ..world.clone() };
            }
            _ => return None,
        }
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("every answer is right", |_, world: &World| !world.is_wrong)]
    }
}

const SCENES: [&[(usize, Job, u8)]; 3] = [
    &[(0, Job::Write, 2), (0, Job::Checkpoint, 1), (1, Job::Read, 1)],
    &[(0, Job::Write, 2), (1, Job::Checkpoint, 1), (0, Job::Read, 1)],
    &[(0, Job::Write, 1), (1, Job::Write, 2), (0, Job::Checkpoint, 1)],
];

fn counterexample(without: Option<Rule>) -> Option<Vec<Step>> {
    SCENES.into_iter().find_map(|connections| {
        let checker = Sharing { connections, without }.checker().spawn_bfs().join();
        println!("{without:?}: {} states", checker.unique_state_count());
        checker.discovery("every answer is right").map(|path| path.into_actions())
    })
}

#[test]
fn every_answer_is_right() {
    assert_eq!(counterexample(None), None);
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        OnlyTheEditorSetsMarks,
        AheadAtEachUnlock,
        AwaitTheEdition,
        AwaitAWritersMount,
        CatchUpAtEachLock,
        LogBeforeIndex,
        DatabaseBeforeIndex,
        ZeroAfterALoss,
        EditAtTheLastClose,
    ] {
        assert!(counterexample(Some(rule)).is_some(), "nothing goes wrong without {rule:?}");
    }
}
