"""An idle volume makes a PUT only every six seconds, even while a program has a file open for reading."""
import time

IDLE = 9


def run(rig):
    rig.start(latency="5")
    puts = []

    def count_puts(method, path, headers, forward):
        if method == "PUT":
            puts.append(path)
        return forward()

    a = rig.mount("a", env=rig.proxy(count_puts))
    (a / "file").write_text("text")
    with open(a / "file") as file:
        file.read()
        time.sleep(15)  # The checkpoint of that write is made meanwhile.
        puts.clear()
        time.sleep(IDLE)
        rig.expect(len(puts) <= 2, f"{len(puts)} PUTs in {IDLE} idle seconds")
