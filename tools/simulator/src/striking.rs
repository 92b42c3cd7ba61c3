//! Carrying out faults, and noting whom they excuse.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, select};
use tarn_fs::Timing;
use tokio::time::{sleep, timeout};

use crate::chronicle::{self, NOBODY};
use crate::fault::{Fault, Side, Strike, Target};
use crate::history::{Call, Fact, ProcessId};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::{Bucket, Outage, Service};
use crate::workload::{self, Role};
use crate::world::{Node, World};

/// A store outage up to this long must cost nothing but time.
const OUTAGE_HARMLESS: Duration = Duration::from_secs(10);
/// After a pause this long a mount that was writing must have lapsed, however slow its clock.
const PAUSE_FATAL: Duration = Timing::LEASE.saturating_add(Duration::from_secs(1));
/// How long an ambush waits for its cue.
const AMBUSH: Duration = Duration::from_secs(12);

impl World {
    pub(crate) async fn strike(self: Arc<Self>, Strike { at, target, fault, duration }: Strike) {
        sleep(at).await;
        match fault {
            Fault::StoreDown(outage) => return self.store_down(outage, duration).await,
            Fault::Flood => return self.flood(duration).await,
            _ => {}
        }
        let victims = self.aim(target).await;
        join_all(victims.iter().map(|node| self.inflict(node, fault, duration))).await;
    }

    async fn aim(&self, target: Target) -> Vec<Arc<Node>> {
        let id = |node: &Arc<Node>| node.process.id;
        let marked = match target {
            Target::Logging(words) | Target::Bystander(words) => match self.ambush(words).await {
                None => return Vec::new(),
                speaker => speaker,
            },
            _ => self.steward().await.as_ref().map(id),
        };
        let mut victims = self.living();
        victims.retain(|node| match target {
            Target::Steward | Target::Logging(_) => Some(id(node)) == marked,
            Target::Member => Some(id(node)) != marked && node.role == Role::Writer,
            Target::Bystander(_) => Some(id(node)) != marked,
            Target::ReadOnlyMount => node.role == Role::ReadOnlyMount,
            Target::Some => self.dice.chance(0.5),
            Target::All => true,
        });
        match target {
            Target::Some | Target::All => victims,
            _ if victims.is_empty() => victims,
            _ => vec![self.dice.pick(&victims)],
        }
    }

    /// Waits until a process logs `words`, or until moments later, and says which.
    async fn ambush(&self, words: &'static str) -> Option<ProcessId> {
        let speaker = timeout(AMBUSH, chronicle::next_mention(words)).await.ok()??;
        if self.dice.chance(0.6) {
            sleep(self.dice.millis(0, 4 * self.plan.service.delay_max_ms)).await;
        }
        Some(speaker)
    }

    pub(crate) async fn inflict(self: &Arc<Self>, node: &Node, fault: Fault, duration: Duration) {
        let process = node.process.id;
        tracing::info!("{fault:?} strikes process {process} for {duration:?}");
        chronicle::record(NOBODY, Fact::Disturbed);
        let harms = !matches!(fault, Fault::Leave | Fault::Reset | Fault::Cleanup);
        if harms {
            chronicle::record(process, Fact::Harmed);
        }
        if fault == Fault::Kill {
            chronicle::record(process, Fact::Relieved);
        }
        match fault {
            Fault::Kill | Fault::PowerLoss | Fault::Leave if node.process.is_dead() => {}
            Fault::Kill | Fault::PowerLoss => {
                if fault == Fault::PowerLoss {
                    self.switch.cut(Cut { process, kind: CutKind::Both });
                }
                self.kill(node);
                self.replace(node, duration).await;
            }
            Fault::Leave => {
                self.leave(node).await;
                self.replace(node, duration).await;
            }
            Fault::Pause => {
                let is_writing = node.client().is_some_and(|client| client.is_writing());
                node.process.pause();
                sleep(duration).await;
                if duration >= PAUSE_FATAL && is_writing {
                    chronicle::record(process, Fact::Lapsed);
                }
                node.process.resume();
            }
            Fault::Jam => {
                node.process.jam(true);
                sleep(duration).await;
                node.process.jam(false);
            }
            Fault::Reset => self.switch.break_connections(process, 0.7),
            Fault::Cut(kind) => {
                let _excuse = (!self.cut_has_a_wrong_side(kind)).then(|| Disaster::new(self));
                self.cut(Cut { process, kind }, duration).await;
            }
            Fault::StoreCut(outage) => {
                // A mount that believes the volume abandoned seals everybody.
                let _excuse = (outage == Outage::Misdated).then(|| Disaster::new(self));
                self.outage((Some(process), outage), duration).await;
            }
            Fault::Isolate => {
                let peers = self.cut(Cut { process, kind: CutKind::Both }, duration);
                let side = self.draw(self.plan.fast_log.unwrap_or(Side::Main));
                // A victim that can still swap the head is to the others only cut off from them.
                let _excuse = (side == Side::Log && !self.cut_has_a_wrong_side(CutKind::Both))
                    .then(|| Disaster::new(self));
                let stores = self.outage_on(side, (Some(process), Outage::Silent), duration);
                futures::join!(peers, stores);
            }
            Fault::Cleanup => {
                if let Some(client) = node.client() {
                    let _ = timeout(duration, client.call(Call::CollectGarbage)).await;
                }
            }
            Fault::StoreDown(_) | Fault::Flood => unreachable!("it has no victim"),
        }
        if harms && !matches!(fault, Fault::Kill | Fault::PowerLoss) {
            chronicle::record(process, Fact::Relieved);
        }
        chronicle::record(NOBODY, Fact::Disturbed);
    }

