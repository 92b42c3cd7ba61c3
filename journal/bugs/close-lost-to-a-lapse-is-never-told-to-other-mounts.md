# Close lost to a lapse is never told to other mounts

**Found by** a tester of the core.

**How it showed.** A lone mount lapses with a commit unstored. It rejoins and knows of the loss, yet another mount's rename replaces a saved file with the empty one.

**Cause.** `Context::update_losses` enters the commits that a lapse has taken only in the mount's own record. They have left the register with their commit, and nothing calls `Registration::note_loss`. Unlike the known gap during a lone writer's stall, this one lasts after the mount is back.

**Still open.** No fix was built.

**Test.** `close-lost-to-a-lapse-is-never-told-to-other-mounts`, which is expected to fail.
