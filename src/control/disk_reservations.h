#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/units.h"

namespace gangway::control {

// DiskReservations says how much of each host's vault disk drains may still use. It is a state
// machine without I/O.
//
// A host's report of its free disk is late, and does not show what open moves have yet to write.
// So from a host's first reservation on, this class counts down from the report of that moment. It
// believes reports again once the host has had no reservation for a while. An estimate that was too
// high is therefore corrected, and can delay a move but not prevent it.
class DiskReservations {
 public:
  static constexpr Duration kReportDelay = 3s;  // a host looks at its disk every two seconds

  // `reported` is the host's latest report of its free bytes.
  double free_bytes(const std::string& host, uint64_t reported, Time now) const;
  void reserve(const std::string& host, uint64_t reported, double bytes, Time now);
  void release(const std::string& host,
               Time now);  // once for each reserve(), when its move is over

 private:
  struct Disk {
    double free_bytes = 0;
    int reservations = 0;
    Time released;
  };
  absl::flat_hash_map<std::string, Disk> disks_;
};

}  // namespace gangway::control
