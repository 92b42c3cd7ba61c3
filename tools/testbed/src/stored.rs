//! What is in the store, counted on its own disk so that Tarn has no say in the answer.

use std::fs;
use std::path::{Path, PathBuf};

use crate::Testbed;

/// The objects in a store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stored {
    /// How many there are.
    pub objects: u64,
    /// Their sizes, with the store's own few bytes for each.
    pub bytes: u64,
}

impl Testbed {
    /// What `tarn store` holds now. It skips whatever is deleted meanwhile.
    pub fn stored(&self) -> Stored {
        let files = self.files_of_objects();
        let sizes: Vec<_> =
            files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).collect();
        Stored { objects: sizes.len() as u64, bytes: sizes.iter().sum() }
    }

    /// The files in which `tarn store` keeps its objects. `a/b` in `bucket` is `bucket.d/a.d/b.o`.
    pub fn files_of_objects(&self) -> Vec<PathBuf> {
        objects_under(&self.scratch().join("store"))
    }
}

fn objects_under(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let objects = |path: PathBuf| match path.extension().is_some_and(|it| it == "o") {
        true => vec![path],
        false => objects_under(&path),
    };
    paths.flat_map(objects).collect()
}
