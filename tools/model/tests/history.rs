//! A model of a volume's history (`crates/upkeep/src/history.rs`, `crates/volume/src/{hold,rollback}.rs`), checked exhaustively.
//!
//! Each step of a process is one request to the store, and every order of steps is tried. So a crash is a process that
//! takes no more steps, and a zombie one that takes its next much later. Each state of the tree needs one object, and
//! sets of objects are bits. The volume starts with object 0, of which there is a snapshot.

use std::collections::HashSet;

const OBJECTS: u8 = 3;
/// How often the stewards swap the head, between them.
const SWAPS: u8 = 5;

/// Something that the protocol does, and that a test may take away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    RetainWhatIsReplaced,
    RetainLeaks,
    RecheckAfterPinning,
    ForgetWhatIsUsedAgain,
    ClearGarbage,
    Fence,
    FindPinAfterFencing,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
struct Head {
    revision: u8,
    next_writer: u8,
    live: u8,
    points: u8,
    retained: u8,
    garbage: u8,
}

/// What a process does next, and what it remembers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
enum Step {
    ReadGarbage,
    ListPins {
        garbage: u8,
        next_writer: u8,
    },
    Delete(u8),

    /// For a mount, an export or a fork, or for a rollback.
    ChoosePoint,
    Pin(u8),
    Recheck(u8),
    Read(u8),

    ReadHead {
        target: u8,
        pin: usize,
    },
    WriteFence {
        target: u8,
        pin: usize,
        old: Head,
    },
    FindPin {
        target: u8,
        pin: usize,
        old: Head,
    },
    Swap {
        target: u8,
        old: Head,
    },

    Done,
}

const SNAPSHOT: usize = 0;
const READER: usize = 1;
const ROLLER: usize = 2;

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct State {
    head: Head,
    stored: u8,
    objects_made: u8,
    swaps: u8,
    pins: [u8; 3],
    fence: u8,
    /// A deleter, the reader and the roller.
    processes: [Step; 3],
}

struct Model {
    without: Option<Rule>,
}

