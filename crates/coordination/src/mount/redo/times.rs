//! Telling a change time that a redo has moved from one that a program has.
//!
//! A redo may date a change afresh, and whatever was built on that change must still hold. But a `touch`, or a `chmod`
//! to the same mode, shows in nothing but the times either. So a redo moves a change time only by whole *strides*,
//! as the clock does once in 65,537 times.

use bytes::Bytes;
use tarn_format::{Attributes, Time, Value};

/// In nanoseconds. It is a prime, so that a coarse clock is no likelier to hit it.
const STRIDE: Time = 65_537;

/// The change time `changed`, moved on until it is no earlier than `earliest`.
pub(super) fn postpone(changed: Time, earliest: Time) -> Time {
    match changed < earliest {
        true => earliest.saturating_add((changed - earliest).rem_euclid(STRIDE)),
        false => changed,
    }
}

/// Whether the attributes that were `then` have become `now` by nothing but redos.
pub(super) fn is_same_or_redated(then: &Option<Bytes>, now: &Option<Bytes>) -> bool {
    let undated = |value: &Option<Bytes>| {
        let attributes = Attributes::decode(value.as_ref()?).ok()?;
        Some(Attributes {
            modified: 0,
            changed: attributes.changed.rem_euclid(STRIDE),
            ..attributes
        })
    };
    undated(then) == undated(now)
}
