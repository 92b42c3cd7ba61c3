//! The resume hint, over 100 packs of 2 MB.

use tarn_format::{Epoch, ObjectId, Place};
use tarn_store::{Backend, Urgency};
use tokio::time::sleep;

use crate::fixture::{Chunk, LATENCY, MEMORY, Mount, Volume, repack, scatter};
use crate::peers::Switch;

struct Workspace {
    volume: Volume,
    chunks: Vec<Chunk>,
    hint: Option<Place>,
    epoch: u64,
}

impl Workspace {
    fn new() -> Self {
        let volume = Volume::new();
        let pack = |n| volume.pack(repack(n), n * 500..(n + 1) * 500, 4000);
        let chunks = (0..100).flat_map(pack).collect();
        Self { volume, chunks, hint: None, epoch: 0 }
    }

    async fn resume(&self) -> Mount {
        let mount = self.volume.mount(MEMORY);
        self.hint.into_iter().for_each(|hint| mount.reader.follow_hint(hint));
        sleep(2 * LATENCY).await;
        mount
    }

    /// Says whether a new hint was saved.
    async fn pause(&mut self, steward: &Mount) -> bool {
        self.epoch += 1;
        let object = ObjectId::Hint { epoch: Epoch(self.epoch), number: 1 };
        let saved = steward.reader.save_hint(object, self.hint, |_| true).await;
        self.hint = saved.or(self.hint);
        saved.is_some()
    }

    /// One resume in which a mount other than the steward reads `chunks`.
    async fn session(&mut self, chunks: &[Chunk]) -> bool {
        let (steward, member) = (self.resume().await, self.resume().await);
        member.read(chunks).await;
        steward.reader.note_reads(member.reader.take_reads().unwrap());
        assert_eq!(member.reader.take_reads(), None);
        self.pause(&steward).await
    }

    /// The waits and bytes of a cold read of `chunks`.
    async fn measure(&self, label: &str, chunks: &[Chunk]) -> (f64, u64) {
        let mount = self.resume().await;
        let waits = mount.read(chunks).await;
        sleep(100 * LATENCY).await;
        let bytes = mount.store.usage().bytes_read;
        println!("{label}: {waits:.0} waits, {} requests, {} MB", mount.gets(), bytes / 1_000_000);
        (waits, bytes)
    }
}

#[tokio::test(start_paused = true)]
async fn scattered_chunks_that_were_read_before_come_in_parallel_in_any_order() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 1000, 1);
    let (waits_blind, _) = workspace.measure("no hint", &chunks).await;
    assert!(workspace.session(&chunks).await);
    for (label, order) in [("shuffled", scatter(&chunks, 1000, 2)), ("same order", chunks)] {
        let (waits, bytes) = workspace.measure(label, &order).await;
        assert!(waits < waits_blind / 50.0 && bytes < 5_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_reads_one_file_makes_one_request_for_it_and_saves_nothing() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 300, 1);
    workspace.session(&chunks).await;
    let mount = workspace.resume().await;
    mount.read(&chunks[..1]).await;
    sleep(100 * LATENCY).await;
    assert_eq!(mount.gets(), 2);
    assert!(!workspace.pause(&mount).await);
    assert!(!workspace.session(&chunks).await, "nor does a resume like the last");
}

#[tokio::test(start_paused = true)]
async fn a_glance_at_a_few_files_does_not_age_a_large_working_set() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 1200, 1);
    workspace.session(&chunks[..1000]).await;
    assert!(!workspace.session(&chunks[1000..1040]).await);
    assert!(workspace.session(&chunks[1000..]).await);
}

#[tokio::test(start_paused = true)]
async fn only_the_opening_of_a_large_hint_is_fetched_in_vain() {
    let mut workspace = Workspace::new();
    let both = scatter(&workspace.chunks, 3300, 1);
    let (old, new) = both.split_at(3000);
    let (_, bytes_blind) = workspace.measure("no hint", new).await;
    workspace.session(old).await;
    let (_, bytes) = workspace.measure("all new", new).await;
    assert!(bytes <= bytes_blind + (1 << 20) + (128 << 10), "the hint holds 12 MB");
}

