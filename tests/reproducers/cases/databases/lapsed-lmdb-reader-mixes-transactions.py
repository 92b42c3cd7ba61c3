"""A daemon is stopped for 33 s in one of LMDB's read transactions, and another mount reuses its pages. The reader is not shown those later commits.

With CONTROL=1 the daemon is stopped for 5 s, and the other mount is refused.
"""
import os
import subprocess
import time

PROGRAM = r"""
#include <lmdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#define TRY(call) if (call) return 1
int main(int count, char **words) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_val key = {1, "k"}, value;
    TRY(mdb_env_create(&env) || mdb_env_open(env, words[1], count > 2 ? 0 : MDB_RDONLY, 0666));
    for (int i = 2; i < count; i++) {
        value = (MDB_val){strlen(words[i]) + 1, words[i]};
        TRY(mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_put(txn, dbi, &key, &value, 0) || mdb_txn_commit(txn));
    }
    if (count > 2) return 0;
    TRY(mdb_txn_begin(env, 0, MDB_RDONLY, &txn) || mdb_dbi_open(txn, 0, 0, &dbi));
    do puts(mdb_get(txn, dbi, &key, &value) ? "absent" : value.mv_data), fflush(stdout); while (getchar() != EOF);
}
"""


def run(rig):
    program = rig.compile(PROGRAM, "-llmdb")
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "db").mkdir()
    subprocess.run([program, a / "db", "old"], check=True)
    reader = subprocess.Popen([program, b / "db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert reader.stdout.readline() == b"old\n"
    time.sleep(2)
    rig.pause("b")
    if os.environ.get("CONTROL"):
        time.sleep(5)
        rig.resume("b")
    else:
        time.sleep(33)
    writer = subprocess.run([program, a / "db", *(f"new {number}" for number in range(10))], check=False)
    rig.resume("b")
    time.sleep(2)
    reader.stdin.write(b"\n")
    found = reader.stdout.readline().decode(errors="replace").strip()
    rig.expect(found in ("", "old"), f"one transaction read 'old' and then {found!r}, beside a writer that exited with {writer.returncode}")
