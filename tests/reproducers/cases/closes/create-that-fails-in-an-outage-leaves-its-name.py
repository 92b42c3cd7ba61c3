"""A create that is under way as an outage begins leaves no file if it fails. With O_EXCL that would be a lock file which nobody holds."""
import errno
import os
import resource
import threading
import time

CREATORS = 32


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    point = rig.mount("a")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    failed, is_over = [], threading.Event()

    def create(directory):
        """Closes nothing, since the outage would then find it in a close."""
        for number in range(400):
            try:
                os.open(directory / str(number), os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            except OSError as error:
                return error.errno == errno.EIO and failed.append(directory / str(number))
            if is_over.wait(0.004):
                return

    directories = [point / str(number) for number in range(CREATORS)]
    for directory in directories:
        directory.mkdir()
    threads = [threading.Thread(target=create, args=[directory], daemon=True) for directory in directories]
    for thread in threads:
        thread.start()
    time.sleep(0.2)
    rig.control(down=True)
    end = time.monotonic() + 44
    for thread in threads:
        thread.join(max(0, end - time.monotonic()))
    is_over.set()
    rig.control(down=False)
    left = sum(map(os.path.exists, failed))
    rig.expect(not left, f"{left} of {len(failed)} creates that gave EIO left their files")
