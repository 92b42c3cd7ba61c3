//! A user without privileges pushes one dimension of the filesystem as far as it will go, and
//! nobody else may come to harm. `siege` says what that means, and the attacks are in `names`,
//! `attributes`, `bytes` and `handles`.
//!
//! The attacks do not know Tarn's limits. Each asks for too much, and takes what it is given.

mod attacker;
mod attributes;
mod bystander;
mod bytes;
mod handles;
mod inventory;
mod names;
mod siege;

use attacker::Scale;
use siege::{Watched, withstand};

/// Makes two tests of each attack: a quick one, and one at full size for `scripts/test-long.sh`.
macro_rules! attacks {
    ($($module:ident::$attack:ident),* $(,)?) => {
        mod quick {
            use super::*;
            $(#[test]
            fn $attack() {
                withstand($module::$attack, Scale::Quick, Watched::No);
            })*
        }
        mod full {
            use super::*;
            $(#[test]
            #[ignore = "takes minutes"]
            fn $attack() {
                withstand($module::$attack, Scale::Full, Watched::No);
            })*
        }
    };
}

attacks! {
    names::long_and_odd_names,
    names::a_deep_chain,
    names::chains_stacked_by_renames,
    names::hard_and_symbolic_links,
    attributes::xattrs_with_a_long_shared_prefix,
    attributes::xattrs_with_random_names,
    attributes::tiny_and_huge_xattrs,
    attributes::odd_times_and_modes,
    bytes::a_file_in_fragments,
    bytes::hole_punches,
    bytes::sizes_and_offsets_at_the_limit,
    bytes::appends_that_together_pass_the_limit,
    bytes::unclosed_writes_to_many_files,
    bytes::unclosed_fragments_of_many_files,
    bytes::enormous_calls,
    handles::many_locks,
    handles::many_waiters_for_locks,
    handles::many_unlinked_open_files,
    handles::many_open_directories,
    handles::many_sequential_readers,
    handles::crowding_the_bystanders,
    handles::killed_in_the_middle_of_everything,
}

/// A watcher is told the whole path of everything that changes.
#[test]
#[ignore = "takes minutes"]
fn a_deep_chain_that_is_being_watched() {
    withstand(names::a_deep_chain, Scale::Full, Watched::Yes);
}
