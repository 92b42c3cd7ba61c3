//! What the store itself can take and serve, in many large requests at once.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tokio::runtime::Runtime;

use super::Testbed;
use crate::seeded::Seeded;
use crate::workspace::MEBIBYTE;

const OBJECT_BYTES: usize = 4 * MEBIBYTE;
/// They hold 256 MiB, which is half of what a mount may use.
const REQUESTS: usize = 64;

/// The megabytes a second at which so many `mebibytes` are written, and then read. `None` if this run has no store.
pub(crate) fn raw_rates(testbed: &Testbed, mebibytes: usize) -> Result<Option<[f64; 2]>> {
    if testbed.store.endpoint.is_empty() {
        return Ok(None);
    }
    let (client, runtime) = (testbed.store.client()?, Runtime::new()?);
    let (prefix, count) = (testbed.fresh_prefix("raw"), mebibytes * MEBIBYTE / OBJECT_BYTES);
    let body = PutPayload::from(Seeded::new(0, "raw").noise(0, OBJECT_BYTES));
    let rate = |is_write: bool| {
        let request = |number| {
            let (client, body) = (client.clone(), body.clone());
            let key = Path::from(format!("{prefix}/{number}"));
            runtime.spawn(async move {
                if is_write {
                    client.put(&key, body).await?;
                    return Ok(());
                }
                let (mut pieces, mut rest) =
                    (client.get(&key).await?.into_stream(), &body.as_ref()[0][..]);
                while let Some(piece) = pieces.try_next().await? {
                    ensure!(rest.starts_with(&piece), "wrong bytes in {key}");
                    rest = &rest[piece.len()..];
                }
                ensure!(rest.is_empty(), "{key} is too short");
                Ok(())
            })
        };
        let start = Instant::now();
        let requests = stream::iter(0..count).map(request).buffer_unordered(REQUESTS);
        runtime.block_on(requests.collect::<Vec<_>>()).into_iter().try_for_each(|it| it?)?;
        anyhow::Ok((count * OBJECT_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64())
    };
    Ok(Some([rate(true)?, rate(false)?]))
}
