#pragma once

#include <deque>
#include <map>

#include "base/units.h"
#include "proto/ledger.pb.h"

namespace gangway::control {

// Finds the destinations that fail a drain's moves, such as one that cannot start QEMU. A host is
// *failing* for a while if two guests in a row have failed there, or if it takes far longer than
// others to begin a move. That is only a hint for placing guests. It has no I/O.
// journal/failing-hosts.md has the measurements.
class FailingHosts {
 public:
  void note_decided(const proto::MoveRecord& move, Time now);
  // A move's destination has begun it after that time, or has still not done so.
  void note_begun(Duration waited);
  void note_waiting(const std::string& host, Duration waited, uint64_t memory_bytes, Time now);
  // That host has gone or come back, which explains the failures of its moves at either end.
  void excuse(const std::string& host);

  bool contains(const std::string& host, Time now) const;
  std::vector<std::string> all(Time now) const;
  bool has_hung(const std::string& host) const;  // at any time

 private:
  struct Host {
    std::map<std::string, std::string> failures;  // each guest's source, since the last success
    bool has_hung = false;
    int verdicts = 0;
    Time until{};

    void convict(Time now);
  };

  std::map<std::string, Host> hosts_;
  std::deque<Duration> beginnings_;  // the latest
};

}  // namespace gangway::control
