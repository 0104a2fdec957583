// Has the kernel run a process's threads as soon as they wake, for short slices of time.
//
// A pause passes between libvirtd and QEMU about a hundred times, and on a busy host each thread
// that wakes would wait for a core. Their share of the cores stays the same, so no harm is done if
// this daemon dies meanwhile. Linux ignores it before 6.12. Any thread may call; no call throws.
#pragma once

#include <sys/types.h>

#include <memory>

namespace gangway::libvirt {

class ShortSlices {
 public:
  explicit ShortSlices(pid_t qemu);  // and libvirtd, for as long as this object lasts

 private:
  std::shared_ptr<void> qemu_, libvirtd_;
};

}  // namespace gangway::libvirt
