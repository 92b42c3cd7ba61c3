//! How `tarn diff` and `tarn merge` show paths.

use std::borrow::Cow;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use serde_json::{Value, json};
use tarn_format::Kind;
use tarn_volume::{Change, Difference};

pub(crate) fn to_json(Difference { path, change, kind }: &Difference) -> Value {
    let change = format!("{change:?}").to_lowercase();
    json!({ "change": change, "path": json_path(path), "is_directory": *kind == Kind::Directory })
}

pub(crate) fn json_path(path: &Path) -> Cow<'_, str> {
    if path.as_os_str().is_empty() { ".".into() } else { path.to_string_lossy() }
}

pub(crate) fn to_line(Difference { path, change, kind }: &Difference) -> String {
    let letter = match change {
        Change::Added => 'A',
        Change::Deleted => 'D',
        Change::Modified => 'M',
    };
    format!("{letter}\t{}", quoted(path, if *kind == Kind::Directory { "/" } else { "" }))
}

/// `path` and `ending` on one line, in quotes if that takes any escape.
pub(crate) fn quoted(path: &Path, ending: &str) -> String {
    match path.to_str().filter(|it| !it.contains(char::is_control) && !it.starts_with('"')) {
        Some("") => format!(".{ending}"),
        Some(path) => format!("{path}{ending}"),
        None => format!("\"{}{ending}\"", path.as_os_str().as_bytes().escape_ascii()),
    }
}
