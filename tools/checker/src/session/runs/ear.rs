//! Notes when each number arrives, from whichever thread hears it.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::sync::Arc;
use std::thread::{self, sleep};

use parking_lot::Mutex;

use crate::history::{Time, now};
use crate::process::POLL_INTERVAL;

#[derive(Clone, Default)]
pub(super) struct Ear(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    heard: Vec<(Time, u8)>,
    remarks: Vec<String>,
    is_closed: bool,
}

impl Ear {
    pub(super) fn hear(&self, text: &str) {
        let mut notes = self.0.lock();
        match text.trim().parse() {
            Ok(number) => notes.heard.push((now(), number)),
            Err(_) => notes.remarks.push(text.trim().into()),
        }
    }

    pub(super) fn has_heard(&self, number: u8) -> bool {
        self.0.lock().heard.iter().any(|(_, heard)| *heard >= number)
    }

    pub(super) fn has_heard_word(&self, word: &str) -> bool {
        self.0.lock().remarks.iter().any(|heard| heard == word)
    }

    pub(super) fn hear_lines(&self, stream: impl Read + Send + 'static) {
        let (mut stream, mut line) = (BufReader::new(stream), String::new());
        self.keep_hearing(move |ear| {
            stream.read_line(&mut line)?;
            // Half of a number is another number.
            if !line.ends_with('\n') {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            ear.hear(&std::mem::take(&mut line));
            Ok(())
        });
    }

    /// Repeats `listen` in a thread until it fails, or until it would block and the ear is closed.
    pub(super) fn keep_hearing(
        &self,
        mut listen: impl FnMut(&Self) -> io::Result<()> + Send + 'static,
    ) {
        let ear = self.clone();
        thread::spawn(move || {
            loop {
                match listen(&ear).map_err(|error| error.kind()) {
                    Ok(()) => {}
                    Err(ErrorKind::WouldBlock) if !ear.0.lock().is_closed => sleep(POLL_INTERVAL),
                    Err(_) => return,
                }
            }
        });
    }

    /// Returns the numbers but 0, and whatever else was said.
    pub(super) fn close(self) -> (Vec<(Time, u8)>, Vec<String>) {
        let closed = Notes { is_closed: true, ..Notes::default() };
        let Notes { mut heard, remarks, .. } = std::mem::replace(&mut *self.0.lock(), closed);
        heard.retain(|(_, number)| *number > 0);
        (heard, remarks)
    }
}
