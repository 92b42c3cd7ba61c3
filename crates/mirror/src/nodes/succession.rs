//! Leaving the record to an heir, whose kernel holds the same inodes.
//!
//! What lasts only a moment is left out: the replies that are on their way, and the names that are cached. So an heir
//! must let [`SUCCESSION_TIME`](crate::timing::SUCCESSION_TIME) pass before it answers.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::{Ino, Kind};
use tarn_fs::Handle;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use super::Nodes;
use crate::copy::CopyRecord;
use crate::file::{Open, Writes};
use crate::node::Node;

/// The part of a node's record that is cheap to compare. It changes whenever the rest does.
#[derive(PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Outline {
    #[n(0)] ino: Ino,
    #[n(1)] kind: Option<Kind>,
    #[n(2)] lookups: u64,
    #[n(3)] copy: Option<CopyRecord>,
    #[n(4)] has_had_pages: bool,
    #[n(5)] parent: u64,
    #[n(6)] replies: u32,
    #[n(7)] has_dentry: bool,
    #[n(8)] is_stand_in: bool,
    #[n(9)] is_dead: bool,
    #[n(10)] is_missed: bool,
    #[n(11)] is_layer: bool,
    #[n(12)] sole_directory: Option<u64>,
    /// Whether it is mapped, how it has been written, and how many of its handles have been closed.
    #[n(13)] open: Option<(bool, Writes, usize)>,
    #[n(14)] closed_by: Option<u32>,
    #[n(15)] shown_as: Option<[u64; 2]>,
    #[n(16)] renamed_by: Option<u64>,
}

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct NodeRecord {
    #[n(0)] outline: Outline,
    #[n(1)] closed: Vec<u64>,
    #[n(2)] dentry: Option<(u64, ByteVec)>,
    #[n(3)] last_name: Option<(u64, ByteVec)>,
    #[n(4)] cached_as: Option<Vec<(u64, ByteVec)>>,
}

/// The main nodes that are not their directories' first.
#[derive(Default)]
pub(crate) struct MainNodes {
    nodes: HashMap<Ino, NodeId>,
    pub(super) estate: Estate,
}

impl MainNodes {
    pub(crate) fn get(&self, ino: &Ino) -> Option<&NodeId> {
        self.nodes.get(ino)
    }

    pub(crate) fn insert(&mut self, ino: Ino, node: NodeId) -> Option<NodeId> {
        self.estate.put(Section::MainNode, ino.0, || node.0);
        self.nodes.insert(ino, node)
    }

    pub(crate) fn remove(&mut self, ino: &Ino) {
        self.estate.remove(Section::MainNode, ino.0);
        self.nodes.remove(ino);
    }
}

impl Outline {
    pub(super) fn of(node: &Node) -> Self {
        let Node {
            ino,
            kind,
            lookups,
            copy,
            pages,
            open,
            closed_by,
            place,
            // Its charge is worked out afresh, and all but its names lasts for a call.
            links,
            // The cached names expire before an heir answers.
            family: _,
            is_inherited: _,
        } = node;
        Self {
            ino: *ino,
            kind: *kind,
            lookups: *lookups,
            copy: copy.to_record(),
            has_had_pages: pages.has_had_any,
            parent: place.position.parent.0,
            replies: place.position.replies,
            has_dentry: place.dentry.is_some(),
            is_stand_in: place.is_stand_in,
            is_dead: place.is_dead,
            is_missed: place.is_missed,
            is_layer: place.is_layer,
            renamed_by: place.renamed_by,
            sole_directory: place.shown_in.flatten().map(|NodeId(id)| id),
            open: open.as_ref().map(|open| (open.is_mapped, open.writes, open.closed.len())),
            shown_as: Some(links.filter()),
            closed_by: closed_by.map(|Thread(id)| id),
        }
    }
}

impl Nodes {
    /// Call this with the node's lock, after any change that is not made through `with`.
    pub(super) fn record(&self, id: NodeId, node: &Node) {
        let name = |it: &Dentry| (it.directory.0, it.name.clone().into());
        self.settings.estate.put(Section::Node, id.0, || NodeRecord {
            outline: Outline::of(node),
            closed: node.open.iter().flat_map(|open| &open.closed).map(|it| it.0).collect(),
            dentry: node.place.dentry.as_deref().map(name),
            cached_as: Some(node.links.cached_as.iter().map(name).collect()),
            last_name: node.place.last_name.as_deref().map(name),
        });
    }

