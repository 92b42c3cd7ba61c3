//! Sending a write several times at once, and taking whichever copy lands first.
//!
//! A program that closes one file after another waits for the store's *mean* latency, and the best
//! of a few tries can be well below that. Whether it is depends on the store, and every copy is
//! paid for. So each race is timed, and a copy is sent only while the timings say that it helps.

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Bucket, Created, Urgency};
use crate::{Backend, Condition, StoreError};

/// Above this, the copies would compete for bandwidth.
const RACED_BYTES_MAX: usize = 512 << 10;
/// A loser that takes this many times as long as the winner has probably collided with it.
const STALLED: u32 = 10;

impl Bucket {
    pub(crate) async fn race_to_create(
        &self,
        key: &str,
        body: Bytes,
        copies_max: u32,
    ) -> Result<Created, StoreError> {
        self.require_conditions_for(key).await?;
        let may_race = self.races && body.len() <= RACED_BYTES_MAX && !self.is_strained();
        let (copies, hedge_delay) = {
            let mut readings = self.meter.readings.lock();
            let copies = readings.races.enter(
                self.host.now(),
                if may_race { copies_max } else { 1 },
                body.len(),
            );
            readings.usage.hedges += u64::from(copies - 1);
            (copies, readings.writes.hedge_delay(body.len() as u64).unwrap_or_default())
        };
        if copies == 1 {
            return self.create(key, body, Urgency::Foreground).await;
        }
        let (landed, first) = oneshot::channel();
        let race = self.clone().send_copies(key.to_owned(), body.clone(), copies, landed);
        self.host.spawn(timeout(self.patience, race).map(drop).boxed());
        let mut first = first.fuse();
        if let Ok(Ok(())) = timeout(hedge_delay * 2, &mut first).await {
            return Ok(Created::Won);
        }
        tokio::select! {
            biased;
            Ok(()) = first => Ok(Created::Won),
            // A refusal speaks only for its own copy: one of the first may have landed.
            settled = self.create(key, body, Urgency::Foreground) => {
                settled.map_err(|error| StoreError::Unavailable(error.to_string()))
            }
        }
    }

    /// The losers run to their end too: abandoning a request costs its connection.
    async fn send_copies(self, key: String, body: Bytes, copies: u32, landed: oneshot::Sender<()>) {
        self.lease.admit(&key, &body).await;
        let sent_at = self.host.now();
        let send = |_| self.meter.put(&key, body.clone(), Condition::Absent);
        let mut answers: FuturesUnordered<_> = (0..copies).map(send).collect();
        let (mut landed, mut winner, mut losers) = (Some(landed), None, Vec::new());
        while let Some(answer) = answers.next().await {
            match landed.take_if(|_| answer.is_ok()) {
                Some(landed) => {
                    let _ = landed.send(());
                    winner = Some(self.host.now() - sent_at);
                }
                None => losers.push(self.host.now() - sent_at),
            }
        }
        let mut readings = self.meter.readings.lock();
        for loser in losers {
            // Stores deal with copies that collide by failing them all, or by stalling the losers.
            let winner = winner.filter(|&winner| loser <= winner * STALLED);
            readings.races.note(winner, loser);
            if winner.is_some() {
                // Going by the winners alone, every ordinary write would look late, and be hedged.
                readings.writes.record(loser, body.len() as u64);
            }
        }
    }
}
