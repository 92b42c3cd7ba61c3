# The journal

Each entry is one decision: the problem, the options with their numbers, and what we guessed wrong.
Entries say what was true when they were written, and [the manual](../docs/architecture.md) says what is true now. In the tables below, **Replaced** or **Partly replaced** marks a design that the code no longer follows.

## Read these ten first

| | Entry | Why |
| --- | --- | --- |
| 1 | [Carrying batches](carrying-batches.md) | How a lease moves without waiting for the store, on which the rest of the protocol stands. |
| 2 | [Racing commits](racing-commits.md) | How a durable close gets below the mean time of a PUT. |
| 3 | [Kernel caching](kernel-caching.md) | Why a plain mount's kernel may keep almost nothing, and each attempt that failed. |
| 4 | [The write token](write-token.md) | Why mounts take turns at a file, after merging their writes had bred bugs. |
| 5 | [The second copy](second-copy.md) | How the others go on without a stalled mount, and not without its changes. |
| 6 | [`tarn run`](run.md) | How the wait for the store moves from each close to a command's output. |
| 7 | [Withdrawing cached mounts](withdrawing-cached-mounts.md) | Why letting the kernel keep its answers failed a second time. |
| 8 | [Marks of unsaved writes](marks-of-unsaved-writes.md) | How every mount learns of another's lost writes, at the second attempt. |
| 9 | [Bugs found by simulation](bugs-found-by-simulation.md) | What the protocol got wrong, and how each fault showed. |
| 10 | [Where the time goes](where-the-time-goes.md) | The main job, phase by phase, beside its limit. |

The rest of this page lists every entry by subject. Before any code, we read [what other systems did](prior-art.md).

## The decisions since a8b8603e

Patching had made more bugs than it mended, so these remove causes first, and then add to what is left.

| Aim | Start with | Then |
| --- | --- | --- |
| End whole classes of bugs | [The write token](write-token.md), [the second copy](second-copy.md) | [Unseen callers](unseen-callers.md), [the split of `fuse`](split-of-fuse.md), [the mirror](mirror.md), [what no daemon can mend](verdicts.md) |
| Closes that do not wait | [`tarn run`](run.md) | Its [volume](run-volume.md), [losses](runs-that-lose-work.md), [network](run-network.md), [test](run-observer.md) and [speed](run-waits.md), and [`stat` without a request](stat-table.md) |
| A large fleet | [Dying workers](deaths.md), [silent idle mounts](dormancy.md) | [Busy volumes](fan-out.md), [large ones](large-volumes.md), [many forks](many-forks.md), [a cap on requests](request-cap.md) |
| Running it as a platform | [Replacing a daemon](replacing-a-daemon.md) | [Two releases on one volume](tagged-format.md), [the agent](agent.md) |
| Looking after data | [History](history.md) | [Remembered encryption](remembered-encryption.md) |

