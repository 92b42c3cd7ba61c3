"""One program opens and closes an LMDB database while another copies one over a backup. (Needs liblmdb-dev.)"""
import os
import subprocess

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
/* Opens and closes the database in each directory that it is told. */
int main() {
    for (char directory[4096]; scanf("%4095s", directory) == 1; puts("closed"), fflush(stdout)) {
        MDB_env *env;
        if (mdb_env_create(&env) || mdb_env_open(env, directory, 0, 0644)) return 1;
        mdb_env_close(env);
    }
}"""


def close_database_during_copy(rig, open_empty):
    """Expects that another mount sees no part of the copy, whose descriptor comes from open_empty(path)."""
    rig.start(latency="5")
    program, a, b = rig.compile(SOURCE, "-llmdb"), rig.mount("a"), rig.mount("b")
    # It starts first, since a child's closing of an inherited descriptor could commit the copy.
    user = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def use(directory):
        print(directory, file=user.stdin, flush=True)
        assert user.stdout.readline() == "closed\n"

    for name, links in ("plain", []), ("linked", ["lock.mdb", "data.mdb"]):
        (a / name).mkdir()
        for number, link in enumerate(links):
            (a / name / link).symlink_to(f"../{name}.{number}")
        use(a / name)
        database = (a / name / "data.mdb").read_bytes()
        (a / "backup").write_bytes(b"old")
        backup = open_empty(a / "backup")
        os.write(backup, database[:4096])
        use(a / name)
        seen = (b / "backup").read_bytes()
        rig.expect(seen == b"old", f"after the {name} database was closed, another mount has {len(seen)} of the copy's {len(database)} bytes")
        os.write(backup, database[4096:])
        os.close(backup)
        rig.expect((b / "backup").read_bytes() == database, "the copy is wrong")
