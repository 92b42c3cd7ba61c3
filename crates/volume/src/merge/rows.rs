//! The paths that a merge must consider, and how the three sides compare at each.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use futures::future::{OptionFuture, try_join};
use tarn_format::{Attributes, Digest, Entry, Ino, InodeSummary, Kind, Reason};

use super::exclusions::Exclusions;
use super::record::Bases;
use super::source::{Source, summary_of};
use super::target::{Found, Tree};
use crate::VolumeError;
use crate::content::{Shape, digest_of};
use crate::lookup::each;
use crate::state::State;

/// What has happened to one path since its base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The fork has not changed it.
    #[default]
    Unchanged,
    /// The target has what the fork has.
    Agreed,
    /// Only the fork has changed it.
    Changed,
    Conflict,
    LeftOut,
    /// The fork has an empty file in its place, whose writes have not been saved.
    Unsaved,
}

/// A stored inode.
pub(super) struct Stored {
    pub(super) summary: InodeSummary,
    pub(super) attributes: Attributes,
    pub(super) shape: Shape,
    is_unsaved: bool,
}

#[derive(Default)]
pub(super) struct Row {
    /// From the merge's directory.
    pub(super) path: PathBuf,
    pub(super) start: Option<Stored>,
    pub(super) theirs: Option<Stored>,
    pub(super) base: Option<InodeSummary>,
    pub(super) offered: Vec<Option<InodeSummary>>,
    /// It is looked for only where it can matter.
    pub(super) ours: Option<Found>,
    /// Whether the target has the base. This is known of a path that the fork has changed, or that has several names there.
    pub(super) has_base: bool,
    pub(super) verdict: Verdict,
}

/// Rows by their depth, and then by their paths.
pub(super) type Levels = Vec<BTreeMap<PathBuf, Row>>;

impl Stored {
    async fn read(state: &State, entry: Option<Entry>) -> Result<Option<Self>, VolumeError> {
        let Some(entry) = entry else { return Ok(None) };
        let inode = state.lookup.bare(entry.ino).await?;
        let (summary, shape) = (summary_of(&inode)?, Shape::of(&inode)?);
        let is_unsaved = shape.size == 0 && inode.marks.iter().any(|it| it.reason == Reason::New);
        Ok(inode.attributes.map(|attributes| Self { summary, attributes, shape, is_unsaved }))
    }

    fn entry(&self) -> Entry {
        Entry { ino: self.summary.ino, kind: self.summary.kind }
    }
}

impl Row {
    pub(super) fn theirs_is_directory(&self) -> bool {
        self.theirs.as_ref().is_some_and(|it| it.summary.kind == Kind::Directory)
    }

    pub(super) fn ours_is_directory(&self) -> bool {
        self.ours.as_ref().is_some_and(Found::is_directory)
    }

    pub(super) fn version(&self) -> Option<&InodeSummary> {
        self.theirs.as_ref().map(|it| &it.summary)
    }

    fn has_several_names(&self) -> bool {
        self.theirs
            .as_ref()
            .is_some_and(|it| it.summary.kind == Kind::File && it.attributes.links > 1)
    }

    fn entries(&self) -> [Option<Entry>; 2] {
        [&self.start, &self.theirs].map(|it| it.as_ref().map(Stored::entry))
    }
}

