"""One write over more than 262,144 fragments succeeds, and so does a truncation that both keeps and removes that many."""
FRAGMENTS = 263_000


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    half = b"x\0" * FRAGMENTS
    for name, argument, expected in ("write", b"w" * len(half), b"w" * len(half) + half[:-1]), ("truncate", len(half), half):
        rig.fragment(a / name, 2 * FRAGMENTS)
        try:
            with open(a / name, "r+b", buffering=0) as file:
                getattr(file, name)(argument)
        except OSError as error:
            rig.expect(False, f"{name} gave: {error.strerror}")
        rig.expect((b / name).read_bytes() == expected, f"{name} left the wrong bytes")
