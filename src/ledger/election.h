#pragma once

#include "ledger/ledger.h"

namespace gangway::ledger {

// Chooses the coordinator among the control hosts. The coordinator keeps rewriting a pulse, and
// another takes over by compare-and-swap when that has stood still for kPatience. Time decides
// only when to try: what makes a deposed coordinator harmless is Ledger::write(). Loop only.
class Election {
 public:
  static constexpr Duration kPulse = 250ms;
  static constexpr Duration kPatience = 1500ms;

  Election(Ledger& ledger, proto::CoordinatorRecord self);
  void start();

  // Waits until this host is the coordinator. The replica then holds all that any earlier
  // coordinator wrote.
  Task<Term> win();
  // This host's term, if as far as it knows it is the coordinator.
  std::optional<Term> term() const;
  // Whoever is, as far as this host knows; null if nobody. Lasts until the next co_await.
  const proto::CoordinatorRecord* coordinator() const;

  // One try to end `term` although its pulse beats, if what `grounds` expects still holds.
  Task<> take_over(Term term, etcd::Transaction grounds);

  // When the store was last slow to take this host's pulse, or did not.
  Time last_stumble() const;

 private:
  Task<> take_part();
  Task<> beat(Term term);
  Task<> stand();

  Ledger& ledger_;
  proto::CoordinatorRecord self_;
  std::optional<Time> beating_since_;
  Time last_stumble_;
};

}  // namespace gangway::ledger
