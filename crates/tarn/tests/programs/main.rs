//! Real programs, unchanged, with their steps spread over mounts. Each test ends on a cold one.

mod archives;
mod builds;
mod git;
mod packages;
mod sqlite;

use tarn_testbed::Testbed;

fn testbed() -> Testbed {
    Testbed::with_volume(env!("CARGO_BIN_EXE_tarn"))
}
