//! Sparing the objects that forks, snapshots, readers and rollbacks still need.
//!
//! # The rule for pins and fences
//!
//! It binds every command that reads or adopts objects, and holds however long a process stalls.
//!
//! 1. **Pin, then check.** A pin counts only if a head that was read after it was written still has the same runs, under
//!    the same ancestors. Whoever deletes or detaches commits a head first, and then lists the pins. So one sees the other.
//! 2. **A pin's name is never used again** once anybody may have asked to delete it, since that request can land at any
//!    time. Whoever has lost a pin has only the right to start again at 1, under a new name.
//! 3. **Whoever adopts objects secures them, and then proves that the pin was never lost.** A fork keeps its pin, and
//!    proves that by replacing its claim, which is retired before the pin is taken. A rollback writes a [`Fence`], and then
//!    reads its pin. Without the proof, the command fails. A reader needs none, since it checks all that it reads.
//!    So a fork's first mount may read early, but not write: see `volume/src/fork/mounted.rs`.
//! 4. **A deleter takes a pin for gone only on the word of a listing**, and heeds the fences in that same listing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Fence, Head, ObjectId, Phase, Pin, PinKey, Pinned, Run};
use tarn_store::{Store, StoreError};
use tokio::sync::OnceCell;
use tokio::task::yield_now;

use crate::UpkeepError;
use crate::liveness::{Fact, Unfinished};
use crate::mentions::{Mention, Mentions, may_hold_chunks};
use crate::moving::Changes;
use crate::walk::Walk;

const READS_MAX: usize = 16;
/// The runs of so many bases are read side by side.
const BASES_AT_ONCE: usize = 64;

/// One volume's pins. It remembers what each base holds, which never changes.
pub struct Pins {
    store: Store,
    reader: Reader,
    bases: Mutex<BTreeMap<u64, Arc<Known>>>,
    mentions: Mentions,
    last_heeded: AtomicUsize,
}

struct Known {
    pinned: Pinned,
    /// The packs that its runs refer to, which take a pass over them to find.
    packs: OnceCell<BTreeSet<ObjectId>>,
}

/// What the pins with one digest hold.
enum Hold {
    Nothing,
    Base(Arc<Known>),
    /// They are damaged or cannot be read, or there has been a rollback, so nothing is known to be safe to delete.
    Everything,
}

/// The pins on a volume, in order.
pub async fn list_pins(store: &Store) -> Result<Vec<PinKey>, StoreError> {
    Ok(list(store).await?.0)
}

/// Its fences, oldest first.
pub(crate) async fn list_fences(store: &Store) -> Result<Vec<Fence>, StoreError> {
    Ok(list(store).await?.1)
}

async fn list(store: &Store) -> Result<(Vec<PinKey>, Vec<Fence>), StoreError> {
    let listing = store.list(PinKey::DIRECTORY, None).await?;
    let keys = || listing.iter().map(|listed| listed.key.as_str());
    let pins = keys().filter_map(PinKey::parse).filter(|key| !key.stands_for_fence());
    Ok((pins.collect(), keys().filter_map(Fence::parse).collect()))
}

fn is_segment(object: &ObjectId) -> bool {
    matches!(object, ObjectId::Segment { .. })
}

pub(crate) fn is_pack(object: &ObjectId) -> bool {
    matches!(object, ObjectId::Pack { .. } | ObjectId::Repack { .. })
}

impl Pins {
    /// With nothing read yet.
    pub fn new(store: Store, reader: Reader) -> Self {
        let mentions = Mentions::new(reader.clone());
        Self { store, reader, bases: Mutex::default(), mentions, last_heeded: AtomicUsize::new(0) }
    }

    /// How many pins there were when it last looked for what they hold.
    pub fn last_heeded(&self) -> usize {
        self.last_heeded.load(Ordering::Relaxed)
    }

    /// Those of `objects` that no fork needs, or ever will. `head` must have been committed before
    /// this is called, and must be retired or else use none of them.
    pub async fn unpinned(
        &self,
        head: &Head,
        mut objects: Vec<ObjectId>,
    ) -> Result<Vec<ObjectId>, UpkeepError> {
        match self.spare_pinned(head, &mut objects).await {
            Ok(()) => {}
            Err(error @ (UpkeepError::Store(_) | UpkeepError::Read(ReadError::Store(_)))) => {
                return Err(error);
            }
            Err(UpkeepError::UnknownPins) => objects.retain(is_segment),
            Err(error) => {
                tracing::warn!("keeping every pack, since a pin cannot be followed: {error}");
                objects.retain(|object| !is_pack(object));
            }
        }
        Ok(objects)
    }

