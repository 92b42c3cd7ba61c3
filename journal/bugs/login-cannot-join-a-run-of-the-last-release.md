# A login could not join a run of the last release

**Found by** an independent tester of the changes to runs.

**How it showed.** It warned, and had a run of its own.

**Cause.** A guest in another cgroup sent a descriptor with its first message, and the old keeper hung up.

**Fix.** The guest only offers to make its sockets, in a way that an old keeper passes over, and a new one sends the link.

**Test.** `tests/reproducers/last_release_guest.py`.
