//! A model of one selective mount: one file, which it and the other mounts change in turn.
//!
//! Each change writes a key of its own, as an append does, and the file's attributes. The mount must have the newest file
//! whenever it holds the lease, and at any other time a file that once existed.

use stateright::{Checker, Model, Property};

const CHANGES: u8 = 4;
const LINK_MESSAGES_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ExcerptBeforeAGrant,
    ExcerptBeforeABatchToCarry,
    CountWhatItHasAsTold,
    KeepTheLastCheckpointsBatches,
    SwitchIndexAtTheNextCheckpoint,
    SwitchIndexBeforeCatchingUp,
    WelcomeWithWhatItHolds,
    WelcomeWithWhatItCarries,
    ForgetWhatItWasToldAtAWelcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Message {
    Excerpt {
        change: u8,
        is_checkpointed: bool,
    },
    /// A batch to carry, or one that has been published.
    Batch(u8),
    Grant,
    Checkpointed(u8),
    SwitchIndex,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write,
    Release,
    WriteElsewhere,
    Publish,
    Carry,
    Grant,
    Checkpoint,
    Select,
    CatchUp,
    Deliver,
    Switch,
    /// The link is lost, and a steward welcomes the mount as a selective one.
    Rejoin,
}

/// Changes are numbered from 1, and most fields give the last of some kind.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    made: u8,
    published: u8,
    checkpointed: u8,
    forgotten: u8,
    told: u8,
    /// The last that the mount has made, or has been sent to carry.
    sent: u8,
    is_selective: bool,
    is_leased: bool,
    link: Vec<Message>,

    has_lease: bool,
    index: u8,
    next_index: Option<u8>,
    applied: u8,
    /// The mount's overlay: a bit for each change's own key, and whose attributes it has.
    keys: u8,
    attributes: Option<u8>,
}

impl State {
    fn excerpt(&mut self, after: u8) {
        if self.is_selective {
            for change in self.told.max(after) + 1..=self.published {
                let is_checkpointed = change <= self.checkpointed;
                self.link.push(Message::Excerpt { change, is_checkpointed });
            }
            self.told = self.published;
        }
    }

    fn carry(&mut self) {
        self.link.extend((self.sent.max(self.published) + 1..=self.made).map(Message::Batch));
        self.sent = self.made;
    }

    fn write(&mut self, change: u8) {
        (self.keys, self.attributes) = (self.keys | 1 << (change - 1), Some(change));
    }

    fn switch(&mut self) {
        if let Some(index) = self.next_index.take() {
            (self.index, self.keys) = (index, self.keys & !keys_through(index));
            self.attributes.take_if(|change| *change <= index);
        }
    }

    fn shown(&self) -> u8 {
        self.attributes.unwrap_or(self.index)
    }
}

fn keys_through(change: u8) -> u8 {
    (1 << change) - 1
}

struct Selection {
    without: Option<Rule>,
}

