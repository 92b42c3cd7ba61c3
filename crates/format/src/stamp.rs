//! How a merge asks a daemon to take a file away only if that is unchanged.
//!
//! The condition travels in a name, so that the kernel and inotify see a plain rename, and an heir sees the same request.

/// A digest of a file's number, bytes, mode, owner and extended attributes. It means something only to the daemon that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(pub u64);

const PREFIX: &str = ".tarn-if-";

impl Stamp {
    /// The extended attribute that gives it, in little-endian order. No listing shows that.
    pub const XATTR: &str = "system.tarn.stamp";

    /// A name to which a rename moves a file from another directory only if that has this stamp. The `number` tells several apart.
    pub fn name(self, number: usize) -> String {
        format!("{PREFIX}{:016x}-{number}", self.0)
    }

    /// The one that `name` demands, if any.
    pub fn in_name(name: &[u8]) -> Option<Self> {
        let rest = str::from_utf8(name.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let (digits, number) = rest.split_once('-')?;
        let stamp = Self(u64::from_str_radix(digits, 16).ok()?);
        (stamp.name(number.parse().ok()?).as_bytes() == name).then_some(stamp)
    }
}
