#pragma once

#include "ledger/client/call_pacer.h"
#include "net/connection.h"

namespace gangway::rack {

// Gets the grants for this host's calls to the ledger from the rack's leader. With no leader it
// lets them pass: a host needs the ledger to get one, and no pages cross until then. Loop only.
class LedgerPacer : public ledger::CallPacer {
 public:
  // The last connection is closed, so that its leader releases what is left.
  void use(net::ConnectionPtr leader);

  Task<Release> acquire(ledger::CallBytes bytes) override;
  void charge(ledger::CallBytes bytes) override;

 private:
  net::ConnectionPtr leader_;
};

}  // namespace gangway::rack
