//! The workspace's C programs, and the answers that they must give.
//!
//! A program's answer depends on the revision of its header that every one of its objects saw, on
//! the package that the round installed, and on every byte that it reads. So a stale stat, a stale
//! read or a lost write anywhere between the editor and the tester shows up as a wrong number.

use std::fmt::Write;

use super::{FILES_PER_DEPENDENCY, LARGE_FILES, MEBIBYTE, SmallFile, Workspace};
use crate::seeded::{EMPTY_CHECKSUM, Seeded, checksum};

const TESTS_PER_PROGRAM: usize = 5;
const DEPENDENCY_FILES_PER_TEST: usize = 10;
const LARGE_BYTES_PER_TEST: usize = 256 * 1024;
const COMMON_HEADERS: usize = 10;
const FUNCTIONS_PER_UNIT: usize = 12;

#[derive(Clone, Copy)]
pub(crate) struct Program<'a> {
    workspace: &'a Workspace,
    number: usize,
}

/// A shell command, and what it must leave in its log.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Test {
    pub(crate) command: String,
    pub(crate) log: SmallFile,
}

impl Workspace {
    pub(crate) fn program(&self, number: usize) -> Program<'_> {
        Program { workspace: self, number }
    }

    pub(super) fn build_rules(&self) -> Vec<SmallFile> {
        let file = |path: &str, text: &str| SmallFile { path: path.into(), text: text.into() };
        let mut files = vec![
            file(".gitignore", "/build\n/data\n/deps\n"),
            file("Makefile", include_str!("rules.mk")),
        ];
        files.extend((0..COMMON_HEADERS).map(|index| {
            let SmallFile { path, text } = self.small_file(format!("include/common{index}.h"));
            SmallFile { path, text: format!("/* {text} */\n#include <stdint.h>\n") }
        }));
        files
    }
}

