//! What random commands cannot reach: volumes that other releases have left, wrong clocks, and damage.

use std::pin::pin;
use std::time::Duration;

use tarn_coordination::Retention;
use tarn_format::{Head, History, Identity, ObjectId, Pin, PinKey, Purge, Retained, Timeline};
use tarn_store::Urgency;
use tarn_volume::{Depth, Parent, Problem, Report, Vacancy};
use tokio::time::sleep;

use super::endpoint::{Endpoint, Trap};
use super::operator::{Operator, Outcome, State};
use crate::Plan;
use crate::run::enact;
use crate::tests::forks::ROOT;

/// Runs `script` on a volume whose one file has been written, and then replaced. It is given the packs of the two.
fn on_a_volume(script: impl AsyncFnOnce(&Operator, [ObjectId; 2]) -> Outcome) {
    let chronicle = enact(3 * History::DEFAULT_WINDOW, &Plan::calm(), 0, async |world| {
        let operator = Operator::new(&Endpoint::new(world), Trap::default());
        edit(&operator, |_, it| it.keep_seconds = History::DEFAULT_WINDOW.as_secs()).await;
        for _ in 0..2 {
            operator.session(ROOT, "file", Duration::ZERO).await.unwrap();
        }
        let packs = keys(&operator, "repack/").into_iter().filter_map(|key| ObjectId::parse(&key));
        Box::pin(script(&operator, Vec::from_iter(packs).try_into().unwrap())).await.unwrap();
        operator.endpoint.check().await;
    });
    assert!(chronicle.violations.is_empty(), "{:#?}", chronicle.violations);
}

fn keys(operator: &Operator, prefix: &str) -> Vec<String> {
    operator.endpoint.contents()[ROOT]
        .keys()
        .filter(|key| key.starts_with(prefix))
        .cloned()
        .collect()
}

async fn fsck(operator: &Operator, depth: Depth) -> Outcome<Report> {
    Ok(tarn_volume::fsck(operator.process.clone(), operator.store(ROOT), depth).await?)
}

/// Changes the head, with all of the history moved into it.
async fn edit(operator: &Operator, change: impl FnOnce(&mut Head, &mut History)) {
    let world = &operator.endpoint.world;
    let mut head = world.head().await;
    let mut history = head.history.take().unwrap();
    if let Some(archive) = history.archive.take() {
        let stored = &operator.endpoint.contents()[ROOT][&archive.to_string()];
        let Timeline { points, retained } =
            Timeline::decode(&head.framing(), archive, stored).unwrap();
        history.recent.points.splice(..0, points);
        history.recent.retained.extend(retained);
    }
    change(&mut head, &mut history);
    world.bucket.objects.overwrite(Head::KEY, Head { history: Some(history), ..head }.encode());
}

fn retained(operator: &Operator, object: ObjectId, unused_from: u64) -> Retained {
    let bytes = operator.endpoint.contents()[ROOT][&object.to_string()].len() as u64;
    Retained { object, bytes, unused_from }
}

/// This is what f13bc70f leaves if it compacts the latest point while it is rolling back to that.
#[test]
fn a_live_pack_that_a_rollback_left_retained_is_reported_and_kept() {
    for wait in [Duration::ZERO, 2 * History::DEFAULT_WINDOW] {
        on_a_volume(async |operator, [_, live]| {
            operator.roll_back(ROOT, State::Point(0)).await?;
            edit(operator, |_, it| {
                it.recent.retained.push(retained(operator, live, it.number - 1))
            })
            .await;
            assert_eq!(fsck(operator, Depth::Metadata).await?.problems, [Problem::Misfiled(live)]);
            sleep(wait).await;
            operator.collect(ROOT).await
        });
    }
}

#[test]
fn a_live_pack_that_is_already_listed_as_garbage_is_kept() {
    on_a_volume(async |operator, [_, live]| {
        operator.roll_back(ROOT, State::Point(0)).await?;
        edit(operator, |head, _| head.garbage.objects.push(live)).await;
        assert_eq!(fsck(operator, Depth::Metadata).await?.problems, [Problem::Condemned(live)]);
        operator.collect(ROOT).await
    });
}

