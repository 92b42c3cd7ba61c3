"""An LMDB database is refused to a second mount for as long as the first uses it, and no longer. A process on that mount is let in, even
if the last one leaves just as it arrives. One on another mount is then still refused, since it would trust what was left in the lock file.
A file that only has the name of a lock file keeps ordinary locks.
"""
import fcntl
import os
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <string.h>
/* Puts one key without syncing, prints how many there are, and exits at the end of its input without closing anything. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_stat stat; MDB_val key = {strlen(argv[2]), argv[2]};
    if (mdb_env_create(&env) || mdb_env_open(env, argv[1], MDB_NOSUBDIR | MDB_NOSYNC, 0644)) return puts("refused"), 0;
    if (mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_put(txn, dbi, &key, &key, 0) || mdb_txn_commit(txn)) return 1;
    mdb_env_stat(env, &stat), printf("%zu\n", stat.ms_entries), fflush(stdout), getchar();
}"""


def may_share(path):
    """The second half of an open whose exclusive lock was refused."""
    with open(path, "r+b") as file:
        try:
            return fcntl.lockf(file, fcntl.LOCK_SH, 1) is None
        except OSError:
            return False


def run(rig):
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b")

    def use(mount, key):
        user = subprocess.Popen([program, mount / "db", key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        return user, user.stdout.readline().strip()

    users = [use(a, "first"), use(b, "intruder"), use(a, "second")]
    for user, _ in users:
        user.communicate()
    answers = [answer for _, answer in users]
    rig.expect(answers == ["1", "refused", "2"], f"processes on mounts a, b and a got {answers}")
    rig.expect(may_share(a / "db-lock"), "a latecomer on the same mount is refused")
    rig.expect(not may_share(b / "db-lock"), "a latecomer on another mount is let in")
    user, answer = use(b, "third")
    user.communicate()
    rig.expect(answer == "3", f"once the first mount had finished, the second got {answer}")
    rig.expect(not may_share(a / "db-lock"), "a latecomer on the earlier mount is let in")

    (a / "other-lock").write_bytes(os.urandom(100))
    with open(a / "other-lock", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_SH, 1)
        rig.expect(may_share(b / "other-lock"), "another program's shared lock is refused")
