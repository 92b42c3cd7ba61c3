//! What a fault of the steward and one other mount costs. `TARN_DESIGN` chooses the design.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;

use super::seeds;
use crate::history::{Call, Fact};
use crate::run::{enact, work_under_faults};
use crate::{Fault, Plan};

#[test]
#[ignore = "it measures, and judges nothing"]
fn the_steward_and_one_other() {
    for (fault, seconds) in [(Fault::Isolate, 4), (Fault::Isolate, 40)] {
        let (mut trials, mut lapsed, mut waits) = (0, 0, Vec::new());
        for seed in seeds("TARN_DESIGN_SEEDS", 0..100) {
            let Plan { workload, has_bursts, .. } = Plan::from_seed(seed);
            let aftermath = Duration::from_secs(15);
            let plan = Plan { mounts: 5, workload, has_bursts, aftermath, ..Plan::calm() };
            let mut struck = Vec::new();
            let chronicle = enact(Duration::from_secs(600), &plan, seed, async |world| {
                let strike = async {
                    sleep(world.dice.millis(2000, 3000)).await;
                    let steward = world.steward().await.unwrap();
                    let mut others = world.living();
                    others.retain(|node| node.process.id != steward.process.id);
                    let victims = [steward, world.dice.pick(&others)];
                    struck.extend(victims.iter().map(|node| node.process.id));
                    let time = Duration::from_secs(seconds);
                    join_all(victims.iter().map(|node| world.inflict(node, fault, time))).await;
                };
                join(work_under_faults(world), strike).await;
                world.living().iter().for_each(|node| world.kill(node));
            });
            let healthy = chronicle.history.iter().filter(|it| !struck.contains(&it.process));
            let took = healthy.filter_map(|event| match &event.fact {
                Fact::Returned(it)
                    if matches!(
                        it.call,
                        Call::Lookup(_) | Call::Stat(_) | Call::List(_) | Call::Make(..)
                    ) =>
                {
                    Some(it.ended.map_or(event.at, |(_, at)| at) - it.began.1)
                }
                _ => None,
            });
            waits.extend(took.max());
            trials += 1;
            lapsed += u32::from(chronicle.history.iter().any(|it| matches!(it.fact, Fact::Lapsed)));
        }
        waits.sort();
        let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!(
            "{seconds} s: {lapsed} of {trials} lapsed; longest call: median {median:.1?}, at most {longest:.1?}"
        );
    }
}
