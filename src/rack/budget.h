#pragma once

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
  // Leaves room for bytes that may cross at any time, and that nobody will release. It leaves no
  // more than can be held at once.
  void set_room(uint64_t bytes);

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

  // Reports granted bytes that were delivered by that time, or never will be.
  void release(uint64_t bytes, Time delivered, const std::string& rack = "");
  // Reports granted bytes that were never sent. They can be granted again at once.
  void refund(uint64_t bytes, const std::string& rack = "");
  // These two move bytes from the grants to the room that the caller leaves, and back.
  void write_off(uint64_t bytes, const std::string& rack = "");
  void adopt(uint64_t bytes, const std::string& rack = "");
  // Reports bytes that crossed without a grant.
  void charge(uint64_t bytes, Time now, const std::string& rack = "");
  // Adds to the total only: for bytes that the reserve or a grant has made room for.
  void count(uint64_t bytes) { total_ += bytes; }

  // Whether more is granted and not yet delivered than one second may carry. That happens once the
  // cap has been lowered, and a second may then pass the cap although nothing more is granted.
  bool exceeds_cap() const { return outstanding_ > rate_; }

  double bytes_per_second() const { return rate_; }  // the cap, less the reserve
  uint64_t largest_grant() const { return largest_grant_at(rate_); }
  static uint64_t largest_grant_at(double bytes_per_second);
  uint64_t largest_call() const;             // a call to the ledger needs all of its grants at once
  uint64_t total() const { return total_; }  // granted and charged; refunds are made up later

 private:
  double refill_rate() const;
  void update_rate();
  void advance(Time now);
  void spend(uint64_t bytes, Time now);

  double full_rate_ = 0;
  double rate_ = 0;  // less the room that is left
  uint64_t room_ = 0;
  double tokens_ = 0;
  Time refilled_{};
  double idle_share_ = 1;  // a moving average
  AskQueue queue_;
  AskId last_id_ = 0;
  uint64_t outstanding_ = 0;
  std::map<Time, uint64_t> spent_;  // each until that time
  uint64_t spent_bytes_ = 0;
  uint64_t total_ = 0;
  uint64_t refunded_ = 0;  // and still in that total
};

}  // namespace gangway::rack
