//! A model of the pins that protect forks (`crates/volume/src/{fork,retire}.rs`), checked exhaustively.
//!
//! There are three volumes. Each step of a process is one request to the store, and every order of
//! steps is tried. So a crash is a process that takes no more steps, and a zombie one that takes
//! its next much later. A volume's objects come in *generations*: upkeep writes the next, commits
//! it, and deletes the one before.

use std::collections::HashSet;

const VOLUMES: usize = 3;
const GENERATIONS: usize = 2;
/// Besides the two forkers, every choice of this many collectors, destroyers and reapers runs.
const OTHERS_AT_ONCE: u32 = 3;

/// Something that the protocol does, and that a test may take away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    MarkBeforePinning,
    RecheckAfterPinning,
    CommitBeforeListing,
    RetireBeforeListing,
    KeepOwnPinWhilePinned,
    ReapOnlyAfterFencing,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
enum Phase {
    #[default]
    Vacant,
    Forking,
    Live,
    Retired,
    Destroyed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
struct Volume {
    phase: Phase,
    has_pins: bool,
    generation: usize,
    stored: [bool; GENERATIONS],
    /// For each fork, the generation that it has pinned.
    pins: [Option<usize>; VOLUMES],
    /// The generation of its parent that it reads.
    base: Option<usize>,
}

/// The generations that a listing found pinned.
type Pinned = [bool; GENERATIONS];

/// What a process does next, and what it remembers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
enum Step {
    Claim,
    Mark,
    ReadParent,
    Pin(usize),
    Recheck(usize),
    Unpin,
    Publish(usize),

    Commit(Option<Pinned>),
    ListBeforeCollecting,
    Collect(Pinned),

    Retire(Option<Pinned>),
    ReadRetired,
    ListBeforeReclaiming,
    Reclaim(Pinned),
    Release,
    Finish,

    Reap,
    Done,
}

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct State {
    volumes: [Volume; VOLUMES],
    /// Each with the volume that it is working on.
    processes: Vec<(usize, Step)>,
}

struct Model {
    parents: [Option<usize>; VOLUMES],
    without: Option<Rule>,
}

impl Volume {
    fn pinned(&self) -> Pinned {
        std::array::from_fn(|generation| self.pins.contains(&Some(generation)))
    }
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Takes one step on volume `at`, and gives the next. Nothing if it must wait.
    fn step(&self, volumes: &mut [Volume], at: usize, step: Step) -> Option<(usize, Step)> {
        use Step::*;
        let (own, up) = (volumes[at], self.parents[at].unwrap_or(at));
        let parent = volumes[up];
        let next = match step {
            Claim if parent.phase != Phase::Live => return None,
            Claim => {
                volumes[at].phase = Phase::Forking;
                Mark
            }
            Mark | ReadParent | Recheck(_) if parent.phase != Phase::Live => Retire(None),
            Mark => {
                volumes[up].has_pins |= self.keeps(Rule::MarkBeforePinning);
                ReadParent
            }
            ReadParent => Pin(parent.generation),
            Pin(generation) => {
                volumes[up].pins[at] = Some(generation);
                if self.keeps(Rule::RecheckAfterPinning) {
                    Recheck(generation)
                } else {
                    Publish(generation)
                }
            }
            Recheck(generation) if generation == parent.generation => Publish(generation),
            Recheck(_) => Unpin,
            Unpin => {
                volumes[up].pins[at] = None;
                ReadParent
            }
            Publish(generation) if own.phase == Phase::Forking => {
                let (phase, base) = (Phase::Live, Some(generation));
                volumes[at] = Volume { phase, base, stored: [true, false], ..own };
                Done
            }
            Publish(_) => Done,

            Commit(_) if own.phase != Phase::Live => return None,
            Commit(None) if !self.keeps(Rule::CommitBeforeListing) => Commit(Some(own.pinned())),
            Commit(early) => {
                (volumes[at].generation, volumes[at].stored[1]) = (1, true);
                let early = early.or((!own.has_pins).then(Pinned::default));
                early.map_or(ListBeforeCollecting, Collect)
            }
            ListBeforeCollecting => Collect(own.pinned()),
            Collect(pinned) => {
                volumes[at].stored[0] &= pinned[0];
                Done
            }

            Retire(_) if own.phase == Phase::Vacant => return None,
            Retire(_) if own.phase == Phase::Destroyed => Done,
            Retire(None) if !self.keeps(Rule::RetireBeforeListing) => Retire(Some(own.pinned())),
            Retire(early) => {
                volumes[at].phase = Phase::Retired;
                let early = early.or((!own.has_pins).then(Pinned::default));
                early.map_or(ListBeforeReclaiming, Reclaim)
            }
            ReadRetired if own.phase == Phase::Retired => ListBeforeReclaiming,
            ReadRetired => Done,
            ListBeforeReclaiming => Reclaim(own.pinned()),
            Reclaim(pinned) => {
                volumes[at].stored = std::array::from_fn(|it| own.stored[it] && pinned[it]);
                let stays = pinned.contains(&true) && self.keeps(Rule::KeepOwnPinWhilePinned);
                if stays { Done } else { Release }
            }
            Release => {
                volumes[up].pins[at] = None;
                Finish
            }
            Finish => {
                volumes[at].phase = Phase::Destroyed;
                return Some((up, ReadRetired));
            }

            Reap => match own.phase {
                Phase::Destroyed => Release,
                Phase::Forking if self.keeps(Rule::ReapOnlyAfterFencing) => Retire(None),
                Phase::Forking => {
                    volumes[up].pins[at] = None;
                    Done
                }
                Phase::Retired => ListBeforeReclaiming,
                Phase::Vacant | Phase::Live => Done,
            },
            Done => return None,
        };
        Some((at, next))
    }

