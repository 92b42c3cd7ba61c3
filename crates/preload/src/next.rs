//! Finds the function that a program would have called, were this library not there.
//!
//! `dlsym` would do, but it takes locks and may allocate, so it could only be called for every function at every
//! start. And before glibc 2.34 it is in a library that would have to be loaded too.

use core::ffi::c_char;
use core::iter::successors;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicBool, AtomicUsize};

const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_GNU_HASH: usize = 0x6fff_fef5;
const DT_VERSYM: usize = 0x6fff_fff0;
const DT_HASH: usize = 4;
const HIDDEN_VERSION: u16 = 0x8000;
const STT_FUNC: u8 = 2;

/// The start of `struct link_map`.
#[repr(C)]
struct Object {
    base: usize,
    name: *const c_char,
    dynamic: *const [usize; 2],
    next: Option<&'static Object>,
}

/// The start of `struct r_debug`.
#[repr(C)]
struct Loaded {
    version: i32,
    first: Option<&'static Object>,
}

/// `Elf64_Sym`.
#[repr(C)]
struct Symbol {
    name: u32,
    kind: u8,
    visibility: u8,
    section: u16,
    value: usize,
    size: usize,
}

unsafe extern "C" {
    static _r_debug: Loaded;
    static _DYNAMIC: [usize; 2];
}

/// The next definition of one function, which is looked for at its first call.
pub(crate) struct Next {
    address: AtomicUsize,
    is_plain: AtomicBool,
}

impl Next {
    pub(crate) const fn new() -> Self {
        Self { address: AtomicUsize::new(0), is_plain: AtomicBool::new(false) }
    }

    /// Its address, or 0, and whether it is the C library's. Any other library's must see every call.
    pub(crate) fn get(&self, name: &str) -> (usize, bool) {
        if self.address.load(Acquire) == 0
            && let Some((address, is_plain)) = find(name)
        {
            self.is_plain.store(is_plain, Relaxed);
            self.address.store(address, Release);
        }
        (self.address.load(Acquire), self.is_plain.load(Relaxed))
    }
}

/// The search ends at the C library. The objects up to there are never unloaded, so it needs no lock.
#[inline(never)]
fn find(name: &str) -> Option<(usize, bool)> {
    for object in objects().skip_while(|it| it.dynamic != &raw const _DYNAMIC).skip(1) {
        let is_c_library = object.function("gnu_get_libc_version").is_some();
        match object.function(name) {
            None if !is_c_library => {}
            found => return Some((found?, is_c_library)),
        }
    }
    None
}

/// Whether the kernel's own library has been loaded. An emulator hides it, in order to see every call.
pub(crate) fn has_vdso() -> bool {
    let mut earlier = objects().take_while(|it| it.dynamic != &raw const _DYNAMIC);
    earlier.any(|it| it.function("__vdso_clock_gettime").is_some())
}

fn objects() -> impl Iterator<Item = &'static Object> {
    // SAFETY: the loader has filled it in before any code runs.
    successors(unsafe { _r_debug.first }, |object| object.next)
}

impl Object {
    fn section<T>(&self, tag: usize) -> Option<*const T> {
        // SAFETY: the entries end with a tag of 0.
        let entries = (0..).map(|at| unsafe { *self.dynamic.add(at) });
        let [_, address] = entries.take_while(|it| it[0] != 0).find(|it| it[0] == tag)?;
        // The loader has added the base, unless the entries are read-only.
        Some(if address < self.base { self.base + address } else { address } as *const T)
    }

    fn function(&self, name: &str) -> Option<usize> {
        let (symbols, names) =
            (self.section::<Symbol>(DT_SYMTAB)?, self.section::<c_char>(DT_STRTAB)?);
        let versions = self.section::<u16>(DT_VERSYM);
        self.candidates(name)?.find_map(|at| {
            // SAFETY: the loader follows the same indexes.
            unsafe {
                let symbol = &*symbols.add(at);
                let is_it = symbol.section != 0
                    && symbol.kind & 0xf == STT_FUNC
                    && versions.is_none_or(|versions| *versions.add(at) & HIDDEN_VERSION == 0)
                    && is_named(names.add(symbol.name as usize), name);
                is_it.then(|| self.base + symbol.value)
            }
        })
    }

    /// The indexes of the symbols that may be called `name`.
    fn candidates(&self, name: &str) -> Option<core::ops::Range<usize>> {
        // SAFETY: the loader follows the same indexes.
        let word = |table: *const u32, at: usize| unsafe { *table.add(at) } as usize;
        let Some(table) = self.section(DT_GNU_HASH) else {
            return Some(0..word(self.section(DT_HASH)?, 1));
        };
        let hash =
            name.bytes().fold(5381u32, |hash, it| hash.wrapping_mul(33).wrapping_add(it.into()));
        let (bucket_count, first_hashed, buckets) =
            (word(table, 0), word(table, 1), 4 + 2 * word(table, 2));
        let first = word(table, buckets + (hash as usize).checked_rem(bucket_count)?);
        let is_last = |at: &usize| word(table, buckets + bucket_count + at - first_hashed) & 1 == 1;
        (first != 0).then(|| Some(first..(first..).find(is_last)? + 1))?
    }
}

/// It calls no `strlen` or `memcmp`, since a sanitizer's may not be ready yet.
///
/// # Safety
///
/// `string` must end with a zero.
unsafe fn is_named(string: *const c_char, name: &str) -> bool {
    // SAFETY: it stops at the first difference, and so at the string's end.
    name.bytes().chain([0]).enumerate().all(|(at, byte)| unsafe { *string.add(at) } as u8 == byte)
}
