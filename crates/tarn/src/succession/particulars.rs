//! What an heir is told beside its descriptors and the estate.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_format::{Keychain, SecretKey, tagged};
use tarn_fuse::MountEntry;

use crate::failure::Failure;
use crate::keys;
use crate::volume::{MountedSnapshot, Volume};

/// It rises if a build cannot carry on from its predecessors. Format 1 was that of the releases of level 1.
pub(super) const ESTATE_FORMAT: u32 = 2;

/// What the first daemon has made of its arguments. An heir could come to other answers, or need its own mount to find them.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Particulars {
    #[n(0)] directory: ByteVec,
    #[n(1)] pub(crate) url: String,
    #[n(2)] device: String,
    #[n(3)] owner: u32,
    #[n(4)] mount_id: Option<ByteVec>,
    #[n(5)] pid_file: Option<ByteVec>,
    /// What the other mounts dial.
    #[n(6)] pub(crate) address: String,
    #[n(7)] pub(crate) may_store: bool,
    #[n(8)] pub(crate) snapshot: Option<MountedSnapshot>,
    /// The [`ESTATE_FORMAT`] of whoever wrote these.
    #[n(10)] estate_format: u32,
    /// Those of an encrypted volume.
    #[n(11)] pub(crate) data_keys: Option<Vec<SecretKey>>,
}

impl Particulars {
    pub(crate) fn new(
        (MountEntry { directory, source, device, owner }, id): (MountEntry, Option<Vec<u8>>),
        pid_file: Option<&Path>,
        address: String,
        may_store: bool,
        snapshot: Option<MountedSnapshot>,
    ) -> Self {
        let bytes = |path: &Path| OsString::from(path).into_vec().into();
        let (directory, pid_file, mount_id) =
            (bytes(&directory), pid_file.map(bytes), id.map(Into::into));
        Self {
            directory,
            url: source,
            device,
            owner,
            mount_id,
            pid_file,
            address,
            may_store,
            snapshot,
            estate_format: ESTATE_FORMAT,
            data_keys: None,
        }
    }

    /// Reads what a daemon has left, if this build can carry on from it.
    pub(crate) fn inherit(bytes: &[u8]) -> Result<Self, Failure> {
        let particulars = tagged::decode::<Self>(bytes);
        particulars.filter(|it| it.estate_format == ESTATE_FORMAT).ok_or_else(|| {
            Failure::new(
                "this release cannot take over a mount of that one: unmount the volume everywhere, and mount it again",
            )
        })
    }

    pub(crate) fn identity(&self) -> (MountEntry, Option<Vec<u8>>) {
        let (source, device) = (self.url.clone(), self.device.clone());
        let entry =
            MountEntry { directory: path_of(&self.directory), source, device, owner: self.owner };
        (entry, self.mount_id.clone().map(Into::into))
    }

    /// The way to what is mounted, whose keys become this process's.
    pub(crate) async fn volume(&self) -> Result<Volume, Failure> {
        keys::adopt(Keychain::knowing(self.data_keys.clone().unwrap_or_default()));
        match &self.snapshot {
            Some(snapshot) => snapshot.volume(&self.url),
            None => Volume::again(&self.url).await,
        }
    }

    pub(crate) fn pid_file(&self) -> Option<PathBuf> {
        self.pid_file.as_ref().map(path_of)
    }
}

fn path_of(bytes: &ByteVec) -> PathBuf {
    OsString::from_vec(bytes.to_vec()).into()
}
