//! Telling which paths a merge never reached, however it has ended.
//!
//! The target alone cannot tell: a path that has its old version may have been merged, and then been reverted. But each step
//! changes the private directory in the same transaction as the path. So a list of the steps is kept there, and whoever
//! removes that directory first withdraws the [offers](super::record) whose steps were not taken.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tarn_format::Digest;

use super::decision::Plan;
use super::record::Offers;
use super::rows::is_placeholder;
use super::target::Tree;
use crate::content::digest_of;
use crate::guarded_path::path_of;

const NAME: &str = "itinerary";

#[derive(Serialize, Deserialize)]
pub(super) struct Itinerary {
    pub(super) offers: Offers,
    /// The target's URL and the merge's directory. A fork or a move takes the list to where it says nothing.
    pub(super) place: (String, Vec<u8>),
    /// Each has its row and its path. A unit's top comes before the rest of that.
    stops: Vec<(usize, Vec<u8>, Sign)>,
}

/// What shows that a path has not been reached.
#[derive(Serialize, Deserialize)]
enum Sign {
    /// It has this file, which has not been moved to the private directory from there.
    File(u64),
    /// It has this directory, with this shape.
    Directory(u64, Digest),
    /// Its [marker](marker_of) is there.
    Marker,
    /// The copy of its `unit` is there. That has another name if it is to replace the file of its `top` row.
    Copy { unit: usize, top: usize },
}

/// The name of the file that stays in the private directory until the directory of `row` is about to get other attributes.
pub(super) fn marker_of(row: usize) -> String {
    format!("directory-{row}")
}

impl Itinerary {
    pub(super) fn of(plan: &Plan, offers: Offers, place: (String, Vec<u8>)) -> Self {
        let in_units = plan.units.iter().enumerate().flat_map(|(unit, rows)| {
            rows.clone().filter(|row| plan.is_taken[*row]).map(move |row| {
                let sign = match &plan.rows[row].ours {
                    Some(it) if it.is_directory() => Sign::Directory(it.ino, digest_of(&it.shape)),
                    Some(it) => Sign::File(it.ino),
                    None => Sign::Copy { unit, top: rows.start },
                };
                (row, sign)
            })
        });
        let signs = in_units.chain(plan.directories.iter().map(|row| (*row, Sign::Marker)));
        let stop = |(row, sign): (usize, _)| {
            (row, plan.rows[row].path.as_os_str().as_bytes().to_vec(), sign)
        };
        Self { offers, place, stops: signs.map(stop).collect() }
    }

    pub(super) fn write(&self, private: &File) -> io::Result<()> {
        for (row, ..) in self.stops.iter().filter(|(.., sign)| matches!(sign, Sign::Marker)) {
            File::create(path_of(private).join(marker_of(*row)))?;
        }
        fs::write(path_of(private).join(NAME), postcard::to_stdvec(self).expect("it serialises"))
    }

    /// Nothing is offered before it is whole and durable.
    pub(super) fn read(private: &File) -> io::Result<Option<Self>> {
        match fs::read(path_of(private).join(NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(postcard::from_bytes(&bytes?).ok()),
        }
    }

    /// The paths that have surely not been reached, from the volume's root.
    pub(super) fn unreached(&self, tree: &Tree, private: &File) -> io::Result<BTreeSet<PathBuf>> {
        let (mut names, mut moved) = (BTreeSet::new(), BTreeSet::new());
        for entry in fs::read_dir(path_of(private))? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            // A name with a stamp ends in its row.
            let row = name.rsplit_once('-').and_then(|(_, row)| row.parse::<usize>().ok());
            moved.extend(row.map(|row| (row, entry.ino())));
            names.insert(name);
        }
        let (mut unreached, mut kept_files) = (BTreeSet::new(), BTreeMap::new());
        for (row, path, sign) in &self.stops {
            let path = Path::new(OsStr::from_bytes(path));
            let holds = match sign {
                Sign::File(ino) => {
                    let is_kept = !moved.contains(&(*row, *ino))
                        && tree.look(path)?.is_some_and(|it| it.ino == *ino);
                    *kept_files.entry(*row).or_insert(is_kept)
                }
                Sign::Directory(ino, shape) => tree
                    .look(path)?
                    .is_some_and(|it| (it.ino, digest_of(&it.shape)) == (*ino, *shape)),
                Sign::Marker => names.contains(&marker_of(*row)),
                Sign::Copy { unit, top } => {
                    // A new database's placeholder goes ahead of its copy.
                    let is_begun =
                        row == top && tree.look(path)?.is_some_and(|it| is_placeholder(&it.shape));
                    names.contains(&unit.to_string()) && !is_begun
                        || kept_files.get(top) == Some(&true)
                }
            };
            unreached.extend(holds.then(|| Path::new(OsStr::from_bytes(&self.place.1)).join(path)));
        }
        Ok(unreached)
    }
}
