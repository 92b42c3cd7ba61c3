"""Binding a socket in a directory, or setting its attributes, neither stalls nor fails when another mount moves it, while a rename there waits for its lock."""
import os
import socket
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "0/work/inner").mkdir(parents=True)
    os.chdir(a / "0/work")
    open("file", "w").close()
    here, is_over = os.open(".", os.O_RDONLY), threading.Event()

    def bind(name):
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(name)

    def repeat(*calls):
        try:
            while not is_over.is_set():
                for call, *arguments in calls:
                    began = time.monotonic()
                    call(*arguments)
                    rig.expect(time.monotonic() - began < 5, f"a call took {time.monotonic() - began:.0f} s")
        except OSError as error:
            rig.expect(False, f"a {call.__name__} failed: {error.strerror}")

    loops = [[(os.rename, "file", "inner/file"), (os.rename, "inner/file", "file")], [(os.setxattr, here, "user.note", b"")]]
    loops += [[(bind, name), (os.unlink, name)] for name in "xy"]
    threads = [threading.Thread(target=repeat, args=calls) for calls in loops]
    for thread in threads:
        thread.start()
    for number in range(10):
        time.sleep(0.6)
        if rig.findings:
            break
        (b / f"{number + 1}").mkdir()
        (b / f"{number}/work").rename(b / f"{number + 1}/work")
    is_over.set()
    for thread in threads:
        thread.join()
