//! The decoders, on bytes that no mount would send.

use std::collections::BTreeSet;
use std::fmt::Debug;

use super::{Greeting, Message, ToMount, ToSteward};

fn fuzz<M: Message + Debug>() {
    let mut variants = BTreeSet::new();
    for bytes in tarn_nonsense::messages(1).take(200_000) {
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
