#pragma once

#include <list>
#include <map>

#include "ledger/client/call_pacer.h"
#include "net/connection.h"

namespace gangway::rack {

// Lets a call to the ledger go only with a grant of the rack's leader, or within this host's own
// share of the reserve. The share needs no leader, so elections and handovers never depend on one.
// Urgent calls try the share first. So do others while little of it is in use. Beyond that they use
// it only while they get no grant, and leave a part of it to the urgent. It lives as long as the
// loop runs. Loop only.
class LedgerPacer : public ledger::CallPacer {
 public:
  // The last connection is closed, so that its leader releases what is left.
  void use(net::ConnectionPtr leader);
  // What open calls may still put on the uplink, either way, with the grants of earlier
  // connections. The leader must be told, and is told again whenever one of them ends.
  uint64_t in_doubt() const;
  bool has_leader() const { return leader_ && leader_->is_open(); }

  Task<Grant> acquire(Ask ask) override;

 private:
  struct LeadersGrant;
  using Turn = std::pair<int, uint64_t>;  // the most urgent first, and then by arrival

  std::shared_ptr<LeadersGrant> ask_leader(const Ask& ask, std::shared_ptr<CondVar> answered);
  uint64_t share_in_use();
  std::optional<Grant> take_from_share(const Ask& ask);
  void leave_queue(Turn turn);
  void charge(ledger::CallBytes bytes);
  void end_call(const std::shared_ptr<LeadersGrant>& grant, ledger::CallBytes used);

  net::ConnectionPtr leader_;
  std::list<std::shared_ptr<LeadersGrant>> in_use_;
  // As in a Budget, bytes count until a second after they have crossed. A call counts with the
  // larger of its two directions.
  uint64_t share_in_use_ = 0;
  std::multimap<Time, uint64_t> spent_;  // each until that time
  std::map<Turn, std::shared_ptr<CondVar>> waiting_for_share_;
  uint64_t arrived_ = 0;
};

}  // namespace gangway::rack
