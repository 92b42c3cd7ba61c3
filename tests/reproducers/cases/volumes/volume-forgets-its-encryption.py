"""A volume is made with a server-side encryption key. Every later write to it, to its fast log and to its snapshots and forks asks for that key,
whatever the settings of the mount or the command. Only `tarn fork` and `tarn rekey` take another from their settings.
"""
import os

METHOD, KEY = "x-amz-server-side-encryption", "x-amz-server-side-encryption-aws-kms-key-id"


def run(rig):
    puts = []

    def note(method, path, headers, forward):
        # That write can never succeed, and is made before the head has been read.
        if method == "PUT" and not path.endswith("/probe/permission"):
            puts.append((path, headers[METHOD], headers[KEY]))
        return forward()

    def check(step, **keys):
        """Each of `keys` is the beginning of some paths, with _ for a slash, and the key that writes to those must name."""
        seen = list(puts)
        del puts[:len(seen)]
        for start, key in keys.items():
            asked = {(method, named) for path, method, named in seen if path.startswith(f"/{start.replace('_', '/')}/")}
            rig.expect(asked == {("aws:kms", key)}, f"{step}: the writes under {start} asked for {asked}, and not for {key}")

    def write(url, **env):
        mount = rig.mount("a", url=url, env=env)
        (mount / "small").write_text("text")
        (mount / "large").write_bytes(os.urandom(10 << 20))
        assert rig.umount("a").returncode == 0

    def key(name):
        return {"AWS_SERVER_SIDE_ENCRYPTION": "aws:kms", "AWS_SSE_KMS_KEY_ID": name}

    rig.start(latency="1")
    rig.env |= rig.proxy(note, shows_probes=True)
    url = "s3://b/secret"
    rig.tarn("create", url, "--log", "s3://fast/one", env=key("tenant") | {"TARN_LOG_SSE_KMS_KEY_ID": "zonal"}, check=True)
    check("create", b_secret="tenant", fast_one="zonal")
    write(url)
    check("a mount without the setting", b_secret="tenant", fast_one="zonal")
    write(url, **key("fleet"))
    check("a mount with another key", b_secret="tenant", fast_one="zonal")
    for command in ["gc", url], ["quota", url, "1GB"], ["snapshot", url, "s"]:
        rig.tarn(*command, check=True)
        check(command[0], b_secret="tenant")
    rig.mount("s", url=f"{url}@s"), rig.umount("s")
    check("a mount of a snapshot", b_secret="tenant")
    rig.tarn("move-log", url, "--to", "s3://fast/two", check=True)
    check("move-log", b_secret="tenant", fast_two="zonal")

    rig.tarn("fork", f"{url}@s", "s3://other/heir", "--log", "s3://fast/three", check=True)
    write("s3://other/heir")
    check("a fork", b_secret="tenant", other_heir="tenant", fast_three="zonal")
    (rig.mount("f", "--fork-of", f"{url}@s", url="s3://b/mounted") / "small").write_text("text")
    assert rig.umount("f").returncode == 0
    check("a fork that its mount makes", b_secret="tenant", b_mounted="tenant")
    rig.tarn("fork", url, "s3://b/own", env=key("second"), check=True)
    write("s3://b/own")
    check("a fork with a key of its own", b_secret="tenant", b_own="second")
    rig.tarn("destroy", "s3://b/own", "--yes", check=True)
    check("destroy", b_own="second")

    rig.tarn("snapshot", rig.url, "s", check=True)
    for number, template in enumerate([rig.url, f"{rig.url}@s"]):
        rig.tarn("fork", template, f"s3://b/tenant{number}", env=key("guest"), check=True)
        rig.expect(not any(named for path, _, named in puts if path.startswith("/b/v/")), f"a fork's key was used on {template}")
        check("a fork of a volume that has no key", **{f"b_tenant{number}": "guest"})

    write(rig.url, **key("late"))
    write(rig.url)
    check("a volume that was first given a key by a mount", b_v="late")
    if not rig.findings:
        rig.expect(rig.tarn("rekey", url).returncode, "`tarn rekey` dropped the key for want of a setting")
        rig.tarn("rekey", url, env=key("new"), check=True)
        write(url)
        check("rekey", b_secret="new", fast_two="new")
        rig.tarn("fork", f"{url}@s", "s3://b/restored", check=True)
        write("s3://b/restored")
        check("a fork of a snapshot from before the rekey", b_restored="new")
        rig.tarn("fork", f"{rig.url}@s", "s3://b/later", check=True)
        check("a fork of a snapshot from before the first key", b_v="late", b_later="late")
