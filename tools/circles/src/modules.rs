//! A crate's modules, and which of them defines what a path names.

use std::collections::{BTreeMap, BTreeSet};

/// The segments of a path. A module is known by its path from the crate's root.
pub(crate) type Segments = Vec<String>;

#[derive(Default)]
pub(crate) struct Modules(pub(crate) BTreeMap<Segments, Module>);

#[derive(Default)]
pub(crate) struct Module {
    /// The names of its items, other than modules.
    pub(crate) defined: BTreeSet<String>,
    /// Each name that a `use` brings in, with its path as that was written.
    pub(crate) aliases: BTreeMap<String, Segments>,
    pub(crate) globs: Vec<Segments>,
    pub(crate) mentioned: BTreeSet<Segments>,
}

/// What a path names within the crate.
enum Named {
    Module(Segments),
    ItemOf(Segments),
}

/// The look-ups that are under way. Globs can lead back to where a search began.
type Trail = [(Segments, String, bool)];

impl Modules {
    /// Each module that names an item of this crate, with the module that defines it and the path as written.
    pub(crate) fn imports(&self) -> Vec<(Segments, Segments, String)> {
        let mut imports = Vec::new();
        for (user, module) in &self.0 {
            for path in &module.mentioned {
                if let Some(Named::ItemOf(definer)) = self.resolve(user, path, &[]) {
                    imports.push((user.clone(), definer, path.join("::")));
                }
            }
        }
        imports
    }

    fn resolve(&self, from: &Segments, path: &[String], trail: &Trail) -> Option<Named> {
        let mut at = from.clone();
        for (position, segment) in path.iter().enumerate() {
            let is_last = position + 1 == path.len();
            match segment.as_str() {
                "crate" => at.clear(),
                "self" => {}
                "super" => _ = at.pop(),
                name => match self.look_up(&at, name, is_last, trail) {
                    Some(Named::Module(module)) => at = module,
                    // It is another crate's, or local to a function.
                    None if position == 0 => return None,
                    // It is re-exported from another crate, or a macro has defined it.
                    None => return Some(Named::ItemOf(at)),
                    item => return item,
                },
            }
        }
        Some(Named::Module(at))
    }

    fn look_up(&self, at: &Segments, name: &str, is_last: bool, trail: &Trail) -> Option<Named> {
        let step = (at.clone(), name.to_owned(), is_last);
        if trail.contains(&step) {
            return None;
        }
        let (module, trail) = (&self.0[at], &[trail, &[step]].concat());
        let child = || {
            let path = [at.as_slice(), &[name.to_owned()]].concat();
            self.0.contains_key(&path).then_some(Named::Module(path))
        };
        let item = || match module.aliases.get(name) {
            Some(path) => self.resolve(at, path, trail),
            None => module.defined.contains(name).then(|| Named::ItemOf(at.clone())),
        };
        let by_glob = |glob: &Segments| match self.resolve(at, glob, trail)? {
            Named::Module(other) => self.look_up(&other, name, is_last, trail),
            Named::ItemOf(_) => None,
        };
        // A function may have the name of a module, and only a path's last segment can mean the function.
        let own = if is_last { item().or_else(child) } else { child().or_else(item) };
        let mut globs = module.globs.iter().filter(|_| !module.aliases.contains_key(name));
        own.or_else(|| globs.find_map(by_glob))
    }
}
