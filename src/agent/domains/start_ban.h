#pragma once

#include "agent/domains/libvirt.h"
#include "ledger/client/client.h"

namespace gangway::agent {

// Makes libvirt refuse to start domains while a roll's command may be switching this host off. That
// command was told that the rack is safe, and nothing can take that back once it runs.
//
// Only the ledger's answer sets or lifts the ban, so a late or forged order changes nothing. The
// coordinator says when to ask. It lives as long as the loop runs. Loop only.
class StartBan {
 public:
  StartBan(Libvirt& libvirt, ledger::Client& ledger) : libvirt_(libvirt), ledger_(ledger) {}

  // Makes the ban agree with the ledger, and returns whether one stands. It throws if it cannot,
  // and a ban that stands then stays.
  Task<bool> update();
  // Never returns. It lifts a ban whose end the coordinator has not announced.
  Task<> watch();

 private:
  Libvirt& libvirt_;
  ledger::Client& ledger_;
  Semaphore one_update_;
  bool may_stand_ = false;
};

}  // namespace gangway::agent
