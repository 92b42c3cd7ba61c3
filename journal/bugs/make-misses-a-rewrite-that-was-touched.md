# `make` misses a rewrite that was touched (open)

**Found by** a tester of the clients and connectors.

**How it showed.** `touch` ran on a file between a rewrite's last write and its close. Another mount then built from the old bytes, and after the close `make` called that output up to date.

**Cause.** `set_attributes` passes every new modification time to `Staged::set_modified`, even `SetTime::Now`. `date_in` then takes it for a chosen time, and does not move it to the commit.

**Test.** `make-misses-a-rewrite-that-was-touched`, which is expected to fail.
