"""The kernel copies a mount to wherever its parent directory is shared: beneath itself if that directory is bound on itself, as container
runtimes do, or to a second path. `tarn umount` still unmounts it from the directory that it was started on.
"""
import subprocess

from rig import sh


def run(rig):
    rig.start(latency="5")
    for layout in "itself", "before", "after":
        top = rig.home / layout
        top.mkdir()
        sh("mount", "-t", "tmpfs", "none", top)
        sh("mount", "--make-shared", top)
        (top / "one/point").mkdir(parents=True)
        (top / "two").mkdir()
        sh("mount", "--bind", top / "one", top / ("one" if layout == "itself" else "two"))
        point = top / ("two" if layout == "after" else "one") / "point"
        flags = "--log-file", f"{top}.log", "--cache-dir", f"{top}.cache"
        # A service with a mount namespace of its own has the table in another order.
        for prefix in (), ("unshare", "--mount", "--propagation", "unchanged"):
            rig.tarn("mount", rig.url, point, *flags, check=True)
            done = rig.tarn("umount", point, prefix=prefix)
            if not rig.expect(done.returncode == 0, f"bound {layout}, from {prefix[:1]}: {done.stderr.splitlines()[:1]}"):
                subprocess.run(["umount", point])
