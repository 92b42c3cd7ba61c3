//! The signs that a process has a read in flight which has pinned its buffer, and where that buffer may be.
//!
//! A read pins its buffer if it has `O_DIRECT`, or may if its file is on FUSE. Nothing in `/proc` lists such reads.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::queues::Description;
use super::{Births, Buffers, Mapping, SystemCall, Thread, field, numbered_entries};
use crate::mount_table::device_and_kind;

/// A thread that has pinned a buffer has gone to sleep within this time, or has counted some bytes as read.
const RUNNING_PATIENCE: Duration = Duration::from_micros(300);
/// How long a look waits for a process's reads to end, if it cannot see their buffers.
const READ_PATIENCE: Duration = Duration::from_millis(200);
/// A thread that has had a processor for this long meanwhile may be polling, and is not waited for.
const POLLING_TIME: Duration = Duration::from_millis(10);
/// A table of descriptors that is larger than this is not searched for each of its process's files.
const SMALL_TABLE: u64 = 256;
/// A search stands for this many times as long as it took.
const TRUST_PER_SEARCH: u32 = 10;
const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// A reason to think that a thread, or its process, has such a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sign {
    /// It is asleep in this call, which is a `read` or its like, or an `io_submit`.
    Call(SystemCall),
    /// It is running in a read, whose arguments cannot be seen.
    Running,
    /// It has a descriptor with `O_DIRECT`, which Linux's AIO reads with no thread.
    DirectDescriptor,
    /// It has a ring that has not completed all that it has taken.
    BusyRing,
}

/// The descriptors through which a process could begin such a read.
#[derive(Default)]
struct Means {
    files: Vec<u32>,
    has_direct: bool,
    rings: Vec<u32>,
}

/// Finds the signs, and remembers for a moment the means of the processes that have many descriptors.
#[derive(Default)]
pub struct PinFinder {
    means: Mutex<HashMap<Thread, (Instant, Arc<Means>)>>,
    /// For finding the processes to look at.
    pub births: Births,
}

impl PinFinder {
    /// The signs in the process whose first thread is `leader`. `None` if it has no means to have had such a read even a
    /// moment ago. A `read` from a FUSE device that `is_harmless` does not count.
    ///
    /// This waits for no lock on its memory, but can block if it begins an `exec`.
    pub fn signs_in(
        &self,
        leader: Thread,
        is_harmless: impl Fn(&str) -> bool,
    ) -> Option<Vec<(Thread, Sign)>> {
        let process = leader.or_survivor();
        process.code_size().filter(|size| *size > 0)?;
        if field(&process.read("status")?, "FDSize:")?.parse::<u64>().ok()? <= SMALL_TABLE {
            return leader.signs(process, &process.means(is_harmless));
        }
        let means = {
            let mut known = self.means.lock();
            let began = Instant::now();
            known.retain(|_, (end, _)| began < *end);
            let search = || {
                let means = Arc::new(process.means(is_harmless));
                (Instant::now() + began.elapsed() * TRUST_PER_SEARCH, means)
            };
            known.entry(leader).or_insert_with(search).1.clone()
        };
        leader.signs(process, &means)
    }
}

impl Thread {
    /// `process` is one of its threads that lives.
    fn signs(self, process: Self, means: &Means) -> Option<Vec<(Self, Sign)>> {
        let threads = numbered_entries(&format!("/proc/{}/task", self.0))?.into_iter();
        let end = Instant::now() + READ_PATIENCE;
        let mut signs = Vec::from_iter(
            threads.filter_map(|(id, _)| Some((Self(id), Self(id).own_sign(means, end)?))),
        );
        signs.extend(means.has_direct.then_some((process, Sign::DirectDescriptor)));
        let has_busy_ring = means.rings.iter().any(|ring| process.is_ring_busy(*ring));
        signs.extend(has_busy_ring.then_some((process, Sign::BusyRing)));
        (signs.len() + means.files.len() + means.rings.len() > 0).then_some(signs)
    }

    /// The bytes of the file `ino` on `device` that the read behind `sign` could fill. This waits for the lock on its memory.
    /// If it `may_guess`, a read whose buffer cannot be seen could fill them all.
    pub fn pinned_bytes(
        self,
        sign: Sign,
        (device, ino): (&str, u64),
        may_guess: bool,
    ) -> Option<Vec<Range<u64>>> {
        let mut mappings = self.shared_mappings()?;
        mappings.retain(|it| it.device == device && it.ino == ino && it.is_writable);
        let bytes_of = |buffers| Some(bytes_in(&mappings, &self.addresses(buffers)?));
        let is_in_file = |buffers| bytes_of(buffers).is_some_and(|bytes| !bytes.is_empty());
        let sources = LazyCell::new(|| self.means(|_| false).files);
        let is_plain =
            |number| !sources.contains(&number) && matches!(self.link_of(number), Some(Ok(_)));
        let fills = |it: &Description| {
            it.read().is_some_and(is_in_file) && !it.descriptor.is_some_and(is_plain)
        };
        let could_fill_any = match sign {
            _ if mappings.is_empty() => false,
            Sign::Call(call) => match call.read_buffers() {
                Some(buffers @ Buffers::One { .. }) => return bytes_of(buffers),
                Some(buffers) if !may_guess => return bytes_of(buffers),
                // Its vector may be overwritten once the call has returned.
                Some(buffers) => match bytes_of(buffers).filter(|_| self.call() == Some(call)) {
                    None => true,
                    bytes => return bytes,
                },
                None => self.being_submitted(call)?.iter().any(fills),
            },
            Sign::Running | Sign::DirectDescriptor if !may_guess => false,
            Sign::Running => true,
            Sign::DirectDescriptor => self.mappings()?.any(|line| line.contains(" /[aio]")),
            // The entry of the read itself may have been used again, but then probably for another like it.
            Sign::BusyRing => self.in_rings()?.iter().any(fills),
        };
        Some(Vec::from_iter(could_fill_any.then_some(WHOLE_FILE)))
    }

