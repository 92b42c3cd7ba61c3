//! Heartbeats, and what their answers say about the steward.
//!
//! [`Liveness`] has a lock of its own, and its only I/O is to queue a heartbeat. So a mount goes on showing
//! that it is alive however long a transaction holds the rest of its state.

use std::time::Duration;

use tarn_host::Moment;
use tokio::time::timeout;

use super::delays::Delays;
use crate::election::Facts;
use crate::message::{Heartbeat, Inbox, Receiver, Sender, ToMount, ToSteward};
use crate::timing::{
    EXCHANGE, HEARTBEAT, HICCUP, IDLE_HEARTBEAT, IDLE_RENEWAL, LEASE, LINGER, MOMENT,
    OPERATION_DEADLINE, PATIENCE, READ_LEASE, RENEWAL, RESPITE,
};

pub(super) struct Liveness {
    used_at: Moment,
    in_use_since: Moment,
    operations_waiting: usize,
    is_leaving: bool,
    /// Whether this process carries on as the writer that another was, and so is no newcomer even while it starts.
    is_heir: bool,
    /// Present from when a steward welcomes this mount until that link is given up.
    contact: Option<Contact>,
    /// When the last swap of the head that this mount has been told of was sent, at the latest.
    /// `None` until it has been served.
    renewed_at: Option<Moment>,
    /// When the first and the last heartbeat were sent that the steward has answered with no write lease to give, since it last had one.
    unrenewed: Option<(Moment, Moment)>,
    /// How often that has gone on for so long that an outage may have failed a call on any mount.
    long_outages: u64,
    answered_at: Moment,
    revision: Option<(u64, Moment)>,
    /// When the last read lease ends, on whichever link it came. The others wait for that long.
    read_lease_end: Moment,
    /// Until when the kernel may keep pages on the strength of a look (see `polling.rs`).
    look_term_end: Moment,
    /// When a wait last ran out, and the end of the last read lease to come after a time without one.
    gave_up_at: Option<Moment>,
    /// When the daemon was told to stop.
    pub(super) stopping_since: Option<Moment>,
    regained_at: Moment,
    /// When this process last woke from a pause, during which the steward may have been paused too.
    woke_at: Moment,
    starved_until: Moment,
    delays: Delays,
}

struct Contact {
    sender: Sender,
    /// The last heartbeat that was sent.
    heartbeat: Heartbeat,
    grants_settled: u64,
    /// When the read lease would end if it had the usual length.
    valid_until: Moment,
    /// As in the last answer.
    is_quiet: bool,
    /// When the last heartbeat that was answered had been sent.
    answered_for: Moment,
    heard_at: Moment,
    /// When the first heartbeat after `heard_at` was sent.
    unanswered_since: Option<Moment>,
    inbox: Inbox,
    /// Since when a message has been seen to wait there, with none taken in.
    unread_since: Option<Moment>,
    has_said_stuck: bool,
    /// When it was last seen whether a heartbeat was due.
    checked_at: Moment,
}

/// The steward's next message. A mount that is still `unwelcomed` shows meanwhile that it is waiting.
pub(super) async fn next_message(
    receiver: &mut Receiver,
    unwelcomed: Option<&Sender>,
) -> Option<ToMount> {
    let Some(sender) = unwelcomed else { return receiver.next().await };
    loop {
        match timeout(HEARTBEAT, receiver.next()).await {
            Ok(message) => return message,
            Err(_) => sender.send(&ToSteward::AwaitingWelcome),
        }
    }
}

