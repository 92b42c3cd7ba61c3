//! Which mounts an [`Expulsion`] is for.

use tarn_format::{Expulsion, WriterId};
use tarn_host::machine_of;

/// Every mount reads the head before anything else, so it keeps only so many.
const EXPULSIONS_MAX: usize = 128;

/// Whether `expulsion` is for the mount at `address` whose first id was `first`.
pub(crate) fn covers(expulsion: &Expulsion, address: &str, first: WriterId) -> bool {
    first < expulsion.before
        && (expulsion.address == address || expulsion.address == machine_of(address))
}

/// Whether `expulsions` say all that `expulsion` does.
pub(crate) fn includes(expulsions: &[Expulsion], expulsion: &Expulsion) -> bool {
    expulsions.iter().any(|it| it.address == expulsion.address && it.before >= expulsion.before)
}

/// Adds `expulsion`, which must be news, in place of any earlier one for its address.
pub(crate) fn add(expulsions: &mut Vec<Expulsion>, expulsion: Expulsion) {
    expulsions.retain(|it| it.address != expulsion.address);
    expulsions.push(expulsion);
    expulsions.drain(..expulsions.len().saturating_sub(EXPULSIONS_MAX));
}

#[cfg(test)]
#[test]
fn an_expulsion_is_for_the_earlier_mounts_at_its_address_and_the_oldest_expulsions_go() {
    let expulsion =
        |address: &str, before| Expulsion { address: address.into(), before: WriterId(before) };
    let is_covered =
        |address, first| covers(&expulsion(address, 5), "10.0.0.7:7400", WriterId(first));
    assert!(is_covered("10.0.0.7", 4) && is_covered("10.0.0.7:7400", 4));
    assert!(!is_covered("10.0.0.7", 5));
    assert!(!is_covered("10.0.0.7:740", 4) && !is_covered("10.0.0", 4));

    let mut expulsions = Vec::new();
    (0..=EXPULSIONS_MAX)
        .for_each(|machine| add(&mut expulsions, expulsion(&machine.to_string(), 5)));
    add(&mut expulsions, expulsion("1", 6));
    assert_eq!(expulsions.len(), EXPULSIONS_MAX);
    assert!(includes(&expulsions, &expulsion("1", 5)) && includes(&expulsions, &expulsion("2", 5)));
    assert!(
        !includes(&expulsions, &expulsion("0", 5)) && !includes(&expulsions, &expulsion("2", 6))
    );
}
