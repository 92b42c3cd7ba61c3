//! What a daemon leaves with its sentinel, so that another can be started in its place.
//!
//! A *bequest* is a message in a socket, which both processes have. The descriptors in it stay open for as long as it is
//! there, so the connection and the ports outlast the daemon. Without a bequest, a daemon's death ends its mount.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, process};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use crate::device::Withheld;

/// Tells an heir the descriptors of its [`Deposit`].
const VARIABLE: &str = "TARN_DEPOSIT";
const DESCRIPTORS_MAX: usize = 32;

/// How to start an heir, and what to give it. Two builds share its encoding.
#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
pub struct Bequest {
    #[n(0)] arguments: Vec<ByteVec>,
    #[n(1)] environment: Vec<(ByteVec, ByteVec)>,
    /// Whatever else the program must know.
    #[cbor(n(2), with = "minicbor::bytes")] pub particulars: Vec<u8>,
    /// The name of each of `descriptors`.
    #[n(3)] names: BTreeMap<String, usize>,
    /// Whether it is void unless the sentinel itself has killed the daemon, for being paused.
    #[n(4)] pub is_only_for_a_pause: Option<bool>,
    #[cbor(skip)] descriptors: Vec<Option<OwnedFd>>,
}

/// Where bequests are left. Every daemon of a mount, and every sentinel, has the same one.
pub struct Deposit {
    sender: OwnedFd,
    /// A thread that outlasted its daemon and the sentinel would keep the bequest by this, and so never get its reply.
    receiver: Withheld,
    /// Holds a number for each [`Word`].
    words: File,
}

#[derive(Clone, Copy)]
pub(crate) enum Word {
    /// The one sentinel that may act on a death. An heir's takes over from the one that has started that heir.
    SentinelOnDuty,
    /// How many heirs have been started since the bequest was left.
    Attempts,
}

impl Bequest {
    /// The program that the daemon runs.
    pub const PROGRAM: &str = "program";
    /// Another, which is tried once first.
    pub const NEW_PROGRAM: &str = "new program";
    /// Where the heir's output goes.
    pub const LOG: &str = "log";
    /// The connection to the kernel.
    pub const DEVICE: &str = "device";

    /// One for an heir with this process's arguments, and with `environment`.
    pub fn new(environment: impl Iterator<Item = (impl AsRef<OsStr>, impl AsRef<OsStr>)>) -> Self {
        let bytes = |text: &OsStr| text.as_bytes().to_vec().into();
        Self {
            arguments: env::args_os().map(|it| bytes(&it)).collect(),
            environment: environment
                .map(|it| (bytes(it.0.as_ref()), bytes(it.1.as_ref())))
                .collect(),
            ..Self::default()
        }
    }

    /// Puts the `new` variables in the heir's environment, in place of those that are `old`.
    pub fn replace_variables(&mut self, old: impl Fn(&str) -> bool, new: BTreeMap<String, String>) {
        self.environment.retain(|(name, _)| !str::from_utf8(name).is_ok_and(&old));
        let bytes = |text: String| text.into_bytes().into();
        self.environment.extend(new.into_iter().map(|(name, value)| (bytes(name), bytes(value))));
    }

    /// The same, with duplicates of its descriptors.
    pub fn try_clone(&self) -> io::Result<Self> {
        let duplicate = |it: &Option<OwnedFd>| it.as_ref().map(OwnedFd::try_clone).transpose();
        Ok(Self {
            arguments: self.arguments.clone(),
            environment: self.environment.clone(),
            particulars: self.particulars.clone(),
            names: self.names.clone(),
            is_only_for_a_pause: self.is_only_for_a_pause,
            descriptors: self.descriptors.iter().map(duplicate).collect::<io::Result<_>>()?,
        })
    }

    /// Adds a duplicate of `descriptor`.
    pub fn add(&mut self, name: &str, descriptor: impl AsFd) -> io::Result<()> {
        self.descriptors.push(Some(descriptor.as_fd().try_clone_to_owned()?));
        self.names.insert(name.into(), self.descriptors.len() - 1);
        Ok(())
    }

    /// Takes out the descriptor of that name.
    pub fn take<T: From<OwnedFd>>(&mut self, name: &str) -> io::Result<T> {
        let found = self.names.get(name).and_then(|index| self.descriptors.get_mut(*index)?.take());
        found
            .map(T::from)
            .ok_or_else(|| io::Error::other(format!("the last daemon left no {name}")))
    }

    /// Runs `program` with the daemon's arguments and environment. That must stay open until it has started.
    pub fn command(&self, program: BorrowedFd<'_>) -> Command {
        let mut command = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()));
        let mut arguments = self.arguments.iter().map(|it| OsStr::from_bytes(it));
        command.arg0(arguments.next().unwrap_or_default()).args(arguments).env_clear();
        for (name, value) in &self.environment {
            command.env(OsStr::from_bytes(name), OsStr::from_bytes(value));
        }
        command.env_remove(VARIABLE).stdin(Stdio::null());
        command
    }

    /// Has whoever connects to its sockets find this process behind them, and not one that has died.
    pub fn stand_behind_sockets(&self) {
        // It fails for all that are not listening.
        self.descriptors.iter().flatten().for_each(|it| _ = rustix::net::listen(it, -1));
    }
}

impl Deposit {
    /// An empty one.
    pub fn new() -> io::Result<Self> {
        let (sender, receiver) = UnixDatagram::pair()?;
        let words = memfd_create("deposit", MemfdFlags::CLOEXEC)?.into();
        Ok(Self { sender: sender.into(), receiver: Withheld::new(receiver), words })
    }

