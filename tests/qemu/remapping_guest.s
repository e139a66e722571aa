# A Multiboot kernel for two vCPUs. One keeps changing the machine's memory map, as a guest does when it sets up its PCI
# devices, and writes '.' to the serial port now and then. The other keeps reading a constant register of its APIC, and
# writes 'X' whenever it gets another value.
        .set LOADED_AT, 0x100000
        .set SECOND_AT, 0x8000
        .set MAGIC, 0x1badb002
        .set HAS_ADDRESSES, 0x10000
        .set APIC_VERSION, 0xfee00030
        .set APIC_COMMAND, 0xfee00300
        .set INIT_OTHERS, 0xc4500
        .set START_OTHERS, 0xc4600
        .set PCI_ADDRESS, 0xcf8
        .set PCI_DATA, 0xcfc
        .set SATA_COMMAND, 0x8000fa04
        .set DECODES_MEMORY, 2
        .set SERIAL_PORT, 0x3f8

        .code32
header: .long MAGIC, HAS_ADDRESSES, -(MAGIC + HAS_ADDRESSES)
        .long LOADED_AT, LOADED_AT, 0, 0, LOADED_AT + first - header

first:  mov $LOADED_AT + second - header, %esi
        mov $SECOND_AT, %edi
        mov $end - second, %ecx
        rep movsb
        mov APIC_VERSION, %ebx
        movl $INIT_OTHERS, APIC_COMMAND
        movl $START_OTHERS + (SECOND_AT >> 12), APIC_COMMAND
        mov $SERIAL_PORT, %dx
        mov $'X', %al
read:   pause
        mov $20, %ecx
1:      .rept 32
        cmp APIC_VERSION, %ebx
        jne wrong
        .endr
        dec %ecx
        jnz 1b
        jmp read
wrong:  out %al, %dx
        jmp read

        .code16
second: mov $SATA_COMMAND, %eax
        mov $PCI_ADDRESS, %dx
        out %eax, %dx
        xor %bx, %bx
remap:  xor $DECODES_MEMORY, %bx
        mov %bx, %ax
        mov $PCI_DATA, %dx
        out %ax, %dx
        inc %si
        test $1023, %si
        jnz remap
        mov $SERIAL_PORT, %dx
        mov $'.', %al
        out %al, %dx
        jmp remap
end:
