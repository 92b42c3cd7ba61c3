"""If keys are rotated in their file, and the store refuses the old ones before the daemon has read it again, a request is sent again with the new ones.

A store that calls the old keys expired is the control.
"""
import os
import time


def run(rig):
    tree, keys = rig.home / "tree", rig.home / "keys"
    tree.mkdir()
    (tree / "file").write_bytes(os.urandom(1 << 20))
    rig.start("--from", tree, latency="1-2")

    def read_after_a_rotation(name, status, code):
        """Returns the error, if any."""
        valid = []

        def rotate(token):
            keys.write_text(f"[default]\naws_access_key_id = tarn\naws_secret_access_key = tarn-secret\naws_session_token = {token}\n")
            valid[:] = [token]

        def check_keys(method, path, headers, forward):
            return forward() if headers["x-amz-security-token"] in valid else (status, [], f"<Error><Code>{code}</Code></Error>".encode())

        rotate("old")
        env = rig.proxy(check_keys) | {"AWS_SHARED_CREDENTIALS_FILE": str(keys)}
        mount = rig.mount(name, env=env, prefix=["env", "-u", "AWS_ACCESS_KEY_ID", "-u", "AWS_SECRET_ACCESS_KEY"])
        time.sleep(2)
        rotate("new")
        try:
            (mount / "file").read_bytes()
        except OSError as error:
            return error.strerror
        finally:
            rig.umount(name)

    assert not read_after_a_rotation("a", 400, "ExpiredToken"), "the control failed"
    error = read_after_a_rotation("b", 403, "InvalidAccessKeyId")
    rig.expect(not error, f"a read failed though good keys were in their file: {error}")
