#pragma once

#include <mutex>

#include "libvirt/qemu/records.h"

namespace gangway::libvirt {

// Reads from outside which blocks of QEMU's virtio-mem devices are unplugged. It looks for the
// devices at the first call. Any thread may call. The calls block, and do not throw.
class VirtioMemDevices {
 public:
  // `large_blocks` must outlive it.
  explicit VirtioMemDevices(const guest::ProcessMemory& large_blocks)
      : memory_(large_blocks), heap_(large_blocks.process()) {}

  // The unplugged ranges of a part of one RAM block, in order. None if it cannot tell.
  std::vector<guest::Block> unplugged_in(guest::Block part);

 private:
  struct Device {
    guest::Block ram;
    uint64_t block_bytes = 0;
    uint64_t bitmap = 0;          // with a bit for each block, which is set if that is plugged
    uint64_t link_to_bitmap = 0;  // where the device points to it
  };

  std::optional<Device> device_of(guest::Block part);
  std::optional<Device> read_device(uint64_t address, const QemuRecords::Region& region) const;

  const guest::ProcessMemory& memory_;
  const QemuHeap heap_;
  std::mutex mutex_;  // for the next two
  std::vector<Device> devices_;
  Time next_search_ = Time::min();
};

}  // namespace gangway::libvirt
