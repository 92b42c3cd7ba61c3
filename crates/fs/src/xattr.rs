//! Extended attributes.

use bytes::Bytes;
use tarn_format::{Ino, Key, Part};

use crate::errno::require;
use crate::{Errno, Filesystem, Result, inode};

/// What setting an extended attribute expects to find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum XattrMode {
    /// Anything.
    Set,
    /// Nothing.
    Create,
    /// A value.
    Replace,
}

impl Filesystem {
    /// The value of one extended attribute.
    pub async fn get_xattr(&self, ino: Ino, name: &[u8]) -> Result<Bytes> {
        let key = Key::new(ino, Part::Xattr(name));
        self.inspect(|transaction| transaction.get_bytes(&key)?.ok_or(Errno(libc::ENODATA))).await
    }

    /// The names of all of an inode's extended attributes.
    pub async fn list_xattrs(&self, ino: Ino) -> Result<Vec<Vec<u8>>> {
        let range = Key::family(ino, Part::Xattr(b""));
        let found = self.inspect(|transaction| Ok(transaction.scan(&range, usize::MAX)?)).await?;
        let name = |(key, _): &(Key, Bytes)| match key.part()? {
            Part::Xattr(name) => Some(name.to_vec()),
            _ => None,
        };
        Ok(found.iter().filter_map(name).collect())
    }

    /// Sets an extended attribute.
    pub async fn set_xattr(
        &self,
        ino: Ino,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
    ) -> Result<()> {
        self.change_xattr(ino, name, Some(Bytes::copy_from_slice(value)), mode).await
    }

    /// Removes an extended attribute.
    pub async fn remove_xattr(&self, ino: Ino, name: &[u8]) -> Result<()> {
        self.change_xattr(ino, name, None, XattrMode::Replace).await
    }

    async fn change_xattr(
        &self,
        ino: Ino,
        name: &[u8],
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<()> {
        let key = Key::new(ino, Part::Xattr(name));
        self.change(|transaction, now| {
            let mut attributes = inode::load(transaction, ino)?;
            let exists = transaction.get_bytes(&key)?.is_some();
            require(mode != XattrMode::Create || !exists, libc::EEXIST)?;
            require(mode != XattrMode::Replace || exists, libc::ENODATA)?;
            attributes.changed = now;
            inode::store(transaction, ino, &attributes);
            transaction.put_bytes(key.clone(), value.clone());
            Ok(())
        })
        .await
    }
}
