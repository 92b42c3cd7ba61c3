//! A plain three-way merge of whole trees.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::tree::Tree;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Winner {
    Ours,
    Theirs,
}

/// Gives the merged tree, and moves `base` on. It gives nothing if there is a conflict and no `winner`.
pub(crate) fn merge(
    base: &mut Tree,
    [ours, theirs]: [&Tree; 2],
    winner: Option<Winner>,
    is_left_out: impl Fn(&Path) -> bool,
) -> Option<Tree> {
    let paths = base.keys().chain(theirs.keys());
    let changed: BTreeSet<PathBuf> =
        paths.filter(|it| base.get(*it) != theirs.get(*it) && !is_left_out(it)).cloned().collect();
    let mut merged = ours.clone();
    for path in &changed {
        let is_clean = [base.get(path), theirs.get(path)].contains(&ours.get(path));
        if is_clean || winner? == Winner::Theirs {
            copy(theirs, &mut merged, path);
        }
    }
    // Whatever has lost its directory gets the winner's, or goes if the winner has none.
    while let Some(parent) = merged.keys().find_map(|path| missing_parent(&merged, path)) {
        let side = if winner? == Winner::Ours { ours } else { theirs };
        match side.get(&parent).is_some_and(|it| it.is_directory()) {
            true => copy(side, &mut merged, &parent),
            false => merged.retain(|path, _| *path == parent || !path.starts_with(&parent)),
        }
    }
    changed.iter().for_each(|path| copy(theirs, base, path));
    Some(merged)
}

fn missing_parent(tree: &Tree, path: &Path) -> Option<PathBuf> {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty())?;
    tree.get(parent).is_none_or(|it| !it.is_directory()).then(|| parent.to_owned())
}

fn copy(from: &Tree, to: &mut Tree, path: &Path) {
    match from.get(path) {
        Some(node) => to.insert(path.to_owned(), node.clone()),
        None => to.remove(path),
    };
}

/// What `tarn diff` prints for two trees, in the form of [`crate::ended_with`].
pub(crate) fn diff(from: &Tree, to: &Tree) -> String {
    let mut lines = Vec::new();
    for path in BTreeSet::from_iter(from.keys().chain(to.keys())) {
        let sides = [from, to].map(|tree| tree.get(path));
        let [old, new] = sides.map(|side| side.map(|it| (it.is_directory(), it.is_file())));
        let changes = match old == new {
            true => vec![('M', new.filter(|_| sides[0] != sides[1]))],
            false => vec![('D', old), ('A', new)],
        };
        for (letter, kind) in changes {
            let slash = |(is_directory, _)| if is_directory { "/" } else { "" };
            lines.extend(kind.map(|kind| format!("{letter} {}{}", path.display(), slash(kind))));
        }
    }
    lines.join(", ")
}
