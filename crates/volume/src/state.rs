//! One state of a volume, as a comparison reads it.

use tarn_store::Store;

use crate::VolumeError;
use crate::lineage::Lineage;
use crate::lookup::Lookup;
use crate::stored_view::StoredView;

pub(crate) struct State {
    pub(crate) store: Store,
    pub(crate) view: StoredView,
    pub(crate) lookup: Lookup,
    pub(crate) lineage: Lineage,
}

impl State {
    /// All that is stored by now of a volume, a snapshot or a point. Nothing is pinned, so cleanup may delete a part of it.
    pub(crate) async fn take(store: &Store) -> Result<Self, VolumeError> {
        let view = StoredView::take_whole(store).await?;
        let (lookup, lineage) = (Lookup::of(&view), Lineage::of(store.url()?, &view.head));
        Ok(Self { store: store.clone(), view, lookup, lineage })
    }

    /// Whether it is of a volume as it is now, and not of a snapshot or a point.
    pub(crate) fn is_present(&self) -> bool {
        !self.store.is_head_fixed() && self.lineage.volume().id == self.view.head.fork_id()
    }
}
