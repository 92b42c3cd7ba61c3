"""A dormant mount, and its heir, go on after the volume has been given another key. They do not bring the old one back, or store anything in the clear."""
from secrecy import key_file, record_writes, shows
from sleepers import await_sleep


def run(rig):
    old, new, writes, plant = key_file(rig, "old", 1), key_file(rig, "new", 2), [], "zq7Xplanted9Kw"
    rig.start("--key-file", old, "--quota", "1GB", latency="0-2")
    record_writes(rig, "AWS_ENDPOINT_URL", writes)
    mounts = [rig.mount(name, "--key-file", old) for name in "ab"]
    (mounts[0] / plant).write_text(plant)
    await_sleep(rig, *mounts)
    rig.tarn("rekey", rig.url, "--key-file", old, "--new-key-file", new, check=True)
    rig.tarn("upgrade", mounts[1], check=True)
    for mount in mounts:
        with open(mount / plant, "a") as file:
            file.write(mount.name)
    rig.expect((mounts[0] / plant).read_text() == f"{plant}ab", "a write is missing")
    rig.umount("a"), rig.umount("b")
    codes = [rig.tarn("fsck", rig.url, "--data", "--key-file", key).returncode for key in (old, new)]
    rig.expect(codes == [5, 0], f"the old key and the new give {codes}")
    rig.expect(not any(shows(body, [plant.encode()]) for _, body in writes), "something was stored in the clear")
