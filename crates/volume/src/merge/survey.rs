//! Finding the paths that a merge must consider, and reading their [rows](super::rows).

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use futures::future::{OptionFuture, try_join};
use tarn_format::{Entry, Ino, Kind};

use super::databases;
use super::exclusions::Exclusions;
use super::record::{Base, Bases};
use super::rows::{Row, Stored, Verdict, judge};
use super::source::Source;
use super::target::Tree;
use crate::VolumeError;
use crate::lookup::each;

/// Rows by their depth, and then by their paths.
type Levels = Vec<BTreeMap<PathBuf, Row>>;

/// What the rows of one merge are read from.
pub(super) struct Survey<'a> {
    pub(super) source: &'a Source,
    /// From the volume's root.
    pub(super) record: BTreeMap<PathBuf, Bases>,
    pub(super) subtree: &'a Path,
    pub(super) exclusions: &'a Exclusions,
    pub(super) tree: &'a Tree,
}

impl Survey<'_> {
    /// The rows that matter, in order.
    pub(super) async fn rows(&self, changed: &[PathBuf]) -> Result<Vec<Row>, VolumeError> {
        self.look_at(self.read_levels(changed).await?).await
    }

    /// The stored sides of the paths that have changed since the start or are on record, and of those above them.
    async fn read_levels(&self, changed: &[PathBuf]) -> Result<Levels, VolumeError> {
        let Self { source, record, subtree, exclusions, .. } = self;
        let mut paths = BTreeSet::from([PathBuf::new()]);
        for path in
            changed.iter().chain(record.keys()).filter_map(|it| it.strip_prefix(subtree).ok())
        {
            path.ancestors().take_while(|path| paths.insert(path.into())).for_each(drop);
        }
        let mut by_depth = BTreeMap::<_, Vec<_>>::new();
        for path in exclusions.prune(paths) {
            by_depth.entry(path.iter().count()).or_default().push(path);
        }
        let mut top = [Some(Entry { ino: Ino::ROOT, kind: Kind::Directory }); 3];
        for name in *subtree {
            top = source.child(top, name).await?;
        }
        let mut levels = Levels::new();
        for paths in by_depth.into_values() {
            let read = async |path: PathBuf| match path.parent() {
                _ if exclusions.has(&path) => {
                    Ok(Row { path, verdict: Verdict::LeftOut, ..Row::default() })
                }
                Some(parent) => {
                    self.read_child(levels[levels.len() - 1][parent].entries(), &path).await
                }
                None => self.read(top, &path).await,
            };
            let level = each(paths, read).await?;
            levels.push(level.into_iter().map(|row| (row.path.clone(), row)).collect());
        }
        // The merge's own directory stays, whatever the fork has made of it.
        for top in levels[0].values_mut().filter(|top| !top.theirs_is_directory()) {
            *top = Row::default();
        }
        Ok(levels)
    }

    async fn read_child(
        &self,
        parent: [Option<Entry>; 3],
        path: &Path,
    ) -> Result<Row, VolumeError> {
        self.read(self.source.child(parent, path.file_name().unwrap_or_default()).await?, path)
            .await
    }

    async fn read(
        &self,
        [start, theirs, present]: [Option<Entry>; 3],
        path: &Path,
    ) -> Result<Row, VolumeError> {
        let (source, recorded) = (self.source, self.record.get(&self.subtree.join(path)));
        let (start, theirs) =
            try_join(Stored::read(&source.start, start), Stored::read(&source.theirs, theirs))
                .await?;
        let Bases { agreed, offered, received } = recorded.cloned().unwrap_or_default();
        let mut row = Row { path: path.into(), start, theirs, present, offered, ..Row::default() };
        match agreed {
            Base::Start => row.base = row.start.as_ref().map(|it| it.summary.clone()),
            Base::Merged(version) => row.base = version,
            Base::Unknown => row.is_base_unknown = true,
        }
        // Either side may have had what an unfinished merge has offered it, and have gone back.
        row.is_base_unknown |= !received.is_empty();
        for received in received {
            if source.are_alike(received.as_ref(), row.version()).await? {
                (row.base, row.is_base_unknown, row.is_received) = (received, false, true);
            }
        }
        row.is_base_unknown |= !row.offered.is_empty();
        if row.is_base_unknown || !source.are_alike(row.base.as_ref(), row.version()).await? {
            row.verdict = Verdict::Changed;
        }
        if let Some(state) = source
            .present
            .as_ref()
            .filter(|_| (recorded.is_some() || source.may_precede_start) && row.is_news())
        {
            let now = Stored::read(state, present).await?;
            let content = |it: &Stored| (it.summary.shape, it.summary.extents);
            row.may_be_old = now.as_ref().map(content) != row.theirs.as_ref().map(content);
        }
        Ok(row)
    }

    /// Adds the target's side, and whatever it has in the directories that the fork would remove.
    async fn look_at(&self, mut levels: Levels) -> Result<Vec<Row>, VolumeError> {
        let Self { source, exclusions, tree, .. } = *self;
        let news = levels.iter().flat_map(BTreeMap::values).filter(|row| row.is_news());
        let linked = BTreeSet::from_iter(news.filter_map(|row| Some(row.version()?.ino)));
        let is_link = |row: &Row| {
            row.has_several_names() && row.version().is_some_and(|it| linked.contains(&it.ino))
        };
        let mut parents = BTreeSet::new();
        for level in levels.iter_mut().rev() {
            level.retain(|path, row| row.is_news() || is_link(row) || parents.contains(path));
            parents = level.keys().filter_map(|path| Some(path.parent()?.to_owned())).collect();
        }

        let (mut rows, mut levels) = (Vec::new(), levels.into_iter());
        let (mut above, mut names) = (Above::new(), Vec::<PathBuf>::new());
        loop {
            let mut level = levels.next().unwrap_or_default();
            for path in names.drain(..) {
                let verdict =
                    if exclusions.has(&path) { Verdict::LeftOut } else { Verdict::Unchanged };
                level.entry(path.clone()).or_insert(Row { path, verdict, ..Row::default() });
            }
            if level.is_empty() {
                break;
            }
            let look = async |mut row: Row| {
                let parent = row.path.parent().map(|parent| above[parent]);
                if parent.is_none_or(|it| it.is_in_target) && row.verdict != Verdict::LeftOut {
                    row.ours = tree.run(&row.path, Tree::look).await?;
                }
                if row.is_news() || is_link(&row) {
                    judge(&mut row, source, tree).await?;
                }
                let is_doomed = row.ours_is_directory()
                    && !row.theirs_is_directory()
                    && (parent.is_some_and(|it| it.is_doomed)
                        || matches!(row.verdict, Verdict::Changed | Verdict::Conflict));
                let names =
                    OptionFuture::from(is_doomed.then(|| tree.run(&row.path, Tree::list))).await;
                Ok::<_, VolumeError>((names.transpose()?, row))
            };
            let (mut next, mut looked) = (Above::new(), BTreeMap::new());
            for (listed, row) in each(level.into_values(), look).await? {
                let (entries, is_in_target) = (row.entries(), row.ours_is_directory());
                next.insert(
                    row.path.clone(),
                    Parent { entries, is_in_target, is_doomed: listed.is_some() },
                );
                names.extend(listed.into_iter().flatten().map(|name| row.path.join(name)));
                looked.insert(row.path.clone(), row);
            }
            self.bind_databases(&mut looked, &above).await?;
            rows.extend(looked.into_values());
            above = next;
        }
        rows.sort_by(|one, other| one.path.cmp(&other.path));
        Ok(rows)
    }

    /// Adds the other files of each database that the fork has changed to its `level`, and [binds](databases::bind) them.
    async fn bind_databases(
        &self,
        level: &mut BTreeMap<PathBuf, Row>,
        above: &Above,
    ) -> Result<(), VolumeError> {
        let changed = level.values().filter(|row| {
            !matches!(row.verdict, Verdict::Unchanged | Verdict::LeftOut) || !row.offered.is_empty()
        });
        let candidates = changed.flat_map(|row| {
            databases::beside(&row.path)
                .into_iter()
                .chain(databases::may_be_one(row).then(|| row.path.clone()))
        });
        let read = async |database: PathBuf| {
            let (mut files, parent) =
                (Vec::new(), above[database.parent().expect("it has a name")]);
            for path in databases::files_of(&database) {
                let mut row = self.read_child(parent.entries, &path).await?;
                if parent.is_in_target {
                    row.ours = self.tree.run(&path, Tree::look).await?;
                }
                let is_directory = row.ours_is_directory() || row.theirs_is_directory();
                if files.is_empty() && (is_directory || !databases::may_be_one(&row)) {
                    break;
                }
                files.extend(Some(row).filter(|_| !is_directory));
            }
            // What becomes of the others goes by the database itself.
            let is_left_out = self.exclusions.has(&database);
            for row in &mut files {
                match is_left_out {
                    true => row.verdict = Verdict::LeftOut,
                    false => judge(row, self.source, self.tree).await?,
                }
            }
            databases::bind(&mut files);
            Ok::<_, VolumeError>(files)
        };
        // A log can look like a database itself. Its own database has the shorter name, and so the last word.
        let files = each(BTreeSet::from_iter(candidates), read).await?.into_iter().rev().flatten();
        level.extend(files.map(|row| (row.path.clone(), row)));
        Ok(())
    }
}

/// The rows of the level above.
type Above = BTreeMap<PathBuf, Parent>;

#[derive(Clone, Copy)]
struct Parent {
    entries: [Option<Entry>; 3],
    /// Whether the target has a directory there.
    is_in_target: bool,
    /// Whether the fork would remove that.
    is_doomed: bool,
}
