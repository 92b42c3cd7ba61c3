//! The names under which unseen callers may be holding a file (see `namespace/unseen_renames.rs`).

use tarn_format::Ino;

use super::{Nodes, ReplyMark};
use crate::dentry::Dentry;

#[derive(Clone)]
pub(crate) struct Shown {
    pub(crate) names: Vec<Dentry>,
    /// When they were last shown or replaced. A rename may have begun with that lookup.
    used_at: ReplyMark,
}

impl Nodes {
    /// Notes that an unseen caller has found `file` at `dentry`. Returns the record instead if that has only other names.
    pub(crate) fn show_to_unseen(&self, file: Ino, dentry: &Dentry) -> Option<Shown> {
        self.with(file, |node| {
            let first = || Box::new(Shown { names: vec![dentry.clone()], used_at: self.mark() });
            let shown = node.shown_to_unseen.get_or_insert_with(first);
            if !shown.names.contains(dentry) {
                return Some((**shown).clone());
            }
            shown.used_at = self.next_mark();
            None
        })
    }

    /// Replaces the names, unless the record has been used since it was `before`. Returns whether it has done so.
    pub(crate) fn replace_shown(&self, file: Ino, before: &Shown, names: Vec<Dentry>) -> bool {
        self.with(file, |node| {
            let shown =
                node.shown_to_unseen.as_deref_mut().filter(|it| it.used_at == before.used_at);
            shown.map(|shown| *shown = Shown { names, used_at: self.next_mark() }).is_some()
        })
    }
}
