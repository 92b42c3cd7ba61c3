"""A daemon that cannot inspect its callers, hear of `syncfs` or post a sentinel does not mount for writing, and says what it lacks.

It mounts with `--read-only`, or with `--best-effort`, which fstab and the agent pass on too.
"""
import os
import subprocess
import time

from rig import WITHOUT_BREAKPOINTS

OLDER_KERNEL = r"""
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Has the kernel offer the protocol of Linux 6.17. */
ssize_t read(int file, void *buffer, size_t room) {
    struct { struct fuse_in_header header; struct fuse_init_in offer; } *request = buffer;
    ssize_t length = syscall(SYS_read, file, buffer, room);
    if (length > 48 && request->header.len == length && request->header.opcode == FUSE_INIT) request->offer.minor = 44;
    return length;
}
"""


def run(rig):
    rig.start(latency="5")
    point, there = rig.home / "point", rig.mount("there")
    point.mkdir()
    common = "--cache-size", "0", "--log-file", rig.home / "log"

    def refusing(*calls):
        return [rig.compile(WITHOUT_BREAKPOINTS.replace("SYS_perf_event_open", f"SYS_{calls[0]}"), f"-DALSO=SYS_{calls[-1]}")]

    def write_and_unmount(text):
        (point / "file").write_text(text)
        rig.tarn("umount", point, check=True)
        assert (there / "file").read_text() == text

    for lack, prefix in {
        "CAP_SYS_PTRACE": rig.without_tracing(),
        "/proc is not": rig.container(),
        "perf_event_open": refusing("perf_event_open", "ptrace"),
        "loop device": ["setpriv", "--bounding-set=-mknod"],
        "before Linux 6.18": ["env", f"LD_PRELOAD={rig.compile(OLDER_KERNEL, '-shared', '-fPIC')}"],
    }.items():
        prefix = (*rig.host("point"), *prefix)
        done = rig.tarn("mount", rig.url, point, *common, prefix=prefix)
        is_refused = done.returncode and not point.is_mount()
        if not rig.expect(is_refused and lack in done.stderr and "--best-effort" in done.stderr, f"{lack}: {done.stderr.strip() or 'it mounted'}"):
            return
        for flag in "--read-only", "--best-effort":
            rig.tarn("mount", rig.url, point, *common, flag, prefix=prefix, check=True)
            assert os.listdir(point) == []
            rig.tarn("umount", point, check=True)

    # The sentinel begins a session, as a daemon in the background does.
    done = rig.tarn("mount", rig.url, point, "--foreground", prefix=(*rig.host("point"), *refusing("setsid")), timeout=30)
    rig.expect(done.returncode and "sentinel" in done.stderr and not point.is_mount(), f"without a sentinel: {done.stderr}")

    for call in "perf_event_open", "ptrace":
        rig.tarn("mount", rig.url, point, *common, prefix=(*rig.host("point"), *refusing(call)), check=True)
        write_and_unmount(f"without {call}")

    untraced = (*rig.host("point"), *rig.without_tracing())
    (helper := rig.home / "mount.tarn").symlink_to(rig.binary)
    subprocess.run([*untraced, helper, rig.url, point, "-o", f"best-effort,cache-size=0,log-file={rig.home}/log"], env=rig.env, check=True)
    write_and_unmount("from fstab")

    socket = rig.home / "agent/socket"
    subprocess.Popen([*untraced, rig.binary, "agent", "--socket", socket], env=rig.env)
    while rig.tarn("agent", "list", "--socket", socket).returncode:
        time.sleep(0.05)
    through_agent = {"TARN_AGENT": str(socket)}
    done = rig.tarn("mount", rig.url, point, *common, env=through_agent)
    rig.expect(done.returncode and "CAP_SYS_PTRACE" in done.stderr, f"through the agent: {done.stderr}")
    rig.tarn("mount", rig.url, point, *common, "--best-effort", env=through_agent, check=True)
    write_and_unmount("through the agent")
