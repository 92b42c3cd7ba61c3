"""On a cached mount, one `read` through a descriptor that stays open shows parts of two commits at any later change in place, and not only at the first.

Kind: wrong-answer
Promise: docs/semantics.md, "One `read` shows one commit". crates/mirror/README.md gives up only "A `read` that races with another mount's first change in place",
and says that a descriptor reads through the kernel's pages only if its file "has not been changed in place for 10 s".
Cause: `open_file` in crates/fuse/src/files/handles.rs asks `may_read_pages` once, at the open, and the kernel cannot be told otherwise later. So a server
that opened its file while that was at rest reads through the pages for good, and each commit drops and refills them under it (read, not traced).
Fix: keep the old commit's bytes for READs of a call that began before the drop, or say that the exception lasts as long as the descriptor.

With CONTROL=1 the reader opens the file after its first change.
"""
import os
import subprocess

import cached

READER = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static volatile sig_atomic_t is_over;
static void end(int signal) { is_over = 1; }
int main(void) {
    static unsigned char bytes[SIZE];
    signal(SIGTERM, end);
    write(1, "\n", 1);
    while (!is_over) {
        if (pread(0, bytes, SIZE, 0) == SIZE && memcmp(bytes, bytes + 1, SIZE - 1))
            printf("%d and %d\n", bytes[0], bytes[SIZE - 1]);
    }
}
"""
SIZE, EARLY, CHANGES = 1 << 18, 5, 200


def run(rig):
    rig.start(latency="1-2")
    here, there = cached.mount(rig, "a") / "table", rig.mount("b") / "table"
    program = rig.compile(READER, f"-DSIZE={SIZE}")

    def change(number):
        with open(there, "r+b", buffering=0) as file:
            assert file.write(bytes([number]) * SIZE) == SIZE

    here.write_bytes(bytes(SIZE))
    file = open(here, "rb", buffering=0)  # noqa: SIM115
    file.read()
    for number in range(1, EARLY):
        change(number)
    if os.environ.get("CONTROL"):
        file.close()
        file = open(here, "rb", buffering=0)  # noqa: SIM115
    reader = subprocess.Popen([program], stdin=file, stdout=subprocess.PIPE, text=True)
    reader.stdout.readline()
    for number in range(EARLY, EARLY + CHANGES):
        change(number)
    reader.terminate()
    mixed = reader.communicate()[0].splitlines()
    rig.expect(not mixed, f"{len(mixed)} reads beside {CHANGES} later changes had the bytes of two commits, such as {mixed[-1:]}")
