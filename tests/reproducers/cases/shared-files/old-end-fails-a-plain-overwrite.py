"""A write at offset 0 succeeds if the file was empty at the `open`, though another mount has since written and appended, and whether or not its program has emptied the file again."""
import os


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) for name in "abc")

    def append(name):
        with open(b / name, "ab") as log:
            log.write(b"record\n")

    for name in "unmoved", "moved", "emptied":
        (a / name).touch()
        file, job = os.open(c / name, os.O_WRONLY), os.open(a / name, os.O_WRONLY)
        os.write(job, b"head\n")
        if name == "unmoved":
            os.fsync(job)
        append(name)
        os.close(job)
        if name == "emptied":
            os.ftruncate(file, 0), os.fsync(file)
            append(name)
        try:
            os.write(file, b"a whole new text\n"), os.close(file)
        except OSError as error:
            rig.expect(False, f"{name}: the write gave: {error.strerror}")