#[tokio::test(start_paused = true)]
async fn a_new_working_set_pays_little_for_the_old_and_replaces_it() {
    let mut workspace = Workspace::new();
    let both = scatter(&workspace.chunks, 600, 1);
    let (old, new) = both.split_at(300);
    let (waits_blind, bytes_blind) = workspace.measure("no hint", new).await;
    workspace.session(old).await;
    let (waits, bytes) = workspace.measure("all new", new).await;
    assert!(waits <= waits_blind + 1.0);
    assert!(bytes <= bytes_blind + (1 << 20) + (32 << 10), "only its table and its opening");
    let mixed = scatter(&both[150..450], 300, 2);
    assert!(workspace.measure("half new", &mixed).await.0 < waits_blind * 0.7);

    workspace.session(new).await;
    assert!(workspace.measure("new, learnt", new).await.0 < 20.0);
    assert!(workspace.measure("old, kept", old).await.0 < 20.0);
    workspace.session(new).await;
    workspace.session(new).await;
    assert!(workspace.measure("old, forgotten", old).await.0 > 100.0);
}

#[tokio::test(start_paused = true)]
async fn the_hint_outlives_the_packs_that_it_was_copied_from() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 300, 1);
    workspace.session(&chunks[..250]).await;
    let (steward, member) = (workspace.resume().await, workspace.resume().await);
    member.read(&chunks[200..]).await;
    steward.reader.note_reads(member.reader.take_reads().unwrap());
    let pack = |n: u64| workspace.volume.pack(repack(100 + n), n * 500..(n + 1) * 500, 4000);
    let moved: Vec<_> = (0..100).flat_map(pack).collect();
    let chunks: Vec<_> = chunks.iter().map(|(id, _)| moved[id.number as usize]).collect();
    let old: Vec<_> = (0..100).map(|n| repack(n).to_string()).collect();
    workspace.volume.objects.delete(&old).await.unwrap();

    assert!(workspace.pause(&steward).await);
    let mount = workspace.resume().await;
    mount.read(&chunks).await;
    assert_eq!(mount.reader.counters().hinted, 250);
}

#[tokio::test(start_paused = true)]
async fn damaged_copies_give_way_to_the_originals() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 50, 1);
    workspace.session(&chunks).await;
    let object = workspace.hint.unwrap().object;
    let mut body = workspace.volume.body(object).to_vec();
    body[30_000] ^= 1;
    workspace.volume.objects.overwrite(&object.to_string(), body.into());
    let mount = workspace.resume().await;
    mount.read(&chunks).await;
    assert_eq!(mount.reader.counters().hinted, 7);
}

#[tokio::test(start_paused = true)]
async fn a_lost_hint_or_a_garbled_report_is_no_obstacle() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 50, 1);
    workspace.session(&chunks).await;
    let lost = workspace.hint.unwrap();
    workspace.volume.objects.overwrite(&lost.object.to_string(), vec![1; 5000].into());
    let mount = workspace.resume().await;
    mount.reader.note_reads(vec![0xff; 100].into());
    mount.read(&chunks).await;
    assert!(workspace.pause(&mount).await);
    assert!(mount.reader.block(workspace.hint.unwrap(), Urgency::Foreground).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_first_reads_of_a_resume_find_their_copies_there() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 3000, 1);
    workspace.session(&chunks).await;
    assert_eq!(workspace.measure("the first few", &chunks[..10]).await.0, 0.0);
    let (waits, _) = workspace.measure("all, shuffled", &scatter(&chunks, 3000, 2)).await;
    assert!(waits < 7.0);
}

