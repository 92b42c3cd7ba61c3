//! The volume, and the nodes that mount it, work on it and leave.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_chunks::CacheConfig;
use tarn_format::{Head, Keychain, SecretKey};
use tarn_fs::{Errno, Filesystem, MountError, Options, Setup, execute_will};
use tarn_store::{Backend, Store, StoreError};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::chronicle::{self, NOBODY};
use crate::client::Client;
use crate::dice::Dice;
use crate::history::{Answer, Call, Fact};
use crate::machine::network::Switch;
use crate::machine::process::Process;
use crate::machine::store::{Bucket, Wire};
use crate::plan::Plan;
use crate::workload::{Job, Program, Role};

pub(crate) struct World {
    pub(crate) plan: Plan,
    pub(crate) dice: Dice,
    pub(crate) bucket: Arc<Bucket>,
    /// It stays empty unless the plan has a fast log.
    pub(crate) log_bucket: Arc<Bucket>,
    pub(crate) switch: Arc<Switch>,
    /// How many faults under way excuse every mount, even one that starts meanwhile.
    pub(crate) disasters: AtomicUsize,
    job: Arc<Job>,
    /// Every process that there has been; the first has id 1.
    nodes: Mutex<Vec<Arc<Node>>>,
}

/// One process, from before it mounts until it exits.
pub(crate) struct Node {
    pub(crate) process: Arc<Process>,
    pub(crate) address: String,
    pub(crate) role: Role,
    client: Mutex<Option<Client>>,
    /// What its sentinel holds.
    will: Arc<Mutex<Vec<u8>>>,
    stop: CancellationToken,
    is_leaving: AtomicBool,
    /// Mounts, and runs the programs.
    life: tokio::sync::Mutex<Option<JoinHandle<()>>>,
}

impl World {
    pub(crate) async fn new(plan: Plan, dice: Dice) -> Arc<Self> {
        let bucket = Bucket::new(&dice);
        let world = Self {
            log_bucket: bucket.for_fast_log(),
            bucket,
            switch: Switch::new(&dice, plan.network_delay_max_ms),
            disasters: AtomicUsize::new(0),
            job: Job::new(plan.workload.clone(), &dice),
            nodes: Mutex::default(),
            plan,
            dice,
        };
        let (process, store) = world.tool();
        let owner = tarn_volume::Owner { uid: 0, gid: 0 };
        let log = world.plan.fast_log.map(|_| "s3://fast/log");
        let allows_polling = world.plan.allows_polling || world.plan.read_only_mounts > 0;
        let settings = tarn_volume::Settings {
            log_url: log,
            quota: world.plan.quota,
            allows_polling,
            ..Default::default()
        };
        tarn_volume::create(process, store, None, owner, settings, &|_| {})
            .await
            .expect("nothing fails yet");
        *world.bucket.service.lock() = world.plan.service;
        Arc::new(world)
    }

    /// A process that is no mount, and its way to the store.
    pub(crate) fn tool(&self) -> (Arc<Process>, Store) {
        let process = Process::new(NOBODY, &self.dice, Default::default());
        (process.clone(), self.store_for(&process, Role::Writer))
    }

    /// What a process has as it starts.
    pub(crate) fn keychain(&self) -> Arc<Keychain> {
        Arc::new(Keychain::new(Vec::from_iter(self.plan.is_encrypted.then_some(SecretKey([7; _])))))
    }

    fn store_for(&self, process: &Arc<Process>, role: Role) -> Store {
        let may_write = role == Role::Writer;
        let [main, log] = [&self.bucket, &self.log_bucket].map(|bucket| {
            Arc::new(Wire { bucket: bucket.clone(), process: process.id, may_write })
        });
        Store::new(process.clone(), main)
            .with_keychain(self.keychain())
            .reaching_logs(Box::new(move |_| Ok(log.clone())))
    }

    /// Starts a process, at a new address unless one is given. On one machine the new ones differ only in their ports, so
    /// that a newcomer replaces a dead steward at once, which is the riskier way to take over.
    pub(crate) fn add_node(&self, role: Role, address: Option<String>) -> Arc<Node> {
        let mut nodes = self.nodes.lock();
        let id = nodes.len() + 1;
        let node = Arc::new(Node {
            process: Process::new(id, &self.dice, self.plan.hardware),
            address: address.unwrap_or(match id % self.plan.machines {
                0 => format!("machine:{id}"),
                other => format!("machine{other}:{id}"),
            }),
            role,
            client: Mutex::default(),
            will: Arc::default(),
            stop: CancellationToken::new(),
            is_leaving: AtomicBool::new(false),
            life: Default::default(),
        });
        nodes.push(node.clone());
        chronicle::note_address(id, &node.address);
        if role == Role::ReadOnlyMount {
            chronicle::record(id, Fact::MountedReadOnly);
        }
        if self.disasters.load(Ordering::Relaxed) > 0 {
            chronicle::record(id, Fact::Harmed);
        }
        node
    }

