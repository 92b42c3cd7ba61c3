# LMDB's data was saved after its lock had gone, if a link hid its name

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 95cc3b6a.

**How it showed.** A process with `MDB_NOSYNC` was held up in its exit, between closing the lock file and closing the data. Another mount opened the database,
and lacked its keys. It took a symbolic link at `lock.mdb` or at `data.mdb`.

**Cause.** The unlock commits the data first, but found it only by its name, beside the lock file's.

**Fix.** If the names lead to no open file, the unlock commits every file on this mount that is open for reading and writing without `O_TRUNC`, has unsaved writes, and starts as LMDB's data does.

**Cost.** Such an unlock reads the start of those files, and may commit other databases sooner than they needed.

**Test.** `lmdb-data-outlasts-its-lock`.

**Attacked.** It held with `MDB_WRITEMAP`. But an ordinary close [published half of an unrelated copy](lmdb-close-publishes-half-a-copy.md), which is fixed.
