//! A model of read leases of two lengths, under stewards that replace each other at any time.
//!
//! Once a successor has ended its wait, no read lease that an earlier steward gave, or could still give, may be left.
//! Every time here is the number of ticks that are left of something.

use stateright::{Checker, Model, Property};

const USUAL: u8 = 1;
const LONG: u8 = 4;
const TAKEOVERS_MAX: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    GiveOnlyWhatTheHeadAllows,
    CountFromSending,
    AnnounceWhatIsLeft,
    KeepTheAnnouncementInTakingOver,
    InheritWhatIsLeft,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    ToggleQuiet,
    Send,
    Land,
    Learn,
    Give,
    TakeOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Swap {
    announces: u8,
    is_quiet: bool,
    age: u8,
    has_landed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    takeovers: u8,
    /// How long a read lease the stored head tells of, and how long a successor that saw it at once must still wait.
    announced: u8,
    standing: u8,
    is_quiet: bool,
    swap: Option<Swap>,
    /// What the steward may give in either case, and what it knows to be left of long read leases.
    usual: u8,
    quiet: u8,
    end: u8,
    wait: u8,
    /// The longest read lease that this steward has given, and the longest of earlier ones'.
    given: u8,
    stray: u8,
}

struct Leases {
    without: Option<Rule>,
}

impl Leases {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn learn(&self, it: &mut State, swap: Swap) {
        let age = if self.obeys(Rule::CountFromSending) { swap.age } else { 0 };
        let allows_quiet = swap.is_quiet || !self.obeys(Rule::GiveOnlyWhatTheHeadAllows);
        it.usual = USUAL.saturating_sub(age);
        it.quiet = if allows_quiet { LONG.saturating_sub(age) } else { it.usual };
        it.end = it.end.max(it.quiet);
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { announced: USUAL, ..State::default() }]
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let steps = [
            (true, Step::Tick),
            (true, Step::ToggleQuiet),
            (it.swap.is_none(), Step::Send),
            (it.swap.is_some_and(|swap| !swap.has_landed), Step::Land),
            (it.swap.is_some_and(|swap| swap.has_landed), Step::Learn),
            (true, Step::Give),
            (it.takeovers < TAKEOVERS_MAX, Step::TakeOver),
        ];
        actions.extend(steps.into_iter().filter_map(|(may, step)| may.then_some(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = state.clone();
        match step {
            Step::Tick => {
                let State { standing, usual, quiet, end, wait, given, stray, swap, .. } = &mut it;
                for left in [standing, usual, quiet, end, wait, given, stray] {
                    *left = left.saturating_sub(1);
                }
                swap.iter_mut().for_each(|swap| swap.age = (swap.age + 1).min(LONG));
            }
            Step::ToggleQuiet => it.is_quiet ^= true,
            Step::Send => {
                let left = if self.obeys(Rule::AnnounceWhatIsLeft) { it.end } else { 0 };
                let announces = left.max(if it.is_quiet { LONG } else { USUAL });
                it.swap =
                    Some(Swap { announces, is_quiet: it.is_quiet, age: 0, has_landed: false });
            }
            Step::Land => {
                let swap = it.swap.as_mut()?;
                swap.has_landed = true;
                (it.announced, it.standing) = (swap.announces, swap.announces);
            }
            Step::Learn => {
                let swap = it.swap.take()?;
                self.learn(&mut it, swap);
            }
            Step::Give => it.given = it.given.max(if it.is_quiet { it.quiet } else { it.usual }),
            Step::TakeOver => {
                // The deposed steward goes on, and gives all that it can.
                let mut deposed = it.clone();
                if let Some(swap) = it.swap.filter(|swap| swap.has_landed) {
                    self.learn(&mut deposed, swap);
                }
                let keeps = self.obeys(Rule::KeepTheAnnouncementInTakingOver);
                let announced = if keeps { it.announced } else { USUAL };
                it = State {
                    takeovers: it.takeovers + 1,
                    announced,
                    standing: announced,
                    usual: USUAL,
                    quiet: USUAL,
                    end: if self.obeys(Rule::InheritWhatIsLeft) { it.announced } else { 0 },
                    wait: it.standing,
                    stray: it.stray.max(it.given).max(it.quiet).max(deposed.quiet),
                    ..State::default()
                };
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("waited out", |_, it: &State| it.stray <= it.wait)]
    }
}

fn holds(without: Option<Rule>) -> bool {
    Leases { without }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn no_read_lease_outlasts_a_successors_wait_unless_a_rule_is_taken_away() {
    use Rule::*;
    assert!(holds(None));
    for rule in [
        GiveOnlyWhatTheHeadAllows,
        CountFromSending,
        AnnounceWhatIsLeft,
        KeepTheAnnouncementInTakingOver,
        InheritWhatIsLeft,
    ] {
        assert!(!holds(Some(rule)), "{rule:?}");
    }
}
