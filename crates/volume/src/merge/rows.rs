//! One path that a merge must consider, and how the three sides compare there.

use std::path::PathBuf;

use futures::future::try_join;
use tarn_format::{Attributes, Digest, Entry, InodeSummary, Kind, Reason};

use super::source::{Source, summary_of};
use super::target::{Found, Tree};
use crate::VolumeError;
use crate::content::{Shape, digest_of};
use crate::state::State;

/// The text of a symbolic link that leads nowhere. SQLite can neither open nor create a database there, and leaves its logs alone.
pub(super) const PLACEHOLDER: &str = ".tarn-merge-unfinished/run tarn merge again";

pub(super) fn is_placeholder(shape: &Shape) -> bool {
    shape.target == PLACEHOLDER
}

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
    /// The fork has an empty file in its place, whose writes have not been saved, or a database's placeholder.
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
    pub(super) present: Option<Entry>,
    pub(super) base: Option<InodeSummary>,
    pub(super) is_base_unknown: bool,
    /// Whether `theirs` is of a snapshot or a point, and may be older than the base.
    pub(super) may_be_old: bool,
    /// The database of whose files it is one.
    pub(super) database: Option<PathBuf>,
    pub(super) offered: Vec<Option<InodeSummary>>,
    /// Whether `theirs` came by an unfinished merge the other way. That is recorded before it can change again.
    pub(super) is_received: bool,
    /// It is looked for only where it can matter.
    pub(super) ours: Option<Found>,
    /// Whether the target has the base. This is known of a path that the fork has changed, or that has several names there.
    pub(super) has_base: bool,
    pub(super) verdict: Verdict,
}

impl Stored {
    pub(super) async fn read(
        state: &State,
        entry: Option<Entry>,
    ) -> Result<Option<Self>, VolumeError> {
        let Some(entry) = entry else { return Ok(None) };
        let inode = state.lookup.bare(entry.ino).await?;
        let (summary, shape) = (summary_of(&inode)?, Shape::of(&inode)?);
        let is_new = shape.size == 0 && inode.marks.iter().any(|it| it.reason == Reason::New);
        let is_unsaved = is_new || is_placeholder(&shape);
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

    pub(super) fn has_several_names(&self) -> bool {
        self.theirs
            .as_ref()
            .is_some_and(|it| it.summary.kind == Kind::File && it.attributes.links > 1)
    }

    pub(super) fn entries(&self) -> [Option<Entry>; 3] {
        let [start, theirs] = [&self.start, &self.theirs].map(|it| it.as_ref().map(Stored::entry));
        [start, theirs, self.present]
    }

    /// Whether an unfinished merge has left the record in doubt.
    pub(super) fn is_unsettled(&self) -> bool {
        self.is_received || !self.offered.is_empty()
    }

    pub(super) fn is_news(&self) -> bool {
        self.verdict == Verdict::Changed || self.is_unsettled()
    }
}

/// Compares the target's side with the other two.
pub(super) async fn judge(row: &mut Row, source: &Source, tree: &Tree) -> Result<(), VolumeError> {
    let mut ours = Ours { row, source, tree, bytes: None };
    let (mut base, mut has_base) = (row.base.as_ref(), false);
    let agreed = (!row.is_base_unknown).then_some(base);
    for offered in row.offered.iter().rev().map(Option::as_ref).chain(agreed) {
        if ours.holds(offered).await? {
            (base, has_base) = (offered, true);
            break;
        }
    }
    let is_changed = match !has_base || Some(base) == agreed {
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
    } else if has_base && !row.may_be_old {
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
