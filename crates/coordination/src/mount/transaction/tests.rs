use std::collections::BTreeMap;

use tarn_host::TokioHost;

use super::*;
use crate::Unavailable;
use crate::mount::joining::tests::mount;

const KEYS: u64 = 40;

fn key(number: u64) -> Key {
    Key::new(Ino::ROOT, Part::Extent(number))
}

#[tokio::test(start_paused = true)]
async fn a_scan_shows_the_keys_from_before_its_transaction_whatever_scans_came_first() {
    let (mount, host) = (mount().await, TokioHost::seeded(0));
    let below = |bound: u64| host.random() % bound;
    let mut model = BTreeMap::<Key, Bytes>::new();
    for round in 0..500 {
        let density = below(5);
        let changed = mount.transact(|transaction| {
            let mut after = model.clone();
            for _ in 0..200 {
                let start = below(KEYS);
                if below(8) == 0 {
                    let value = (below(4) < density).then(|| host.random().encode());
                    transaction.put_bytes(key(start), value.clone());
                    after.remove(&key(start));
                    after.extend(value.map(|value| (key(start), value)));
                }
                let end = if below(4) == 0 { start + below(KEYS) } else { KEYS };
                let range = key(start)..key(end);
                let limit = [0, 1, 2, 2, 3, 8, 9, usize::MAX][below(8) as usize];
                let Ok(found) = transaction.scan(&range, limit) else { break };
                let expected = model.range(range.clone()).take(limit);
                let expected = expected.map(|(key, value)| (key.clone(), value.clone()));
                assert_eq!(
                    found,
                    Vec::from_iter(expected),
                    "{limit} of {range:?} in round {round}"
                );
            }
            Ok::<_, Unavailable>(after)
        });
        model = changed.await.unwrap();
    }
}
