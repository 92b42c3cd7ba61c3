"""Processes on two mounts keep opening one LMDB database, putting a key and exiting, and try again whenever they are refused. Every key whose
transaction succeeded is there afterwards.
"""
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <string.h>
/* DIRECTORY KEY puts that key without syncing, and exits without closing. DIRECTORY alone prints all keys. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_cursor *cursor; MDB_val key, value;
    if (mdb_env_create(&env) || mdb_env_open(env, argv[1], MDB_NOSYNC, 0644)) return 1;
    if (mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_cursor_open(txn, dbi, &cursor)) return 1;
    while (argc == 2 && !mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) printf("%.*s\n", (int)key.mv_size, (char *)key.mv_data);
    if (argc == 2) return 0;
    key = (MDB_val){strlen(argv[2]), argv[2]};
    return mdb_put(txn, dbi, &key, &key, 0) || mdb_txn_commit(txn);
}"""


def run(rig):
    rig.start(latency="2")
    program, mounts = rig.compile(SOURCE, "-llmdb"), [rig.mount("a"), rig.mount("b")]
    (mounts[0] / "db").mkdir()

    def put_keys(number):
        committed = set()
        while len(committed) < 25:
            key = f"{number}-{len(committed)}"
            status = subprocess.run([program, mounts[number % 2] / "db", key], timeout=60).returncode
            rig.expect(status >= 0, f"a process died of signal {-status}")
            committed |= {key} if status == 0 else set()
            time.sleep(random.random() / 20)
        return committed

    with ThreadPoolExecutor(4) as pool:
        committed = set().union(*pool.map(put_keys, range(4)))
    found = set(subprocess.run([program, mounts[0] / "db"], stdout=subprocess.PIPE, text=True, timeout=60).stdout.split())
    rig.expect(committed <= found, f"{len(committed - found)} of {len(committed)} committed keys are gone")
