//! Reading packs to see which hold a byte that no file uses. The index has no chunk's length, so only that tells.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, Ino, ObjectId};

use crate::UpkeepError;
use crate::chunk::LiveChunk;
use crate::liveness::Fact;
use crate::moving::{self, Changes};
use crate::policy::PACK_BYTES;
use crate::walk::Walk;

/// What was found. A pack that is in neither list holds nothing but what files use.
#[derive(Default)]
pub(crate) struct Inspection {
    /// These can be emptied, and hold a byte that no file uses.
    pub(crate) tainted: BTreeSet<ObjectId>,
    /// Each of these has a live chunk that cannot be read.
    pub(crate) unreadable: BTreeMap<ObjectId, ReadError>,
}

impl Inspection {
    /// Reads every chunk that the index of `head` has in `packs`, which come with their sizes.
    pub(crate) async fn of(
        reader: &Reader,
        mut packs: BTreeMap<ObjectId, u64>,
        head: &Head,
        condemned: &BTreeSet<Ino>,
    ) -> Result<Self, UpkeepError> {
        let mut walk = Walk::over(reader, head, Changes::new()).await?;
        let (mut found, mut load, mut load_bytes) = (Self::default(), Vec::new(), 0);
        while let Some(entry) = walk.next().await? {
            if let Fact::LiveChunk(chunk) = entry.fact
                && !condemned.contains(&chunk.ino)
                && let Some(rest) = packs.get_mut(&chunk.place.object)
            {
                *rest = rest.saturating_sub(chunk.place.length.into());
                load_bytes += u64::from(chunk.place.length);
                load.push(chunk);
            }
            if load_bytes >= PACK_BYTES {
                found.read(reader, &std::mem::take(&mut load)).await?;
                load_bytes = 0;
            }
        }
        found.read(reader, &load).await?;
        found.tainted.extend(packs.into_iter().filter(|(_, rest)| *rest > 0).map(|(pack, _)| pack));
        found.tainted.retain(|pack| !found.unreadable.contains_key(pack));
        Ok(found)
    }

    async fn read(&mut self, reader: &Reader, load: &[LiveChunk]) -> Result<(), ReadError> {
        let mut unread = Vec::new();
        for (chunk, frame) in
            moving::fetch_readable(reader, load, LiveChunk::scrub, &mut unread).await?
        {
            if frame.len() != chunk.place.length as usize {
                self.tainted.insert(chunk.place.object);
            }
        }
        self.unreadable.extend(unread.into_iter().map(|(chunk, why)| (chunk.place.object, why)));
        Ok(())
    }
}
