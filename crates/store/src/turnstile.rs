//! How many operations may be out at once, and so how many connections they hold.
//!
//! Foreground writes need no turn: a lane and an upload each have a window of their own, and a
//! commit must never wait behind reads.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::{Store, StoreError};

const STEP: Duration = Duration::from_secs(1);
const SLOTS: u32 = 256;
/// How many run at once while the store keeps up.
const READS_AT_EASE: u32 = 256;
const BACKGROUND_AT_EASE: u32 = 64;
/// And while it does not. Reads go from the first figure to the second as the pushback grows.
const READS_STRAINED: [u32; 2] = [16, 4];
const BACKGROUND_STRAINED: u32 = 2;

/// A queue of operations. Fewer are let through by making each take more of the slots.
pub(crate) struct Turnstile {
    head: Mutex<()>,
    slots: Semaphore,
}

#[derive(Default)]
pub(crate) struct Turnstiles {
    reads: Turnstile,
    background: Turnstile,
}

impl Default for Turnstile {
    fn default() -> Self {
        Self { head: Mutex::new(()), slots: Semaphore::new(SLOTS as usize) }
    }
}

impl Turnstile {
    async fn pass(&self, at_once: impl FnOnce() -> u32) -> SemaphorePermit<'_> {
        // Decided at the head of the queue, so that a long queue gives way at once.
        let _head = self.head.lock().await;
        self.slots.acquire_many(SLOTS / at_once()).await.expect("it is never closed")
    }
}

impl Store {
    pub(crate) async fn background_turn(&self) -> SemaphorePermit<'_> {
        let at_once = || if self.is_strained() { BACKGROUND_STRAINED } else { BACKGROUND_AT_EASE };
        self.turnstiles.background.pass(at_once).await
    }

    /// For a read that a program is waiting for. It waits for as long as those ahead get anywhere.
    pub(crate) async fn read_turn(&self) -> Result<SemaphorePermit<'_>, StoreError> {
        let [most, least] = READS_STRAINED;
        let at_once = || match self.is_strained() {
            true => {
                let fitting = Duration::from_secs(2).div_duration_f32(self.pushback());
                (fitting as u32).clamp(least, most)
            }
            false => READS_AT_EASE,
        };
        let mut turn = pin!(self.turnstiles.reads.pass(at_once));
        let answers = || self.meter.readings.lock().verdicts;
        let (mut fruitless, mut answered) = (Duration::ZERO, answers());
        // In steps, since time for which this process was paused says nothing about the store.
        while fruitless < self.patience {
            if let Ok(turn) = timeout(STEP, &mut turn).await {
                return Ok(turn);
            }
            let before = std::mem::replace(&mut answered, answers());
            fruitless = if answered == before { fruitless + STEP } else { Duration::ZERO };
        }
        Err(StoreError::Unavailable("earlier reads have had no reply".to_owned()))
    }
}
