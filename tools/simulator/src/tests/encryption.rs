//! An encrypted volume keeps every promise, under the same faults as any other.

use tarn_format::Quota;

use super::seeds;
use crate::{Plan, run};

/// `TARN_ENCRYPTED_SEEDS=FIRST..END` runs others.
#[test]
fn random_plans_hold_with_fast_logs_sleep_and_quotas() {
    for seed in seeds("TARN_ENCRYPTED_SEEDS", 0..24) {
        let plan = match seed % 4 {
            0 => Plan::from_seed(seed),
            1 => Plan::with_fast_log_from_seed(seed),
            2 => Plan::from_seed(seed).with_sleep_from_seed(seed),
            _ => Plan {
                quota: Some(Quota { bytes: Some(1 << 50), inodes: Some(1 << 30) }),
                ..Plan::from_seed(seed)
            },
        };
        let outcome = run(&Plan { is_encrypted: true, ..plan }, seed);
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
}
