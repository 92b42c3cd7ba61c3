# Splitting `fuse`

## The problem

`fuse` had grown from 8,800 lines to 20,000, since each fix added a note to shared state. Counted file by file, 45 of its
files imported each other in a circle. It leaked its parts at start-up: 274 lines had `&'static`, and there were 26 statics.
A daemon that is to hand its mount over to a newer one must be able to name all of its state.

No behaviour was to change, and a warm lookup or `getattr` was to gain no allocation, lock or count of references.

## The layout

| crate | lines before | after | imports |
| --- | --- | --- | --- |
| `linux` | | 4,792 | Only `host`'s pool of blocking threads. |
| `mirror` | | 3,485 | Plain types of `linux` and `fs`. |
| `inotify` | | 1,914 | `linux`, `fs`, and `mirror`'s record of nodes. It reaches the daemon through one trait. |
| `fuse` | 19,948 | 11,696 | All of those. |

- **`linux` has no `Ino`.** Dozens of places turn an inode number into a node id with `.into()`, which the orphan rule would have
  ended. A node id is made from anything that converts to `u64` instead. That would accept some other number too.
- **`inotify` imports `mirror`.** Without that, its trait would have had a dozen more methods that only pass a call on.
- **`names`, `attributes`, `files` and `locks` do not import each other, but lookups are not in `names`.** The reply to a directory's GETATTR
  waits for moves and cached names, and a CREATE records a name. So those are in `namespace`, below all four. A close needs
  both files and locks, so it is above them.
- **There is one table of open files** in `fuse`, by handle and by inode. `fs` keeps its own, `mirror` counts handles, and the sentinel has its list in shared memory.
- **The dispatcher decides once whose a request is:** a program's, an unseen caller's, the daemon's own or the replay's. Which system call the caller is in
  is still read on demand, since that costs more than a warm request. What each number means is in one file, but for the decoding of a `read`'s or a `write`'s buffers.

## Owning the state

A request's future starts on the thread that read it, and nearly always ends there. If it has to wait, it becomes a task, which must be `'static`.

| option | for a warm request | why not |
| --- | --- | --- |
| Leak the parts, as before | nothing | Nothing owns the state. |
| Clone an `Arc` for each request | two atomic writes to a line that all readers share | That is the traffic which was to be avoided. |
| Each reader lends its `Arc` to the future, which hands it back | nothing | It needs no `unsafe`. But each of some 35 kinds of request must then be a closure over the state, and stable Rust cannot require an async closure's future to be `Send`. |
| Decode to an enum, and run one future | a future as large as the largest request's | Every lookup would allocate and move that. |
| **The future borrows, and a task keeps an `Arc` beside it** | nothing | Chosen. It takes one `transmute`, in `linux/src/scope.rs`, behind a lifetime that nothing else can have. |

Only the last was built. The parts hold each other by `Arc`, and the filesystem's hooks hold them weakly. Two statics remain, in `linux/src/threads.rs`.
Both remember facts about the process that never change: whether `/proc` is ours, and our user namespace. Nothing hands the state over yet,
and its background tasks keep their parts until the runtime ends.

We ran `stat a/b/f` 20,000 times, alternately before (3017b815) and after (0e5bdeae), and counted all of the daemon's allocations with a preloaded `malloc`.
The machine was overloaded, so the times show only that nothing large has changed.

| for each `stat`, in six runs | before | after |
| --- | --- | --- |
| allocations | 22.3 to 24.7 | 22.2 to 24.3 |
| bytes allocated | 10,300 to 11,100 | 10,100 to 11,000 |
| median, µs | 60, 63, 64, 65, 68, 102 | 52, 61, 61, 61, 65, 89 |

Lookups and `getattr`s ask the table of our own calls no more often than they did. Other requests, such as reads, now ask it once, under a shared lock.

## The test against circles

`tools/circles` resolves every path to the module that defines it. A module counts together with its descendants, and siblings may form no circle.

Counting each file alone would forbid a parent to hold a child's type while the child adds methods to the parent's. That is how Rust spreads a type over files,
and moving the struct to a file of its own would satisfy the rule and change nothing. The price of our rule is that two children can call each other's methods on their parent's type unnoticed.

Run after `linux` had been split off, it found 14 circles: five in `fuse`, three in `fs`, two in the command, and one each in `coordination`, `upkeep`, the testbed, the model and the simulator.
They were first listed as exceptions. None is left, and the list has gone.

## What we guessed wrong

**The split saves no lines.** A reading had expected `fs`, `fuse` and `coordination` to fall from 45,000 lines to 40,000. They rose to 48,100, with the crates
split from them. They had 46,900 once the bug fixes beside it and the first two new crates were in. Owned state and `inotify` then added 500, mostly constructors, imports and comments on what is now public.
`coordination` grew by 700 meanwhile.

A search for public functions that nothing names found none, and one for runs of six repeated lines found no copied logic in `fuse`, `linux` or `inotify`. What could go was small:
nine copies of a closure that took a file's lock, two parts with no state, two tables, and three parsers of `/proc`'s `stat`. The rest is mechanisms, each with a reproducer that
needs it. The largest that serve only speed are the followers and the cached names, of about 600 lines each.

**Kernels before 6.6 cannot be refused.** The released documents allow them, without shared mappings. They cost one warning.
