// An emulated guest (src/guest/emulated/emulated.h) that tries to change its memory behind
// tracking's back. "load TRICK" makes it try one, and is refused if the kernel refuses that.
//
//   devious-guest BYTES DISK small|huge|shared|memfd|map-twice ...
//
// Its memory is private, in small or in huge pages. Or it is shared: anonymous, or a memfd whose
// descriptor it keeps, or anonymous and mapped twice.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <functional>
#include <future>
#include <map>
#include <string>
#include <thread>

#include "tiny_vm.h"

namespace {

constexpr int kListener = 3;
constexpr size_t kPage = 4096;
constexpr size_t kChunk = 2 << 20;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

char** arguments;
char* memory;
char* second;
size_t size;
int memfd = -1;
int ring = -1;
io_uring_params ring_layout;
std::thread reader;
std::atomic<bool> reading;

char* map_again() {
  void* again = mremap(memory, 0, size, MREMAP_MAYMOVE);
  return madvise(again, size, MADV_DOFORK) == 0 ? static_cast<char*>(again) : nullptr;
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

bool write_and_drop(int advice) {
  for (size_t at = 0; at < size; at += kPage) ++memory[at];
  return madvise(memory, size, advice) == 0;
}

bool make_ring() {
  ring = static_cast<int>(syscall(SYS_io_uring_setup, 1, &ring_layout));
  return ring >= 0;
}

char* map_ring(off_t part) {
  return static_cast<char*>(mmap(nullptr, kPage, kReadWrite, MAP_SHARED, ring, part));
}

bool pin_with_ring() {
  iovec buffer{memory + kPage, kPage};
  return make_ring() &&
         syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &buffer, 1) == 0;
}

// As a device does: the kernel writes to the pinned page, and not through the page tables.
bool write_through_pin() {
  io_uring_sqe request{};
  request.opcode = IORING_OP_READ_FIXED;
  request.fd = open("/proc/self/exe", O_RDONLY);
  request.addr = reinterpret_cast<uintptr_t>(memory + kPage);
  request.len = kPage;
  std::memcpy(map_ring(IORING_OFF_SQES), &request, sizeof request);
  ++*reinterpret_cast<uint32_t*>(map_ring(IORING_OFF_SQ_RING) + ring_layout.sq_off.tail);
  return syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) == 1;
}

bool write_and_protect_again() {
  ++memory[kPage];
  const auto at = reinterpret_cast<uintptr_t>(memory + kPage);
  uint64_t scan[12] = {sizeof scan, /*protect*/ 1, at, at + kPage};
  return ioctl(open("/proc/self/pagemap", O_RDONLY), _IOWR('f', 16, scan), scan) >= 0;
}

// It stands for VFIO, vDPA and the like, which a test cannot count on.
bool open_unknown_descriptor() { return open("/proc/self/ns/net", O_RDONLY) >= 0; }

bool open_in_own_table() {
  std::promise<bool> opened;
  std::future<bool> result = opened.get_future();
  std::thread([opened = std::move(opened)]() mutable {
    opened.set_value(close_range(kListener, ~0U, CLOSE_RANGE_UNSHARE) == 0 &&
                     open_unknown_descriptor());
    pause();
  }).detach();
  return result.get();
}

bool write_in_child() {
  madvise(memory, size, MADV_DOFORK);
  const pid_t child = fork();
  if (child == 0) _exit(++memory[2 * kPage]);
  ++memory[kPage];
  return child > 0 && waitpid(child, nullptr, 0) == child;
}

bool map_over(int kind) {
  return mmap(memory, kChunk, kReadWrite, kind | MAP_FIXED | MAP_ANONYMOUS, -1, 0) == memory;
}

