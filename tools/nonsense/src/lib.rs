//! Random bytes that get a long way into a decoder, for fuzzing the messages between mounts.
//!
//! Uniform bytes fail at the first tag. In postcard nearly any run of small numbers is some value of any type, so
//! [`messages`] needs no samples. CBOR spells out its structure, so [`mutants`] keeps most of a specimen's.

use std::{iter, panic, process};

use fastrand::Rng;
use minicbor::Decoder;
use minicbor::data::Token;

const NUMBERS_MAX: usize = 120;

/// Endless messages, the same for the same `seed`.
pub fn messages(seed: u64) -> impl Iterator<Item = Vec<u8>> {
    let mut random = Rng::with_seed(seed);
    iter::repeat_with(move || {
        // Long structures decode only if few of their numbers are wild.
        let (mut numbers, wildness) = (vec![random.u64(..40)], random.u8(1..100));
        for _ in 0..random.usize(..NUMBERS_MAX) {
            let is_wild = random.u8(..) < wildness;
            numbers.push(if is_wild { wild(&mut random) } else { random.u64(..3) / 2 });
        }
        numbers.iter().flat_map(|number| postcard::to_stdvec(number).unwrap()).collect()
    })
}

/// Small numbers, any numbers, and those at which arithmetic overflows.
fn wild(random: &mut Rng) -> u64 {
    match random.u8(..6) {
        0 => u64::MAX - random.u64(..3),
        1 => u64::from(u32::MAX) - random.u64(..3),
        2 => random.u64(..) >> random.u8(..64),
        _ => random.u64(..6),
    }
}

/// Endless variations on `specimens`, which are in CBOR. They are the same for the same `seed`.
pub fn mutants(seed: u64, specimens: Vec<Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    let mut random = Rng::with_seed(seed);
    iter::repeat_with(move || {
        let (specimen, wildness) = (random.choice(&specimens).unwrap(), random.u8(1..100));
        let mut bytes = mutate(&mut Decoder::new(specimen), wildness, &mut random);
        // These break the structure itself: with lengths that lie or are left open, and items of any type.
        while random.u8(..4) == 0 {
            let at = random.usize(..=bytes.len());
            let end = bytes.len().min(at + random.usize(..3));
            let junk = match random.u8(..4) {
                0 => item(Token::Array(wild(&mut random))),
                1 => item(Token::Bytes(&[0; 30]))[..2].to_vec(),
                2 => item(Token::BeginArray),
                _ => vec![random.u8(..)],
            };
            bytes.splice(at..end, junk);
        }
        bytes
    })
}

/// The next item of `specimen`, with other values in some places, and some lists longer or shorter.
fn mutate(specimen: &mut Decoder, wildness: u8, random: &mut Rng) -> Vec<u8> {
    let is_wild = random.u8(..) < wildness;
    match specimen.decode().unwrap() {
        Token::Array(length) => {
            let mut items: Vec<_> =
                (0..length).map(|_| mutate(specimen, wildness, random)).collect();
            if is_wild && random.bool() {
                let length = random.usize(..items.len() + 3);
                items = items.into_iter().cycle().take(length).collect();
            }
            [item(Token::Array(items.len() as u64)), items.concat()].concat()
        }
        map @ Token::Map(length) => {
            let entries = (0..2 * length).flat_map(|_| mutate(specimen, wildness, random));
            item(map).into_iter().chain(entries).collect()
        }
        token if !is_wild => item(token),
        _ if random.u8(..8) == 0 => item(Token::Null),
        Token::Bool(value) => item(Token::Bool(!value)),
        Token::Bytes(_) => item(Token::Bytes(&vec![random.u8(..3); random.usize(..12)])),
        Token::String(_) => item(Token::String(&"a".repeat(random.usize(..3)))),
        _ => item(Token::U64(wild(random))),
    }
}

fn item(token: Token) -> Vec<u8> {
    minicbor::to_vec(token).unwrap()
}

/// Makes a panic in a background task fail the test, as it would end a real mount.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}