    /// Whether the mount that is cut off is plainly the one that should suffer: it is alone against
    /// the rest, and nothing else goes wrong.
    fn cut_has_a_wrong_side(&self, kind: CutKind) -> bool {
        let mut strikes = self.plan.strikes.iter().filter(|strike| strike.fault != Fault::Flood);
        let target = strikes.next().map(|strike| strike.target).filter(|_| strikes.count() == 0);
        let is_at_work =
            |node: &Arc<Node>| node.role == Role::ReadOnlyMount || node.client().is_some();
        let is_plain = !matches!(kind, CutKind::Partial | CutKind::Laggy);
        let has_one_victim = !matches!(target, None | Some(Target::Some | Target::All));
        is_plain && has_one_victim && self.plan.mounts >= 3 && self.living().iter().all(is_at_work)
    }

    async fn replace(self: &Arc<Self>, node: &Node, delay: Duration) {
        sleep(delay).await;
        let is_free = self.living().iter().all(|other| other.address != node.address);
        let address = (is_free && self.dice.chance(0.5)).then(|| node.address.clone());
        self.start_worker(node.role, address);
    }

    async fn cut(&self, cut: Cut, duration: Duration) {
        self.switch.cut(cut);
        sleep(duration).await;
        self.switch.mend(cut);
    }

    async fn store_down(&self, outage: Outage, duration: Duration) {
        tracing::info!("the store is down ({outage:?}) for {duration:?}");
        let total = |strike: &Strike| match strike.fault {
            Fault::StoreDown(outage) if !outage.is_bearable() => strike.duration,
            _ => Duration::ZERO,
        };
        let is_long = self.plan.strikes.iter().map(total).sum::<Duration>() > OUTAGE_HARMLESS;
        let is_misleading = matches!(outage, Outage::Forbidden | Outage::Misdated);
        let _excuse = (is_long || is_misleading).then(|| Disaster::new(self));
        chronicle::record(NOBODY, Fact::Disturbed);
        let slowing = async {
            while outage.is_bearable() {
                sleep(Duration::from_secs(1)).await;
                chronicle::record(NOBODY, Fact::Disturbed);
            }
            std::future::pending::<()>().await;
        };
        select(pin!(self.outage((None, outage), duration)), pin!(slowing)).await;
        chronicle::record(NOBODY, Fact::Disturbed);
    }

    async fn flood(&self, duration: Duration) {
        const PROGRAMS: usize = 3;
        *self.bucket.service.lock() = Service::default();
        let writers = self.living().into_iter().filter(|node| node.role == Role::Writer);
        let clients = writers.filter_map(|node| node.client());
        let programs = clients.flat_map(|client| {
            (0..PROGRAMS).map(move |program| workload::flood(client.clone(), program))
        });
        let sharing = chronicle::next_mention("which lanes are used share=true");
        let _ = timeout(duration, select(pin!(sharing), pin!(join_all(programs)))).await;
        *self.bucket.service.lock() = self.plan.service;
    }

    pub(crate) async fn outage(&self, outage: (Option<usize>, Outage), duration: Duration) {
        self.outage_on(self.plan.fast_log.unwrap_or(Side::Main), outage, duration).await;
    }

    async fn outage_on(&self, side: Side, outage: (Option<usize>, Outage), duration: Duration) {
        if outage.1 == Outage::Forbidden {
            chronicle::record(NOBODY, Fact::KeysRefused);
        }
        let buckets = self.buckets_on(side);
        buckets.iter().for_each(|bucket| bucket.outages.lock().push(outage));
        sleep(duration).await;
        for bucket in buckets {
            let mut outages = bucket.outages.lock();
            let position = outages.iter().position(|begun| *begun == outage).expect("it began");
            outages.remove(position);
        }
    }

    fn buckets_on(&self, side: Side) -> Vec<&Bucket> {
        match side {
            Side::Main => vec![&self.bucket],
            Side::Log => vec![&self.log_bucket],
            Side::Both => vec![&self.bucket, &self.log_bucket],
            Side::Any => self.buckets_on(self.draw(side)),
        }
    }

    /// Settles which side [`Side::Any`] means this time.
    fn draw(&self, side: Side) -> Side {
        if side != Side::Any {
            return side;
        }
        let side = self.dice.pick(&[Side::Main, Side::Log, Side::Both]);
        tracing::info!("the outage is on this side: {side:?}");
        side
    }
}

/// Excuses every mount that runs while it exists.
struct Disaster<'a>(&'a World);

impl<'a> Disaster<'a> {
    fn new(world: &'a World) -> Self {
        let disaster = Self(world);
        if world.disasters.fetch_add(1, Ordering::Relaxed) == 0 {
            disaster.record(&Fact::Harmed);
        }
        disaster
    }

    fn record(&self, fact: &Fact) {
        self.0.living().iter().for_each(|node| chronicle::record(node.process.id, fact.clone()));
    }
}

impl Drop for Disaster<'_> {
    fn drop(&mut self) {
        if self.0.disasters.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.record(&Fact::Relieved);
        }
    }
}
