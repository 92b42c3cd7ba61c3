"""A PUT with a secret in it, which is held up on its way until after a purge."""
import os
import signal
import subprocess
import threading

# Flags for a store at which a purge waits 14 s for unanswered requests, and not half an hour.
BRIEF_SIGNATURES = ("--signature-seconds", "5")
# With these, a held PUT would still be good after a purge that did not wait. It waits 44 s.
LASTING_SIGNATURES = ("--signature-seconds", "20")


class LatePut:
    """The first PUT through `env` to a key under `directory` that is large enough to hold `secret`."""

    def __init__(self, rig, directory, size=20000):
        self.rig, self.directory, self.secret = rig, directory, os.urandom(size)
        self.first, self.held, self.released, self.landed = threading.Lock(), *(threading.Event() for _ in range(3))

    def delay(self, method, path, headers, forward):
        is_wanted = method == "PUT" and f"/{self.directory}/" in path and int(headers["Content-Length"]) > 20000
        if is_wanted and self.first.acquire(blocking=False):
            self.held.set()
            self.released.wait()
            print(path, forward()[0])
            self.landed.set()
            return None
        return forward()

    def holders(self):
        pieces = [self.secret[at:at + 64] for at in range(0, len(self.secret), 1 << 19)]
        stored = [path for name in ("store", "log") for path in (self.rig.home / name).rglob("*.o")]
        return [str(path.relative_to(self.rig.home)) for path in stored if any(piece in path.read_bytes() for piece in pieces)]

    def land_during_purge(self):
        """It lands while a purge waits for it, and that purge removes it."""
        rig = self.rig
        assert self.held.is_set(), "no PUT was held up"
        purge = subprocess.Popen([rig.binary, "history", rig.url, "--purge", "--yes"], env=rig.env, stderr=subprocess.PIPE, text=True)
        has_waited = any(line.startswith("Waiting") for line in purge.stderr)
        self.released.set()
        assert self.landed.wait(10)
        rig.expect(has_waited, "the purge did not say that it waits")
        assert self.holders(), "the PUT stored nothing"
        rig.expect(purge.wait() == 0, f"the purge failed: {purge.stderr.read()}")
        rig.expect(not self.holders(), f"after a purge, the secret is in {self.holders()}")
        rig.tarn("fsck", rig.url, "--data", check=True)

    def check_purge(self):
        """It lands after a purge, another mount and a cleanup, and stores nothing."""
        rig = self.rig
        assert self.held.is_set(), "no PUT was held up"
        purge = rig.tarn("history", rig.url, "--purge", "--yes", check=True, timeout=240)
        # The signature may have expired anyway, as while a dead mount's lease ran out.
        rig.expect("Waiting" in purge.stderr, "the purge did not wait")
        rig.expect(not self.holders(), f"the purge left the secret in {self.holders()}")
        (rig.mount("later") / "other").write_text("other")
        rig.umount("later").check_returncode()
        rig.tarn("gc", rig.url, check=True)
        self.released.set()
        assert self.landed.wait(10)
        rig.expect(not self.holders(), f"after a purge, the secret is in {self.holders()}")
        rig.tarn("fsck", rig.url, "--data", check=True)


class StalledCommand(LatePut):
    """A command that is stopped just before it sends the secret, and woken after a purge. It then signs afresh."""

    def stall(self, *words):
        def stop_at_secret(method, path, headers, forward):
            if method == "PUT" and "/repack/" in path and int(headers["Content-Length"]) > 20000 and not self.released.is_set():
                self.command.send_signal(signal.SIGSTOP), self.held.set()
                return None
            return forward()

        self.command = subprocess.Popen([self.rig.binary, *words], env=self.rig.env | self.rig.proxy(stop_at_secret))
        assert self.held.wait(30)

    def check_purge(self):
        rig = self.rig
        rig.tarn("history", rig.url, "--purge", "--yes", check=True)
        rig.expect(not self.holders(), f"the purge left the secret in {self.holders()}")
        self.released.set(), self.command.send_signal(signal.SIGCONT)
        rig.expect(self.command.wait() != 0, "the command that had been overtaken succeeded")
        rig.expect(not self.holders(), f"after a purge, the secret is in {self.holders()}")
        rig.tarn("fsck", rig.url, "--data", check=True)
