//! Mounts that join with batches that are not yet durable.
//!
//! In each of these no lane takes a segment until the script says so.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::{audit, simulate};
use crate::world::World;
use crate::{Outcome, Plan, chronicle, workload};

const SEEDS: u64 = 4;
const TAKEOVER: &str = "this mount is now the steward";
const WRITER_JOINS: &str = "a mount has joined writer=2";
const MOMENT: Duration = Duration::from_millis(300);

/// Their processes and their writers are numbered in this order.
struct Cast {
    world: Arc<World>,
    steward: Client,
    writer: Client,
    carrier: Client,
    reader: Client,
    /// The writer's.
    file: Ino,
    /// The carrier's.
    other_file: Ino,
}

/// Runs `script`, lets every lane catch up, and audits the volume.
fn play(script: impl AsyncFn(&Cast), check: impl Fn(&Outcome) -> bool) {
    for seed in 0..SEEDS {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, writer) = (mount(world).await, mount(world).await);
            let (carrier, reader) = (mount(world).await, mount(world).await);
            let other_file = make_file(&carrier, "other").await;
            let file = make_file(&writer, "file").await;
            let world = world.clone();
            let cast = Cast { world, steward, writer, carrier, reader, file, other_file };
            for client in [&cast.steward, &cast.writer, &cast.carrier, &cast.reader] {
                client.call(Call::Stat(Ino::ROOT)).await.unwrap();
                cast.afflict(client, Outage::Laneless);
            }
            script(&cast).await;
            cast.world.bucket.outages.lock().clear();
            sleep(Duration::from_secs(5)).await;
            cast.world.living().iter().for_each(|node| cast.world.kill(node));
            audit(&cast.world).await;
        });
        assert_sound(&outcome);
        assert!(check(&outcome) && outcome.mentions("has lapsed") == 0, "{}", outcome.transcript());
    }
}

impl Cast {
    fn afflict(&self, client: &Client, outage: Outage) {
        self.world.bucket.outages.lock().push((Some(client.process.id), outage));
    }

    fn relieve(&self, client: &Client, outage: Outage) {
        self.world.bucket.outages.lock().retain(|it| *it != (Some(client.process.id), outage));
    }

    fn kill(&self, client: &Client) {
        chronicle::record(client.process.id, Fact::Harmed);
        self.world.kill(&self.world.node(client.process.id).unwrap());
    }

    /// Cuts it off for as long as `meanwhile` takes, and keeps it from taking over.
    async fn without(&self, client: &Client, kind: CutKind, meanwhile: impl Future<Output = ()>) {
        let cut = Cut { process: client.process.id, kind };
        self.world.switch.cut(cut);
        self.afflict(client, Outage::Headless);
        meanwhile.await;
        self.world.switch.break_connections(client.process.id, 1.0);
        self.world.switch.mend(cut);
        self.relieve(client, Outage::Headless);
    }

    async fn rejoin(&self, client: &Client) {
        self.world.switch.break_connections(client.process.id, 1.0);
        chronicle::next_mention("joined the volume").await;
    }

    async fn set(&self, client: &Client, mode: u16) {
        client.call(Call::SetMode(self.file, mode)).await.unwrap();
    }

    /// The judge would forgive a mode that is missing if its batch were then lost.
    async fn expect(&self, client: &Client, expected: u16) {
        let answer = client.call(Call::Stat(self.file)).await;
        if !matches!(answer, Ok(Answer::Stat { mode, .. }) if mode == expected) {
            chronicle::violation(format!("script: {answer:?} does not have the mode {expected}"));
        }
    }

    /// The writer misses a checkpoint, so that its view cannot be kept, and joins a new steward.
    /// A call is waiting, which must find the writer's own change.
    async fn join_with_an_old_view(&self, before_welcome: impl Future<Output = ()>) {
        self.set(&self.writer, 1).await;
        let cut = Cut { process: self.writer.process.id, kind: CutKind::Both };
        self.world.switch.cut(cut);
        self.afflict(&self.writer, Outage::Headless);
        self.steward.call(Call::CollectGarbage).await.unwrap();
        let recovery = async {
            self.kill(&self.steward);
            self.world.switch.break_connections(cut.process, 1.0);
            self.world.switch.mend(cut);
            chronicle::next_mention(WRITER_JOINS).await;
            before_welcome.await;
        };
        let recovery = self.without(&self.carrier, CutKind::Both, recovery);
        let call = async {
            sleep(Duration::from_millis(1500)).await;
            self.expect(&self.writer, 1).await;
        };
        join(recovery, call).await;
    }
}

