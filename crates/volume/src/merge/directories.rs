//! The directories that stay in place through a merge.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::Path;

use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::process::geteuid;

use super::decision::Plan;
use super::itinerary::marker_of;
use super::steps::Steps;
use super::target::{Found, Tree};
use crate::VolumeError;
use crate::content::Shape;
use crate::guarded_path::path_of;
use crate::lookup::each;

/// When a directory gets its attributes. Names can be changed in it only while its owner may write it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum When {
    First,
    Last,
}

/// Fails if the caller may not change the names in some directory, so that a merge does not find that out half-way.
pub(super) async fn check_writable(tree: &Tree, plan: &Plan) -> Result<(), VolumeError> {
    let parents = plan.units.iter().filter_map(|unit| plan.rows[unit.start].path.parent());
    let removed =
        plan.rows_that_go().map(|row| &plan.rows[row]).filter(|it| it.ours_is_directory());
    // The caller can give itself the right to those of its own that change or go.
    let changed = plan.directories.iter().map(|row| &plan.rows[*row]).chain(removed);
    let own = changed
        .filter(|row| row.ours.as_ref().is_some_and(|it| it.shape.uid == geteuid().as_raw()));
    let own = BTreeSet::from_iter(own.map(|row| &*row.path));
    let check = |tree: &Tree, path: &Path| match tree.find(path)? {
        Some(it) => {
            Ok(accessat(CWD, path_of(&it), Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS)?)
        }
        None => Ok(()),
    };
    let holders = BTreeSet::from_iter(
        plan.rows_that_go().filter_map(|row| plan.rows[row].path.parent()).chain(parents),
    );
    each(&holders - &own, |path| tree.run(path, check)).await.map(drop)
}

/// Gives directories the fork's attributes. Returns the rows that lack them, each with its error unless it has been changed meanwhile.
pub(super) async fn change(
    Steps { tree, plan, private, .. }: &Steps<'_>,
    when: When,
) -> Vec<(usize, Option<io::Error>)> {
    let due = plan.directories.iter().filter_map(|number| {
        let row = &plan.rows[*number];
        let (old, new) = (row.ours.clone()?, row.theirs.as_ref()?.shape.clone());
        ((new.mode & 0o300 == 0o300) == (when == When::First)).then_some((*number, old, new))
    });
    let change = async |(row, old, new): (usize, Found, Shape)| {
        let private = private.clone();
        let outcome = tree.try_on(&plan.rows[row].path, move |tree, path| {
            let private = private.open()?;
            let marker = path_of(&private).join(marker_of(row));
            fs::remove_file(&marker)?;
            let outcome = set(tree, path, &old, &new);
            if !matches!(outcome, Ok(true)) {
                File::create(marker)?;
            }
            outcome
        });
        Ok::<_, Infallible>(match outcome.await {
            Ok(is_set) => (!is_set).then_some((row, None)),
            Err(error) => Some((row, Some(error))),
        })
    };
    let Ok(outcomes) = each(due, change).await;
    outcomes.into_iter().flatten().collect()
}

/// Returns `false` if it is no longer as it was `found`. A mode is not set for an owner or a group that it was not meant for.
fn set(tree: &Tree, path: &Path, found: &Found, new: &Shape) -> io::Result<bool> {
    let Some(directory) = tree.find(path)? else { return Ok(false) };
    if !Found::of(&directory)?.is_still(found) {
        return Ok(false);
    }
    let (path, old) = (path_of(&directory), &found.shape);
    if (old.uid, old.gid) != (new.uid, new.gid) {
        chown(&path, Some(new.uid), Some(new.gid))?;
    }
    for (name, _) in old.xattrs.iter().filter(|(name, _)| new.xattrs.iter().all(|it| it.0 != *name))
    {
        xattr::remove_deref(&path, OsStr::from_bytes(name))?;
    }
    for (name, value) in new.xattrs.iter().filter(|it| !old.xattrs.contains(it)) {
        xattr::set_deref(&path, OsStr::from_bytes(name), value)?;
    }
    if old.mode != new.mode {
        fs::set_permissions(&path, Permissions::from_mode(new.mode.into()))?;
    }
    Ok(true)
}
