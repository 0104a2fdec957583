#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/units.h"
#include "rack/ask_queue.h"

namespace gangway::rack {

// Decides who may send how much, and when, in one direction of one uplink. A state machine without
// I/O.
//
// A granted byte counts against the cap from its grant until one second after it is known to have
// been delivered. So no second holds more than the cap, no matter when the byte really crossed. A
// token bucket spreads the grants evenly, so that a paused guest never finds the whole second's
// budget spent. A `rack` is as in AskQueue, which decides whose turn it is.
class Budget {
 public:
  static constexpr Duration kGrantLength = 3ms;  // of the uplink's time
  using AskId = uint64_t;
  struct Grant {
    AskId id;
    uint64_t bytes;
  };

  // Nothing is granted until it is set. `reserve` is in bytes a second, and is never granted.
  void set_cap(uint64_t bits_per_second, uint64_t reserve = 0);
  // Leaves room for bytes that may cross until then, and that nobody will release. It leaves no
  // more than can be held at once.
  void leave_room(double bytes, Time end);
  void leave_share(double share, Time end);  // of whatever the cap may be; only once
  // The share of a second's bytes that is granted and not released, or that room is left for, after
  // one more grant. No grant takes that beyond the limit.
  double held_share() const;
  void limit_held_share(std::optional<double> limit) { most_held_share_ = limit; }

  // Among bulk senders, one with a higher `priority`, from 0 to 1, gets a larger share.
  AskId ask(uint64_t bytes, proto::AskGrant::Urgency urgency, Time now, double priority = 0,
            const std::string& rack = "");
  // The share of the cap that nobody has wanted lately. Whether an ask has to wait shows less: asks
  // come in bursts, and most of them wait even on an uplink that is half idle.
  double idle_share(Time now);
  // The grants that are due, each for at most what was asked.
  std::vector<Grant> grant(Time now);
  // When to call grant() again, if nothing else happens first.
  Time next_chance(Time now) const;

  // Reports granted bytes that have been delivered, or never will be.
  void release(uint64_t bytes, Time now, const std::string& rack = "");
  // Reports granted bytes whose sender has been lost. They may cross until `end`.
  void write_off(uint64_t bytes, Time end, const std::string& rack = "");
  // Reports bytes that crossed without a grant.
  void charge(uint64_t bytes, Time now, const std::string& rack = "");
  // Adds to the total only: for bytes that the reserve or a grant has made room for.
  void count(uint64_t bytes) { total_ += bytes; }

  double bytes_per_second() const { return rate_; }  // the cap, less the reserve
  uint64_t largest_grant() const;
  uint64_t largest_call() const;             // a call to the ledger needs all of its grants at once
  uint64_t total() const { return total_; }  // granted and charged

 private:
  double refill_rate() const;
  void update_rate();
  void advance(Time now);
  void spend(uint64_t bytes, Time now);

  double full_rate_ = 0;
  double rate_ = 0;                   // less the room that is left
  std::map<Time, double> room_left_;  // bytes, each until that time
  double share_left_ = 0;
  Time share_left_until_{};
  std::optional<double> most_held_share_;
  double tokens_ = 0;
  Time refilled_{};
  double idle_share_ = 1;  // a moving average
  AskQueue queue_;
  AskId last_id_ = 0;
  uint64_t outstanding_ = 0;
  std::deque<std::pair<Time, uint64_t>> spent_;  // each until that time
  uint64_t spent_bytes_ = 0;
  uint64_t total_ = 0;
};

}  // namespace gangway::rack
