//! Checking, in the indexes themselves, that nothing uses what is about to be given up.
//!
//! The history tells what its points need from numbers and horizons. One slip in those must not cost a file.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::Reader;
use tarn_format::{Manifest, ObjectId, Timeline};
use tokio::task::yield_now;

use crate::UpkeepError;
use crate::holders::Holders;
use crate::mentions::{Mentions, is_damage, may_hold_chunks};
use crate::pins::packs_of;

/// Finds out what one volume's indexes use. It reads a run once, however many points share it.
pub struct Audit {
    reader: Reader,
    mentions: Mentions,
}

/// The latest index that uses an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastUser {
    /// The earlier point with this number.
    Point(u64),
    /// The volume as it is.
    Present,
}

/// What an audit says of its suspects.
#[derive(Default)]
pub struct Findings {
    /// Those that the present index uses, or a point for which they are not retained.
    pub misfiled: BTreeMap<ObjectId, LastUser>,
    /// Those that a damaged point is late enough to use, though they are not retained for it.
    pub doubtful: BTreeSet<ObjectId>,
    /// Why points could not be read.
    pub damage: Vec<UpkeepError>,
}

impl Audit {
    /// With nothing read yet.
    pub fn new(reader: Reader) -> Self {
        Self { mentions: Mentions::new(reader.clone()), reader }
    }

    /// Looks for `suspects` in the `present` index, and in the points for which `timeline` does not retain them.
    pub async fn check(
        &self,
        timeline: &Timeline,
        present: &Manifest,
        suspects: &BTreeSet<ObjectId>,
    ) -> Result<Findings, UpkeepError> {
        let earlier = timeline.points.iter().map(|it| (LastUser::Point(it.number), &it.manifest));
        let indexes = Vec::from_iter(earlier.chain([(LastUser::Present, present)]));
        let runs = indexes.iter().flat_map(|(_, manifest)| &manifest.runs);
        let runs = BTreeMap::from_iter(runs.map(|run| (run.contents.object, run)));
        self.mentions.retain(|run| runs.contains_key(run));
        let damaged_runs = match suspects.iter().any(may_hold_chunks) {
            true => self.mentions.read_all(runs.into_values().collect()).await?,
            false => BTreeMap::new(),
        };

        let holders = Holders::of(&timeline.points);
        let mut kept_for = BTreeMap::from_iter(suspects.iter().map(|object| (*object, Vec::new())));
        for retained in timeline.retained.iter().filter(|it| suspects.contains(&it.object)) {
            kept_for.entry(retained.object).or_default().push(holders.needing(retained));
        }
        let mut findings = Findings::default();
        for (position, (user, manifest)) in indexes.into_iter().enumerate().rev() {
            if kept_for.is_empty() {
                break;
            }
            let unkept = (kept_for.iter())
                .filter(|(_, ranges)| !ranges.iter().any(|range| range.contains(&position)));
            let mut unkept = Vec::from_iter(unkept.map(|(object, _)| *object));
            let point = timeline.points.get(position);
            let damage = manifest.runs.iter().find_map(|it| damaged_runs.get(&it.contents.object));
            let used = match point.and(damage) {
                Some(error) => Err(error.clone()),
                None => self.used_by(manifest, unkept.clone()).await,
            };
            match (used, point) {
                (Err(error), Some(point)) if is_damage(&error) => {
                    unkept.retain(|object| point.horizon.covers(*object));
                    findings.doubtful.extend(unkept);
                    findings.damage.extend(damage.is_none().then_some(error));
                }
                (used, _) => {
                    for object in used? {
                        kept_for.remove(&object);
                        findings.misfiled.insert(object, user);
                    }
                }
            }
            // The leases' messages share the thread.
            yield_now().await;
        }
        findings.damage.extend(damaged_runs.into_values());
        Ok(findings)
    }

    /// Those of `objects` that an index uses.
    pub(crate) async fn used_by(
        &self,
        Manifest { runs, .. }: &Manifest,
        objects: Vec<ObjectId>,
    ) -> Result<BTreeSet<ObjectId>, UpkeepError> {
        let (packs, mut used): (BTreeSet<_>, _) = objects.into_iter().partition(may_hold_chunks);
        used.retain(|object| runs.iter().any(|run| run.contents.object == *object));
        let mentioned = self.mentions.among(runs, Vec::from_iter(packs)).await?;
        let packs = BTreeSet::from_iter(mentioned.into_keys());
        if !packs.is_empty() {
            used.extend(packs.intersection(&packs_of(&self.reader, runs).await?));
        }
        Ok(used)
    }
}
