//! A volume's points. One is read through a store that shows it as the head of a paused volume.

use tarn_chunks::ReadError;
use tarn_format::{Head, History, Manifest, Millis, Point, Timeline};
use tarn_store::Store;
use tarn_upkeep::{begin_history, history_bytes_max, history_of, read_timeline};

use crate::VolumeError;
use crate::head::{check_same_volume, read_head};
use crate::stored_view::current_head;

/// How far the clock of whoever gave a time may be ahead of ours.
const SKEW_MAX: Millis = 60_000;
/// A store tells an object's age in whole seconds.
const AGE_STEP: Millis = 1000;

/// A volume's head, and all the points that it keeps.
pub struct Points {
    head: Head,
    /// What the head says of them.
    pub history: History,
    pub(crate) timeline: Timeline,
    /// When the head was written, if it has no history or was left undated. Its last point is dated anew at each reading, but has stood since then.
    undated_since: Option<Millis>,
}

impl Points {
    /// Takes two requests, and writes nothing.
    pub async fn read(store: &Store) -> Result<Self, VolumeError> {
        let began = store.host().now();
        let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
        let asked_at =
            store.clock().saturating_sub((store.host().now() - began).as_millis() as Millis);
        let mut head = Head::decode(&stored.bytes)?;
        let age = stored.age.unwrap_or_default().as_millis() as Millis + AGE_STEP;
        let undated_since = (head.history.is_none()
            || !head.is_dated() && head.is_all_checkpointed())
        .then(|| asked_at.saturating_sub(age));
        loop {
            begin_history(&mut head, store);
            let history = history_of(&head);
            let error = match read_timeline(store, &head.framing(), &history).await {
                Err(error @ ReadError::Missing(_)) => error,
                timeline => return Ok(Self { head, history, timeline: timeline?, undated_since }),
            };
            // A thinning may have replaced that archive.
            head = current_head(store).await?;
            if history_of(&head).archive == history.archive {
                return Err(error.into());
            }
        }
    }

    /// Oldest first. The last is the volume as of its last checkpoint, if that is dated.
    pub fn iter(&self) -> impl Iterator<Item = Point> {
        let latest = self.history.latest(&self.head.manifest, &self.head.stranded, Millis::MAX);
        self.timeline
            .points
            .iter()
            .cloned()
            .chain([latest])
            .filter(|it| it.time != History::UNDATED)
    }

    /// Fails unless they are of the volume that had `head`.
    pub(crate) fn check_are_of(&self, head: &Head) -> Result<(), VolumeError> {
        check_same_volume(head, &self.head)
    }

    /// The most that they may keep.
    pub fn bytes_max(&self) -> u64 {
        history_bytes_max(&self.history, &self.timeline.points, &self.head.manifest)
    }

    fn show(&self, store: &Store, point: Point) -> Result<Store, VolumeError> {
        let Point { number, time, manifest, stranded, horizon, .. } = point;
        let Head { level, volume, epoch, next_writer, kinship, encryption, secret, probed, .. } =
            self.head.clone();
        let history = Some(Box::new(History { number, time, horizon, ..History::default() }));
        let paused = Head::new(volume, secret, Manifest::default());
        Ok(store.showing(&Head {
            level,
            epoch,
            next_writer,
            manifest,
            kinship,
            stranded,
            encryption,
            history,
            probed,
            keys: self.head.keys.clone(),
            no_polling: self.head.no_polling,
            ..paused
        })?)
    }
}

/// The way to the latest point at or before `time`, and that point's own time.
pub async fn open_point(store: &Store, time: Millis) -> Result<(Store, Millis), VolumeError> {
    let points = Points::read(store).await?;
    // It is most likely in the wrong time zone, and the latest point is not the one meant.
    if time > store.clock() + SKEW_MAX && points.iter().all(|point| point.time < time) {
        return Err(VolumeError::FutureTime);
    }
    let has_stood = points.undated_since.is_some_and(|since| since <= time);
    let dated = |it: Point| {
        if has_stood && it.number == points.history.number {
            Point { time: it.time.min(time), ..it }
        } else {
            it
        }
    };
    let earlier = points.iter().map(dated).filter(|point| point.time <= time);
    let point = earlier.max_by_key(|point| point.time).ok_or(VolumeError::NoPoint)?;
    let time = point.time;
    Ok((points.show(store, point)?, time))
}

/// The way to the volume of which `point` shows a point.
pub(crate) fn volume_of(point: &Store) -> Result<Store, VolumeError> {
    Ok(point.relative(point.url()?)?)
}

/// The same point as the volume has it now. A compaction may have given the latest one other runs.
pub(crate) async fn reopen(point: &Store) -> Result<Store, VolumeError> {
    let (shown, volume) = (current_head(point).await?, volume_of(point)?);
    let (points, number) = (Points::read(&volume).await?, history_of(&shown).number);
    points.check_are_of(&shown)?;
    let point = points.iter().find(|point| point.number == number);
    points.show(&volume, point.ok_or(VolumeError::PointDropped)?)
}