fn each_of(objects: u8) -> impl Iterator<Item = u8> {
    (0..OBJECTS).map(|bit| 1 << bit).filter(move |object| objects & object != 0)
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Every head that a steward could commit next. A deposed one's swap fails, and so is no step.
    fn upkeep(&self, state: &State) -> Vec<State> {
        let head = Head { revision: state.head.revision + 1, ..state.head };
        let retire = |objects: u8, rule| match self.keeps(rule) {
            true => Head { retained: head.retained | objects, ..head },
            false => Head { garbage: head.garbage | objects, ..head },
        };
        let thin = |dropped: u8| {
            let points = head.points & !dropped;
            Head {
                points,
                retained: head.retained & points,
                garbage: head.garbage | head.retained & !points,
                ..head
            }
        };
        let leaks = state.stored & !(head.live | head.retained | head.garbage);
        let heads = each_of(head.points).chain([0]).map(thin);
        let heads = heads.chain([retire(leaks, Rule::RetainLeaks), Head { garbage: 0, ..head }]);
        let commit = |head| State { head, swaps: state.swaps + 1, ..state.clone() };
        let mut next: Vec<_> = heads.map(commit).collect();
        if state.objects_made < OBJECTS {
            let (live, points) = (1 << state.objects_made, head.points | head.live);
            let checkpointed =
                commit(Head { live, points, ..retire(head.live, Rule::RetainWhatIsReplaced) });
            next.push(State {
                stored: state.stored | live,
                objects_made: state.objects_made + 1,
                ..checkpointed
            });
        }
        next
    }

    /// Takes one step of `process`, and gives those that it may take next.
    fn step(&self, state: &mut State, process: usize) -> Vec<Step> {
        use Step::*;
        let head = state.head;
        let next = match state.processes[process] {
            ReadGarbage => ListPins { garbage: head.garbage, next_writer: head.next_writer },
            ListPins { next_writer, .. } if state.fence > next_writer => ReadGarbage,
            ListPins { garbage, .. } => {
                Delete(state.pins.iter().fold(garbage, |rest, pin| rest & !pin))
            }
            Delete(objects) => {
                state.stored &= !objects;
                ReadGarbage
            }

            ChoosePoint => {
                let to_snapshot =
                    (process == ROLLER).then_some(ReadHead { target: 1, pin: SNAPSHOT });
                return each_of(head.points | head.live).map(Pin).chain(to_snapshot).collect();
            }
            Pin(point) => {
                state.pins[process] = point;
                Recheck(point)
            }
            Recheck(point)
                if (head.points | head.live) & point == 0
                    && self.keeps(Rule::RecheckAfterPinning) =>
            {
                Done
            }
            Recheck(target) if process == ROLLER => ReadHead { target, pin: ROLLER },
            Recheck(point) => Read(point),

            ReadHead { target, pin } => WriteFence { target, pin, old: head },
            WriteFence { target, pin, old } => {
                state.fence = old.next_writer + u8::from(self.keeps(Rule::Fence));
                FindPin { target, pin, old }
            }
            FindPin { pin, .. }
                if state.pins[pin] == 0 && self.keeps(Rule::FindPinAfterFencing) =>
            {
                Done
            }
            FindPin { target, old, .. } => Swap { target, old },
            Swap { target, old } if old == head => {
                let forgotten = if self.keeps(Rule::ForgetWhatIsUsedAgain) { target } else { 0 };
                state.head = Head {
                    revision: old.revision + 1,
                    next_writer: old.next_writer + 1,
                    live: target,
                    points: old.points | old.live,
                    retained: old.retained & !forgotten,
                    garbage: if self.keeps(Rule::ClearGarbage) { 0 } else { old.garbage },
                };
                Done
            }
            Swap { .. } | Read(_) | Done => return Vec::new(),
        };
        vec![next]
    }

    fn successors(&self, state: &State) -> Vec<State> {
        let mut all = if state.swaps < SWAPS { self.upkeep(state) } else { Vec::new() };
        for process in 0..state.processes.len() {
            let mut next = state.clone();
            for step in self.step(&mut next, process) {
                next.processes[process] = step;
                all.push(next.clone());
            }
        }
        // At any time the snapshot may be deleted, and a roller that has stalled may lose its pin.
        for pin in [SNAPSHOT, ROLLER] {
            let mut next = state.clone();
            next.pins[pin] = 0;
            all.push(next);
        }
        all
    }

    /// Gives the number of states, or one in which the volume, a point or the reader lacks an object.
    fn check(&self) -> Result<usize, State> {
        let head = Head { live: 1, ..Head::default() };
        let processes = [Step::ReadGarbage, Step::ChoosePoint, Step::ChoosePoint];
        let start = State {
            head,
            stored: 1,
            objects_made: 1,
            swaps: 0,
            pins: [1, 0, 0],
            fence: 0,
            processes,
        };
        let (mut pending, mut seen) = (vec![start], HashSet::new());
        while let Some(state) = pending.pop() {
            let read = if let Step::Read(point) = state.processes[READER] { point } else { 0 };
            if (state.head.live | state.head.points | read) & !state.stored != 0 {
                return Err(state);
            }
            pending.extend(
                self.successors(&state).into_iter().filter(|next| seen.insert(next.clone())),
            );
        }
        Ok(seen.len())
    }
}

#[test]
fn no_point_loses_an_object() {
    println!("{} states", Model { without: None }.check().unwrap());
}

#[test]
fn an_object_is_lost_if_any_rule_is_taken_away() {
    use Rule::*;
    for rule in [
        RetainWhatIsReplaced,
        RetainLeaks,
        RecheckAfterPinning,
        ForgetWhatIsUsedAgain,
        ClearGarbage,
        Fence,
        FindPinAfterFencing,
    ] {
        assert!(Model { without: Some(rule) }.check().is_err(), "{rule:?}");
    }
}
