# Writes through io_uring and Linux's AIO: what is refused

## The problem

The daemon takes a killed write back only if it knows the call's length, and a queue hides that. A ring's entry may have been used again. Of several appends in one `io_submit`, any could be the one under way.
An open through a ring does not say whether a close will follow either. So a killed write could be torn, and a rewrite could be seen empty.

## The proposal, and who would have met it

It was to give `EINVAL` for every queued write that needs several requests, which is about 1 MiB, and `EOPNOTSUPP` for every open that may give a direct descriptor. We looked at what programs do.

| Program | How it writes 8 MiB | Under the proposal |
| --- | --- | --- |
| Node 20.20, Bun 1.5 | By `write`. Neither sets up a ring. | Unharmed. |
| Node 20.10 by default, and 20.20 with `UV_USE_IO_URING=1` | Through a ring, with no `write` at all. It registers no files. | `writeFile`, `appendFile` and streams would be refused. |
| fio with `libaio` or `io_uring`, and `qemu-img` with `aio=native` or `aio=io_uring` | Through its queue, at offsets, in blocks of up to 4 and 2 MiB. | Refused. |
| InnoDB, PostgreSQL | Not run. From general knowledge, the first queues pages at offsets, and the second queues only reads. | A large batch of pages might be refused. |

The first two rows are from `strace`. We did not build the full refusal.

## What a disk does

The same programs were run on ext4 (`CONTROL=1`). A killed write of 256 MiB through a ring left 4 MiB there, and 1 MiB on Tarn (`killed-rings-write-is-cut-short`).
A reader found a file empty during a ring's rewrite on both (`rings-rewrite-is-seen-empty`). So neither is a wrong answer, and a refusal would make a working program fail.

## The choice

| Call | Verdict |
| --- | --- |
| A large AIO write that could be any of several in its `io_submit`, of different lengths | **Refused** with `EINVAL`, before a byte is staged. That takes appends to one file, or writes at one offset. The code that read the ring of completions is deleted. It had [left a tear](bugs/killed-first-of-unequal-aio-appends-is-torn.md) all the same. |
| Any other AIO write | Allowed as before. Where its length cannot be learnt, as among over 128 appends, a kill cuts it short. |
| A large write through a ring | Allowed. A kill cuts it short, as on a disk. |
| An open that may give a direct descriptor | Allowed, and saved at once. A refusal would delete next to nothing: [gVisor](bugs/close-in-gvisor-saves-nothing.md) and best-effort mounts need the same code, and so does a descriptor that is registered and then closed. |

With this, the four runtimes wrote their files whole, fio verified 64 MiB in each of six modes, and `qemu-img` copied 32 MiB rightly in both of its own.

**Test.** `aio-append-killed-at-anothers-length-is-torn`.
