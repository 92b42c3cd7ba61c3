"""A merge is killed after its files are in place. What the target then removes or reverts does not come back with the next.

If it is killed before they are, the next brings them all, even after another fork's merge has cleared up.

Kind: lost-data
"""
import subprocess


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    (parent / "edited").write_text("old"), (parent / "removed").write_text("old"), (parent / "directory").mkdir(0o755)
    subprocess.run(["sync", parent], check=True)
    for name in "fork", "other":
        rig.tarn("fork", rig.url, f"s3://b/{name}", check=True)
    fork = rig.mount("fork", url="s3://b/fork")
    (fork / "secret").write_text("leaked"), (fork / "edited").write_text("new"), (fork / "removed").unlink(), (fork / "directory").chmod(0o700)

    def kill_merge(is_placed):
        def kill_at_the_record(method, path, headers, forward):
            if method != "PUT" or "/merge/" not in path or (parent / "secret").exists() != is_placed:
                return forward()
            if not is_placed:
                forward()
            return merge.kill()

        merge = subprocess.Popen([rig.binary, "merge", "s3://b/fork", parent], env=rig.env | rig.proxy(kill_at_the_record))
        assert merge.wait() == -9

    kill_merge(is_placed=False)
    rig.tarn("merge", "s3://b/other", parent, check=True)
    planned = rig.tarn("merge", "s3://b/fork", parent, "--dry-run").stdout
    if not rig.expect(planned == "M\tdirectory/\nM\tedited\nD\tremoved\nA\tsecret\n", f"after an early kill the plan is {planned!r}"):
        return

    kill_merge(is_placed=True)
    (parent / "secret").unlink(), (parent / "edited").write_text("old"), (parent / "removed").write_text("old"), (parent / "directory").chmod(0o755)
    done = rig.tarn("merge", "s3://b/fork", parent)
    rig.expect(not (parent / "secret").exists(), f"the next merge exited with {done.returncode}, and has brought the secret back")
    rig.expect(done.stdout == "C\tdirectory\nC\tedited\nC\tremoved\nC\tsecret\n", f"it has printed {done.stdout!r}")
