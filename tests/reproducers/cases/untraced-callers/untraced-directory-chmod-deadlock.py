"""Under a daemon that may not trace its callers, calls in a directory do not stall when another mount changes its mode, while its times are being set."""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    rig.race_directory_chmod(a / "d", b / "d")
