//! Reading what lies beneath this mount's staged writes.

use std::ops::Range;

use bytes::Bytes;
use tarn_coordination::Transaction;
use tarn_format::Ino;

use super::{Fill, Manner, Plan, Reads};
use crate::extents::{self, Located};
use crate::{Result, inode};

impl Reads {
    /// The committed extents in `range`, which must be short, and their bytes. Beyond the file's end those are zeros.
    pub(crate) async fn read_committed(
        &self,
        ino: Ino,
        range: &Range<u64>,
    ) -> Result<(Vec<Located>, Bytes)> {
        let plan = |transaction: &mut Transaction<'_>| {
            let version = inode::load(transaction, ino)?.version;
            let found = extents::find(transaction, ino, range.clone(), usize::MAX)?;
            let fills = found.iter().map(|it| it.clip(range)).map(|Located { start, extent }| {
                Ok((start, Fill::Chunk(extent, transaction.chunk(ino, extent.chunk)?)))
            });
            let plan = Plan {
                ino,
                range: range.clone(),
                fills: fills.collect::<Result<_>>()?,
                manner: Manner::Fragments,
                has_more: false,
                is_floating: false,
                version,
                generation: transaction.generation(),
            };
            Ok((found, plan))
        };
        loop {
            let (found, plan) = self.context.inspect(plan).await?;
            if let Some(bytes) = self.carry_out(plan).await? {
                return Ok((found, bytes));
            }
        }
    }
}
