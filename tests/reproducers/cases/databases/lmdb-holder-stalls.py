"""A mount whose process has an LMDB database open stalls, and another mount's process takes the database over. Whatever the first process
is told has been committed after it wakes, and whatever the second was, is there afterwards. (Needs liblmdb-dev.)
"""
import contextlib
import subprocess
import time

TIMEOUT = 240
SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#include <string.h>
/* Commits each line as a key, and says whether it did. With a second argument, prints all keys. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_cursor *cursor; MDB_val key, value; char name[32];
    setlinebuf(stdout);
    if (mdb_env_create(&env) || mdb_env_open(env, argv[1], 0, 0644)) return 1;
    while (argc == 2 && scanf("%31s", name) == 1) {
        key = value = (MDB_val){strlen(name), name};
        if (mdb_txn_begin(env, 0, 0, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_put(txn, dbi, &key, &value, 0) || mdb_txn_commit(txn)) return 1;
        puts(name);
    }
    if (argc > 2 && (mdb_txn_begin(env, 0, MDB_RDONLY, &txn) || mdb_dbi_open(txn, 0, 0, &dbi) || mdb_cursor_open(txn, dbi, &cursor))) return 1;
    while (argc > 2 && !mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) printf("%.*s\n", (int)key.mv_size, (char *)key.mv_data);
    mdb_env_close(env);
}"""


def run(rig):
    rig.start(latency="5")
    program, a = rig.compile(SOURCE, "-llmdb"), rig.mount("a")
    committed = {"plain": set(), "rejoining": set()}

    def start(mount, name):
        return subprocess.Popen([program, mount / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def put(process, name, key):
        with contextlib.suppress(BrokenPipeError):
            process.stdin.write(f"{key}\n".encode())
            committed[name].update(process.stdout.readline().split())
        return key.encode() in committed[name]

    for name in committed:
        (a / name).mkdir()
        mount = rig.mount(name, *["--rejoin"] * (name == "rejoining"))
        first = start(mount, name)
        assert put(first, name, "before"), "nobody could use the database"
        rig.pause(name)
        deadline = time.monotonic() + 80
        while not put(second := start(a, name), name, "taken") and time.monotonic() < deadline:
            time.sleep(1)
        assert b"taken" in committed[name], "the database was never free"
        for number in range(4):
            put(second, name, f"during{number}")
        rig.resume(name)
        time.sleep(5)
        if name == "rejoining":
            rig.tarn("rejoin", mount, check=True)
        third = start(mount, name)
        for number in range(3):
            for label, process in ("first", first), ("second", second), ("third", third):
                put(process, name, f"{label}{number}")
        for process in first, second, third:
            process.stdin.close()
            process.wait(60)
        found = set(subprocess.run([program, a / name, "list"], stdout=subprocess.PIPE, timeout=60).stdout.split())
        print(name, sorted(committed[name]))
        rig.expect(committed[name] <= found, f"with a {name} mount, the keys {sorted(committed[name] - found)} are gone")
