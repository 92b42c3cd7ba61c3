//! Every decoder, on damaged bytes and on nonsense that has a valid checksum.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tarn_format::*;

use crate::samples::{self, CHUNK, FRAMING, SEGMENT, VOLUME};

static POSITIONAL_HEAD: Bytes = Bytes::from_static(include_bytes!("golden/head"));
const BLOCK: Identity = Identity::Block(SEGMENT, 0);

/// `original` with a few stretches replaced, by bytes that favour huge lengths.
fn mutated(original: Bytes) -> impl Strategy<Value = Bytes> {
    let bytes = proptest::collection::vec(prop_oneof![any::<u8>(), Just(0xff), 0..3u8], 0..10);
    proptest::collection::vec((any::<Index>(), 0..10usize, bytes), 1..4).prop_map(move |edits| {
        let mut bytes = original.to_vec();
        for (at, length, replacement) in edits {
            let start = at.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + length), replacement);
        }
        bytes.into()
    })
}

fn segment_content() -> Bytes {
    let stored = samples::segment();
    let length = u32::from_le_bytes(*stored.first_chunk().unwrap()) as usize;
    FRAMING.decode(BLOCK, &stored.slice(4..4 + length)).unwrap()
}

/// A [`BLOCK`] with any codec and body, and the right checksum.
fn forge(covered: &[u8]) -> Bytes {
    let checked = [&postcard::to_stdvec(&(2u8, VOLUME, SEGMENT, 0u64)).unwrap(), covered].concat();
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &checked);
    [covered, &checksum.to_le_bytes()].concat().into()
}

fn compressed_frame() -> Bytes {
    let frame = FRAMING.encode(BLOCK, &samples::contents()[1]);
    frame.slice(..frame.len() - 8)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn a_damaged_head_is_refused(bytes in mutated(samples::head().encode())) {
        prop_assert_eq!(Head::decode(&bytes).is_ok(), bytes == samples::head().encode());
    }

    #[test]
    fn a_damaged_segment_is_refused_unless_only_its_chunks_are(bytes in mutated(samples::segment())) {
        if let Ok(decoded) = segment::decode(&FRAMING, SEGMENT, &bytes) {
            prop_assert_eq!(Ok(decoded), segment::decode(&FRAMING, SEGMENT, &samples::segment()));
        }
    }

    #[test]
    fn a_forged_frame_decodes_within_bounds(covered in mutated(compressed_frame())) {
        let length = FRAMING.decode(BLOCK, &forge(&covered)).map_or(0, |it| it.len());
        prop_assert!(length <= frame::CONTENT_BYTES_MAX);
    }

    #[test]
    fn a_forged_head_that_decodes_can_be_written_again(
        content in mutated(samples::head_content(&samples::full_head().encode())),
    ) {
        if let Ok(head) = Head::decode(&samples::stored_head(FORMAT_VERSION, &content)) {
            prop_assert_eq!(samples::head_content(&head.encode()), content);
            prop_assert_eq!(Head::decode(&head.encode()).unwrap(), head);
        }
    }

    #[test]
    fn a_damaged_positional_head_is_refused(bytes in mutated(POSITIONAL_HEAD.clone())) {
        prop_assert_eq!(Head::decode(&bytes).is_ok(), bytes == POSITIONAL_HEAD);
    }

    #[test]
    fn a_forged_positional_head_that_decodes_can_be_written_again(
        content in mutated(samples::head_content(&POSITIONAL_HEAD)),
    ) {
        if let Ok(head) = Head::decode(&samples::stored_head(1, &content)) {
            let again = Head::decode(&head.encode()).unwrap();
            prop_assert_eq!(again, Head { level: Level::FIRST, ..head });
        }
    }

    #[test]
    fn a_forged_segment_does_no_harm(content in mutated(segment_content())) {
        let metadata = FRAMING.encode(BLOCK, &content);
        let stored = [&(metadata.len() as u32).to_le_bytes()[..], &metadata].concat();
        let decoded = segment::decode(&FRAMING, SEGMENT, &stored.into());
        for durable in decoded.map_or(Vec::new(), |segment| segment.batches) {
            prop_assert_eq!(durable.place_changes().count(), durable.batch.chunks.len());
        }
    }

    #[test]
    fn any_bytes_may_be_read_as_any_value(
        bytes in select(samples::changes()).prop_flat_map(|it| mutated(it.1.unwrap_or_default())),
    ) {
        fn round_trip<T: Value + PartialEq>(bytes: &[u8]) -> bool {
            T::decode(bytes).ok().is_none_or(|value| T::decode(&value.encode()) == Ok(value))
        }
        prop_assert!(round_trip::<Attributes>(&bytes) && round_trip::<Entry>(&bytes));
        prop_assert!(round_trip::<Extent>(&bytes) && round_trip::<Place>(&bytes));
        prop_assert!(round_trip::<Tally>(&bytes) && round_trip::<Vec<FileLock>>(&bytes));
    }

    #[test]
    fn a_key_has_only_one_spelling(
        bytes in select(samples::changes()).prop_flat_map(|it| mutated(it.0.as_bytes().to_vec().into())),
    ) {
        let key = Key::from_bytes(&bytes);
        let respelled = key.part().map_or(key.clone(), |part| Key::new(key.ino(), part));
        prop_assert_eq!(format!("{respelled:?}"), format!("{key:?}"));
        prop_assert_eq!(respelled, key);
    }
}

#[test]
fn an_intact_frame_of_another_identity_is_refused() {
    let other_chunk = ChunkId { number: CHUNK.number + 1, ..CHUNK };
    let identities = [
        (VOLUME, Identity::Head),
        (VOLUME, Identity::Chunk(CHUNK)),
        (VOLUME, Identity::Chunk(other_chunk)),
        (VolumeId(1), Identity::Chunk(CHUNK)),
        (VOLUME, BLOCK),
        (VOLUME, Identity::Block(SEGMENT, 1)),
        (VOLUME, Identity::Block(samples::objects()[1], 0)),
        (VolumeId(1), BLOCK),
    ];
    for (written, (volume, identity)) in identities.iter().enumerate() {
        let frame = Framing::plain(*volume).encode(*identity, &samples::contents()[1]);
        for (read, (volume, identity)) in identities.iter().enumerate() {
            assert_eq!(Framing::plain(*volume).decode(*identity, &frame).is_ok(), written == read);
        }
    }
}

#[test]
fn a_frame_that_would_decompress_past_the_limit_is_refused() {
    let bomb = zstd::bulk::compress(&vec![0; frame::CONTENT_BYTES_MAX + 1], 1).unwrap();
    assert!(FRAMING.decode(BLOCK, &forge(&[&[1], &bomb[..]].concat())).is_err());
}