fn logs(words: &'static str) -> impl Fn(&Outcome) -> bool {
    move |outcome| outcome.mentions(words) > 0
}

#[test]
fn a_join_brings_what_its_mount_had_offered() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.expect(&cast.steward, 1).await;
        cast.kill(&cast.steward);
        cast.expect(&cast.reader, 1).await;
    };
    play(script, logs("offers=1"));
}

#[test]
fn a_join_brings_what_its_mount_carries() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.expect(&cast.carrier, 1).await;
        [&cast.writer, &cast.steward].into_iter().for_each(|client| cast.kill(client));
        cast.expect(&cast.reader, 1).await;
    };
    play(script, logs("offers=1"));
}

/// A large batch gets a moment to become durable before it is offered, and the link breaks then.
#[test]
fn a_join_keeps_no_secret_whose_key_it_was_giving_back() {
    let script = async |cast: &Cast| {
        let large = vec![Edit::Append(Data(cast.world.dice.noise(300 << 10)))];
        cast.set(&cast.writer, 1).await;
        cast.writer.edit(cast.file, large, async {}, Finish::Release).await.unwrap();
        let breaking = async {
            sleep(MOMENT / 3).await;
            cast.rejoin(&cast.writer).await;
        };
        join(cast.expect(&cast.reader, 1), breaking).await;
    };
    // The mode, the mark and the commit.
    play(script, logs("offers=3"));
}

/// The writer's batch is durable in the dead steward's lane, and it comes last with it.
#[test]
fn offers_wait_until_all_that_is_durable_is_published() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.set(&cast.carrier, 2).await;
        let takeover = async {
            cast.relieve(&cast.steward, Outage::Laneless);
            sleep(MOMENT).await;
            cast.afflict(&cast.steward, Outage::Laneless);
            cast.expect(&cast.steward, 2).await;
            cast.kill(&cast.steward);
            chronicle::next_mention(TAKEOVER).await;
            sleep(MOMENT).await;
        };
        cast.without(&cast.writer, CutKind::Both, takeover).await;
        cast.expect(&cast.reader, 2).await;
    };
    play(script, |outcome| outcome.mentions("offers=1") == 2);
}

#[test]
fn offers_outlast_the_link_that_brought_them() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.expect(&cast.steward, 1).await;
        cast.afflict(&cast.writer, Outage::Headless);
        let cut = Cut { process: cast.writer.process.id, kind: CutKind::Refusing };
        let recovery = async {
            cast.kill(&cast.steward);
            chronicle::next_mention(WRITER_JOINS).await;
            cast.world.switch.cut(cut);
            sleep(MOMENT).await;
        };
        cast.without(&cast.carrier, CutKind::Both, recovery).await;
        cast.expect(&cast.reader, 1).await;
        cast.world.switch.mend(cut);
    };
    play(script, logs("link broke writer=2"));
}

#[test]
fn an_offer_that_is_brought_again_keeps_its_place() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.set(&cast.carrier, 2).await;
        cast.expect(&cast.steward, 2).await;
        cast.rejoin(&cast.writer).await;
        cast.expect(&cast.reader, 2).await;
    };
    play(script, logs("offers=1"));
}

/// The reader is granted only the carrier's file, which may have been made from the writer's.
#[test]
fn an_offer_depends_on_what_its_mount_brought() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.expect(&cast.carrier, 1).await;
        cast.set(&cast.writer, 2).await;
        cast.carrier.call(Call::SetMode(cast.other_file, 1)).await.unwrap();
        cast.rejoin(&cast.carrier).await;
        cast.reader.call(Call::Stat(cast.other_file)).await.unwrap();
    };
    play(script, |outcome| {
        let events = outcome.chronicle.history.iter().filter(|event| event.process == 4);
        events.filter(|event| matches!(event.fact, Fact::Carried(_))).count() == 2
    });
}

