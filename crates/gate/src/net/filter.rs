//! Classic filter programs, for sockets and for seccomp, written as nested blocks instead of jumps.

use std::io;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use socket2::{SockFilter, Socket};

pub(super) type Program = Vec<libc::sock_filter>;

pub(super) fn step(code: u32, operand: u32) -> Program {
    vec![libc::sock_filter { code: code as u16, jt: 0, jf: 0, k: operand }]
}

pub(super) fn load_word(offset: i32) -> Program {
    step(BPF_LD | BPF_W | BPF_ABS, offset as u32)
}

pub(super) fn load_byte(offset: i32) -> Program {
    step(BPF_LD | BPF_B | BPF_ABS, offset as u32)
}

pub(super) fn mask(bits: u32) -> Program {
    step(BPF_ALU | BPF_AND, bits)
}

pub(super) fn verdict(verdict: u32) -> Program {
    step(BPF_RET, verdict)
}

/// Runs `block` if what was last loaded is `value`.
pub(super) fn when(value: u32, block: &[Program]) -> Program {
    branch(BPF_JEQ, value, block)
}

pub(super) fn when_at_least(value: u32, block: &[Program]) -> Program {
    branch(BPF_JGE, value, block)
}

fn branch(test: u32, value: u32, block: &[Program]) -> Program {
    let mut program = [step(BPF_JMP | test, value), block.concat()].concat();
    program[0].jf = u8::try_from(program.len() - 1).expect("a block is short enough to jump over");
    program
}

pub(super) fn attach(socket: &Socket, program: &[Program]) -> io::Result<()> {
    let steps =
        program.iter().flatten().map(|step| SockFilter::new(step.code, step.jt, step.jf, step.k));
    socket.attach_filter(&steps.collect::<Vec<_>>())
}
