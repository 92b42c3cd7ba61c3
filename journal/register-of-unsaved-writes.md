# How does a mount learn of another's unsaved or lost writes?

**From a register that the steward keeps in memory, and of which each mount has the part that it must heed.** [A key in the index](marks-of-unsaved-writes.md) has since replaced it.

## The problem

An fsync, a rename, a link or a grant of access [recalls the file's write token](no-success-on-a-loss.md#other-mounts-writes). Testers showed three kinds of writes that this misses: those of a mount that has lost its token
or is suspended, stores in a kernel's dirty pages, and writes that are lost. So a stall of 2 s let a `chmod` [expose an overwritten secret](bugs/short-stall-lets-a-chmod-expose-old-bytes.md).

## The options

| Option | Outcome |
| --- | --- |
| A mount takes its tokens again when it is back | Built, and dropped. It mended one case of five, and did nothing during the stall. |
| The steward keeps a suspended mount's leases on tokens | Not built. A lease covers a range, so every rename of a file near one that the mount had used would wait for 30 s. |
| A mark among the file's locks | Not built. It would be stored, and need no protocol. But each first `write` would be a change, which waits out an outage and can lapse its mount. |
| Register the files that are open for writing | Not built. A release arrives after its close has returned, so a stall just after a save would hold up that file's rename. |
| **Register staged writes, mappings and losses** | Chosen. |

A mount sends one notice at a file's first write, and one at its commit, and waits for neither. The steward tells the others only when no recall would do: of a mapping, a lost token, a suspension or a loss.
Its own mount's notices go to its deputy, and every mount brings what it knows to the next steward.

A call that finds a holder asks it to commit, and waits while it is suspended. If the holder lapses, its entries become losses, and the call fails. If it is known to have died they are dropped: its programs have ended, as after a crash of a machine with a disk. [Silence does not show that](bugs/vanished-machine-bars-a-harmless-chmod.md).
A loss names the versions of the file that lack the writes, so a late notice does not condemn a file that another mount has meanwhile rewritten.

## What it costs

Nothing was measured. There are two more small messages for each commit. The first fault on a writable mapping takes the file's lease, so that the news is ahead of any other mount's next look.
An fsync of a file that another mount has mapped for writing takes a round trip to that mount, whose kernel drops the file's pages. A call that would publish a stalled mount's unsaved file waits for up to 30 s, where it waited 2.5 s.

## What is left

- A write that begins when its mount is already cut off is in nobody's register (`write-behind-a-cut-is-published-empty`). To wait for the steward's answer would have writes wait out outages.
- An fsync on a mount that has itself written to the file does not wait for a suspended one (`writers-fsync-skips-a-stalled-mounts-writes`). One stalled mount would otherwise stop every writer of a shared log for 30 s.
- A rename [waits under the kernel's locks](bugs/waiting-rename-holds-up-a-mounts-other-renames.md).
- A mapping that was read-only at its faults is [not waited for](bugs/stores-after-an-mprotect-are-published-as-zeros.md). Otherwise every stalled reader would hold up a saved file, and its lapse would condemn it.
- From reading the code: the register ends with the last mount that knows of an entry. So it is lost if a writer stalls together with the steward, or while it is alone. A firewall that rejects passes for a crash. A steward of f13bc70f keeps none, and is [replaced only for a loss](bugs/last-releases-steward-lets-a-rename-publish-a-lost-file.md).

## Changed tests

| Test | Change | Why |
| --- | --- | --- |
| The simulator's judge of progress | A rename, link, change of mode or fsync may wait out a lease, and fail, if the history shows uncommitted writes of a harmed mount to its file, or to any file for a directory's rename. | It required what the bug did: that such a call goes on without those writes. |
| `commit_after_maker_has_left` | The maker's second change of mode is to 0400, and not 0640. | The scene needs some change while the writer is stalled. A grant now waits for the writer. |