    /// Takes the others out of `objects`. It fails where [`Self::unpinned`] would spare some only because it cannot tell who needs them.
    pub(crate) async fn spare_pinned(
        &self,
        head: &Head,
        objects: &mut Vec<ObjectId>,
    ) -> Result<(), UpkeepError> {
        if !head.has_pins() || objects.iter().all(is_segment) {
            return Ok(());
        }
        let mut bases = Vec::new();
        for hold in self.holds(head).await? {
            match hold {
                Hold::Base(known) => bases.push(known),
                Hold::Nothing => {}
                Hold::Everything => return Err(UpkeepError::UnknownPins),
            }
        }
        let pinned = || bases.iter().map(|known| &known.pinned);
        let runs = pinned().flat_map(|it| &it.runs).map(|run| &run.contents.object);
        let named = BTreeSet::from_iter(runs.chain(pinned().flat_map(|it| &it.others)));
        self.mentions.retain(|run| named.contains(run));
        objects.retain(|object| !named.contains(object));
        for bases in bases.chunks(BASES_AT_ONCE) {
            if !objects.iter().any(is_pack) {
                break;
            }
            self.spare_packs(bases, objects).await?;
        }
        Ok(())
    }

    /// Takes out of `objects` those that any of `bases` lists, or has a live chunk in.
    async fn spare_packs(
        &self,
        bases: &[Arc<Known>],
        objects: &mut Vec<ObjectId>,
    ) -> Result<(), UpkeepError> {
        let runs = bases.iter().flat_map(|known| &known.pinned.runs);
        let runs = BTreeMap::from_iter(runs.map(|run| (run.contents.object, run)));
        let mut damaged = self.mentions.read_all(runs.into_values().collect()).await?;
        if let Some((_, error)) = damaged.pop_first() {
            return Err(error);
        }
        for known in bases {
            let (runs, suspects) = (&known.pinned.runs, objects.iter().copied());
            let mentioned = self.mentions.among(runs, suspects.filter(may_hold_chunks).collect());
            let mentioned = mentioned.await?;
            if mentioned.values().any(|mention| *mention == Mention::Unclear) {
                let packs = known.packs.get_or_try_init(|| packs_of(&self.reader, runs)).await?;
                objects.retain(|object| !packs.contains(object));
            } else {
                objects.retain(|object| !mentioned.contains_key(object));
            }
            // The leases' messages share the thread.
            yield_now().await;
        }
        Ok(())
    }

    /// The pins, unless a rollback has fenced `head` off.
    async fn list_for(&self, head: &Head) -> Result<Option<Vec<PinKey>>, StoreError> {
        let (pins, fences) = list(&self.store).await?;
        let is_fenced = fences.iter().any(|fence| fence.0 > head.next_writer);
        // No rollback can follow a retired head.
        Ok((!is_fenced || head.phase() == Phase::Retired).then_some(pins))
    }

    async fn holds(&self, head: &Head) -> Result<Vec<Hold>, StoreError> {
        let Some(pins) = self.list_for(head).await? else { return Ok(vec![Hold::Everything]) };
        self.last_heeded.store(pins.len(), Ordering::Relaxed);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for key in pins {
            groups.entry(key.digest).or_default().push(key);
        }
        self.bases.lock().retain(|digest, _| groups.contains_key(digest));
        let holds = stream::iter(groups).map(|(digest, keys)| self.hold_of(head, digest, keys));
        holds.buffered(READS_MAX).try_collect().await
    }

    async fn hold_of(
        &self,
        head: &Head,
        digest: u64,
        keys: Vec<PinKey>,
    ) -> Result<Hold, StoreError> {
        if let Some(known) = self.bases.lock().get(&digest) {
            return Ok(Hold::Base(known.clone()));
        }
        let mut hold = Hold::Nothing;
        let mut unread = Vec::new();
        for key in keys {
            let Some(stored) = self.store.read_if_present(&key.to_string()).await? else {
                unread.push(key);
                continue;
            };
            let open = |Pin { base, .. }| match base.owner == (head.volume, head.fork_id()) {
                true => base.pinned(self.reader.framing()),
                false => Ok(Pinned::default()),
            };
            match Pin::decode(key, &stored.bytes).and_then(open) {
                Ok(pinned) => {
                    let known = Arc::new(Known { pinned, packs: OnceCell::new() });
                    self.bases.lock().insert(digest, known.clone());
                    return Ok(Hold::Base(known));
                }
                Err(why) => {
                    tracing::error!("object {key} is damaged: {why}");
                    hold = Hold::Everything;
                }
            }
        }
        if unread.is_empty() {
            return Ok(hold);
        }
        let Some(pins) = self.list_for(head).await? else { return Ok(Hold::Everything) };
        if let Some(key) = pins.iter().find(|it| unread.contains(it)) {
            tracing::warn!("object {key} is listed, but cannot be read");
            hold = Hold::Everything;
        }
        Ok(hold)
    }
}

/// The objects that `runs` list or have a live chunk in. The pack table is not enough: a writer that died may have
/// left places in a pack that it never entered there.
pub async fn packs_of(reader: &Reader, runs: &[Run]) -> Result<BTreeSet<ObjectId>, UpkeepError> {
    let mut walk = Walk::open(reader, runs, Changes::new(), Unfinished::Live).await?;
    let mut packs = BTreeSet::new();
    while let Some(entry) = walk.next().await? {
        packs.extend(match entry.fact {
            Fact::Pack(object, _) => Some(object),
            Fact::LiveChunk(chunk) => Some(chunk.place.object),
            Fact::Inode(..) | Fact::Dead | Fact::Other => None,
        });
        tokio::task::coop::consume_budget().await;
    }
    Ok(packs)
}
