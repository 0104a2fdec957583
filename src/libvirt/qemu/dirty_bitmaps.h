#pragma once

#include <array>

#include "disks/chunks.h"
#include "libvirt/qemu/heap.h"

namespace gangway::libvirt {

// Finds out where a guest writes to one disk, with two transient dirty bitmaps of QEMU's. One is
// cleared before the other is read, so no write falls between two looks. QEMU sets a bit when a
// write has ended.
//
// The bitmaps are on the disk's top node, as those of checkpoints are, and never on the node of a
// qcow2 image's file: QEMU aborts if a write fails beyond the end of a node that has one. They are
// read from QEMU's memory. That needs no command in a pause, and no NBD server, which would stand
// in the way of backups. See journal/running-disks.md.
//
// A disk that shrinks and grows again loses data, but sets no bit and makes no event. So a third
// bitmap, which records nothing, has only its last bit set. It loses that if the disk shrinks by
// more than its last chunk.
//
// One thread at a time may call. The calls block, and throw Error. The destructor blocks too.
class DirtyBitmaps {
 public:
  // `node` is QEMU's name for the disk, and `bytes` its size for the guest.
  DirtyBitmaps(std::string uri, std::string uuid, const guest::Process& qemu, std::string node,
               uint64_t bytes);
  DirtyBitmaps(const DirtyBitmaps&) = delete;
  ~DirtyBitmaps();

  // The guest's writes since the last call, and perhaps some that it has returned.
  disks::Extents take();
  disks::Extents peek() const;  // the same, but the next call returns them again

 private:
  struct Bitmap {
    std::string name;
    uint64_t address = 0;
    bool is_disabled = false;
  };

  void order(std::string command, const Bitmap& bitmap) const;
  void set_last_bit(const Bitmap& bitmap) const;
  void find_in_heap();
  std::optional<std::string> read_bits(const Bitmap& bitmap) const;

  const std::string uri_;
  const std::string uuid_;
  const guest::Process qemu_;
  const QemuHeap heap_{qemu_};
  const std::string node_;
  const uint64_t bytes_;
  std::array<Bitmap, 3> bitmaps_;  // the one that is read next, the other, and the end's mark
};

// A disk that a QEMU writes to.
struct WrittenDisk {
  std::string node;
  std::string format;
  uint64_t bytes = 0;
};
// Nothing if it does not write to that path. It removes the bitmaps that a dead daemon has left
// there.
std::optional<WrittenDisk> find_written_disk(const std::string& uri, const std::string& uuid,
                                             const Path& path);

}  // namespace gangway::libvirt