    /// Whether every live volume has its own objects, and those that it inherited.
    fn is_safe(&self, volumes: &[Volume]) -> bool {
        (0..VOLUMES).filter(|&at| volumes[at].phase == Phase::Live).all(|at| {
            let mut needs =
                std::iter::successors(Some((at, volumes[at].generation)), |&(at, _)| {
                    self.parents[at].zip(volumes[at].base)
                });
            needs.all(|(at, generation)| volumes[at].stored[generation])
        })
    }

    /// Whether all space returns if, from here, every process dies and each volume is then reaped
    /// and destroyed, forks first.
    fn can_be_emptied(&self, mut volumes: [Volume; VOLUMES]) -> bool {
        for at in (0..VOLUMES).rev() {
            for first in [Step::Retire(None), Step::Reap] {
                let mut next = Some((at, first));
                while let Some((at, step)) = next {
                    next = self.step(&mut volumes, at, step);
                }
            }
        }
        volumes.iter().all(|it| it.stored == [false; GENERATIONS] && it.pins == [None; VOLUMES])
    }

    /// Gives the number of states, or one in which a promise is broken.
    fn check(&self) -> Result<usize, Box<State>> {
        let others = [
            (0, Step::Commit(None)),
            (1, Step::Commit(None)),
            (0, Step::Retire(None)),
            (1, Step::Retire(None)),
            (2, Step::Retire(None)),
            (1, Step::Reap),
        ];
        let casts = (0..1_u32 << others.len()).filter(|cast| cast.count_ones() == OTHERS_AT_ONCE);
        let check = |cast: u32| {
            let chosen = others.iter().enumerate().filter(|(bit, _)| cast >> bit & 1 == 1);
            let forkers = [(1, Step::Claim), (2, Step::Claim)];
            self.explore(chosen.map(|(_, process)| *process).chain(forkers).collect())
        };
        casts.map(check).sum()
    }

    fn explore(&self, processes: Vec<(usize, Step)>) -> Result<usize, Box<State>> {
        let mut volumes = [Volume::default(); VOLUMES];
        (volumes[0].phase, volumes[0].stored[0]) = (Phase::Live, true);
        let mut pending = vec![State { volumes, processes }];
        let mut seen = HashSet::new();
        while let Some(state) = pending.pop() {
            let must_empty = self.without.is_none();
            if !self.is_safe(&state.volumes) || must_empty && !self.can_be_emptied(state.volumes) {
                return Err(Box::new(state));
            }
            for (process, &(at, step)) in state.processes.iter().enumerate() {
                let mut next = state.clone();
                let Some((at, step)) = self.step(&mut next.volumes, at, step) else { continue };
                next.processes[process] = (if step == Step::Done { 0 } else { at }, step);
                if seen.insert(next.clone()) {
                    pending.push(next);
                }
            }
        }
        Ok(seen.len())
    }
}

const SIBLINGS: [Option<usize>; VOLUMES] = [None, Some(0), Some(0)];
const CHAIN: [Option<usize>; VOLUMES] = [None, Some(0), Some(1)];

#[test]
fn no_fork_loses_an_object_and_all_space_can_return() {
    for parents in [SIBLINGS, CHAIN] {
        println!("{} states", Model { parents, without: None }.check().unwrap());
    }
}

#[test]
fn a_fork_loses_an_object_if_any_rule_is_taken_away() {
    use Rule::*;
    for rule in [
        MarkBeforePinning,
        RecheckAfterPinning,
        CommitBeforeListing,
        RetireBeforeListing,
        KeepOwnPinWhilePinned,
        ReapOnlyAfterFencing,
    ] {
        assert!(Model { parents: CHAIN, without: Some(rule) }.check().is_err(), "{rule:?}");
    }
}
