# What may a new mount conclude, and what must it put right?

## A closed port

**The problem.** Two mounts on one machine advertised ports that refused connections. The second took the first for dead, replaced it and exited 0, and the first one's editor hung and then failed for good.
`tarn gc` and an unmount likewise gave up a mount that a firewall had rejected for ten seconds.

| Option | Why not |
| --- | --- |
| Always wait for the head to stand | A daemon that is restarted would mount in 8 s, and not 0.4. |
| Trust a refusal only if the newcomer's own address works | It misses the case in which only the steward's address is wrong. |
| A lock file for each mount | It needs a shared, writable directory, and crashes leave the files behind. |
| Record each mount's boot and network namespace in the head | It is exact, but makes every mounted volume a new format. |

**The choice.** Each mount holds an abstract socket that is named after its volume and its address. No firewall filters that, and it ends with the process. A mount has died if its port is closed, it advertised this
host, and that name is free (`system/src/presence.rs`). Only then is a steward replaced at once, or a mount given up for `tarn gc` or an unmount. Two mounts on a machine can no longer advertise one address either.

**The cost.** After a crash on another machine, `tarn gc` leaves the orphans for a run that comes 30 s later.

## No seat

**The problem.** A newcomer that has joined expects the head to be renewed briskly, and takes over if it stands for 1.1 s. With no seat to give, an idle steward had nothing to record. Twelve surplus mounts
caused 14 changes of steward, and mounts were refused only after 26 to 57 s.

**The choice.** The steward renews briskly while anybody waits for a seat. If every listed mount is at work, it refuses at once. The same twelve now fail in 0.13 s, and the steward stays.

## Sessions that are brief, and end in a crash

**The problem.** A volume of 10 MB grew to 234 MB in 105 such sessions. No steward lived for the 20 s before its first compaction, and the last session's mounts, which might still have had any orphan open, were always listed.

**The choice** (`steward/chores/neglect.rs`). A new steward works out how many times over a compaction is due.

- At twice, it starts at once, and gives up the mounts that are known to be dead.
- At three times, if the volume has crashed before and no mount has survived, writes wait for the compaction, for 20 s at most. Nothing else makes a session last long enough. One crash after a large removal does not cause this.
- Garbage that it inherits is deleted when the old read leases end, which is also when writes begin. It used to wait 2 s more, and so could outlive every session. If it includes packs, writes [wait for it](changed-tests.md#when-a-crashed-sessions-volume-was-measured-later).

**A wrong guess.** We first gave up only mounts that had certainly died, and the load grew as before: each of its sessions is on another address, and comes within 30 s of the last. Writes could wait out the dead mounts' leases, but
that is over 20 s of a call's 40. Orphans that are older than every listed mount could be reclaimed, but the index does not say how old one is. So in this one case, and when no seat is left, a closed port does count, if the
mount also let a newcomer replace its steward. To be harmed, a living mount must be rejected by a firewall and fail to take over for 8 s, on a volume that is full or has just crashed.

With that, the same load rose to 40 MB in 27 sessions, and fell to 16 MB. Each dead mount still leaves one empty seal.

## What is left

A mount that advertises the steward's host from another machine or network namespace finds the name free, and takes that steward for dead. That needs the last option in the table.
Machines that vanish without closing their ports are still waited out, so if no session or pause lasts for 30 s, such a volume grows until its seats run out.
