"""One user's lost store does not keep another from renaming a directory above that file."""
import contextlib
import mmap
import os
import subprocess

SIZE = 8 << 20
ALICE = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]


def run(rig):
    rig.start("--quota", "4MiB", latency="5")
    home = rig.mount("a") / "alice"
    home.mkdir(), os.chown(home, 1000, 1000)

    def as_alice(script):
        return subprocess.run([*ALICE, "sh", "-c", script], cwd=home, capture_output=True, text=True, timeout=60, check=False)

    def lose_a_store():
        os.mkdir(home / "site/incoming/eve", 0o700)
        file = os.open(home / "site/incoming/eve/file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, SIZE)
        with mmap.mmap(file, 4096 if os.environ.get("CONTROL") == "1" else SIZE) as pages:
            pages[:] = b"x" * len(pages)
        with contextlib.suppress(OSError):
            os.close(file)
        os.truncate(home / "site/incoming/eve/file", 1)

    assert as_alice("mkdir -p site/incoming && chmod 1777 site/incoming").returncode == 0
    rig.tenant(2000, lose_a_store)
    done = as_alice("sync -f . 2>/dev/null; echo room > note && sync note site && { mv site old 2>/dev/null || mv site old; }")
    rig.expect(done.returncode == 0, f"after another user's lost store, the owner got: {done.stderr.strip()}")
