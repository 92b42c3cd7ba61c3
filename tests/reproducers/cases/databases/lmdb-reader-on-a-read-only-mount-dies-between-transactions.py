"""An LMDB reader on a mount with `--read-only` outlives another mount's attempt to commit between its transactions. That writer is refused, or its commit is seen."""
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
int main(int count, char **words) {
    MDB_env *env;
    MDB_txn *txn;
    MDB_dbi table;
    int flags = count > 2 ? 0 : MDB_RDONLY;
    if (mdb_env_create(&env) || mdb_env_open(env, words[1], flags, 0644)) return 1;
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


def run(rig, env=None):
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b", "--read-only", env=env)
    subprocess.run([program, a, "old"], check=True)
    reader = subprocess.Popen([program, b], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert reader.stdout.readline() == "old\n"
    is_refused = subprocess.run([program, a, "new"], check=False).returncode
    found = reader.communicate("\n", timeout=45)[0]
    rig.expect(found == ("old\n" if is_refused else "new\n"), f"the reader gave {found!r}, with status {reader.returncode}")
