"""One thread reads a disk's file into a mapping with O_DIRECT, while another calls `fsync` and a process looks on. The mapping has each read's bytes, and no `fsync` fails."""
import mmap
import os
import subprocess
import threading

SIZE, VERSIONS, READS = 64 << 10, 50, 10000
ONLOOKER = "import mmap, os, sys\npages = mmap.mmap(os.open(sys.argv[1], 0), 0, prot=mmap.PROT_READ)\nprint(flush=True)\nwhile True: pages[::4096]"


def run(rig):
    rig.start(latency="2")
    mount, wanted = rig.mount("a"), [os.urandom(SIZE) for _ in range(VERSIONS)]
    (rig.home / "source").write_bytes(b"".join(wanted))
    source, target = os.open(rig.home / "source", os.O_RDONLY | os.O_DIRECT), os.open(mount / "target", os.O_RDWR | os.O_CREAT)
    os.fsync(source), os.ftruncate(target, SIZE)
    pages, done = mmap.mmap(target, 0), threading.Event()

    def sync():
        try:
            os.fsync(target)
        except OSError as error:
            rig.expect(False, f"a sync failed: {error.strerror}")

    def keep_syncing():
        while not done.is_set() and not os.environ.get("CONTROL"):
            sync()

    syncer, missing = threading.Thread(target=keep_syncing), 0
    onlooker = subprocess.Popen(["python3", "-c", ONLOOKER, mount / "target"], stdout=subprocess.PIPE)
    assert onlooker.stdout.readline()  # Its `mmap` drops the pages, which is another bug.
    syncer.start()
    for number in range(READS):
        assert os.preadv(source, [pages], number % VERSIONS * SIZE) == SIZE
        missing += pages[:] != wanted[number % VERSIONS]
    done.set(), syncer.join(), onlooker.kill(), sync()
    rig.expect(not missing, f"the mapping lacked the bytes of {missing} reads")
    rig.expect((rig.mount("b") / "target").read_bytes() == wanted[-1], "the saved file lacks bytes")
