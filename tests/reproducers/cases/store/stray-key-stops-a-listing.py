"""Another program has left keys under the volume's prefix that are no paths, such as one with `//`. `tarn gc`, `tarn fsck` and `tarn destroy` pass over them."""
from urllib.parse import parse_qs, urlsplit


def run(rig):
    def add_strays(method, path, headers, forward):
        status, headers, body = forward()
        for prefix in parse_qs(urlsplit(path).query).get("prefix", []):
            line = "<Contents><Key>{}</Key><Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            lines = "".join(line.format(prefix + key) for key in ("a//b", "a/../b"))
            body = body.replace(b"</ListBucketResult>", f"{lines}</ListBucketResult>".encode())
        return status, headers, body

    rig.start("--keep", "off", latency="1")
    (rig.mount("a") / "file").write_text("text")
    rig.umount("a")
    for command in ["fsck"], ["gc"], ["destroy", "--yes"]:
        done = rig.tarn(*command, rig.url, env=rig.proxy(add_strays))
        if not rig.expect(done.returncode == 0, f"{command[0]} failed: {done.stderr.strip()}"):
            return
