# What do the others do while a mount that maps a file is stalled?

**Their changes to that file wait, as for a lock** (`fs/src/mappers.rs`).

## The problem

The others used to go on after 2.5 s, which did two kinds of harm.

- Stores are staged as whole pages, under the token. A suspension takes the token, so another mount's write to any other byte of such a page [lost them](bugs/short-stall-loses-stores-beside-other-bytes.md). Two attempts to merge the pages saved wrong bytes.
- A kernel drops dirty pages one request at a time, and none while its daemon is paused. So a mapping [showed old bytes](bugs/many-stores-hide-another-mounts-write.md) after another mount's close.

## The rules

A mount that may have a file mapped for writing has a [mark](marks-of-unsaved-writes.md) on it. To ask that mount has it drop all its pages and commit their stores. The question waits until it answers or is dropped, and the call goes on whatever the answer.
If a kill or a deadline ends the wait first, a change fails with `EIO` while that mapper is still suspended.

1. **The first change since a commit asks each mapper that may have staged pages without the token.** It finds those once it has the token itself, and gives that up meanwhile. They are the suspended ones, and those with a mark for overwritten bytes, which a write-back now sets.
2. **A call that waits for a commit's alerts then asks every mapper.** An `fsync` did so already. An heir does not know what its predecessor has committed, so it asks once for each file that was written and is still open, even a log.

Appends do neither. They replace no bytes, and a log's writers must go on without a stalled reader.

| Option | Outcome |
| --- | --- |
| Wait for every marked file, mapped or not | Tried. It failed 10 of 157 cases about stalls and shared files, where the marks alone failed 3, and two of those published an incomplete file. |
| Only wait before the write | The trial did that. By reasoning, it misses a mapper that stalls between that write and its close. Hence the second rule. |
| Only wait for a mapper that is suspended | By reasoning, it misses one that is back, and has its pages staged with no token. Hence the write-back's mark. |
| Have the first change ask every mapper | Not for write-backs, two of which would each hold a page that the other's question must drop. [Calls do](#earlier-stores). |
| Have the steward's round wait for the mappers | Not built. It would spare a healthy mapper the question, but is a change of protocol. |

## Earlier stores

Those rules let a healthy mapper's store [land on top of a later save](bugs/earlier-store-to-a-mapping-spoils-another-mounts-later-save.md). So the first *call* since a commit asks every mapper that is at work. Where it waits decides whether two such calls deadlock.

| The caller's mount | It asks | Why |
| --- | --- | --- |
| Has not mapped the file | In its survey, with the file's turn and without the token | The survey reads the marks anyway, so a file that nobody has mapped costs no further request. |
| Has mapped it too | Before it takes any turn | Its own write-backs need the turn, and the other mount may be asking for them. |
| The same, in a truncation or a write through the kernel's pages | The same, for at most 1 s | The kernel writes nothing back meanwhile. If both mounts are in such a call, each goes on without the other's stores. |

The first build let a mapper's holes and truncations ask in the survey. They gave the token up over their own staged stores, and `contested-files-outlast-faults` lost those to a conflict on a healthy mount.

## Marking only where a mapping can store

A `sendfile` or a private mapping beside an `O_RDWR` descriptor sets the mark for nothing, and we looked for a fact that would spare it. There is none. A page that one of those has filled can be stored to, with no request, by a shared mapping in any process that has ever had the descriptor, and `mprotect` sends nothing either.
To look only at the faulting process would be a guess that loses stores when it is wrong, so nothing was built. The mark is still set only beside such a descriptor.

## What we had hoped to delete

The plan was that this wait would replace [the comparison of values](stores-in-an-outage.md#beside-another-mounts-stores), by which stores outlast another mount's commit of the rest of their page.
It does not, since that mount may have staged its page *before* the mapper stalled. It then has no reason to wait until it has committed. The mapper's dirty page is written back out of touch, over the file as it last knew it.

With the comparison switched off, `outage-refuses-stores-beside-another-mounts-stores` and `outage-stores-conflict-only-by-value` lost their stores, in one run each of just that order. So it stays.

## Cost

A change and its close wait for up to 30 s beside a stalled mapper, even one that has stored nothing: any page that is filled beside an `O_RDWR` descriptor makes a mapper. Beside a healthy one, the close takes one more exchange, and commits that mount's stores.
The first write-back after each commit takes one more transaction. We timed neither.

## What is left

A daemon that is paused for over 30 s is dropped, and its kernel would still have the pages that its sentinel could not reach. So the sentinel [kills it just before](bugs/many-stores-hide-another-mounts-write.md).
That does not help one that is running, cut off, and needs the store for its write-backs. It cannot tell that from an outage, through which its stores must last.

A write-back cannot fail in that way, since its own stores would be lost. So after an outage of over 40 s it goes on, and the stalled mapper loses its staged pages with `EIO` (`long-outage-lets-stores-overtake-a-stalled-mapper`).

A close also goes on after 30 s without an answer from a mapper that is at work.

## Tests

Those of the two bugs, and `two-mappers-take-turns-through-stalls`, which is seeded. [An attack](attacks/mappings.md) added `killed-write-overtakes-a-stalled-mapper` and `upgrade-lets-a-close-pass-a-stalled-mapper`. Cases that ended their fault only after the other mount's close had returned now end it by a timer.