impl Liveness {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            used_at: now,
            in_use_since: now,
            operations_waiting: 0,
            is_leaving: false,
            is_heir: false,
            contact: None,
            renewed_at: None,
            unrenewed: None,
            long_outages: 0,
            answered_at: now,
            revision: None,
            read_lease_end: Moment::default(),
            look_term_end: Moment::default(),
            gave_up_at: None,
            stopping_since: None,
            regained_at: Moment::default(),
            woke_at: Moment::default(),
            starved_until: Moment::default(),
            delays: Delays::default(),
        }
    }

    /// Notes an operation. Returns whether the mount was idle, and so has had to ask for a read
    /// lease.
    pub(super) fn note_use(&mut self, now: Moment) -> bool {
        let was_idle = !self.is_in_use(now);
        self.used_at = now;
        if was_idle {
            self.in_use_since = now;
            self.beat(now);
        }
        was_idle
    }

    pub(super) fn begin_waiting(&mut self) {
        self.operations_waiting += 1;
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.operations_waiting > 0
    }

    pub(super) fn has_been_unused(&self, now: Moment, time: Duration) -> bool {
        now - self.used_at >= time && !self.has_waiters()
    }

    /// Whether the mount is leaving or has no steward, so that it may be dormant.
    pub(super) fn may_be_dormant(&self) -> bool {
        self.is_leaving || self.is_mounting()
    }

    /// Forgets every steward.
    pub(super) fn start_afresh(&mut self, now: Moment) {
        let Self { used_at, operations_waiting, long_outages, .. } = *self;
        *self = Self { used_at, operations_waiting, long_outages, ..Self::new(now) };
    }

    pub(super) fn end_waiting(&mut self, now: Moment) {
        (self.used_at, self.operations_waiting) = (now, self.operations_waiting - 1);
    }

    pub(super) fn note_giving_up(&mut self, now: Moment) {
        self.gave_up_at = Some(now);
    }

    pub(super) fn has_just_given_up(&self, now: Moment) -> bool {
        self.gave_up_at.is_some_and(|at| now - at < RESPITE)
    }

    /// Whether a wait has lately run out, and nothing says that its cause has passed.
    pub(super) fn is_outage_proven(&self, now: Moment) -> bool {
        self.gave_up_at.is_some_and(|at| at > self.regained_at && now - at <= OPERATION_DEADLINE)
    }

    pub(super) fn regained_at(&self) -> Moment {
        self.regained_at
    }

    /// A timer that was `due` has gone off late.
    pub(super) fn note_starvation(&mut self, due: Moment, now: Moment) {
        self.delays.note(due, now);
        self.starved_until = now + LINGER;
    }

    pub(super) fn begin_leaving(&mut self) {
        self.is_leaving = true;
    }

    /// Takes up a link on which `heartbeat` went with the join.
    pub(super) fn connect(&mut self, now: Moment, sender: Sender, heartbeat: Heartbeat) {
        let (valid_until, answered_for) = Default::default();
        self.contact = Some(Contact {
            sender,
            heartbeat,
            grants_settled: 0,
            valid_until,
            is_quiet: false,
            answered_for,
            heard_at: now,
            unanswered_since: None,
            inbox: Inbox::default(),
            unread_since: None,
            has_said_stuck: false,
            checked_at: now,
        });
    }

    pub(super) fn watch_inbox(&mut self, inbox: Inbox) {
        if let Some(contact) = &mut self.contact {
            contact.inbox = inbox;
        }
    }

    pub(super) fn disconnect(&mut self) {
        self.contact = None;
    }

    /// The steward has said something.
    pub(super) fn note_heard(&mut self, now: Moment) {
        if let Some(contact) = &mut self.contact {
            (contact.heard_at, contact.unanswered_since, contact.unread_since) = (now, None, None);
        }
    }

    /// The steward has answered the heartbeat that was `sent`.
    pub(super) fn note_answer(
        &mut self,
        sent: Moment,
        read_lease: Duration,
        lease: Duration,
        is_quiet: bool,
    ) {
        if let Some(contact) = &mut self.contact {
            // On a quiet volume a still head says nothing until the next swap is due, or the quiet has ended. The
            // steward then has as long as for a mount that has just come into use.
            let has_ended = std::mem::replace(&mut contact.is_quiet, is_quiet) && !is_quiet;
            if has_ended || is_quiet && read_lease > READ_LEASE - RENEWAL {
                (contact.valid_until, self.in_use_since) = (sent, self.in_use_since.max(sent));
            }
            // A long read lease is no reason to keep a steward that alone finds the store slow.
            let usual = match is_quiet {
                true => read_lease,
                false => read_lease.min((lease + READ_LEASE).saturating_sub(LEASE)),
            };
            contact.valid_until = contact.valid_until.max(sent + usual);
            (contact.answered_for, self.answered_at) = (sent, sent);
        }
        if !read_lease.is_zero() {
            if self.read_lease_end < sent {
                self.regained_at = sent + read_lease;
            }
            self.read_lease_end = self.read_lease_end.max(sent + read_lease);
        }
        if lease.is_zero() {
            self.unrenewed.get_or_insert((sent, sent)).1 = sent;
        } else if self.unrenewed.take().is_some_and(|(first, last)| last - first >= IDLE_RENEWAL) {
            self.long_outages += 1;
        }
        self.note_renewal(Moment((sent + lease).0.saturating_sub(LEASE)));
    }

    pub(super) fn note_renewal(&mut self, at: Moment) {
        self.renewed_at = self.renewed_at.max(Some(at));
    }

    pub(super) fn long_outages(&self) -> u64 {
        self.long_outages
    }

    pub(super) fn note_revision(&mut self, now: Moment, revision: u64) {
        if self.revision.is_none_or(|(known, _)| known != revision) {
            self.revision = Some((revision, now));
        }
    }

    /// Notes that every release that is still to be sent was decided after `count` grants had
    /// arrived.
    pub(super) fn settle_grants(&mut self, count: u64) {
        self.contact.iter_mut().for_each(|contact| contact.grants_settled = count);
    }

    /// The heartbeat to send now.
    pub(super) fn heartbeat(&self, now: Moment) -> Heartbeat {
        let allowance = self.delays.allowance(now);
        Heartbeat {
            sent: now.0,
            in_use: self.is_in_use(now),
            hears_steward: self.contact.as_ref().is_none_or(|contact| contact.hears_steward(now)),
            grants_settled: self.contact.as_ref().map_or(0, |contact| contact.grants_settled),
            is_starved: now < self.starved_until,
            allowance_ms: Some(allowance.as_millis() as u32).filter(|it| *it > 0),
        }
    }

    pub(super) fn beat(&mut self, now: Moment) {
        let heartbeat = self.heartbeat(now);
        if let Some(contact) = &mut self.contact {
            contact.heartbeat = heartbeat;
            contact.unanswered_since.get_or_insert(now);
            contact.has_said_stuck = contact.is_stuck(now);
            contact.sender.send(&match contact.has_said_stuck {
                true => ToSteward::Stuck,
                false => ToSteward::Heartbeat(heartbeat),
            });
        }
    }

    /// Sends a heartbeat if one is due, and returns when to be called again.
    pub(super) fn beat_if_due(&mut self, now: Moment) -> Option<Moment> {
        self.woke_at = self.awake_since(now);
        let contact = self.contact.as_mut()?;
        contact.checked_at = now;
        if !contact.inbox.is_empty() {
            contact.unread_since.get_or_insert(now);
        }
        let has_stuck_or_unstuck = contact.has_said_stuck != contact.is_stuck(now);
        let (next, interval) = (self.heartbeat(now), self.interval(now));
        let Contact { heartbeat: last, heard_at, unanswered_since, .. } = *self.contact.as_ref()?;
        // A steward that nobody hears must learn of that before it renews the head again.
        let has_news = last.in_use != next.in_use
            || (last.hears_steward && !next.hears_steward)
            || (next.is_starved && !last.is_starved);
        // A mount that is waiting for something finds out at once whether its steward is there.
        let is_uneasy =
            self.operations_waiting > 0 && now - heard_at >= MOMENT && unanswered_since.is_none();
        if has_news || has_stuck_or_unstuck || is_uneasy || now >= Moment(last.sent) + interval {
            self.beat(now);
        }
        let contact = self.contact.as_ref()?;
        let check = match (next.in_use, contact.unanswered_since) {
            (true, _) => MOMENT,
            (false, Some(_)) => HICCUP,
            (false, None) => interval,
        };
        Some((now + check).min(Moment(contact.heartbeat.sent) + interval))
    }

    pub(super) fn is_in_use(&self, now: Moment) -> bool {
        now - self.used_at < LINGER || self.operations_waiting > 0 || self.is_leaving
    }

    /// Whether the steward has been answering. If not, this mount may soon be suspended, so it
    /// makes no more changes and stores those that it has made at once.
    pub(super) fn is_in_touch(&self, now: Moment) -> bool {
        let patience = self.interval(now) + HICCUP + self.delays.allowance(now);
        self.answered_for().is_some_and(|sent| now - sent < patience)
    }

    /// Whether the steward is giving this mount all that it should.
    pub(super) fn is_served(&self, now: Moment) -> bool {
        let Some(contact) = &self.contact else { return false };
        // If less than this is left of the read lease, the steward has missed a renewal. A mount
        // that has only just come into use has not had time to get a read lease.
        let has_read_lease = contact.valid_until - now > READ_LEASE - PATIENCE + MOMENT
            || now - self.in_use_since < HEARTBEAT;
        // The steward may have renewed the head and then failed to tell us. Every wait for a silent
        // steward runs from when its last renewal is first seen, so we start reading the head as
        // soon as one answer is late.
        let is_ignored = contact.unanswered_since.is_some_and(|since| now - since >= MOMENT);
        let is_renewed = self.renewed_at.is_some_and(|at| now - at < IDLE_RENEWAL + 2 * READ_LEASE);
        match self.is_in_use(now) {
            true => is_renewed && has_read_lease && !is_ignored,
            false => is_renewed && contact.hears_steward(now),
        }
    }

    pub(super) fn is_mounting(&self) -> bool {
        self.renewed_at.is_none()
    }

    pub(super) fn is_newcomer(&self) -> bool {
        self.is_mounting() && !self.is_heir
    }

    /// Carries on from a predecessor that had [`Self::answered_at`].
    pub(super) fn inherit(&mut self, answered_at: Moment) {
        (self.is_heir, self.answered_at) = (true, answered_at);
    }

    pub(super) fn answered_at(&self) -> Moment {
        self.answered_at
    }

    pub(super) fn note_look_term(&mut self, end: Moment) {
        self.look_term_end = self.look_term_end.max(end);
    }

    /// Until when no close returns without this mount's kernel having been told.
    pub(super) fn pages_term_end(&self) -> Moment {
        self.read_lease_end.max(self.look_term_end)
    }

    pub(super) fn renewed_at(&self) -> Option<Moment> {
        self.renewed_at
    }

    pub(super) fn revision(&self) -> Option<u64> {
        self.revision.map(|(revision, _)| revision)
    }

    /// When the last heartbeat that was answered on the present link had been sent.
    pub(super) fn answered_for(&self) -> Option<Moment> {
        self.contact.as_ref().map(|contact| contact.answered_for)
    }

    pub(super) fn unanswered_since(&self) -> Option<Moment> {
        self.contact.as_ref()?.unanswered_since
    }

    /// The facts for an election that heartbeats provide.
    pub(super) fn facts(&self, now: Moment) -> Facts {
        Facts {
            now,
            revision: self.revision,
            is_mounting: self.is_newcomer(),
            is_leaving: self.is_leaving,
            is_stuck: self.contact.as_ref().is_some_and(|contact| contact.is_stuck(now)),
            in_use_since: self.is_in_use(now).then_some(self.in_use_since),
            heard_at: self.contact.as_ref().map(|contact| contact.heard_at),
            answered_at: self.answered_at,
            awake_since: self.awake_since(now),
            allowance: self.delays.allowance(now),
            freeze: self.delays.freeze(now),
            read_lease_end: self.read_lease_end,
            ..Facts::default()
        }
    }

    fn awake_since(&self, now: Moment) -> Moment {
        let has_overslept = |it: &Contact| now - it.checked_at > IDLE_HEARTBEAT + HICCUP;
        if self.contact.as_ref().is_some_and(has_overslept) { now } else { self.woke_at }
    }

    fn interval(&self, now: Moment) -> Duration {
        if self.is_in_use(now) { HEARTBEAT } else { IDLE_HEARTBEAT }
    }
}

impl Contact {
    /// Whether the steward is being heard. It answers every heartbeat, so even an idle mount can
    /// tell. A steward that nobody hears must be told so. Until then it goes on renewing the head,
    /// which puts off its own replacement.
    fn hears_steward(&self, now: Moment) -> bool {
        let patience = if self.heartbeat.in_use { EXCHANGE } else { HICCUP };
        self.unanswered_since.is_none_or(|since| now - since < patience) || !self.inbox.is_empty()
    }

    /// Whether the silence is this mount's own fault.
    fn is_stuck(&self, now: Moment) -> bool {
        self.unread_since.is_some_and(|since| now - since >= HICCUP)
    }
}
