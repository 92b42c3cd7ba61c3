"""A template and its forks are copied to a bucket of another name, and the first bucket is lost. A fork that needs its template's objects
refuses to mount, and every command says which ancestor it lacks. That holds too once it has an index of its own. One that needs nothing any more mounts.
"""
import os
import shutil
import signal


def run(rig):
    (tree := rig.home / "tree").mkdir()
    (tree / "file").write_bytes(os.urandom(1 << 20))
    rig.start("--keep", "off", "--from", tree, latency="1")
    rig.tarn("snapshot", rig.url, "v1", check=True)
    for name in "new", "compacted", "weaned":
        rig.tarn("fork", f"{rig.url}@v1", f"s3://b/{name}", check=True)
    (rig.mount("a", url="s3://b/weaned") / "file").unlink()
    rig.umount("a")
    for name in "compacted", "weaned":
        rig.tarn("gc", f"s3://b/{name}", check=True)
    os.kill(rig.pids["store"], signal.SIGKILL), os.waitpid(rig.pids["store"], 0)
    shutil.move(rig.home / "store/b.d", rig.home / "store/replica.d")
    rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "1")

    reason = f"shares with {rig.url}:"
    for name in "new", "compacted":
        url = f"s3://replica/{name}"
        for command in ["status", url], ["fsck", url], ["export", url, rig.home / f"{name}.out"]:
            done = rig.tarn(*command)
            rig.expect(reason in done.stdout + done.stderr, f"{command[0]} of the {name} fork does not name the ancestor")
        try:
            rig.mount(name, url=url)
            rig.expect(False, f"the {name} fork mounted")
        except RuntimeError as error:
            rig.expect(reason in str(error), f"the {name} fork was refused with: {error}")
    (rig.mount("weaned", url="s3://replica/weaned") / "own").write_text("text")