#[test]
fn a_pack_that_is_not_retained_for_a_point_that_uses_it_is_reported_and_kept() {
    on_a_volume(async |operator, [earlier, _]| {
        operator.collect(ROOT).await?;
        edit(operator, |_, it| it.recent.retained.iter_mut().for_each(|it| it.unused_from = 0))
            .await;
        let report = fsck(operator, Depth::Metadata).await?;
        assert_eq!(report.history_problems, [Problem::Misfiled(earlier)]);
        operator.collect(ROOT).await
    });
}

#[test]
fn a_pack_that_an_unreadable_point_may_use_is_kept() {
    on_a_volume(async |operator, [earlier, _]| {
        operator.collect(ROOT).await?;
        let mut runs = keys(operator, "index/");
        edit(operator, |head, history| {
            history.recent.retained.iter_mut().for_each(|it| it.unused_from = 0);
            runs.retain(|key| {
                head.manifest.runs.iter().all(|it| it.contents.object.to_string() != *key)
            });
        })
        .await;
        let objects = &operator.endpoint.world.bucket.objects;
        let sound = objects.snapshot();
        for key in &runs {
            objects.overwrite(key, vec![0; sound[key].len()].into());
        }
        let problems = fsck(operator, Depth::Metadata).await?.history_problems;
        assert!(matches!(problems[..], [Problem::Damaged(..), ..]), "{problems:?}");
        operator.collect(ROOT).await?;
        assert!(keys(operator, "repack/").contains(&earlier.to_string()));
        for key in &runs {
            objects.overwrite(key, sound[key].clone());
        }
        operator.collect(ROOT).await
    });
}

#[test]
fn fsck_reads_the_bytes_that_only_a_point_needs() {
    on_a_volume(async |operator, [earlier, _]| {
        let (objects, key) = (&operator.endpoint.world.bucket.objects, earlier.to_string());
        let sound = objects.snapshot()[&key].clone();
        objects.overwrite(&key, vec![0; sound.len()].into());
        let Report { problems, history_problems, .. } = fsck(operator, Depth::Data).await?;
        assert_eq!(problems, []);
        assert!(matches!(history_problems[..], [Problem::Damaged(object, _)] if object == earlier));
        objects.overwrite(&key, sound);
        Ok(())
    });
}

