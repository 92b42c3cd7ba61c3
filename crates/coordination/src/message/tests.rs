//! The decoders, on bytes that no mount would send, and on those of a later build.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt::Debug;

use bytes::Bytes;
use futures::FutureExt;
use tarn_host::Link;
use tokio::sync::mpsc::unbounded_channel;

use super::{Greeting, Message, PROTOCOL_VERSION, ToMount, ToSteward, split};

fn fuzz<M: Message + Debug>() {
    let mut variants = BTreeSet::new();
    for bytes in tarn_nonsense::messages(1).take(250_000) {
        let Some(message) = M::decode(&bytes) else { continue };
        // A few bytes must not be able to claim a great deal of memory.
        let encoded = message.encode();
        assert!(encoded.len() <= bytes.len(), "{message:?}");
        let again = M::decode(&encoded).expect("what was accepted is accepted again");
        assert_eq!(format!("{again:?}"), format!("{message:?}"));
        variants.insert(encoded[0]);
    }
    assert_eq!(variants.len(), tarn_nonsense::variants::<M>(), "only {variants:?} were reached");
}

#[test]
fn any_bytes_are_refused_or_are_a_message() {
    fuzz::<Greeting>();
    fuzz::<ToSteward>();
    fuzz::<ToMount>();
}

/// The longest message of each kind, of many at random.
fn specimens<M: Message>() -> Vec<Vec<u8>> {
    let messages = tarn_nonsense::messages(1).take(250_000).filter_map(|bytes| M::decode(&bytes));
    let mut encoded: Vec<_> = messages.map(|message| message.encode().to_vec()).collect();
    encoded.sort_by_key(|bytes| (bytes[0], Reverse(bytes.len())));
    encoded.dedup_by_key(|bytes| bytes[0]);
    encoded
}

/// What a receiver makes of a peer that sends `messages` and hangs up.
fn receive<M: Message + Debug>(version: u32, messages: Vec<Vec<u8>>) -> Vec<String> {
    let ((outgoing, _), (peer, incoming)) = (unbounded_channel(), unbounded_channel());
    let (_, mut receiver) = split(Link { outgoing, incoming });
    for message in [version.encode()].into_iter().chain(messages.into_iter().map(Bytes::from)) {
        peer.send(message).expect("the link is open");
    }
    let next = || receiver.next::<M>().now_or_never().flatten().map(|it| format!("{it:?}"));
    std::iter::from_fn(next).collect()
}

fn hear_a_later_build<M: Message + Debug>() {
    let today = specimens::<M>();
    let new_kind = vec![tarn_nonsense::variants::<M>() as u8, 1, 2, 3];
    let with_news = |bytes: &Vec<u8>| [new_kind.clone(), [&bytes[..], &[1, 200, 7]].concat()];
    let later = today.iter().flat_map(with_news).collect();
    let heard = receive::<M>(PROTOCOL_VERSION, later);
    assert_eq!(heard.len(), today.len());
    assert_eq!(heard, receive::<M>(PROTOCOL_VERSION, today.clone()));
    assert!(receive::<M>(PROTOCOL_VERSION + 1, today).is_empty());
}

#[test]
fn the_new_fields_and_kinds_of_a_later_build_are_passed_over() {
    hear_a_later_build::<ToSteward>();
    hear_a_later_build::<ToMount>();
}

#[test]
fn a_known_kind_of_message_that_is_cut_short_ends_the_link() {
    let is_renewal =
        |bytes: &Vec<u8>| matches!(ToMount::decode(bytes), Some(ToMount::Renewed { .. }));
    let whole = specimens::<ToMount>().into_iter().find(is_renewal).expect("there is a specimen");
    let heard = receive::<ToMount>(PROTOCOL_VERSION, vec![whole[..2].to_vec(), whole]);
    assert!(heard.is_empty());
}
