#pragma once

#include "ledger/client/call_pacer.h"
#include "net/pacer.h"

namespace gangway::ledger {

// Sends a request that is larger than its grant at the pace of that grant. It is for a connection
// that has just been made, and carries nothing else. Loop only.
class SlowRequest : public net::Pacer {
 public:
  explicit SlowRequest(CallPacer::Grant grant);

  // How long a request takes that puts so many bytes on the wire. Zero if the grant covers it.
  static Duration time_for(uint64_t bytes, const CallPacer::Grant& grant);

  Task<size_t> acquire(size_t wanted) override;
  void delivered(size_t /*bytes*/, size_t /*extra*/, size_t /*returned*/) override {}
  void close() override {}

 private:
  const CallPacer::Grant grant_;
  Time next_;
};

}  // namespace gangway::ledger