#[test]
fn an_undo_stays_for_the_stores_day_whatever_the_clocks_and_the_limit() {
    on_a_volume(async |operator, _| {
        operator.roll_back(ROOT, State::Point(1)).await?;
        // As if the clock of whoever rolled back had been far behind.
        edit(operator, |_, it| it.recent.points.iter_mut().for_each(|it| it.until = 1)).await;
        operator
            .retain(
                ROOT,
                Retention { keep_seconds: 0, bytes_max: Some(1), purges: 0, spared: None },
            )
            .await?;
        assert_eq!(operator.times(ROOT).await?.len(), 2);
        sleep(History::DEFAULT_WINDOW).await;
        operator.collect(ROOT).await?;
        assert_eq!(operator.times(ROOT).await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_rollback_first_finishes_a_purge_that_would_take_its_undo() {
    on_a_volume(async |operator, _| {
        edit(operator, |_, history| history.purge = Some(Purge::Scrubbing)).await;
        let undo = operator.roll_back(ROOT, State::Point(0)).await?;
        operator.collect(ROOT).await?;
        assert_eq!(operator.times(ROOT).await?[0], undo);
        Ok(())
    });
}

#[test]
fn a_rollback_whose_lost_pin_a_late_request_has_brought_back_fails() {
    for (countdown, is_rewrite_late_too) in (0..20).flat_map(|it| [(it, false), (it, true)]) {
        on_a_volume(async |operator, _| {
            let stalled = Operator::new(&operator.endpoint, Trap::default());
            let mut rollback = pin!(stalled.roll_back(ROOT, State::Point(1)));
            while keys(operator, PinKey::DIRECTORY).is_empty() {
                run_until_sprung(&stalled.trap, 0, &mut rollback).await;
            }
            let mut earlier = operator.endpoint.contents().remove(ROOT).unwrap();
            run_until_sprung(&stalled.trap, countdown, &mut rollback).await;
            if is_rewrite_late_too {
                let now = operator.endpoint.contents().remove(ROOT).unwrap();
                earlier.extend(now.into_iter().filter(|(key, _)| PinKey::parse(key).is_some()));
            }
            stalled.process.pause();
            sleep(Duration::from_secs(70)).await;
            operator
                .retain(
                    ROOT,
                    Retention { keep_seconds: 0, bytes_max: None, purges: 0, spared: None },
                )
                .await?;
            operator.collect(ROOT).await?;
            // The pin's first PUT lands again, and the deletions of the target's objects have yet to land.
            for (key, body) in earlier {
                let _ = operator.store(ROOT).create(&key, body, Urgency::Foreground).await?;
            }
            stalled.process.resume();
            assert!(rollback.await.is_err());
            Ok(())
        });
    }
}

#[test]
fn a_rollback_of_level_0_leaves_a_pin_for_deleters_that_know_no_fence() {
    on_a_volume(async |operator, _| {
        let world = &operator.endpoint.world;
        let head = world.head().await;
        world.bucket.objects.overwrite(Head::KEY, in_format_3(&head).into());
        // Its one point is always of the present moment.
        let soon = operator.times(ROOT).await?[0] + 1000;
        let (point, _) = tarn_volume::open_point(&operator.store(ROOT), soon).await?;
        tarn_volume::rollback(operator.setup(ROOT), point).await?;

        let [key] = keys(operator, "pin/")
            .into_iter()
            .filter_map(|key| PinKey::parse(&key))
            .collect::<Vec<_>>()[..]
        else {
            panic!("there is not exactly one pin");
        };
        let pin = Pin::decode(key, &operator.endpoint.contents()[ROOT][&key.to_string()])?;
        assert_eq!(pin.base.pinned(&head.framing())?.runs, head.manifest.runs);
        assert_eq!(tarn_volume::destroy(operator.store(ROOT)).await?.dependants, 0);
        assert!(keys(operator, "pin/").is_empty());
        Ok(())
    });
}

#[test]
fn a_withdrawn_claim_that_is_its_own_parent_can_be_destroyed() {
    on_a_volume(async |operator, _| {
        let parent = Parent::new(operator.store(ROOT), None).await?;
        operator.destroy(ROOT).await?;
        let vacancy = Vacancy::check(operator.store(ROOT)).await?;
        assert!(tarn_volume::fork_into(parent, vacancy, None, None).await.is_err());
        // Its pin on itself looks like a reader's, which counts for a minute.
        sleep(Duration::from_secs(70)).await;
        operator.destroy(ROOT).await?;
        Ok(Vacancy::check(operator.store(ROOT)).await.map(drop)?)
    });
}

fn in_format_3(head: &Head) -> Vec<u8> {
    let Head { volume, revision, nonce, epoch, steward, next_writer, members, .. } = head;
    let Head { stray_read_lease, manifest, garbage, secret, log, kinship, .. } = head;
    let office = (volume, revision, nonce, epoch, steward, next_writer, members);
    let fields = (office, stray_read_lease, manifest, garbage, secret, log, kinship);
    let frame = head.framing().encode(Identity::Head, &postcard::to_stdvec(&fields).unwrap());
    [&head.encode()[..4], &3u32.to_le_bytes(), &frame].concat()
}

async fn run_until_sprung(trap: &Trap, countdown: u64, command: impl Future) {
    *trap.countdown.lock() = Some(countdown);
    tokio::select! {
        biased;
        () = trap.sprung.notified() => {}
        _ = command => panic!("the command has ended"),
    }
}
