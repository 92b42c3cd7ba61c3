"""Two untraced mounts each rename a file in the root that the other is writing. Both succeed, even if the daemons cannot open a file by its number."""
from crossed_renames import WITHOUT_OTHER_WAYS, cross, saved_file


def run(rig):
    rig.start(latency="2")
    for label, prefix in ("untraced", rig.without_tracing()), ("unprivileged", WITHOUT_OTHER_WAYS):
        one, two = (rig.mount(f"{label}-{number}", prefix=prefix) for number in (1, 2))
        x, y = f"{label}-x", f"{label}-y"
        cross(rig, [saved_file(one / x), saved_file(two / y)], [(two / x, two / f"{x}.moved"), (one / y, one / f"{y}.moved")])