    /// Its predecessor's, if this process has been started as an heir. Call it at most once.
    pub fn inherit() -> Option<Self> {
        let numbers = env::var(VARIABLE).ok()?;
        let take_over = |number| {
            // SAFETY: the sentinel has passed it on for us alone, and the first call fails unless it is open.
            unsafe {
                fcntl_setfd(BorrowedFd::borrow_raw(number), FdFlags::CLOEXEC).ok()?;
                Some(File::from_raw_fd(number))
            }
        };
        let numbers = numbers.split(',').map_while(|it| it.parse().ok().filter(|it| *it > 2));
        Self::from_files(&mut numbers.map_while(take_over))
    }

    /// The same one, by duplicates of its descriptors.
    pub fn try_clone(&self) -> io::Result<Self> {
        let receiver = Withheld::new(self.receiver.as_fd().try_clone_to_owned()?);
        Ok(Self { sender: self.sender.try_clone()?, receiver, words: self.words.try_clone()? })
    }

    /// Whether another heir has failed to start before the calling one.
    pub fn has_seen_failure(&self) -> bool {
        self.get(Word::Attempts) > 1
    }

    pub(crate) fn from_files(files: &mut impl Iterator<Item = File>) -> Option<Self> {
        Some(Self {
            sender: files.next()?.into(),
            receiver: Withheld::new(files.next()?),
            words: files.next()?,
        })
    }

    pub(crate) fn descriptors(&self) -> [RawFd; 3] {
        [self.sender.as_raw_fd(), self.receiver.as_fd().as_raw_fd(), self.words.as_raw_fd()]
    }

    /// Has the process of `command` find this deposit.
    pub(crate) fn pass_to(&self, command: &mut Command) {
        command.env(VARIABLE, self.descriptors().map(|it| it.to_string()).join(","));
        keep_open_in(command, self.descriptors().into());
    }

    /// Leaves `bequest` in place of any other.
    pub fn leave(&self, bequest: &Bequest) -> io::Result<()> {
        // An environment can be too long for a message.
        let text = File::from(memfd_create("bequest", MemfdFlags::CLOEXEC)?);
        text.write_all_at(&minicbor::to_vec(bequest).map_err(io::Error::other)?, 0)?;
        let others = bequest.descriptors.iter().flatten().map(AsFd::as_fd);
        let descriptors = Vec::from_iter([text.as_fd()].into_iter().chain(others));
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut rights = SendAncillaryBuffer::new(&mut room);
        assert!(rights.push(SendAncillaryMessage::ScmRights(&descriptors)), "they are few");
        let has_other =
            recv(&self.receiver, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT).is_ok();
        self.set(Word::Attempts, 0)?;
        sendmsg(&self.sender, &[IoSlice::new(&[0])], &mut rights, SendFlags::DONTWAIT)?;
        if has_other {
            self.withdraw_one();
        }
        Ok(())
    }

    /// Takes back any bequest.
    pub fn withdraw(&self) {
        while self.withdraw_one() {}
    }

    /// Has no heir follow the calling one, unless that is a new build's. The old one may then still store what had returned.
    pub fn give_up(&self) {
        let is_upgrade = |bequest: Bequest| bequest.names.contains_key(Bequest::NEW_PROGRAM);
        if self.has_seen_failure() || !self.read().ok().flatten().is_some_and(is_upgrade) {
            self.withdraw();
        }
    }

    fn withdraw_one(&self) -> bool {
        recv(&self.receiver, &mut [0], RecvFlags::DONTWAIT).is_ok()
    }

    /// A copy of the bequest, if there is one.
    pub fn read(&self) -> io::Result<Option<Bequest>> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut rights = RecvAncillaryBuffer::new(&mut room);
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        match recvmsg(&self.receiver, &mut [IoSliceMut::new(&mut [0])], &mut rights, flags) {
            Err(Errno::AGAIN) => return Ok(None),
            outcome => outcome?,
        };
        let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = rights.drain().next() else {
            return Err(Errno::MFILE.into());
        };
        let text = File::from(descriptors.next().ok_or(Errno::MFILE)?);
        let mut bytes = vec![0; text.metadata()?.len() as usize];
        text.read_exact_at(&mut bytes, 0)?;
        let bequest = minicbor::decode(&bytes).map_err(io::Error::other)?;
        Ok(Some(Bequest { descriptors: descriptors.map(Some).collect(), ..bequest }))
    }

    /// Whether the calling daemon's sentinel is still there.
    pub fn is_attended(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let sentinel = Pid::from_raw(self.get(Word::SentinelOnDuty) as i32);
        sentinel.is_some_and(|it| matches!(waitid(WaitId::Pid(it), options), Ok(None)))
    }

    /// Whether the calling sentinel has been relieved by another.
    pub(crate) fn is_relieved(&self) -> bool {
        ![0, process::id()].contains(&self.get(Word::SentinelOnDuty))
    }

    pub(crate) fn get(&self, word: Word) -> u32 {
        let mut bytes = [0; 4];
        self.words
            .read_exact_at(&mut bytes, 4 * word as u64)
            .map_or(0, |()| u32::from_le_bytes(bytes))
    }

    pub(crate) fn set(&self, word: Word, value: u32) -> io::Result<()> {
        self.words.write_all_at(&value.to_le_bytes(), 4 * word as u64)
    }
}

/// Lets the process of `command` inherit these descriptors, which must stay open until it has started.
pub(crate) fn keep_open_in(command: &mut Command, numbers: Vec<RawFd>) {
    let keep_open = move || {
        // SAFETY: the caller keeps them open.
        let descriptors = numbers.iter().map(|number| unsafe { BorrowedFd::borrow_raw(*number) });
        Ok({ descriptors }.try_for_each(|it| fcntl_setfd(it, FdFlags::empty()))?)
    };
    // SAFETY: it makes a few system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(keep_open) };
}
