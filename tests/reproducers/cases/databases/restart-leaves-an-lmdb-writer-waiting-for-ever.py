"""A daemon with `--restart` is killed after the kernel has written LMDB's lock file back. A process that waits for the write lock gets it, and new ones can open the database."""
import ctypes
import os
import select
import subprocess

from lost_extensions import kill_daemon, rejoin

SOURCE = r"""
#include <lmdb.h>
#include <stdio.h>
#define TRY(call) do { int error = call; if (error) return puts(mdb_strerror(error)); } while (0)
/* Begins and commits transactions in turn, with a line for each step. */
int main(int argc, char **argv) {
    MDB_env *env; MDB_txn *txn; MDB_dbi dbi; MDB_val key = {1, "k"};
    setlinebuf(stdout);
    TRY(mdb_env_create(&env) ?: mdb_env_open(env, argv[1], FLAGS, 0644));
    for (int step = 0; puts("done"), getchar() != EOF; step++)
        TRY(step % 2 ? mdb_txn_commit(txn) : mdb_txn_begin(env, 0, 0, &txn) ?: mdb_dbi_open(txn, 0, 0, &dbi) ?: mdb_put(txn, dbi, &key, &key, 0));
}"""


def answer(process, patience=45):
    return process.stdout.readline().decode().strip() if select.select([process.stdout], [], [], patience)[0] else None


def step(process, patience=45):
    process.stdin.write(b"\n")
    return answer(process, patience)


def run(rig, flags="0"):
    rig.start(latency="5")
    program, a = rig.compile(SOURCE, "-llmdb", f"-DFLAGS={flags}"), rig.mount("a", "--restart")

    def start():
        process = subprocess.Popen([program, a], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        return process, answer(process)

    (holder, _), (waiter, _) = start(), start()
    assert [step(holder) for _ in range(3)] == ["done"] * 3 and step(waiter, 0.3) is None
    # This does what the kernel does by itself after vm.dirty_expire_centisecs. A stall of 3 s does it too.
    wait_and_write, nothing = 7, ctypes.c_int64(0)
    assert ctypes.CDLL(None).sync_file_range(os.open(a / "lock.mdb", os.O_RDONLY), nothing, nothing, wait_and_write) == 0
    kill_daemon(rig)
    step(holder)
    holder.stdin.close()
    holder.wait()
    rig.expect(answer(waiter) is not None, f"45 s after the holder had ended with status {holder.returncode}, the waiter still waits")
    if flags != "0":
        rejoin(rig)
    rig.expect((said := start()[1]) == "done", f"a new process cannot open the database: {said}")