The fixes since f13bc70f are about [lost writes](no-success-on-a-loss.md), [other mounts' writes](marks-of-unsaved-writes.md), [failed calls](failed-calls.md), [purges](checked-purges.md) and [leaving a fast log](leaving-a-fast-log.md), among others, and [have their costs](cost-of-correctness.md).

## Many writers, one tree

| The question | The answer |
| --- | --- |
| [Must every daemon read every process to find watches?](one-census.md) | No: they share one census. |
| [Must a workspace that is only open cost 1.6 PUTs a second?](quiet-volumes.md) | No: after a quiet minute its read leases last 7 s. |
| [Which allocator should a daemon have?](allocators.md) | Still glibc's: jemalloc is better under load, but too large in a dormant mount. |
| [Must a first save wait for readers that nobody knows of?](first-save.md) | Only on a volume that says that it has them. |
| [How do mounts hear of each other's changes?](star-topology.md) | Through the steward, down the same link as their leases. **Partly replaced:** under load each is sent [only what it needs](fan-out.md). |
| [How much does a lease cover?](lease-sizes.md) | Whatever its holder is not using. |
| [Must a lease wait for the store before it moves?](carrying-batches.md) | No: the next holder stores the changes too. |
| [A log for each mount, or one for all?](shared-lane.md) | One each, until they are busy. |
| [What does one more mount cost, and what gives way at eight times the load?](many-mounts.md) | Wake-ups for news that nobody awaited; then round trips for names, and batches carried by everybody. |
| [How can a mount pay for what it uses, and what limits a busy workspace?](fan-out.md) | By excerpts ahead of each grant. The limit is the kernel's one lock for renames, and the target is missed. |
| [What gives way at five times the load?](five-times-the-load.md) | Round trips, and not the bytes that we blamed. |
| [Why did the close after an fsync wait for a second PUT?](close-after-fsync.md) | It took any `mkdir` for a change of its path. |
| [Why did a backlog replace one steward after another?](backlogs.md) | Each sent every mount every batch, compared all requests with each other, and blamed others for its own queue. |
| [What keeps the lanes short?](lanes-backlog.md) | A commit that gets no room goes in a pack. That alone did not save a slow link. |
| [Can a change wait without the kernel's locks?](before-the-locks.md) | In the check of permissions before them: by looking ahead for a lease, and by starting again for a stalled writer. |
| [Why does the busiest mount fall behind?](renames-in-turn.md) | Its renames waited for leases and for directories under the kernel's one lock. They now wait before it. |
| [What gives way on separate machines at twice the load?](a-busy-stewards-machine.md) | The steward's machine, if it has four cores. With eight, five times the load keeps up. |
| [What if every mount writes one file?](hot-files.md) | A mount's waiting writers share one turn. The same failed for renames. |
| [Must each second copy be a packet?](grouped-copies.md) | Not in a run, whose kernel keeps them for 5 ms. |
| [What did those come to?](busy-workspace-on-32-cores.md) | Three times the load on one machine, a hot mount, and one change of steward among 256. |
| [What does a busy workspace run out of?](what-a-busy-workspace-runs-out-of.md) | One machine's cores, and then the steward's thread, which also kept its own mount from being heard. |
| [What lay behind four slow results?](unexplained-slowness.md) | The benchmark, a close that waited for the steward, and too few processors. |
| [How do inode numbers fit in 32 bits?](inode-numbers.md) | In blocks that follow from the writer's id. |
| [What may a caller do that the daemon cannot see?](unseen-callers.md) | Read, and nothing else. |
| [What happens when two mounts write one file?](write-token.md) | They take turns by a token, and nothing is merged. |
| [How does a mount learn of another's unsaved writes?](marks-of-unsaved-writes.md) | From a key in the index. That **replaced** [a register in the steward's memory](register-of-unsaved-writes.md). |
| [Where do locks live?](locks-as-keys.md) | In an ordinary key of their file. |
| [When is a silent mount given up?](who-takes-over.md) | Late, so that one mount's trouble is not everybody's. **Partly replaced:** the waits are [shorter](going-on-in-time.md), and a sentinel's word [ends them](deaths.md). |
| [How does a takeover fit into four seconds?](quicker-takeovers.md) | The waits stay, and the work around them shrinks. **Partly replaced** by [shorter waits](going-on-in-time.md). |
| [Must a mount store everything before it joins a new steward?](joining-without-the-store.md) | No: it brings its batches along. |
| [When is a steward that still gets through replaced?](fitness.md) | When most of its links keep stalling, or the store is quick for another mount. |
| [Whom does a dead mount hold up?](deaths.md) | Only the calls that need its leases or its open files, and hardly those if its death is certain. |
| [What may a new mount conclude, and what must it put right?](newcomers.md) | Nothing from a closed port, and what earlier crashes have left undone. |
| [How does a steward leave without a stall?](handover.md) | As in a takeover, but the mounts keep their leases. |

## The wait for a close

| The question | The answer |
| --- | --- |
| [What do we take from the S3 library?](s3-client.md) | Signing and parsing, but not its retries or its errors. |
| [When is a slow request sent again?](hedging.md) | A quarter beyond the 90th percentile. |
| [Can a close be quicker than the mean PUT?](racing-commits.md) | Yes, by sending copies and taking the first. |
| [What is left in a round, and what is worth buying?](six-copies.md) | Mostly PUTs in series, so those get two more copies. |
| [Does racing pay on a store like the real ones?](real-stores.md) | A second copy does on S3, and none on S3 Express. |
| [What lies between one PUT and the next?](between-two-puts.md) | Some twenty small steps, and nothing large. |
| [Can the log live in a quicker bucket?](fast-log.md) | Yes: the store routes by key, and an anchor shows if that bucket was emptied. |
| [How does the daemon know which closes need not wait?](batches.md) | By a resource limit that children inherit, or by a mark on a directory's name. |
| [How does the volume keep a run's closes from other programs?](run-volume.md) | A reply waits for the marks of the keys that it has read. |
| [How does `tarn run` stand between a command and its caller?](run.md) | A front takes its signals and keys, and a keeper relays what it says. |
| [How is a run's network held at the gate?](run-network.md) | By relays out of a namespace in which every address is local. |
| [How do we know that nothing leaves a run early?](run-observer.md) | An observer listens on 31 channels under faults, and each is sabotaged. |
| [How does the daemon know who is in a run?](membership.md) | A member was born below its keeper. That is decided once for each thread. |
| [Who decides that a run has ended?](fate-of-a-run.md) | The daemon, which is told before any member is killed. |
| [How is input held on a cached mount?](run-input.md) | Each relay reads, asks the daemon, and passes on. A pipe is copied, and not taken. **Replaced**: [that mount is gone](withdrawing-cached-mounts.md). |
| [How does a later command join a run?](joining-a-run.md) | It has its own keeper, and borrows the first one's network and gate. |
| [Can a run defer `fsync`?](deferred-fsync.md) | On request. A database inside then commits at about a disk's rate. |
| [How quick is a run?](run-speed.md) | A round that takes 25 s by default takes 5.7 s, where the aim was 4. |
| [What does a round in runs wait for?](run-waits.md) | Barriers and fsyncs are raced, and the hint has what was written last. What is left is the price of a request. |
| [How is `stat` answered without a request?](stat-table.md) | From a table in shared memory, under a deadline that the caller checks last. |
| [Can threads that fsync one file share a PUT?](overlapping-fsyncs.md) | No: the kernel keeps the second one's write out. |

## The wait for a cold read

| The question | The answer |
| --- | --- |
| [How is the index laid out?](index-layout.md) | Small blocks, in columns. |
| [How much is fetched at a miss?](read-ahead.md) | More, the more of its neighbours have been read. |
| [What can one resume tell the next?](resume-hint.md) | Copies of what it read, in order. |
| [And what about reads that no hint foretold?](cold-reads.md) | All small files are fetched, once the waits outweigh their bytes. **Partly replaced:** they are fetched [by subtree](aging.md). |
| [Must 25 mounts fetch the same bytes?](fetching-through-peers.md) | No: each stripe has an owner. |
| [How do mounts share a disk cache?](disk-cache.md) | In one file, with no index and no locks. |
| [How are large files made quicker?](large-files.md) | A small read takes one span, and compression has threads of its own. |
| [What holds a large file below the store's rate?](fast-streams.md) | The window, then the looks at a caller whose buffer is not aligned, then the disk cache. |
| [How does an old volume stay quick and small?](aging.md) | Prefetch and packs follow the tree, and one command collects a fleet's paused volumes. |
| [How does space come back?](sweeping.md) | By working out what is live, not by counting references. |

## The kernel

| The question | The answer |
| --- | --- |
| [What may the kernel cache?](kernel-caching.md) | Nothing that it could repeat unasked, in the end. |
| [How are races with the kernel's caches tested?](mirror.md) | By seed, against a model of the kernel, which found five. |
| [How does a new kind of request reach every feature?](typed-request.md) | By one row of a table. |
| [How is `fuse` divided, and who owns its state?](split-of-fuse.md) | Into four crates with no circles. A request borrows the state, unless it has to wait. |
| [Where do the twins of a large mapping go?](twins-on-disk.md) | Whole into a local file, and no longer into hashes. |
| [What do the others do while a mount that maps a file is stalled?](stalled-mappers.md) | Their changes to that file wait, as for a lock. |
| [What becomes of a mapping's stores in an outage?](stores-in-an-outage.md) | They are staged without the rest of their pages, and wait on the local disk. |
| [Who commits what no close will follow?](changes-that-no-close-follows.md) | The request that brings it, before it is answered. |
| [And what does it answer without asking?](telling-the-kernel.md) | `sendfile` and mappings, so a close waits until it has been told. |
| [What if the daemon cannot reach an inode, or start a thread?](reaching-inodes.md) | It goes the way that its caller went, waits, or fails the call. |
| [May a mount read its own appends before they have a place?](floating-appends.md) | No: the read commits them. **Partly replaced:** [the write token](write-token.md) ended its merging. |
| [Should the daemon check permissions?](who-checks-permissions.md) | No: it would halve the requests, but could not be as strict as the kernel. |
| [Can the kernel cache the names of directories after all?](cached-names.md) | Yes, behind the request for their parent's attributes. |
| [And attributes, all names, listings and pages?](cached-mounts.md) | As an option, behind attributes that live for a second. **Replaced** by the next. |
| [Should that option stay?](withdrawing-cached-mounts.md) | No. What was right in it was no quicker than the table. |
| [Should a `chmod` ever wait for the store?](chmod-after-close.md) | Only the one with which a linker finishes a program. |
| [How cheap can a request be?](followers.md) | About 8 µs, if it is answered on its caller's processor. |
| [And in a cold round?](cheaper-requests.md) | Several times that, since its processor has just woken. Smaller frames helped, and eager followers did not. |
| [What is left in that round?](one-round.md) | Steps of paths, and waits for second copies. Tables fill side by side, and barriers are raced among more mounts. |
| [Where does a quick operation's time go?](round-trips.md) | Into waking up, so the daemon polls after each reply. **Replaced** by [followers](followers.md). |
| [And when twenty threads ask at once?](couriers.md) | Other threads send the replies. **Replaced** by [followers](followers.md). |
| [What if the kernel does not send a request that the daemon takes as a signal?](signals.md) | Its attributes get no life, or the record of lasting names stands in. **Replaced**: [it always sends them](withdrawing-cached-mounts.md). |
| [Is a call in its second try?](second-tries.md) | One record for each thread says, and ends with the call's last request. |
| [When does `O_TRUNC` empty a file?](truncating-opens.md) | Only once the kernel has granted the open. |
| [Where does the daemon guess about a program?](guesses-about-programs.md) | In eight places that can cost more than time. |
| [What if a close falls inside a `write()`?](whole-writes.md) | The commit waits for the whole call. |
| [How does the kernel follow a directory that another mount moves?](a-node-for-each-place.md) | It does not: the directory gets a new node. **Partly replaced:** that now serves only [until the old one has been moved](bugs/dot-dot-is-old-parent.md). |
| [Where does a directory wait for its name?](limbo.md) | In a limbo inside its parent, and never where a watch or `getcwd` could see. |
| [What becomes of a node that cannot follow?](ends-of-moved-directories.md) | It keeps its true name, and its watches are told by the replay. |
| [What could overwrite another mount's confirmed bytes?](overwritten-by-another-mount.md) | SQLite's WAL mode, a late truncation and `RWF_APPEND`; none can now. **Partly replaced:** [the write token](write-token.md) now orders truncations. |
| [How does SQLite's WAL mode cross machines?](sqlite-wal.md) | It does not. A design that shared the index could miss a commit at a kill, so a second mount is refused. |
| [Can `syncfs` be made to save?](syncfs.md) | Yes, by posing as a disk, where a loop device can be had. |
| [What if a daemon cannot inspect its callers, or hear of `syncfs`?](best-effort-mounts.md) | It does not mount for writing, unless it is told to. |
| [Should large writes through a queue be refused?](what-a-queue-hides.md) | Only AIO appends that cannot be told apart. The rest would break Node. |
| [When is a log that stays open committed?](open-logs.md) | A second after an append, between two calls. |

## Running it

| The question | The answer |
| --- | --- |
| [How can two releases share a volume?](tagged-format.md) | Numbered fields, and a level that rises only on command. |
| [Must this release share one with the last?](level-2.md) | No. Its first writable mount waits out the older ones, and raises the level. |
| [What needs level 3?](level-3.md) | Only encryption. The rest was changed so that release 0.2.0 cannot misread it. |
| [What may a reader that cannot write assume of a silent writer?](read-only-keys.md) | Nothing. It waits or refuses, and LMDB with no lock is refused. Both this and level 2 [were attacked](attacks/level-and-readers.md). |
| [Do the table and the replacing of daemons survive a stranger?](probing-tables-and-heirs.md) | Their protocols did. Thirteen faults at their edges were found, and twelve mended. |
| [How is a daemon replaced under a mount in use?](replacing-a-daemon.md) | Its sentinel starts an heir, which resumes from a record in shared memory. An upgrade is a well-timed death. |
| [What becomes of state that only a daemon's memory has?](heirs-state.md) | It is recorded, counted afresh or drained first, and the compiler asks about each new field. |
| [What happens when the store cannot keep up?](overload.md) | Those who hold leases ask first, and newcomers wait. |
| [And when it does not say so?](swamped-store.md) | Never copy a reply that is arriving, and hang up on a 500. |
| [Why did a mount lapse on a slow store?](lapses-on-a-slow-store.md) | A swap dropped the copy that won, and a first lease could arrive spent. |
| [How do 70 cores of load fit on 32?](storm-on-one-machine.md) | Replay their requests, and keep real what is being timed. |
| [What does an idle mount cost?](idle-memory.md) | Little, once it gives its caches and its heap back. |
| [How can an idle volume be silent?](dormancy.md) | Its mounts leave, and join again at their next call. |
| [Do sleeping, silent and selective mounts stand up to a user?](sleep-trials.md) | No wrong byte or loss was found, but three faults of waking. |
| [What happens when many rounds share their workers?](packed-workers.md) | Builds meet and set the p99, since a round takes over twice a local disk's processor time. An idle mount is four tasks. |
| [Does the larger fleet hold on separate machines?](ten-times-the-fleet.md) | Every answer was right, also on 256 mounts. Most targets of speed are missed, and the busy ceiling has fallen. |
| [Does a busy steward leak?](steward-memory.md) | No: the allocator keeps what each thread has freed. |
| [How do 25 mounts start at once?](starting-together.md) | With fewer requests in series. |
| [How does an editor see other machines' changes?](change-feed.md) | From the batches that every mount already gets. |
| [How do they become inotify events?](inotify-by-replay.md) | A thread of the daemon repeats each change, with calls that do nothing. |
| [How soon does a watcher hear another machine?](prompt-events.md) | After a trip between mounts, from a preview of the batch. |
| [What does a worker's agent own?](agent.md) | Only records. It runs the same commands as a person would. |
| [How does a pod get a volume?](kubernetes.md) | From the agent, as a mount of its own. Nothing is staged. |
| [Who is the caller behind an id map?](id-mapped-mounts.md) | The kernel is asked, on mounts that opt in. |
| [How are 40,000 volumes listed?](listing-volumes.md) | By reading every head, close to the store's limit. |
| [How does `git status` avoid asking about every file?](fsmonitor.md) | A hook compares git's index with the volume in bulk. A history of changes could be wrong. |
| [Can keys that only read mount a volume?](visitors.md) | Yes, as a visitor, which checks the store for each call while it is alone, even after a crash. |
| [Is a copy of a volume's objects safe to mount?](copied-volumes.md) | It was not. Now it shares no chunk ids and no key with the original. |
| [Who says how a volume is encrypted?](remembered-encryption.md) | Its head, and not each mount's settings. |
| [How are files kept from the store itself?](client-side-encryption.md) | Only a head's keys can make frames, and the store's lowest layer encrypts the head whole. |
| [How does a running mount get new keys for the store?](new-store-keys.md) | Over its socket. It tries them first, and tells its heirs. |
| [What do three million files cost?](large-volumes.md) | The kernel forgets inodes, a crash is weighed and not compacted for, and commands keep their notes in a file. |
| [What do 30,000 forks a minute cost?](many-forks.md) | Six round trips each, and 8 to 13 reads under the template's prefix. |
| [How does a fork start in two round trips?](forks-that-mount.md) | Its mount starts on a head in memory, and its writes wait for the other four. |
| [What does a packed worker spend on Tarn?](packed-beside-disks.md) | As much again as on a disk, mostly for requests. Fetching is 4%. Hundreds of busy mounts for each core swamp it. |
| [What does one full machine do?](full-workers.md) | 6,000 starts a minute in 0.3 s each. Packed rounds still miss, for want of processor time. |
| [How do the forks on a worker share their template?](shared-templates.md) | In the disk cache, under names that no tenant can forge, and by taking turns. |
| [How do forks share objects safely?](forks.md) | Each pins its parent and then looks again, and a snapshot is a fork with a name. |
| [How is a copy made of a state that really was?](one-moment.md) | The steward checks that no lane was further than it knew, and a reader that the lanes stood still. |
| [How is a volume moved, or a fork cut loose?](copy-and-detach.md) | A copy compares the two indexes and writes under new names. A detached fork adopts its objects unchanged. |
| [How does cleanup avoid deleting what is needed?](safe-deletion.md) | An audit reads the indexes first, and all pins follow one rule. |
| [How does a purge outlast late PUTs?](late-puts.md) | The head says when one last went unanswered, and the purge waits until its signature has expired. |
| [How is a copied or restored prefix made safe?](copied-prefixes.md) | The head lists where the store was probed, and the terms that have led to it. |
| [What does Azure need?](azure.md) | The same backend, with its own settings and its own check of each reply. |
| [How is a fork's work brought back?](merging.md) | **Partly replaced.** Paths are merged through the mount, against the fork's pin and a record of digests. |
| [How does a merge lose nothing?](safe-merges.md) | A base is known or there is a conflict, and the daemon makes each replacement conditional. |
| [How can a volume go back to any recent moment?](history.md) | The head keeps the manifests that it replaces, and what they need is not yet garbage. |
| [How is a quota counted when nobody asks before writing?](quotas.md) | Each seat tallies its own changes, in the batch that makes them. |
| [How are a volume's requests capped without failing a call?](request-cap.md) | Calls wait before they begin, for a debt that the steward adds up. |
| [How are a hostile user's trees copied in and out?](export-and-import.md) | Through descriptors, and a file gets its name only once it is whole. |
| [What stops one user from ruining a volume?](limits.md) | Limits at the call, work in pages, and reading back whatever is written. |
| [What bounds a daemon's memory?](memory-budget.md) | Different files count against the limit on handles, and buffers make way for both. That lowered the limit. |
| [Can one user take all of a limit?](shares.md) | No: each has a share, which shrinks as a reserve fills. |
| [What may a mount do when it comes back from a stall?](resuming.md) | Resume under its own id, and make its lost changes again if what they read is unchanged. **Partly replaced:** with [a second copy](second-copy.md), no change is made again. |
| [How can the others go on without a stalled mount, and not without its changes?](second-copy.md) | A second mount has each change before it returns, and locks outlast a stall. This replaced the redo. |
| [What does a round cost if the worker that is lost was the steward?](a-silent-stewards-keys.md) | Up to a round trip for every key, for 30 s. A trial ended that, but lapsed a mount, and **was removed**. |
| [How soon can the others go on, and what else made them wait?](going-on-in-time.md) | A read lease of 1.6 s, and one wait for all who fall silent with the steward. |
| [What of programs that outlive their writes?](stopping-after-lost-writes.md) | Their whole mount stops. That **replaced** [refusing them by their age](programs-that-outlive-their-writes.md). |
| [What do other mounts see of lost writes?](other-mounts-view-of-lost-writes.md) | Appends are marked, except a log's, and a long outage has a directory's rename ask the other mounts. A lone mount stores an empty draft's mark. The rest was tried, and left. |
| [Can a lapsed mount write again?](rejoining.md) | If asked to, and through an old descriptor only if that has lost nothing. |
| [What does a lapse do to runs?](runs-and-lapses.md) | With `--rejoin` they outlive one that lost nothing, and their own losses need no operator. |
| [How can a control plane say that a worker is gone?](expulsions.md) | By a record in the head, which ends its write lease and not its read lease. |
| [Which changes had no second copy on another machine?](lone-mounts-and-shared-machines.md) | A lone mount's, which a newcomer now waits for, and those beside the steward, which it forwards. |
| [Who keeps a second copy, and who waits for a mount that has none?](who-keeps-and-who-waits.md) | Another machine, or else whoever comes waits. That ended five exceptions. |
| [Should a cut of two machines cost only time?](two-machines-at-once.md) | Not by a further copy, nor by making the readers wait. |
| [When may a mount rejoin by itself?](rejoining-only-without-loss.md) | Only if it has lost no change that had returned, and no lost lock is still held. |

## How we know

- The instruments: [the model](protocol-model.md), [the history checker](history-checker.md) and [the checks made with it](independent-checks.md), [the checks of the promises](promise-checks.md), [the checks at d7dd18ac](last-checks.md),
  [the judges of the marks](judging-the-marks.md), [the main job's benchmark](main-job-benchmark.md) and [the local store](local-store.md).
- The bugs, by what found them: [simulation](bugs-found-by-simulation.md),
  [real programs](bugs-found-by-real-programs.md) and [a new user](bugs-found-by-a-new-user.md).
- [One file for each bug](bugs) that a hunt round the protocol found, or [an attack on its fix](hunt-through-the-fixes.md), and [what the fixes cost](cost-of-the-fixes.md).
- [The last check of release 0.2.0](last-check-of-0.2.0.md), and [its seeds and scenarios](last-seeds-and-scenarios.md).
- [A busy workspace on separate machines](busy-on-separate-machines.md).
- [An attack on the mended losses and limits](attacks/mended-losses-and-limits.md).
- [Memory cgroups, 256 volumes on a worker, long churn and deep chains of forks](attacks/untried-limits.md).
- [The loads that had given way, run again and at twice the size](loads-run-again.md).
- [The last check on separate machines](last-check-on-machines.md): 25 writers under stalls, partitions and losses of power.
- [The figures of 0.3.0](figures-of-0.3.0.md), beside those of e47d27c6.
- [The figures of 0.2.0](figures-of-0.2.0.md): every run behind the benchmarks, and each target as met or missed.
- [The benchmarks before 0.2.0](figures-before-0.2.0.md): busy workspaces, packed workers and scale, with their commits and targets.
- [The figures of 53cccdcd](figures-of-53cccdcd.md): every run behind that page's main job, and what got worse.
- [Where the main job's time goes](where-the-time-goes.md), phase by phase, beside its limit.
- [CI's schedule](ci-schedule.md), and the failures that were traced. [Steady tests](steady-tests.md) has the rig's helpers, and what is not traced.
- Attacks on recent changes, by testers who did not write them: [marks and losses](attacks/marks-and-losses.md), [the stop](attacks/the-stop.md), [mappings](attacks/mappings.md), [direct reads and the daemon's own descriptors](attacks/pins-and-kept-files.md), [true names, inspected callers and signals](attacks/names-callers-and-signals.md),
  [cached mounts and runs](attacks/cached-mounts-and-runs.md), [safe merges](attacks/safe-merges.md), [the membership and fate of runs](attacks/membership-and-fate-of-runs.md), [level 2 and read-only keys](attacks/level-and-readers.md), [purges, probes and restored prefixes](attacks/purges-and-probes.md), [rejoining, expulsions, quiet volumes and merges](attacks/rejoins-and-merges.md),
  [repacking, large files, encryption and new keys](crossing-large-files-and-keys.md), [WAL mode, encryption, forks that mount and previews](attacks/wal-keys-forks-and-previews.md), [the bound on the lanes](attacks/lanes-backlog.md), [moments and killed merges](attacks/moments-and-killed-merges.md), and [the last fixes](attacks/last-fixes.md).
- [Earlier figures](earlier-figures.md): what the benchmarks measured at older commits.
- [The checks as they stood at a8b8603e](checks-at-a8b8603e.md).
- [Git's own tests](git-suite.md) in a run.
- [The known issues that have no case](issues-without-a-case.md), and how we know of them.
- [The verdicts](verdicts.md) on the cases that no daemon can mend.
- [Where the documents disagreed](where-the-documents-disagreed.md), and which stands.
- [A second look](changed-tests.md) at every test that was changed after it failed.
- [The last outside checks](last-outside-checks.md) of 0.2.0: earlier volumes, other people's suites, a kubelet and installed builds.
- [The outside suites](outside-suites.md) after the split of `fuse` and `tarn run`, and reproducers on Linux 6.18.
- [The renaming](renaming.md) of private words to the field's terms, with a table that translates the older entries.
- [Splitting the large types](structure.md), and four crates that were not adopted. **Partly replaced** by [the split of `fuse`](split-of-fuse.md).
