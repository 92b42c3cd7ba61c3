//! The operations themselves, each written into its worker's history.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;

use super::calls::{Calls, Writing};
use super::history::{Entry, History, Read, Sample, Write};
use super::layout::{self, HOT_FILE, RECORD_BYTES, record};
use super::schedule::{Arrival, Kind};
use super::{Hot, Options};
use crate::seeded::Seeded;
use crate::timeline::Timeline;

/// A read takes this many records from the end of a file, as `tail` does.
const TAIL_RECORDS: usize = 16;
/// An operation that has queued for this long is given up, so that a collapsed run ends.
const LATENESS_MAX_SECONDS: f64 = 60.0;

pub(super) struct Operator<C> {
    pub(super) calls: Arc<C>,
    pub(super) options: Options,
    pub(super) worker: usize,
    pub(super) timeline: Timeline,
    pub(super) history: Mutex<History>,
    pub(super) logs_in_use: Mutex<Vec<String>>,
}

impl<C: Calls> Operator<C> {
    pub(super) async fn perform(&self, arrival: &Arrival) {
        let started = self.timeline.now();
        if self.options.drop_backlog && started > self.options.seconds {
            return;
        }
        let sample = |kind| {
            let sample = Sample { kind, due: arrival.due, started, ended: self.timeline.now() };
            self.history.lock().samples.push(sample);
        };
        let outcome = match started - arrival.due < LATENESS_MAX_SECONDS {
            true => self.attempt(arrival, sample).await,
            false => Err(anyhow!("given up, after a minute in the queue")),
        };
        sample(*outcome.as_ref().unwrap_or(&arrival.kind));
        if let Err(error) = outcome {
            let Arrival { kind, due, .. } = arrival;
            let error = format!("worker {}, {kind:?} due at {due:.3} s: {error:#}", self.worker);
            self.history.lock().errors.push(error);
        }
    }

    /// Returns the kind of the last thing that it did: with nothing to change, it makes something.
    async fn attempt(
        &self,
        arrival: &Arrival,
        sample: impl Fn(Kind) + Send + Sync,
    ) -> Result<Kind> {
        let &Arrival { kind, id, .. } = arrival;
        let choices = &mut Seeded::new(id, "choices");
        let history = || self.history.lock();
        let taken = match kind {
            Kind::Rename | Kind::Unlink | Kind::Chmod => take(&mut history().files, choices),
            Kind::Rmdir => take(&mut history().directories, choices),
            _ => None,
        };
        match (kind, taken) {
            (Kind::Rename, Some(file)) => {
                let parent = layout::other_parent(&file, self.worker, choices);
                let moved = Entry { parent, name: file.name.clone(), mode: file.mode };
                self.calls.rename(&file.path(), &moved.path()).await?;
                history().files.push(moved);
            }
            (Kind::Chmod, Some(file)) => {
                let mode = 0o600 | choices.below(0o100) as u32;
                self.calls.set_mode(&file.path(), mode).await?;
                history().files.push(Entry { mode: Some(mode), ..file });
            }
            (Kind::Unlink, Some(file)) => self.calls.remove_file(&file.path()).await?,
            (Kind::Rmdir, Some(directory)) => {
                self.calls.remove_directory(&directory.path()).await?
            }
            (Kind::Mkdir | Kind::Rmdir, _) => {
                let entry = layout::new_entry(
                    self.worker,
                    &format!("directory{id:x}"),
                    self.options.hashed_names,
                    choices,
                );
                self.calls.make_directory(&entry.path()).await?;
                history().directories.push(entry);
                return Ok(Kind::Mkdir);
            }
            (Kind::Create | Kind::Close | Kind::Rename | Kind::Chmod | Kind::Unlink, _) => {
                let entry = layout::new_entry(
                    self.worker,
                    &format!("file{id:x}"),
                    self.options.hashed_names,
                    choices,
                );
                let made = || sample(Kind::Create);
                self.calls.create(&entry.path(), &layout::contents(&entry), made).await?;
                history().files.push(entry);
                return Ok(Kind::Close);
            }
            (Kind::Fsync, _) if self.options.overlap_fsyncs => {
                self.write(layout::choose_log(self.worker, &[], choices), id, None).await?;
            }
            (Kind::Fsync, _) => self.append_to_log(id, choices).await?,
            (Kind::Read, _) => {
                let mut owner = choices.zipf(self.options.mounts);
                if owner == self.worker {
                    owner = (owner + 1) % self.options.mounts;
                }
                self.read(layout::choose_log(owner, &[], choices)).await?;
            }
            (Kind::HotWrite, _) => self.write(HOT_FILE.to_owned(), id, self.options.hot).await?,
            (Kind::HotRead, _) => self.read(HOT_FILE.to_owned()).await?,
        }
        Ok(kind)
    }

    /// The kernel locks a file for the length of a FUSE fsync, so two on one file would measure
    /// its queue, whatever the filesystem. Each takes a log of its own, as separate programs would.
    async fn append_to_log(&self, id: u64, choices: &mut Seeded) -> Result<()> {
        let log = {
            let mut in_use = self.logs_in_use.lock();
            let log = layout::choose_log(self.worker, &in_use, choices);
            in_use.push(log.clone());
            log
        };
        let outcome = self.write(log.clone(), id, None).await;
        let mut in_use = self.logs_in_use.lock();
        let ours = in_use.iter().position(|other| *other == log).expect("it was added above");
        in_use.swap_remove(ours);
        outcome
    }

    /// Writes a record as `hot` says, or else appends it and calls fsync.
    async fn write(&self, path: String, id: u64, hot: Option<Hot>) -> Result<()> {
        let (started, calls, bytes) = (self.timeline.now(), &self.calls, record(id));
        let outcome = match hot {
            None => calls.write(&path, &bytes, Writing::AppendAndSync).await,
            Some(Hot::Append) => calls.write(&path, &bytes, Writing::Append).await,
            Some(Hot::Overwrite) => calls.write(&path, &bytes, Writing::AtStart).await,
            Some(Hot::Replace) => {
                let draft = format!("{path}.{id:x}");
                match calls.create(&draft, &bytes, || {}).await {
                    Ok(()) => calls.rename(&draft, &path).await,
                    failed => failed,
                }
            }
        };
        let confirmed = outcome.is_ok().then(|| self.timeline.now());
        self.history.lock().writes.push(Write { path, id, started, confirmed });
        outcome
    }

    async fn read(&self, path: String) -> Result<()> {
        let started = self.timeline.now();
        let tail = self.calls.tail(&path, TAIL_RECORDS * RECORD_BYTES).await?;
        let (length, tail) = layout::records_in(tail).with_context(|| format!("in {path}"))?;
        self.history.lock().reads.push(Read { path, started, length, last: tail.last().copied() });
        Ok(())
    }
}

fn take(entries: &mut Vec<Entry>, choices: &mut Seeded) -> Option<Entry> {
    (!entries.is_empty()).then(|| entries.swap_remove(choices.below(entries.len())))
}
