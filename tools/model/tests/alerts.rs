//! A model of whom the steward alerts: one file, a writer, and a reader that opens it, closes it and gives up its lease.
//!
//! Once the writer's close has returned, the reader's kernel must not have older bytes of the file open.

use stateright::{Checker, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    TellBeforeReleasing,
    CountAsOpenBeforeReading,
    TellOfAllAtEachWelcome,
    AlertWhoeverHasNotTold,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Message {
    Open(bool),
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BeginOpen,
    Read,
    Close,
    Acquire,
    Release,
    TellOfClose,
    Deliver,
    JoinAgain,
    Commit,
    Announce,
    Heed,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    version: u8,
    announced: u8,
    /// The last version whose close has returned.
    closed: u8,
    has_lease: bool,
    is_open: bool,
    has_told: bool,
    /// The version that the reader's kernel has.
    pages: Option<u8>,
    link: Vec<Message>,
    /// What the steward believes.
    is_leased: bool,
    is_said_open: Option<bool>,
}

struct Alerts {
    without: Option<Rule>,
}

impl Model for Alerts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { is_said_open: Some(false), ..State::default() }]
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let may_read = it.is_open || self.without == Some(Rule::CountAsOpenBeforeReading);
        let steps = [
            (!it.is_open, Step::BeginOpen),
            (it.has_lease && may_read, Step::Read),
            (it.is_open, Step::Close),
            (!it.is_leased, Step::Acquire),
            (it.has_lease, Step::Release),
            (it.has_told && !it.is_open, Step::TellOfClose),
            (!it.link.is_empty(), Step::Deliver),
            (true, Step::JoinAgain),
            (!it.is_leased && it.version < 3, Step::Commit),
            (it.announced < it.version && it.closed == it.announced, Step::Announce),
            (it.closed < it.announced, Step::Heed),
        ];
        actions.extend(steps.into_iter().filter_map(|(may, step)| may.then_some(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut it, obeys) = (state.clone(), |rule| self.without != Some(rule));
        match step {
            Step::BeginOpen => it.is_open = true,
            Step::Read => it.pages = Some(it.version),
            Step::Close => (it.is_open, it.pages) = (false, None),
            Step::Acquire => (it.has_lease, it.is_leased) = (true, true),
            Step::Release => {
                it.has_lease = false;
                let place = it.link.len() + usize::from(!obeys(Rule::TellBeforeReleasing));
                it.link.push(Message::Release);
                if it.is_open && !std::mem::replace(&mut it.has_told, true) {
                    it.link.insert(place, Message::Open(true));
                }
            }
            Step::TellOfClose => {
                it.has_told = false;
                it.link.push(Message::Open(false));
            }
            Step::Deliver => match it.link.remove(0) {
                Message::Open(is_open) => it.is_said_open = Some(is_open),
                Message::Release => it.is_leased = false,
            },
            Step::JoinAgain => {
                it.has_told = it.is_open && (obeys(Rule::TellOfAllAtEachWelcome) || !it.has_lease);
                it.link = vec![Message::Open(it.has_told)];
                (it.is_leased, it.is_said_open) = (it.has_lease, None);
            }
            Step::Commit => it.version += 1,
            Step::Announce => {
                it.announced = it.version;
                if !it.is_said_open.unwrap_or(obeys(Rule::AlertWhoeverHasNotTold)) {
                    it.closed = it.announced;
                }
            }
            Step::Heed => (it.pages, it.closed) = (None, it.announced),
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("fresh", |_, it: &State| it.pages.is_none_or(|old| old >= it.closed))]
    }
}

fn holds(without: Option<Rule>) -> bool {
    Alerts { without }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn no_kernel_keeps_old_bytes_unless_a_rule_is_taken_away() {
    use Rule::*;
    assert!(holds(None));
    for rule in [
        TellBeforeReleasing,
        CountAsOpenBeforeReading,
        TellOfAllAtEachWelcome,
        AlertWhoeverHasNotTold,
    ] {
        assert!(!holds(Some(rule)), "{rule:?}");
    }
}
