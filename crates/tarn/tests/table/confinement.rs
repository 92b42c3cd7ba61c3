//! A program is answered as its own credentials, namespaces, root and mounts would have it.

use crate::{AS_NOBODY, check, python, testbed};

#[test]
fn a_table_has_nothing_that_its_readers_may_not_see() {
    let testbed = &testbed();
    let mount = testbed.mount();
    mount.run(
        "mkdir -p closed/open unlisted shown masked; chmod 700 closed; chmod 711 unlisted
         touch closed/open/secret-1 unlisted/{secret-2,guessed} masked/secret-3 shown/{one,sibling}",
    );
    let launcher = format!(
        "export below=$(stat -c %i closed/open masked); tarn preload . -- find . -ls >/dev/null
         tarn preload . -- unshare -m sh -c 'mount -t tmpfs none masked; exec \"$@\"' - {AS_NOBODY}"
    );
    let program = "
        for path in ['closed/open/secret-1', 'closed/absent', 'closed/.', 'masked/secret-3', 'masked']:
            compare(path)
        assert is_answered('shown/one') and is_answered('unlisted/guessed')
        header = memoryview(open(table_path(), 'rb').read(64)).cast('Q')
        secret = f'{header[5]:016x}{header[6]:016x}'
        for ino in os.environ['below'].split():
            os.getxattr('.', f'system.tarn.table1.{secret}{int(ino):016x}any')
        assert table_has('sibling') and not any(table_has(f'secret-{n}') for n in '123')
        assert not os.access(table_path(), os.W_OK) and os.stat(table_path()).st_uid == 0
        assert not os.access(os.path.dirname(table_path()), os.R_OK)";
    assert_eq!(mount.run(&python(testbed, &launcher, program)), "");
}

#[test]
fn a_change_of_credentials_counts_at_once() {
    let testbed = &testbed();
    let program = "
        shell('mkdir -m 700 own; mkdir -m 070 group; chgrp 77 group; touch own/f group/f')
        def expect(*seen):
            for path, is_seen in zip(['own/f', 'group/f'], seen):
                assert os.path.exists(path) == is_seen, (path, seen)
                compare(path); compare(path + '.absent')
        assert is_answered('own/f') and is_answered('group/f')
        os.seteuid(1000); expect(False, False)
        os.seteuid(0); os.setgroups([77]); os.seteuid(1000); expect(False, True)
        assert is_answered('group/f')
        os.seteuid(0); os.setgroups([]); os.setresuid(1000, 0, 0); expect(True, True)
        os.setresuid(0, 0, 0); assert is_answered('group/f')
        if not os.fork():
            assert is_answered('group/f')
            REAL.capset((ctypes.c_uint * 2)(0x20080522, 0), (ctypes.c_uint * 6)())
            expect(True, False); os._exit(0)
        assert os.wait()[1] == 0
        PRELOADED.setfsuid(1000); expect(False, False)
        PRELOADED.setfsuid(0); assert is_answered('own/f')";
    check(testbed, &testbed.mount(), program);
}

#[test]
fn ids_are_those_of_the_user_namespace() {
    let testbed = &testbed();
    let mount = testbed.mount();
    mount.run("chmod 777 .; touch roots others; chown 5:6 others");
    let program = "
        assert is_answered('roots') and is_answered('others')
        compare('roots'); compare('others')
        print(os.stat('roots').st_uid, os.stat('others').st_gid)";
    for (launcher, ids) in [
        ("tarn preload . -- unshare --map-user 7 --map-group 8", "7 65534"),
        (&format!("{AS_NOBODY} tarn run . --"), "65534 65534"),
    ] {
        assert_eq!(mount.run(&python(testbed, launcher, program)), ids);
    }
    for call in ["unshare(0x10000000)", "syscall(272, 0x10000000)"] {
        let program = format!(
            "
            assert is_answered('others') and PRELOADED.{call} == 0
            assert os.stat('others').st_uid == 65534"
        );
        check(testbed, &mount, &program);
    }
}

#[test]
fn another_time_namespace_gets_no_table() {
    let testbed = &testbed();
    let program = "
        assert is_answered('absent') and PRELOADED.unshare(0x80) == 0
        with open('/proc/self/timens_offsets', 'w') as offsets:
            offsets.write('boottime -5 0')
        if not os.fork():
            os._exit(is_answered('absent'))
        assert os.wait()[1] == 0 and is_answered('absent')";
    check(testbed, &testbed.mount(), program);
}

#[test]
fn mounts_that_others_make_inside_the_tree_count_at_once() {
    let testbed = &testbed();
    let program = "
        shell('mkdir -p d/over d/beside part/below $local/part; touch d/over/under d/file; echo 1 >$local/file')
        paths = ['d/over', 'd/over/under', 'd/over/new', 'd/over/..', 'd/file', os.getcwd() + '/d/over/under']
        assert all(map(is_answered, paths))
        for change in [
            'mount -t tmpfs none d/over; touch d/over/new',
            'mount --bind $local/file d/file',
            'umount d/over d/file',
        ]:
            shell(change)
            for path in paths:
                compare(path)
            assert is_answered('d/beside')
        shell('mount --bind part $local/part')
        os.chdir(os.environ['local'] + '/part/below')
        for path in ['.', '..', '../../file', '../../d']:
            compare(path)
        shell('mount -t tmpfs none $TARN_TABLE')
        assert not os.path.exists(paths[-1])";
    let said = testbed.mount().run(&python(testbed, "tarn preload . -- unshare -m", program));
    assert_eq!(said, "");
}

#[test]
fn no_path_leads_out_of_a_chroot() {
    let testbed = &testbed();
    let program = "
        shell('mkdir -p jail/cell; touch outside')
        paths = [os.getcwd() + '/outside', '../../outside']
        os.chdir('jail/cell')
        assert all(map(is_answered, paths)) and all(map(os.path.exists, paths))
        assert REAL.chroot(b'..') == 0
        assert not any(map(os.path.exists, paths))";
    check(testbed, &testbed.mount(), program);
}
