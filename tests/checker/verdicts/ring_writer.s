# A boot sector that writes numbered blocks to its disk for ever, and checks each one before it
# overwrites it. A boot goes on from the highest number on the disk. local_disks.py has its twin,
# and gives BLOCKS, STRIDE and SALT. The BIOS asks for no write cache, so QEMU flushes each write.
        .code16
        .set CONFIRMED, 0x500
        .set WRONG, 0x504
        .set FAILED, 0x508
        .set BOOTED, 0x50c
        .set PACKET, 0x600
        .set MADE, 0x8000
        .set READ, 0x9000
        .globl _start
_start: xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
        mov %ax, %ss
        mov $0x7000, %sp
        cld
        mov $CONFIRMED, %di
        mov $8, %cx
        rep stosw
        sti
        mov $BLOCKS, %ebx
scan:   call read
        mov READ, %eax
        cmp CONFIRMED, %eax
        jbe 1f
        mov %eax, CONFIRMED
1:      dec %ebx
        jnz scan
        movl $SALT, BOOTED

next:   hlt
        mov CONFIRMED, %ebx
        sub $BLOCKS - 1, %ebx
        call make
        call read
        mov $MADE, %si
        mov $READ, %di
        mov $1024, %cx
        repe cmpsl
        je 1f
        incl WRONG
1:      add $BLOCKS, %ebx
        call make
        mov $0x4300, %ax
        mov $MADE, %di
        call ask
        mov %ebx, CONFIRMED
        jmp next

# The block with the number in %ebx.
make:   mov %ebx, %eax
        mov $MADE, %di
        mov $1024, %cx
1:      stosl
        imul $69069, %eax
        add $SALT, %eax
        loop 1b
        ret

read:   mov $0x4200, %ax
        mov $READ, %di
# Reads or writes the place of that number, until that succeeds.
ask:    pushal
        and $BLOCKS - 1, %ebx
        imul $STRIDE * 8, %ebx
        add $8, %ebx
        mov $PACKET, %si
        movl $0x80010, (%si)
        mov %di, 4(%si)
        movw $0, 6(%si)
        mov %ebx, 8(%si)
        movl $0, 12(%si)
        mov $0x80, %dl
        int $0x13
        popal
        jc 1f
        ret
1:      incl FAILED
        hlt
        jmp ask

        .org 510
        .word 0xaa55
