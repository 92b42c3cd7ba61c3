//! Random bytes that get a long way into a decoder, for fuzzing the messages between mounts.
//!
//! Uniform bytes fail at the first tag. In postcard nearly any run of small numbers is some value
//! of any type, so these need no samples, and keep up as the messages change.

use std::{iter, panic, process};

use fastrand::Rng;
use serde::de::DeserializeOwned;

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

/// How many variants the enumeration `T` has, so that a test can check that it met them all.
pub fn variants<T: DeserializeOwned>() -> usize {
    let is_known = |tag: &u8| {
        !matches!(postcard::from_bytes::<T>(&[*tag]), Err(postcard::Error::SerdeDeCustom))
    };
    (0..=u8::MAX).take_while(is_known).count()
}

/// Makes a panic in a background task fail the test, as it would end a real mount.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
}