    fn means(self, is_harmless: impl Fn(&str) -> bool) -> Means {
        let table = LazyCell::new(|| self.read_start("mountinfo", u64::MAX).unwrap_or_default());
        let mut means = Means::default();
        for number in self.descriptors().into_iter().flatten() {
            let Some(Ok(link)) = self.link_of(number) else { continue };
            if link.as_os_str() == "anon_inode:[io_uring]" {
                means.rings.push(number);
            }
            let info = link.is_absolute().then(|| self.read(&format!("fdinfo/{number}")));
            let info = info.flatten().unwrap_or_default();
            let flags = field(&info, "flags:").and_then(|it| i32::from_str_radix(it, 8).ok());
            let reads = |flags: &i32| {
                flags & libc::O_ACCMODE != libc::O_WRONLY && flags & libc::O_PATH == 0
            };
            let Some(flags) = flags.filter(reads) else { continue };
            let is_direct = flags & libc::O_DIRECT != 0;
            match field(&info, "mnt_id:").and_then(|id| device_and_kind(&table, id)) {
                Some((device, kind)) if kind.starts_with("fuse") && is_harmless(device) => continue,
                Some((_, kind)) if kind.starts_with("fuse") => {}
                _ if is_direct => {}
                _ => continue,
            }
            means.files.push(number);
            means.has_direct |= is_direct;
        }
        means
    }

    /// Only a read that had begun before the write-back can have pinned its pages, and one that has ended has left its bytes
    /// in them. So this waits until `end` for a read whose buffer it cannot see, rather than suspect every page.
    fn own_sign(self, means: &Means, end: Instant) -> Option<Sign> {
        let count = |name| Some(field(&self.read("io")?, name)?.to_owned());
        let (began, mut is_reading) = (Instant::now(), false);
        let (mut before, mut first_time) = (None, None);
        loop {
            let line = self.read("syscall")?;
            let sign = match line.starts_with("running") {
                true if means.files.is_empty() => return None,
                true => Sign::Running,
                false => {
                    let call = SystemCall::parse(&line)?;
                    let is_source = means.files.contains(&(call.arguments[0] as u32));
                    match call.read_buffers().filter(|_| is_source) {
                        Some(Buffers::Vector { .. }) if self.may_wait_for_disk() => {
                            Sign::Call(call)
                        }
                        Some(_) => return Some(Sign::Call(call)),
                        None => {
                            let submits = call.is_made && call.number == libc::SYS_io_submit;
                            return submits.then_some(Sign::Call(call));
                        }
                    }
                }
            };
            let Some((reads, bytes)) = &before else {
                before = Some((count("syscr:"), count("read_bytes:")));
                continue;
            };
            if *reads != count("syscr:") {
                return None;
            }
            is_reading |= sign != Sign::Running;
            if began.elapsed() > RUNNING_PATIENCE {
                let has_read = || means.has_direct && *bytes != count("read_bytes:");
                is_reading = is_reading || self.is_queued_in_read() || has_read();
                if !is_reading {
                    return None;
                }
                let time = self.time_if_runnable();
                let used = time.map(|time| time.saturating_sub(*first_time.get_or_insert(time)));
                if Instant::now() > end || used > Some(POLLING_TIME) {
                    return Some(sign);
                }
                sleep(RUNNING_PATIENCE);
            }
        }
    }

    /// Otherwise it may be waiting for the write-back itself. One that has just woken shows `0`.
    fn may_wait_for_disk(self) -> bool {
        let places = ["_dio_", "blk_", "rq_qos_"];
        self.read("wchan").is_some_and(|at| at == "0" || places.iter().any(|it| at.contains(it)))
    }

    /// Only a thread that is waiting for a processor shows its stack.
    fn is_queued_in_read(self) -> bool {
        let stack = self.read("stack").unwrap_or_default();
        stack.contains("read") && ["_dio_", "_direct_"].iter().any(|part| stack.contains(part))
    }

    fn call(self) -> Option<SystemCall> {
        SystemCall::parse(&self.read("syscall")?)
    }

    /// Some kernels show nothing of a ring while it is locked.
    fn is_ring_busy(self, ring: u32) -> bool {
        self.read(&format!("fdinfo/{ring}")).is_some_and(|info| {
            field(&info, "SqHead:").is_none_or(|taken| Some(taken) != field(&info, "CqTail:"))
        })
    }
}

/// The bytes of their file that `mappings` have at `buffers`.
fn bytes_in(mappings: &[Mapping], buffers: &[Range<u64>]) -> Vec<Range<u64>> {
    let bytes = |mapping: &Mapping, buffer: &Range<u64>| {
        let Range { start, end } = mapping.addresses;
        let offset_of = |address: u64| mapping.offset + (address.clamp(start, end) - start);
        offset_of(buffer.start)..offset_of(buffer.end)
    };
    let pairs = mappings.iter().flat_map(|it| buffers.iter().map(move |buffer| bytes(it, buffer)));
    pairs.filter(|bytes| !bytes.is_empty()).collect()
}
