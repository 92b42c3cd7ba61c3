//! The table's answers are those of the real calls, whatever changes and whoever stalls.

use std::fs;

use tarn_testbed::wait_until;

use crate::{AS_NOBODY, check, python, shell, testbed};

#[test]
fn after_each_random_change_on_either_mount_every_answer_is_the_real_one() {
    let testbed = &testbed();
    let [here, elsewhere] = testbed.mounts();
    here.run("chmod 777 .");
    let as_nobody = format!("{AS_NOBODY} tarn preload . --");
    for (seed, launcher) in ["tarn preload . --", "tarn run . --", &as_nobody].iter().enumerate() {
        let program = format!(
            r#"
            import contextlib, random
            random.seed({seed})
            roots = [os.getcwd() + '/{seed}/', '{}/{seed}/']
            os.makedirs('{seed}/a/a'); os.chdir('{seed}')
            held, writers, answered = os.open('a/a', os.O_PATH), [], 0
            def path(names=('a', 'a', 'b', 'c', 'long' * 60)):
                return '/'.join(random.choices(names, k=random.randint(1, 3)))
            def write(file):
                os.write(file, b'x' * random.randint(1, 9000))
            changes = [
                lambda root: os.makedirs(root + path()),
                lambda root: os.rmdir(root + path()),
                lambda root: os.unlink(root + path()),
                lambda root: os.rename(root + path(), root + path()),
                lambda root: os.link(root + path(), root + path()),
                lambda root: os.symlink(path(), root + path()),
                lambda root: os.chmod(root + path(), random.choice([0o755, 0o755, 0o700, 0o300, 0o600])),
                lambda root: os.utime(root + path(), ns=(-1, random.getrandbits(60))),
                lambda root: os.truncate(root + path(), random.randint(0, 9000)),
                lambda root: writers.append(os.open(root + path(), os.O_WRONLY | os.O_CREAT | os.O_APPEND)),
                lambda root: writers and write(random.choice(writers)),
                lambda root: writers and os.close(writers.pop()),
            ]
            for _ in range(300):
                with contextlib.suppress(OSError):
                    random.choice(changes)(random.choice(roots))
                # The other mount would commit these by itself, between the two calls of a comparison.
                for file in writers:
                    if os.fstat(file).st_dev != os.fstat(held).st_dev:
                        os.fsync(file)
                for _ in range(3):
                    compare(path())
                odd = path(['a', 'b', '.', '..', 'a/', 'toolong' * 40])
                if not odd.startswith('../..'):
                    compare(roots[0] + odd); compare(odd)
                compare(random.choice(['', '.', 'a', '..']), held)
                answered += is_answered(random.choice('abc'))
            assert answered > 150, answered"#,
            elsewhere.path().display()
        );
        assert_eq!(here.run(&python(testbed, launcher, &program)), "");
    }
}

/// The daemon is stopped past its read lease, while another mount changes the tree. With `late`, callers are also
/// stopped at random instants, many of them between reading the table and returning, and go on only after the change.
#[test]
fn no_kind_of_call_is_stale_when_the_daemon_is_stopped_or_its_callers_are_late() {
    for (is_steward, late_callers) in [(true, 0), (false, 0), (true, 4), (false, 4)] {
        let testbed = &testbed();
        let mut mounts = testbed.mounts::<2>();
        mounts.rotate_left(usize::from(!is_steward));
        let [here, elsewhere] = &mounts;
        let (daemon, elsewhere) = (here.pid(), elsewhere.path().display());
        let program = format!(
            r#"
            import errno, mmap, signal, threading, time
            shell('mkdir -p a/b/d; printf 1 >a/b/f; touch -d @1 a/b; sync a/b')
            b, by_path, opened = os.open('a/b', os.O_PATH), os.open('a/b/f', os.O_PATH), None
            def failure(call, *arguments):
                try:
                    call(*arguments, dir_fd=b)
                except OSError as error:
                    return error.errno
            probes = dict(
                stat_file=lambda: os.stat(os.environ['TARN_TABLE'] + '/a/b/f').st_size == 1,
                stat_file_at=lambda: os.stat('f', dir_fd=b).st_size == 1,
                open_read=lambda: len(os.read(os.open('f', 0, dir_fd=b), 2)) == 1,
                fstat_open_file=lambda: os.fstat(opened).st_size == 1,
                fstat_by_path=lambda: os.fstat(by_path).st_size == 1,
                miss=lambda: failure(os.stat, 'n') == errno.ENOENT,
                open_miss=lambda: failure(os.open, 'n', 0) == errno.ENOENT,
                stat_directory=lambda: os.stat('a/b').st_mtime == 1,
                stat_dot=lambda: os.stat('.', dir_fd=b).st_mtime == 1,
                stat_gone=lambda: not failure(os.stat, 'd'),
                access_gone=lambda: os.access('a/b/d', os.F_OK),
                open_gone=lambda: not failure(os.open, 'd', 0),
                open_path_gone=lambda: not failure(os.open, 'd', os.O_PATH),
                readlink_gone=lambda: failure(os.readlink, 'd') == errno.EINVAL,
            )
            assert all(map(is_answered, ['a/b/f', 'a/b/n', 'a/b/d', 'a/b']))
            opened = os.open('a/b/f', 0)
            assert all(is_old() for is_old in probes.values())

            has_changed, callers = mmap.mmap(-1, 1), []
            for _ in range({late_callers}):
                callers.append(os.fork())
                while not callers[-1]:
                    was_after = has_changed[0]
                    is_old = [probes[name]() for name in ('stat_file', 'stat_dot', 'miss', 'stat_gone')]
                    if was_after:
                        os._exit(any(is_old))
            time.sleep(0.3)
            assert is_answered('a/b/f')
            for process in [*callers, {daemon}]:
                os.kill(process, signal.SIGSTOP)
            os.rmdir('{elsewhere}/a/b/d')
            for name in 'fn':
                with open('{elsewhere}/a/b/' + name, 'a') as file:
                    file.write('2')
            has_changed[0] = 1
            for process in callers:
                os.kill(process, signal.SIGCONT)

            verdicts = []
            def probe(name):
                verdicts.append((name, probes[name]()))
            threads = [threading.Thread(target=probe, args=[name]) for name in list(probes) * 5]
            for thread in threads:
                thread.start()
            time.sleep(0.2)
            os.kill({daemon}, signal.SIGCONT)
            for thread in threads:
                thread.join()
            assert len(verdicts) == len(threads) and not any(is_old for _, is_old in verdicts), verdicts
            assert not any(os.waitpid(process, 0)[1] for process in callers)"#
        );
        check(testbed, here, &program);
    }
}

