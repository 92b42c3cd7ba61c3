"""On a full volume, an LMDB database that nobody has open can be read on any mount. Its lock file has a hole, and only a write into that is refused."""
import contextlib
import errno
import os
import subprocess

PROGRAM = r"""
#include <lmdb.h>
#include <stdio.h>
int main(int count, char **arguments) {
    MDB_env *environment;
    MDB_txn *transaction;
    mdb_env_create(&environment);
    int error = mdb_env_open(environment, arguments[1], 0, 0644);
    if (!error) error = mdb_txn_begin(environment, 0, MDB_RDONLY, &transaction);
    if (!error) mdb_txn_abort(transaction);
    puts(error ? mdb_strerror(error) : "read");
    mdb_env_close(environment);
}
"""


def run(rig):
    rig.start(latency="5")
    rig.tarn("quota", rig.url, "2MiB", check=True)
    program, a, b = rig.compile(PROGRAM, "-llmdb"), rig.mount("a"), rig.mount("b")
    assert subprocess.check_output([program, a], text=True) == "read\n"
    with open(a / "filler", "ab", buffering=0) as filler:
        for length in 1 << 16, 1 << 8, 1:
            with contextlib.suppress(OSError):
                for _ in range(1000):
                    filler.write(b"x" * length)
    for mount in b, a, b:
        outcome = subprocess.check_output([program, mount], text=True).strip()
        rig.expect(outcome == "read", f"on {mount.name}: {outcome}")
    lock = os.open(b / "lock.mdb", os.O_RDWR)
    hole = os.lseek(lock, 0, os.SEEK_HOLE)
    assert hole < os.fstat(lock).st_size
    os.pwrite(lock, os.pread(lock, hole, 0), 0)
    try:
        os.pwrite(lock, b"xx", hole - 1)
        rig.expect(False, "a write into the hole was accepted")
    except OSError as error:
        assert error.errno == errno.EDQUOT
