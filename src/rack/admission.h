#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Which moves out of a rack start when. A state machine without I/O.
//
// It runs as few as keep somebody always waiting for the uplink: the fewer, the sooner each is
// over, and the less its guest dirties meanwhile. If the uplink has room it tries more, and keeps
// them only if that helps, because when processors or disks are the limit more moves only lengthen
// pauses. Short moves spend most of their time sending little, and their drain would be over before
// trials had found that out. So if the plan's estimates say that they are short, more begin at
// first, and one that is waning makes way for the next.
class Admission {
 public:
  static constexpr Duration kTick = 200ms;

  void set_orders(std::vector<proto::MoveOrder> orders, uint64_t cap_bits_per_second);
  // Once a tick: how many senders were waiting for room on the average, and the share of the cap
  // that was granted.
  void observe(double waiting, double used);

  // The next order to start, if there is room for one. It then counts as running.
  const proto::MoveOrder* admit(Time now);
  // It has offered its cold pages, says `source`.
  void waning(uint64_t id, std::string_view source);
  // Two heavy writers that share a bottleneck may both fail to catch up where either would alone.
  // So they take turns. Whether this one may go ahead; one that is not known here always may.
  bool take_turn(uint64_t id, std::string_view source);
  void finished(uint64_t id, bool overran_its_pause, Time now);

  const std::map<uint64_t, proto::MoveOrder>& running() const { return running_; }
  bool idle() const { return orders_.empty() && running_.empty(); }
  bool is_finishing() const;  // no order waits, and the last moves go to several racks
  size_t limit() const { return limit_; }

 private:
  static constexpr size_t kUsual = 4;

  struct Trial {
    size_t limit_before;
    double used_before;
    int ticks;
    double used_since;  // summed
  };

  bool is_waiting(const proto::MoveOrder& order) const {
    return !running_.contains(order.id()) && !resting_.contains(order.id());
  }
  std::map<std::string_view, double> backlogs() const;
  void judge_trial(double used);
  int most_to_one_host() const;
  // These count against no limit.
  std::span<const uint64_t> making_way() const {
    return std::span(waning_).first(std::min(waning_.size(), most_waning_));
  }
  size_t counted() const { return running_.size() - making_way().size(); }

  std::vector<proto::MoveOrder> orders_;
  std::map<uint64_t, proto::MoveOrder> running_;
  std::map<uint64_t, Time> resting_;  // just run: the coordinator may not know yet
  std::vector<uint64_t> waning_;      // of those running, as they said so
  size_t most_waning_ = 0;
  uint64_t has_turn_ = 0;  // for as long as it runs
  size_t limit_ = kUsual;
  size_t usual_ = kUsual;  // a failed trial leaves no fewer
  std::optional<Trial> trial_;
  int ticks_to_next_trial_ = 1;
  double lately_used_ = 0;  // the best of the last few ticks
  int backoff_ticks_ = 0;
  int crowded_ticks_ = 0;
  bool overran_ = false;            // the last move to end: there are no trials until one has not
  bool held_up_elsewhere_ = false;  // by the uplinks of the racks that are being sent to
};

}  // namespace gangway::rack
