//! What counts as a circle, on small crates.

use std::fs;

fn circles(files: &[(&str, &str)]) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, source) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, source).unwrap();
    }
    let found = tarn_circles::circles_in(&folder.path().join("lib.rs")).unwrap();
    found.iter().map(|circle| circle.members.join(" ")).collect()
}

/// The circles if `b` imports `a`, and `a` has this `source`.
fn with_a(source: &str) -> Vec<String> {
    circles(&[
        ("lib.rs", "mod a; mod b; pub use b::B as Exported; pub use b::*;"),
        ("a.rs", &format!("pub struct A; {source}")),
        ("b.rs", "pub mod deep; pub use deep::deep; pub struct B(crate::a::A);"),
        ("b/deep.rs", "pub fn deep() {}"),
    ])
}

#[test]
fn every_way_to_name_an_item_closes_a_circle() {
    for source in [
        "use crate::b::B;",
        "use super::b::B as _;",
        "use crate::{b::{deep::{deep}}};",
        "use crate::b::deep;",
        "use crate::Exported;",
        "use crate::B;",
        "use crate::b::*; fn f(_: B) {}",
        "use crate::b::{self}; fn f(_: Vec<b::B>) {}",
        "fn f() { use crate::b::B; }",
        "fn f() { assert!(g(crate::b::deep())); }",
        "pub use crate::b::B; fn f(_: B) {}",
        "mod inner { use super::super::b::B; }",
    ] {
        assert_eq!(with_a(source), ["a b"], "{source}");
    }
}

#[test]
fn these_import_nothing() {
    for source in [
        "pub use crate::b::B;",
        "use other::b::B;",
        "use crate::b::*; use other::B;",
        "#[cfg(test)] mod tests { use crate::b::B; }",
        "/// See [`crate::b::B`].\nfn f() {}",
    ] {
        assert_eq!(with_a(source), [""; 0], "{source}");
    }
}

#[test]
fn a_long_circle_among_children_is_found() {
    let source = "mod p {
        mod x { pub struct X(super::y::Y); } mod y { pub struct Y(super::z::Z); }
        mod z { pub struct Z(super::x::X); } mod user { use super::x::X; }
    }";
    assert_eq!(circles(&[("lib.rs", source)]), ["p::x p::y p::z"]);
}

#[test]
fn a_parent_and_its_child_are_one_unless_the_parent_is_the_root() {
    let source = "struct Whole(part::Part); mod part { pub struct Part; impl super::Whole {} }";
    assert_eq!(circles(&[("lib.rs", source)]), ["crate part"]);
    assert_eq!(circles(&[("lib.rs", "mod p;"), ("p/mod.rs", source)]), [""; 0]);
}
