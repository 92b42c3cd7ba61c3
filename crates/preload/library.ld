/* Every program that starts pays for each of the library's segments. This makes two of the usual five. */
PHDRS {
    code PT_LOAD FILEHDR PHDRS FLAGS(5);
    data PT_LOAD FLAGS(6);
    dynamic PT_DYNAMIC;
    frames PT_GNU_EH_FRAME;
    stack PT_GNU_STACK FLAGS(6);
}

SECTIONS {
    . = SIZEOF_HEADERS;
    .note : { *(.note.*) } :code
    .gnu.hash : { *(.gnu.hash) }
    .dynsym : { *(.dynsym) }
    .dynstr : { *(.dynstr) }
    .rela.dyn : { *(.rela.*) }
    .rodata : { *(.rodata .rodata.*) }
    .eh_frame_hdr : { *(.eh_frame_hdr) } :code :frames
    .eh_frame : { KEEP(*(.eh_frame)) } :code
    .text : { *(.text .text.*) }
    . = ALIGN(4096);
    .dynamic : { *(.dynamic) } :data :dynamic
    .init_array : { KEEP(*(.init_array)) } :data
    .got : { *(.got .got.plt) }
    .data : { *(.data .data.* .bss .bss.*) }
}
