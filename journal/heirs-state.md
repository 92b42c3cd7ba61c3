# What becomes of state that only a daemon's memory has?

Testers found 21 ways in which a mount differed after an upgrade, a kill or a sleep. Most came from a field that nobody had thought about when it was added. None of the options below was timed.

## A quota's counts

They were only ever adjusted, by whichever call changed them. So a missed event lasted until the mount ended, and four kinds were missed.

- *A repair for each event* was what we had. An heir and a gap in the feed each had a loop over the open files, and the two differed.
- *Recording every charge in the estate* would have mended only replacements, and cost each write an entry.
- **One task counts afresh**, from the open files, the kernel's nodes and the stored reservation (`fs/src/quota/recount.rs`). Any doubt calls for it, and it repeats until it succeeds.

The room that a rewrite keeps on a full volume cannot be worked out, since the file's old size is gone. That alone is recorded.

## A synchronous `write` that is saved at its first piece

- *Failing its descriptor for good* would stop the program from writing the rest again. But the call would still return 7 MiB with 64 in the file, and a program that opened the file again would repeat them.
- **The heir confirms the remaining pieces.** The record cannot go with the last piece, whose reply may be lost with the daemon. It can safely stay, since the thread's count of finished writes tells that call from every later one.

## Reads and lookups

"Most requests can simply be carried out again" was wrong for three kinds. A read into a mapping stages bytes, a long read has a layout, and a lookup raises a count.

- *Recording a layout* would mean recording its staged bytes too.
- **A drain counts these as changes.** Other reads still go on, so a slow store does not keep small reads from leaving a pause.

A kill has no drain. There, a long read fails its next piece if the file's version has changed.

## Guards

The daemon holds the `flock` of a moved directory's second node. A bequest has room for 32 descriptors, and there can be over a thousand guards. So an upgrade waits until there are none, or is refused.
A kill still frees them, and a waiter then gets a lock that is held.

## Snapshots

A name can be deleted or taken again, and a point is shown with its volume's present secret. So an exact URL would not have been enough, and an heir gets the head itself. It also gets the pin, since a deleted snapshot accepts no new one.

## New fields

The code that makes the records of nodes, handles, open files, quotas, the adapter and the dispatcher takes those structures apart with no `..`. So a new field does not compile until it is recorded, or put under a reason why it need not be.
