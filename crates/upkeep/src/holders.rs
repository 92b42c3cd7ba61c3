//! Which points need a retained object. It reads no index.

use std::collections::BTreeMap;
use std::ops::Range;

use tarn_format::{ObjectId, Point, Retained};

/// The answer for one list of points.
pub struct Holders<'a> {
    points: &'a [Point],
    /// For each run and stranded segment, the positions from the first point that names it to the last.
    named: BTreeMap<ObjectId, Range<usize>>,
}

impl<'a> Holders<'a> {
    /// `points` are in order of number.
    pub fn of(points: &'a [Point]) -> Self {
        let mut named = BTreeMap::new();
        for (position, point) in points.iter().enumerate() {
            let runs = point.manifest.runs.iter().map(|run| &run.contents.object);
            for object in runs.chain(&point.stranded) {
                named.entry(*object).or_insert(position..position).end = position + 1;
            }
        }
        Self { points, named }
    }

    /// The positions of the points that may need `retained`.
    pub fn needing(&self, &Retained { object, unused_from, .. }: &Retained) -> Range<usize> {
        self.named.get(&object).cloned().unwrap_or_else(|| {
            let first = self.points.partition_point(|point| !point.horizon.covers(object));
            first..self.points.partition_point(|point| point.number < unused_from)
        })
    }
}
