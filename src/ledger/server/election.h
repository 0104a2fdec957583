#pragma once

#include "ledger/server/ledger.h"

namespace gangway::ledger {

// Elects the coordinator among the control hosts. The coordinator keeps rewriting a heartbeat key.
// When that key has not changed for kTimeout, another host takes over by compare-and-swap. Timing
// decides only when a host tries. It is Ledger::write() that makes a replaced coordinator harmless.
// Loop only.
class Election {
 public:
  static constexpr Duration kHeartbeatInterval = 250ms;
  static constexpr Duration kTimeout = 1500ms;

  Election(Ledger& ledger, proto::CoordinatorRecord self);
  void start();

  // If set, it is asked once two heartbeats are missing. A coordinator that does not answer it
  // either is replaced without further waiting.
  std::function<Task<bool>(std::string name)> answers;
  // Why clients cannot use this host, or nothing. Such a host does not stand, and keeps the office
  // only until another takes it.
  std::function<std::string()> why_unfit = [] { return std::string(); };

  // Waits until this host is the coordinator. The cache then holds all that any earlier
  // coordinator wrote.
  Task<Term> win();
  // This host's term, if as far as it knows it is the coordinator.
  std::optional<Term> term() const;
  // Returns the coordinator as far as this host knows, or null if there is none. The pointer is
  // valid until the next co_await.
  const proto::CoordinatorRecord* coordinator() const;

  // Tries once to take over from `term`, although its heartbeat continues. It succeeds only if the
  // expectations of `grounds` still hold.
  Task<> take_over(Term term, etcd::Transaction grounds);

  // Returns when this host's heartbeat last failed, or was slow.
  Time last_slow_heartbeat() const;

 private:
  Task<> take_part();
  Task<> send_heartbeat(Term term);
  Task<> stand();
  bool is_fit();
  Task<bool> is_alive(Revision heartbeat);

  Ledger& ledger_;
  proto::CoordinatorRecord self_;
  std::optional<Time> beating_since_;
  Time last_slow_heartbeat_;
  std::string logged_unfitness_;
};

}  // namespace gangway::ledger
