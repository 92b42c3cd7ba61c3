//! What Linux keeps of the directory and its files, and for how long.

use std::collections::BTreeMap;
use std::time::Duration;

use super::volume::{DIRECTORY, FILES};

pub(super) struct Kernel {
    /// Rises whenever an inode is touched. A LOOKUP or a GETATTR notes it as it begins.
    pub(super) clock: u64,
    pub(super) inodes: [Option<Inode>; FILES + 1],
    pub(super) names: BTreeMap<usize, Name>,
    pub(super) evictions: u64,
    names_made: u64,
}

#[derive(Default)]
pub(super) struct Inode {
    pub(super) time: usize,
    touched_at: u64,
    /// The last tick at which the attributes may be used without a GETATTR.
    pub(super) valid_until: Option<Duration>,
    /// A change of names ends the life of a directory's times, and leaves that of its mode.
    pub(super) is_time_invalid: bool,
    pub(super) lookups: u64,
    /// The calls that keep it from being evicted.
    pub(super) users: usize,
}

/// A dentry, which keeps its identity and the rest of its life when it is renamed.
#[derive(Clone, Copy)]
pub(super) struct Name {
    pub(super) id: u64,
    pub(super) file: Option<usize>,
    pub(super) valid_until: Option<Duration>,
}

/// What a LOOKUP shows: a file, with its time and the life of that.
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    pub(super) file: usize,
    pub(super) time: usize,
    pub(super) life: Duration,
}

impl Kernel {
    pub(super) fn new() -> Self {
        let mut inodes: [_; _] = Default::default();
        inodes[DIRECTORY] = Some(Inode::default());
        Self { clock: 0, inodes, names: BTreeMap::new(), evictions: 0, names_made: 0 }
    }

    pub(super) fn inode(&mut self, number: usize) -> &mut Inode {
        self.inodes[number].as_mut().expect("the caller is using it")
    }

    /// A notification, which is lost if there is no such inode.
    pub(super) fn invalidate(&mut self, number: usize) {
        if let Some(inode) = &mut self.inodes[number] {
            self.clock += 1;
            (inode.touched_at, inode.valid_until) = (self.clock, None);
        }
    }

    /// Takes the reply to a request that began at `asked_at`, or an unconditional one.
    pub(super) fn take(
        &mut self,
        number: usize,
        asked_at: Option<u64>,
        time: usize,
        valid_until: Option<Duration>,
    ) {
        if asked_at.is_none_or(|asked_at| self.inode(number).touched_at <= asked_at) {
            self.invalidate(number);
            let inode = self.inode(number);
            (inode.time, inode.valid_until, inode.is_time_invalid) = (time, valid_until, false);
        }
    }

    pub(super) fn add_name(
        &mut self,
        name: usize,
        file: Option<usize>,
        valid_until: Option<Duration>,
    ) -> Name {
        self.names_made += 1;
        let made = Name { id: self.names_made, file, valid_until };
        self.names.insert(name, made);
        made
    }

    pub(super) fn with_name(&mut self, id: u64) -> Option<&mut Name> {
        self.names.values_mut().find(|it| it.id == id)
    }

    pub(super) fn unhash(&mut self, id: u64) {
        self.names.retain(|_, it| it.id != id);
    }
}
