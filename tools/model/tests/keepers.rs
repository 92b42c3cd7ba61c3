//! A model of who keeps a change's second copy, and who waits for a mount that has none (`coordination/src/keeper.rs`).
//!
//! Four mounts are spread over two machines in every way, and any may be read-only, asleep or yet to come. One makes a change.
//! One mount or machine then stalls, or a machine is cut off, for less than a lease. Nobody may go on without that change once it has returned.

use stateright::{Checker, Model, Property};

const MOUNTS: usize = 4;
const STEWARD: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    KeepOnAnotherMachine,
    ForwardTheNeighboursCopies,
    BequeathCopies,
    AnswerNothingOnceBequeathed,
    NewcomersWait,
    WakingMountsWait,
    CountNoReadOnlyMount,
    CountNoNeighbour,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Role {
    AtWork,
    ReadOnly,
    Asleep,
    ToCome,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Mount {
    role: Role,
    /// Whether it is on another machine than the steward.
    is_distant: bool,
    has_copy: bool,
    /// Once its upgrade has begun, whether the estate has the copy.
    estate: Option<bool>,
    is_struck: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Fault {
    Stall(usize),
    StallMachine(bool),
    Cut(bool),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The maker's call returns on the word of this mount, or of none.
    Return(Option<usize>),
    Store,
    Bequeath(usize),
    Inherit(usize),
    Strike(Fault),
    /// This mount has the struck ones suspended, and reads.
    GoOn(usize),
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    mounts: [Mount; MOUNTS],
    maker: usize,
    fault: Option<Fault>,
    has_returned: bool,
    is_stored: bool,
    is_overtaken: bool,
}

struct Keepers {
    without: Option<Rule>,
}

impl Keepers {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_answer(&self, it: &State, keeper: Option<usize>) -> bool {
        let at_work = || (0..MOUNTS).filter(|id| it.mounts[*id].role == Role::AtWork);
        let has_distant = at_work().any(|id| it.mounts[id].is_distant);
        let Some(id) = keeper else { return at_work().count() == 1 };
        let (keeper, maker) = (it.mounts[id], it.mounts[it.maker]);
        let is_in_reach = match it.fault {
            Some(Fault::Cut(_)) => keeper.is_distant == maker.is_distant,
            _ => !keeper.is_struck,
        };
        let is_its_place = match (maker.is_distant, id) {
            (true, _) => id == STEWARD,
            (false, STEWARD) => !has_distant || !self.obeys(Rule::ForwardTheNeighboursCopies),
            (false, _) => {
                keeper.is_distant || !has_distant || !self.obeys(Rule::KeepOnAnotherMachine)
            }
        };
        let has_stopped = keeper.estate.is_some() && self.obeys(Rule::AnswerNothingOnceBequeathed);
        keeper.role == Role::AtWork && id != it.maker && is_in_reach && is_its_place && !has_stopped
    }

    fn may_go_on(&self, it: &State, id: usize) -> bool {
        let counts = |mount: &Mount| match mount.role {
            Role::AtWork => mount.is_distant || !self.obeys(Rule::CountNoNeighbour),
            Role::ReadOnly => mount.is_distant && !self.obeys(Rule::CountNoReadOnlyMount),
            Role::Asleep | Role::ToCome => false,
        };
        let waits = match it.mounts[id].role {
            Role::AtWork => false,
            Role::ReadOnly => true,
            _ if it.mounts[1..].iter().any(counts) || !it.mounts[STEWARD].is_struck => false,
            Role::Asleep => self.obeys(Rule::WakingMountsWait),
            Role::ToCome => self.obeys(Rule::NewcomersWait),
        };
        // A lone machine that is cut off cannot be told from one that has vanished.
        let is_lone_cut = matches!(it.fault, Some(Fault::Cut(_)))
            && !it.mounts.iter().any(|mount| mount.role == Role::AtWork && mount.is_distant);
        it.mounts[it.maker].is_struck && !it.mounts[id].is_struck && !waits && !is_lone_cut
    }
}

impl Model for Keepers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mount = |code: usize| Mount {
            role: [Role::AtWork, Role::ReadOnly, Role::Asleep, Role::ToCome][code % 4],
            is_distant: code & 4 != 0,
            has_copy: false,
            estate: None,
            is_struck: false,
        };
        let state = |code: usize| State {
            mounts: [0, code >> 1, code >> 4, code >> 7].map(mount),
            maker: code % 2,
            fault: None,
            has_returned: false,
            is_stored: false,
            is_overtaken: false,
        };
        (0..1 << 10).map(state).filter(|it| it.mounts[it.maker].role == Role::AtWork).collect()
    }

    fn actions(&self, it: &State, actions: &mut Vec<Step>) {
        let is_running =
            |id: usize| !it.mounts[id].is_struck || matches!(it.fault, Some(Fault::Cut(_)));
        if !it.has_returned && is_running(it.maker) {
            let keepers = (0..MOUNTS).map(Some).chain([None]);
            actions.extend(keepers.filter(|keeper| self.may_answer(it, *keeper)).map(Step::Return));
        }
        actions.extend((!it.mounts[it.maker].is_struck).then_some(Step::Store));
        for id in 0..MOUNTS {
            let upgrade = it.mounts[id].estate.map_or(Step::Bequeath(id), |_| Step::Inherit(id));
            actions
                .extend((it.mounts[id].role == Role::AtWork && is_running(id)).then_some(upgrade));
            actions.extend(self.may_go_on(it, id).then_some(Step::GoOn(id)));
        }
        if it.fault.is_none() {
            let of_machines =
                [false, true].into_iter().flat_map(|it| [Fault::StallMachine(it), Fault::Cut(it)]);
            actions.extend((0..MOUNTS).map(Fault::Stall).chain(of_machines).map(Step::Strike));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = state.clone();
        match step {
            Step::Return(keeper) => {
                keeper.into_iter().for_each(|id| it.mounts[id].has_copy = true);
                it.has_returned = true;
            }
            Step::Store => (it.is_stored, it.has_returned) = (true, true),
            Step::Bequeath(id) => {
                it.mounts[id].estate =
                    Some(it.mounts[id].has_copy && self.obeys(Rule::BequeathCopies));
            }
            Step::Inherit(id) => it.mounts[id].has_copy = it.mounts[id].estate.take()?,
            Step::Strike(fault) => {
                for (id, mount) in it.mounts.iter_mut().enumerate() {
                    mount.is_struck = match fault {
                        Fault::Stall(victim) => id == victim,
                        Fault::StallMachine(machine) | Fault::Cut(machine) => {
                            mount.is_distant == machine
                        }
                    };
                }
                it.fault = Some(fault);
            }
            // Every writer that is not struck joins the steward that goes on.
            Step::GoOn(_) => {
                let is_brought = it.mounts.iter().any(|mount| mount.has_copy && !mount.is_struck);
                it.is_overtaken |= it.has_returned && !it.is_stored && !is_brought;
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("kept", |_, it: &State| !it.is_overtaken)]
    }
}

fn holds(without: Option<Rule>) -> bool {
    Keepers { without }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn one_short_fault_takes_back_no_change_unless_a_rule_is_taken_away() {
    use Rule::*;
    assert!(holds(None));
    for rule in [
        KeepOnAnotherMachine,
        ForwardTheNeighboursCopies,
        BequeathCopies,
        AnswerNothingOnceBequeathed,
        NewcomersWait,
        WakingMountsWait,
        CountNoReadOnlyMount,
        CountNoNeighbour,
    ] {
        assert!(!holds(Some(rule)), "{rule:?}");
    }
}
