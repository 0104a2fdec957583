#pragma once

#include "ledger/client/client.h"

namespace gangway::rack {

// A leader's connections to the leaders of the racks that it sends to. Loop only.
class OtherLeaders {
 public:
  // `charge` is told what each attempt to connect puts on the uplink, each way.
  OtherLeaders(net::Network& network, ledger::Client& ledger, std::function<void(uint64_t)> charge)
      : network_(network), ledger_(ledger), charge_(std::move(charge)) {}

  // Throws Error::kUnknown if that rack has no leader that answers.
  Task<net::ConnectionPtr> reach(std::string rack);
  void close();

 private:
  struct Leader {
    net::ConnectionPtr connection;
    Semaphore dialling;
    Time next_attempt{};
  };

  Task<net::ConnectionPtr> dial(const std::string& rack);

  net::Network& network_;
  ledger::Client& ledger_;
  const std::function<void(uint64_t)> charge_;
  std::map<std::string, Leader> leaders_;
};

}  // namespace gangway::rack
