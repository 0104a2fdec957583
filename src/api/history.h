#pragma once

#include <deque>
#include <map>

#include "proto/api.pb.h"

namespace gangway::api {

// Records the use of the uplinks over time, for every open drain and the latest few others. It is
// kept only in the coordinator's memory, so the next coordinator starts without it. The points of a
// long drain are averaged, to bound their number.
class History {
 public:
  static constexpr int kMaxPoints = 256;
  static constexpr size_t kFinishedDrainsKept = 20;

  void record(const DrainList& all);  // about once a second
  UplinkHistory of(const std::string& drain) const;

 private:
  struct Entry {
    proto::DrainRecord::Kind kind{};  // it changes when a drain adopts a staging
    UplinkHistory history;
    double step_seconds = 0;  // the least time between points
    double last_seconds = 0;
  };

  void add_point(const Drain& drain);

  std::map<std::string, Entry> entries_;  // by drain
  std::deque<std::string> finished_;      // of those, the earliest first
};

}  // namespace gangway::api
