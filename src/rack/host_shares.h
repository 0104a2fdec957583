#pragma once

#include <map>
#include <memory>

#include "base/async.h"

namespace gangway::rack {

// Bounds the bytes that one host of this rack has asked for or holds. A grant counts against the
// cap until it is released, so a host that released none would stop its neighbours. Loop only.
class HostShares {
 public:
  using Asking = std::shared_ptr<void>;  // the ask counts until this is dropped

  // Waits until the host may ask for more. `rate` is the uplink's, in bytes a second. This object
  // must outlive the result.
  Task<Asking> await_room(std::string host, uint64_t bytes, bool is_paused, double rate);
  void note_grant(const std::string& host, uint64_t bytes) { hosts_[host].bytes += bytes; }
  void note_release(const std::string& host, uint64_t bytes);
  void stop();  // nobody waits any more

 private:
  struct Host {
    uint64_t bytes = 0;
    CondVar released;
  };

  std::map<std::string, Host> hosts_;
  bool stopped_ = false;
};

}  // namespace gangway::rack
