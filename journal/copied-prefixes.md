# How is a copied or restored prefix made safe?

## A copy at a store that ignores conditions

**The problem.** Only the commands that make a volume probed the store. A prefix that was copied to Garage mounted without a word, and one stall then lost two of seven fsynced files.

| Option | Outcome |
| --- | --- |
| Probe at every mount | Three more round trips, where a resume takes about three in all. |
| Record one endpoint and bucket | Machines that reach a store by two names would probe at every turn. |
| Record the last 16 | Chosen. A mount that is never the steward sends its own when it joins. |

The check is in `Store`'s writes, so no command can forget it. Pins are exempt, since a reader's keys may be good for nothing else. A snapshot's head never changes, so each fork of one through an endpoint that it does not list pays for a probe.

We had not expected that every proxy of the reproducers is a new endpoint. A case that counts writes then counted the probe's, and ran out of time. The rig now passes probes by its hooks.

## An earlier copy that is put back

**The problem.** It has the same secret, and gives the same inode numbers out again. [The first fix](bugs/dormant-mount-wakes-into-a-restored-prefix.md) compared revisions, which catch up.
A sleeper must ask whether the present head descends from the one that it knew, after any number of others.

| Option | Outcome |
| --- | --- |
| Notice the restore by the head's `Last-Modified` | A versioned bucket and a restored disk keep that. |
| A sleeper leaves an object, or an entry in the head | A restore may leave the object, read-only keys can write neither, and those of dead sleepers pile up. |
| Thin a list of terms, or date them | The one entry that shows the fork can be thinned away. |
| Keep the last terms, and refuse beyond | An editor's mount would be lost to a few dozen builds. |
| Keep every term, the older ones in objects of 32 | Chosen. |

**It costs** up to 32 entries of some 15 bytes in the head, one PUT in the background for each 32 stewards, and one GET for a sleeper whose term has left the head. Those are counts, and no time was measured.
A block is stored only from a head that has been committed, since a claim may lose, and the term before it then goes on.
The check is in `Store`, beside that for rollbacks, so it covers stalled mounts and commands too.

**Tests.** `copied-volume-mounts-on-a-store-that-ignores-conditions`, `commands-write-to-a-store-that-was-never-probed`, the three `*-restored-prefix*` cases, and the simulator's `restores.rs`.
