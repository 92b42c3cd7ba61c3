//! Counters and rate limits, for the whole store and for each prefix.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use tokio::time::Instant;

use crate::summary::{Summary, Verb};
use crate::{Profile, Settings};

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Counters {
    get: u64,
    head: u64,
    put: u64,
    list: u64,
    delete: u64,
    other: u64,
    pub(crate) bytes_in: u64,
    pub(crate) bytes_out: u64,
    pub(crate) throttled: u64,
    pub(crate) faults: u64,
}

/// Counters, and what those requests would have cost.
#[derive(Serialize)]
pub(crate) struct Bill {
    #[serde(flatten)]
    counters: Counters,
    dollars: f64,
}

impl Counters {
    fn bill(self, profile: Profile) -> Bill {
        let prices = profile.prices();
        let dollars = (self.put + self.list) as f64 * prices.per_write_or_list
            + (self.get + self.head) as f64 * prices.per_read
            + self.bytes_in as f64 * prices.per_byte_in
            + self.bytes_out as f64 * prices.per_byte_out;
        Bill { counters: self, dollars }
    }

    pub(crate) fn requests(&mut self, verb: Verb) -> &mut u64 {
        match verb {
            Verb::Get => &mut self.get,
            Verb::Head => &mut self.head,
            Verb::Put => &mut self.put,
            Verb::List => &mut self.list,
            Verb::Delete => &mut self.delete,
            Verb::Other => &mut self.other,
        }
    }
}

/// A token bucket that holds one second of requests.
#[derive(Debug, Default)]
struct Allowance {
    spent: f64,
    updated_at: Option<Instant>,
}

impl Allowance {
    /// A request that outweighs a second's allowance takes just that, or it could never pass.
    fn take(&mut self, weight: u32, per_second: u32) -> bool {
        let (now, per_second) = (Instant::now(), f64::from(per_second));
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        self.spent = (self.spent - elapsed.as_secs_f64() * per_second).clamp(0.0, per_second);
        let weight = f64::from(weight).min(per_second);
        let is_allowed = self.spent + weight <= per_second;
        self.spent += if is_allowed { weight } else { 0.0 };
        is_allowed
    }
}

#[derive(Debug, Default)]
struct Account {
    counters: Counters,
    reads: Allowance,
    writes: Allowance,
}

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    whole: Account,
    prefixes: HashMap<String, Account>,
}

impl Ledger {
    /// Whether the request is within its rate limit.
    pub(crate) fn admit(&mut self, request: &Summary, settings: &Settings) -> bool {
        let account = match settings.shared_limit {
            true => &mut self.whole,
            false => self.prefixes.entry(request.prefix.clone()).or_default(),
        };
        let (allowance, per_second) = match request.verb.is_write() {
            true => (&mut account.writes, settings.writes_per_second),
            false => (&mut account.reads, settings.reads_per_second),
        };
        per_second == 0 || allowance.take(request.weight, per_second)
    }

    pub(crate) fn count(&mut self, request: &Summary, change: impl Fn(&mut Counters)) {
        change(&mut self.whole.counters);
        change(&mut self.prefixes.entry(request.prefix.clone()).or_default().counters);
    }

    pub(crate) fn total(&self, profile: Profile) -> Bill {
        self.whole.counters.bill(profile)
    }

    pub(crate) fn of_prefix(&self, prefix: &str, profile: Profile) -> Bill {
        self.prefixes.get(prefix).map(|account| account.counters).unwrap_or_default().bill(profile)
    }

    pub(crate) fn by_prefix(&self, profile: Profile) -> BTreeMap<String, Bill> {
        let accounts = self.prefixes.iter();
        accounts.map(|(prefix, account)| (prefix.clone(), account.counters.bill(profile))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_key_of_a_bulk_delete_counts_against_the_limit() {
        let request = http::Request::post("/bucket?delete").body(()).unwrap().into_parts().0;
        let delete = |keys| {
            Summary::of(&request, "<Object><Key>a/b</Key></Object>".repeat(keys).as_bytes(), 1)
        };
        let mut allowance = Allowance::default();
        let taken =
            [1000, 1000, 1000, 1000, 500, 1].map(|it| allowance.take(delete(it).weight, 3500));
        assert_eq!(taken, [true, true, true, false, true, false]);
        assert!(Allowance::default().take(delete(1000).weight, 10));
    }
}
