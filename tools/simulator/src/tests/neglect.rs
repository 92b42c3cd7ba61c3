//! Volumes whose every session ends in a crash, sooner than a steward would usually compact.

use std::time::Duration;

use tarn_format::Ino;
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::Plan;
use crate::client::Finish;
use crate::history::{Call, Data, Edit};
use crate::run::simulate;
use crate::workload::{self, Role};

const SESSION_BYTES: usize = 4 << 20;

/// Each session is killed the moment that it has replaced a file.
#[test]
fn a_volume_whose_sessions_are_brief_and_end_in_a_crash_stays_small() {
    // On its own machine a mount knows that the last has died. On another it has only a closed port and the head's age.
    for (is_same_machine, pause) in [(true, 0), (true, 32), (false, 0), (false, 32)] {
        let mut largest = 0;
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            make_file(&mount(world).await, "0").await;
            for session in 1..16 {
                world.living().iter().for_each(|node| world.kill(node));
                sleep(Duration::from_secs(pause)).await;
                let address = (!is_same_machine).then(|| format!("machine-{session}:1"));
                let client =
                    world.mount(&world.add_node(Role::Writer, address)).await.unwrap().unwrap();
                let ino = make_file(&client, &session.to_string()).await;
                let edits = vec![Edit::Append(Data(world.dice.noise(SESSION_BYTES as u64)))];
                client.edit(ino, edits, async {}, Finish::Close).await.unwrap();
                client.call(Call::Unlink((Ino::ROOT, (session - 1).to_string()))).await.unwrap();
                workload::sync(&client).await.unwrap();
                let stored = world.bucket.objects.snapshot().values().map(|it| it.len()).sum();
                largest = largest.max(stored);
            }
        });
        assert_sound(&outcome);
        assert!(largest < 11 * SESSION_BYTES, "{is_same_machine}, {pause}: {largest}");
    }
}

#[test]
fn a_crash_that_leaked_nothing_leaves_the_oldest_run_alone() {
    let mut oldest = Vec::new();
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        oldest.push(world.head().await.manifest.runs[0].clone());
        make_file(&mount(world).await, "saved").await;
        world.kill(&world.living()[0]);
        for stay in [0, 60] {
            make_file(&mount(world).await, &stay.to_string()).await;
            sleep(Duration::from_secs(stay)).await;
            world.leave(&world.living()[0]).await;
        }
        let head = world.head().await;
        assert_eq!((head.members.len(), head.manifest.totals.sealed_lanes), (0, 1));
        oldest.push(head.manifest.runs[0].clone());
    });
    assert_sound(&outcome);
    assert_eq!(oldest[0], oldest[1]);
}
