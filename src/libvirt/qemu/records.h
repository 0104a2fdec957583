#pragma once

#include <set>

#include "guest/process/process_memory.h"
#include "libvirt/qemu/heap.h"
#include "libvirt/qemu/stream.h"

namespace gangway::libvirt {

// Reads QEMU's own lists of its RAM blocks and of its devices, from outside. Its monitor does not
// answer while it saves, and its events tell of an unplugged device only when it frees that.
//
// Any thread may call. The calls block, and throw Error. Only the constructor is too slow for a
// pause.
class QemuRecords {
 public:
  explicit QemuRecords(const guest::ProcessMemory& large_blocks);

  SmallBlocks read_small_blocks() const;  // all that migrate
  LargeBlocks list_large_blocks() const;  // likewise
  struct Region {
    guest::Block ram;
    uint64_t address;  // of its MemoryRegion in QEMU
  };
  std::vector<Region> list_regions() const;  // of the large blocks
  // For a QEMU that waits for its stream. Writes those of `blocks` that it has in the same size,
  // and returns their names. That is many times faster than a stream through libvirtd.
  std::set<std::string> write_small_blocks(const SmallBlocks& blocks) const;
  // The names under which QEMU would save the devices that can be unplugged, and some others.
  std::vector<std::string> devices() const;
  std::optional<uint64_t> find_device(std::string_view name) const;  // its address in QEMU
  std::vector<uint64_t> find_devices(std::string_view type) const;   // likewise, on any bus
  // The name of a device that sends its state while the guest runs, which DeviceSave would leave
  // out. Empty if there is none.
  std::string find_unsaved_device() const;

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
