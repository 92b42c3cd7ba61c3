"""Every command refuses a missing key, a wrong key, and a key for a volume that has none. It says which, and stores nothing."""
from secrecy import key_file, stored


def run(rig):
    key, wrong = key_file(rig, "own", 1), key_file(rig, "wrong", 2)
    rig.start("--key-file", key, latency="0-1")
    rig.tarn("snapshot", rig.url, "kept", "--key-file", key, check=True)
    rig.tarn("create", "s3://b/clear", check=True)
    rig.tarn("snapshot", "s3://b/clear", "kept", check=True)
    (point := rig.home / "point").mkdir()
    before = stored(rig)
    for url, flags, words in [(rig.url, [], "no key was given"), (rig.url, ["--key-file", wrong], "under another key"),
                              ("s3://b/clear", ["--key-file", key], "it is not encrypted")]:
        mount = [point, "--log-file", rig.home / "log", "--cache-size", "0"]
        commands = [["mount", url, *mount], ["mount", url, "--read-only", *mount], ["mount", f"{url}@kept", *mount], ["mount", f"{url}@now", *mount],
                    ["status", url], ["fsck", url], ["gc", url], ["export", url, rig.home / "out"], ["history", url], ["history", url, "--purge", "--yes"],
                    ["fork", url, "s3://b/new"], ["fork", f"{url}@kept", "s3://b/new"], ["copy", url, "s3://b/new"], ["detach", url],
                    ["snapshot", url, "more"], ["snapshot", url, "--list"], ["snapshot", url, "kept", "--delete"], ["diff", f"{url}@kept", url],
                    ["rollback", url, "--to", "kept"], ["quota", url], ["quota", url, "1GB"], ["level", url], ["read-only-keys", url, "on"],
                    ["expel", url, "worker"], ["move-log", url, "--remove"], ["destroy", url, "--yes"]]
        for command in commands:
            done = rig.tarn(*command, *flags)
            rig.expect(done.returncode == 5 and words in done.stderr, f"{command} with {flags}: {done.returncode}, {done.stderr}")
        rig.expect(rig.tarn("create", url, *flags).returncode == 4, f"{url} was not found to exist")
        rig.expect(words in rig.tarn("list", url, *flags).stdout, f"the list does not say {words}")
    rig.expect(stored(rig) == before, "the store has changed")
