# Another mount's rename published an empty file

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** One mount had written a new file and still had it open. Another renamed it over the old copy, and the name showed an empty file.

**Cause.** A rename or a link committed only what its own mount had staged.

**Fix.** Each [recalls the file's write token](../no-success-on-a-loss.md#other-mounts-writes) first.

**Cost.** It may ask the steward once more, and waits for the writer's commit.

**Tests.** `other-mounts-rename-publishes-an-empty-file`.
