//! The programs: a few kinds of everyday work, on so few names that mounts keep meeting.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, RenameMode, Result};
use tokio::time::sleep;

use crate::activity::{Activity, DRAFTED, Workload};
use crate::chronicle;
use crate::client::{Client, Finish};
use crate::dice::Dice;
use crate::history::{Answer, Call, Data, Edit, Name};

/// What a mount's keys to the store allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Writer,
    ReadOnlyMount,
}

/// What the programs of all mounts share.
pub(crate) struct Job {
    pub(crate) workload: Workload,
    dice: Dice,
    large_writes_made: AtomicU64,
    numbers_issued: AtomicU64,
}

pub(crate) struct Program {
    pub(crate) job: Arc<Job>,
    pub(crate) client: Client,
    pub(crate) role: Role,
}

impl Job {
    pub(crate) fn new(workload: Workload, dice: &Dice) -> Arc<Self> {
        let (large_writes_made, numbers_issued) = Default::default();
        Arc::new(Self { workload, dice: dice.clone(), large_writes_made, numbers_issued })
    }

    fn unique(&self) -> u64 {
        self.numbers_issued.fetch_add(1, Ordering::Relaxed)
    }

    fn edit(&self) -> Edit {
        let at = self.dice.between(0, 600);
        match self.dice.between(0, 7) {
            0..3 => Edit::Write(at, self.data()),
            3..6 => Edit::Append(self.data()),
            6 => Edit::Truncate(at),
            _ => Edit::Punch(at, self.dice.between(1, 100)),
        }
    }

    fn data(&self) -> Data {
        let (count, bytes) = self.workload.large_writes;
        let is_large = self.dice.chance(0.05)
            && self.large_writes_made.fetch_add(1, Ordering::Relaxed) < count;
        let (least, most) = if is_large { (bytes, bytes + bytes / 8) } else { (4, 200) };
        Data(self.dice.noise(self.dice.between(least, most)))
    }
}

impl Program {
    /// Takes one step, and says how long to rest. Errors are the judge's business.
    pub(crate) async fn step(&self) -> Duration {
        let Job { workload, dice, .. } = &*self.job;
        let activity = match self.role {
            Role::Writer => dice.pick(&workload.activities),
            Role::ReadOnlyMount => dice.pick(&Activity::READING),
        };
        let outcome = self.perform(activity).await;
        let (_, now) = chronicle::position();
        let rests = !workload.rush.contains(&now) && dice.chance(workload.rest);
        if rests || outcome == Err(Errno(libc::EIO)) {
            let rest = dice.millis(workload.rest_max_ms / 8, workload.rest_max_ms);
            workload.rush.start.checked_sub(now).map_or(rest, |until_rush| until_rush.min(rest))
        } else {
            dice.millis(1, if workload.rush.contains(&now) { 30 } else { 4 })
        }
    }

    async fn perform(&self, activity: Activity) -> Result<()> {
        let (client, job, dice) = (&self.client, &self.job, &self.job.dice);
        let name = self.name("file").await?;
        let call = match activity {
            Activity::Rewrite => {
                let edits = vec![Edit::Truncate(0), Edit::Write(0, job.data())];
                return self.edit(self.find_or_make(name).await?, edits).await;
            }
            Activity::Patch => {
                // The hole is below the write, so that it does not matter how long the file is.
                let at = dice.between(100, 400);
                let hole = Edit::Punch(dice.between(0, at - 50), dice.between(1, 50));
                let edits = [Edit::Write(at, job.data()), hole];
                return self.edit(self.find_or_make(name).await?, edits.into()).await;
            }
            Activity::Jumble => {
                let edits = (0..dice.between(1, 4)).map(|_| job.edit()).collect();
                let dawdling = sleep(dice.millis(0, dice.pick(&[0, 50, 1500])));
                let ino = self.find_or_make(name).await?;
                return client.edit(ino, edits, dawdling, self.finish()).await;
            }
            Activity::Draft => return self.draft(name).await,
            Activity::SyncFile => {
                return client.sync_file(client.find(Call::Lookup(name)).await?).await;
            }
            Activity::Append => return self.append(self.find_or_make(name).await?).await,
            Activity::Create => return self.create(name.0).await.map(drop),
            Activity::Replace => {
                Call::Rename(self.create(name.0).await?, name, RenameMode::Replace)
            }
            Activity::Read => return read(client, client.find(Call::Lookup(name)).await?).await,
            Activity::Stat => {
                client.call(Call::Stat(name.0)).await?;
                Call::Lookup(name)
            }
            Activity::List => Call::List(name.0),
            Activity::SetMode => {
                Call::SetMode(client.find(Call::Lookup(name)).await?, dice.between(0, 0o777) as u16)
            }
            Activity::Link => {
                Call::Link(client.find(Call::Lookup(name)).await?, self.name("file").await?)
            }
            Activity::Unlink => Call::Unlink(name),
            Activity::Rename => Call::Rename(name, self.name("file").await?, self.rename_mode()),
            Activity::Directory => match self.name("directory").await? {
                name if dice.chance(0.6) => Call::Make(name, Kind::Directory),
                name => Call::RemoveDirectory(name),
            },
            Activity::MoveDirectory => {
                let from = self.name("directory").await?;
                Call::Rename(from, self.name("directory").await?, self.rename_mode())
            }
            Activity::Locked => return self.append_under_lock().await,
            Activity::Orphan => return self.read_orphan(name).await,
            Activity::Sync => return sync(client).await,
            Activity::Collect if dice.chance(0.1) => Call::CollectGarbage,
            Activity::Collect => return Ok(()),
        };
        client.call(call).await.map(drop)
    }

