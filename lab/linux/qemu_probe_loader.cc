// Loads qemu_probe.cc, but only into QEMU. libvirtd passes LD_PRELOAD on to all that it starts, and
// the probe's libraries would make each hook and helper cost several times what it does on a real
// host.
//
// QEMU tells no module of a save that is not a migration. So this library, which is preloaded, sees
// when QEMU opens a FIFO as a new file, and when it closes that.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

extern "C" [[gnu::weak, gnu::visibility("default")]] const char* qemu_name;

namespace {

void (*on_save)(bool has_ended) = nullptr;  // the probe's
thread_local int saved_into = -1;

[[gnu::constructor]] void load_probe() {
  if (&qemu_name == nullptr) return;
  if (void* probe = dlopen("$ORIGIN/libqemu_probe_body.so", RTLD_NOW))
    on_save = reinterpret_cast<decltype(on_save)>(dlsym(probe, "lab_note_save"));
  if (on_save != nullptr) return;
  std::fputs(dlerror(), stderr);
  std::abort();
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int open64(const char* path, int flags, ...) {
  static const auto next = reinterpret_cast<decltype(&open64)>(dlsym(RTLD_NEXT, "open64"));
  va_list more;
  va_start(more, flags);
  const int descriptor = next(path, flags, va_arg(more, int));
  va_end(more);
  struct stat status{};
  if (on_save != nullptr && (flags & O_TRUNC) != 0 && descriptor >= 0 &&
      fstat(descriptor, &status) == 0 && S_ISFIFO(status.st_mode)) {
    saved_into = descriptor;
    on_save(false);
  }
  return descriptor;
}

extern "C" [[gnu::visibility("default")]] int close(int descriptor) {
  static const auto next = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "close"));
  const int result = next(descriptor);
  if (descriptor >= 0 && descriptor == saved_into) {
    saved_into = -1;
    on_save(true);
  }
  return result;
}
