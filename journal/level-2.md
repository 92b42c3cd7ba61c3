# Sharing no volume with an older release

**The problem.** Each fix that needed a new message had to work beside a daemon that passed over it. That took a takeover of the steward's office, a second way to ask for a checkpoint,
and two forms of an heir's records. Six cases were about those means alone. Three of them were still open, and two had been caused by that takeover. The next fixes need a new key and new fields of the head, which an older steward would drop.

**What we built.** This build speaks level 2 alone, and reads the heads of levels 0 and 1. A steward's first swap raises the level, so the one rule that every release has, to refuse a head that it does not know, shuts the older ones out.

| Option | Why not |
| --- | --- |
| Speak levels 1 and 2, and raise on command | Every volume that nobody raises keeps the bugs, and the code for both stays. |
| Have every command raise the level | A fork or a rekey would then end an older daemon's service without waiting for it. They leave a head of level 1 at that level. |
| Seal the older writers at once, and wait afterwards | They cannot read the new head, so one that had only stalled would lose what it had not stored. If we wait first, it renews the head, and we are refused. |
| Wait only 10 s if every port is closed, as the conversion from level 0 did | A firewall closes ports too. A crashed volume now waits 32 s, once. |
| Let `--read-only` raise the level, or mount with no locks | The first cannot be undone, and the second made SQLite say that its database was locked. It is refused, and names the command. Keys that may only read never had locks, and still mount. |

**A race that the conversion had.** It checked the head only as the mount began. If an older daemon won the first swap and then stalled, the newcomer took over after a few seconds, like any other.
Every later head of an outdated level that lists a mount is now refused (`mount/raising.rs`, and the last scene of `last_release.py`).

**Heirs.** The particulars that a daemon leaves carry the format of its estate. An older daemon's have none, so the trial fails with the reason, and that daemon goes on.

**Namesakes.** A missing abstract socket showed a death only if the dead mount had run in this network namespace of this boot, and the head had no room to say so. It now has a digest of both for each member.
The same goes for a steward whose address is the newcomer's own. So after a reboot, or in a new pod, the first mount waits for the head to stand, as on any other machine. Clones of one running machine still share a digest.

**Tests with no second build.** `tests/reproducers/volumes/` has an archive of the store for each earlier release, of 15 to 29 KB. The one point that a test can rely on is the undo of a rollback, since every other is thinned out as the archive ages.

**What is left.** A cleanup of a8b8603e knows no fence. One that has stalled can still delete what a later rollback has brought back, once the target's snapshot has been deleted. We thought that an undecodable pin would stop it for good,
but it may have listed the pins before that was written. So that release's processes must be ended before the upgrade.
