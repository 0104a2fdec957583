# The whole guest of the role "tiny": a boot sector that fills 64 KiB from its seed, and halts.
# It checks that memory once, and again at each NMI, and reports on the console as `work` does.
        .code16
        .set origin, 0x7c00
start:  cli
        cld
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %ss
        mov $origin, %sp
        movl $origin + check - start, 2 * 4     # the NMI's vector
        mov $0x30, %al                          # a one-shot timer lets QEMU sleep
        out %al, $0x43
        mov $1, %al
        out %al, $0x40
        out %al, $0x40
        call rewind
1:      call next
        stosl
        test %di, %di
        jnz 1b
        int $2
2:      hlt
        jmp 2b

rewind: push $0x1000
        pop %es
        xor %di, %di
        mov origin + seed - start, %eax
        ret

next:   imul $1664525, %eax
        add origin + seed - start, %eax
        rol $13, %eax
        inc %eax
        ret

check:  call rewind
        mov $origin + failed - start, %si
1:      call next
        scasl
        jne 2f
        test %di, %di
        jnz 1b
        mov $origin + passed - start, %si
2:      mov $0x3f8, %dx
3:      lodsb
        out %al, %dx
        cmp $'\n', %al
        jne 3b
        iret

passed: .ascii "check tiny ok\n"
failed: .ascii "check tiny FAILED\n"
        .org 506
seed:   .long 0                                 # gangway_lab/tiny.py sets it
        .word 0xaa55
