"""A rewrite keeps just the records that came after its `O_TRUNC`, with no gap, though another mount has moved an older record in among them.

Its own mount shows the same before the commit.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def append(path, record):
        with open(path, "ab") as file:
            file.write(record)

    for name, text, last in ("bare", b"", b""), ("among", b"", b"last\n"), ("rewritten", b"text\n", b"last\n"):
        (a / name).write_bytes(b"")
        writer, log = os.open(b / name, os.O_WRONLY), os.open(b / name, os.O_WRONLY | os.O_APPEND)
        os.pwrite(writer, b"header\n", 0)
        append(a / name, b"old\n"), append(a / name, b"older\n")
        emptier = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        os.write(log, b"new\n")
        os.close(log), os.close(writer)
        append(b / name, last)
        if text:
            os.pwrite(emptier, text, 0)
        size = os.fstat(emptier).st_size
        os.close(emptier)
        found, expected = (b / name).read_bytes(), text + b"header\n"[len(text):] + b"new\n" + last
        rig.expect(found == expected and size == len(found), f"{name}: the file had {size} bytes, and then held {found}")
