//! One table, and how its records are voided.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustix::rand::{GetRandomFlags, getrandom};
use tarn_format::{Ino, Key, KeyRange, Part};
use tarn_host::Moment;
use tarn_linux::mount_table::MountEntry;
use tarn_linux::shared_memory::SharedMemory;
use tarn_table::{FOLDER, Identity, Inode, Name, Secret, Table, Writer};
use zerocopy::IntoBytes;

use super::audience::Audience;

pub(super) struct Published {
    pub(super) audience: Arc<Audience>,
    pub(super) is_in_use: bool,
    pub(super) debts: BTreeMap<Ino, Debt>,
    /// The parent and the name under which each directory was last published.
    pub(super) ways: BTreeMap<Ino, (Ino, Vec<u8>)>,
    /// The inodes of which anything is said, names included. It spares a recall a pass over the table.
    shown: BTreeSet<Ino>,
    writer: Writer<'static>,
    memory: SharedMemory,
}

/// What listing a directory has cost.
#[derive(Default)]
pub(super) struct Debt {
    /// How many more names have been listed than its misses have paid for.
    pub(super) names: usize,
    /// How many names the directory had when it was last listed, at least.
    pub(super) size: usize,
}

impl Published {
    pub(super) fn new(audience: Audience, mount: &MountEntry) -> io::Result<Self> {
        let mut random = [0u64; 5];
        getrandom(random.as_mut_bytes(), GetRandomFlags::empty())?;
        // The name is not the secret, of which a reader's memory keeps traces after it has given up its rights.
        let [folder, first, second, secret @ ..] = random;
        let name = format!("{first:016x}{second:016x}");
        let mut memory =
            SharedMemory::new(format!("{FOLDER}{folder:016x}").into(), &name, Table::BYTES)?;
        memory.reserve(Writer::EMPTY_BYTES)?;
        // SAFETY: the writer is dropped before the memory, and lends it for no longer than it is borrowed itself.
        let words: &[_] = unsafe { &*std::ptr::from_ref(memory.words()) };
        let numbers = mount.device.split_once(':').expect("the kernel has written it");
        let device = [numbers.0, numbers.1].map(|it| it.parse().expect("it is a number")).into();
        let identity = Identity { device, root: audience.root.0, secret };
        let writer = Writer::new(Table(words.try_into().expect("that is its size")), identity);
        let (debts, ways, shown) = Default::default();
        Ok(Self { audience: audience.into(), is_in_use: true, debts, ways, shown, writer, memory })
    }

    pub(super) fn path(&self) -> &Path {
        self.memory.path()
    }

    pub(super) fn table(&self) -> Table<'_> {
        self.writer.table()
    }

    pub(super) fn secret(&self) -> Secret {
        self.table().identity().secret
    }

    pub(super) fn inode(&self, ino: Ino) -> Inode {
        self.table().inode(ino.0).unwrap_or_default()
    }

    pub(super) fn believe_until(&mut self, Moment(deadline): Moment) {
        self.writer.set_deadline(deadline.as_nanos() as u64);
    }

    /// `None` if the table was full, and has been cleared instead.
    pub(super) fn set_inode(&mut self, ino: Ino, inode: Inode) -> Option<()> {
        self.make_room()?;
        self.shown.insert(ino);
        self.writer.set_inode(ino.0, inode);
        Some(())
    }

    /// The same for a name in a directory that has been set.
    pub(super) fn set_name(&mut self, directory: Ino, name: &[u8], value: Name) -> Option<()> {
        self.make_room().map(|()| self.writer.set_name(directory.0, name, value))
    }

    fn make_room(&mut self) -> Option<()> {
        let reserved = self.memory.reserve(self.writer.bytes_used() + Writer::RECORD_BYTES_MAX);
        reserved.inspect_err(|_| self.clear()).ok()
    }

    pub(super) fn clear(&mut self) {
        self.writer.clear();
        (self.shown, self.debts, self.ways) = Default::default();
    }

    pub(super) fn void_key(&mut self, key: &Key) {
        let ino = key.ino();
        match key.part().filter(|_| self.shown.contains(&ino)) {
            Some(Part::Attributes) => self.retract(ino, !Inode::LISTED),
            Some(Part::Tally(_)) => self.retract(ino, Inode::WHOLE),
            Some(Part::Entry(name)) => {
                let directory = self.inode(ino);
                let known = self.table().name(ino.0, &directory, name);
                // A record that only voids a new name still shows that name, to whoever reads the table for themselves.
                let may_show = self.audience.party.is_member() && directory.is(Inode::READABLE);
                match known.kind {
                    Name::UNKNOWN => {}
                    Name::ABSENT if !may_show => self.retract(ino, Inode::LISTED),
                    _ => {
                        _ = self.set_name(ino, name, Name { ino: 0, kind: Name::UNKNOWN, ..known })
                    }
                }
            }
            _ => {}
        }
    }

    pub(super) fn void_range(&mut self, range: &KeyRange) {
        let from_start = self.shown.range(range.start.ino()..).copied();
        for ino in Vec::from_iter(from_start.take_while(|ino| *ino <= range.end.ino())) {
            let names = Key::family(ino, Part::Entry(b""));
            let has_names = range.start < names.end && names.start < range.end;
            match (range.contains(&Key::first_of(ino)), has_names) {
                (false, false) => {}
                (true, false) => self.retract(ino, !Inode::LISTED),
                (false, true) => self.retract(ino, Inode::WHOLE | Inode::LISTED),
                (true, true) => {
                    self.retract(ino, u64::MAX);
                    self.shown.remove(&ino);
                }
            }
        }
    }

    /// All of a directory's names go with [`Inode::LISTED`].
    fn retract(&mut self, ino: Ino, facts: u64) {
        let old = self.inode(ino);
        let edition = old.edition + u64::from(facts & Inode::LISTED != 0);
        let new = Inode { facts: old.facts & !facts, edition, ..old };
        if new != old {
            self.writer.set_inode(ino.0, new);
        }
    }
}
