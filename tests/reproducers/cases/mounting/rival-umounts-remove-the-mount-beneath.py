"""A volume is mounted over a tmpfs, and two `tarn umount` run at once. The tmpfs must stay, with its files."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import sh


def run(rig):
    rig.start(latency="2")
    for name in "abcde":
        point = rig.home / name
        point.mkdir()
        sh("mount", "-t", "tmpfs", "none", point)
        (point / "file").write_text("text")
        subprocess.Popen(["sleep", "0.3"], cwd=rig.mount(name))
        with ThreadPoolExecutor() as pool:
            list(pool.map(rig.umount, [name, name]))
        rig.expect((point / "file").exists(), "the filesystem beneath the volume was unmounted too")