#[test]
fn a_batch_of_a_forgotten_writer_is_not_applied_again() {
    let script = async |cast: &Cast| {
        cast.set(&cast.writer, 1).await;
        cast.expect(&cast.carrier, 1).await;
        cast.set(&cast.steward, 2).await;
        let forgetting = async {
            cast.relieve(&cast.steward, Outage::Laneless);
            cast.world.leave(&cast.world.node(2).unwrap()).await;
            cast.steward.call(Call::CollectGarbage).await.unwrap();
            sleep(Duration::from_millis(1200)).await;
            assert_eq!(cast.world.head().await.members.len(), 3);
        };
        cast.without(&cast.carrier, CutKind::Deaf, forgetting).await;
        cast.expect(&cast.carrier, 2).await;
        cast.expect(&mount(&cast.world).await, 2).await;
    };
    play(script, logs("offers=1"));
}

#[test]
fn a_new_view_gets_the_outbox() {
    let script = async |cast: &Cast| {
        cast.join_with_an_old_view(async {}).await;
    };
    play(script, logs("joined the volume epoch=2 writer=2"));
}

#[test]
fn a_slot_that_settles_before_the_welcome_reaches_the_view_and_the_steward() {
    let script = async |cast: &Cast| {
        let landing = async {
            cast.relieve(&cast.writer, Outage::Laneless);
            sleep(MOMENT).await;
        };
        cast.join_with_an_old_view(landing).await;
        cast.expect(&cast.reader, 1).await;
    };
    play(script, logs("joined the volume epoch=2 writer=2"));
}

/// The first steward showed everybody the directory's time, and the second knows nothing of that.
#[test]
fn a_directory_shows_the_time_of_a_close_of_which_the_new_steward_has_not_heard() {
    let script = async |cast: &Cast| {
        chronicle::record(cast.writer.process.id, Fact::Harmed);
        let make = Call::Make((Ino::ROOT, "new".into()), Kind::File);
        cast.writer.call(make).await.unwrap();
        let close = async {
            workload::sync(&cast.writer).await.unwrap();
            cast.reader.call(Call::Stat(Ino::ROOT)).await.unwrap();
        };
        let takeover = async {
            sleep(MOMENT).await;
            cast.afflict(&cast.writer, Outage::Headless);
            cast.kill(&cast.steward);
            chronicle::next_mention(WRITER_JOINS).await;
            let landing = async {
                cast.relieve(&cast.writer, Outage::Laneless);
                sleep(Duration::from_secs(2)).await;
            };
            cast.without(&cast.writer, CutKind::Mute, landing).await;
        };
        join(close, takeover).await;
    };
    play(script, logs("joined the volume epoch=2 writer=2"));
}

/// The writer's segment lands, but it never hears so, and its next join does not tell of it. If the
/// steward that tried to seal it had published that, the carrier would have stored only the rest.
#[test]
fn what_a_seal_finds_is_not_published_until_the_head_records_it() {
    let script = async |cast: &Cast| {
        chronicle::record(2, Fact::Harmed);
        cast.relieve(&cast.writer, Outage::Laneless);
        cast.afflict(&cast.writer, Outage::Unanswered);
        cast.set(&cast.writer, 1).await;
        cast.set(&cast.steward, 2).await;
        let sealing = async {
            chronicle::next_mention("sending a seal").await;
            cast.afflict(&cast.steward, Outage::Headless);
            sleep(MOMENT).await;
            cast.relieve(&cast.carrier, Outage::Laneless);
            cast.set(&cast.carrier, 3).await;
            workload::sync(&cast.carrier).await.unwrap();
            cast.kill(&cast.steward);
        };
        cast.without(&cast.writer, CutKind::Refusing, sealing).await;
        cast.expect(&cast.reader, 3).await;
    };
    play(script, logs("joined the volume epoch=2 writer=2"));
}
