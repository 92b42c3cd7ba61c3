"""A process has committed keys to an LMDB database with `MDB_NOSYNC`, and is held up in its exit, which closes the lock file before the data.
A process on another mount that then opens the database finds those keys, even if the lock file or the data is a link to a file of another name.
(Needs liblmdb-dev.)
"""
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <unistd.h>
/* DIRECTORY put: puts a key, and goes as far in its exit as to close the lock file. DIRECTORY: prints how many keys there are. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_stat stat; MDB_val key = {3, "key"};
    setlinebuf(stdout);
    if (mdb_env_create(&env) || mdb_env_open(env, argv[1], MDB_NOSYNC, 0644) || mdb_env_stat(env, &stat)) return 1;
    if (argc == 2) return printf("%zu\n", stat.ms_entries), mdb_env_close(env), 0;
    if (mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_put(txn, dbi, &key, &key, 0) || mdb_txn_commit(txn)) return 1;
    if (close(3)) return 1;
    puts("committed");
    getchar();
}"""


def run(rig):
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b")
    for name, links in ("plain", []), ("lock", ["lock.mdb"]), ("data", ["data.mdb"]), ("both", ["lock.mdb", "data.mdb"]):
        (a / name).mkdir()
        for number, link in enumerate(links):
            (a / name / link).symlink_to(f"../{name}.{number}")
        subprocess.run([program, a / name], check=True, capture_output=True)
        writer = subprocess.Popen([program, a / name, "put"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline() == b"committed\n"
        found = subprocess.run([program, b / name], check=True, capture_output=True, timeout=60).stdout
        writer.communicate()
        rig.expect(found == b"1\n", f"with links at {links}, the other mount lacks the key")
