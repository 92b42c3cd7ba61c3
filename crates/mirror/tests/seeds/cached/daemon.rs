//! The answer to each request, with the calls on the mirror that `tarn-fuse` makes for it, in the same order.

use std::time::Duration;

use tarn_fs::Stat;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_mirror::{Driver, Life, Unsent};

use super::calls::Caller;
use super::kernel::Found;
use super::volume::{Change, DIRECTORY, fact_of, ino_of, key_of, number_of};
use super::world::Sabotage;

/// A reply, and what marks it as unsent.
type Reply<T> = (T, Option<Unsent>);

fn dentry(name: usize) -> Dentry {
    Dentry { directory: NodeId::ROOT, name: vec![name as u8 + b'a'] }
}

fn time_in(stat: &Stat) -> usize {
    stat.attributes.modified as usize
}

impl Caller {
    /// Gives the time and its life.
    pub(super) async fn answer_getattr(&self, number: usize) -> Reply<(usize, Duration)> {
        let (mount, node) = (&self.mount, NodeId::from(ino_of(number)));
        let stat = mount.catch_up(node, Some(self.thread)).await.expect("the store is in reach");
        mount.confirm_names(self.thread, node).await.expect("nothing deadlocks");
        self.machine.delay().await;
        let Life(life, unsent) = mount.give_life(self.thread, node, &stat, || true);
        self.hold_until_fresh().await;
        self.hold(number);
        ((time_in(&stat), life), unsent)
    }

    /// Gives what it finds, and the name's life.
    pub(super) async fn answer_lookup(&self, name: usize) -> Reply<(Option<Found>, Duration)> {
        let (mount, dentry, mark) = (&self.mount, dentry(name), self.mount.nodes.mark());
        let found = self.resolve(ino_of(DIRECTORY), &dentry.name).await.expect("it is in reach");
        let stat = match found {
            Some(ino) => Some(mount.driver.stat(ino).await.expect("the store is in reach")),
            None => None,
        };
        let node = stat.as_ref().map(|stat| mount.nodes.introduce(&dentry, stat, mark).0);
        self.machine.delay().await;
        let Life(life, unsent) =
            mount.give_name_life(self.thread, &dentry, node).unwrap_or_default();
        let first = match stat.as_ref().zip(node).filter(|_| !life.is_zero()) {
            Some((stat, node)) => mount.give_first_life(self.thread, node, stat, || true),
            None => Duration::ZERO,
        };
        if first.is_zero() {
            self.hold_until_fresh().await;
        }
        if self.sabotage == Some(Sabotage::Receipts) {
            mount.confirm_names(self.thread, NodeId(u64::MAX)).await.expect("it has no names");
        }
        self.hold(fact_of(name));
        (
            (
                stat.map(|it| Found { file: number_of(it.ino), time: time_in(&it), life: first }),
                life,
            ),
            unsent,
        )
    }

    /// Gives the facts that have changed, and the revision. If the call is to fail, the reply shows neither.
    pub(super) async fn answer_change(
        &self,
        change: Change,
        is_withheld: bool,
        succeeds: bool,
    ) -> Reply<Option<(Vec<usize>, usize)>> {
        let mount = &self.mount;
        let changes_names = !matches!(change, Change::Touch(_));
        let mut changing =
            changes_names.then(|| mount.begin_name_change(self.thread, NodeId::ROOT));
        self.machine.delay().await;
        let facts = self.volume.lock().facts_of(change);
        let Some(&number) = facts.first() else { return (None, None) };
        self.lease(number);
        facts.iter().for_each(|fact| mount.void_key(&key_of(*fact)));
        let revision = self.volume.lock().apply(change, is_withheld);
        self.log(format!("{:?} makes {change:?}, in revision {revision}", self.thread));
        self.machine.delay().await;
        if !succeeds {
            return (None, None);
        }
        if let Change::Rename(from, to) = change {
            let (from, to) = (&dentry(from), &dentry(to));
            mount.note_moves(self.thread, &[(from, Some(to)), (to, None)]).await;
        }
        changing.iter_mut().for_each(|it| it.succeed());
        (Some((facts, revision)), None)
    }

    /// An outsider's reply waits until what it shows is durable, which here takes no time.
    fn hold(&self, fact: usize) {
        let mut volume = self.volume.lock();
        if !self.is_member && volume.is_withheld(fact) {
            volume.store();
        }
    }
}
