# A mount with a new address lapsed a healthy mount

**Found by** a tester of the core. It is in f13bc70f too.

**How it showed.** A machine got a new IP address, and its mount worked on. When the steward stalled for 5 s, that mount took over, and the others could not join it and lapsed. A steward whose own address changed did the same to its only other mount.

**Cause.** A mount found its address once, as it started, and its heirs inherited that.

**Fix.** While the machine no longer has that address, the mount gives the one from which it reaches the same network (`system/src/advertisement.rs`). Each swap of the head, join and summons carries the present one, and a steward records what a join says.
An address from `--advertise` or `--listen` never changes.

**What was weighed.** Keeping such a mount from taking over. It may be the only one left, or be the steward already.

**Cost.** One `bind` of a UDP socket for each of those. A steward of f13bc70f keeps a member's first address, and so cannot summon it.

**Tests.** `mount-with-a-new-address-lapses-a-healthy-mount` and `steward-with-a-new-address-lapses-a-healthy-mount`.
