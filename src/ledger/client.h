#pragma once

#include <optional>
#include <vector>

#include "net/network.h"
#include "proto/ledger.pb.h"
#include "store/hedge.h"

namespace gangway::ledger {

// A host's way to the ledger, through whichever control host answers. proto/ledger.proto says what
// each call does. It lives as long as the loop runs. Loop only.
//
// A control host that is slow is raced against the next, since a guest may be paused meanwhile.
// If none has answered within `timeout`, a call throws Error::kUnknown: it may still take effect.
class Client {
 public:
  static constexpr Duration kTimeout = 3s;

  Client(net::Network& network, std::vector<std::string> control_addresses);

  // The guest's record afterwards, or nothing if there is no such guest.
  Task<std::optional<proto::GuestRecord>> change(proto::ChangeGuest change,
                                                 Duration timeout = kTimeout);
  Task<> account_for(proto::AccountForMove account);
  Task<> register_host(proto::HostRecord host);
  Task<proto::Duties> duties();
  Task<bool> is_entering(std::string gang);
  Task<std::string> vault_key(std::string gang);
  Task<proto::Lead> contest_lead(proto::ContestLead contest, Duration timeout = kTimeout);

 private:
  template <typename Reply, typename Request>
  Task<Reply> call(Request request, Duration slow, Duration timeout);

  net::Network& network_;
  std::vector<std::string> addresses_;
  store::Hedge hedge_;
};

}  // namespace gangway::ledger
