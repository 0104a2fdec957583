// Loads qemu_probe.cc, but only into QEMU. libvirtd passes LD_PRELOAD on to all that it starts, and
// the probe's libraries would make each hook and helper cost several times what it does on a real
// host.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>

extern "C" [[gnu::weak, gnu::visibility("default")]] const char* qemu_name;

namespace {

[[gnu::constructor]] void load_probe() {
  if (&qemu_name == nullptr || dlopen("$ORIGIN/libqemu_probe_body.so", RTLD_NOW) != nullptr) return;
  std::fputs(dlerror(), stderr);
  std::abort();
}

}  // namespace
