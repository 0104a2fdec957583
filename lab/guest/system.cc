#include "system.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <system_error>
#include <vector>

namespace lab {
namespace {

// Debian 12's headers predate them.
constexpr uint64_t kFeatureWpUnpopulated = 1 << 13;
constexpr uint64_t kFeatureWpAsync = 1 << 15;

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

void unmap(std::span<uint8_t> mapping) { munmap(mapping.data(), mapping.size()); }

void allow_tracking(std::span<uint8_t> mapping) {
  // Through a huge mapping, one write would dirty 512 pages.
  madvise(mapping.data(), mapping.size(), MADV_NOHUGEPAGE);
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
  if (faults < 0) return;
  uffdio_api api{UFFD_API,
                 kFeatureWpAsync | kFeatureWpUnpopulated | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  uffdio_register range{{reinterpret_cast<uintptr_t>(mapping.data()), mapping.size()},
                        UFFDIO_REGISTER_MODE_WP};
  // On success the descriptor stays open: closing it would end the registration.
  if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &range) != 0) {
    close(faults);
  }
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
