"""One write over more than 262,144 fragments gives EFBIG, and so does a truncation that both keeps and removes that many.

One commit must list either what it removes or what it keeps, and a write cannot do the second (journal/bugs/wholesale-truncation-fails-beside-an-append.md).
"""
FRAGMENTS = 263_000


def run(rig):
    rig.start(latency="5")
    path = rig.mount("a") / "file"
    rig.fragment(path, 2 * FRAGMENTS)
    with open(path, "r+b", buffering=0) as file:
        for call, argument in (file.write, bytes(2 * FRAGMENTS)), (file.truncate, 2 * FRAGMENTS):
            try:
                call(argument)
            except OSError as error:
                rig.expect(False, f"{call.__name__} gave: {error.strerror}")
