"""`hostname -I` must give the machine's address in a run too. Dev servers and cluster tools look for one that is not on a loopback device."""
from rig import sh


def run(rig):
    rig.start()
    inside = rig.tarn("run", rig.mount("a"), "--", "hostname", "-I", check=True).stdout
    rig.expect(inside == sh("hostname", "-I"), f"`hostname -I` gave {inside.strip()!r}")