    /// Records every node, in an estate that has just begun to be kept.
    pub fn bequeath(&self) {
        self.nodes.iter().for_each(|node| self.record(*node.key(), &node));
        let main = &mut self.directories.lock().main;
        main.nodes.clone().into_iter().for_each(|(ino, node)| _ = main.insert(ino, node));
    }

    /// Takes over a predecessor's record. `reopen` must [open](Self::open) the handles that are left.
    pub fn inherit<T>(&self, reopen: impl FnOnce() -> T) -> Result<T, Unreadable> {
        let (estate, mut directories) = (&self.settings.estate, self.directories.lock());
        for (Id(id, _), record) in estate.take(Section::Node)? {
            let node = self.restore(record);
            self.has_had_layer.fetch_or(node.place.is_layer, SeqCst);
            directories.inherit(NodeId(id), &node);
            self.nodes.insert(NodeId(id), Box::new(node));
        }
        for (Id(ino, _), node) in estate.take(Section::MainNode)? {
            directories.main.insert(Ino(ino), NodeId(node));
        }
        drop(directories);
        let reopened = reopen();
        self.nodes
            .iter_mut()
            .for_each(|mut node| _ = node.open.take_if(|it| it.handles.is_empty()));
        Ok(reopened)
    }

    /// If `file` is inherited and no reply to a lookup of it is on its way, how many replies have named it.
    ///
    /// A killed daemon may have counted a lookup that it never answered, or lost a FORGET. No FORGET would then end the node.
    pub fn replies_if_in_doubt(&self, file: Ino) -> Option<u32> {
        let awaited = |node: &mut Node| {
            (node.is_inherited && !node.is_directory()).then(|| node.copy.lookups.all())
        };
        self.look_at_callers(file.into(), self.with(file, awaited)?);
        self.with(file, |node| {
            (node.copy.lookups.len() == 0 && node.open.is_none())
                .then_some(node.place.position.replies)
        })
    }

    /// Forgets such a `file`, which the kernel has been seen not to have, unless a reply has named it since those `replies`.
    pub fn forget_evicted(&self, file: Ino, replies: u32) {
        let unchanged = |node: &mut Node| {
            (node.is_inherited && node.place.position.replies == replies).then_some(node.lookups)
        };
        if let Some(lookups) = self.with(file, unchanged) {
            self.forget(file.into(), lookups);
        }
    }

    /// The name that [`Self::dentry_of`] will give for `node`, while its record has yet to be taken over.
    pub fn inherited_name(estate: &Estate, node: NodeId) -> Option<Vec<u8>> {
        Some(estate.peek::<NodeRecord>(Section::Node, node.0)?.dentry?.1.into())
    }

    fn restore(
        &self,
        NodeRecord { outline, closed, dentry, last_name, cached_as }: NodeRecord,
    ) -> Node {
        let Outline { ino, kind, lookups, copy, open, .. } = outline;
        let mut node = Node { ino, kind, lookups, is_inherited: true, ..Node::default() };
        node.copy = copy.map(Into::into).unwrap_or_default();
        node.closed_by = outline.closed_by.map(Thread);
        node.pages.has_had_any = outline.has_had_pages;
        node.open = open.map(|(is_mapped, writes, _)| {
            let (since, closed) = (self.order.next(), closed.into_iter().map(Handle).collect());
            Box::new(Open { since, is_mapped, writes, closed, ..Open::default() })
        });
        let name = |(directory, name): (u64, ByteVec)| {
            Box::new(Dentry { directory: NodeId(directory), name: name.into() })
        };
        node.links.inherit_filter(outline.shown_as);
        node.links.cached_as = cached_as.into_iter().flatten().map(|it| *name(it)).collect();
        let place = &mut node.place;
        (place.dentry, place.last_name) = (dentry.map(name), last_name.map(name));
        (place.position.parent, place.renamed_by) = (NodeId(outline.parent), outline.renamed_by);
        place.shown_in = Some(outline.sole_directory.map(NodeId));
        (place.is_stand_in, place.is_dead) = (outline.is_stand_in, outline.is_dead);
        (place.is_missed, place.is_layer) = (outline.is_missed, outline.is_layer);
        // No parent has this id, so nothing rules out that the kernel has marked it as dead.
        place.strayed = place.dentry.is_none().then(Default::default);
        node
    }
}