impl Program<'_> {
    pub(crate) fn executable(self) -> String {
        format!("build/program{}/run", self.number)
    }

    pub(crate) fn objects(self) -> impl Iterator<Item = String> {
        let units = self.units().map(|unit| format!("unit{unit}")).chain(["main".to_owned()]);
        units.map(move |unit| format!("build/program{}/{unit}.o", self.number))
    }

    /// The two files that the editor saves in `round`. Every unit includes the first.
    pub(crate) fn edits(self, round: usize) -> [SmallFile; 2] {
        let mut header = format!("#include <stdint.h>\n#define REVISION {round}\n");
        let mut calls = String::new();
        for unit in self.units() {
            _ = writeln!(header, "uint64_t unit{unit}(uint64_t value);");
            _ = writeln!(calls, "    value = unit{unit}(value);");
        }
        let package = match round {
            0 => "#define PACKAGE_VERSION 0".to_owned(),
            _ => format!("#include \"{}\"", self.workspace.package_file(round, 0).path),
        };
        let main = include_str!("main.c.in")
            .replace("@PACKAGE@", &package)
            .replace("@CALLS@", &calls)
            .replace("@LARGE_BYTES@", &LARGE_BYTES_PER_TEST.to_string());
        [self.source("program.h", header), self.source("main.c", main)]
    }

    /// The tests of this program, as the `position`th of those that `round` edited.
    pub(crate) fn tests(self, round: usize, position: usize) -> impl Iterator<Item = Test> {
        (0..TESTS_PER_PROGRAM).map(move |case| self.test(round, position, case))
    }

    fn test(self, round: usize, position: usize, case: usize) -> Test {
        let workspace = self.workspace;
        let mut choices = self.choices(&format!("test{case}"));
        let (large_path, large) = workspace.large_file(choices.below(LARGE_FILES));
        let offset = choices.below(workspace.large_file_mb) * MEBIBYTE;
        let first = self.pick_dependency(&mut choices) * FILES_PER_DEPENDENCY;
        let mut inputs = vec![self.fixture(case)];
        inputs.extend((1..=DEPENDENCY_FILES_PER_TEST).map(|n| workspace.dependency(first + 3 * n)));
        // Between them, a round's tests read the whole of the new package.
        let share = (position * TESTS_PER_PROGRAM + case..workspace.package_files)
            .step_by(workspace.programs_per_round * TESTS_PER_PROGRAM);
        inputs.extend(share.map(|index| workspace.package_file(round, index)));

        let mut command = format!("{} {large_path} {offset}", self.executable());
        let mut sum = checksum(EMPTY_CHECKSUM, &large.noise(offset, LARGE_BYTES_PER_TEST));
        for input in inputs {
            _ = write!(command, " {}", input.path);
            sum = checksum(sum, input.text.as_bytes());
        }
        let path = format!("build/program{}/test{case}.log", self.number);
        let text = format!("revision {round} package {round} {:x} {sum:x}\n", self.value(round));
        Test { command: format!("{command} > {path}"), log: SmallFile { path, text } }
    }

    /// What the program's units compute between them.
    fn value(self, round: usize) -> u64 {
        self.units().fold(0, |value: u64, unit| {
            let (multiplier, dependency) = self.unit_constants(unit);
            value.wrapping_mul(multiplier).wrapping_add((round + dependency) as u64)
        })
    }

    pub(super) fn sources(self) -> Vec<SmallFile> {
        let mut files = Vec::from(self.edits(0));
        files.extend(self.units().map(|unit| self.unit(unit)));
        files.extend((0..TESTS_PER_PROGRAM).map(|case| self.fixture(case)));
        files
    }

    pub(crate) fn unit(self, unit: usize) -> SmallFile {
        let (multiplier, dependency) = self.unit_constants(unit);
        let header = self.workspace.dependency(dependency * FILES_PER_DEPENDENCY).path;
        let mut text = format!(
            "#include <string.h>\n#include \"program.h\"\n#include \"include/common{}.h\"\n\
             #include \"{header}\"\n\n\
             uint64_t unit{unit}(uint64_t value) {{\n    \
             return value * {multiplier}u + REVISION + DEPENDENCY_{dependency};\n}}\n",
            unit % COMMON_HEADERS
        );
        // Work for the compiler, and an object of a usual size.
        let mut choices = self.choices(&format!("functions{unit}"));
        for function in 0..FUNCTIONS_PER_UNIT {
            let (factor, shift) = (choices.number(), 1 + choices.below(62));
            _ = write!(
                text,
                "\nuint64_t unit{unit}_mix{function}(const char *text) {{\n    \
                 uint64_t sum = 0;\n    for (size_t at = strlen(text); at > 0; at--)\n        \
                 sum = (sum ^ sum >> {shift} ^ text[at - 1]) * {factor}u;\n    return sum;\n}}\n"
            );
        }
        self.source(&format!("unit{unit}.c"), text)
    }

    /// An odd multiplier, which loses nothing of the value, and the dependency that it includes.
    fn unit_constants(self, unit: usize) -> (u64, usize) {
        let mut choices = self.choices(&format!("unit{unit}"));
        (choices.number() | 1, self.pick_dependency(&mut choices))
    }

    fn pick_dependency(self, choices: &mut Seeded) -> usize {
        choices.below(self.workspace.dependency_files() / FILES_PER_DEPENDENCY)
    }

    /// All but `main.c`.
    fn units(self) -> impl Iterator<Item = usize> {
        1..self.workspace.units_per_program
    }

    fn fixture(self, case: usize) -> SmallFile {
        self.workspace.small_file(format!("tests/program{}/case{case}.txt", self.number))
    }

    fn source(self, name: &str, text: String) -> SmallFile {
        SmallFile { path: format!("src/program{}/{name}", self.number), text }
    }

    fn choices(self, purpose: &str) -> Seeded {
        Seeded::new(self.workspace.seed, &format!("program{}/{purpose}", self.number))
    }
}
