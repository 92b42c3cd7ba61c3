//! What holds only for an upgrade.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, kill_process};
use tarn_testbed::{Signal, Testbed, VOLUME, run_script, succeed, wait_until};

use crate::{Change, Program, TARN, in_both_roles};

#[test]
fn unsaved_writes_carry_on() {
    in_both_roles(Change::Upgrade, |testbed, here, there| {
        here.run("echo old >rewritten");
        let mut program = Program::start(
            testbed,
            here,
            "
            files = new('plain'), new('log', os.O_APPEND), new('rewritten', os.O_TRUNC)
            for file in files: os.write(file, b'one ')
            pause()
            for file in files: os.write(file, b'two\\n'); os.close(file)",
        );
        here.upgrade();
        program.go_on();
        assert_eq!(there.run("cat plain log rewritten"), "one two\none two\none two");
    });
}

#[test]
fn no_call_fails_or_takes_effect_twice_while_many_are_under_way() {
    in_both_roles(Change::Upgrade, |testbed, here, _| {
        let mut program = Program::start(
            testbed,
            here,
            "
            from concurrent.futures import ThreadPoolExecutor
            def repeat(step):
                count = 0
                while not stop.is_set(): step(count); count += 1; time.sleep(0.002)
                return count
            def name(count):
                os.mkdir(f'd/{count}'); os.close(new(f'd/{count}/f', os.O_EXCL))
                os.rename(f'd/{count}/f', f'd/{count}.f'); os.rmdir(f'd/{count}')
            def large(count):
                assert os.pwrite(big, bytes([count % 256]) * 3000000, 0) == 3000000; time.sleep(0.02)
            os.mkdir('d'); log, big, stop = new('log', os.O_APPEND), new('big'), threading.Event()
            work = ThreadPoolExecutor(3).map(repeat, [name, lambda count: os.write(log, b'%d\\n' % count), large])
            pause()
            stop.set(); names, lines, larges = work
            assert sorted(os.listdir('d')) == sorted(f'{count}.f' for count in range(names))
            assert list(map(int, open('log'))) == list(range(lines))
            assert open('big', 'rb').read() == bytes([(larges - 1) % 256]) * 3000000",
        );
        (0..8).for_each(|_| here.upgrade());
        program.go_on();
    });
}

#[test]
fn the_daemon_becomes_the_build_that_asks_and_its_death_still_ends_the_mount() {
    let testbed = Testbed::with_volume(TARN);
    let (other, mut mount) = (testbed.mount(), testbed.mount());
    let copy = testbed.scratch().join("newer");
    fs::copy(TARN, &copy).unwrap();
    mount.run(&format!("{} upgrade .", copy.display()));
    mount.follow_pid_file();
    assert_eq!(fs::read_link(format!("/proc/{}/exe", mount.pid())).unwrap(), copy);
    assert_eq!(fs::read_to_string(format!("/proc/{}/comm", mount.pid())).unwrap(), "tarn\n");
    let mut holder = mount.spawn("flock lock sh -c 'echo held; sleep 600'");
    holder.line().unwrap();
    mount.kill();
    other.run("flock --wait 25 lock true");
    assert_eq!(fs::read(mount.join("lock")).unwrap_err().raw_os_error(), Some(libc::ENOTCONN));
}

#[test]
fn if_the_new_daemon_cannot_start_the_old_one_goes_on() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = testbed.mount();
    let refusal = |program: &str| mount.run(&format!("! {program} upgrade . 2>&1"));
    fs::copy(TARN, mount.join("tarn")).unwrap();
    assert!(refusal("./tarn").contains("is in the mount"));
    testbed.set_store(r#"{"down": true}"#);
    let output = testbed.tarn().arg("upgrade").arg(mount.path()).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("old daemon goes on"), "{complaint}");
    testbed.set_store(r#"{"down": false}"#);
    mount.run("echo still >file");
    assert!(Path::new(&format!("/proc/{}/fd/0", mount.pid())).exists());
    mount.upgrade();
}

#[test]
fn a_build_that_passes_its_trial_and_then_fails_gives_way_to_the_old_one() {
    let testbed = Testbed::with_volume(TARN);
    let mut mount = testbed.mount();
    run_script(
        testbed.scratch(),
        r#"cc -xc -include stdio.h -o broken - <<<'int main() { return puts("inherits 2"); }'"#,
    );
    let text = format!(
        "
        import socket
        file = new('file'); os.write(file, b'one '); device = os.fstat(file).st_dev
        control = socket.socket(socket.AF_UNIX); control.connect(f'/run/tarn/{{os.major(device)}}:{{os.minor(device)}}')
        control.send(b'upgrade\\n'); control.recv(1)
        socket.send_fds(control, [b'>'], [os.open({:?}, os.O_PATH)])
        assert control.recv(1000) == b''
        os.write(file, b'two'); os.close(file)",
        testbed.scratch().join("broken")
    );
    Program::start(&testbed, &mount, &text);
    mount.follow_pid_file();
    assert_eq!(testbed.start_cold([mount]).run("cat file"), "one two");
}

#[test]
fn a_command_in_the_foreground_stays_and_passes_on_its_signal() {
    let testbed = Testbed::with_volume(TARN);
    let [tree, pid_file] = ["tree", "pid"].map(|name| testbed.scratch().join(name));
    fs::create_dir(&tree).unwrap();
    let mut command = testbed.tarn();
    command.args(["mount", VOLUME, "tree", "--foreground", "--pid-file", "pid"]);
    command.args(["--cache-size", "0", "--listen", "127.0.0.1:0"]);
    let mut front = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has mounted", || pid_file.exists());
    (0..2).for_each(|_| _ = succeed(testbed.tarn().args(["upgrade", "tree"])));
    fs::write(tree.join("file"), "saved").unwrap();
    assert!(front.try_wait().unwrap().is_none());
    kill_process(Pid::from_child(&front), Signal::TERM).unwrap();
    assert!(front.wait().unwrap().success());
    assert!(!pid_file.exists() && !tree.join("file").exists());
    assert_eq!(testbed.mount().run("cat file"), "saved");
}