#[tokio::test(start_paused = true)]
async fn larger_chunks_are_fetched_ahead_only_for_a_mount_that_reads_them_again() {
    const LENGTH: usize = 600_000;
    let mut workspace = Workspace::new();
    let larger = workspace.volume.pack(repack(100), 100_000..100_120, LENGTH);
    let (small, larger) = (scatter(&workspace.chunks, 60, 1), scatter(&larger, 120, 1));
    let chunks: Vec<_> = small.iter().zip(&larger).flat_map(|(a, b)| [*a, *b]).collect();
    assert!(workspace.session(&chunks).await);
    assert!(workspace.hint.unwrap().offset < 300_000, "only the small ones are copied");
    assert!(!workspace.session(&chunks).await, "the same reads make the same hint");

    let (waits, bytes) = workspace.measure("the same", &chunks).await;
    assert!(waits < 12.0 && bytes < 66 * LENGTH as u64);
    let others: Vec<_> = small.iter().zip(&larger[60..]).flat_map(|(a, b)| [*a, *b]).collect();
    assert!(workspace.measure("other large ones", &others).await.1 < 68 * LENGTH as u64);
    assert!(workspace.measure("no large ones", &small).await.1 < 2 * LENGTH as u64);
}

#[tokio::test(start_paused = true)]
async fn among_peers_a_mount_is_sent_only_the_larger_chunks_that_it_reads() {
    const LENGTH: usize = 600_000;
    let (mut workspace, switch) = (Workspace::new(), Switch::default());
    let larger = workspace.volume.pack(repack(100), 100_000..100_060, LENGTH);
    let larger = scatter(&larger, 60, 1);
    assert!(workspace.session(&larger).await);
    let mounts = Vec::from_iter((1..=5).map(|me| switch.mount(&workspace.volume, me, 5)));
    mounts.iter().for_each(|mount| mount.reader.follow_hint(workspace.hint.unwrap()));
    sleep(4 * LATENCY).await;
    let received = || mounts[1].reader.counters().bytes_from_peers;
    let (before, waits) = (received(), mounts[1].read(&larger[..20]).await);
    sleep(100 * LATENCY).await;
    assert!(waits < 10.0, "their owners have fetched them ahead");
    assert!(received() - before < 22 * LENGTH as u64);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_overtakes_the_table_still_gets_its_copy() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 50, 1);
    workspace.session(&chunks).await;
    let mount = workspace.volume.mount(MEMORY);
    mount.reader.follow_hint(workspace.hint.unwrap());
    sleep(LATENCY * 3 / 4).await;
    assert!(mount.read(&chunks).await < 0.5);
}

#[tokio::test(start_paused = true)]
async fn what_was_written_last_is_in_the_opening_until_a_session_leaves_it_unread() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 1500, 1);
    let (written, read) = chunks.split_at(5);
    let steward = workspace.resume().await;
    steward.read(&read[..1000]).await;
    steward.reader.note_written(written.iter().copied());
    assert!(workspace.pause(&steward).await);
    assert_eq!(workspace.measure("written last", written).await.0, 0.0);
    assert!(workspace.session(&read[1000..]).await);
    assert!(workspace.measure("left unread", written).await.0 > 3.0);
}

#[tokio::test(start_paused = true)]
async fn the_opening_goes_to_the_mount_that_read_first() {
    let mut workspace = Workspace::new();
    let chunks = scatter(&workspace.chunks, 3000, 1);
    let steward = workspace.resume().await;
    for share in chunks.chunks(300) {
        let member = workspace.resume().await;
        member.read(share).await;
        steward.reader.note_reads(member.reader.take_reads().unwrap());
    }
    assert!(workspace.pause(&steward).await);
    assert_eq!(workspace.measure("the first mount's", &chunks[..10]).await.0, 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_has_prepared_for_work_waits_for_nothing_that_the_last_one_read() {
    const LENGTH: usize = 600_000;
    let mut workspace = Workspace::new();
    let larger = workspace.volume.pack(repack(100), 100_000..100_040, LENGTH);
    let small = scatter(&workspace.chunks, 1000, 1);
    let [earlier, last] = [0..20, 20..40].map(|some| [&small, &larger[some]].concat());
    assert!(workspace.session(&[&workspace.chunks[..100], &earlier].concat()).await);
    assert!(workspace.session(&last).await);
    let mount = workspace.resume().await;
    mount.reader.prepare_for_work().await;
    assert!(mount.store.usage().bytes_read < 5_000_000 + 21 * LENGTH as u64);
    assert_eq!(mount.read(&last).await, 0.0);
}
