//! What others do while a mount's changes are missing, and what becomes of those who had seen them.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::RenameMode;
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::history::{Call, Fact, Name};
use crate::run::simulate;
use crate::{Plan, chronicle, workload};

fn root(name: &str) -> Name {
    (Ino::ROOT, name.into())
}

/// The file is only opened, so no key shows that it is in use.
#[test]
fn a_name_is_not_taken_again_from_a_file_that_has_been_opened_for_writing() {
    for case in 0..8 {
        let [writes, moves_directory, steward_leaves] = [1, 2, 4].map(|bit| case & bit != 0);
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
            let inner = Call::Make((outer, "inner".into()), Kind::Directory);
            let name = (victim.find(inner).await.unwrap(), "file".to_owned());
            victim.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
            make_file(&victim, "bait").await;
            let change = match moves_directory {
                true => Call::Rename(root("outer"), root("moved"), RenameMode::Replace),
                false => Call::Unlink(name.clone()),
            };
            victim.call(change).await.unwrap();
            chronicle::record(victim.process.id, Fact::Harmed);
            victim.process.pause();

            other.call(Call::Lookup(root("outer"))).await.unwrap();
            let ino = other.find(Call::Lookup(name)).await.unwrap();
            let _file = other.open(ino, writes).await.unwrap();
            if steward_leaves {
                world.leave(&world.node(steward.process.id).unwrap()).await;
            }
            victim.process.resume();
            let conflicts = writes || (moves_directory && steward_leaves);
            assert_eq!(workload::sync(&victim).await.is_err(), conflicts, "case {case}");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}