    /// One of the usual names, in a directory that is found by walking down from the root.
    async fn name(&self, stem: &str) -> Result<Name> {
        let Job { workload, dice, .. } = &*self.job;
        let name = |parent, stem| (parent, format!("{stem}{}", dice.between(1, workload.names)));
        let mut directory = Ino::ROOT;
        while dice.chance(workload.depth) {
            match self.client.find(Call::Lookup(name(directory, "directory"))).await {
                Ok(child) => directory = child,
                Err(Errno(libc::ENOENT)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(name(directory, stem))
    }

    async fn find_or_make(&self, name: Name) -> Result<Ino> {
        match self.client.find(Call::Lookup(name.clone())).await {
            Err(Errno(libc::ENOENT)) => self.client.find(Call::Make(name, Kind::File)).await,
            found => found,
        }
    }

    async fn create(&self, directory: Ino) -> Result<Name> {
        let name = (directory, format!("new{}", self.job.unique()));
        let ino = self.client.find(Call::Make(name.clone(), Kind::File)).await?;
        self.append(ino).await.map(|()| name)
    }

    async fn draft(&self, name: Name) -> Result<()> {
        let (client, job, dice) = (&self.client, &self.job, &self.job.dice);
        let first = dice.pick(&[Edit::Write(0, job.data()), Edit::Append(job.data())]);
        let dawdling = async {
            chronicle::within(client.process.id, || tracing::info!("{DRAFTED}"));
            sleep(dice.millis(0, dice.pick(&[50, 1500, 5000]))).await;
        };
        match client.find(Call::Lookup(name.clone())).await {
            Err(Errno(libc::ENOENT)) => {
                client.edit_new(name, vec![first], dawdling, self.finish()).await
            }
            found => {
                client.edit(found?, vec![Edit::Truncate(0), first], dawdling, self.finish()).await
            }
        }
    }

    async fn append(&self, ino: Ino) -> Result<()> {
        self.edit(ino, vec![Edit::Append(self.job.data())]).await
    }

    async fn edit(&self, ino: Ino, edits: Vec<Edit>) -> Result<()> {
        self.client.edit(ino, edits, self.dawdle(), self.finish()).await
    }

    fn finish(&self) -> Finish {
        use Finish::*;
        self.job.dice.pick(&[Close, Close, Close, Sync, Release])
    }

    async fn append_under_lock(&self) -> Result<()> {
        let lock = self.find_or_make((Ino::ROOT, "lock".into())).await?;
        let owner = self.job.unique();
        self.client.call(Call::Lock(lock, owner)).await?;
        self.dawdle().await;
        let outcome = self.append(lock).await;
        self.client.call(Call::Unlock(lock, owner)).await.and(outcome)
    }

    async fn read_orphan(&self, name: Name) -> Result<()> {
        let client = &self.client;
        let file = client.open(client.find(Call::Lookup(name.clone())).await?, false).await?;
        if client.call(Call::Unlink(name)).await.is_ok() && self.job.dice.chance(0.3) {
            let _ = sync(client).await;
            let _ = client.call(Call::CollectGarbage).await;
        }
        self.dawdle().await;
        (client.read(file).await, client.release(file).await).0
    }

    async fn dawdle(&self) {
        if self.job.dice.chance(0.05) {
            sleep(self.job.dice.millis(0, 1500)).await;
        }
    }

    fn rename_mode(&self) -> RenameMode {
        use RenameMode::*;
        self.job.dice.pick(&[Replace, Replace, NoReplace, Exchange])
    }
}

/// Commits again and again, until it is dropped or something fails.
pub(crate) async fn flood(client: Client, program: usize) -> Result<()> {
    let name = (Ino::ROOT, format!("flood{}.{program}", client.process.id));
    let ino = client.find(Call::Make(name, Kind::File)).await?;
    let root = client.open(Ino::ROOT, false).await?;
    for mode in (0..0o777).cycle() {
        client.call(Call::SetMode(ino, mode)).await?;
        client.sync(root, chronicle::position().0).await?;
        sleep(Duration::from_millis(1 + program as u64)).await;
    }
    Ok(())
}

pub(crate) async fn sync(client: &Client) -> Result<()> {
    let root = client.open(Ino::ROOT, false).await?;
    (client.sync(root, chronicle::position().0).await, client.release(root).await).0
}

pub(crate) async fn read(client: &Client, ino: Ino) -> Result<()> {
    let file = client.open(ino, false).await?;
    let outcome = client.read(file).await;
    // A reader's close answers for nothing, but the judge holds it to the same progress.
    let _ = client.settle(file, 0).await;
    client.release(file).await;
    outcome
}

/// Makes a file, and closes it.
pub(crate) async fn leave_mark(client: &Client) -> Result<()> {
    let name = (Ino::ROOT, format!("mark{}", client.process.id));
    let ino = client.find(Call::Make(name, Kind::File)).await?;
    client.edit(ino, vec![Edit::Append(Data("mark".into()))], async {}, Finish::Close).await
}

/// Lists, stats and reads everything, for the judge to compare.
pub(crate) async fn survey(client: &Client) -> Result<()> {
    let mut directories = vec![Ino::ROOT];
    while let Some(directory) = directories.pop() {
        client.call(Call::Stat(directory)).await?;
        let Answer::Names(names) = client.call(Call::List(directory)).await? else { continue };
        let visit = async |(name, ino): &(String, Ino)| {
            client.call(Call::Lookup((directory, name.clone()))).await?;
            match client.is_directory(*ino) {
                true => Ok(Some(*ino)),
                false => match read(client, *ino).await {
                    Ok(()) | Err(Errno(libc::EBUSY)) => Ok(None),
                    Err(error) => Err(error),
                },
            }
        };
        for found in futures::future::join_all(names.iter().map(visit)).await {
            directories.extend(found?);
        }
    }
    Ok(())
}
