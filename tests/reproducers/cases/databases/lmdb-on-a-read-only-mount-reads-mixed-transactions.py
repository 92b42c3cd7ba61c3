"""A mount with `--read-only` refuses an LMDB database that another mount is using, though LMDB takes no lock there. It needs liblmdb-dev."""
import os
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <stdlib.h>
#define TRY(call) do { int error = call; if (error) { printf("refused: %s\n", mdb_strerror(error)); exit(0); } } while (0)
enum { KEYS = 500 };
/* DIRECTORY write: each transaction gives every key its own number. DIRECTORY alone: reads all keys in one transaction. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_val value; int first = 0, others = 0;
    setlinebuf(stdout);
    TRY(mdb_env_create(&env));
    TRY(mdb_env_set_mapsize(env, 1 << 26));
    TRY(mdb_env_open(env, argv[1], argc > 2 ? 0 : MDB_RDONLY, 0644));
    for (int round = 1; argc > 2; round++) {
        int record[25] = {round};
        TRY(mdb_txn_begin(env, 0, 0, &txn));
        TRY(mdb_dbi_open(txn, 0, 0, &dbi));
        for (int key = 0; key < KEYS; key++) TRY(mdb_put(txn, dbi, &(MDB_val){sizeof key, &key}, &(MDB_val){sizeof record, record}, 0));
        TRY(mdb_txn_commit(txn));
        puts("committed");
        if (getchar() < 0) return 0;
    }
    TRY(mdb_txn_begin(env, 0, MDB_RDONLY, &txn));
    TRY(mdb_dbi_open(txn, 0, 0, &dbi));
    for (int key = 0; key < KEYS; key++) {
        int round = mdb_get(txn, dbi, &(MDB_val){sizeof key, &key}, &value) ? -1 : *(int *)value.mv_data;
        if (!key) first = round, puts("begun"), getchar();
        others += round != first;
    }
    printf("%d\n", others);
}"""


def run(rig):
    rig.start(latency="5")
    program, a = rig.compile(SOURCE, "-llmdb"), rig.mount("a")
    b = rig.mount("b", *([] if os.environ.get("CONTROL") else ["--read-only"]))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    writer = subprocess.Popen([program, a, "write"], **pipes)
    assert writer.stdout.readline() == "committed\n"
    reader = subprocess.Popen([program, b], **pipes)
    if reader.stdout.readline().startswith("refused"):
        return
    for _ in range(6):
        writer.stdin.write("\n")
        assert writer.stdout.readline() == "committed\n"
    others = reader.communicate("\n", timeout=60)[0].strip()
    rig.expect(others == "0", f"the second mount was not refused. In its one transaction, {others or 'some'} of 500 keys were missing or from later ones (status {reader.returncode})")
