"""A purge succeeds only once a removed file's bytes have gone, though a mount has it open, and then vanishes."""
import os
import subprocess

from late_puts import BRIEF_SIGNATURES


def run(rig):
    rig.start(latency="1", store_flags=BRIEF_SIGNATURES)
    a, secret = rig.mount("a"), os.urandom(64)
    (a / "key").write_bytes(secret)
    subprocess.Popen(["sh", "-c", "exec 3<key; rm key; sync .; echo; exec sleep infinity"], cwd=a, stdout=subprocess.PIPE).stdout.readline()
    done = rig.tarn("history", rig.url, "--purge", "--yes")
    rig.expect(done.returncode == 6 and "is mounted" in done.stderr, f"a mounted volume was not refused: {done}")
    rig.cut("a"), rig.kill("a")
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    rig.expect(not any(secret in path.read_bytes() for path in (rig.home / "store").rglob("*") if path.is_file()), "the secret is still stored")
