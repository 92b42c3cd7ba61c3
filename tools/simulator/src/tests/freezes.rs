//! Several mounts that are paused together, as on a host that freezes.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;

use super::assert_sound;
use crate::run::{audit, end_mounts, simulate, work_under_faults};
use crate::{Fault, Outcome, Plan};

/// Of five mounts at random work, the steward and the `others` after the next `skipped` are paused for 8 s. They wake within `spread_ms`.
fn freeze(seed: u64, skipped: usize, others: usize, spread_ms: u64) -> Outcome {
    let mut plan =
        Plan { mounts: 5, has_bursts: true, aftermath: Duration::from_secs(16), ..Plan::calm() };
    plan.workload.rest_max_ms = 200;
    simulate(&plan, seed, async |world| {
        let freeze = async {
            sleep(Duration::from_millis(3000)).await;
            let steward = world.steward().await.unwrap();
            let members = world.living().into_iter();
            let members = members.filter(|node| node.process.id != steward.process.id);
            let victims = members.skip(skipped).take(others).chain([steward.clone()]);
            join_all(victims.map(async |node| {
                let time = world.dice.millis(8000, 8000 + spread_ms);
                world.inflict(&node, Fault::Pause, time).await
            }))
            .await
        };
        join(work_under_faults(world), freeze).await;
        end_mounts(world).await;
        audit(world).await;
    })
}

#[test]
fn measure_freezes() {
    for (others, spread) in [(4, 0), (4, 1000), (4, 3000), (4, 10000), (1, 0)] {
        let mut why = std::collections::BTreeMap::<String, u32>::new();
        for seed in 0..40 {
            let outcome =
                freeze(seed, if others == 1 { seed as usize % 4 } else { 0 }, others, spread);
            assert_sound(&outcome);
            for line in &outcome.chronicle.lines {
                if line.text.starts_with("this mount has lapsed")
                    || line.text.contains("now the steward epoch=2")
                        && line.at < Duration::from_secs(16)
                {
                    *why.entry(line.text.rsplit(": ").next().unwrap().into()).or_default() += 1;
                }
            }
        }
        println!("MEASURE {others} {spread} {why:?}");
    }
}
