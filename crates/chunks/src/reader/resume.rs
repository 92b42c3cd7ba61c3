//! The reader's part in saving and following a [`hint`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use tarn_format::{ChunkId, Identity, ObjectId, Place};
use tarn_store::{Created, Urgency};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Reader;
use crate::ReadError;
use crate::fetcher::Route;
use crate::hint::{self, Entry, Forecast, Guidance, Guide, OPENING_BYTES};
use crate::read_ahead::Advice;
use crate::span::{STRIPE_SPANS, Stretch};

/// An unmount is waiting. Chunks that take longer to gather are left for the next pause.
const GATHERING_TIME_MAX: Duration = Duration::from_secs(2);
/// How often to see whether a store that had no room for a guess has some now.
const GUESSING_PAUSE: Duration = Duration::from_secs(5);

impl Reader {
    /// The chunks that this mount has read since the last call, for the steward's `note_reads`.
    pub fn take_reads(&self) -> Option<Bytes> {
        self.shared.recorder.lock().take_report()
    }

    /// On the steward: adds a mount's reads to the next hint.
    pub fn note_reads(&self, reads: Bytes) {
        self.shared.collector.lock().note_report(&reads);
    }

    /// On the steward: adds the last chunks that were written, newest first, to the next hint.
    pub fn note_written(&self, chunks: impl Iterator<Item = (ChunkId, Place)>) {
        self.shared.collector.lock().note_written(chunks);
    }

    /// On a mount that was steward: what it had noted, for its successor's `note_reads`.
    pub fn take_noted_reads(&self) -> impl Iterator<Item = Bytes> + use<> {
        std::mem::take(&mut *self.shared.collector.lock()).into_reports()
    }

    /// On the steward: stores the hint for the next resume as `object`, unless `previous` is
    /// about as good or the store is failing or overloaded. It copies chunks only from the objects that `is_source` accepts.
    pub async fn save_hint(
        &self,
        object: ObjectId,
        previous: Option<Place>,
        is_source: impl Fn(ObjectId) -> bool,
    ) -> Option<Place> {
        if let Some(own) = self.take_reads() {
            self.note_reads(own);
        }
        let store = &self.shared.fetcher.sources.store;
        if !self.shared.collector.lock().has_heard_enough() || !self.shared.fetcher.may_guess() {
            return None;
        }
        let previous = match previous {
            Some(table) => self.shared.read_hint(table).await?,
            None => Vec::new(),
        };
        let next = self.shared.collector.lock().next_hint(&previous, is_source)?;
        let chunks = self.gather_for_hint(next).await?;
        let (body, table) = hint::encode(&self.shared.framing, object, &chunks);
        let created = store.create(&object.to_string(), body, Urgency::Foreground).await;
        matches!(created, Ok(Created::Won)).then_some(table)
    }

    /// Loads a hint's table in the background, and from then on reads its chunks from there.
    pub fn follow_hint(&self, table: Place) {
        let (reader, arrival) = (Arc::clone(&self.shared), CancellationToken::new());
        *reader.hint_on_its_way.lock() = Some(arrival.clone());
        self.shared.tasks.spawn(async move {
            let length = table.range().end.min(OPENING_BYTES) as u32;
            reader.fetcher.prefetch(Stretch::covering(Place { offset: 0, length, ..table }));
            loop {
                if reader.fetcher.may_guess()
                    && let Some(entries) = reader.read_hint(table).await
                {
                    let room = reader.fetcher.room_for_guesses();
                    *reader.guide.lock() = Guide::new(&entries, room);
                    *reader.hint_on_its_way.lock() = None;
                    return arrival.cancel();
                }
                sleep(GUESSING_PAUSE).await;
            }
        });
    }

    /// On one mount of a session that has got down to work: has the mounts fetch, between them, all that
    /// the last session read. If that session strayed from its own hint, they fetch the small files too.
    pub async fn prepare_for_work(&self) {
        let arrival = self.shared.hint_on_its_way.lock().clone();
        OptionFuture::from(arrival.map(CancellationToken::cancelled_owned)).await;
        let Forecast { places, surprises } = self.shared.guide.lock().forecast();
        tracing::debug!(places = places.len(), surprises, "preparing for work");
        self.shared.waits.foresee(surprises);
        let stretches = Stretch::gather(&places, 0, STRIPE_SPANS).into_iter();
        self.fetch_lot(stretches.flat_map(|(stretch, _)| stretch.stripes()).collect()).await;
    }

    /// Starts fetching what the hint says will follow this chunk, and gives the place of its copy.
    pub(super) fn consult_hint(&self, id: ChunkId, place: Place) -> Option<Place> {
        let Guidance { copy, upcoming, all_copies } = self.shared.guide.lock().follow(id, place);
        let fetcher = &self.shared.fetcher;
        // The hint does not say which mount will read a chunk, so it stays with the one that is responsible for it.
        let (own, shared): (Vec<_>, Vec<_>) =
            upcoming.into_iter().partition(|_| fetcher.sources.is_alone());
        own.into_iter().for_each(|place| fetcher.prefetch(Stretch::covering(place)));
        for stripe in
            shared.into_iter().chain(all_copies).flat_map(|it| Stretch::covering(it).stripes())
        {
            let fetcher = fetcher.clone();
            self.shared.tasks.spawn(async move { _ = fetcher.stock(stripe).await });
        }
        copy
    }

    /// `entries` with the frames to copy, less those that are gone or late, unless that leaves none.
    async fn gather_for_hint(&self, entries: Vec<Entry>) -> Option<Vec<(Entry, Option<Bytes>)>> {
        // The previous hint's first: they are cheap, and so each pause gets further than the last.
        let mut order: Vec<_> = (0..entries.len()).filter(|&at| entries[at].is_copied()).collect();
        order.sort_by_key(|&at| !matches!(entries[at].place.object, ObjectId::Hint { .. }));
        let chunks: Vec<_> = order.iter().map(|&at| (entries[at].id, entries[at].place)).collect();
        let mut frames = vec![None; entries.len()];
        let arrivals = self.gather(&chunks, Urgency::Background);
        let mut arrivals = pin!(arrivals.take_until(sleep(GATHERING_TIME_MAX)));
        while let Some(arrival) = arrivals.next().await {
            arrival.into_iter().flatten().for_each(|(at, frame)| frames[order[at]] = Some(frame));
        }
        let found = entries
            .into_iter()
            .zip(frames)
            .filter(|(entry, frame)| frame.is_some() || !entry.is_copied());
        Some(found.collect::<Vec<_>>()).filter(|found| !found.is_empty())
    }
}

impl super::Shared {
    /// A hint's entries: none if it is lost or damaged, and `None` if the store does not answer.
    async fn read_hint(&self, table: Place) -> Option<Vec<Entry>> {
        let identity = Identity::Block(table.object, table.offset);
        let advice = Advice::only(Stretch::covering(table));
        match self.decode(identity, table, advice, Urgency::Guess, Route::Shared).await {
            Ok(content) => Some(hint::decode(table.object, &content)),
            Err(ReadError::Missing(_) | ReadError::Damaged(..)) => Some(Vec::new()),
            Err(ReadError::Store(_)) => None,
        }
    }
}
