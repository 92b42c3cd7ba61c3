"""After `umount -f` of a mount that is in use, a program that has a file both open and mapped is not shown its old bytes. It needs liblmdb-dev."""
import subprocess
import time

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
/* Stores its second argument, or else prints the stored value for each line of input. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_val key = {1, "k"}, value = {3, argv[2]};
    setlinebuf(stdout);
    if (mdb_env_create(&env) || mdb_env_open(env, argv[1], 0, 0644)) return 1;
    if (argc > 2) return mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_put(txn, dbi, &key, &value, 0) || mdb_txn_commit(txn);
    while (getchar() != EOF) {
        if (mdb_txn_begin(env, 0, MDB_RDONLY, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_get(txn, dbi, &key, &value)) return 1;
        printf("%.3s\n", (char *)value.mv_data), mdb_txn_abort(txn);
    }
}"""


def run(rig):
    rig.start(latency="5")
    program, b, a = rig.compile(SOURCE, "-llmdb"), rig.mount("b"), rig.mount("a")
    subprocess.run([program, b, "old"], check=True)
    (b / "file").write_bytes(b"old")
    reader, look = subprocess.Popen([program, a], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0), rig.mapper(a / "file")

    def query():
        reader.stdin.write(b"\n")
        return reader.stdout.readline().strip()

    assert query() == look() == b"old"
    assert "busy" in subprocess.run(["umount", "-f", a], check=False, capture_output=True, text=True).stderr
    (b / "file").write_bytes(b"new")
    deadline = time.monotonic() + 40
    while subprocess.run([program, b, "new"], check=False).returncode:
        assert time.monotonic() < deadline, "the database was never free"
        time.sleep(0.2)
    rig.expect(look(5) != b"old", "a mapping shows the old bytes after another mount's close")
    rig.expect(query() != b"old", "a new LMDB transaction reads the old value after another mount's commit")
