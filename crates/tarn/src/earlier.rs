//! From what follows the `@` in a URL to a snapshot, or to a point of the volume's history.

use jiff::ZonedDateTime;
use tarn_api::Kind;
use tarn_format::ForkId;
use tarn_store::{Object, Store};
use tarn_volume::{Hold, Points, SnapshotName, VolumeError, find_snapshot, open_point};

use crate::failure::Failure;
use crate::when;

/// A volume as it was.
pub(crate) struct Earlier {
    pub(crate) store: Store,
    /// The snapshot's name, or the point's own time.
    pub(crate) name: String,
    /// A snapshot's head.
    pub(crate) seen_head: Option<Object>,
}

impl Earlier {
    /// Some times would also do as a snapshot's name. If there is such a snapshot, it is the one meant.
    pub(crate) async fn open(volume: &Store, text: &str) -> Result<Self, Failure> {
        Self::open_guessing(volume, text, None).await
    }

    /// The same, with a `guess` of the snapshot's id.
    pub(crate) async fn open_guessing(
        volume: &Store,
        text: &str,
        guess: Option<ForkId>,
    ) -> Result<Self, Failure> {
        let time = when::parse(text, &ZonedDateTime::now());
        if let Ok(name) = text.parse::<SnapshotName>() {
            match find_snapshot(volume, &name, guess).await {
                Err(VolumeError::NoSnapshot(_)) if time.is_ok() => {}
                Err(error @ VolumeError::NoSnapshot(_)) => {
                    return Err(Failure::from(error).hint(when::FORMS));
                }
                found => {
                    let (store, seen_head) = found?;
                    return Ok(Self { store, name: text.to_owned(), seen_head });
                }
            }
        }
        let time = time.map_err(|why| {
            Failure::new(format!("{text:?} is neither a snapshot's name nor a time: {why}"))
                .hint(when::FORMS)
        })?;
        match open_point(volume, time).await {
            Ok((store, time)) => Ok(Self { store, name: when::show(time), seen_head: None }),
            Err(VolumeError::NoPoint) => {
                let oldest = Points::read(volume).await?.iter().map(|point| point.time).min();
                let Some(oldest) = oldest else {
                    return Err(Failure::of(Kind::Absent, "it has no point just now")
                        .hint("Try again in ten seconds, or run `tarn gc` if it has crashed."));
                };
                let (time, oldest) = (when::show(time), when::show(oldest));
                Err(Failure::of(
                    Kind::Absent,
                    format!("its history goes back to {oldest}, and not to {time}"),
                )
                .hint("`tarn history URL` lists its points, and says what it keeps."))
            }
            Err(error @ VolumeError::FutureTime) => {
                Err(Failure::from(error).during(when::show(time)))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Does `work` on `store`. If that shows a point, the point's objects are kept meanwhile, provided that these keys may write.
pub(crate) async fn holding<T>(
    mut store: Store,
    work: impl AsyncFnOnce(Store) -> Result<T, VolumeError>,
) -> Result<T, VolumeError> {
    let hold = if store.is_head_fixed() { Hold::take(&mut store).await? } else { None };
    match hold {
        Some(hold) => hold.during(work(store)).await,
        None => work(store).await,
    }
}
