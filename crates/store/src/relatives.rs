//! Reading the objects that a fork has inherited, which stay under its ancestors' prefixes.
//!
//! A [`Store`](crate::Store) learns who those are from the first head that passes through it. Only reads are sent
//! there: whatever a fork writes, lists or deletes is under its own prefix.
//!
//! A fork that has been detached has copies of those objects in a directory of its own, and goes on using their old names.
//! Its snapshots then have that directory as an ancestor.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use tarn_format::{
    Ancestor, Epoch, ForkId, Head, HeadError, KeyError, Kinship, ObjectId, Phase, WriterId,
};

use crate::{
    Backend, Condition, Listing, Object, Page, Progress, RequestError, StoreError, Version,
};

/// Gives the way to the volume with this URL at the same endpoint, or says why there is none.
pub type ConnectToVolume = dyn Fn(&str) -> Result<Arc<dyn Backend>, String> + Send + Sync;

/// What a store knows of its volume's relatives.
#[derive(Default)]
pub(crate) struct Relatives {
    /// The volume's own URL, and the way to others.
    reach: OnceLock<(String, Arc<ConnectToVolume>)>,
    lineage: OnceLock<Lineage>,
    /// Set once any head has shown the fork detached.
    detached: OnceLock<Kinship>,
    /// Set once any head has shown a snapshot with other ancestors, since its volume has been detached.
    redirected: OnceLock<Lineage>,
    /// Set if the first head is to be given for every later one.
    fixed_head: OnceLock<OnceLock<Object>>,
    /// Whether the head that was last read is another volume's, or has been rolled back.
    is_replaced: AtomicBool,
}

#[derive(Clone)]
struct Lineage {
    kinship: Kinship,
    rolled_back_in: Option<Epoch>,
    /// One for each ancestor, made when it is first needed.
    backends: Vec<OnceLock<Result<Arc<dyn Backend>, String>>>,
    /// One for each too, set once a read there has succeeded.
    answered: Vec<OnceLock<()>>,
}

impl Lineage {
    /// What `head` says, unless it is only a claim.
    fn of(head: &Object) -> Option<Self> {
        let head = Head::decode_in_any_phase(&head.bytes).ok();
        let Head { kinship, rolled_back_in, .. } =
            head.filter(|it| it.phase() != Phase::Forking)?;
        let kinship = *kinship.unwrap_or_default();
        let backends = kinship.ancestors.iter().map(|_| OnceLock::new()).collect();
        let answered = vec![OnceLock::new(); kinship.ancestors.len()];
        Some(Self { kinship, rolled_back_in, backends, answered })
    }
}

impl Relatives {
    /// Wraps the volume's own backend.
    pub(crate) fn route(self: &Arc<Self>, own: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Router { own, relatives: self.clone() })
    }

    pub(crate) fn set_reach(&self, url: &str, connect: Arc<ConnectToVolume>) {
        self.reach.get_or_init(|| (url.to_owned(), connect));
    }

    pub(crate) fn reach(&self) -> Result<&(String, Arc<ConnectToVolume>), StoreError> {
        let unknown = || StoreError::Refused("this program has no way to other volumes".into());
        self.reach.get().ok_or_else(unknown)
    }

    pub(crate) fn id(&self) -> ForkId {
        self.lineage.get().map(|it| it.kinship.id).unwrap_or_default()
    }

    pub(crate) fn had_writer(&self, writer: WriterId) -> bool {
        let parent = self.lineage.get().and_then(|it| it.kinship.ancestors.last());
        parent.is_some_and(|parent| writer < parent.next_writer)
    }

    /// The ancestor that the first head gave for `object`, and whether the store has let this process read there.
    /// There is none once a later head has sent reads elsewhere.
    pub(crate) fn first_holder_of(&self, object: ObjectId) -> Option<(&Ancestor, &OnceLock<()>)> {
        let is_as_at_first = self.detached.get().is_none() && self.redirected.get().is_none();
        let Lineage { kinship, answered, .. } = self.lineage.get().filter(|_| is_as_at_first)?;
        kinship.holder_of(object).map(|at| (&kinship.ancestors[at], &answered[at]))
    }

    pub(crate) fn fix_head(&self) {
        self.fixed_head.get_or_init(OnceLock::new);
    }

    pub(crate) fn is_head_fixed(&self) -> bool {
        self.fixed_head.get().is_some()
    }

    pub(crate) fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    fn connect(&self, url: &str) -> Result<Arc<dyn Backend>, String> {
        let (_, connect) = self.reach.get().ok_or(format!("this program has no way to {url}"))?;
        connect(url)
    }

    fn holder_of(&self, key: &str) -> Option<&Result<Arc<dyn Backend>, String>> {
        let Lineage { kinship, backends, .. } = self
            .redirected
            .get()
            .or(self.lineage.get())
            .filter(|lineage| !lineage.backends.is_empty())?;
        let holder = kinship.holder_of(ObjectId::parse(key)?)?;
        Some(backends[holder].get_or_init(|| self.connect(&kinship.ancestors[holder].url)))
    }

    /// Learns from a `later` head of the same volume where a detaching has put the inherited objects.
    fn follow_detaching(&self, later: Lineage) {
        let first = self.lineage.get().filter(|first| first.kinship.id == later.kinship.id);
        let Some(first) = first else { return };
        if later.kinship.adopted.is_some() {
            self.detached.get_or_init(|| later.kinship);
        } else if later.kinship.ancestors != first.kinship.ancestors {
            self.redirected.get_or_init(|| later);
        }
    }

    /// Relatives have one volume id, so only this keeps a mount that has slept through a `destroy`
    /// from joining the next fork under its prefix. One that has slept through a rollback is kept out likewise.
    pub(crate) fn note_head(&self, head: &Object) -> Result<(), RequestError> {
        let Some(later) = Lineage::of(head) else {
            // A volume's keys never change, and this process has opened one of its heads.
            use KeyError::{Missing, Unencrypted, Wrong};
            if self.lineage.get().is_some()
                && let Err(HeadError::Key(Missing | Wrong | Unencrypted)) =
                    Head::decode(&head.bytes)
            {
                self.is_replaced.store(true, Ordering::Relaxed);
                return Err(superseded("replaced"));
            }
            return Ok(());
        };
        let (id, rolled_back_in) = (later.kinship.id, later.rolled_back_in);
        let lineage = self.lineage.get_or_init(|| later.clone());
        let is_replaced = (lineage.kinship.id, lineage.rolled_back_in) != (id, rolled_back_in);
        self.is_replaced.store(is_replaced, Ordering::Relaxed);
        if is_replaced {
            let fate = if lineage.kinship.id == id { "rolled back" } else { "replaced" };
            return Err(superseded(fate));
        }
        self.follow_detaching(later);
        if let Some(fixed) = self.fixed_head.get() {
            fixed.get_or_init(|| head.clone());
        }
        Ok(())
    }
}

