//! Sharing between mounts, with peers that are honest, dead, paused or hostile.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tarn_chunks::Peer;
use tarn_format::{ObjectId, WriterId};
use tarn_host::{Channel, DialError, Link, Network, Secret};
use tarn_store::{Condition, Urgency};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::fixture::{Chunk, MEMORY, Mount, QUEUED_PACK, THROTTLED_KEY, Volume, repack, scatter};

/// A network with no delay, on which a writer's address is its id.
#[derive(Clone, Default)]
pub(crate) struct Switch(Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Link>>>>);

pub(crate) struct Port {
    switch: Switch,
    address: String,
    dialled: tokio::sync::Mutex<mpsc::UnboundedReceiver<Link>>,
}

impl Switch {
    pub(crate) fn port(&self, writer: u32) -> Arc<Port> {
        let (sender, dialled) = mpsc::unbounded_channel();
        self.0.lock().insert(writer.to_string(), sender);
        Arc::new(Port {
            switch: self.clone(),
            address: writer.to_string(),
            dialled: dialled.into(),
        })
    }

    /// Mount `me` of `count`.
    pub(crate) fn mount(&self, volume: &Volume, me: u32, count: u32) -> Mount {
        let mount = volume.mount_on(Some(self.port(me)), MEMORY);
        let peers = (1..=count).map(|n| Peer { writer: WriterId(n), address: n.to_string() });
        mount.reader.set_peers(WriterId(me), WriterId(1), peers.collect());
        mount
    }
}

#[async_trait]
impl Network for Port {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn trust(&self, _: &Secret) {}

    async fn dial(&self, address: &str, _: Channel) -> Result<Link, DialError> {
        let (near, far) = Link::pair();
        let listener = self.switch.0.lock().get(address).cloned().ok_or(DialError::Refused)?;
        listener.send(far).map(|()| near).map_err(|_| DialError::Refused)
    }

    async fn accept(&self, _: Channel) -> Link {
        match self.dialled.lock().await.recv().await {
            Some(link) => link,
            None => pending().await,
        }
    }
}

fn segment(slot: u64) -> ObjectId {
    ObjectId::Segment { writer: WriterId(2), slot }
}

/// One chunk in each of ten segments of writer 2.
pub(crate) fn fresh_chunks(volume: &Volume) -> Vec<Chunk> {
    (0..10).flat_map(|slot| volume.pack(segment(slot), slot..slot + 1, 1000)).collect()
}

/// A request as it is on the wire.
fn request(number: u64, start: u64, end: u64) -> Bytes {
    tarn_format::tagged::encode(&(number, (repack(1), start, end), true)).into()
}