#[test]
fn a_killed_daemon_voids_its_tables_even_with_no_sentinel_and_the_next_one_is_found() {
    let testbed = &testbed();
    let mount = testbed.mount();
    let (daemon, endpoint) = (mount.pid(), testbed.tarn());
    let variables =
        endpoint.get_envs().filter_map(|(name, value)| Some(format!("{name:?}: {:?},", value?)));
    let (variables, volume) = (String::from_iter(variables), tarn_testbed::VOLUME);
    let program = format!(
        r#"
        import errno, select, signal
        root = os.getcwd()
        shell('mkdir d; echo 1 >d/f')
        assert is_answered('d/f')
        old = table_path()
        death = os.pidfd_open({daemon})
        for child in open('/proc/{daemon}/task/{daemon}/children').read().split():
            os.kill(int(child), signal.SIGKILL)
        os.kill({daemon}, signal.SIGKILL)
        select.select([death], [], [])
        compare('d/f')

        os.chdir('/')
        os.environ.update({{ {variables} }})
        shell(f'umount -l {{root}}; tarn mount {volume} {{root}} --cache-dir $local/next >/dev/null 2>&1')
        try:
            shell(f'echo 22 >{{root}}/d/f')
            assert is_answered(root + '/d/f') and os.stat(root + '/d/f').st_size == 3
            assert not os.path.exists(old)
        finally:
            shell(f'tarn umount {{root}}')
        assert not os.path.exists(root + '/d/f') and not os.path.exists(table_path())"#
    );
    check(testbed, &mount, &program);
}

#[test]
fn an_outsider_learns_of_no_close_that_a_crash_can_take_back() {
    for sign in
        ["os.path.exists('d/sign')", "not os.path.exists('d/old')", "os.stat('d').st_mtime > 1"]
    {
        let testbed = &testbed();
        let mount = testbed.mount();
        mount.run("mkdir d; touch d/old; touch -d @1 d; sync d");
        testbed.set_store(r#"{"latency_ms": "400"}"#);
        let program = format!(
            "
            print(is_answered('d/sign'))
            while not ({sign}): pass
            print('seen')"
        );
        let mut outsider = mount.spawn(&python(testbed, "tarn preload . --", &program));
        assert_eq!(outsider.line().unwrap(), "True");
        let script = "echo saved >file; mv d/old d/sign; stat d d/sign d/old; sleep 600";
        let _run =
            mount.spawn(&shell(testbed, &format!("tarn run . -- sh -c '{script}' &>/dev/null")));
        assert_eq!(outsider.line().unwrap(), "seen");
        mount.crash();
        testbed.set_store(r#"{"latency_ms": "0"}"#);
        assert_eq!(testbed.mount().run("cat file"), "saved");
    }
}

#[test]
fn a_full_table_starts_again_and_a_killed_daemon_leaves_none() {
    let testbed = &testbed();
    let mount = testbed.mount();
    // In a directory that cannot be listed, each absent name takes a record.
    mount.run("mkdir -m 711 d; touch d/f");
    let program = "
        assert is_answered('d/f') and is_answered('d/forgotten') and table_has('forgotten')
        for number in range(150_000):
            assert not os.path.exists(f'd/{number:0180}') and os.path.exists('d/f')
        assert is_answered('d/f') and not table_has('forgotten')
        print(table_path())";
    let path = mount.run(&python(testbed, &format!("tarn preload . -- {AS_NOBODY}"), program));
    assert_eq!(fs::metadata(&path).unwrap().len(), 32 << 20);
    mount.crash();
    wait_until("the table has gone", || !fs::exists(&path).unwrap());
}
