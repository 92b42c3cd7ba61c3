//! What a thread does inside the kernel for each call, and the judgement of what it is shown.

use std::ops::Deref;
use std::time::Duration;

use tarn_linux::threads::Thread;
use tarn_mirror::Observer;

use super::kernel::{Found, Name};
use super::volume::{Change, DIRECTORY, State, fact_of, ino_of};
use super::world::{Mount, World};

pub(super) struct Caller {
    pub(super) mount: Mount,
    pub(super) thread: Thread,
    pub(super) is_member: bool,
}

impl Caller {
    pub(super) fn new(mount: &Mount, is_member: bool) -> Self {
        Self { mount: mount.clone(), thread: mount.driver.machine.start_thread(), is_member }
    }

    pub(super) async fn stat(&self, name: usize) {
        let known = self.volume.lock().known;
        self.check_permission().await;
        let file = self.find(name, false, false).await.file;
        let (fact, is_it) = (fact_of(name), |state: &State| state.names[name] == file);
        self.judge(&format!("name: {name} leads to {file:?}"), fact, known[fact], is_it);
        if let Some(file) = file {
            self.show_time(file, known[file]).await;
            self.kernel.lock().inode(file).users -= 1;
        }
    }

    pub(super) async fn stat_directory(&self) {
        let known = self.volume.lock().known[DIRECTORY];
        self.show_time(DIRECTORY, known).await;
    }

    pub(super) async fn change(&self, change: Change, is_withheld: bool, succeeds: bool) {
        let names = match change {
            // As a commit does, it changes the file behind the kernel's back.
            Change::Touch(_) => {
                let made = self.ask_for(change, is_withheld, succeeds).await;
                return made.into_iter().for_each(|it| self.tell(it));
            }
            Change::Link(name, _) | Change::Unlink(name) => vec![name],
            Change::Rename(from, to) => vec![from, to],
        };
        self.check_permission().await;
        let _lock = self.machine.block(self.thread, self.directory_lock.write()).await;
        let mut found = Vec::new();
        for (place, name) in names.into_iter().enumerate() {
            // A rename's target is always looked up.
            found.push(self.find(name, true, place == 1).await);
        }
        let is_possible = found[0].file.is_none() == matches!(change, Change::Link(..));
        self.have_walked.lock().insert(self.thread);
        self.check_permission().await;
        self.have_walked.lock().remove(&self.thread);
        let made = match is_possible {
            true => self.ask_for(change, is_withheld, succeeds).await,
            false => None,
        };
        let mut kernel = self.kernel.lock();
        found.iter().filter_map(|it| it.file).for_each(|file| kernel.inode(file).users -= 1);
        let Some(made) = made else { return };
        self.log(format!("{:?} applies {change:?}", self.thread));
        kernel.inode(DIRECTORY).is_time_invalid = true;
        let moved = kernel.with_name(found[0].id).copied().unwrap_or(found[0]);
        found.iter().for_each(|it| kernel.unhash(it.id));
        if let Change::Rename(_, to) = change {
            kernel.names.insert(to, moved);
        }
        self.tell(made);
    }

    /// Evicts an inode, as the kernel does when memory is short.
    pub(super) async fn evict(&self, file: usize) {
        let Some(inode) = self.kernel.lock().inodes[file].take_if(|it| it.users == 0) else {
            return;
        };
        self.kernel.lock().evictions += 1;
        self.kernel.lock().names.retain(|_, it| it.file != Some(file));
        self.log(format!("file {file} is evicted"));
        self.machine.delay().await;
        self.mount.nodes.forget(ino_of(file).into(), inode.lookups);
    }

    async fn ask_for(
        &self,
        change: Change,
        is_withheld: bool,
        succeeds: bool,
    ) -> Option<(Vec<usize>, usize)> {
        let answer = async {
            let reply = self.answer_change(change, is_withheld, succeeds).await;
            self.hold_until_fresh().await;
            reply
        };
        self.machine.request(self.thread, answer).await
    }

    /// The call has returned. Only members may know of a run's change, but all are held to it.
    fn tell(&self, (facts, revision): (Vec<usize>, usize)) {
        self.volume.lock().make_known(&facts, revision);
    }

    async fn check_permission(&self) {
        if !self.is_valid(self.kernel.lock().inode(DIRECTORY).valid_until) {
            self.getattr(DIRECTORY).await;
        }
    }

    async fn show_time(&self, number: usize, known: usize) {
        let cached = {
            let mut kernel = self.kernel.lock();
            let inode = kernel.inode(number);
            (self.is_valid(inode.valid_until) && !inode.is_time_invalid).then_some(inode.time)
        };
        let time = match cached {
            Some(time) => time,
            None => self.getattr(number).await,
        };
        self.judge(&format!("time: {number} has {time}"), number, known, |it| {
            it.times[number] == time
        });
    }

