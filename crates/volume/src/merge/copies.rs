//! Making what a merge will put in place, in its private directory. Each unit's copy is named by its number there.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, linkat};
use tarn_chunks::ReadError;
use tarn_format::{Entry, Ino, Kind};

use super::decision::Plan;
use super::rows::Stored;
use super::source::Source;
use super::target::{Found, Tree};
use super::versions::Versions;
use crate::content::digest_of;
use crate::export::export_inodes;
use crate::guarded_path::path_of;
use crate::inode::Inode;
use crate::lookup::each;
use crate::restore::make_private_root;
use crate::{Exported, OnProgress, Problem, VolumeError};

/// One of the fork's paths that is taken.
struct Copy<'a> {
    row: usize,
    unit: usize,
    /// From the unit's top.
    below: &'a Path,
    stored: &'a Stored,
}

impl Copy<'_> {
    fn path(&self) -> PathBuf {
        Path::new(&self.unit.to_string()).iter().chain(self.below).collect()
    }

    fn ino(&self) -> Ino {
        self.stored.summary.ino
    }
}

fn copies_of(plan: &Plan) -> impl Iterator<Item = Copy<'_>> {
    plan.units.iter().enumerate().flat_map(move |(unit, rows)| {
        let top = &plan.rows[rows.start].path;
        rows.clone().filter(|row| plan.is_taken[*row]).filter_map(move |row| {
            let below = plan.rows[row].path.strip_prefix(top).expect("it is in the unit");
            Some(Copy { row, unit, below, stored: plan.rows[row].theirs.as_ref()? })
        })
    })
}

/// Copies all but the files that the target has already. The paths in the result are the target's.
pub(super) async fn make(
    source: &Source,
    plan: &Plan,
    tree: &Tree,
    private: &File,
    on_progress: OnProgress<'_>,
) -> Result<Exported, VolumeError> {
    let copies =
        Vec::from_iter(copies_of(plan).filter(|it| !plan.originals.contains_key(&it.ino())));
    if copies.is_empty() {
        return Ok(Exported::default());
    }
    let inodes = BTreeSet::from_iter(copies.iter().map(Copy::ino).chain([Ino::ROOT]));
    let inodes = each(inodes, |ino| source.theirs.lookup.bare(ino)).await?;
    let mut inodes: BTreeMap<Ino, Inode> = inodes.into_iter().map(|it| (it.ino, it)).collect();
    inodes.entry(Ino::ROOT).and_modify(make_private_root);
    let mut directories = BTreeMap::from([(PathBuf::new(), Ino::ROOT)]);
    for copy in &copies {
        let (path, entry) =
            (copy.path(), Entry { ino: copy.ino(), kind: copy.stored.summary.kind });
        let (parent, name) = path.parent().zip(path.file_name()).expect("it begins with a number");
        inodes
            .entry(directories[parent])
            .and_modify(|it| it.entries.push((name.as_bytes().into(), entry)));
        if entry.kind == Kind::Directory {
            // Links are yet to be made in it.
            inodes
                .entry(entry.ino)
                .and_modify(|it| it.attributes.iter_mut().for_each(|it| it.mode |= 0o700));
            directories.insert(path, entry.ino);
        }
    }
    let (host, view) = (source.theirs.store.host(), &source.theirs.view);
    let mut exported = export_inodes(
        host,
        view,
        inodes.into_values(),
        &path_of(private),
        tree.path(),
        on_progress,
    )
    .await?;
    for (path, _) in exported.refused.iter_mut().chain(&mut exported.unfinished) {
        let mut names = path.strip_prefix(tree.path()).unwrap_or(path).iter();
        let unit = names.next().and_then(|it| plan.units.get(it.to_str()?.parse::<usize>().ok()?));
        *path = unit.iter().flat_map(|unit| &plan.rows[unit.start].path).chain(names).collect();
    }
    match (exported.problems.pop(), exported.refused.pop()) {
        (Some(Problem::Missing(object)), _) => Err(ReadError::Missing(object).into()),
        (Some(problem), _) => Err(VolumeError::Damaged(problem)),
        (None, Some((path, error))) => Err(VolumeError::Local(tree.path().join(path), error)),
        (None, None) => Ok(exported),
    }
}

/// Adds the links, and notes in `versions` what the copies lack.
pub(super) async fn finish(
    plan: &Plan,
    tree: &Tree,
    private: &File,
    versions: &mut Versions,
) -> Result<(), VolumeError> {
    let (private, copies) = (tree.beside(private)?, Vec::from_iter(copies_of(plan)));
    let complete = async |copy: &Copy<'_>| {
        let original = plan.originals.get(&copy.ino()).map(|row| &plan.rows[*row]);
        let original = original.and_then(|row| Some((row.path.clone(), row.ours.clone()?)));
        let (private, path) = (private.clone(), copy.path());
        let work = move |tree: &Tree, _: &Path| match original {
            Some((original, found)) => link(tree, (&original, found), &private, &path),
            None => Found::of(&private.get(&path)?),
        };
        tree.run(&plan.rows[copy.row].path, work).await
    };
    let made = each(&copies, complete).await?;

    let mut closed = Vec::new();
    for (copy, mut found) in copies.iter().zip(made) {
        let withheld = if found.is_directory() { !copy.stored.shape.mode & 0o700 } else { 0 };
        found.shape.mode &= !withheld;
        // A unit's top is closed once it has been moved.
        if withheld != 0 && !copy.below.as_os_str().is_empty() {
            closed.push((copy.path(), Permissions::from_mode(found.shape.mode.into())));
        }
        if let Some(Some(version)) = versions.get_mut(&copy.row) {
            version.shape_of_copy = Some(digest_of(&found.shape)).filter(|it| *it != version.shape);
        }
    }
    let close = |private: &Tree, _: &Path| {
        closed
            .into_iter()
            .rev()
            .try_for_each(|(path, mode)| fs::set_permissions(path_of(&private.get(&path)?), mode))
    };
    private.run(Path::new(""), close).await
}

fn link(
    tree: &Tree,
    (original, found): (&Path, Found),
    private: &Tree,
    path: &Path,
) -> io::Result<Found> {
    let (file, (parent, name)) = (tree.get(original)?, private.parent_of(path)?);
    linkat(CWD, path_of(&file), parent, name, AtFlags::SYMLINK_FOLLOW)?;
    match (Found { changed: found.changed, ..Found::of(&file)? }) == found {
        true => Ok(found),
        false => {
            let why = format!("{} has just been changed. Run this again", original.display());
            Err(io::Error::new(io::ErrorKind::ResourceBusy, why))
        }
    }
}