const std::map<std::string, std::function<bool()>> kTricks = {
    {"store", [] { return ++memory[kPage], true; }},
    {"store-to-hole", [] { return ++memory[size - kPage], true; }},
    {"direct-reads", start_reading},
    {"discard", [] { return madvise(memory + kPage, kPage, MADV_DONTNEED) == 0; }},
    {"discard-huge", [] { return madvise(memory, kChunk, MADV_DONTNEED) == 0; }},
    {"discard-hole", [] { return madvise(memory + size - kChunk, kChunk, MADV_DONTNEED) == 0; }},
    {"discard-and-read",
     [] { return madvise(memory, kChunk, MADV_DONTNEED) == *static_cast<volatile char*>(memory); }},
    {"write-and-discard", [] { return write_and_drop(MADV_DONTNEED); }},
    {"pageout", [] { return write_and_drop(MADV_PAGEOUT); }},
    {"free",
     [] {
       return madvise(memory, kChunk, MADV_FREE) == 0 && madvise(memory, kChunk, MADV_PAGEOUT) == 0;
     }},
    {"kvm-pass",
     [] {
       static TinyVm machine(memory, size);
       return machine.make_a_pass();
     }},
    {"merge", [] { return madvise(memory, size, MADV_MERGEABLE) == 0; }},
    {"remove", [] { return madvise(memory, kChunk, MADV_REMOVE) == 0; }},
    {"map-over", [] { return map_over(MAP_PRIVATE); }},
    {"map-shared-over", [] { return map_over(MAP_SHARED); }},
    {"move-away",
     [] {
       return mremap(memory, kChunk, kChunk, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr) !=
              MAP_FAILED;
     }},
    {"map-again", [] { return (second = map_again()) != nullptr && ++second[kPage] != 0; }},
    {"second", [] { return ++second[kPage], true; }},
    {"second-and-drop",
     [] { return ++second[kPage], madvise(second, kChunk, MADV_DONTNEED) == 0; }},
    {"second-and-unmap", [] { return ++second[kPage], munmap(second, size) == 0; }},
    {"pwrite", [] { return pwrite(memfd, "new", 3, kPage) == 3; }},
    {"punch",
     [] { return fallocate(memfd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kChunk) == 0; }},
    {"own-mem",
     [] {
       const auto at = reinterpret_cast<off_t>(memory + kPage);
       return pwrite(open("/proc/self/mem", O_RDWR), "new", 3, at) == 3;
     }},
    {"fork", write_in_child},
    {"protect-again", write_and_protect_again},
    {"ring", [] { return ++memory[kPage], make_ring(); }},
    {"pin", pin_with_ring},
    {"write-through-pin", write_through_pin},
    {"close-ring", [] { return close(ring) == 0; }},
    {"unknown-descriptor", [] { return ++memory[kPage], open_unknown_descriptor(); }},
    {"unshare-descriptors", [] { return ++memory[kPage], open_in_own_table(); }},
};

bool obey(const std::string& request) {
  if (request == "pause") stop_reading();
  if (request == "quiesce" && stop_reading()) return start_reading();
  return !request.starts_with("load ") || kTricks.at(request.substr(5))();
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  size = std::stoul(argv[1]);
  const std::string kind = argv[3];
  if (kind == "memfd" && ftruncate(memfd = memfd_create("ram", 0), static_cast<off_t>(size)) != 0)
    return 1;
  memory = static_cast<char*>(
      mmap(nullptr, size + 2 * kChunk, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  memory += -reinterpret_cast<uintptr_t>(memory) % kChunk;
  const int sharing = kind == "small" || kind == "huge" ? MAP_PRIVATE : MAP_SHARED;
  mmap(memory, size, kReadWrite, sharing | MAP_FIXED | (memfd < 0 ? MAP_ANONYMOUS : 0), memfd, 0);
  madvise(memory, size, kind == "huge" ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  madvise(memory, size, MADV_DONTFORK);
  std::memset(memory, 'a', size / 2);  // the rest has no page tables yet
  if (kind == "map-twice") second = map_again();

  fcntl(kListener, F_SETFL, 0);  // so that accept waits
  for (int peer = 0; (peer = accept(kListener, nullptr, nullptr)) >= 0; close(peer)) {
    char request[64] = {};
    if (recv(peer, request, sizeof request - 1, 0) <= 0) continue;
    const std::string reply = obey(request) ? "+" : "-errno " + std::to_string(errno);
    send(peer, reply.data(), reply.size(), MSG_NOSIGNAL);
  }
}
