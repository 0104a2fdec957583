// Loaded into stock QEMU with LD_PRELOAD, to do four things that its options cannot:
//
// - use the inherited descriptor of the memory file, which QEMU's user may not open by name;
// - register the mapping of it, so that the kernel can tell the daemon which pages were written;
// - close that descriptor once it is mapped, so that there is no other way into the memory;
// - slow the guest on request, with the throttle that QEMU has for its own migration.
//
// The proof of a move rests on none of them: the daemon asks the kernel what has been done.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kMemory = 3, kThrottle = 4 };  // as in definition.h
enum { kLapseMs = 2000 };
// Debian 12's headers predate them.
enum { kFeatureWpUnpopulated = 1 << 13, kFeatureWpAsync = 1 << 15 };

static int ram_descriptor = -1;
static void* ram;

// A request is one byte, the percentage of its time for which the guest is held back. The reply is
// "+", or "-" if this QEMU does not export its throttle.
static void* serve_throttle(void* unused) {
  void (*set)(int) = dlsym(RTLD_DEFAULT, "cpu_throttle_set");
  void (*stop)(void) = dlsym(RTLD_DEFAULT, "cpu_throttle_stop");
  for (int held = 0;;) {
    struct pollfd event = {kThrottle, POLLIN};
    uint8_t percent = 0;
    int peer = -1;
    if (poll(&event, 1, held ? kLapseMs : -1) > 0) {
      if (event.revents != POLLIN) return unused;
      event.fd = peer = accept4(kThrottle, NULL, NULL, SOCK_CLOEXEC);
      if (peer >= 0 && poll(&event, 1, kLapseMs) > 0) recv(peer, &percent, 1, MSG_DONTWAIT);
    }
    held = set && stop && percent > 0;
    if (held) {
      set(percent);
    } else if (stop) {
      stop();
    }
    if (peer < 0) continue;
    send(peer, held || percent == 0 ? "+" : "-", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
    close(peer);
  }
}

static void start_throttle(void) {
  sigset_t all, before;  // QEMU decides which of its threads gets which signal
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread;
  pthread_create(&thread, NULL, serve_throttle, NULL);
  pthread_sigmask(SIG_SETMASK, &before, NULL);
}

static void allow_tracking(void* address, size_t size) {
  // Through a huge mapping, one write would dirty 512 pages.
  madvise(address, size, MADV_NOHUGEPAGE);
  const int faults = (int)syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY);
  if (faults < 0) return;
  struct uffdio_api api = {
      UFFD_API, kFeatureWpAsync | kFeatureWpUnpopulated | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  struct uffdio_register range = {{(uintptr_t)address, size}, UFFDIO_REGISTER_MODE_WP};
  if (ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &range) != 0) {
    close(faults);
  }
}

// QEMU keeps the numbers, so they are made to name nothing. It would use them only for devices that
// Gangway does not offer: a balloon, or vhost-user.
static void close_memory(void) {
  const int nothing = openat(AT_FDCWD, "/dev/null", O_RDONLY | O_CLOEXEC);
  if (nothing < 0) return;
  dup3(nothing, ram_descriptor, O_CLOEXEC);
  dup3(nothing, kMemory, O_CLOEXEC);
  close(nothing);
}

static int open_file(const char* path, int flags, int mode) {
  if (strcmp(path, "/proc/self/fd/3") != 0) return openat(AT_FDCWD, path, flags, mode);
  return ram_descriptor = fcntl(kMemory, F_DUPFD_CLOEXEC, 0);
}

int open64(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = __OPEN_NEEDS_MODE(flags) ? va_arg(rest, int) : 0;
  va_end(rest);
  return open_file(path, flags, mode);
}

// What _FORTIFY_SOURCE makes of an open without a mode.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
int __open64_2(const char* path, int flags) { return open_file(path, flags, 0); }

void* mmap64(void* hint, size_t size, int protection, int flags, int descriptor, off64_t offset) {
  void* address = mmap(hint, size, protection, flags, descriptor, offset);
  if (address != MAP_FAILED && !ram && descriptor == ram_descriptor && (flags & MAP_SHARED)) {
    ram = address;
    allow_tracking(address, size);
    close_memory();
    start_throttle();
  }
  return address;
}

int madvise(void* address, size_t size, int advice) {
  if (address == ram && advice == MADV_HUGEPAGE) return 0;
  return (int)syscall(SYS_madvise, address, size, advice);
}
