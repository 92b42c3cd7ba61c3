//! The record of where the kernel has a directory, when a rename meets a move of ours or a failure.

use std::sync::Arc;

use tarn_format::Ino;
use tarn_fs::RenameMode;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_mirror::{Nodes, Renaming};

use crate::volume::Volume;
use crate::world::World;

/// A record of two parents in the root, and the name `work` in each.
fn two_parents() -> (Arc<Nodes>, [Dentry; 2]) {
    let nodes = World::mount(0).nodes.clone();
    let names = [(b"p", 10), (b"q", 11)].map(|(name, ino)| {
        let directory = show(&nodes, &Dentry { directory: NodeId::ROOT, name: name.into() }, ino);
        Dentry { directory, name: b"work".into() }
    });
    (nodes, names)
}

fn show(nodes: &Nodes, dentry: &Dentry, ino: u64) -> NodeId {
    nodes.introduce(dentry, &Volume::new(0).stat(Ino(ino)), nodes.mark()).0
}

fn is_only_at(nodes: &Nodes, node: NodeId, dentry: &Dentry) -> bool {
    nodes.directory_at(dentry) == Some(node)
        && nodes.dentry_of(node).as_ref() == Some(dentry)
        && nodes.position(node).is_some_and(|it| it.parent == dentry.directory)
}

#[test]
fn a_move_that_fails_beside_a_rename_leaves_the_node_at_its_new_name() {
    let (nodes, [from, to]) = two_parents();
    let node = show(&nodes, &from, 12);
    let left = nodes.begin_move(node, nodes.position(node).unwrap(), None).unwrap();
    let call = Renaming { request: Some(2), source: Some(node) };
    nodes.note_renamed(&from, &to, RenameMode::Replace, call);
    nodes.abandon_move(node, from.directory, left);
    assert!(is_only_at(&nodes, node, &to) && nodes.directory_at(&from).is_none());
}

#[test]
fn a_rename_moves_its_callers_stand_in_though_the_main_node_has_taken_that_name() {
    let (nodes, [from, to]) = two_parents();
    let main = show(&nodes, &to, 12);
    let stand_in = show(&nodes, &from, 12);
    nodes.begin_move(main, nodes.position(main).unwrap(), None).unwrap();
    nodes.end_move(main, from.directory, Some(from.clone()));
    let call = Renaming { request: Some(2), source: Some(stand_in) };
    nodes.note_renamed(&from, &to, RenameMode::Replace, call);
    assert!(is_only_at(&nodes, stand_in, &to) && nodes.directory_at(&from).is_none());
    assert!(nodes.position(main).is_some_and(|it| it.parent == from.directory));
}

#[test]
fn only_the_exchange_that_has_failed_is_undone() {
    let (nodes, [one, other]) = two_parents();
    let (first, second) = (show(&nodes, &one, 12), show(&nodes, &other, 13));
    for request in [Some(2), Some(6)] {
        nodes.note_renamed(&one, &other, RenameMode::Exchange, Renaming { request, source: None });
    }
    nodes.undo_rename(4);
    assert!(is_only_at(&nodes, first, &one) && is_only_at(&nodes, second, &other));
    for _ in 0..2 {
        nodes.undo_rename(6);
        assert!(is_only_at(&nodes, first, &other) && is_only_at(&nodes, second, &one));
    }
}
