//! Requests to the kernel over netlink.

use std::io::{self, Read};

use socket2::Socket;

const HEADER: usize = 16;

/// Sends one request, and gives the bodies of its answers.
pub(super) fn request(
    mut socket: &Socket,
    kind: u16,
    flags: i32,
    body: &[&[u8]],
) -> io::Result<Vec<Vec<u8>>> {
    let body = body.concat();
    let length = ((HEADER + body.len()) as u32).to_ne_bytes();
    let flags = ((flags | libc::NLM_F_REQUEST | libc::NLM_F_ACK) as u16).to_ne_bytes();
    socket.send(&[&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], &body].concat())?;
    let (mut answers, mut buffer) = (Vec::new(), [0; 8192]);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut rest = &buffer[..length];
        while !rest.is_empty() {
            let length = word(rest, 0) as usize;
            let body = &rest[HEADER..length];
            if let libc::NLMSG_ERROR | libc::NLMSG_DONE = i32::from(half_word(rest, 4)) {
                return match word(body, 0) as i32 {
                    0 => Ok(answers),
                    code => Err(io::Error::from_raw_os_error(-code)),
                };
            }
            answers.push(body.to_vec());
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

pub(super) fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

pub(super) fn find_attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    while !attributes.is_empty() {
        let length = usize::from(half_word(attributes, 0));
        if half_word(attributes, 2) == kind {
            return attributes.get(4..length);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
    None
}

pub(super) fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(std::array::from_fn(|index| bytes[at + index]))
}

fn half_word(bytes: &[u8], at: usize) -> u16 {
    u16::from_ne_bytes([bytes[at], bytes[at + 1]])
}
