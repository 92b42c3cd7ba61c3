"""A bulk delete answers `SlowDown` key by key. Only those keys are sent again, since each counts against the store's limit."""
import re

AT_ONCE = 20


def run(rig):
    rig.start(latency="0-1")
    mount, sent = rig.mount("a"), []
    for number in range(100):
        (mount / str(number)).write_text("saved")
    rig.kill("a")

    def throttle(method, path, headers, forward):
        keys = re.findall(rb"<Key>(.*?)</Key>", forward.body) if method == "POST" else []
        sent.append(len(keys))
        if len(keys) <= AT_ONCE:
            return forward()
        forward()
        errors = (b"<Error><Key>%s</Key><Code>SlowDown</Code><Message>Reduce your rate.</Message></Error>" % key for key in keys[AT_ONCE:])
        deleted = (b"<Deleted><Key>%s</Key></Deleted>" % key for key in keys[:AT_ONCE])
        return 200, [], b"<DeleteResult>" + b"".join([*deleted, *errors]) + b"</DeleteResult>"

    done = rig.tarn("gc", rig.url, env=rig.proxy(throttle))
    large = [count for count in sent if count > AT_ONCE]
    rig.expect(done.returncode == 0 and large, f"gc sent {large}, and said {done.stderr}")
    rig.expect(large == list(range(large[0], AT_ONCE, -AT_ONCE)), f"the deletions had {large} keys")
