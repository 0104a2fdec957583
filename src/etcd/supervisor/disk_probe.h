#pragma once

#include <array>

#include "base/async.h"
#include "base/file.h"

namespace gangway::etcd {

// Times the syncs of the disk that holds a member's log, by writing a small file beside it. Loop
// only.
class DiskProbe {
 public:
  explicit DiskProbe(Path file) : file_(std::move(file)) {}

  Task<> run();  // never returns

  // The fastest of the last few syncs, so that one stall does not count. Zero until they are timed.
  Duration sync_time() const;
  // Whether a guest's pause would gain from a faster disk.
  bool is_slow() const;
  bool is_much_slower_than(Duration other_sync_time) const;

 private:
  const Path file_;
  std::array<Duration, 3> times_{};
};

}  // namespace gangway::etcd
