# When may a mount rejoin by itself?

**Only if it has lost no change that had returned, and no lost lock is still held.** Otherwise it waits for `tarn rejoin`.

## The problem

`--rejoin` [ended every lapse](rejoining.md), and refused only old descriptors and the holders of lost locks. But a script remembers more than its descriptors do.
Four reproducers each lost saved data with no call failing: a lost rename was followed by `rm -r`, a lost `mkdir` by work under that lock, a lost deferred close by its stamp, and a lost `flock` by a server's write.
No crash leaves such a state, since a crash also ends the programs.

## The options

| Option | Outcome |
| --- | --- |
| Fail the next change of each inode that lost one | Not built. The file that a lock directory guards has lost nothing. |
| Refuse all processes of a lock holder's user | Not built. A server may run as anybody. |
| Stay lapsed if the outbox has any change that had returned | Built first. Two tests of `--rejoin` then failed, since a create just before the pause was still in the outbox, although the steward had stored its second copy. |
| The same, unless a steward knows that those changes are durable | Chosen. It needs no guess about programs. |

## The rule in detail

- A lapse notes the names and inodes in its outbox whose calls had returned (`Outbox::returned_changes`). Its next join names the last such batch, and the steward says if that is durable.
  A steward knows that only of writers that it has listed itself. Otherwise the changes *may* be lost.
- Carried changes count if the steward has changed, since programs here have seen them. A change whose call was still waiting does not, since that call fails.
- The mount rejoins as soon as the last lost lock is given up. A `close` ends a `flock` only after it has returned, so the next change first waits for the releases under way.
- An heir learns of its programs' locks only as it takes them over, so it does not rejoin before that.
- `tarn rejoin` overrides both conditions. The look at callers in `fuse/src/dispatch/lost_locks.rs` therefore stays.

## Changed tests

Each injects the same fault as before.

| Test | Change |
| --- | --- |
| `rejoined-program-writes-under-a-lost-lock`, `rejoin-after-a-long-stall-writes-under-a-lost-lock`, and the simulator's `a_barrier_outlasts_an_outage_but_a_lapse_fails_the_run_even_after_a_rejoin` | They demand that a bystander is refused, then run `tarn rejoin`, and demand all that they did. |
| `rejoin-kills-a-logging-server` | The same. The server whose line the pause held up is on a second paused mount, which has no lost lock. |
| `rejoined-program-reads-under-a-lost-lock`, `lmdb-holder-stalls`, `slow-inspections-stop-other-users`, `untraced-callers-wait-for-a-lost-lock`, `untraced-child-writes-under-a-lost-lock`, and the two tests of a rejoin in `deferred_closes` | They run `tarn rejoin`, to reach the state that they test. No assertion changed. |
| `an_fsync_does_not_vouch_for_a_lost_rename`, now `a_lost_rename_needs_the_command_and_no_fsync_vouches_for_it` | It also demands that the mount stays lapsed, says why, and lists both names. |
| The checker and the promise check | They run `tarn rejoin` when a mount's log asks for it. Their judges excuse a lost change only across that command, and no longer across any rejoin. |
