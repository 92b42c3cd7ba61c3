//! The reads and writes that a program has described in its memory, for io_uring or Linux's AIO. All of this can block.

use super::{Buffers, SystemCall, Thread};

/// Both kinds of description are this many 64-bit words long.
const WORDS: usize = 8;
/// Twice as many as the largest ring has. A process with more is not searched.
const DESCRIPTIONS_MAX: usize = 1 << 16;
/// The offset at which a ring's submission entries are mapped, as `/proc` prints it.
const ENTRIES_OFFSET: &str = "10000000";
const IOSQE_FIXED_FILE: u8 = 1;
const IORING_OP_READ: u8 = 22;
const IORING_OP_READV: u8 = 1;
/// `IORING_OP_WRITE_FIXED` and `IORING_OP_WRITE`.
const RING_WRITES: [u8; 2] = [5, 23];
/// `IORING_OP_WRITEV` and `IORING_OP_WRITEV_FIXED`.
const RING_VECTOR_WRITES: [u8; 2] = [2, 61];
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PREADV: u16 = 7;
const IOCB_CMD_PWRITEV: u16 = 8;

/// A read or a write, as its program has described it.
pub struct Description {
    /// Otherwise it reads.
    pub writes: bool,
    /// `None` for a file that is registered with the ring, which could be any.
    pub descriptor: Option<u32>,
    /// `None` for the descriptor's own position.
    pub offset: Option<u64>,
    /// Where its bytes are.
    pub buffers: Buffers,
    /// Those of `pwritev2`.
    pub flags: u64,
}

impl Description {
    /// Its buffers, if it reads.
    pub(super) fn read(&self) -> Option<Buffers> {
        (!self.writes).then_some(self.buffers)
    }

    /// Reads a `struct io_uring_sqe`.
    fn of_ring_entry(words: &[u64; WORDS]) -> Option<Self> {
        let [operation, entry_flags, ..] = words[0].to_ne_bytes();
        let ([_, descriptor], [length, flags]) = (halves(words[0]), halves(words[3]));
        Some(Self {
            writes: ![IORING_OP_READ, IORING_OP_READV].contains(&operation),
            descriptor: (entry_flags & IOSQE_FIXED_FILE == 0).then_some(descriptor),
            offset: (words[1] != u64::MAX).then_some(words[1]),
            buffers: match operation {
                _ if operation == IORING_OP_READ || RING_WRITES.contains(&operation) => {
                    Buffers::One { address: words[2], length: length.into() }
                }
                _ if operation == IORING_OP_READV || RING_VECTOR_WRITES.contains(&operation) => {
                    Buffers::Vector { address: words[2], count: length.into() }
                }
                _ => return None,
            },
            flags: flags.into(),
        })
    }

    /// Reads a `struct iocb`.
    fn of_control_block(words: &[u64]) -> Option<Self> {
        let [first, second, ..] = words[2].to_ne_bytes();
        let (command, address) = (u16::from_ne_bytes([first, second]), words[3]);
        Some(Self {
            writes: [IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV].contains(&command),
            descriptor: Some(halves(words[2])[1]),
            offset: Some(words[5]),
            buffers: match command {
                IOCB_CMD_PREAD | IOCB_CMD_PWRITE => Buffers::One { address, length: words[4] },
                IOCB_CMD_PREADV | IOCB_CMD_PWRITEV => Buffers::Vector { address, count: words[4] },
                _ => return None,
            },
            // The kernel's header orders the halves of this word so that the flags are its upper one.
            flags: words[1] >> 32,
        })
    }
}

impl Thread {
    /// Those in all the rings that its process has mapped. A ring keeps old ones until their places are reused.
    pub fn in_rings(self) -> Option<Vec<Description>> {
        let (mut descriptions, mut room) = (Vec::new(), DESCRIPTIONS_MAX);
        for line in self.mappings()? {
            let mut fields = line.split_whitespace();
            let (start, end) = fields.next()?.split_once('-')?;
            if fields.nth(1)? != ENTRIES_OFFSET || fields.nth(2) != Some("anon_inode:[io_uring]") {
                continue;
            }
            let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).ok());
            let count = (end? - start?) as usize / size_of::<[u64; WORDS]>();
            room = room.checked_sub(count)?;
            let words = self.read_words(start?, count * WORDS)?;
            descriptions.extend(words.as_chunks().0.iter().filter_map(Description::of_ring_entry));
        }
        Some(descriptions)
    }

    /// Those among the arguments of its `io_submit`.
    pub fn being_submitted(self, call: SystemCall) -> Option<Vec<Description>> {
        let [_, count, array, ..] = call.arguments;
        let count = usize::try_from(count).ok().filter(|count| *count <= DESCRIPTIONS_MAX)?;
        let read = |address| self.read_words(address, WORDS);
        let blocks = self.read_words(array, count)?.into_iter().map(read);
        let blocks = blocks.collect::<Option<Vec<_>>>()?;
        Some(blocks.iter().filter_map(|words| Description::of_control_block(words)).collect())
    }
}

/// The two 32-bit fields in a word, in the order of their addresses.
fn halves(word: u64) -> [u32; 2] {
    zerocopy::transmute!(word)
}
