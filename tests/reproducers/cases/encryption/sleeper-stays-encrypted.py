"""A dormant mount of an encrypted volume, and its heir, store nothing in the clear when they wake."""
from secrecy import key_file, record_writes, shows
from sleepers import await_sleep


def run(rig):
    key, other, writes, plant = key_file(rig, "own", 1), key_file(rig, "other", 2), [], "zq7Xplanted9Kw"
    rig.start("--key-file", key, "--quota", "1GB", latency="0-2")
    record_writes(rig, "AWS_ENDPOINT_URL", writes)
    mounts = [rig.mount(name, "--key-file", key) for name in "ab"]
    (mounts[0] / plant).write_text(plant)
    await_sleep(rig, *mounts)
    rig.tarn("upgrade", mounts[1], check=True)
    for mount in mounts:
        with open(mount / plant, "a") as file:
            file.write(mount.name)
    rig.expect((mounts[0] / plant).read_text() == f"{plant}ab", "a write is missing")
    rig.umount("a"), rig.umount("b")
    codes = [rig.tarn("fsck", rig.url, "--data", "--key-file", each).returncode for each in (other, key)]
    rig.expect(codes == [5, 0], f"another key and its own give {codes}")
    rig.expect(not any(shows(body, [plant.encode()]) for _, body in writes), "something was stored in the clear")
