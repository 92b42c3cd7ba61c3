"""86 to 89, 91 and 94: forks, snapshots, cleanups and destructions at random, some of them killed, beside a writer and a flaky store."""
import contextlib
import os
import random
import subprocess
import time

TIMEOUT = 420


def run(rig):
    print("seed", seed := int(os.environ.get("SEED", random.randrange(10**6))))
    chance = random.Random(seed)
    rig.start("--keep", "off", latency="5-25")
    volumes, doomed, names = {rig.url: {}}, [], iter(range(10**6))

    def read(top):
        return {path.name: path.read_bytes() for path in top.iterdir()}

    def command(*argv):
        try:
            return not rig.tarn(*argv, timeout=chance.choice([60, 60, chance.uniform(.02, .5)])).returncode
        except subprocess.TimeoutExpired:
            return False

    def remove(url):
        return ("snapshot", *url.split("@"), "--delete") if "@" in url else ("destroy", url, "--yes")

    def mount(url):
        name = next(name for name in "abcdefgh" if name not in rig.pids)
        return name, rig.mount(name, "--cache-size", "0", url=url)

    def leave(name):
        rig.expect(not (done := rig.umount(name)).returncode, f"umount: {done.stderr}")
        rig.kill(name)

    rig.control(lost_reply_rate=.03, late_write_rate=.03, error_rate=.03)
    end = time.monotonic() + 120
    while time.monotonic() < end:
        url, number = chance.choice(list(volumes)), next(names)
        name, top = mount(url)
        rig.expect(read(top) == volumes[url], f"{url} has changed")
        if "@" not in url:
            for _ in range(3):
                (top / (file := chance.choice("abcd"))).write_bytes(data := chance.randbytes(chance.choice([10, 90000, 5 << 20])))
                volumes[url][file] = data
        if (ending := chance.choice([None, leave, rig.kill])):
            ending(name)
        how = chance.choice(["fork", "fork", "snapshot", "gc", "remove", "remove"])
        print(url, how, number, ending and ending.__name__, flush=True)
        if how == "fork" or how == "snapshot" and "@" not in url:
            new = f"s3://b/f{number}" if how == "fork" else f"{url}@s{number}"
            volumes.update({new: dict(volumes[url])}) if command(how, url, new.split("@")[-1]) else doomed.append(new)
        elif how == "gc" and "@" not in url:
            command("gc", url)
        elif how == "remove" and len(volumes) > 2 and ("@" in url or ending is leave and not any(other.startswith(url + "@") for other in [*volumes, *doomed])):
            files = volumes.pop(url)
            command(*remove(url)) or doomed.append(url)
            if "@" in url and not ending:
                command("gc", url.split("@")[0])
                rig.expect(read(top) == files, "a deleted snapshot could not be read where it was mounted")
                with contextlib.suppress(OSError):
                    (top / "new").touch()
                    rig.expect(False, "a snapshot took a change")
        if not ending:
            leave(name)
    rig.control(lost_reply_rate=0, late_write_rate=0, error_rate=0, latency_ms="0-1")
    time.sleep(65)  # for late writes, and for the pins of dead mounts
    for url in volumes:
        "@" in url or rig.tarn("gc", url, check=True)
    for url in volumes:
        rig.expect(not (done := rig.tarn("fsck", url, "--data")).returncode, f"fsck {url}: {done.stdout}{done.stderr}")
        name, top = mount(url)
        rig.expect(read(top) == volumes[url], f"{url} has changed")
        leave(name)
    for url in sorted([*doomed, *volumes], key=lambda url: ("@" not in url, chance.random())):
        done = rig.tarn(*remove(url))
        print(url, done.returncode, done.stderr)
        rig.expect(url in doomed or not done.returncode, f"{url} could not be removed: {done.stderr}")
    left = [str(path.relative_to(rig.home)) for path in (rig.home / "store").rglob("*") if path.is_file() and path.stat().st_size > 2000]
    rig.expect(not left, f"space was not returned: {left[:5]}")