fn superseded(fate: &str) -> RequestError {
    RequestError::Refused(format!(
        "the volume has been {fate} since this process first read its head"
    ))
}

const STRAY: &str = "./";

/// The key by which to delete a *stray*: what a killed import or an earlier volume has left under a fork's own prefix,
/// with a name that passes for an ancestor's. Nothing reads such an object, and this key never reaches an adopted copy.
pub fn stray_key(object: ObjectId) -> String {
    format!("{STRAY}{object}")
}

/// Where the object named `key` is, if it has been adopted.
fn adopted_key(kinship: Option<&Kinship>, key: &str) -> Option<String> {
    let (kinship, fork) = (kinship?, kinship?.adopted?);
    ObjectId::parse(key)?
        .is_before_fork(fork)
        .then(|| format!("{}/{key}", kinship.adopted_directory()))
}

struct Router {
    own: Arc<dyn Backend>,
    relatives: Arc<Relatives>,
}

impl Router {
    /// What the volume's own head now says, if anything. It fails only if asking again may help.
    async fn read_lineage(&self, progress: Progress<'_>) -> Result<Option<Lineage>, RequestError> {
        match self.own.get_watched(Head::KEY, None, progress).await {
            Ok(head) => Ok(Lineage::of(&head)),
            Err(RequestError::NotFound | RequestError::Refused(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

#[async_trait]
impl Backend for Router {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        if key == Head::KEY {
            if let Some(head) = self.relatives.fixed_head.get().and_then(OnceLock::get) {
                return Ok(head.clone());
            }
            let head = self.own.get_watched(key, range, progress).await?;
            return self.relatives.note_head(&head).map(|()| head);
        }
        let was_redirected = self.relatives.redirected.get().is_some();
        let adopted = || adopted_key(self.relatives.detached.get(), key);
        let ancestor = match (adopted(), self.relatives.holder_of(key)) {
            (None, Some(ancestor)) => {
                ancestor.as_ref().map_err(|why| RequestError::Refused(why.clone()))?
            }
            (adopted, _) => {
                return self
                    .own
                    .get_watched(adopted.as_deref().unwrap_or(key), range, progress)
                    .await;
            }
        };
        let outcome = ancestor.get_watched(key, range.clone(), progress).await;
        if outcome.is_ok()
            && let Some((_, answered)) =
                ObjectId::parse(key).and_then(|it| self.relatives.first_holder_of(it))
        {
            answered.get_or_init(|| ());
        }
        // A mount that has stalled through a detaching can find its next steward without reading the head, and
        // the reader of a snapshot or a point has no other reason to read it.
        if let Err(RequestError::NotFound | RequestError::Refused(_)) = outcome
            && let Some(later) = self.read_lineage(progress).await?
        {
            self.relatives.follow_detaching(later);
            if adopted().is_some() || self.relatives.redirected.get().is_some() != was_redirected {
                return self.get_watched(key, range, progress).await;
            }
        }
        outcome
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.own.put(key, body, condition).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.own.put_watched(key, body, condition, progress).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        let mut page = self.own.list_page(listing).await?;
        if let Some(kinship) = self.relatives.detached.get() {
            let directory = kinship.adopted_directory();
            for listed in page.listed.iter_mut().filter(|it| it.key.starts_with(&directory)) {
                if let Some(object) = Kinship::parse_adopted(&listed.key) {
                    listed.key = object.to_string();
                }
            }
        }
        Ok(page)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        let kinship = self.relatives.detached.get();
        let copies = Vec::from_iter(keys.iter().filter_map(|key| adopted_key(kinship, key)));
        if !copies.is_empty() {
            self.own.delete(&copies).await.map_err(|error| match error {
                RequestError::PartlyThrottled(_) => RequestError::Throttled,
                error => error,
            })?;
        }
        // A listing gives a stray the same name as a copy, so the caller may mean either.
        let stored = |key: &String| key.strip_prefix(STRAY).unwrap_or(key).to_owned();
        self.own.delete(&Vec::from_iter(keys.iter().map(stored))).await
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(Relatives) = |it| {
    let Relatives {
        // The heir is told its volume's URL, and which head a snapshot's mount has.
        reach: _,
        fixed_head: _,
        // Its first head gives them. If that is another volume's, or rolled back, its secret differs and the heir does not start.
        lineage: _,
        detached: _,
        redirected: _,
        is_replaced: _,
    } = it;
};
