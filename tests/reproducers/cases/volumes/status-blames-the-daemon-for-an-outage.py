"""While the store is silent, `tarn status` of a directory says so and describes the mount. It does not call a healthy daemon paused."""


def run(rig):
    rig.start(latency="1")
    mount = rig.mount("a")
    rig.control(down=True)
    done = rig.tarn("status", mount)
    rig.expect(done.returncode and "the store does not answer" in done.stderr and "This mount is" in done.stderr, done.stderr)
