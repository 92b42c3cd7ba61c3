//! Which packs an index uses, from what each of its runs mentions. Points and pins share most of their runs, and each is read once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Key, ObjectId, Part, Place, Run};
use tarn_index::Merge;
use tokio::task::coop::consume_budget;

use crate::UpkeepError;
use crate::liveness::decode;
use crate::moving::Changes;

const RUNS_AT_ONCE: usize = 16;

/// What the runs that have been read so far mention, which never changes.
pub(crate) struct Mentions {
    reader: Reader,
    runs: Mutex<BTreeMap<ObjectId, Arc<Mentioned>>>,
}

/// The objects that one run mentions, in order. A later run may override the entry that does.
struct Mentioned(Box<[(ObjectId, Mention)]>);

/// What an index, or a run, says of an object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mention {
    /// Its pack table has it.
    Listed,
    /// Only a walk can tell whether it is used.
    Unclear,
}

impl Mentions {
    pub(crate) fn new(reader: Reader) -> Self {
        Self { reader, runs: Mutex::default() }
    }

    /// Forgets every run but those that `is_kept`.
    pub(crate) fn retain(&self, is_kept: impl Fn(&ObjectId) -> bool) {
        self.runs.lock().retain(|run, _| is_kept(run));
    }

    /// Notes what `runs` mention, and gives those that are lost or damaged.
    pub(crate) async fn read_all(
        &self,
        runs: Vec<&Run>,
    ) -> Result<BTreeMap<ObjectId, UpkeepError>, UpkeepError> {
        let reads = Vec::from_iter(runs.iter().map(|run| self.of_run(run)));
        let mut outcomes = stream::iter(reads).buffered(RUNS_AT_ONCE).zip(stream::iter(&runs));
        let mut damaged = BTreeMap::new();
        while let Some((outcome, run)) = outcomes.next().await {
            match outcome {
                Err(error) if is_damage(&error) => drop(damaged.insert(run.contents.object, error)),
                outcome => drop(outcome?),
            }
        }
        Ok(damaged)
    }

    /// Those of `objects` that the index of `runs` mentions. It uses none of the others.
    pub(crate) async fn among(
        &self,
        runs: &[Run],
        objects: Vec<ObjectId>,
    ) -> Result<BTreeMap<ObjectId, Mention>, UpkeepError> {
        if objects.is_empty() {
            return Ok(BTreeMap::new());
        }
        let reads = Vec::from_iter(runs.iter().rev().map(|run| self.of_run(run)));
        let latest_first: Vec<_> = stream::iter(reads).buffered(RUNS_AT_ONCE).try_collect().await?;
        let mention = |object| Some((object, latest_first.iter().find_map(|run| run.get(object))?));
        Ok(objects.into_iter().filter_map(mention).collect())
    }

    async fn of_run(&self, run: &Run) -> Result<Arc<Mentioned>, UpkeepError> {
        if let Some(known) = self.runs.lock().get(&run.contents.object) {
            return Ok(known.clone());
        }
        let mut merge =
            Merge::open(&self.reader, std::slice::from_ref(run), Changes::new()).await?;
        let (mut objects, mut listed) = (BTreeSet::new(), BTreeSet::new());
        while let Some((key, value)) = merge.next_change().await? {
            match (key.part(), value) {
                (Some(Part::Pack(object)), value) => {
                    objects.insert(object);
                    listed.extend(value.map(|_| object));
                }
                (_, Some(value)) => objects.extend(mentioned_by(&key, &value)?),
                (_, None) => {}
            }
            consume_budget().await;
        }
        let mention =
            |it| (it, if listed.contains(&it) { Mention::Listed } else { Mention::Unclear });
        let mentioned = Arc::new(Mentioned(objects.into_iter().map(mention).collect()));
        self.runs.lock().insert(run.contents.object, mentioned.clone());
        Ok(mentioned)
    }
}

impl Mentioned {
    fn get(&self, object: ObjectId) -> Option<Mention> {
        self.0.binary_search_by_key(&object, |it| it.0).ok().map(|position| self.0[position].1)
    }
}

/// The object that an entry of the index refers to, whether or not a file still needs that entry.
pub(crate) fn mentioned_by(key: &Key, value: &Bytes) -> Result<Option<ObjectId>, UpkeepError> {
    Ok(match key.part() {
        Some(Part::Pack(object)) => Some(object),
        Some(Part::Chunk(_)) => Some(decode::<Place>(key, value)?.object),
        _ => None,
    })
}

pub(crate) fn is_damage(error: &UpkeepError) -> bool {
    matches!(
        error,
        UpkeepError::Read(ReadError::Missing(_) | ReadError::Damaged(..)) | UpkeepError::Value(_)
    )
}

pub(crate) fn may_hold_chunks(object: &ObjectId) -> bool {
    matches!(object, ObjectId::Pack { .. } | ObjectId::Repack { .. } | ObjectId::Segment { .. })
}
