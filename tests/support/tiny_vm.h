#pragma once

#include <fcntl.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstring>

// A guest of KVM, whose code is in its first page. One pass reads every page of the first half of
// its memory, and writes one page in each megabyte of that.
class TinyVm {
 public:
  TinyVm(char* memory, uint32_t size)
      : machine_(ioctl(open("/dev/kvm", O_RDWR), KVM_CREATE_VM, 0)),
        processor_(ioctl(machine_, KVM_CREATE_VCPU, 0)),
        size_(size) {
    static constexpr uint8_t kCode[] = {0x8b, 0x03,                    // read: mov (%ebx), %eax
                                        0x81, 0xeb, 0, 0x10, 0,    0,  //   sub $4096, %ebx
                                        0x75, 0xf6,                    //   jnz read
                                        0xff, 0x01,                    // write: incl (%ecx)
                                        0x81, 0xe9, 0, 0,    0x10, 0,  //   sub $1048576, %ecx
                                        0x79, 0xf6,                    //   jns write
                                        0xe6, 0x10};                   // out %al, $0x10
    std::memcpy(memory, kCode, sizeof kCode);
    kvm_userspace_memory_region region{.memory_size = size,
                                       .userspace_addr = reinterpret_cast<uintptr_t>(memory)};
    ioctl(machine_, KVM_SET_USER_MEMORY_REGION, &region);
    kvm_sregs state{};
    ioctl(processor_, KVM_GET_SREGS, &state);
    state.cr0 |= 1;  // protected mode, without paging
    state.cs = {.limit = ~0U, .selector = 8, .type = 11, .present = 1, .db = 1, .s = 1, .g = 1};
    state.ds = {.limit = ~0U, .selector = 16, .type = 3, .present = 1, .db = 1, .s = 1, .g = 1};
    state.es = state.fs = state.gs = state.ss = state.ds;
    ioctl(processor_, KVM_SET_SREGS, &state);
    run_ = static_cast<kvm_run*>(
        mmap(nullptr, sizeof(kvm_run), PROT_READ | PROT_WRITE, MAP_SHARED, processor_, 0));
  }

  bool make_a_pass() {
    if (run_ == MAP_FAILED) return false;
    run_->immediate_exit = 1;  // to end the last pass's instruction
    ioctl(processor_, KVM_RUN, 0);
    run_->immediate_exit = 0;
    const kvm_regs registers{.rbx = size_ / 2 - 4096, .rcx = size_ / 2 - 4096, .rflags = 2};
    return ioctl(processor_, KVM_SET_REGS, &registers) == 0 && ioctl(processor_, KVM_RUN, 0) == 0 &&
           run_->exit_reason == KVM_EXIT_IO;
  }

 private:
  const int machine_;
  const int processor_;
  const uint32_t size_;
  kvm_run* run_;
};
