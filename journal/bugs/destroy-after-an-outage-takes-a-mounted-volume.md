# `tarn destroy` deleted a mounted volume as an outage ended

**Found by** a tester of the operator's tools.

**How it showed.** The store was down for 62 s. A `tarn destroy` that ran as it came back deleted a volume whose mount was healthy, and would have carried on.

**Cause.** `is_abandoned` takes a head that is a minute old for proof that its members are dead. The head also stands while the store is down, as the election knows (`Succession::Abandonment`).
`move_log` uses the same test.

**Fix.** An age of a minute now only raises the suspicion (`volume/src/abandonment.rs`). The command checks that the store answers writes, and then reads the head 32 times, a second apart. Any change means that the volume is mounted.
That is a whole lease by the command's own clock.
At first 8 reads did if every member's address refused connections, but a firewall does that for a living mount too. `tarn move-log` does the same, and so does whoever removes the pin of a snapshot's mount, or an unfinished fork.

**Cost.** `tarn destroy` and `tarn move-log` take 32 s longer if the volume's mounts have died, so `destroy-interrupted-at-every-step` runs its rounds side by side. `tarn gc` and `tarn snapshot --delete` take 32 s for every 16 pins of dead mounts or unfinished forks.

**Test.** `destroy-after-an-outage-takes-a-mounted-volume`, `destroy-misses-a-stalled-mount-behind-a-firewall`, and `a_head_that_looks_old_is_watched_for_a_whole_lease`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c, and the Rust test fails if an age is believed at once. The shorter watch did not check that the store takes writes, so [one outage was enough](destroy-during-an-outage-of-writes-takes-a-mounted-volume.md). That was no regression. Mounts of ae38934 and 71999aae are refused while they live, and not once they are long dead.
