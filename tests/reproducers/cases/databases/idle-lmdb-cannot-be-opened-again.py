"""An LMDB database that nobody has open can be opened on any mount, even if its last user made no transaction.

Setting its lock file up afresh then changes no byte of it. A second process on that mount can join, and one on another is still refused.
"""
import subprocess

PROGRAM = r"""
#include <lmdb.h>
#include <stdio.h>
int main(int count, char **arguments) {
    MDB_env *environment;
    mdb_env_create(&environment);
    int error = mdb_env_open(environment, arguments[1], 0, 0644);
    puts(error ? mdb_strerror(error) : "opened"), fflush(stdout);
    if (!error) getchar();
    mdb_env_close(environment);
}
"""


def run(rig):
    rig.start(latency="5")
    program, a, b = rig.compile(PROGRAM, "-llmdb"), rig.mount("a"), rig.mount("b")

    def start(mount):
        process = subprocess.Popen([program, mount], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        return process, process.stdout.readline().strip()

    for here, there in (a, b), (b, a), (a, b):
        processes, outcomes = zip(start(here), start(here), start(there))
        rig.expect(outcomes == ("opened", "opened", "Device or resource busy"), f"two opens on {here.name} and one on {there.name} gave {outcomes}")
        for process in processes:
            process.communicate()
