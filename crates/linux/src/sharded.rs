//! The maps that every request consults, which readers on different processors must not queue for.

use std::hash::Hash;

use dashmap::DashMap;
use foldhash::fast::RandomState;

/// Never use one of its entries while holding another, which may be in the same shard.
pub type Sharded<K, V> = DashMap<K, V, RandomState>;

/// Several for each reader. The default grows with the machine, which an idle mount should not.
const SHARDS: usize = 32;

/// An empty map.
pub fn sharded<K: Eq + Hash, V>() -> Sharded<K, V> {
    DashMap::with_hasher_and_shard_amount(RandomState::default(), SHARDS)
}
