# `make` misses a rewrite that was touched

**Found by** a tester of the clients and connectors.

**How it showed.** `touch` ran on a file between a rewrite's last write and its close. Another mount then built from the old bytes, and after the close `make` called that output up to date.

**Cause.** `set_attributes` passes every new modification time to `Staged::set_modified`, even `SetTime::Now`. `date_in` then takes it for a chosen time, and does not move it to the commit.

**Fix.** A time that only means the present counts as that of a write (`Staged::touch`), and moves to the commit by the same rule.

**Cost.** None.

**Test.** `make-misses-a-rewrite-that-was-touched`.

**Attacked.** `make` also built again if the writer itself touched the file, whether that was new or old.
