"""`tarn destroy` ends an import that is still sending, and the user runs `tarn create` at that URL again.

The second succeeds, even if the first ends while it is probing the store, and so replaces the marker that it has read.
CONTROL=1 lets the first import end last.
"""
import os
import subprocess
import threading


def run(rig):
    rig.start(latency="2")
    source, url = rig.home / "source", "s3://b/new"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(1 << 20))

    def create_until(is_wanted):
        held, released = threading.Event(), threading.Event()

        def hold(method, path, headers, forward):
            if method == "PUT" and is_wanted(path, int(headers["Content-Length"])):
                held.set()
                released.wait()
            return forward()

        process = subprocess.Popen([rig.binary, "create", url, "--from", source], env=rig.env | rig.proxy(hold, shows_probes=True), stderr=subprocess.PIPE, text=True)
        assert held.wait(30)

        def finish():
            released.set()
            return process.communicate()[1].strip(), process.returncode

        return finish

    first = create_until(lambda _path, size: size > 100_000)
    rig.tarn("destroy", url, "--yes", check=True)
    second = create_until(lambda path, _size: "/probe/" in path)
    if not os.environ.get("CONTROL"):
        assert first()[1]
    said, status = second()
    rig.expect(status == 0, f"a create that began after the destroy fails: {said}")
