"""`tarn gc` and a purge exit with 5 if the store refuses their deletions."""
import subprocess

from late_puts import BRIEF_SIGNATURES

TIMEOUT = 240


def run(rig):
    def hook(method, path, headers, forward):
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if method in ("POST", "DELETE") else forward()

    rig.start("--keep", "off", latency="1-3", store_flags=BRIEF_SIGNATURES)
    (rig.mount("a") / "file").write_bytes(b"bytes")
    rig.umount("a").check_returncode()
    env = rig.env | rig.proxy(hook)
    for command in (["gc", rig.url], ["history", rig.url, "--purge", "--yes"]):
        done = subprocess.run([rig.binary, *command], env=env, capture_output=True, text=True, check=False)
        rig.expect(done.returncode == 5 and "AccessDenied" in done.stderr, f"{command[0]} gave {done.returncode}: {done.stderr}")
