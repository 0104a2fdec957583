#include "libvirt/host/trial_firmware.h"

// The code is at the start of the ROM, and is never run by this process.
asm(R"(
  .pushsection .rodata
  .set .Lrom, 0xffff0000
  .set .Llaps, 0x1000
  .set .Lwrong_words, 0x1004
  .set .Lbegin, 0x100000
  .set .Lend, 0x900000
  .set .Lcold, 0x1f000        # a page with any of these bits in its address is written only once

  .macro out_byte port, value
  mov $\value, %al
  out %al, $\port
  .endm

  .macro pattern              # %eax = the word for the address %edi in the generation %ebx
  lea (%edi,%ebx), %eax
  imul $0x2c1b3c6d, %eax
  bswap %eax
  imul $0x297a2d39, %eax
  .endm

gangway_trial_code:
  .code16
  lgdtl %cs:.Lgdt_pointer - gangway_trial_code
  lidtl %cs:.Lidt_pointer - gangway_trial_code
  mov $0x11, %eax
  mov %eax, %cr0              # protected mode, with caches
  ljmpl $8, $.Lrom + (.Lprotected - gangway_trial_code)

  .code32
.Lprotected:
  mov $16, %eax
  mov %eax, %ds
  mov %eax, %ss
  mov $0x8000, %esp
  movl $0x1ff, 0xfee000f0     # the local APIC passes on the interrupt controller's requests
  movl $0x700, 0xfee00350
  out_byte 0x20, 0x11         # the controller gives only the timer's, as vector 32
  out_byte 0x21, 32
  out_byte 0x21, 0x04
  out_byte 0x21, 0x03
  out_byte 0x21, 0xfe
  out_byte 0x43, 0x34         # the timer ticks at 100 Hz
  out_byte 0x40, 0x9c
  out_byte 0x40, 0x2e

  xor %ebx, %ebx
  mov $.Lbegin, %edi
.Lfill:
  pattern
  mov %eax, (%edi)
  add $4, %edi
  cmp $.Lend, %edi
  jne .Lfill

  xor %ebp, %ebp              # counts the laps. It is not in memory, where it could be lost too
.Llap:
  mov $.Lbegin, %edi
.Lword:
  xor %ebx, %ebx
  test $.Lcold, %edi
  cmovz %ebp, %ebx
  pattern
  cmp %eax, (%edi)
  je .Lchecked
  incl .Lwrong_words
.Lchecked:
  test $.Lcold, %edi
  jnz .Lnext
  inc %ebx
  pattern
  mov %eax, (%edi)
.Lnext:
  add $4, %edi
  test $0x1ffff, %edi
  jnz .Lword
  sti
  hlt
.Ltick:                       # the interrupt's handler never returns
  add $12, %esp
  cmp $.Lend, %edi
  jne .Lword
  inc %ebp
  mov %ebp, .Llaps
  cmp $1000, %ebp
  jne .Llap
  ud2                         # it has no handler, so the machine resets

.Lgdt:
  .quad 0, 0x00cf9b000000ffff, 0x00cf93000000ffff  # flat code and data
.Lidt:
  .fill 32, 8, 0
  .rept 8
  .word .Ltick - gangway_trial_code, 8, 0x8e00, .Lrom >> 16
  .endr
.Lgdt_pointer:
  .word .Lidt - .Lgdt - 1
  .long .Lrom + (.Lgdt - gangway_trial_code)
.Lidt_pointer:
  .word .Lgdt_pointer - .Lidt - 1
  .long .Lrom + (.Lidt - gangway_trial_code)
gangway_trial_code_end:
  .code64
  .popsection
)");

extern "C" const char gangway_trial_code[], gangway_trial_code_end[];

namespace gangway::libvirt {

std::string trial_firmware() {
  constexpr size_t kResetVector = 0xfff0;
  constexpr std::string_view kJumpToStart("\xe9\x0d\x00", 3);
  std::string rom(gangway_trial_code, gangway_trial_code_end);
  rom.resize(64 * kKiB);
  return rom.replace(kResetVector, kJumpToStart.size(), kJumpToStart);
}

}  // namespace gangway::libvirt
