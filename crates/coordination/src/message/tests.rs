//! The messages' bytes, and the decoders on bytes that no mount would send, and on those of a later build.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::{env, fs};

use futures::FutureExt;
use tarn_format::{Level, Levels, tagged};
use tarn_host::Link;
use tokio::sync::mpsc::unbounded_channel;

use super::specimens::{LEVELS, greetings, status_replies, to_mount, to_steward};
use super::{Message, Refusal, ToMount, split};

fn encoded(messages: &[impl Message]) -> Vec<Vec<u8>> {
    messages.iter().map(tagged::encode).collect()
}

fn golden_lines(messages: &[impl Message + Debug]) -> String {
    let line = |message| {
        let name: String =
            format!("{message:?}").chars().take_while(|it| it.is_alphabetic()).collect();
        let digits: Vec<_> =
            tagged::encode(&message).iter().map(|it| format!("{it:02x}")).collect();
        format!("{name} {}\n", digits.concat())
    };
    messages.iter().map(line).collect()
}

/// `TARN_BLESS=1` writes the file afresh. A line that has been released must never change.
#[test]
fn every_message_has_its_golden_bytes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/message/golden.txt");
    let lines = [
        golden_lines(&[LEVELS]),
        golden_lines(&greetings()),
        golden_lines(&status_replies()),
        golden_lines(&to_steward()),
        golden_lines(&to_mount()),
    ]
    .join("\n");
    if env::var_os("TARN_BLESS").is_some() {
        fs::write(path, &lines).unwrap();
    }
    let golden = fs::read_to_string(path).unwrap();
    lines.lines().zip(golden.lines()).for_each(|(line, golden)| assert_eq!(line, golden));
    assert_eq!(lines.len(), golden.len());
}

/// The numbers of all the variants of `M`.
fn variants<M: Message>() -> BTreeSet<u8> {
    let is_known = |number: &u8| !tagged::is_unknown_variant::<M>(&tagged::encode(&[number]));
    (0..=u8::MAX).filter(is_known).collect()
}

fn fuzz<M: Message + Debug>(specimens: Vec<M>) {
    let mut reached = BTreeSet::new();
    for bytes in tarn_nonsense::mutants(1, encoded(&specimens)).take(250_000) {
        let Some(message) = <M as Message>::decode(&bytes) else { continue };
        // A few bytes must not be able to claim a great deal of memory. Only a duration can grow at all,
        // by 4 bytes if its nanoseconds carry into its seconds, and no message has more than three.
        let encoded = tagged::encode(&message);
        assert!(encoded.len() <= bytes.len() + 3 * 4, "{message:?}");
        let again = <M as Message>::decode(&encoded).expect("what was accepted is accepted again");
        assert_eq!(format!("{again:?}"), format!("{message:?}"));
        reached.insert(tagged::decode(&encoded[1..]).unwrap());
    }
    assert_eq!(reached, variants::<M>(), "every kind of message needs a specimen");
}

#[test]
fn any_bytes_are_refused_or_are_a_message() {
    fuzz(greetings());
    fuzz(to_steward());
    fuzz(to_mount());
}

/// What a receiver makes of a peer that sends `opening` and `messages`, and hangs up.
fn receive<M: Message + Debug>(opening: Vec<u8>, messages: Vec<Vec<u8>>) -> Vec<String> {
    let ((outgoing, _), (peer, incoming)) = (unbounded_channel(), unbounded_channel());
    let (_, mut receiver) = split(Link { outgoing, incoming, outlet: None, host: None });
    for message in [opening].into_iter().chain(messages) {
        peer.send(message.into()).expect("the link is open");
    }
    let next = || receiver.next::<M>().now_or_never().flatten().map(|it| format!("{it:?}"));
    std::iter::from_fn(next).collect()
}

fn hear_a_later_build<M: Message + Debug>(specimens: Vec<M>) {
    let today = encoded(&specimens);
    let (new_kind, new_field) = (tagged::encode(&(200, "new")), tagged::encode(&(1, [2, 3])));
    // The first byte holds the number of fields.
    let with_news =
        |it: &Vec<u8>| [new_kind.clone(), [&[it[0] + 1], &it[1..], &new_field].concat()];
    let next = Level(Levels::SPOKEN.highest.0 + 1);
    let opening = |lowest| tagged::encode(&Levels { lowest, highest: next });
    let heard =
        receive::<M>(opening(Levels::SPOKEN.highest), today.iter().flat_map(with_news).collect());
    assert_eq!(heard, specimens.iter().map(|it| format!("{it:?}")).collect::<Vec<_>>());
    assert!(receive::<M>(opening(next), today.clone()).is_empty());
    // That is how a build without levels begins.
    assert!(receive::<M>(vec![15], today).is_empty());
}

#[test]
fn the_new_fields_and_kinds_of_a_later_build_are_passed_over() {
    hear_a_later_build(greetings());
    hear_a_later_build(to_steward());
    hear_a_later_build(to_mount());
}

#[test]
fn a_known_kind_of_message_that_is_cut_short_or_holds_an_unknown_variant_ends_the_link() {
    let whole = tagged::encode(&ToMount::Refused(Refusal::Unknown));
    let renewal = to_mount().into_iter().find(|it| matches!(it, ToMount::Renewed { .. }));
    for broken in [tagged::encode(&renewal)[..2].to_vec(), [&whole[..2], &[23]].concat()] {
        let heard =
            receive::<ToMount>(tagged::encode(&Levels::SPOKEN), vec![broken, whole.clone()]);
        assert!(heard.is_empty());
    }
}
