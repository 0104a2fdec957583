#pragma once

#include <vector>

#include "base/bytes.h"

namespace gangway::disks {

// One table of a qcow2 image, as it is kept between two looks. Clusters that follow each other take
// almost no memory, as in an image with preallocated tables. Copies share their bytes. No I/O.
class Qcow2Table {
 public:
  Qcow2Table() = default;
  explicit Qcow2Table(Buffer entries);  // big-endian words

  Buffer entries() const;
  bool operator==(const Qcow2Table& other) const {
    return runs_ == other.runs_ && as_text(whole_.span()) == as_text(other.whole_.span());
  }

 private:
  struct Run {
    uint64_t first = 0, step = 0, count = 1;

    bool operator==(const Run&) const = default;
  };

  std::vector<Run> runs_;
  Buffer whole_;  // instead, if there would be many
};

}  // namespace gangway::disks
