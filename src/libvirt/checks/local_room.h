// Says whether a host has the room for a local file that a move would bring. Hints and the domain's
// own old copies count as free, since they give way. It defines:
//
//   room USE BYTES IDENTITY/SAMPLE PATH   as `carried` in local_files.h, but a question. The answer
//                                         is "=DEVICE SPARE NEEDED", in bytes, so that a plan can
//                                         add them up. It is empty if no such file would be made
//
// The calls block.
#pragma once

#include "disks/directories.h"

namespace gangway::libvirt {

struct CarriedFile {
  explicit CarriedFile(const std::string& need);  // `carried` or `room`

  std::string use;
  uint64_t bytes = 0;
  std::string identity, sample;
  Path path;
};

// It completes "the host ...", or is empty.
std::string why_no_room(const CarriedFile& file, const disks::Directories& directories);
std::string tell_room(const CarriedFile& file, const disks::Directories& directories);

}  // namespace gangway::libvirt
