//! A SQLite database and the files beside it, which make sense only together.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tarn_format::Kind;

use super::rows::{Row, Verdict, is_placeholder};
use crate::content::Shape;

const ENDINGS: [&str; 3] = ["-wal", "-journal", "-shm"];
const NAME_BYTES_MAX: usize = 255;
/// Every size of page is a multiple of this.
const PAGE_BYTES_MIN: u64 = 512;

/// The database that `path` would belong to by its name alone.
pub(super) fn beside(path: &Path) -> Option<PathBuf> {
    let name = path.file_name()?.as_bytes();
    let stem = ENDINGS.iter().find_map(|ending| name.strip_suffix(ending.as_bytes()))?;
    (!matches!(stem, b"" | b"." | b"..")).then(|| path.with_file_name(OsStr::from_bytes(stem)))
}

/// Whether a file beside a database has some of its pages. SQLite rebuilds the other.
pub(super) fn is_log(path: &Path) -> bool {
    !path.as_os_str().as_bytes().ends_with(b"-shm")
}

/// The paths of `database` and of the files beside it.
pub(super) fn files_of(database: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let database = database.as_os_str().to_owned();
    [""].into_iter().chain(ENDINGS).filter_map(move |ending| {
        let path = PathBuf::from(OsString::from_iter([&*database, ending.as_ref()]));
        (path.file_name()?.len() <= NAME_BYTES_MAX).then_some(path)
    })
}

/// Whether either side has a file of whole pages there, or a placeholder.
pub(super) fn may_be_one(row: &Row) -> bool {
    let has_pages =
        |it: &Shape| it.kind == Kind::File && it.size > 0 && it.size.is_multiple_of(PAGE_BYTES_MIN);
    let mut shapes =
        row.ours.iter().map(|it| &it.shape).chain(row.theirs.iter().map(|it| &it.shape));
    shapes.any(|it| has_pages(it) || is_placeholder(it))
}

/// Has the judged `rows` of one database, which is the first, come all from one side.
pub(super) fn bind(rows: &mut [Row]) {
    let is_theirs = |row: &Row| matches!(row.verdict, Verdict::Changed | Verdict::Conflict);
    let is_unsaved = rows.iter().any(|row| row.verdict == Verdict::Unsaved);
    // A merge that was killed may have brought some of them.
    let has_theirs = rows
        .iter()
        .any(|row| row.verdict == Verdict::Agreed || is_theirs(row) || !row.offered.is_empty());
    let has_ours = rows.iter().any(|row| !row.has_base);
    // This pair's merge was killed amid them, so the target has no database to keep. Another pair's has hidden the target's work.
    let unsettled = rows.first().filter(|row| !row.offered.is_empty());
    let is_torn =
        unsettled.and_then(|row| row.ours.as_ref()).is_some_and(|it| is_placeholder(&it.shape));
    let database = rows.first().map(|row| row.path.clone());
    for row in rows {
        row.database.clone_from(&database);
        let differs = is_theirs(row) || row.verdict == Verdict::Unchanged && !row.has_base;
        if is_unsaved && row.verdict != Verdict::Unchanged {
            row.verdict = Verdict::Unsaved;
        } else if !is_unsaved && differs && is_torn && !row.may_be_old {
            row.verdict = Verdict::Changed;
        } else if !is_unsaved && differs && has_theirs && has_ours {
            row.verdict = Verdict::Conflict;
        }
    }
}
