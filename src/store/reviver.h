#pragma once

#include <set>

#include "net/network.h"
#include "proto/store.pb.h"
#include "store/keeper.h"

namespace gangway::store {

// What the keepers that answered have said, by name.
using Roll = std::map<std::string, proto::KeeperState>;

Task<Roll> call_roll(net::Network& network, const Members& members);

// Starts a store that has no majority, or founds one: the sequence in proto/store.proto, around
// plan_revival(). Only one keeper may do so, since two plans together could start a majority that
// lags. Loop only.
class Reviver {
 public:
  Reviver(const KeeperSettings& settings, net::Network& network);

  // The keeper that revives: the first by name that is not abandoned.
  const std::string& name() const;
  // To be called again and again while no member serves. Throws Error, saying what stands in the
  // way, unless it has started the store or expects it to come up by itself.
  Task<> consider(const Roll& roll);
  void store_serves();

 private:
  Task<> revive(const Roll& roll);
  Task<net::ConnectionPtr> keeper(const std::string& name);

  const KeeperSettings& settings_;
  net::Network& network_;
  std::set<std::string> abandoned_;  // for one outage only
  size_t rounds_ = 0;                // in this outage
  std::optional<Time> waiting_since_;
};

}  // namespace gangway::store
