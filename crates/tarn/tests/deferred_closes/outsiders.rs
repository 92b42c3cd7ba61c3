//! Each way in which the volume could tell a program in no run of a close inside one. That close must survive a crash at
//! the very moment when the outsider has heard.

use std::fs;
use std::process::Stdio;

use tarn_testbed::{Mount, Testbed, succeed};

use crate::{Rig, TARN, begin_run, member};

const PRELUDE: &str = r#"
import ctypes, fcntl, mmap, os, subprocess, sys, tempfile, time
def until(condition):
    while not condition(): pass
def works(call, *arguments):
    try: call(*arguments); return True
    except (BlockingIOError, FileNotFoundError): return False
def watch(path, mask):
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init()
    assert libc.inotify_add_watch(watcher, path.encode(), mask) > 0
    return watcher
def mapped():
    return mmap.mmap(os.open("signs/file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
def file():
    return os.open("signs/file", os.O_RDWR)
def narrow_reader(opening):
    """A 32-bit program that has got `fd` by these statements, and ends once it has read from that."""
    source = """
    static long call(long number, long a, long b, long c) {
        __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
        return number;
    }
    enum { EXIT = 1, READ = 3, WRITE = 4, OPEN = 5, INOTIFY_INIT = 291, ADD_WATCH = 292 };
    static char bytes[4096];
    void _start(void) { long fd; %s; call(WRITE, 1, (long)bytes, 1); call(EXIT, call(READ, fd, (long)bytes, 4096) <= 0, 0, 0); }
    """ % opening
    with tempfile.TemporaryDirectory() as top:
        flags = "-m32 -nostdlib -static -fno-pie -fno-stack-protector -xc -".split()
        subprocess.run(["cc", *flags, "-o", top + "/reader"], input=source, text=True, check=True, cwd=top)
        reader = subprocess.Popen([top + "/reader"], stdout=subprocess.PIPE)
    assert reader.stdout.read(1)
    return reader
"#;

/// Python for the two sides. Each first gets ready. Then the member closes a file and tells, and the outsider listens.
#[derive(Default)]
struct Channel<'a> {
    member_prepares: &'a str,
    tell: &'a str,
    outsider_prepares: &'a str,
    listen: &'a str,
}

#[derive(Clone, Copy, PartialEq)]
enum Outsider {
    /// On the run's mount, and ready before it begins.
    Earlier,
    Later,
    OnAnotherMount,
}

const HERE: &[Outsider] = &[Outsider::Earlier, Outsider::Later];
const ANYWHERE: &[Outsider] = &[Outsider::Earlier, Outsider::Later, Outsider::OnAnotherMount];

impl Channel<'_> {
    fn check(&self, outsiders: &[Outsider]) {
        outsiders.iter().for_each(|outsider| self.check_one(*outsider));
    }

    fn check_one(&self, outsider: Outsider) {
        let Self { member_prepares, tell, outsider_prepares, listen } = self;
        let testbed = Testbed::with_volume(TARN);
        let here = testbed.mount();
        let other = (outsider == Outsider::OnAnotherMount).then(|| testbed.mount());
        let there = other.as_ref().unwrap_or(&here);
        here.run("mkdir work signs signs/old; echo 0 > signs/file; mkfifo signs/fifo; sync .");
        testbed.set_store(r#"{"latency_ms": "200"}"#);

        let run = (outsider != Outsider::Earlier).then(|| begin_run(&here));
        let mut listener = there.spawn(&format!(
            "python3 -u - <<'END'\n{PRELUDE}\n{outsider_prepares}\nprint('ready')\n{listen}\n\
             for daemon in {{{}, {}}}: os.kill(daemon, 9)\nprint('heard')\nEND",
            here.pid(),
            there.pid(),
        ));
        assert_eq!(listener.line().as_deref(), Some("ready"));
        let run = run.unwrap_or_else(|| begin_run(&here));
        let script = format!(
            "{PRELUDE}\n{member_prepares}\nwith open('work/saved', 'w') as saved: saved.write('whole')\n\
             {tell}\nsys.stdin.read()"
        );
        let mut teller = member(&run, &here, "python3", &script);
        let mut teller = teller.stdin(Stdio::piped()).spawn().unwrap();
        assert_eq!(listener.line().as_deref(), Some("heard"));
        teller.wait().unwrap();

        drop((run, listener));
        [&here, there].into_iter().for_each(Mount::wait_for_exit);
        testbed.set_store(r#"{"latency_ms": "0"}"#);
        assert_eq!(fs::read_to_string(testbed.mount().join("work/saved")).unwrap(), "whole");
    }
}

fn check_calls(tell: &str, heard: &str) {
    let listen = &format!("until(lambda: {heard})");
    Channel { tell, listen, ..Channel::default() }.check(&ANYWHERE[1..]);
}

#[test]
fn by_the_file_itself() {
    check_calls("", "os.path.exists('work/saved') and os.path.getsize('work/saved')");
}

#[test]
fn by_a_later_name() {
    check_calls("os.mkdir('signs/done')", "'done' in os.listdir('signs')");
}

#[test]
fn by_a_later_removal() {
    check_calls("os.unlink('signs/file')", "not works(os.stat, 'signs/file')");
}

#[test]
fn by_a_name_that_the_kernel_has_cached() {
    let tell = "os.stat('signs/old'); os.rename('signs/old', 'signs/new')";
    check_calls(tell, "works(os.open, 'signs/new', os.O_PATH)");
}

#[test]
fn by_the_attributes_of_a_directory() {
    check_calls("os.mkdir('signs/done')", "os.stat('signs').st_nlink > 3");
}

#[test]
fn by_a_write_that_is_only_staged() {
    check_calls(
        "os.write(os.open('signs/file', os.O_WRONLY | os.O_APPEND), b'more')",
        "os.stat('signs/file').st_size > 2",
    );
}

#[test]
fn by_a_page_that_the_member_has_filled() {
    Channel {
        member_prepares: "pages = mapped()",
        tell: "sign = file(); os.write(sign, b'1'); pages[0]; os.close(sign)",
        outsider_prepares: "pages = mapped()",
        listen: "until(lambda: time.sleep(0.05) or pages[:1] == b'1')",
    }
    .check(ANYWHERE);
}

#[test]
fn by_a_store_to_a_page_that_the_member_maps_after_its_close() {
    Channel {
        tell: "pages = mmap.mmap(file(), 1); pages[:] = b'1'",
        outsider_prepares: "pages = mapped(); pages[0]",
        listen: "until(lambda: pages[:1] == b'1')",
        ..Channel::default()
    }
    .check(HERE);
}

#[test]
fn by_dnotify_of_a_write_in_the_directory() {
    Channel {
        member_prepares: "sign = file()",
        tell: "os.write(sign, b'1')",
        outsider_prepares: "import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO]); \
            fcntl.fcntl(os.open('signs', 0), fcntl.F_NOTIFY, fcntl.DN_MODIFY)",
        listen: "signal.sigwait([signal.SIGIO])",
    }
    .check(HERE);
}

fn check_lock(opening: &str, lock: &str, outsiders: &[Outsider]) {
    let is_free = format!(
        "works({lock}, held, fcntl.LOCK_EX | fcntl.LOCK_NB) and works({lock}, held, fcntl.LOCK_UN)"
    );
    Channel {
        member_prepares: &format!(
            "held = {opening}; {lock}(held, fcntl.LOCK_EX); until(lambda: os.path.exists('seen'))"
        ),
        tell: &format!("{lock}(held, fcntl.LOCK_UN)"),
        outsider_prepares: &format!("held = {opening}"),
        listen: &format!(
            "until(lambda: not ({is_free})); os.mkdir('seen'); until(lambda: {is_free})"
        ),
    }
    .check(outsiders);
}

#[test]
fn by_the_end_of_a_lock() {
    check_lock("file()", "fcntl.lockf", ANYWHERE);
}

#[test]
fn by_the_end_of_a_lock_on_a_directory() {
    check_lock("os.open('signs', os.O_RDONLY)", "fcntl.flock", HERE);
}

#[test]
fn by_a_fifo() {
    let opening = "fifo = os.open('signs/fifo', os.O_RDWR)";
    Channel {
        member_prepares: opening,
        tell: "os.write(fifo, b'1')",
        outsider_prepares: opening,
        listen: "os.read(fifo, 1)",
    }
    .check(HERE);
}

#[cfg(target_arch = "x86_64")]
#[test]
fn by_a_fifo_or_a_watch_of_a_32_bit_program() {
    let listen = "assert reader.wait() == 0";
    Channel {
        member_prepares: "fifo = os.open('signs/fifo', os.O_RDWR)",
        tell: "os.write(fifo, b'1')",
        outsider_prepares: r#"reader = narrow_reader('fd = call(OPEN, (long)"signs/fifo", 2, 0)')"#,
        listen,
    }
    .check(HERE);
    let outsider_prepares = r#"reader = narrow_reader('call(ADD_WATCH, fd = call(INOTIFY_INIT, 0, 0, 0), (long)"work", 8)')"#;
    Channel { outsider_prepares, listen, ..Channel::default() }.check(HERE);
}

#[test]
fn by_the_path_of_its_working_directory_or_open_file() {
    let tell = "os.rename('signs', 'done')";
    let (outsider_prepares, listen) =
        ("os.chdir('signs/old')", "until(lambda: '/done' in os.getcwd())");
    Channel { tell, outsider_prepares, listen, ..Channel::default() }.check(HERE);
    let outsider_prepares = "link = f'/proc/self/fd/{file()}'";
    let listen = "until(lambda: '/done' in os.readlink(link))";
    for tell in [tell, "os.rename('signs/file', 'done')"] {
        Channel { tell, outsider_prepares, listen, ..Channel::default() }.check(HERE);
    }
}

fn check_watch(tell: &str, (path, mask): (&str, u32), outsiders: &[Outsider]) {
    let outsider_prepares = &format!("watcher = watch('{path}', {mask})");
    let listen = "os.read(watcher, 4096)";
    Channel { tell, outsider_prepares, listen, ..Channel::default() }.check(outsiders);
}

#[test]
fn by_a_watch_for_the_close() {
    check_watch("", ("work", libc::IN_CLOSE_WRITE), HERE);
}

#[test]
fn by_a_watch_for_a_later_name() {
    check_watch("os.mkdir('signs/done')", ("signs", libc::IN_CREATE), ANYWHERE);
}

#[test]
fn by_a_watch_for_a_later_write_or_open() {
    check_watch("os.write(file(), b'1')", ("signs", libc::IN_MODIFY), HERE);
    check_watch("open('signs/file')", ("signs/file", libc::IN_OPEN), HERE);
}

#[test]
fn a_watch_of_its_own_or_one_elsewhere_does_not_slow_a_run() {
    let rig @ Rig { fill, testbed, .. } = &Rig::new();
    let mount = testbed.mount();
    mount.run("mkdir work signs");
    let mut outsider = mount.spawn(&format!(
        "python3 -u - <<'END'\n{PRELUDE}\nwatch('signs', 0xfff); print(); time.sleep(600)\nEND"
    ));
    outsider.line().unwrap();
    let run = begin_run(&mount);
    let script = format!(
        "{PRELUDE}\nwatch('work', 0xfff); time.sleep(2); assert not os.system('{fill} work')"
    );
    assert!(!rig.waits(&mount, || drop(succeed(&mut member(&run, &mount, "python3", &script)))));
}
