# A mount that cannot keep its promises says so, and does not start

## The problem

A daemon needs four things from its machine. Without one it started all the same, with at most a line in its log.

| It lacked | What a user then met | Case |
| --- | --- | --- |
| The right to trace its callers | A killed write was torn, and calls gave `EINTR`, `EBADF` or `ESTALE`. | `killed-untraced-write-is-torn`, and six more |
| Both `ptrace` and `perf_event_open` | A killed write of untouched memory was torn. | `killed-write-of-read-only-zeros-is-torn-without-ptrace` |
| A sentinel | A paused or killed daemon's mappings showed old bytes. | |
| A loop device, or [Linux 6.18](syncfs.md#which-kernels-pass-it-on) | `sync` returned, and a crash lost the writes. | `syncfs-saves-nothing-without-a-loop-device` |

A program that had been tested on a host could thus lose data in a container, and nobody had chosen that.

## The options

| Option | Verdict |
| --- | --- |
| Go on mending each case | The first and the last have resisted several tries, since the kernel sends nothing that would tell. |
| Refuse, and delete the fallbacks | The least code. But nobody without root could write, nor anybody before Linux 6.18. |
| **Refuse, unless `--best-effort` is given** | Chosen. The fallbacks and their cases stay. This withdraws a promise, and mends none of those cases. |
| Read the choice from a variable too | It would have spared the tests a flag. But it is inherited unawares, and heirs get only some variables. |

The flag only allows. A best-effort mount still uses all that it has, so root on an older kernel gives up `sync` alone. A read-only mount needs nothing.

## How each lack is found

`linux/src/mount/requirements.rs` looks at `/proc`, `CAP_SYS_PTRACE` and Yama's scope before it mounts. It tries `ptrace` on the daemon itself, which gives `ESRCH` unless a filter refuses it, and only
then a breakpoint. The loop device and the sentinel are simply tried. An heir checks nothing, since it has its predecessor's rights and arguments, and a refusal would end a working mount.

## A single caller that cannot be inspected

With `CAP_SYS_PTRACE` in the first user namespace, only a security module can refuse a look at a caller: set-id programs, programs that may not dump core, and containers are all open to it.
Such a caller may only read, [as an unseen one may](unseen-callers.md). Only `EPERM` and `EACCES` from `/proc` count, so a kernel thread, a ring's worker and a 32-bit program are admitted as before.
A write-back, a close, an `fsync` and an unlock are never refused, so an exiting process finishes what it has begun.

Each change or lock costs one more read of `/proc`, which we have not timed. A write costs none if its thread was the last to be looked at. If that thread has come under another policy since, its writes are treated as on a best-effort mount.

## Loop devices for many mounts

A free loop device can be taken by a rival before it is configured, and the daemon then tries another. That is now a matter of mounting at all. On three cores, 400 workers each mounted and unmounted three times at once,
and all 1,200 mounts got a device (`MOUNTS=400`, `many-mounts-race-for-loop-devices`). The kernel then had 558 devices, most of them free.

## What we guessed wrong

We took a loop device to be enough for `syncfs`, since both kernels that the tests have run on pass it on.

**Tests.** `mount-that-cannot-inspect-or-sync-is-refused` and `hidden-caller-may-only-read`. The first poses as an older kernel by changing its offer. No test has a real one, or Yama's scope 3.
