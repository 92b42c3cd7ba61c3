"""`tarn mount` and then `tarn umount`, on a machine whose firewall rejects the other mounts' ports, do no harm to a healthy mount that is writing.
"""
import subprocess

from rig import sh

WRITER = "import os, sys; fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(fd, b'work'); print(flush=True); input(); os.close(fd)"


def run(rig):
    rig.start(latency="5")
    healthy = rig.mount("healthy")
    sh(*rig.host("walled"), "nft", """table ip wall {
        chain i { type filter hook input priority 0; ip saddr 10.200.0.2 tcp flags syn / syn,ack reject; }
        chain o { type filter hook output priority 0; ip daddr 10.200.0.2 tcp flags syn / syn,ack reject; }
    }""")
    writer = subprocess.Popen(["python3", "-c", WRITER, healthy / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    writer.stdout.readline()
    try:
        rig.mount("walled")
        rig.umount("walled")
    except RuntimeError:
        print("the mount was refused, as it should be")
    writer.communicate(b"\n")
    rig.expect(writer.returncode == 0, "the healthy mount lost an open file's writes")
