"""An LMDB reader on a mount with `--read-only` takes no lock, so its `mdb_env_open` gives EBUSY even while the database is idle. It can read a snapshot."""
import errno
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
    MDB_env *env;
    MDB_txn *txn;
    MDB_dbi table;
    int flags = count > 2 ? 0 : MDB_RDONLY;
    int error = mdb_env_create(&env) ?: mdb_env_open(env, words[1], flags | (getenv("NOLOCK") ? MDB_NOLOCK : 0), 0644);
    if (error) return error;
    do {
        MDB_val key = {1, "k"}, value = {3, words[2]};
        if (mdb_txn_begin(env, 0, flags, &txn) || mdb_dbi_open(txn, 0, 0, &table)) return 2;
        if (!flags) return mdb_put(txn, table, &key, &value, 0) || mdb_txn_commit(txn);
        if (mdb_get(txn, table, &key, &value)) return 3;
        printf("%.3s\n", (char *)value.mv_data);
        mdb_txn_abort(txn), fflush(stdout);
    } while (getchar() > 0);
}
"""


def read(program, path, env=None):
    done = subprocess.run([program, path], input="", capture_output=True, text=True, env=env, check=False)
    return done.returncode or done.stdout


def run(rig, env=None):
    rig.start("--read-only-keys", latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b", "--read-only", env=env)
    subprocess.run([program, a, "old"], check=True)
    rig.expect((found := read(program, b)) == errno.EBUSY, f"the reader gave {found!r}")
    rig.expect("mount a snapshot" in rig.log("b"), "the log does not say what to do")
    rig.expect((b / "data.mdb").read_bytes() == (a / "data.mdb").read_bytes(), "the file cannot be copied")
    rig.tarn("snapshot", rig.url, "then", check=True)
    subprocess.run([program, a, "new"], check=True)
    (a / "lock.mdb").unlink()
    rig.expect((found := read(program, b)) == errno.EBUSY, f"with no lock file, the reader gave {found!r}")
    rig.expect((found := read(program, rig.mount("c", url=f"{rig.url}@then", env=env))) == "old\n", f"in a snapshot, it gave {found!r}")
