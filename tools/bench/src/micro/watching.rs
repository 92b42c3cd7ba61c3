//! How soon a watch hears of another mount's change.

use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::{Trial, timed};
use crate::files;

const SAVES: usize = 40;
/// Longer than a watch takes to be found.
const DISCOVERY: Duration = Duration::from_secs(2);
const PATIENCE: Timespec = Timespec { tv_sec: 20, tv_nsec: 0 };

pub(super) fn events(trial: &Trial) -> Result<()> {
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    trial.with_mounts(&volume, 3, |mounts| {
        let (editor, builder) = (&mounts[1].root, &mounts[2].root);
        let watcher = inotify::init(CreateFlags::CLOEXEC)?;
        inotify::add_watch(&watcher, builder, WatchFlags::MOVED_TO)?;
        std::thread::sleep(DISCOVERY);
        let mut choices = trial.choices.clone();
        for number in 0..SAVES {
            let name = format!("source{number}");
            files::write(&editor.join("unsaved"), name.as_bytes())?;
            fs::rename(editor.join("unsaved"), editor.join(&name))?;
            let ((), seconds) = timed(|| await_event(watcher.as_fd(), &name))?;
            trial.column.add("from a save's rename to its event", "ms", seconds * 1e3);
            ensure!(fs::read(builder.join(&name))? == name.as_bytes(), "{name} is wrong");
            std::thread::sleep(Duration::from_millis(choices.below(200) as u64));
        }
        Ok(())
    })
}

fn await_event(watcher: BorrowedFd<'_>, name: &str) -> Result<()> {
    let ready = poll(&mut [PollFd::new(&watcher, PollFlags::IN)], Some(&PATIENCE))?;
    ensure!(ready > 0, "no event has come for {name}");
    let mut buffer = [MaybeUninit::uninit(); 512];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    let event = events.next()?;
    ensure!(event.file_name().is_some_and(|it| it.to_bytes() == name.as_bytes()), "{event:?}");
    Ok(())
}
