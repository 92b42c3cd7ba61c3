"""A pack's PUT that lands after its repeat, the file's removal and a purge stores nothing. Cleanup takes the plug away only once it is old."""
import email.utils
import time

from late_puts import LatePut


def age_by_an_hour(method, path, headers, forward):
    status, headers, body = forward()
    earlier = email.utils.formatdate(time.time() - 3600, usegmt=True)
    return status, [(name, earlier if name.lower() == "last-modified" and "/head" not in path else value) for name, value in headers], body


def run(rig):
    rig.start("--keep", "1d", latency="2")
    late = LatePut(rig, "pack", size=12 << 20)
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    rig.umount("a").check_returncode()
    (rig.mount("b") / "secret").unlink()
    rig.umount("b").check_returncode()
    late.check_purge()

    plugs = (rig.home / "store/b.d/v.d/pack.d").glob
    assert any(plugs("*/*.o"))
    rig.tarn("history", rig.url, "--keep", "off", check=True)
    rig.tarn("gc", rig.url, env=rig.proxy(age_by_an_hour), check=True)
    rig.expect(not any(plugs("*/*.o")), "an hour later, cleanup has left a plug")
