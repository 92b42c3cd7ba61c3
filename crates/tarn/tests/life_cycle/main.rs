//! The store holds what is live and little else, whatever the volume has been through.

mod churn;
mod copies;
mod fast_log;
mod forks;
mod forks_that_mount;
mod hints;
mod history;
mod import;
mod moving;
mod orphans;
mod quotas;
mod undo;

use tarn_testbed::Testbed;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const MIB: u64 = 1 << 20;

/// With no history, so that nothing but what a test is about keeps an object.
fn testbed() -> Testbed {
    Testbed::without_history(TARN)
}

/// Bytes that do not compress.
fn noise(random: &mut fastrand::Rng, length: u64) -> Vec<u8> {
    let mut bytes = vec![0; length as usize];
    random.fill(&mut bytes);
    bytes
}
