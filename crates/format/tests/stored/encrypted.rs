//! What an encrypted volume stores, and what it refuses of a store that can put checksums right.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use tarn_format::*;

use crate::golden::golden;
use crate::samples::{self, CHUNK, FRAMING, SEGMENT, VOLUME};

const USER: SecretKey = SecretKey([1; 32]);
const FILE: Identity = Identity::Chunk(CHUNK);

fn head(own: u8, parent: Option<&Head>) -> Head {
    let keys = Keys::new(SecretKey([own; _]), parent.and_then(|it| it.keys.as_deref()), &USER);
    Head { level: Level::THIRD, keys: Some(keys.into()), ..samples::head() }
}

fn fork() -> Head {
    head(3, Some(&head(2, None)))
}

fn store(head: &Head) -> Bytes {
    Keychain::default().encrypt_head(head.encode()).unwrap()
}

fn open(keychain: &Keychain, stored: Bytes) -> Result<Head, Option<KeyError>> {
    Head::decode(&keychain.decrypt_head(stored))
        .map_err(|error| if let HeadError::Key(error) = error { Some(error) } else { None })
}

/// `frame` with one bit changed, and the checksum that goes with that under `label`.
fn forged(label: &[u8], frame: &[u8], bit: usize) -> Vec<u8> {
    let mut covered = frame[..frame.len() - 8].to_vec();
    covered[bit / 8] ^= 1 << (bit % 8);
    let sum = checksum(CrcAlgorithm::Crc64Nvme, &[label, &covered].concat());
    [&covered, &sum.to_le_bytes()[..]].concat()
}

#[test]
fn the_stored_forms_stay_readable() {
    let (head, framing) = (fork(), fork().framing());
    for stored in golden("encrypted-head", store(&head)) {
        assert_eq!(open(&Keychain::new(vec![USER]), stored), Ok(head.clone()));
    }
    for ((name, codec), content) in [("plain", 2), ("zstd", 3)].into_iter().zip(samples::contents())
    {
        for frame in golden(&format!("encrypted-chunk-{name}"), framing.encode(FILE, &content)) {
            assert_eq!((frame[0], framing.decode(FILE, &frame)), (codec, Ok(content.clone())));
        }
    }
    let pinned = Pinned { runs: head.manifest.runs.clone(), others: Vec::new() };
    let pin = Pin { fork: "s3://bucket/fork".into(), base: Base::new(&head, pinned.clone()) };
    for stored in golden("encrypted-pin", pin.encode()) {
        let found = Pin::decode(PinKey { digest: pin.base.digest(), fork: ForkId(9) }, &stored);
        assert_eq!(found.as_ref(), Ok(&pin));
        assert_eq!(found.unwrap().base.pinned(&framing), Ok(pinned.clone()));
    }
    assert!(Base::new(&samples::head(), pinned).pinned(&framing).is_err());
    let terms = vec![Term { epoch: Epoch(3), nonce: 4, revision: 5 }];
    let block = terms[0].block();
    for stored in golden("encrypted-term-block", block.encode(&framing, &terms)) {
        assert_eq!(block.decode(&framing, &stored), Some(terms.clone()));
    }
    assert_eq!(block.decode(&framing, &block.encode(&FRAMING, &terms)), None);
}

#[test]
fn bases_of_one_length_have_different_digests() {
    let digest = |number| {
        let others = vec![ObjectId::Repack { epoch: Epoch(1), number }];
        Base::new(&fork(), Pinned { runs: Vec::new(), others }).digest()
    };
    assert_ne!(digest(1), digest(2));
}

#[test]
fn a_head_says_what_is_wrong_with_the_keys() {
    let with = |keys: &[SecretKey], stored| open(&Keychain::new(keys.into()), stored).map(drop);
    let other = SecretKey([9; _]);
    assert_eq!(with(&[], store(&fork())), Err(Some(KeyError::Missing)));
    assert_eq!(with(std::slice::from_ref(&other), store(&fork())), Err(Some(KeyError::Wrong)));
    assert_eq!(with(&[other, USER], store(&fork())), Ok(()));
    for in_the_clear in [samples::head(), fork()] {
        assert_eq!(with(&[USER], in_the_clear.encode()), Err(Some(KeyError::Unencrypted)));
    }
    assert_eq!(with(&[USER], store(&fork()).slice(..100)), Err(None));
    let keyless = Keychain::new(vec![USER]).encrypt_head(samples::head().encode());
    assert_eq!(keyless, Err(KeyError::Unencrypted));
}

#[test]
fn no_bit_of_a_head_or_a_frame_can_be_changed() {
    let (stored, knowing) = (store(&fork()), Keychain::new(vec![USER]));
    open(&knowing, stored.clone()).unwrap();
    let (start, frame) = stored.split_at(8);
    for bit in 0..(frame.len() - 8) * 8 {
        let forgery = Bytes::from([start, &forged(&[0], frame, bit)].concat());
        assert!(open(&Keychain::new(vec![USER]), forgery.clone()).is_err(), "{bit}");
        assert!(open(&knowing, forgery).is_err(), "{bit}");
    }
    let (framing, label) = (fork().framing(), postcard::to_stdvec(&(1u8, VOLUME, CHUNK)).unwrap());
    for frame in samples::contents().map(|content| framing.encode(FILE, &content)) {
        for bit in 0..(frame.len() - 8) * 8 {
            let refusal = framing.verify(FILE, &forged(&label, &frame, bit).into());
            assert_eq!(refusal, Err(Damaged("it was not written with the volume's key")), "{bit}");
        }
    }
}

#[test]
fn a_frame_cannot_be_given_another_identity_or_be_replaced_by_a_plain_one() {
    let (framing, other) = (fork().framing(), ChunkId { number: 1, ..CHUNK });
    let label = postcard::to_stdvec(&(1u8, VOLUME, other)).unwrap();
    let relabelled = forged(&label, &forged(&label, &framing.encode(FILE, b"bytes"), 0), 0);
    let refusal = Err(Damaged("it was not written with the volume's key"));
    assert_eq!(framing.decode(Identity::Chunk(other), &relabelled.into()), refusal);
    assert_eq!(framing.decode(FILE, &FRAMING.encode(FILE, &[0; 100])), refusal);
}

#[test]
fn a_fork_reads_what_it_inherits_and_nobody_else_reads_what_it_writes() {
    let parent = head(2, None);
    let [sibling, fork, parent] = [head(4, Some(&parent)), fork(), parent].map(|it| it.framing());
    let reads = |reader: &Framing, writer: &Framing, identity| {
        reader.decode(identity, &writer.encode(identity, b"bytes")).is_ok()
    };
    assert!(reads(&fork, &parent, FILE));
    assert!(!reads(&parent, &fork, FILE) && !reads(&sibling, &fork, FILE));
    let batches = Identity::Block(SEGMENT, 0);
    assert!(reads(&fork, &fork, batches) && !reads(&fork, &parent, batches));
}

#[test]
fn only_a_chunk_comes_out_differently_each_time() {
    let (framing, batches) = (fork().framing(), Identity::Block(SEGMENT, 0));
    assert_ne!(framing.encode(FILE, b"bytes"), framing.encode(FILE, b"bytes"));
    assert_eq!(framing.encode(batches, b"bytes"), framing.encode(batches, b"bytes"));
    let nonce = |content| framing.encode(batches, content).slice(5..29);
    assert_ne!(nonce(b"bytes"), nonce(b"other"));
    let taken = framing.encode(FILE, b"bytes").len();
    assert_ne!(framing.encode_unlike(FILE, b"bytes", taken).len(), taken);
}
