"""Once another mount's `rename` or `link` has committed a file's writes, copy_file_range copies those bytes, through a descriptor that was already open."""
import os


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    for call in os.rename, os.link:
        name = call.__name__
        writer = os.open(a / f"{name}0", os.O_WRONLY | os.O_CREAT)
        os.fsync(writer)
        source = os.open(b / f"{name}0", os.O_RDONLY)
        copy, short = os.open(b / f"{name}.copy", os.O_WRONLY | os.O_CREAT), 0
        for index in range(20):
            offset = index * 100
            os.write(writer, b"x" * 100)
            call(a / f"{name}{index}", a / f"{name}{index + 1}")
            short += os.copy_file_range(source, copy, 100, offset, offset) != 100
            assert os.pread(source, 100, offset) == b"x" * 100, "read does not show the commit"
        rig.expect(not short, f"{short} of 20 copies stopped before bytes that a {name} had committed")
