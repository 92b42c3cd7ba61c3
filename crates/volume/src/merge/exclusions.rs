//! The paths that a merge leaves out.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Begins the name of a merge's private directory, which no other merge may bring along.
pub(super) const SCRATCH_PREFIX: &str = ".tarn-merge-";

/// Patterns as a shell has them. One with no slash, or only a last one, matches a name at any depth. Any other matches
/// a path from the merge's directory, in which `**` stands for any number of names.
#[derive(Debug, Default)]
pub struct Exclusions(Vec<Vec<CString>>);

impl Exclusions {
    /// Returns `false`, and adds nothing, if no path could match `pattern`.
    #[must_use]
    pub fn add(&mut self, pattern: &Path) -> bool {
        let text = pattern.as_os_str().as_bytes();
        let is_anchored = text.strip_suffix(b"/").unwrap_or(text).contains(&b'/');
        let names = text.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        let Ok(mut names) = names.map(CString::new).collect::<Result<Vec<_>, _>>() else {
            return false;
        };
        if names.is_empty() || names.iter().any(|name| name.as_bytes() == b"..") {
            return false;
        }
        if !is_anchored {
            names.insert(0, c"**".into());
        }
        self.0.push(names);
        true
    }

    /// Whether `path` itself is left out. All that is below such a path is too.
    pub(super) fn has(&self, path: &Path) -> bool {
        path.file_name().is_some_and(|name| {
            name.as_bytes().starts_with(SCRATCH_PREFIX.as_bytes())
                || self.0.iter().any(|pattern| matches(pattern, path))
        })
    }

    /// The paths that are not below one that is left out.
    pub(super) fn prune(&self, sorted: impl IntoIterator<Item = PathBuf>) -> Vec<PathBuf> {
        let (mut kept, mut last_left_out) = (Vec::new(), None::<PathBuf>);
        for path in sorted {
            if last_left_out.as_ref().is_none_or(|above| !path.starts_with(above)) {
                last_left_out = self.has(&path).then(|| path.clone());
                kept.push(path);
            }
        }
        kept
    }
}

fn matches(pattern: &[CString], path: &Path) -> bool {
    let names = Vec::from_iter(path.iter().filter_map(|name| CString::new(name.as_bytes()).ok()));
    // For each number of names, whether the pattern so far matches that many.
    let mut reached = Vec::from_iter((0..=names.len()).map(|count| count == 0));
    for part in pattern {
        if part.as_bytes() == b"**" {
            (1..reached.len()).for_each(|count| reached[count] |= reached[count - 1]);
            continue;
        }
        // SAFETY: both strings end in a zero.
        let fits = |name: &CString| unsafe { libc::fnmatch(part.as_ptr(), name.as_ptr(), 0) } == 0;
        let next = reached.iter().zip(&names).map(|(is_reached, name)| *is_reached && fits(name));
        reached = std::iter::once(false).chain(next).collect();
    }
    reached[names.len()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_a_name_anywhere_unless_it_has_a_slash() {
        let paths = ["target", "a/target", "a/b/c.o", "a/c.o", ".o", "targets"];
        for (pattern, expected) in [
            ("target", "target a/target"),
            ("target/", "target a/target"),
            ("/target", "target"),
            ("./target", "target"),
            ("*.o", "a/b/c.o a/c.o .o"),
            ("a/*.o", "a/c.o"),
            ("a/**/*.o", "a/b/c.o a/c.o"),
        ] {
            let mut exclusions = Exclusions::default();
            assert!(exclusions.add(pattern.as_ref()));
            let matched = paths.into_iter().filter(|path| exclusions.has(path.as_ref()));
            assert_eq!(Vec::from_iter(matched).join(" "), expected, "{pattern}");
        }
        assert!(["", "/", ".", "../a"].iter().all(|it| !Exclusions::default().add(it.as_ref())));
    }
}
