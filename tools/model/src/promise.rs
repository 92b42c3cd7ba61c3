//! What must hold in every state.

use crate::KEYS_MAX;
use crate::history::{Batches, Image};
use crate::network::Mode;
use crate::steward::Steward;
use crate::world::World;

/// A safety property.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Promise {
    /// If every mount died now, the store alone would give back every acknowledged batch.
    Durable,
    /// A mount that may answer for a key has every acknowledged write to it, and no other
    /// mount's write reaches it while it holds the lease.
    Fresh,
    /// No batch is applied without what it was built on, or over a write that it had not seen:
    /// not in a recovery, nor in the steward's ledger, nor in the view of a mount that may answer.
    Ordered,
    /// A mount whose locks may be given away has no read lease. If one has been taken, by a batch that
    /// counts, that mount never works again.
    Fenced,
    /// The steward never has one mount down as writing a key that another holds.
    Exclusive,
    /// A batch that its mount has voided never turns up, so no call takes effect twice.
    Once,
    /// A mount that is not sealed, and answers, has all that it has returned or carried. No other mount
    /// has answered without one of those changes after it had returned.
    Punctual,
    /// While only one mount has been struck, none lapses, unless a change that returned unanswered was
    /// lost, and its key has been granted to another.
    Spared,
}

impl Promise {
    pub(crate) fn holds_in(self, world: &World) -> bool {
        let (env, history) = (&world.env, &world.env.history);
        let mut serving = world.mounts.iter().filter_map(|mount| mount.serving());
        let glimpse = world.polling.answer;
        match self {
            Self::Durable => recovered(world).batches.includes(history.acknowledged),
            Self::Fresh => {
                glimpse.is_none_or(|(image, owed)| image.batches.includes(owed))
                    && serving.all(|session| {
                        let unseen = history.acknowledged - session.view.image.batches;
                        let mut leased =
                            (0..KEYS_MAX).filter(|key| session.leases[*key] != Mode::None);
                        leased.all(|key| !unseen.overlaps(history.writes_to(key)))
                            && !session.was_surprised
                    })
            }
            Self::Ordered => {
                let mut stewards = world.stewards.iter().flatten();
                !recovered(world).is_garbled
                    && glimpse.is_none_or(|(image, _)| !image.is_garbled)
                    && serving.all(|session| !session.view.image.is_garbled)
                    && stewards.all(|it| it.is_deposed(env) || !it.published.is_garbled)
            }
            Self::Once => {
                let mut stewards = world.stewards.iter().flatten();
                let is_clean = |image: Image| !image.batches.overlaps(history.disowned);
                is_clean(recovered(world))
                    && serving.all(|session| is_clean(session.view.image))
                    && stewards.all(|it| it.is_deposed(env) || is_clean(it.published))
            }
            Self::Punctual => world.mounts.iter().all(|mount| {
                let head = &env.store.head;
                let is_current = head.is_live(mount.id) && mount.epoch == head.epoch;
                let relied =
                    (history.returned & history.made_by(mount.id)) | history.carried_by[mount.id];
                mount.serving().filter(|_| is_current).is_none_or(|session| {
                    session.view.image.batches.includes(relied) && !relied.overlaps(history.missed)
                })
            }),
            Self::Spared => !history.has_needless_lapse,
            Self::Exclusive => {
                world.stewards.iter().flatten().all(|it| it.is_deposed(env) || !it.has_conflict())
            }
            Self::Fenced => world.mounts.iter().all(|mount| {
                let host = env.links[mount.id].as_ref().filter(|link| link.is_attended);
                let steward = host.and_then(|link| world.stewards[link.host].as_ref());
                let may_lose_locks = |it: &Steward| it.disregards_locks_of(env, mount.id);
                let is_robbed = world.stewards.iter().flatten().any(may_lose_locks);
                let serving = world.mounts.iter().filter_map(|other| other.serving());
                let shown: Batches = serving.map(|session| session.view.image.batches).collect();
                let is_taken =
                    history.took_lock_of[mount.id].overlaps(shown | history.acknowledged);
                let is_deceived = is_robbed || is_taken;
                (!is_deceived || mount.serving().is_none())
                    && (!env.locks_broken[mount.id] || steward.is_none_or(|it| it.is_deposed(env)))
            }),
        }
    }
}

fn recovered(World { env, .. }: &World) -> Image {
    let head = &env.store.head;
    let listed = env.history.matching(|batch| head.members[batch.writer].is_some());
    let mut image = head.index;
    env.recover(&mut image, env.store.uncheckpointed() & listed);
    image
}
