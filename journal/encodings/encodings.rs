//! Size, and time to encode and decode, of the usual messages. Run it with `cargo run --release`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tarn_format::*;

#[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
struct Claim(#[n(0)] KeyRange, #[n(1)] KeyRange, #[n(2)] bool);

#[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
struct Beat(#[n(0)] Duration, #[n(1)] bool, #[n(2)] bool, #[n(3)] u64);

#[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
struct Loose(#[cbor(n(0), with = "tagged::shared")] Arc<Batch>, #[cbor(n(1), with = "tagged::shared")] Vec<Bytes>);

#[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
#[rustfmt::skip]
enum Message {
    #[n(0)] Kept(#[n(0)] u64),
    #[n(1)] Heartbeat(#[n(0)] Beat),
    #[n(2)] Acquire(#[n(0)] u64, #[n(1)] Vec<Claim>),
    #[n(3)] Keep(#[n(0)] Vec<Loose>, #[n(1)] Option<u64>),
}

/// What prost needs for the same four.
#[rustfmt::skip]
mod wire {
    use prost::Message as _;
    use super::*;

    #[derive(prost::Message)] struct Top { #[prost(oneof = "Kind", tags = "1,2,3,4")] kind: Option<Kind> }
    #[derive(prost::Oneof)] enum Kind { #[prost(uint64, tag = 1)] Kept(u64), #[prost(message, tag = 2)] Beat(WireBeat), #[prost(message, tag = 3)] Acquire(Acquire), #[prost(message, tag = 4)] Keep(Keep) }
    #[derive(prost::Message)] struct WireBeat(#[prost(uint64)] u64, #[prost(bool)] bool, #[prost(bool)] bool, #[prost(uint64)] u64);
    #[derive(prost::Message)] struct Acquire(#[prost(uint64)] u64, #[prost(message, repeated)] Vec<WireClaim>);
    #[derive(prost::Message)] struct WireClaim(#[prost(bytes)] Vec<u8>, #[prost(bytes)] Vec<u8>, #[prost(bytes)] Vec<u8>, #[prost(bytes)] Vec<u8>, #[prost(bool)] bool);
    #[derive(prost::Message)] struct Keep(#[prost(message, repeated)] Vec<WireLoose>, #[prost(uint64, optional)] Option<u64>);
    #[derive(prost::Message)] struct WireLoose(#[prost(uint32)] u32, #[prost(uint64)] u64, #[prost(uint64)] u64, #[prost(message, repeated)] Vec<WireChange>, #[prost(message, repeated)] Vec<WireChunk>, #[prost(uint64)] u64, #[prost(bytes = "bytes", repeated)] Vec<Bytes>);
    #[derive(prost::Message)] struct WireChange(#[prost(bytes)] Vec<u8>, #[prost(bytes = "bytes", optional)] Option<Bytes>);
    #[derive(prost::Message)] struct WireChunk(#[prost(uint64)] u64, #[prost(uint32)] u32, #[prost(uint64)] u64, #[prost(uint32)] u32);

    pub fn encode(message: &Message) -> Vec<u8> {
        let key = |key: &Key| key.as_bytes().to_vec();
        let loose = |Loose(b, frames): &Loose| WireLoose(b.id.writer.0, b.id.sequence, b.stamp,
            b.changes.iter().map(|c| WireChange(key(&c.0), c.1.clone())).collect(),
            b.chunks.iter().map(|c| WireChunk(c.ino.0, c.id.writer.0, c.id.number, c.length)).collect(), b.freed_bytes, frames.clone());
        let kind = match message {
            Message::Kept(it) => Kind::Kept(*it),
            Message::Heartbeat(b) => Kind::Beat(WireBeat(b.0.as_nanos() as u64, b.1, b.2, b.3)),
            Message::Acquire(n, all) => Kind::Acquire(Acquire(*n, all.iter().map(|c| WireClaim(key(&c.0.start), key(&c.0.end), key(&c.1.start), key(&c.1.end), c.2)).collect())),
            Message::Keep(all, receipt) => Kind::Keep(Keep(all.iter().map(loose).collect(), *receipt)),
        };
        Top { kind: Some(kind) }.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Message {
        let key = Key::from_bytes;
        let loose = |l: WireLoose| Loose(Arc::new(Batch { id: BatchId { writer: WriterId(l.0), sequence: l.1 }, stamp: l.2,
            changes: l.3.into_iter().map(|c| (key(&c.0), c.1)).collect(),
            chunks: l.4.iter().map(|c| InlineChunk { ino: Ino(c.0), id: ChunkId { writer: WriterId(c.1), number: c.2 }, length: c.3 }).collect(), freed_bytes: l.5 }), l.6);
        match Top::decode(bytes).unwrap().kind.unwrap() {
            Kind::Kept(it) => Message::Kept(it),
            Kind::Beat(b) => Message::Heartbeat(Beat(Duration::from_nanos(b.0), b.1, b.2, b.3)),
            Kind::Acquire(a) => Message::Acquire(a.0, a.1.iter().map(|c| Claim(key(&c.0)..key(&c.1), key(&c.2)..key(&c.3), c.4)).collect()),
            Kind::Keep(k) => Message::Keep(k.0.into_iter().map(loose).collect(), k.1),
        }
    }
}

fn keep(changes: u64, frame: usize) -> Message {
    let (ino, writer) = (Ino(1 << 30), WriterId(7));
    let change = |n| (Key::new(Ino(ino.0 + n), Part::Entry(b"main.rs")), Some(vec![7; 45].into()));
    let frames: Vec<Bytes> = (frame > 0).then(|| vec![9; frame].into()).into_iter().collect();
    let chunk = InlineChunk { ino, id: ChunkId { writer, number: 3 << 30 }, length: frame as u32 };
    let (changes, chunks) = ((0..changes).map(change).collect(), vec![chunk; frames.len()]);
    let batch = Batch { id: BatchId { writer, sequence: 5000 }, stamp: 90_000, changes, chunks, freed_bytes: 0 };
    Message::Keep(vec![Loose(batch.into(), frames)], Some(5000))
}

type Codec = (&'static str, fn(&Message) -> Vec<u8>, fn(&[u8]) -> Message);

fn main() {
    let name = Key::new(Ino(1 << 30), Part::Entry(b"main.rs"));
    let messages = [
        ("receipt", Message::Kept(5000)),
        ("heartbeat", Message::Heartbeat(Beat(Duration::new(9000, 123_456_789), true, true, 700))),
        ("acquire", Message::Acquire(700, vec![Claim(name.alone(), Key::all_of(name.ino()), true)])),
        ("3 changes", keep(3, 0)),
        ("4 changes, 4 KiB", keep(4, 4096)),
        ("4 changes, 256 KiB", keep(4, 256 << 10)),
        ("1,000 changes", keep(1000, 0)),
    ];
    let codecs: [Codec; 5] = [
        ("postcard", |it| postcard::to_stdvec(it).unwrap(), |it| postcard::from_bytes(it).unwrap()),
        ("minicbor, plain", |it| minicbor::to_vec(it).unwrap(), |it| tagged::decode(it).unwrap()),
        ("minicbor, as used", |it| tagged::encode(it), |it| tagged::decode(it).unwrap()),
        ("prost", wire::encode, wire::decode),
        ("by name", |it| rmp_serde::to_vec_named(it).unwrap(), |it| rmp_serde::from_slice(it).unwrap()),
    ];
    for (title, message) in &messages {
        let mut best = [Duration::MAX; 5];
        // The best of many short turns, so that a busy machine favours nobody.
        for _ in 0..300 {
            for ((_, encode, decode), best) in codecs.iter().zip(&mut best) {
                let began = Instant::now();
                (0..50).for_each(|_| drop(black_box(decode(&Bytes::from(encode(black_box(message)))))));
                *best = (began.elapsed() / 50).min(*best);
            }
        }
        print!("{title:20}");
        for ((codec, encode, decode), best) in codecs.iter().zip(best) {
            assert_eq!(decode(&encode(message)), *message);
            print!(" | {codec}: {} B, {} ns", encode(message).len(), best.as_nanos());
        }
        println!();
    }
}
