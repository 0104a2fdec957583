#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"
#include "proto/ledger.pb.h"

namespace gangway::rack {

// Tracks who holds undelivered grants in one direction of an uplink, so that a change of leader
// costs little. A holder is a host of this rack, or another rack. A state machine without I/O.
//
// The ledger has a limit for each holder, which is raised before it is passed. The next leader
// takes that many bytes to be *in doubt*, and leaves room for them. A holder ends the doubt by
// declaring what it really holds. So lasting room is left only for those that stay silent.
// journal/change-of-leader.md has the measurements.
class Holds {
 public:
  using Limits = google::protobuf::RepeatedPtrField<proto::HoldsRecord::Limit>;
  static constexpr uint64_t kUnknown = uint64_t{1} << 50;  // more than any cap

  // The bytes of an earlier leader's grants may cross until `end`.
  Holds(const Limits& inherited, bool is_complete, Time end);
  void set_least_limit(uint64_t bytes) { least_limit_ = bytes; }

  // Counts a grant, if the ledger's limit allows it. Either way it may want a higher limit.
  bool try_hold(const std::string& name, uint64_t bytes, Time now);
  void release(const std::string& name, uint64_t bytes);
  void doubt(const std::string& name, uint64_t bytes, Time end);  // after it has released them
  // Takes bytes out of doubt, as held again. Returns how many: no more than were in doubt.
  uint64_t adopt(const std::string& name, uint64_t bytes, Time now);
  void lower_doubt(const std::string& name, uint64_t most, Time now);

  Time advance(Time now);     // returns when to call it again
  uint64_t in_doubt() const;  // of all holders; kUnknown or more without a complete record
  uint64_t room() const;      // those, and the ones that were in doubt in the last second
  bool is_complete() const { return !unknown_until_; }

  // One write of the ledger at a time: begin_write(), and then end_write().
  bool has_news() const { return has_news_; }
  Limits begin_write();
  void end_write(bool is_stored);

 private:
  using Doubts = std::map<Time, uint64_t>;  // each until that time
  struct Holder {
    uint64_t held = 0;
    uint64_t peak = 0;  // of those, since the last review
    Doubts doubts;
    Time asked_at{};
    uint64_t wanted = 0;   // as its limit
    uint64_t writing = 0;  // the same, in the write that is open
    uint64_t limit = 0;    // no record that the ledger may have is lower
  };

  void want(Holder& holder, uint64_t limit);

  std::map<std::string, Holder> holders_;
  Doubts lingering_;
  std::optional<Time> unknown_until_;
  uint64_t least_limit_ = 0;
  Time next_review_{};
  bool has_news_ = false;
};

}  // namespace gangway::rack