    pub(crate) fn setup_of(&self, node: &Node) -> Setup {
        let process = &node.process;
        Setup {
            host: process.clone(),
            store: self.store_for(process, node.role),
            may_store: node.role == Role::Writer,
            is_errand: false,
            outwaits_stalls: true,
            network: self.switch.plug(process.clone(), node.address.clone()),
            cache: CacheConfig { memory_bytes: self.plan.cache_bytes, disk: None },
        }
    }

    pub(crate) async fn mount(&self, node: &Node) -> Option<Result<Client, MountError>> {
        let (process, setup) = (&node.process, self.setup_of(node));
        tracing::info!("process {} mounts at {} as a {:?}", process.id, node.address, node.role);
        let (rejoin, read_only) = (self.plan.rejoins, node.role == Role::ReadOnlyMount);
        let options = Options { rejoin, read_only, async_close: self.plan.async_close };
        let began = chronicle::position();
        let mounted = process.run(Filesystem::mount(setup, options)).await?;
        // Nobody can mount while the store is down.
        if !matches!(
            mounted,
            Err(MountError::StoreUnreachable(_) | MountError::Log(StoreError::Log { .. }))
        ) {
            let answer = mounted.as_ref().map(|_| Answer::Done).map_err(|_| Errno(libc::EIO));
            chronicle::record_answer(process.id, Call::Mount, answer, began);
        }
        if let Ok(filesystem) = &mounted {
            let will = node.will.clone();
            filesystem.leave_will_with(Box::new(move |new| *will.lock() = new.into()));
        }
        let client = mounted.map(|filesystem| Client::new(process.clone(), filesystem, &self.plan));
        *node.client.lock() = client.as_ref().ok().cloned();
        Some(client)
    }

    /// Starts a process that mounts and works until it is stopped.
    pub(crate) fn start_worker(self: &Arc<Self>, role: Role, address: Option<String>) {
        let (world, node) = (self.clone(), self.add_node(role, address));
        let mut life = node.life.try_lock().expect("it is new");
        let node = node.clone();
        *life = Some(tokio::spawn(async move {
            match world.mount(&node).await {
                Some(Ok(client)) => world.work(&node, client).await,
                Some(Err(error)) => {
                    tracing::info!("process {} could not mount: {error}", node.process.id);
                    world.kill(&node);
                }
                None => {}
            }
        }));
    }

    async fn work(&self, node: &Node, client: Client) {
        let rest = async |duration| {
            !node.process.is_dead() && timeout(duration, node.stop.cancelled()).await.is_err()
        };
        let program = async |_| {
            let program =
                Program { job: self.job.clone(), client: client.clone(), role: node.role };
            while rest(program.step().await).await {}
        };
        if let Some(unused_for) = self.plan.sleeps_after {
            let client = client.clone();
            tokio::spawn(async move {
                while !client.process.is_dead() {
                    client.try_to_sleep(unused_for).await;
                    sleep(Duration::from_millis(70)).await;
                }
            });
        }
        join_all((0..self.job.workload.programs).map(program)).await;
    }

    /// Ends a process with no warning. If its machine can be heard, that resets its connections, and its
    /// sentinel tells the other mounts.
    pub(crate) fn kill(&self, node: &Node) {
        chronicle::record(node.process.id, Fact::Killed);
        node.exit();
        let sentinel = Process::new(node.process.id, &self.dice, Default::default());
        let (port, will) =
            (self.switch.port(sentinel, String::new()), node.will.lock().split_off(0));
        tokio::spawn(async move { execute_will(&*port, &will).await });
    }

    /// Unmounts once the programs have finished their steps.
    pub(crate) async fn leave(&self, node: &Node) {
        node.stop_programs().await;
        if let Some(client) =
            node.client().filter(|_| !node.is_leaving.swap(true, Ordering::Relaxed))
        {
            tracing::info!("process {} unmounts", node.process.id);
            chronicle::record(node.process.id, Fact::Leaving);
            let _ = client.call(Call::Unmount).await;
            // The daemon takes a moment to exit, in which its last messages are written.
            sleep(Duration::from_millis(1)).await;
            node.exit();
        }
    }

    pub(crate) fn living(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().iter().filter(|node| !node.process.is_dead()).cloned().collect()
    }

    pub(crate) async fn head(&self) -> Head {
        let head = self.bucket.objects.get(Head::KEY, None).await.expect("the head stays");
        Head::decode(&self.keychain().decrypt_head(head.bytes)).expect("the store damages nothing")
    }

    /// The living process that the head names.
    pub(crate) async fn steward(&self) -> Option<Arc<Node>> {
        let address = self.head().await.steward?.address;
        self.living().into_iter().find(|node| node.address == address)
    }

    /// Lets go of everything that refers to itself.
    pub(crate) fn dismantle(&self) {
        self.nodes.lock().iter().for_each(|node| node.exit());
        self.switch.unplug_all();
    }
}

impl Node {
    pub(crate) fn client(&self) -> Option<Client> {
        self.client.lock().clone()
    }

    pub(crate) async fn stop_programs(&self) {
        self.stop.cancel();
        let mut life = self.life.lock().await;
        if let Some(running) = life.as_mut() {
            running.await.expect("the simulator's own tasks do not panic");
        }
        *life = None;
    }

    fn exit(&self) {
        self.process.kill();
        self.stop.cancel();
        self.client.lock().take();
    }
}
