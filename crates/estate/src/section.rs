//! What names an entry.

/// What an entry describes. Two builds share these numbers, so a released one never changes.
///
/// Each comment says what the entry's [`Id`] is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Section {
    /// Whether the mount has lapsed, and what it has lost. There is one.
    Standing = 0,
    /// The mount's writer id and its counters. There is at most one.
    Writer = 1,
    /// A batch that is not durable, by its ticket.
    Batch = 2,
    /// A segment whose PUT may yet land, by its slot.
    Segment = 3,
    /// A segment that is stored and not checkpointed, by its slot.
    Stored = 4,
    /// A change that other mounts' kernels may not know of, by its batch's number.
    News = 5,
    /// Up to which batches inotify events have been raised. There is at most one.
    Followed = 6,
    /// An open file or directory, by its handle.
    Handle = 7,
    /// Staged writes, by their inode and their handle, which is 0 for a mapping's. The bytes are not kept.
    Unsaved = 8,
    /// The writes that have been lost. There is at most one.
    Losses = 9,
    /// Somebody who holds a lock or is asking for one, by the inode and the owner.
    Locker = 10,
    /// A `tarn batch` or a `tarn run`, by its handle.
    Command = 11,
    /// A handle that such a command answers for, by the two handles.
    Membership = 12,
    /// An inode that the kernel holds, by its node id.
    Node = 13,
    /// The request that a handle was given to, by the handle, until its release.
    Opening = 14,
    /// How the kernel uses a file, by its handle.
    File = 15,
    /// Where the listing of a directory has got to, by its handle.
    Listing = 16,
    /// The twin of a mapped page, by its inode and its offset.
    Twin = 17,
    /// A file with twins that are not kept, by its inode.
    MissingTwins = 18,
    /// A handle that has failed with an earlier daemon, by that handle.
    Failure = 19,
    /// The process that reads the kernel's requests. There is one.
    Daemon = 20,
    /// A FIFO that has been opened, by its node id, and 1 if that was by a member of a run.
    Fifo = 21,
    /// The main node of a directory, by its inode, if that is not its first.
    MainNode = 22,
    /// A request that has come while no heir could serve, by its first id.
    Arrival = 23,
    /// The room under a quota that a file keeps for a handle which has shrunk it, by that handle.
    Rewriter = 24,
    /// The last synchronous `write` of a file that was saved at its first piece, by the inode and the handle.
    SavedCall = 25,
    /// The commit that a thread's last `read` of several pieces began with, by that thread.
    ReadCall = 26,
    /// The end of a stretch of pages that may show discarded writes, by their inode and its start.
    LostPages = 27,
    /// There is one if the kernel has been told to send no more POLLs.
    DeclinedPolls = 28,
    /// A name that inotify watches have been told of, by its directory and a number. That is 0 for the directory itself.
    Told = 29,
    /// What its owner has given up and is still locked, by the inode and the owner.
    GivenUp = 30,
    /// The last lookups of a thread that found a file, by that thread.
    Sighting = 32,
    /// Whether the writer has heard that a handle's writes were not saved, by the inode and the handle.
    FailedClose = 35,
    /// The size that uncommitted writes have given a file, by its inode.
    WrittenSize = 36,
    /// The committed version that those writes were made over, by the inode.
    WrittenOver = 107,
    /// The request that one of the latest inodes was made for, by that inode.
    Making = 38,
    /// Whether a file that has lost writes has been written afresh, by its inode.
    Loss = 40,
    /// Which versions of which files lack the writes that a batch commits, by its ticket.
    Commits = 48,
    /// What this mount has marked a file for, and a loss that it has yet to mark, by the inode.
    Marks = 55,
    /// The second copies that the mount keeps for others, from just before an upgrade. There is at most one.
    Copies = 61,
    // 63 has been used.
    /// A thread whose call the kernel has started again, by its id.
    SecondTry = 79,
    /// The pages that a read may have pinned, by their inode.
    Suspects = 71,
    /// A file whose staged writes only runs' members have made or seen, by its inode.
    MembersWrites = 91,
    /// An open file whose losses stop nothing, by its inode.
    Scratch = 92,
    /// An append that a sandbox has announced, by the inode and its process.
    SandboxAppend = 104,
}

/// Which entry of a [`Section`] is meant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64, pub u64);

impl From<u64> for Id {
    fn from(number: u64) -> Self {
        Self(number, 0)
    }
}

/// For a section that has at most one entry.
impl From<()> for Id {
    fn from((): ()) -> Self {
        Self::default()
    }
}
