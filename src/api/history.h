#pragma once

#include <deque>

#include "proto/api.pb.h"

namespace gangway::api {

// Records the use of the uplinks over time, for the latest few drains. It is kept only in the
// coordinator's memory, so the next coordinator starts without it. The points of a long drain are
// averaged, to bound their number.
class History {
 public:
  static constexpr int kMaxPoints = 256;
  static constexpr size_t kMaxDrains = 16;

  void record(const Drain& drain);  // about once a second
  UplinkHistory of(const std::string& drain) const;

 private:
  struct Entry {
    std::string drain;
    proto::DrainRecord::Kind kind{};  // it changes when a drain adopts a staging
    UplinkHistory history;
    double step_seconds = 0;  // the least time between points
    double last_seconds = 0;
  };
  std::deque<Entry> entries_;
};

}  // namespace gangway::api
