//! Which request each of the latest inodes was made for.
//!
//! The kernel sends an heir the requests that a killed daemon had not answered. To fail one that has made its name would leave
//! a lock that nobody holds, so the heir answers it with that inode.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::Mutex;
use tarn_coordination::CallerId;
use tarn_estate::{Estate, Id, Section};
use tarn_format::Ino;

/// More than there are threads that make names at once.
const KEPT_MAX: usize = 4096;

/// The record of that.
pub struct Makings {
    estate: Estate,
    table: Mutex<Table>,
    /// The requests for which an earlier daemon may have made an inode.
    inherited: BTreeSet<u64>,
}

#[derive(Default)]
struct Table {
    /// By thread, until its work begins.
    announced: BTreeMap<u32, Making>,
    /// An attempt may have been thrown away. Its inode then does not exist, unless a later one has replaced it here.
    requests: BTreeMap<Ino, u64>,
    oldest_first: VecDeque<Ino>,
}

/// A request that makes a name.
#[derive(Clone, Copy)]
pub struct Making {
    /// The same whenever it is sent, and no other's.
    pub request: u64,
    /// Whether a daemon that has been killed may have carried it out.
    pub is_in_doubt: bool,
}

impl Makings {
    pub(crate) fn new(estate: Estate) -> Self {
        let left = estate.take::<u64>(Section::Making).unwrap_or_default();
        let table = Table {
            requests: left.iter().map(|(Id(ino, _), request)| (Ino(*ino), *request)).collect(),
            oldest_first: left.keys().map(|Id(ino, _)| Ino(*ino)).collect(),
            ..Table::default()
        };
        Self { estate, table: table.into(), inherited: left.into_values().collect() }
    }

    /// Whether an earlier daemon had got so far with `request`.
    pub fn was_begun(&self, request: u64) -> bool {
        self.inherited.contains(&request)
    }

    /// Says what the next inode that `caller` asks for is for.
    pub fn announce(&self, caller: CallerId, making: Making) {
        if self.estate.is_kept() || !self.inherited.is_empty() {
            let announced = &mut self.table.lock().announced;
            // A request that is refused early leaves its entry.
            if announced.len() >= KEPT_MAX {
                announced.retain(|_, it| it.is_in_doubt);
            }
            announced.insert(caller.0, making);
        }
    }

    /// What has been announced for the running work.
    pub(crate) fn take_announced(&self) -> Option<Making> {
        self.table.lock().announced.remove(&CallerId::current()?.0)
    }

    /// Call it in every attempt at making `ino`.
    pub(crate) fn note(&self, ino: Ino, making: Option<Making>) {
        let mut table = self.table.lock();
        let Some(Making { request, .. }) = making else { return self.forget(&mut table, ino) };
        self.estate.put(Section::Making, ino.0, || request);
        if table.requests.insert(ino, request).is_none() {
            table.oldest_first.push_back(ino);
        }
        if table.oldest_first.len() > KEPT_MAX
            && let Some(oldest) = table.oldest_first.pop_front()
        {
            self.forget(&mut table, oldest);
        }
    }

    pub(crate) fn is_for(&self, ino: Ino, making: Making) -> bool {
        self.table.lock().requests.get(&ino) == Some(&making.request)
    }

    fn forget(&self, table: &mut Table, ino: Ino) {
        if table.requests.remove(&ino).is_some() {
            self.estate.remove(Section::Making, ino.0);
        }
    }
}
