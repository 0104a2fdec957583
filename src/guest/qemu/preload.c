// Loaded into stock QEMU with LD_PRELOAD, to do two things that its options cannot:
//
// - make its RAM private, although QEMU takes it for shared, and so leaves it out of its stream;
// - slow the guest on request, with the throttle that QEMU has for its own migration.
//
// The proof of a move rests on neither: the daemon asks the kernel what has been done.
#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum { kThrottle = 3 };  // as in arguments.h
enum { kLapseMs = 2000 };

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

void* mmap64(void* hint, size_t size, int protection, int flags, int descriptor, off64_t offset) {
  static int has_ram;
  if (!has_ram && (flags & MAP_SHARED) && (flags & MAP_ANONYMOUS)) {
    has_ram = 1;
    flags ^= MAP_SHARED | MAP_PRIVATE;
    start_throttle();
  }
  return mmap(hint, size, protection, flags, descriptor, offset);
}
