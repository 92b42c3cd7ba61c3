//! Builds the preloaded library, which the program carries inside itself.
//!
//! `cargo install` installs nothing but programs, and stable Cargo cannot hand one package another's shared object.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    let variable = |name| env::var(name).expect("Cargo sets it");
    let out = variable("OUT_DIR");
    let library = Path::new(&out).join("libtarn_preload.so");
    println!("cargo::rerun-if-changed=../table/src");
    println!("cargo::rerun-if-changed=../preload");
    if variable("TARGET") != "x86_64-unknown-linux-gnu" {
        return std::fs::write(library, []).expect("the directory is ours");
    }
    let compile = |name: &str, options: &[&str]| {
        let mut rustc = Command::new(variable("RUSTC"));
        rustc.arg(format!("../{name}/src/lib.rs")).arg(format!("--crate-name=tarn_{name}"));
        rustc.args(["--edition=2024", "-Copt-level=2", "-Cpanic=abort", "-Ccodegen-units=1"]);
        rustc.args(["--target", &variable("TARGET"), "--out-dir", &out, "-L", &out]);
        rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
        assert!(rustc.args(options).status().expect("rustc runs").success());
    };
    compile("table", &["--crate-type=rlib"]);
    compile(
        "preload",
        &[
            "--crate-type=cdylib",
            "--extern=tarn_table",
            "-Clto",
            // A thread that is cancelled unwinds through it.
            "-Cforce-unwind-tables",
            "-Cstrip=symbols",
            "-Clink-args=-nostartfiles -Wl,-z,norelro,-T,../preload/library.ld",
        ],
    );
}
