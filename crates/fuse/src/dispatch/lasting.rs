//! A snapshot never changes, so its kernel may keep every answer for good: attributes, names, absent names and listings.

use fuse_abi::linux::*;
use tarn_fs::{Errno, Result};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::heading::Heading;
use super::replies::Reply;
use super::table::{Effect, Gives};

const YEAR_SECONDS: u64 = 365 * 24 * 3600;

/// The `outcome` of `request`, in a form that the kernel will keep.
pub(super) fn make_lasting(request: Heading, outcome: Result<Reply>) -> Result<Reply> {
    let (entry_valid, attr_valid) = (YEAR_SECONDS, YEAR_SECONDS);
    Ok(match (request.effect, outcome) {
        (Effect::FindsName, Err(Errno(libc::ENOENT))) => {
            Reply::of(&fuse_entry_out { entry_valid, ..FromZeros::new_zeroed() })
        }
        (Effect::FindsName, Ok(reply)) => {
            amend(reply, |it| fuse_entry_out { entry_valid, attr_valid, ..it })
        }
        (Effect::ShowsAttributes, Ok(reply)) => {
            amend(reply, |it| fuse_attr_out { attr_valid, ..it })
        }
        (_, Ok(reply)) if request.gives == Gives::Directory => amend(reply, |it| fuse_open_out {
            open_flags: FOPEN_CACHE_DIR | FOPEN_KEEP_CACHE,
            ..it
        }),
        (_, outcome) => outcome?,
    })
}

fn amend<T: FromBytes + IntoBytes + Immutable>(reply: Reply, change: impl FnOnce(T) -> T) -> Reply {
    let structure = T::read_from_bytes(reply.as_ref()).expect("that is this request's reply");
    reply.with_body(&change(structure))
}
