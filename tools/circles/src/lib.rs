//! Finds modules that import each other in a circle. Cargo forbids that only between crates.
//!
//! One module *imports* another if it names an item that the other defines, in a `use`, in a path or among a
//! macro's arguments. Re-exports and globs are followed to the definition, and a re-export is not itself an import.
//!
//! **A module counts together with all its descendants, and is compared with its siblings.** So if `a::x` imports `b`,
//! and `b` imports `a::y`, then `a` and `b` are in a circle. A parent and its own descendants may import each other, since
//! that is how one type is spread over several files. The crate's root has no such licence: what it defines counts
//! as one more sibling of its children.
//!
//! Code under `#[cfg(test)]` is left out. Only names are seen, and not types. So two children that add methods to
//! their parent's type can call each other unnoticed, and an item that a macro defines is not found through a glob.

mod modules;
mod reading;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

/// Sibling modules, each of which imports every other, if only by way of the rest.
#[derive(Debug)]
pub struct Circle {
    /// Their paths within the crate, sorted. The root is `crate`.
    pub members: Vec<String>,
    /// One example of each import between two of them.
    pub imports: Vec<String>,
}

/// The circles in the crate whose root is the file `root`.
pub fn circles_in(root: &Path) -> Result<Vec<Circle>> {
    let mut examples = BTreeMap::new();
    for (user, definer, name) in reading::read_crate(root)?.imports() {
        if let Some(pair) = siblings_of(&user, &definer) {
            let example = format!("{} names {name}, of {}", title(&user), title(&definer));
            examples.entry(pair).or_insert(example);
        }
    }
    let graph = DiGraphMap::<_, ()>::from_edges(examples.keys().map(|[from, to]| (from, to)));
    let circle = |mut members: Vec<&String>| {
        members.sort();
        let within =
            examples.iter().filter(|(pair, _)| pair.iter().all(|it| members.contains(&it)));
        let imports = within.map(|(_, example)| example.clone()).collect();
        Circle { members: members.into_iter().cloned().collect(), imports }
    };
    Ok(tarjan_scc(&graph).into_iter().filter(|members| members.len() > 1).map(circle).collect())
}

/// The siblings that stand for two modules, unless one of those is within the other.
fn siblings_of(one: &[String], other: &[String]) -> Option<[String; 2]> {
    let shared = one.iter().zip(other).take_while(|(a, b)| a == b).count();
    let is_within = one == other || shared > 0 && shared == one.len().min(other.len());
    (!is_within).then(|| [one, other].map(|path| title(&path[..path.len().min(shared + 1)])))
}

fn title(module: &[String]) -> String {
    if module.is_empty() { "crate".into() } else { module.join("::") }
}
