#include "system.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <system_error>
#include <vector>

namespace lab {
namespace {

std::span<uint8_t> map(int descriptor, int protection) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) fail("measuring a file");
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) return {};
  void* address = mmap(nullptr, size, protection, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) fail("mapping a file");
  return {static_cast<uint8_t*>(address), size};
}

}  // namespace

void fail(const std::string& doing) {
  throw std::system_error(errno, std::generic_category(), doing);
}

int64_t monotonic_ns() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto serve = [&] {
    for (size_t i = next++; i < count; i = next++) work(i);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min<size_t>(count, std::thread::hardware_concurrency())) {
    others.push_back(std::async(std::launch::async, serve));
  }
  serve();
  for (auto& other : others) other.get();
}

std::span<uint8_t> map_for_writing(int descriptor) {
  return map(descriptor, PROT_READ | PROT_WRITE);
}

std::span<uint8_t> map_ram(size_t size, bool shared) {
  constexpr size_t kHugePage = 2 << 20;
  auto* room = static_cast<uint8_t*>(
      mmap(nullptr, size + 2 * kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  uint8_t* ram = room + -reinterpret_cast<uintptr_t>(room) % kHugePage;
  const int flags = MAP_FIXED | MAP_ANONYMOUS | (shared ? MAP_SHARED : MAP_PRIVATE);
  if (room == MAP_FAILED || mmap(ram, size, PROT_READ | PROT_WRITE, flags, -1, 0) != ram) {
    fail("mapping its memory");
  }
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP}) madvise(ram, size, advice);
  return {ram, size};
}

std::span<uint8_t> map_again(std::span<uint8_t> ram) {
  void* again = mremap(ram.data(), 0, ram.size(), MREMAP_MAYMOVE);
  if (again == MAP_FAILED) fail("mapping its memory again");
  madvise(again, ram.size(), MADV_DOFORK);
  return {static_cast<uint8_t*>(again), ram.size()};
}

MappedFile::MappedFile(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) fail("opening " + path);
  bytes_ = map(descriptor, PROT_READ);
  close(descriptor);
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace lab
