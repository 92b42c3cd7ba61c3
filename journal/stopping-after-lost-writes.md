# What does a mount do once it has outlived lost writes?

**It stops, as after a lapse that has lost a change.** It refuses every change, lock and sync, and every read of those files, until its runs have ended or `tarn rejoin` is run.

## The problem

On a disk, whatever loses unsynced writes also ends the programs. With `--restart` or `--rejoin` they live on, and the close at a program's exit tells nobody.
We refused [two calls for each such file](marks-of-unsaved-writes.md), and [its reads to older programs](programs-that-outlive-their-writes.md). Every exemption was a hole.
An independent hunt showed four scripts that exit with 0 after one kill and destroy a saved file, and two servers that are shown the file without their writes.

## The options

| Option | Of those six cases, hold | Outcome |
| --- | --- | --- |
| Refuse more calls on the file and its directories | Not built again | 8ceece68 did much of that. It barred a vanished worker's directories on every mount, and missed `cp`. |
| Let no program that is older than the heir change anything | 2, in a reviewer's trial | `mv` and `cp` are new programs, and every program has an older ancestor. |
| Keep staged bytes in the estate | Not built | It would make stops rarer, and delete nothing, since a lapse loses them too. |
| Have the heir truly lapse | Not built | A lapse abandons the outbox and every lock. The heir would first have to store its changes, through any outage, in a state just like the stop. |
| **A flag beside the lapse, which ends by the lapse's rule** | 6 | Chosen. The state is local, and ends with its mount, so a vanished worker needs no operator. |

## Decisions within it

- **The flag is in the record of the mount's standing**, and is put there before the entries of the unsaved writes are removed. So a second kill keeps it. An heir of 0.2.0 ignores it.
- **A lapse asks what is staged, under the lock that transactions hold.** A write that is staged just after that fails. A lost commit counts as its writes do, whoever has called for it. The first build went by the caller, and [missed a run's commit of an outsider's writes](bugs/lapse-takes-a-runs-commit-of-outsiders-writes-with-no-stop.md).
- **Only runs have seen a write** if a member made it, and no other program had the file open or looked at it before its commit. A `stat` counts, since a script can wait for a size. The estate has an entry for such files alone, so any doubt needs the operator.
- **A release that fails for good stops the mount too**, unless its program has heard, or a conflict has done it. Otherwise deleting the dating would have left those writes with no guard.
- **A conflict, or a page that a quota refuses, stops nothing.** Any user could cause those, and after a conflict the file has another mount's newer bytes. So older programs are no longer refused after them, which the changelog withdraws.
- **Write-backs pass.** They name no caller, and to refuse them would lose stores from before the kill. So [a new mapping gets no pages](bugs/stopped-mount-saves-stores-to-a-new-mapping.md), and an old one's stores [are refused once a close has hidden the loss](bugs/stopped-mount-saves-stores-to-an-old-mapping.md).
- **A database's shared memory stops nothing.** At first it did, and [an idle connection made every lapse need an operator](bugs/idle-wal-connection-makes-a-lapse-need-an-operator.md).
- **Outsiders are refused while failed runs are being killed**, though they have seen nothing. Membership is the one thing that tells them apart, and the stop should not rest on it twice.
- **A failed run's locks are given up for the mount.** Runs used to fail only with a lapse, which ends all locks. In the first build a killed member's unlock was refused like its other changes, and the mount lapsed over it. The checker's `replaced-runs` found that.
- **A refused `write` counts as failed.** After a kill or a lapse nothing else is staged. But after a failed release, another program's close can still commit the half of a rewrite that it had staged. No test has provoked that kind of stop.

## What was deleted, and what was not

The dating of programs has gone, with its reading of `/proc`, the wait for the next clock tick in a failed close, and the guess at which handles share pages.

A review would also have deleted two more parts. The bar on a copy after a refused rename stays, since it works on other mounts, which do not stop: `refused-mv-is-followed-by-cp` needs it there.
The look at the holders of lost locks stays too. It could go only if `tarn rejoin` refused while such a lock is held, and a mount with one stuck holder could then never write again.

## What it costs

A change reads one flag, and a write takes one more lock of its file's. The first write of a run's member after each commit adds an entry to the estate.

The price is availability. One kill under `--restart`, with any byte staged outside a run, now needs a supervisor that ends the programs and runs `tarn rejoin`. A log counts, for up to a second after each line.
Before, only that descriptor failed. The same goes for a lapse under `--rejoin`. A kill or a lapse with nothing staged, and an upgrade, cost what they did.
A run used to outlive a kill whose loss it had heard of and mended. It now ends with 125, and so do all the others on its mount.

## Changed tests

| Tests | Change |
| --- | --- |
| About thirty cases that go on to use the mount after a loss | They run `tarn rejoin` first. No assertion changed. |
| Those of `lost_extensions.check`, `programs-see-what-their-age-allows-after-losses`, `restart-shows-a-mapping-*`, `restart-shows-a-sharer-*`, `other-mounts-append-shows-*`, `other-mounts-repair-*`, and four tests in `rejoin.rs` and one in `kills.rs` | They demanded that a later program, or any after a `sync FILE`, reads the saved bytes. They now demand a refusal until the rejoin, and those bytes after it. What they demanded for older programs after a rejoin is withdrawn. |
| `child-ends-a-run-before-its-writer-can-hear`, `upgrade-ends-a-run-that-has-heard-of-its-loss`, `old-loss-has-a-runs-exit-empty-a-file`, `guest-empties-a-file-after-its-run-has-ended` | A kill now ends their run. They lose stores to a full quota instead, which stops nothing. The last two still fail without their own fixes. |
| The checker | Its operator runs `tarn rejoin` half a second after an heir has asked for it. Its judge excuses that mount's errors until then and no loss, and demands that no change or sync succeeds, other than a directory's move within a nest, which may move nothing, and that every run ends with 125. It also [allows each old descriptor its one error](bugs/each-old-descriptor-hears-of-a-loss-once.md). It cannot tell whether a stop had a cause, which only the cases demand. |
