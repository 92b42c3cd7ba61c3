"""`tarn create --from` is killed, and its URL, which counts as free, is then given to a fork. The names of the import's objects pass for the parent's.

`tarn gc` deletes them, whether or not the fork has been detached, and a purge then succeeds. So does `tarn destroy` after a detach. The parent's file stays whole.
"""
import contextlib
import os
import subprocess

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, secret, kept = rig.home / "source", os.urandom(1 << 20), os.urandom(1 << 20)
    source.mkdir()
    (source / "file").write_bytes(kept)
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    (source / "file").write_bytes(secret)

    def holders(name):
        found = []
        for path in (rig.home / f"store/b.d/{name}.d").rglob("*.o"):
            with contextlib.suppress(FileNotFoundError):
                found += [path.name] * (secret[:64] in path.read_bytes())
        return found

    def fork_over_import(name):
        def kill_before_head(method, path, _headers, forward):
            if method == "PUT" and path.endswith("/head") and holders(name):
                return create.kill()
            return forward()

        url = f"s3://b/{name}"
        create = subprocess.Popen([rig.binary, "create", url, "--from", source], env=rig.env | rig.proxy(kill_before_head))
        assert create.wait() == -9
        rig.tarn("fork", rig.url, url, check=True)
        return url

    for name in "attached", "detached":
        url = fork_over_import(name)
        if name == "detached":
            rig.tarn("detach", url, check=True)
        rig.tarn("gc", url, check=True)
        rig.expect(not holders(name), f"`tarn gc` has left the import's bytes in the {name} fork")
        purge = rig.tarn("history", url, "--purge", "--yes")
        rig.expect(purge.returncode == 0, f"the purge of the {name} fork fails: {purge.stderr.strip()}")
        rig.expect((rig.mount(name, url=url) / "file").read_bytes() == kept, f"the {name} fork's file has changed")

    url = fork_over_import("destroyed")
    rig.tarn("detach", url, check=True)
    rig.tarn("destroy", url, "--yes", check=True)
    rig.expect(not holders("destroyed"), "`tarn destroy` has succeeded, and left the import's bytes")
    rig.tarn("fsck", rig.url, "--data", check=True)
