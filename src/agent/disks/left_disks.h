// A source's check of the disks that a running guest has left behind. It reads each whole, and so
// finds a write that nothing had seen. Loop only.
#pragma once

#include "agent/disks/parts.h"

namespace gangway::agent {

// Where a disk differs from what was sent of it.
disks::Extents differences(uint64_t sent_size, const disks::ChunkTable& sent,
                           const DiskParts::Content& found);

class LeftDisks {
 public:
  // The references must outlive it.
  LeftDisks(DiskParts& parts, std::string guest, MoveId move, const proto::LibvirtDomain& domain)
      : parts_(parts), guest_(std::move(guest)), move_(move), domain_(domain) {}

  struct Disk {
    Path path;
    // Reads it, until its argument throws.
    std::function<Task<disks::Extents>(std::function<void()>)> compare;
    std::function<bool(disks::Extent)> has_unused_part;  // as in disks::WriteTracker
  };
  // Returns how many pages differ, or nothing if that stays unknown. Unless all are equal or the
  // guest has come back, the disks become .kept files.
  Task<std::optional<uint64_t>> check(std::vector<Disk> disks);
  // The same by the notes of an earlier daemon. Without any, it does nothing.
  Task<std::optional<uint64_t>> check_by_notes();

  Path note_of(int file) const;  // see disks/sent_note.h
  void remove_notes() const;     // once the check is reported, or is not owed

 private:
  Task<uint64_t> count_differing(const Disk& disk, std::function<void()> check_wanted);
  Disk noted_disk(int file);

  DiskParts& parts_;
  const std::string guest_;
  const MoveId move_;
  const proto::LibvirtDomain& domain_;
};

}  // namespace gangway::agent