    fn judge(&self, shown: &str, fact: usize, known: usize, is_it: impl Fn(&State) -> bool) {
        self.log(format!("{:?} is shown the {shown}", self.thread));
        let volume = self.volume.lock();
        if !volume.history[known..].iter().any(&is_it) {
            self.fail(format!("a stale {shown}"));
        } else if !self.is_member
            && !volume.history[..=volume.last_durable(fact)].iter().any(&is_it)
        {
            self.fail(format!("an early {shown}"));
        }
    }

    async fn getattr(&self, number: usize) -> usize {
        self.log(format!("{:?} sends GETATTR {number}", self.thread));
        let asked_at = self.kernel.lock().clock;
        let (time, life) = self.machine.request(self.thread, self.answer_getattr(number)).await;
        self.log(format!("{:?} has the time {time} for {life:?}", self.thread));
        self.kernel.lock().take(number, Some(asked_at), time, self.end_of(life));
        time
    }

    /// The caller must give up its use of the file that this finds.
    async fn find(&self, name: usize, has_lock: bool, must_ask: bool) -> Name {
        let cached = self.kernel.lock().names.get(&name).copied();
        if let Some(cached) = cached {
            let use_it = |change: isize| {
                let mut kernel = self.kernel.lock();
                cached.file.inspect(|it| {
                    kernel.inode(*it).users = kernel.inode(*it).users.strict_add_signed(change)
                });
            };
            use_it(1);
            if !must_ask && self.is_valid(cached.valid_until) {
                return cached;
            }
            // Checking a known name takes no lock. An absent one is looked up afresh.
            if cached.file.is_some() {
                let (asked_at, found, life) = self.look_up(name).await;
                match found {
                    Some(Found { file, time, life: first }) if Some(file) == cached.file => {
                        let mut kernel = self.kernel.lock();
                        kernel.inode(file).lookups += 1;
                        kernel.take(file, Some(asked_at), time, self.end_of(first));
                        if let Some(name) = kernel.with_name(cached.id) {
                            name.valid_until = self.end_of(life);
                        }
                        return cached;
                    }
                    Some(Found { file, .. }) => self.mount.nodes.forget(ino_of(file).into(), 1),
                    None => {}
                }
            }
            use_it(-1);
            self.kernel.lock().unhash(cached.id);
        }
        let locks = async {
            let directory = if has_lock { None } else { Some(self.directory_lock.read().await) };
            (directory, self.new_names[name].lock().await)
        };
        let locks = self.machine.block(self.thread, locks).await;
        if self.kernel.lock().names.contains_key(&name) {
            drop(locks);
            return Box::pin(self.find(name, has_lock, must_ask)).await;
        }
        let evictions = self.kernel.lock().evictions;
        let (asked_at, found, life) = self.look_up(name).await;
        // Making an inode can wait for memory.
        self.machine.block(self.thread, self.machine.delay()).await;
        let mut kernel = self.kernel.lock();
        if let Some(Found { file, time, life }) = found {
            // An eviction may have taken the trace of a notification with it.
            let may_last = kernel.inodes[file].is_some() || kernel.evictions == evictions;
            let inode = kernel.inodes[file].get_or_insert_default();
            (inode.lookups, inode.users) = (inode.lookups + 1, inode.users + 1);
            kernel.take(file, Some(asked_at), time, self.end_of(life).filter(|_| may_last));
        }
        kernel.add_name(name, found.map(|it| it.file), self.end_of(life))
    }

    async fn look_up(&self, name: usize) -> (u64, Option<Found>, Duration) {
        self.log(format!("{:?} sends LOOKUP {name}", self.thread));
        let asked_at = self.kernel.lock().clock;
        let (found, life) = self.machine.request(self.thread, self.answer_lookup(name)).await;
        self.log(format!("{:?} finds {found:?} at {name} for {life:?}", self.thread));
        (asked_at, found, life)
    }

    /// A life begins only when its reply is taken, and is rounded up.
    fn end_of(&self, life: Duration) -> Option<Duration> {
        (!life.is_zero()).then(|| self.machine.last_tick() + life + self.machine.tick())
    }

    fn is_valid(&self, until: Option<Duration>) -> bool {
        until >= Some(self.machine.last_tick())
    }
}

impl Deref for Caller {
    type Target = World;

    fn deref(&self) -> &World {
        &self.mount.driver
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.machine.end_thread(self.thread);
    }
}
