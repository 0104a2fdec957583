#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "base/units.h"

namespace gangway::rack {

// Bounds what a *stranger* can take of a rack's uplink. That is another rack which no drain is
// emptying into this one. It may have an image to send, so it cannot be refused. But any of its
// hosts can make itself its leader, and ask for all and release nothing. A state machine without
// I/O. Each `rate` is the uplink's, in bytes a second.
class Strangers {
 public:
  void set_senders(std::set<std::string> racks) { senders_ = std::move(racks); }
  bool contains(const std::string& rack) const { return !senders_.contains(rack); }

  // These are for every other rack, since it may become a stranger with grants in its hands.
  // `fee` is what asking for the grant has put on the uplink, each way.
  void note_grant(const std::string& rack, uint64_t bytes, uint64_t fee, double rate, Time now);
  void note_release(const std::string& rack, uint64_t bytes) { racks_[rack].held -= bytes; }
  // Released bytes for which room is left until `end`. They count as held until then.
  void note_write_off(const std::string& rack, uint64_t bytes, Time end, Time now);
  void note_ask(const std::string& rack, Time now) { racks_[rack].asked_until = now + 1s; }
  // Of the bytes that a rack says have crossed without a grant, returns those that are believed.
  // A rack that is no stranger may be hostile too. It is believed for more, in step with its
  // grants.
  enum Way { kSent, kReturned };
  uint64_t believe(const std::string& rack, Way way, uint64_t bytes, double rate, Time now);

  // When a stranger may next ask. Time::max() means: after it has released some.
  Time next_turn(const std::string& rack, double rate, Time now);

 private:
  struct Rack {
    uint64_t held = 0;  // granted and not released
    uint64_t written_off = 0;
    Time written_off_until{};
    Time granted_until{};            // its grants have used up its share until then
    Time charged_until{};            // and so have its bytes without a grant
    std::array<double, 2> credit{};  // by Way: the bytes that its grants make plausible
    Time asked_until{};              // it counts as wanting the uplink until then
  };

  std::set<std::string> senders_;
  std::map<std::string, Rack> racks_;
};

}  // namespace gangway::rack
