#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/async.h"

namespace gangway::rack {

// Bounds what one host of this rack can take of its uplink, so that one that hangs or lies cannot
// stop its neighbours. Loop only. Each `rate` is the uplink's, in bytes a second. A host's asks
// wait:
//
// - while it has asked for or holds too much, since a grant counts until it is released;
// - while too much of its traffic has lately had no grant. So an honest host never reaches the
//   point beyond which such reports are not believed;
// - while it has lately had nearly all of the uplink, and a neighbour goes short.
class HostShares {
 public:
  enum Use { kPages, kCalls };  // apart, so that a host whose pages are stuck can call the ledger
  using Asking = std::shared_ptr<void>;  // the ask counts until this is dropped

  // Waits until the host may ask for more. This object must outlive the result.
  Task<Asking> await_room(std::string host, Use use, uint64_t bytes, bool is_paused, double rate);
  void note_grant(const std::string& host, Use use, uint64_t bytes) {
    hosts_[host].held[use] += bytes;
  }
  void note_release(const std::string& host, Use use, uint64_t bytes);
  // For how long an ask was in the queue. The asker may be of another rack.
  void note_wait(const std::string& asker, Duration waited);
  // Of the bytes that a host says have crossed without a grant, returns those that are believed.
  uint64_t believe(const std::string& host, bool is_inbound, uint64_t bytes, double rate);
  void stop();  // nobody waits any more

 private:
  // Each `double` is a count of bytes that fades within a second or so.
  struct Host {
    void fade();

    std::array<uint64_t, 2> held{};    // by Use: asked for, or granted and not released
    std::array<double, 2> reported{};  // outbound and inbound
    double asked = 0;
    double asked_in_pauses = 0;
    Time faded_at = now();
    Time neighbour_is_short_until{};
    CondVar released;
  };

  std::map<std::string, Host> hosts_;
  bool stopped_ = false;
};

}  // namespace gangway::rack
