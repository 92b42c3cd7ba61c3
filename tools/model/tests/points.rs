//! A model of how a steward dates an index, and of how a reader finds a moment in the lanes.
//!
//! Each of three writers makes up to two commits, and confirms each once its own lane has it. No copy may have a commit
//! without one that had been confirmed before that was made.

use stateright::{Checker, Model, Property};

const WRITERS: usize = 3;
const COMMITS_MAX: u8 = 2;

/// A number of commits for each writer.
type Cut = [u8; WRITERS];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The steward clears every lane after it has taken the tail.
    AskEveryWriter,
    /// It looks in the store for a writer that does not answer.
    LookForTheSilent,
    /// A reader lists every lane again.
    ListAgain,
    /// A lane that has moved is let pass only if no other had, when it was read.
    LetOnlyOneMove,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Make(usize),
    Land(usize),
    Confirm(usize),
    Report(usize),
    TakeTail,
    Answer(usize),
    Look(usize),
    Read(usize),
    List(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    made: Cut,
    landed: Cut,
    confirmed: Cut,
    /// What had been confirmed when each commit was made.
    follows: [[Cut; COMMITS_MAX as usize]; WRITERS],
    /// What the steward has heard of, or the reader has read.
    copy: Cut,
    is_taken: [bool; WRITERS],
    /// Whether each lane has been found to be further, once that has been checked.
    is_further: [Option<bool>; WRITERS],
}

#[derive(Clone, Copy)]
struct Points {
    is_reader: bool,
    without: Option<Rule>,
}

impl Points {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_accepted(&self, it: &State) -> bool {
        let rule = if self.is_reader { Rule::ListAgain } else { Rule::AskEveryWriter };
        let moving = (0..WRITERS).filter(|id| it.is_further[*id] == Some(true));
        let has_moved = |id: &usize| it.copy[*id] > 0 && self.obeys(Rule::LetOnlyOneMove);
        let moved = (0..WRITERS).filter(|id| has_moved(id) || it.is_further[*id] == Some(true));
        let is_still = moving.count() == 0 || self.is_reader && moved.count() == 1;
        !it.is_taken.contains(&false)
            && (!self.obeys(rule) || !it.is_further.contains(&None) && is_still)
    }
}

impl Model for Points {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let (is_reader, is_taken) = (self.is_reader, !it.is_taken.contains(&false));
        actions.extend((!is_reader && !is_taken).then_some(Step::TakeTail));
        for id in 0..WRITERS {
            let is_unchecked = is_taken && it.is_further[id].is_none();
            let steps = [
                (it.made[id] < COMMITS_MAX && it.made.iter().sum::<u8>() < 4, Step::Make(id)),
                (it.landed[id] < it.made[id], Step::Land(id)),
                (it.confirmed[id] < it.landed[id], Step::Confirm(id)),
                (!is_reader && !is_taken && it.copy[id] < it.confirmed[id], Step::Report(id)),
                (!is_reader && is_unchecked, Step::Answer(id)),
                (!is_reader && is_unchecked, Step::Look(id)),
                (is_reader && !it.is_taken[id], Step::Read(id)),
                (is_reader && is_unchecked, Step::List(id)),
            ];
            actions.extend(steps.into_iter().filter_map(|(may, step)| may.then_some(step)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = state.clone();
        match step {
            Step::Make(id) => {
                it.follows[id][usize::from(it.made[id])] = it.confirmed;
                it.made[id] += 1;
            }
            Step::Land(id) => it.landed[id] += 1,
            Step::Confirm(id) => it.confirmed[id] += 1,
            Step::Report(id) => it.copy[id] += 1,
            Step::TakeTail => it.is_taken = [true; WRITERS],
            Step::Answer(id) => it.is_further[id] = Some(it.confirmed[id] > it.copy[id]),
            Step::Look(id) if !self.obeys(Rule::LookForTheSilent) => {
                it.is_further[id] = Some(false)
            }
            Step::Look(id) | Step::List(id) => {
                it.is_further[id] = Some(it.landed[id] > it.copy[id])
            }
            Step::Read(id) => (it.copy[id], it.is_taken[id]) = (it.landed[id], true),
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("one moment", |model: &Self, it: &State| {
            let mut earlier =
                (0..WRITERS).flat_map(|id| &it.follows[id][..usize::from(it.copy[id])]);
            !model.is_accepted(it)
                || earlier.all(|cut| (0..WRITERS).all(|id| cut[id] <= it.copy[id]))
        })]
    }
}

fn holds(is_reader: bool, without: Option<Rule>) -> bool {
    Points { is_reader, without }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn a_copy_is_of_one_moment_unless_a_rule_is_taken_away() {
    use Rule::*;
    for (is_reader, rules) in
        [(false, [AskEveryWriter, LookForTheSilent]), (true, [ListAgain, LetOnlyOneMove])]
    {
        assert!(holds(is_reader, None));
        rules.into_iter().for_each(|rule| assert!(!holds(is_reader, Some(rule)), "{rule:?}"));
    }
}
