# `tarn mount` behind a firewall lapsed every mount that was writing

**Found by** a developer who was working on related bugs, and first recorded in 3ef38f7a.

**How it showed.** A machine whose firewall rejects the mounts' ports mounted the volume. It suspended all the others, and they lost the writes to their open files.

**Cause.** A starting mount took the steward's closed port for a crash, and then every other closed port for a dead mount.

**Fix.** It does so only if the steward's address is that of its own machine, as after a daemon has been restarted. Otherwise it waits for the head to stand still,
as it always has for a machine that does not answer. If the steward renews the head, the mount fails to start and says that it cannot reach the steward.

**Cost.** If every mount has crashed, a mount on another machine starts no sooner than 8 or 9 s after the last renewal, where it took 0.4 s. A later one, or one on the same machine, is as quick as before.
A mount that advertises the same host as the steward, but runs elsewhere, still takes it for dead. On the same machine, a closed port [has since ceased to be enough](../newcomers.md).

**Test.** `mount-behind-a-firewall-lapses-healthy-mounts`, and `a_newcomer_on_another_machine_replaces_a_steward_that_has_died_but_not_one_behind_a_firewall`.
The simulator's other mounts now share one host name, so that its seeds go on taking the hasty way.

**Attacked.** In the simulator, 25 machines mounted together from 0 to 12 s after a crash of every mount. All succeeded, within 8 s of the crash or 1.4 s of starting. 400 random plans
passed with every mount on a host of its own.
