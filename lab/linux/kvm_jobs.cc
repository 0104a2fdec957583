#include "linux/kvm_jobs.h"

#include <fcntl.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

// It needs sys/socket.h.
#include <linux/vm_sockets.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iostream>
#include <random>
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
    const bool ok = is_filled(freed);
    munmap(freed.data(), kFreedBytes);
    for (int second = 0; second < 3; ++second) {  // Linux reports free pages after 2 s
      report(ok && is_filled(kept));
      std::this_thread::sleep_for(1s);
    }
  }
}

void write_steadily(size_t bytes, const char* pace_file, const Report& report) {
  const std::span kept = map_filled(bytes);
  std::minstd_rand random;
  for (uint64_t writes = 0;; std::cout << "writes " + std::to_string(writes) + "\n") {
    size_t a_second = 0, pages = 0;
    std::ifstream(pace_file) >> a_second >> pages;
    pages = std::clamp<size_t>(pages, 1, bytes / kPage);
    for (int step = 0; step < 10; ++step) {
      for (size_t i = 0; i < a_second / 20; ++i)
        kept[random() % pages * kWordsInPage + 1] = ++writes;
      std::this_thread::sleep_for(50ms);
    }
    report(is_filled(kept));
  }
}

void echo_through_vsock(const Report& report) {
  const sockaddr_vm host{.svm_family = AF_VSOCK, .svm_port = 7, .svm_cid = VMADDR_CID_HOST};
  std::array<uint64_t, 8 * kWordsInPage> sent{}, echoed{};
  for (uint64_t turn = 0;; std::this_thread::sleep_for(100ms)) {
    const int link = socket(AF_VSOCK, SOCK_STREAM, 0);
    if (connect(link, reinterpret_cast<const sockaddr*>(&host), sizeof host) == 0) {
      while (send(link, sent.data(), sizeof sent, MSG_NOSIGNAL) == sizeof sent &&
             recv(link, echoed.data(), sizeof echoed, MSG_WAITALL) == sizeof echoed) {
        if (echoed != sent || turn % 20 == 0) report(echoed == sent);
        sent.fill(++turn);
        std::this_thread::sleep_for(50ms);
      }
    }
    close(link);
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
