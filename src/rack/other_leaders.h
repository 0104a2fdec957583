#pragma once

#include "ledger/client/client.h"
#include "rack/inbound_grants.h"

namespace gangway::rack {

// A leader's connections to the leaders of the racks that it sends to, and its grants from them.
// Loop only.
class OtherLeaders {
 public:
  // `charge` is told what each attempt to connect puts on the uplink, each way. `describe` returns
  // this leader's Holdings, but for what is held, once it may declare them.
  OtherLeaders(net::Network& network, ledger::Client& ledger, std::function<void(uint64_t)> charge,
               std::function<Task<proto::Holdings>()> describe)
      : network_(network),
        ledger_(ledger),
        charge_(std::move(charge)),
        describe_(std::move(describe)) {}

  GrantAccount& account(const std::string& rack) { return *leader_of(rack).account; }
  // Connects that rack's account. Throws Error::kUnknown if it has no leader that answers.
  Task<> reach(std::string rack);
  // As InboundGrants::take(), but it connects first.
  Task<proto::Grant> take(const proto::AskGrant& request, double bytes_per_second);
  // Passes on what a host has declared. `own` is as from `describe`.
  void declare(const std::map<std::string, uint64_t>& adopted, const proto::Holdings& own);
  void close();

 private:
  struct Leader {
    std::shared_ptr<GrantAccount> account;
    std::shared_ptr<InboundGrants> grants;
    Semaphore dialling;
    Time next_attempt{};
  };

  Leader& leader_of(const std::string& rack);
  Task<> open_account(const std::string& rack, GrantAccount& account);
  Task<net::ConnectionPtr> dial(const std::string& rack);

  net::Network& network_;
  ledger::Client& ledger_;
  const std::function<void(uint64_t)> charge_;
  const std::function<Task<proto::Holdings>()> describe_;
  std::map<std::string, Leader> leaders_;
};

}  // namespace gangway::rack
