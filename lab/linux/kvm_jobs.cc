#include "linux/kvm_jobs.h"

#include <fcntl.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <span>
#include <thread>

namespace lab {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPage = 4096;
constexpr size_t kWordsInPage = kPage / sizeof(uint64_t);
constexpr size_t kFreedBytes = 8 << 20;

std::span<uint64_t> map_filled(size_t bytes) {
  void* mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span words(static_cast<uint64_t*>(mapped), bytes / sizeof(uint64_t));
  for (size_t i = 0; i < words.size(); i += kWordsInPage) words[i] = ~i;
  return words;
}

bool is_filled(std::span<const uint64_t> words) {
  for (size_t i = 0; i < words.size(); i += kWordsInPage) {
    if (words[i] != ~i) return false;
  }
  return true;
}

}  // namespace

void churn(size_t bytes, const Report& report) {
  const std::span kept = map_filled(bytes);
  for (;;) {
    const std::span freed = map_filled(kFreedBytes);
    report(is_filled(kept) && is_filled(freed));
    munmap(freed.data(), kFreedBytes);
    std::this_thread::sleep_for(3s);  // Linux reports free pages after 2 s
  }
}

void run_nested_guest(const Report& report) {
  constexpr size_t kCounter = 0x800;
  // In real mode: inc word [0x800]; hlt; jmp to the start.
  constexpr std::array<uint8_t, 7> kCode = {0xff, 0x06, 0x00, 0x08, 0xf4, 0xeb, 0xf9};
  const std::span memory = map_filled(kPage);
  std::ranges::copy(kCode, reinterpret_cast<uint8_t*>(memory.data()));

  const int machine = ioctl(open("/dev/kvm", O_RDWR), KVM_CREATE_VM, 0);
  const kvm_userspace_memory_region region{
      .memory_size = kPage, .userspace_addr = reinterpret_cast<uintptr_t>(memory.data())};
  ioctl(machine, KVM_SET_USER_MEMORY_REGION, &region);
  const int processor = ioctl(machine, KVM_CREATE_VCPU, 0);
  kvm_sregs segments{};
  ioctl(processor, KVM_GET_SREGS, &segments);
  segments.cs.base = segments.cs.selector = 0;
  ioctl(processor, KVM_SET_SREGS, &segments);
  const kvm_regs registers{.rflags = 2};
  ioctl(processor, KVM_SET_REGS, &registers);

  for (uint16_t runs = 0;;) {
    for (int i = 0; i < 5; ++i) {
      runs += ioctl(processor, KVM_RUN, 0) == 0 ? 1 : 0;
      std::this_thread::sleep_for(200ms);
    }
    report(processor >= 0 && memory[kCounter / sizeof(uint64_t)] == runs);
  }
}

}  // namespace lab
