"""With SQLite before 3.31, which this imitates by opening without O_NOFOLLOW, ATTACH does not call an intact database corrupt if its very first read fails."""
import sqlite3
import subprocess
import sys
import threading

OLDER_SQLITE = r"""
#include <sys/syscall.h>
#include <unistd.h>
#include <linux/fcntl.h>
int open64(const char *path, int flags, int mode) { return syscall(SYS_openat, AT_FDCWD, path, flags & ~O_NOFOLLOW, mode); }
int open(const char *path, int flags, int mode) { return open64(path, flags, mode); }"""
ATTACH = """
import sqlite3, sys
try:
    sqlite3.connect(":memory:").execute("ATTACH ? AS other", sys.argv[1:])
except sqlite3.Error as error:
    print(error.sqlite_errorname)
"""


def run(rig):
    rig.start(latency="5")
    database = sqlite3.connect(rig.mount("writer") / "database")
    database.executescript("CREATE TABLE t (bytes); INSERT INTO t VALUES (randomblob(10000000))")
    database.close()
    rig.umount("writer")
    has_expired = threading.Event()

    def refuse(method, path, headers, forward):
        is_refused = has_expired.is_set() and method == "GET" and "Range" in headers
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if is_refused else forward()

    path = rig.mount("reader", env=rig.proxy(refuse)) / "database"
    path.stat()
    has_expired.set()
    env = rig.env | {"LD_PRELOAD": str(rig.compile(OLDER_SQLITE, "-shared", "-fPIC"))}
    attach = subprocess.run([sys.executable, "-c", ATTACH, path], env=env, capture_output=True, text=True, check=True)
    rig.expect("SQLITE_CORRUPT" not in attach.stdout, "with the mount's keys refused, ATTACH gave SQLITE_CORRUPT")
