//! Running the model checker over one scenario.

use std::sync::atomic::{AtomicBool, Ordering};

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::action::Action;
use crate::world::World;
use crate::{Milestone, Promise, Rule, Scenario};

/// What a search found.
#[derive(Debug)]
pub struct Outcome {
    /// The distinct states visited: all that there are, unless there is a counterexample.
    pub states: usize,
    /// The steps tried.
    pub transitions: usize,
    /// A broken promise.
    pub counterexample: Option<Counterexample>,
    /// The scenario's milestones that were never reached.
    pub missed: Vec<Milestone>,
}

/// How to break a promise.
#[derive(Debug)]
pub struct Counterexample {
    /// The promise.
    pub promise: Promise,
    /// The steps from the start.
    pub steps: Vec<String>,
}

struct Protocol {
    scenario: &'static Scenario,
    removed_rule: Option<Rule>,
    promises: Vec<Promise>,
    /// For each of the scenario's milestones.
    reached: Vec<AtomicBool>,
}

const SAFE: &str = "every promise holds";
const THOROUGH: &str = "every milestone has been reached";

/// Searches `scenario` until one of `promises` breaks or no state is left.
///
/// With a rule removed it goes breadth first, for a short counterexample. Otherwise it goes depth
/// first, which needs far less memory.
pub fn check(
    scenario: &'static Scenario,
    removed_rule: Option<Rule>,
    promises: &[Promise],
    threads: usize,
) -> Outcome {
    let reached = scenario.milestones.iter().map(|_| AtomicBool::new(false)).collect();
    let protocol = Protocol { scenario, removed_rule, promises: promises.into(), reached };
    let checker = protocol.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    match removed_rule {
        Some(_) => outcome(checker.spawn_bfs().join()),
        None => outcome(checker.spawn_dfs().join()),
    }
}

fn outcome(checker: impl Checker<Protocol>) -> Outcome {
    let counterexample = checker.discovery(SAFE).map(|path| Counterexample {
        promise: checker
            .model()
            .broken_promise(path.last_state())
            .expect("that is why it was reported"),
        steps: path.into_actions().iter().map(|action| format!("{action:?}")).collect(),
    });
    let Protocol { scenario, reached, .. } = checker.model();
    let milestones = scenario.milestones.iter().zip(reached);
    let missed = milestones.filter(|(_, reached)| !reached.load(Ordering::Relaxed));
    Outcome {
        states: checker.unique_state_count(),
        transitions: checker.state_count(),
        counterexample,
        missed: missed.map(|(milestone, _)| *milestone).collect(),
    }
}

impl Protocol {
    fn broken_promise(&self, world: &World) -> Option<Promise> {
        self.promises.iter().copied().find(|promise| !promise.holds_in(world))
    }

    /// True in the state that reaches the last milestone. One property for each would go on being
    /// evaluated, and would copy its path in every state where it held.
    fn note_milestones(&self, world: &World) -> bool {
        let has = |reached: &AtomicBool| reached.load(Ordering::Relaxed);
        let mut is_news = false;
        for (milestone, reached) in self.scenario.milestones.iter().zip(&self.reached) {
            if !has(reached) && milestone.is_reached_in(world) {
                reached.store(true, Ordering::Relaxed);
                is_news = true;
            }
        }
        is_news && self.reached.iter().all(has)
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.scenario.bounds, self.removed_rule)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        // The search ends only between blocks of states, and would report the last that it saw.
        if self.broken_promise(world).is_none() {
            world.possible_actions(actions);
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.step(action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |protocol: &Self, world| {
                protocol.broken_promise(world).is_none()
            }),
            Property::sometimes(THOROUGH, Self::note_milestones),
        ]
    }
}
