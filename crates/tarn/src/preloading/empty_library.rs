//! A shared object that defines nothing, for 32-bit programs to preload without complaint.

/// An ELF file, in words.
pub(super) fn for_i386() -> Vec<u8> {
    const READ_WRITE: u32 = 6;
    let halves = |low: u32, high: u32| low | high << 16;
    let (dynamic, hash, symbols, end) = (148, 196, 212, 228);
    let parts: [&[u32]; _] = [
        // 32 bits, little-endian; a shared object for the i386, with three segments and no sections.
        &[u32::from_le_bytes(*b"\x7fELF"), 0x0001_0101, 0, 0],
        &[halves(3, 3), 1, 0, 52, 0, 0, halves(52, 32), halves(3, 40), 0],
        // PT_LOAD, PT_DYNAMIC, and PT_GNU_STACK, without which stacks would be made executable.
        &[1, 0, 0, 0, end, end, READ_WRITE, 4096],
        &[2, dynamic, dynamic, dynamic, hash - dynamic, hash - dynamic, READ_WRITE, 4],
        &[0x6474_e551, 0, 0, 0, 0, 0, READ_WRITE, 16],
        // DT_HASH, DT_STRTAB, DT_SYMTAB, DT_STRSZ, DT_SYMENT and DT_NULL.
        &[4, hash, 5, symbols, 6, symbols, 10, 1, 11, 16, 0, 0],
        // One empty bucket, and the null symbol, which serves as the empty string too.
        &[1, 1, 0, 0],
        &[0; 4],
    ];
    parts.concat().into_iter().flat_map(u32::to_le_bytes).collect()
}
