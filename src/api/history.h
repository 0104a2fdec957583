#pragma once

#include <deque>

#include "proto/api.pb.h"

namespace gangway::api {

// The use of the uplinks over time, for the latest few drains. It is only in the coordinator's
// memory, so the next one starts afresh. A long drain's points are averaged, to bound their number.
class History {
 public:
  static constexpr int kMostPoints = 256;
  static constexpr size_t kMostDrains = 16;

  void record(const Drain& drain);  // about once a second
  UplinkHistory of(const std::string& drain) const;

 private:
  struct Entry {
    std::string drain;
    UplinkHistory history;
    double step_seconds = 0;  // the least time between points
    double last_seconds = 0;
  };
  std::deque<Entry> entries_;
};

}  // namespace gangway::api
