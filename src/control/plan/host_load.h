#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "proto/ledger.pb.h"

namespace gangway::control {

// How long some moves take if no uplink holds them up. They may be short of cores, or be allowed to
// run only a few at a time. It has no I/O. journal/forecasts.md has the measurements.
class HostLoad {
 public:
  struct Move {
    const proto::HostRecord* source = nullptr;                        // null if unknown
    const proto::HostRecord* destination = nullptr;                   // likewise
    std::optional<double> free_source_cores, free_destination_cores;  // all, unless measured
    const proto::GroupRecord* group = nullptr;                        // null if it has none
    bool is_domain = false;
    double cost = 1;            // of its cores, over what is usual
    double work = 0;            // as in placement::Content::host_work()
    double nonzero_bytes = 0;   // of its memory
    double staged_bytes = 0;    // a part of those, which its destination reads from a disk
    double uplink_seconds = 0;  // if it had the cap to itself
    bool is_open = false;
    double share_left = 1;  // of its pages, if it is open
  };

  void add(const Move& move);  // its records must outlive this object
  double seconds() const { return seconds_; }
  double core_seconds() const { return core_seconds_; }  // if only the cores counted

 private:
  void extend(double& queue, double seconds) { seconds_ = std::max(seconds_, queue += seconds); }

  absl::flat_hash_map<uint64_t, double> processors_;
  absl::flat_hash_map<const proto::HostRecord*, double> hosts_;
  absl::flat_hash_map<const proto::GroupRecord*, double> groups_;
  double seconds_ = 0, core_seconds_ = 0;
};

}  // namespace gangway::control
