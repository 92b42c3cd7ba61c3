//! Limits that a real mount would take too long to reach, or reaches only if checkpointing stalls.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Head, Ino, Kind};
use tarn_fs::{Author, CallContext, Errno, Error, OpenMode, Trusted, User, XattrMode};
use tokio::time::{sleep, timeout};

use super::{assert_sound, make_file, mount};
use crate::client::{Client, as_told};
use crate::history::Call;
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::{Plan, workload};

const VALUES: usize = 1600;

async fn make_files(client: &Client) -> Vec<Ino> {
    let mut files = Vec::new();
    for number in 0..VALUES / 16 {
        files.push(make_file(client, &number.to_string()).await);
    }
    files
}

/// Sets 1 MiB of extended attributes on each file, and returns how many it set and why it stopped.
async fn flood(client: &Client, files: Vec<Ino>) -> (usize, Option<Error>) {
    let filesystem = client.filesystem.clone();
    let flood = async move {
        for count in 0..16 * files.len() {
            let (ino, name) = (files[count / 16], format!("user.{count}"));
            let set = filesystem
                .xattrs
                .set(&Trusted, Author::Writer, ino, name.as_bytes(), &[0; 64 << 10], XattrMode::Set)
                .await;
            if set.is_err() {
                return (count, set.err().map(as_told));
            }
        }
        (16 * files.len(), None)
    };
    client.process.run(flood).await.expect("it is alive")
}

/// A newcomer is sent all that is uncheckpointed in one message, which has a limit of its own.
#[test]
fn writers_wait_for_a_checkpoint_and_newcomers_get_in_meanwhile() {
    let (mut outcome, mut was_waiting) = (None, false);
    simulate(&Plan::calm(), 0, async |world| {
        let (_steward, writer) = (mount(world).await, mount(world).await);
        let files = make_files(&writer).await;
        world.bucket.outages.lock().push((None, Outage::Runless));
        let has_ended = AtomicBool::new(false);
        let flooding = async {
            outcome = Some(flood(&writer, files).await);
            has_ended.store(true, Ordering::Relaxed);
        };
        let arriving = async {
            sleep(Duration::from_secs(15)).await;
            was_waiting = !has_ended.load(Ordering::Relaxed);
            let newcomer = mount(world).await;
            world.bucket.outages.lock().clear();
            newcomer
        };
        join(flooding, arriving).await;
    });
    assert!(was_waiting);
    assert_eq!(outcome, Some((VALUES, None)));
}

/// Each writer can add 24 MiB before it hears that the others have done so too.
#[test]
fn a_newcomer_waits_for_a_checkpoint_if_several_floods_outgrow_one_message() {
    let mut floods = Vec::new();
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let mut writers = Vec::new();
        for writer in 0..4 {
            let (client, mut files) = (mount(world).await, Vec::new());
            for number in 0..24 {
                files.push(make_file(&client, &format!("{writer}-{number}")).await);
            }
            writers.push((client, files));
        }
        world.bucket.outages.lock().push((None, Outage::Runless));
        let flooding = join_all(writers.iter().map(|(client, files)| flood(client, files.clone())));
        let arriving = async {
            sleep(Duration::from_secs(3)).await;
            let mending = async {
                sleep(Duration::from_secs(8)).await;
                world.bucket.outages.lock().clear();
            };
            join(mount(world), mending).await
        };
        floods = join(flooding, arriving).await.0;
    });
    assert_eq!(floods, [(24 * 16, None); 4]);
    for upset in ["message is too long", "suspending a mount"] {
        assert_eq!(outcome.mentions(upset), 0, "{upset}");
    }
}

#[test]
fn a_writer_gets_an_error_if_no_checkpoint_ever_comes() {
    let (mut outcome, mut has_lapsed) = (None, true);
    simulate(&Plan::calm(), 0, async |world| {
        let writer = mount(world).await;
        let files = make_files(&writer).await;
        world.bucket.outages.lock().push((None, Outage::Runless));
        outcome = Some(flood(&writer, files).await);
        has_lapsed = writer.has_lapsed();
        world.bucket.outages.lock().clear();
    });
    assert!(matches!(outcome, Some((500..550, Some(Errno(libc::EIO))))), "{outcome:?}");
    assert!(!has_lapsed);
}

#[test]
fn a_volume_with_too_many_runs_takes_no_new_names_until_it_has_fewer() {
    let mut answers = Vec::new();
    simulate(&Plan::calm(), 0, async |world| {
        // Copies of one run stand in for 16 GiB of metadata.
        let mut head = world.head().await;
        head.manifest.runs = vec![head.manifest.runs[0].clone(); 512];
        world.bucket.objects.overwrite(Head::KEY, head.encode());
        let client = mount(world).await;
        let make = || client.find(Call::Make((Ino::ROOT, "file".into()), Kind::File));
        answers.push(make().await.err());
        client.call(Call::CollectGarbage).await.unwrap();
        answers.push(make().await.err());
    });
    assert_eq!(answers, [Some(Errno(libc::ENOSPC)), None]);
}

#[test]
fn a_mount_has_only_so_many_handles() {
    let mut outcome = None;
    simulate(&Plan::calm(), 0, async |world| {
        let client = mount(world).await;
        let filesystem = client.filesystem.clone();
        let open_all = async move {
            for count in 0..=1 << 19 {
                if let Err(error) = filesystem.handles.open(Ino::ROOT, OpenMode::default()).await {
                    return Some((count, error));
                }
            }
            None
        };
        outcome = client.process.run(open_all).await.flatten();
    });
    assert_eq!(outcome, Some((1 << 19, Errno(libc::ENFILE))));
}

#[test]
fn a_user_who_has_all_the_handles_that_they_may_leaves_some_to_another() {
    let mut counts = None;
    simulate(&Plan::calm(), 0, async |world| {
        let client = mount(world).await;
        let filesystem = client.filesystem.clone();
        let open_all = async move {
            let mut counts = [0; 2];
            for (id, count) in (1..).zip(&mut counts) {
                let user = User { id, container_owner: |_| None };
                let context = CallContext { user: Some(user), ..CallContext::NONE };
                while context
                    .run(filesystem.handles.open(Ino::ROOT, OpenMode::default()))
                    .await
                    .is_ok()
                {
                    *count += 1;
                }
            }
            counts
        };
        counts = client.process.run(open_all).await;
    });
    assert_eq!(counts, Some([524_288, 104_858]));
}

/// A successor must read a lane's every slot before anybody is served.
#[test]
fn a_lane_slows_down_while_no_checkpoint_ends() {
    let plan = Plan { service: Default::default(), ..Plan::calm() };
    let outcome = simulate(&plan, 0, async |world| {
        let client = mount(world).await;
        world.bucket.outages.lock().push((None, Outage::Runless));
        let _ = timeout(Duration::from_secs(10), workload::flood(client, 0)).await;
        let slots =
            world.bucket.objects.snapshot().into_keys().filter(|key| key.starts_with("log/"));
        let slots = slots.count();
        assert!((100..1000).contains(&slots), "{slots}");
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
}
