//! Making ready for an heir, which the sentinel starts once this daemon has ended.

use std::io;
use std::sync::Arc;

use tarn_linux::bequest::{Bequest, Deposit};
use tarn_linux::device::hold_namespace;
use tokio::time::timeout;

use crate::dispatch::{Dispatcher, Drained};
use crate::timing::DRAIN_PATIENCE;

/// A daemon that may leave its mount to another.
pub struct Testator {
    pub(super) dispatcher: Arc<Dispatcher>,
    pub(super) can_resend: bool,
}

impl Testator {
    /// The name of the estate's file in a bequest.
    pub const ESTATE: &str = "estate";

    /// Keeps the estate from now on.
    pub async fn keep_estate(&self) -> io::Result<()> {
        self.deposit()?;
        self.dispatcher.adapter.cache.files.twin_room.record_all(false);
        match self.dispatcher.adapter.cache.filesystem.succession.estate().is_kept() {
            true => Ok(()),
            false => self.dispatcher.bequeath().await,
        }
    }

    /// The same, and brings about a moment at which this daemon's end would fail no call and lose no write.
    pub async fn drain(&self) -> io::Result<Drained> {
        self.deposit()?;
        let cache = &self.dispatcher.adapter.cache;
        cache.filesystem.succession.require_same_volume().await.map_err(io::Error::other)?;
        if cache.files.twin_room.are_too_many_to_record() {
            timeout(DRAIN_PATIENCE, cache.shed_twins()).await?;
        }
        cache.files.twin_room.record_all(true);
        timeout(DRAIN_PATIENCE, self.dispatcher.bequeath()).await??;
        self.dispatcher.drain().await
    }

    /// The last step before the daemon ends. Dropping the result undoes it.
    pub async fn bequeath_copies(&self) -> impl Send + use<> {
        self.dispatcher.adapter.cache.filesystem.succession.bequeath_copies().await
    }

    /// Whether the mount has outlived lost writes, which its heir must go on heeding.
    pub fn is_stopped(&self) -> bool {
        self.dispatcher.adapter.cache.filesystem.rejoining.is_stopped()
    }

    /// Has an heir started with `bequest`, the connection and the estate, however this daemon ends. The estate must be kept.
    pub fn leave(&self, mut bequest: Bequest) -> io::Result<()> {
        bequest.add(Bequest::DEVICE, self.dispatcher.channel.device())?;
        bequest.add("namespace", hold_namespace()?)?;
        let estate = self.dispatcher.adapter.cache.filesystem.succession.estate();
        bequest.add(Self::ESTATE, estate.file()?)?;
        self.dispatcher.adapter.cache.own_calls.shelf.bequeath(&mut bequest)?;
        self.deposit()?.leave(&bequest)
    }

    /// Undoes all that, so that this daemon's death ends the mount.
    pub fn disinherit(&self) {
        let cache = &self.dispatcher.adapter.cache;
        cache.sentinel.deposit.iter().for_each(Deposit::withdraw);
        cache.filesystem.succession.estate().stop();
    }

    /// Whether the kernel allows one, and there is a sentinel to start it.
    pub fn can_have_heir(&self) -> bool {
        self.deposit().is_ok()
    }

    fn deposit(&self) -> io::Result<&Deposit> {
        if !self.can_resend {
            return Err(io::Error::other("replacing a daemon needs Linux 6.9"));
        }
        let deposit = self.dispatcher.adapter.cache.sentinel.deposit.as_ref();
        let attended = deposit.filter(|deposit| deposit.is_attended());
        attended.ok_or_else(|| io::Error::other("the daemon has no sentinel to start another"))
    }
}
