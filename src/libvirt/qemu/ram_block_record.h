#pragma once

#include <cstdint>
#include <cstring>
#include <string>

namespace gangway::libvirt {

// QEMU's own record of a RAM block, from the field that points to its memory. It has had this form
// since QEMU 3.1. The records are in a list, the largest first.
struct QemuRamBlock {
  static constexpr uint64_t kBytesBefore = 24;  // of the fields that are left out here
  static constexpr uint32_t kMigrates = 1 << 4;

  uint64_t address;
  uint64_t unused[2];
  uint64_t bytes;
  uint64_t max_bytes;
  uint64_t on_resize;
  uint32_t flags;
  char padded_name[256];  // empty unless the block migrates
  uint64_t next;
  uint64_t link_to_it;  // where the list points to this record

  bool migrates() const { return (flags & kMigrates) != 0; }
  std::string name() const { return {padded_name, ::strnlen(padded_name, sizeof padded_name)}; }
};

}  // namespace gangway::libvirt
