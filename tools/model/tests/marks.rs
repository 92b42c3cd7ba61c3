//! A model of the marks of unsaved writes: one file, its writer, and another mount that commits to it, syncs it, and renames it over a saved one.
//!
//! The rename must not pass over a write that had returned when it began, and must not be refused for a loss that there has not been.

use stateright::{Checker, Model, Property};

const WRITES_MAX: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    MarkBeforeStaging,
    ClearOnlyWithTheCommit,
    KeepTheMarkOfALossAtAClose,
    AdmitALossWhenAsked,
    AwaitASuspendedWriter,
    FailWhenTheQuestionEnds,
    RefuseADroppedWritersMark,
    LeaveTheMarkOfAListedWriter,
    TakeNoFreshMarkForALoss,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Mark,
    Stage,
    Commit,
    Close,
    /// The writer's daemon is replaced, or its commit is refused. It keeps its id.
    LoseWrites,
    Suspend,
    Resume,
    Drop,
    CommitElsewhere,
    SyncElsewhere,
    BeginRename,
    Answer,
    EndQuestion,
    Rename,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Standing {
    #[default]
    Live,
    Suspended,
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Mark {
    Unsaved,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Rename {
    /// The writes that had returned when it began.
    owed: u8,
    is_answered: bool,
}

/// Each write is a bit.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    mark: Option<Mark>,
    standing: Standing,
    writes: u8,
    staged: u8,
    /// Those that nobody has made up for, or been told of.
    lost: u8,
    /// Whether its writer has been dropped with a mark, which may or may not have stood for writes.
    has_vanished: bool,
    rename: Option<Rename>,
    has_published_too_little: bool,
    has_refused_for_nothing: bool,
    has_refused: bool,
}

struct Marks {
    without: Option<Rule>,
}

impl State {
    fn shows_loss(&self) -> bool {
        self.mark == Some(Mark::Lost) || self.mark.is_some() && self.standing == Standing::Dropped
    }

    fn end_loss(&mut self) {
        (self.mark, self.lost, self.has_vanished) = (None, 0, false);
    }
}

impl Marks {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn must_ask(&self, it: &State) -> bool {
        let is_awaited = match it.standing {
            Standing::Live => true,
            Standing::Suspended => self.obeys(Rule::AwaitASuspendedWriter),
            Standing::Dropped => false,
        };
        is_awaited
            && it.mark == Some(Mark::Unsaved)
            && it.rename.is_some_and(|rename| !rename.is_answered)
    }

    fn rename(&self, it: &mut State, Rename { owed, .. }: Rename) {
        let is_refused = match (it.mark, it.standing) {
            (None, _) => false,
            (Some(Mark::Lost), _) => true,
            (_, Standing::Dropped) => self.obeys(Rule::RefuseADroppedWritersMark),
            _ => !self.obeys(Rule::TakeNoFreshMarkForALoss),
        };
        it.has_refused |= is_refused;
        it.has_refused_for_nothing |= is_refused && it.lost == 0 && !it.has_vanished;
        it.has_published_too_little |= !is_refused && owed & (it.staged | it.lost) != 0;
    }
}

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let is_live = it.standing == Standing::Live;
        // A mount that stalls goes on staging until it hears of that.
        let may_stage = it.standing != Standing::Dropped
            && it.writes < WRITES_MAX
            && (it.mark == Some(Mark::Unsaved) || !self.obeys(Rule::MarkBeforeStaging));
        let steps = [
            (is_live && it.mark.is_none(), Step::Mark),
            (may_stage, Step::Stage),
            (is_live && it.staged != 0, Step::Commit),
            (is_live, Step::Close),
            (it.staged != 0, Step::LoseWrites),
            (is_live, Step::Suspend),
            (it.standing == Standing::Suspended, Step::Resume),
            (it.standing == Standing::Suspended, Step::Drop),
            (true, Step::CommitElsewhere),
            (it.shows_loss(), Step::SyncElsewhere),
            (it.rename.is_none(), Step::BeginRename),
            (is_live && self.must_ask(it), Step::Answer),
            (self.must_ask(it), Step::EndQuestion),
            (it.rename.is_some() && !self.must_ask(it), Step::Rename),
        ];
        actions.extend(steps.into_iter().filter_map(|(may, step)| may.then_some(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = state.clone();
        match step {
            Step::Mark => it.mark = Some(Mark::Unsaved),
            Step::Stage => (it.staged, it.writes) = (it.staged | 1 << it.writes, it.writes + 1),
            Step::Commit => {
                it.staged = 0;
                it.end_loss();
            }
            Step::Close => {
                let is_kept = it.staged != 0 && self.obeys(Rule::ClearOnlyWithTheCommit)
                    || it.lost != 0 && self.obeys(Rule::KeepTheMarkOfALossAtAClose);
                it.mark = it.mark.filter(|_| is_kept);
            }
            Step::LoseWrites => it.lost |= std::mem::take(&mut it.staged),
            Step::Suspend => it.standing = Standing::Suspended,
            Step::Resume => it.standing = Standing::Live,
            Step::Drop => {
                (it.standing, it.has_vanished) = (Standing::Dropped, it.mark.is_some());
                it.lost |= std::mem::take(&mut it.staged);
            }
            Step::CommitElsewhere | Step::SyncElsewhere if it.shows_loss() => it.end_loss(),
            Step::CommitElsewhere | Step::SyncElsewhere => {
                it.mark = it.mark.filter(|_| self.obeys(Rule::LeaveTheMarkOfAListedWriter));
            }
            Step::BeginRename => {
                it.rename = Some(Rename { owed: it.staged | it.lost, is_answered: false });
            }
            Step::Answer => {
                if it.staged != 0 {
                    it.staged = 0;
                    it.end_loss();
                } else if it.lost != 0 && self.obeys(Rule::AdmitALossWhenAsked) {
                    it.mark = Some(Mark::Lost);
                }
                it.rename.as_mut()?.is_answered = true;
            }
            Step::EndQuestion if self.obeys(Rule::FailWhenTheQuestionEnds) => it.rename = None,
            Step::EndQuestion => it.rename.as_mut()?.is_answered = true,
            Step::Rename => {
                let rename = it.rename.take()?;
                self.rename(&mut it, rename);
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("whole", |_, it: &State| !it.has_published_too_little),
            Property::always("no false loss", |_, it: &State| !it.has_refused_for_nothing),
            Property::sometimes("refused", |_, it: &State| it.has_refused),
        ]
    }
}

fn discoveries(without: Option<Rule>) -> Vec<&'static str> {
    Marks { without }.checker().spawn_bfs().join().discoveries().into_keys().collect()
}

#[test]
fn a_rename_is_refused_just_when_writes_are_lost_unless_a_rule_is_taken_away() {
    use Rule::*;
    assert_eq!(discoveries(None), ["refused"]);
    for rule in [
        MarkBeforeStaging,
        ClearOnlyWithTheCommit,
        KeepTheMarkOfALossAtAClose,
        AdmitALossWhenAsked,
        AwaitASuspendedWriter,
        FailWhenTheQuestionEnds,
        RefuseADroppedWritersMark,
        LeaveTheMarkOfAListedWriter,
    ] {
        assert!(discoveries(Some(rule)).contains(&"whole"), "{rule:?}");
    }
    assert!(discoveries(Some(TakeNoFreshMarkForALoss)).contains(&"no false loss"));
}