/// The stored sides of the paths in `subtree` that have `changed` since the start or are on `record`, and of those above them.
pub(super) async fn read(
    source: &Source,
    record: &BTreeMap<PathBuf, Bases>,
    changed: Vec<PathBuf>,
    subtree: &Path,
    exclusions: &Exclusions,
) -> Result<Levels, VolumeError> {
    let mut paths = BTreeSet::from([PathBuf::new()]);
    for path in changed.iter().chain(record.keys()).filter_map(|it| it.strip_prefix(subtree).ok()) {
        path.ancestors().take_while(|path| paths.insert(path.into())).for_each(drop);
    }
    let mut by_depth = BTreeMap::<_, Vec<_>>::new();
    for path in exclusions.prune(paths) {
        by_depth.entry(path.iter().count()).or_default().push(path);
    }
    let mut top = [Some(Entry { ino: Ino::ROOT, kind: Kind::Directory }); 2];
    for name in subtree {
        top = source.child(top, name).await?;
    }
    let mut levels = Levels::new();
    for paths in by_depth.into_values() {
        let read_row = async |path: PathBuf| {
            if exclusions.has(&path) {
                return Ok((
                    path.clone(),
                    Row { path, verdict: Verdict::LeftOut, ..Row::default() },
                ));
            }
            let [start, theirs] = match path.parent().zip(path.file_name()) {
                Some((parent, name)) => {
                    source.child(levels[levels.len() - 1][parent].entries(), name).await?
                }
                None => top,
            };
            let (start, theirs) =
                try_join(Stored::read(&source.start, start), Stored::read(&source.theirs, theirs))
                    .await?;
            let recorded = record.get(&subtree.join(&path)).cloned().unwrap_or_default();
            let base =
                recorded.certain.unwrap_or_else(|| start.as_ref().map(|it| it.summary.clone()));
            let mut row = Row {
                path: path.clone(),
                start,
                theirs,
                base,
                offered: recorded.offered,
                ..Row::default()
            };
            for received in recorded.received {
                if source.are_alike(received.as_ref(), row.version()).await? {
                    row.base = received;
                }
            }
            if !source.are_alike(row.base.as_ref(), row.version()).await? {
                row.verdict = Verdict::Changed;
            }
            Ok::<_, VolumeError>((path, row))
        };
        let level = each(paths, read_row).await?;
        levels.push(level.into_iter().collect());
    }
    // The merge's own directory stays, whatever the fork has made of it.
    for top in levels[0].values_mut().filter(|top| !top.theirs_is_directory()) {
        *top = Row::default();
    }
    Ok(levels)
}

/// Adds the target's side, and whatever it has in the directories that the fork would remove. Gives the rows that matter, in order.
pub(super) async fn look_at(
    mut levels: Levels,
    source: &Source,
    tree: &Tree,
    exclusions: &Exclusions,
) -> Result<Vec<Row>, VolumeError> {
    let is_news = |row: &Row| row.verdict == Verdict::Changed || !row.offered.is_empty();
    let news = levels.iter().flat_map(BTreeMap::values).filter(|row| is_news(row));
    let linked = BTreeSet::from_iter(news.filter_map(|row| Some(row.version()?.ino)));
    let is_link = |row: &Row| {
        row.has_several_names() && row.version().is_some_and(|it| linked.contains(&it.ino))
    };
    let mut parents = BTreeSet::new();
    for level in levels.iter_mut().rev() {
        level.retain(|path, row| is_news(row) || is_link(row) || parents.contains(path));
        parents = level.keys().filter_map(|path| Some(path.parent()?.to_owned())).collect();
    }

    let (mut rows, mut levels) = (Vec::new(), levels.into_iter());
    // The directories of the level above that the target has, each with whether the fork would remove it.
    let (mut directories, mut names) = (BTreeMap::<PathBuf, bool>::new(), Vec::<PathBuf>::new());
    loop {
        let mut level = levels.next().unwrap_or_default();
        for path in names.drain(..) {
            let verdict = if exclusions.has(&path) { Verdict::LeftOut } else { Verdict::Unchanged };
            level.entry(path.clone()).or_insert(Row { path, verdict, ..Row::default() });
        }
        if level.is_empty() {
            break;
        }
        let look = async |mut row: Row| {
            let above = row.path.parent().map_or(Some(&false), |parent| directories.get(parent));
            if above.is_some() && row.verdict != Verdict::LeftOut {
                row.ours = tree.run(&row.path, Tree::look).await?;
            }
            if is_news(&row) || is_link(&row) {
                judge(&mut row, source, tree).await?;
            }
            let is_doomed = row.ours_is_directory()
                && !row.theirs_is_directory()
                && (above == Some(&true)
                    || matches!(row.verdict, Verdict::Changed | Verdict::Conflict));
            let names =
                OptionFuture::from(is_doomed.then(|| tree.run(&row.path, Tree::list))).await;
            Ok::<_, VolumeError>((names.transpose()?, row))
        };
        let looked = each(level.into_values(), look).await?;
        directories.clear();
        for (listed, row) in looked {
            directories
                .extend(row.ours_is_directory().then(|| (row.path.clone(), listed.is_some())));
            names.extend(listed.into_iter().flatten().map(|name| row.path.join(name)));
            rows.push(row);
        }
    }
    rows.sort_by(|one, other| one.path.cmp(&other.path));
    Ok(rows)
}

