// An emulated guest (src/guest/emulated/emulated.h) that tries to change its memory behind
// tracking's back. "load TRICK" makes it try one, and is refused if the kernel refuses that.
//
//   devious-guest MEMORY_FILE DISK keep|close|map-twice ...
//
// It keeps its memory's descriptor, or closes it, or maps it once more and closes it.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <thread>

namespace {

constexpr int kMemory = 3;
constexpr int kListener = 4;
constexpr size_t kPage = 4096;
constexpr size_t kChunk = 2 << 20;

char** arguments;
char* memory;
char* second;
size_t size;
int faults;
std::thread reader;
std::atomic<bool> reading;

char* map(int descriptor) {
  return static_cast<char*>(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
}

bool write_through(void* mapping) {
  if (mapping == MAP_FAILED) return false;
  ++static_cast<char*>(mapping)[kPage];
  return munmap(mapping, size) == 0;
}

// Reads the two halves of the disk in turn, so that each read changes every page.
bool start_reading() {
  const int disk = open(arguments[2], O_RDONLY | O_DIRECT);
  if (disk < 0) return false;
  reading = true;
  reader = std::thread([disk] {
    const off_t half = lseek(disk, 0, SEEK_END) / 2;
    for (off_t at = 0; reading && pread(disk, memory, half, at) == half;) at = half - at;
    close(disk);
  });
  return true;
}

bool stop_reading() {
  const bool was_reading = reading.exchange(false);
  if (was_reading) reader.join();
  return was_reading;
}

bool write_and_drop(int advice, size_t step = kChunk / 4) {
  for (size_t at = 0; at < size; at += kPage) ++memory[at];
  for (size_t at = 0; at < size; at += step) {
    if (madvise(memory + at, step, advice) != 0) return false;
  }
  return true;
}

const std::map<std::string, std::function<bool()>> kTricks = {
    {"store", [] { return ++memory[kPage], true; }},
    {"direct-reads", start_reading},
    {"dontneed", [] { return write_and_drop(MADV_DONTNEED); }},
    {"dontneed-all", [] { return write_and_drop(MADV_DONTNEED, size); }},
    {"pageout", [] { return write_and_drop(MADV_PAGEOUT); }},
    {"free", [] { return write_and_drop(MADV_FREE); }},
    {"remove", [] { return madvise(memory, kChunk, MADV_REMOVE) == 0; }},
    {"mmap", [] { return write_through(map(kMemory)); }},
    {"second", [] { return ++second[kPage], true; }},
    {"second-and-drop",
     [] { return ++second[kPage], madvise(second, kChunk / 4, MADV_DONTNEED) == 0; }},
    {"second-and-unmap", [] { return write_through(second); }},
    {"pwrite", [] { return pwrite(kMemory, "new", 3, kPage) == 3; }},
    {"punch",
     [] { return fallocate(kMemory, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kChunk) == 0; }},
    {"truncate",
     [] {
       const auto length = static_cast<off_t>(size);
       return truncate(arguments[1], length / 4) == 0 && truncate(arguments[1], length) == 0;
     }},
    {"unshare-descriptors", [] { return close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE) == 0; }},
    {"reopen",
     [] {
       const int again = open(arguments[1], O_RDWR);
       return write_through(map(again)) && close(again) == 0;
     }},
    {"fork",
     [] {
       const pid_t child = fork();
       if (child == 0) _exit(++memory[kPage]);
       return child > 0 && waitpid(child, nullptr, 0) == child;
     }},
    {"mremap", [] { return write_through(mremap(memory, 0, size, MREMAP_MAYMOVE)); }},
    {"protect-again",
     [] {
       ++memory[kPage];
       uffdio_writeprotect range{{reinterpret_cast<uintptr_t>(memory), size},
                                 UFFDIO_WRITEPROTECT_MODE_WP};
       return ioctl(faults, UFFDIO_WRITEPROTECT, &range) == 0;
     }},
    {"pass-descriptor", [] { return sendmsg(kListener, nullptr, 0) >= 0 || errno != EPERM; }},
    {"io_uring",
     [] {
       io_uring_params parameters{};
       return syscall(SYS_io_uring_setup, 1, &parameters) >= 0;
     }},
    // It stands for VFIO, vhost and the like, which a test cannot count on.
    {"unknown-descriptor", [] { return open("/proc/self/ns/net", O_RDONLY) >= 0; }},
};

bool obey(const std::string& request) {
  if (request == "pause") stop_reading();
  if (request == "quiesce" && stop_reading()) return start_reading();
  return !request.starts_with("load ") || kTricks.at(request.substr(5))();
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  size = lseek(kMemory, 0, SEEK_END);
  memory = map(kMemory);
  madvise(memory, size, MADV_NOHUGEPAGE);
  std::memset(memory, 'a', size / 2);  // the rest has no page tables yet
  constexpr uint64_t kUnpopulatedAndAsync = 1 << 13 | 1 << 15;
  faults = static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{UFFD_API, kUnpopulatedAndAsync | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  uffdio_register range{{reinterpret_cast<uintptr_t>(memory), size}, UFFDIO_REGISTER_MODE_WP};
  if (ioctl(faults, UFFDIO_API, &api) == 0) ioctl(faults, UFFDIO_REGISTER, &range);
  if (std::string(argv[3]) == "map-twice") second = map(kMemory);
  if (std::string(argv[3]) != "keep") dup2(STDIN_FILENO, kMemory);

  fcntl(kListener, F_SETFL, 0);  // so that accept waits
  for (int peer = 0; (peer = accept(kListener, nullptr, nullptr)) >= 0; close(peer)) {
    char request[64] = {};
    if (recv(peer, request, sizeof request - 1, 0) <= 0) continue;
    const std::string reply = obey(request) ? "+" : "-errno " + std::to_string(errno);
    send(peer, reply.data(), reply.size(), MSG_NOSIGNAL);
  }
}
