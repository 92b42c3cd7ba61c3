"""Calls in a directory neither stall nor fail when another mount changes its mode, while one process sets its times by descriptor and another makes names."""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.race_directory_chmod(a / "d", b / "d")
