#pragma once

#include <list>
#include <map>

#include "base/async.h"

namespace gangway::net {

// Limits what callers can use of a port before they have shown a certificate. A newcomer for which
// there is no room ends the oldest handshake of the address that has the most. So silent
// connections push out only each other, and cannot keep anybody else from connecting. Loop only.
class Handshakes {
 public:
  static constexpr size_t kMaxInAll = 2048;
  static constexpr size_t kMaxEach = 128;  // from one address

  // Runs `handshake`, and returns its error. `close` must make it fail.
  Task<std::optional<Error>> run(std::string from, Task<> handshake, std::function<void()> close);

 private:
  void make_room(const std::string& from);

  std::map<std::string, std::list<const std::function<void()>*>> open_;  // the oldest first
  Time next_warning_;
};

}  // namespace gangway::net
