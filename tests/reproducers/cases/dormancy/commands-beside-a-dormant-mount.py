"""Commands that need a paused volume run beside dormant mounts. A mount that they have left behind fails its calls, and can be unmounted."""
import errno

from sleepers import await_sleep, status

TIMEOUT = 200
COMMANDS = {
    "destroyed": [["destroy", "--yes"]],
    "replaced": [["destroy", "--yes"], ["create"]],
    "moved": [["move-log", "--to", "s3://logs/moved"]],
    "rolled": [["rollback", "--to", "empty"]],
}


def run(rig):
    rig.start(latency="5")
    mounts = {}
    for name in *COMMANDS, "killed", "unmounted", "kept":
        rig.tarn("create", f"s3://b/{name}", check=True)
        if name == "rolled":
            rig.tarn("snapshot", "s3://b/rolled", "empty", check=True)
        mounts[name] = rig.mount(name, url=f"s3://b/{name}")
        (mounts[name] / "file").write_text("text")
    await_sleep(rig, *mounts.values())
    for name, commands in COMMANDS.items():
        for verb, *flags in commands:
            rig.tarn(verb, f"s3://b/{name}", *flags, check=True)
        for call in (mounts[name] / "file").read_text, (mounts[name] / "new").mkdir:
            try:
                rig.expect(False, f"{name}: a call gave {call()}")
            except OSError as error:
                rig.expect(error.errno == errno.EIO, f"{name}: {error}")
    rig.tarn("rekey", "s3://b/kept", env={"AWS_SERVER_SIDE_ENCRYPTION": "AES256"}, check=True)
    rig.tarn("level", "s3://b/kept", "--raise", "1", check=True)
    (mounts["kept"] / "new").write_text("text")
    rig.expect(status(rig, mounts["kept"])["encryption"]["objects"], "a mount that woke has undone the rekeying")
    rig.kill("killed")
    for name in *COMMANDS, "unmounted":
        done = rig.umount(name)
        rig.expect(done.returncode == 0, f"{name}: {done.stderr}")
    for name in "moved", "killed", "unmounted":
        rig.expect((rig.mount(f"new-{name}", url=f"s3://b/{name}") / "file").read_text() == "text", f"{name}: the file has changed")
        rig.expect("suspending" not in rig.log(f"new-{name}"), f"{name}: the next mount had to recover")