#[tokio::test(start_paused = true)]
async fn twenty_five_mounts_take_from_the_store_about_what_one_does() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let chunks: Vec<_> =
        (0..3).flat_map(|n| volume.pack(repack(n), n * 2000..(n + 1) * 2000, 4000)).collect();
    let chunks = scatter(&chunks, 300, 1);
    let alone = volume.mount(MEMORY);
    alone.read(&chunks).await;
    let mounts: Vec<_> = (1..=25).map(|me| switch.mount(&volume, me, 25)).collect();
    let orders: Vec<_> = (0..25).map(|seed| scatter(&chunks, 300, seed)).collect();
    join_all(mounts.iter().zip(&orders).map(|(mount, order)| mount.read(order))).await;
    let bytes: u64 = mounts.iter().map(|mount| mount.store.usage().bytes_read).sum();
    assert!(bytes <= alone.store.usage().bytes_read * 3 / 2);
    assert!(mounts.iter().filter(|mount| mount.gets() > 0).count() > 2, "the work is spread");
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_queueing_at_the_store_is_not_joined_there_unless_it_may_be_cut_off() {
    for is_in_touch in [true, false] {
        let (volume, switch) = (Volume::new(), Switch::default());
        let chunks = volume.pack(repack(QUEUED_PACK), 0..1, 1000);
        let mounts: Vec<_> = (1..=5).map(|me| switch.mount(&volume, me, 5)).collect();
        if is_in_touch {
            join_all(mounts.iter().map(|mount| mount.store.read_if_present("absent"))).await;
        }
        join_all(mounts.iter().map(|mount| mount.read(&chunks))).await;
        let fallbacks = mounts.iter().map(|mount| mount.reader.counters().peer_fallbacks);
        assert_eq!(fallbacks.sum::<u64>(), if is_in_touch { 0 } else { 4 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_throttled_peer_puts_an_end_to_a_guess_but_not_to_upkeep() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let chunks = fresh_chunks(&volume);
    let (asker, author) = (switch.mount(&volume, 1, 2), switch.mount(&volume, 2, 2));
    let _ = author.store.direct().put(THROTTLED_KEY, "".into(), Condition::Absent).await;
    asker.reader.prefetch([chunks[0]]);
    sleep(Duration::from_secs(2)).await;
    assert_eq!((asker.gets(), author.gets()), (0, 0));
    asker.reader.frames(&chunks[..1], Urgency::Background).await.unwrap();
    assert_eq!((asker.gets(), author.gets()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn fresh_bytes_come_from_their_writer() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let chunks = fresh_chunks(&volume);
    let mounts: Vec<_> = (1..=5).map(|me| switch.mount(&volume, me, 5)).collect();
    (0..10).for_each(|slot| mounts[1].reader.remember(segment(slot), volume.body(segment(slot))));
    assert_eq!(mounts[3].read(&chunks).await, 0.0);
    assert!(mounts.iter().all(|mount| mount.gets() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_small_chunk_comes_from_its_author_without_the_strangers_around_it() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let pack = ObjectId::Pack { writer: WriterId(2), number: 1 };
    let [committed, packed] = [(segment(1), 0..500), (pack, 500..1000)]
        .map(|(object, numbers)| volume.pack(object, numbers, 1000));
    let (reader, author) = (switch.mount(&volume, 1, 2), switch.mount(&volume, 2, 2));
    let served = || author.reader.counters().bytes_served;
    // It lies across two spans.
    reader.read(&committed[32..33]).await;
    assert_eq!(served(), u64::from(committed[32].1.length));
    reader.reader.fragment(packed[7].0, packed[7].1).await.unwrap();
    assert_eq!(served(), 2 * u64::from(packed[7].1.length));
    reader.read(&packed[8..9]).await;
    let neighbours = served() - 2 * u64::from(packed[7].1.length);
    assert_eq!(neighbours, 128 << 10, "a whole file in a pack still brings its nearest neighbours");
    assert_eq!(reader.gets(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_peer_fetches_a_whole_block_and_sends_little_of_it_until_more_is_read() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let chunks = volume.pack(ObjectId::Pack { writer: WriterId(2), number: 1 }, 0..2000, 4000);
    let (reader, owner) = (switch.mount(&volume, 1, 2), switch.mount(&volume, 2, 2));
    reader.read(&chunks[..1]).await;
    assert_eq!(reader.read(&chunks[200..201]).await, 0.0, "it is in the same megabyte");
    assert_eq!((reader.gets(), owner.gets()), (0, 1));
    assert_eq!(owner.reader.counters().bytes_served, 2 * (128 << 10));
    let waits_alone = volume.mount(MEMORY).read(&chunks).await;
    assert!(reader.read(&chunks).await <= waits_alone);
}

#[tokio::test(start_paused = true)]
async fn a_dead_peer_costs_nothing_and_is_used_again_when_it_is_back() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let (chunks, mount) = (fresh_chunks(&volume), switch.mount(&volume, 1, 2));
    assert!(mount.read(&chunks[..5]).await < 5.2);
    let _back = switch.mount(&volume, 2, 2);
    sleep(Duration::from_secs(5)).await;
    mount.read(&chunks[5..]).await;
    assert_eq!(mount.gets(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_paused_peer_is_waited_for_once_and_briefly() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let _never_accepts = switch.port(2);
    assert!(switch.mount(&volume, 1, 2).read(&fresh_chunks(&volume)).await < 11.2);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_stalls_or_lies_changes_no_answer() {
    let replies: [fn(u8) -> Vec<u8>; 4] = [
        |_| vec![0],
        |number| vec![1, number],
        |number| [&[1, number][..], &[7; 1 << 20]].concat(),
        |_| vec![0xff; 20],
    ];
    for reply in replies {
        let (volume, switch) = (Volume::new(), Switch::default());
        let port = switch.port(2);
        tokio::spawn(async move {
            let mut link = port.accept(Channel::Bulk).await;
            while let Some(request) = link.incoming.recv().await {
                let _ = link.outgoing.send(reply(request[0]).into());
            }
        });
        let mount = switch.mount(&volume, 1, 2);
        assert!(mount.read(&fresh_chunks(&volume)).await < 55.0);
        assert_eq!(mount.gets(), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn absurd_requests_close_the_link() {
    let (volume, switch) = (Volume::new(), Switch::default());
    let (mount, attacker) = (switch.mount(&volume, 1, 1), switch.port(9));
    let junk = Bytes::from_static(&[0xff; 40]);
    for message in
        [junk, request(1, 5, 2), request(1, 0, 1 << 30), request(1, u64::MAX - 1, u64::MAX)]
    {
        let mut link = attacker.dial("1", Channel::Bulk).await.unwrap();
        link.outgoing.send(message).unwrap();
        assert_eq!(link.incoming.recv().await, None);
    }
    assert_eq!(mount.gets(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_asks_and_never_reads_is_sent_only_so_much() {
    let (volume, switch) = (Volume::new(), Switch::default());
    volume.pack(repack(1), 0..4, 1 << 20);
    let mount = switch.mount(&volume, 1, 1);
    let link = switch.port(9).dial("1", Channel::Bulk).await.unwrap();
    for number in 0..1000 {
        let _ = link.outgoing.send(request(number, 0, 128));
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(mount.reader.counters().bytes_served, 16 << 20);
    assert!(link.outgoing.is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_peer_whose_room_is_taken_by_others_does_not_blame_the_store() {
    let (volume, switch) = (Volume::new(), Switch::default());
    volume.pack(repack(1), 0..4, 1 << 20);
    let (chunks, mount) = (fresh_chunks(&volume), switch.mount(&volume, 1, 2));
    let _author = switch.mount(&volume, 2, 2);
    let mut paused = Vec::new();
    for port in 7..10 {
        let link = switch.port(port).dial("2", Channel::Bulk).await.unwrap();
        (0..4).for_each(|number| link.outgoing.send(request(number, 0, 128)).unwrap());
        paused.push(link);
    }
    sleep(Duration::from_millis(200)).await;
    assert!(mount.read(&chunks[..1]).await < 6.0);
}
