"""A store can put neither a forged head, nor a plain one, nor a parent's segment in place of an encrypted volume's own."""
import re

from secrecy import key_file


def crc(data):
    value = 2**64 - 1
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0x9A6C9329AC4BC9B5 if value & 1 else 0)
    return (value ^ 2**64 - 1).to_bytes(8, "little")


def run(rig):
    rig.start(latency="0-1")
    rig.env["TARN_KEY_FILE"], url = str(key_file(rig, "own", 1)), "s3://b/secret"
    rig.tarn("create", url, check=True)
    rig.tarn("fork", url, f"{url}-fork", check=True)

    def serving(pattern, change):
        def hook(method, path, _, forward):
            status, headers, body = forward()
            return status, headers, change(body) if method == "GET" and status == 200 and re.search(pattern, path) else body
        return rig.proxy(hook)

    def forge(head):
        frame = head[8:-30] + bytes([head[-30] ^ 1]) + head[-29:-8]
        return head[:8] + frame + crc(b"\0" + frame)

    def copy_of(pattern, command):
        bodies = []
        rig.tarn(*command, env=serving(pattern, lambda body: bodies.append(body) or body))
        return bodies[0]

    plain = copy_of("/head$", ["fsck", rig.url])
    for change, words in (forge, "does not have its key"), (lambda _: plain, "it is not encrypted"), (lambda it: it[:-1], "damaged"):
        for command in ["fsck", url], ["gc", url], ["destroy", url, "--yes"]:
            done = rig.tarn(*command, env=serving("/head$", change))
            rig.expect(done.returncode and words in done.stderr + done.stdout, f"{command[0]} did not say {words}: {done}")

    # Their first writers have one id, so their first segments have one name.
    for name, each in ("parent", url), ("fork", f"{url}-fork"):
        (rig.mount(name, url=each) / name).write_text(name)
        rig.kill(name)
    first = "/log/0+1/0+1$"
    parents = copy_of(first, ["fsck", url])
    done = rig.tarn("export", f"{url}-fork", rig.home / "out", env=serving(first, lambda _: parents))
    rig.expect(done.returncode and "not written with the volume's key" in done.stderr + done.stdout, f"the parent's segment passed: {done}")
    rig.expect(not (rig.home / "out" / "parent").exists(), "the fork has its parent's later file")
    for each in url, f"{url}-fork":
        rig.tarn("fsck", each, "--data", check=True)
