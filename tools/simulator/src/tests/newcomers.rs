//! What a mount that is starting makes of a steward that it cannot reach.

use std::time::Duration;

use futures::future::join;
use tarn_format::Ino;
use tokio::time::sleep;

use super::{assert_sound, mount};
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::{Plan, chronicle};

#[test]
fn a_steward_that_has_stopped_renewing_is_replaced_though_it_was_seen_alive() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let steward = mount(world).await;
        chronicle::record(steward.process.id, Fact::Harmed);
        world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
        let last_work = async {
            for _ in 0..6 {
                steward.call(Call::List(Ino::ROOT)).await.unwrap();
                sleep(Duration::from_millis(500)).await;
            }
            steward.process.pause();
        };
        join(mount(world), last_work).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.lines_of(2, "this mount is now the steward"), 1);
}
