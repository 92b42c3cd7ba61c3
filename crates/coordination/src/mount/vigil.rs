//! Keeping a loss known while a mount that knows of it is dormant.
//!
//! The register ends with the last mount that is awake. So such a sleeper keeps a *vigil*: a link to the steward's mount,
//! which stays awake for the loss. The sleeper wakes, and so brings what it knows, when that mount leaves, loses its office
//! or falls silent.

use std::sync::{Arc, Weak};

use tarn_host::{Channel, Task};
use tokio::time::{sleep, timeout};

use super::shared::{Mount, Shared};
use super::state::State;
use crate::message::{Greeting, Receiver, Sender, Watchword, split};
use crate::timing::{COMPLAINT, IDLE_HEARTBEAT};

impl Mount {
    /// Begins a vigil. Returns false if this mount must stay awake instead, as the steward's own must.
    pub async fn keep_vigil(&self) -> bool {
        let (shared, setup) = (&self.shared, &self.shared.setup);
        if !setup.may_store || shared.why_left_behind(&shared.state.read()).is_some() {
            return true;
        }
        let Some(address) = shared.with_state(|state| state.other_steward()) else { return false };
        let begun = timeout(COMPLAINT, async {
            let link = setup.network.dial(&address, Channel::Control).await.ok()?;
            let (sender, mut receiver) = split(link);
            sender.send(&Greeting::Vigil);
            (receiver.next::<Watchword>().await? == Watchword::Sleep).then_some((sender, receiver))
        });
        let Ok(Some(link)) = begun.await else { return false };
        let task = Task::spawn(&setup.host, watch_over(Arc::downgrade(shared), link));
        *shared.in_use.vigil.lock() = Some(task);
        true
    }

    /// Ends the other mounts' vigils. If a file still `lacks_writes`, it gives them time to wake and join.
    pub async fn end_vigils(&self, lacks_writes: bool) {
        let order = &self.shared.in_use.watchword;
        order.send_replace(if lacks_writes { Watchword::Wake } else { Watchword::StandDown });
        let _ = timeout(COMPLAINT, order.closed()).await;
        order.send_replace(Watchword::Sleep);
    }

    /// Whether any mount is keeping a vigil over this one.
    pub fn is_watched_over(&self) -> bool {
        !self.shared.in_use.watchword.is_closed()
    }
}

impl State {
    fn other_steward(&self) -> Option<String> {
        self.session.as_ref().filter(|session| !session.hosts_steward)?;
        let mut members = self.roster.members.iter();
        members.find(|(writer, _)| *writer == self.roster.steward).map(|(_, it)| it.clone())
    }
}

/// The sleeper's end. It hangs up only once it has joined.
async fn watch_over(sleeper: Weak<Shared>, (_sender, mut receiver): (Sender, Receiver)) {
    loop {
        match timeout(COMPLAINT, receiver.next()).await {
            Ok(Some(Watchword::Sleep)) => {}
            Ok(Some(Watchword::StandDown)) => return,
            _ => break,
        }
    }
    let Some(shared) = sleeper.upgrade() else { return };
    let _waiting = shared.waiting();
    let is_awake = |state: &mut State| (!state.is_dormant() && !state.is_waking()).then_some(());
    let _ = shared.wait(is_awake).await;
}

impl Shared {
    /// The steward's end.
    pub(super) async fn answer_vigil(self: Arc<Self>, sender: Sender, mut receiver: Receiver) {
        let mut order = self.in_use.watchword.subscribe();
        loop {
            let is_staying = self.with_state(|state| {
                !state.is_leaving && state.session.as_ref().is_some_and(|it| it.hosts_steward)
            });
            let word = match *order.borrow_and_update() {
                Watchword::Sleep if !is_staying => Watchword::Wake,
                word => word,
            };
            sender.send(&word);
            tokio::select! {
                biased;
                _ = receiver.next::<Watchword>() => return,
                _ = order.changed(), if word == Watchword::Sleep => {}
                () = sleep(IDLE_HEARTBEAT), if word == Watchword::Sleep => {}
                () = sleep(COMPLAINT) => return,
            }
        }
    }
}