impl Model for Selection {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let has_room = it.link.len() < LINK_MESSAGES_MAX;
        let steps = [
            (it.has_lease && it.made < CHANGES, Step::Write),
            (it.has_lease, Step::Release),
            (!it.is_leased && it.made < CHANGES, Step::WriteElsewhere),
            (has_room && it.published < it.made, Step::Publish),
            (has_room && it.sent.max(it.published) < it.made, Step::Carry),
            (has_room && !it.is_leased, Step::Grant),
            (has_room, Step::Checkpoint),
            (!it.is_selective, Step::Select),
            (has_room && it.is_selective, Step::CatchUp),
            (!it.link.is_empty(), Step::Deliver),
            (it.next_index.is_some(), Step::Switch),
            (true, Step::Rejoin),
        ];
        actions.extend(steps.into_iter().filter_map(|(may, step)| may.then_some(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut it, obeys) = (state.clone(), |rule| self.without != Some(rule));
        match step {
            Step::Write => {
                (it.made, it.sent, it.applied) = (it.made + 1, it.made + 1, it.made + 1);
                it.write(it.made);
            }
            Step::Release => (it.has_lease, it.is_leased) = (false, false),
            Step::WriteElsewhere => it.made += 1,
            Step::Publish => {
                it.published += 1;
                if !it.is_selective || it.published <= it.sent {
                    it.link.push(Message::Batch(it.published));
                    if obeys(Rule::CountWhatItHasAsTold) {
                        it.told = it.published;
                    }
                }
            }
            Step::Carry => {
                if obeys(Rule::ExcerptBeforeABatchToCarry) {
                    it.excerpt(it.forgotten);
                }
                it.carry();
            }
            Step::Grant => {
                if obeys(Rule::ExcerptBeforeAGrant) {
                    it.excerpt(it.forgotten);
                }
                it.carry();
                it.link.push(Message::Grant);
                it.is_leased = true;
            }
            Step::Checkpoint => {
                it.forgotten = std::mem::replace(&mut it.checkpointed, it.published);
                if !obeys(Rule::KeepTheLastCheckpointsBatches) {
                    it.forgotten = it.checkpointed;
                }
                it.link.push(Message::Checkpointed(it.checkpointed));
            }
            Step::Select => (it.is_selective, it.told) = (true, it.published),
            Step::CatchUp => {
                it.link.push(Message::SwitchIndex);
                it.excerpt(it.checkpointed);
                it.is_selective = false;
            }
            Step::Deliver => match it.link.remove(0) {
                Message::Excerpt { is_checkpointed: true, .. } if it.next_index.is_none() => {}
                Message::Excerpt { change, .. } => it.write(change),
                Message::Batch(change) if change <= it.applied => {}
                Message::Batch(change) => {
                    it.applied = change;
                    it.write(change);
                }
                Message::Grant => it.has_lease = true,
                Message::Checkpointed(index) => {
                    if obeys(Rule::SwitchIndexAtTheNextCheckpoint) {
                        it.switch();
                    }
                    it.next_index = Some(index);
                }
                Message::SwitchIndex if obeys(Rule::SwitchIndexBeforeCatchingUp) => it.switch(),
                Message::SwitchIndex => {}
            },
            Step::Switch => it.switch(),
            Step::Rejoin => {
                (it.link, it.is_leased, it.is_selective) = (Vec::new(), it.has_lease, true);
                (it.index, it.next_index, it.keys, it.attributes) =
                    (it.checkpointed, None, 0, None);
                if obeys(Rule::ForgetWhatItWasToldAtAWelcome) {
                    it.told = it.checkpointed;
                }
                let undurable = it.published + 1..=it.applied;
                if (it.has_lease && obeys(Rule::WelcomeWithWhatItHolds))
                    || (!undurable.is_empty() && obeys(Rule::WelcomeWithWhatItCarries))
                {
                    (it.told.max(it.checkpointed) + 1..=it.published)
                        .for_each(|change| it.write(change));
                    it.told = it.published;
                }
                it.applied = undurable.clone().next_back().unwrap_or(it.checkpointed);
                it.sent = it.applied;
                undurable.for_each(|change| it.write(change));
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("fresh", |_, it: &State| !it.has_lease || it.shown() == it.made),
            Property::always("whole", |_, it: &State| {
                it.keys | keys_through(it.index) == keys_through(it.shown())
            }),
        ]
    }
}

fn holds(without: Option<Rule>) -> bool {
    Selection { without }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn a_selective_mount_shows_no_stale_or_mixed_file_unless_a_rule_is_taken_away() {
    use Rule::*;
    assert!(holds(None));
    for rule in [
        ExcerptBeforeAGrant,
        ExcerptBeforeABatchToCarry,
        CountWhatItHasAsTold,
        KeepTheLastCheckpointsBatches,
        SwitchIndexAtTheNextCheckpoint,
        SwitchIndexBeforeCatchingUp,
        WelcomeWithWhatItHolds,
        WelcomeWithWhatItCarries,
        ForgetWhatItWasToldAtAWelcome,
    ] {
        assert!(!holds(Some(rule)), "{rule:?}");
    }
}
