#pragma once

#include "guest/process/process_memory.h"
#include "libvirt/qemu/heap.h"
#include "libvirt/qemu/stream.h"

namespace gangway::libvirt {

// Reads QEMU's own lists of its RAM blocks and of its devices, from outside. QEMU's stream and
// events are no proof of either: its dirty log misses what devices write to their own blocks, and
// it tells of an unplugged device only when it frees it, which a migration delays.
//
// Any thread may call. The calls block, and throw Error. Only the constructor is too slow for a
// pause.
class QemuRecords {
 public:
  explicit QemuRecords(const guest::ProcessMemory& large_blocks);

  SmallBlocks read_small_blocks() const;  // all that migrate
  // The names under which QEMU would save the devices that can be unplugged, and some others.
  std::vector<std::string> devices() const;

 private:
  template <typename Record>
  bool is_listed(uint64_t address, const Record& record) const;
  template <typename Record>
  std::vector<Record> list_from(uint64_t address) const;

  const QemuHeap heap_;
  uint64_t largest_block_ = 0;  // the addresses of two records
  uint64_t saver_of_ram_ = 0;
};

// The names of those of `wanted` that `found` lacks, or has with other content.
std::vector<std::string> differing_blocks(const SmallBlocks& wanted, const SmallBlocks& found);

}  // namespace gangway::libvirt
