"""On a kernel that cannot evict inodes on request, as before Linux 6.18, a bind-mounted file and an O_PATH descriptor go on working after another
mount has removed their names and compacted. Files that the kernel has merely cached are still reclaimed, and a mount on a reused name stays.
"""
import os
import subprocess

from rig import sh

OLDER_KERNEL = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t length) {
    const unsigned *header = bytes;
    int is_prune = length >= 32 && header[0] == length && header[1] == 9 && !header[2] && !header[3];
    if (!is_prune) return syscall(SYS_write, file, bytes, length);
    unlink(UNTOUCHED);
    errno = EINVAL;
    return -1;
}
"""


def run(rig):
    rig.start("--keep", "off", latency="5")
    other, bound, cover = rig.mount("other"), rig.home / "bound", rig.home / "cover"
    untouched = rig.home / "untouched"
    untouched.touch()
    old = rig.mount("old", env={"LD_PRELOAD": str(rig.compile(OLDER_KERNEL, "-shared", "-fPIC", f'-DUNTOUCHED="{untouched}"'))})
    for path in other / "settings", other / "pinned", bound, cover:
        path.write_text(path.name)
    (other / "cached").write_bytes(os.urandom(8 << 20))
    (old / "cached").read_bytes()
    (old / "draft").write_bytes(os.urandom(8 << 20))
    (old / "draft").rename(old / "moved")
    pinned = os.open(old / "pinned", os.O_PATH)
    sh("mount", "--bind", old / "settings", bound)
    for name in "settings", "pinned", "cached", "moved":
        (other / name).unlink()
    (other / "settings").write_text("new")
    sh("mount", "--bind", cover, old / "settings")
    rig.tarn("gc", rig.url, check=True)
    assert not untouched.exists(), "the daemon's requests to evict were not refused"

    for name, path in ("settings", bound), ("pinned", f"/proc/{os.getpid()}/fd/{pinned}"):
        done = subprocess.run(["cat", path], capture_output=True, text=True)
        rig.expect(done.stdout == name, f"{name}: {done.stderr.strip()}")
    rig.expect((old / "settings").read_text() == "cover", "what was mounted on the name has been unmounted")
    stored = sum(path.stat().st_size for path in (rig.home / "store").rglob("*") if path.is_file())
    rig.expect(stored < 4 << 20, f"files that were only cached keep {stored} bytes")