/// Compares the target's side with the other two.
async fn judge(row: &mut Row, source: &Source, tree: &Tree) -> Result<(), VolumeError> {
    let mut ours = Ours { row, source, tree, bytes: None };
    let (mut base, mut has_base) = (row.base.as_ref(), false);
    for offered in row.offered.iter().rev().map(Option::as_ref).chain([base]) {
        if ours.holds(offered).await? {
            (base, has_base) = (offered, true);
            break;
        }
    }
    let is_changed = match base == row.base.as_ref() {
        true => row.verdict == Verdict::Changed,
        false => !source.are_alike(base, row.version()).await?,
    };
    let may_be_alike = match base.zip(row.version()) {
        Some((base, theirs)) if base.shape == theirs.shape => source.lacks_bytes_of(base).await?,
        _ => false,
    };
    let verdict = if !is_changed {
        Verdict::Unchanged
    } else if row.theirs.as_ref().is_some_and(|it| it.is_unsaved) {
        Verdict::Unsaved
    } else if (!has_base || may_be_alike) && ours.holds(row.version()).await? {
        Verdict::Agreed
    } else if has_base {
        Verdict::Changed
    } else {
        Verdict::Conflict
    };
    (row.base, row.has_base, row.verdict) = (base.cloned(), has_base, verdict);
    Ok(())
}

/// The target's side of a row, whose bytes are read at most once.
struct Ours<'a> {
    row: &'a Row,
    source: &'a Source,
    tree: &'a Tree,
    bytes: Option<Option<Digest>>,
}

impl Ours<'_> {
    async fn holds(&mut self, version: Option<&InodeSummary>) -> Result<bool, VolumeError> {
        let Self { row, source, tree, .. } = *self;
        let (Some(found), Some(version)) = (&row.ours, version) else {
            return Ok(row.ours.is_none() && version.is_none());
        };
        let is_untouched = |Stored { summary, attributes, .. }: &&Stored| {
            source.common.has_inode(summary.ino)
                && !found.is_directory()
                && (found.ino, found.changed, found.modified)
                    == (summary.ino.0, attributes.changed, attributes.modified)
                && (summary.kind != Kind::File || found.shape.size == attributes.size)
        };
        if let Some(start) = row.start.as_ref().filter(is_untouched) {
            let is_alike = source.are_alike(Some(&start.summary), Some(version)).await?;
            if is_alike || !source.lacks_bytes_of(&start.summary).await? {
                return Ok(is_alike);
            }
        }
        let shape = digest_of(&found.shape);
        let is_shaped_alike = shape == version.shape || Some(shape) == version.shape_of_copy;
        if !is_shaped_alike || version.kind != Kind::File || found.shape.size == 0 {
            return Ok(is_shaped_alike);
        }
        let ours = async {
            let found = found.clone();
            match self.bytes {
                Some(bytes) => Ok(bytes),
                None => tree.run(&row.path, move |tree, path| tree.bytes_of(path, &found)).await,
            }
        };
        let (ours, theirs) = try_join(ours, source.bytes_of(version)).await?;
        self.bytes = Some(ours);
        Ok(ours.is_some() && ours == theirs)
    }
}
