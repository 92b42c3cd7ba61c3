//! The cap on a volume's requests to the store. It is a key like the quota's, so forks inherit it too.

use tarn_coordination::Expense;
use tarn_format::{Ino, QuotaKey, RequestCap};

use super::Quotas;
use crate::{Result, inode};

impl Quotas {
    /// The cap, as far as this mount has heard.
    pub async fn request_cap(&self) -> Result<Option<RequestCap>> {
        let key = QuotaKey::Requests.key();
        Ok(self.context.mount.glimpse(|transaction| transaction.glimpse(&key)).await?)
    }

    /// Sets the cap, or removes it, and waits until that is durable.
    pub async fn cap_requests(&self, cap: Option<RequestCap>) -> Result<()> {
        let set = self.context.change(|transaction, _| {
            // The root's lease orders rival changes.
            inode::touch_root(transaction)?;
            match cap {
                Some(cap) => transaction.put(QuotaKey::Requests.key(), &cap),
                None => transaction.delete(QuotaKey::Requests.key()),
            }
            Ok(())
        });
        set.await?;
        Ok(self.context.mount.flush().await?)
    }

    /// The wait, if any, that the cap puts before a program's call on `ino`. The call must not have begun.
    pub fn pause_for_cap(&self, expense: Expense, ino: Ino) -> Option<impl Future<Output = ()>> {
        self.context.mount.pause_for_cap(expense, ino)
    }
}
