# `tarn gc` behind a firewall lapsed every mount that was writing

**Found by** the first hunt, at ae38934.

**How it showed.** The command ran on a machine whose firewall rejects the mounts' ports. Both healthy mounts lost the writes to their open files.

**Cause.** The command joins as one more mount, and a starting mount takes a closed port for a crash. It deposed the steward, and gave up every mount
that refused it, since those were in the way of its collection.

**Fix.** That haste is for programs that wait for their files. A command (`gc`, `quota`) replaces a steward only once the head has stood for longer than an idle
steward lets it. It also watches the head for a read lease itself, since the head's age may be that of an outage which has just ended.
If the steward renews, the command fails, as it does when the packets are dropped.

`tarn mount` [has since followed](mount-behind-a-firewall-lapses-healthy-mounts.md).

**Cost.** After a crash of every mount, these commands start 1.6 to 8 s later.

**Test.** `gc-behind-a-firewall-lapses-healthy-mounts`, and `a_command_lets_the_steward_renew_a_head_that_an_outage_has_made_old`.

**Attacked.** With `gc` and `quota` after a crash, three at once, beside a paused steward, and on slow stores. At 1.5 s a request `gc` [never started](command-never-starts-on-a-slow-store.md), since mended.
