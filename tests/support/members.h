#pragma once

#include "rack/member.h"
#include "support/loopback.h"
#include "support/memory_ledger.h"

namespace gangway {

// A ledger in memory, and hosts that do nothing but take part in their racks.
class Members : public Loopback {
 public:
  // Its rack is the first letter of its name. It has yet to be run.
  rack::Member& member(const std::string& name) {
    net::Network& network = host(name);
    ledger.hosts[name].set_name(name);
    ledger.hosts[name].set_rack(network.identity().rack);
    ledger.hosts[name].set_address(network.address());
    return forever<rack::Member>(network, client_of(network), [] { return proto::HostHealth(); });
  }
  net::Network& host(const std::string& name) {
    return join({name, net::Identity::Role::kHost, name.substr(0, 1)});
  }
  ledger::Client& client_of(net::Network& network) {
    return forever<ledger::Client>(network, std::vector{control.address()});
  }

  // Waits for the rack to have a leader.
  proto::RackReport sync_rack(const std::string& rack, const proto::SyncRack& request) {
    for (const proto::Gang& gang : request.gangs()) {
      ledger.open_gangs.insert(gang.id());
      ledger.gangs[gang.id()] = gang;
    }
    run_until([&] { return ledger.leaders[rack].term() != 0; });
    const proto::LeaderRecord leader = ledger.leaders[rack].record();
    return result_of(result_of(control.shared(leader.host(), leader.address()))
                         ->call<proto::RackReport>(request));
  }

  net::Network& control = join({"control", net::Identity::Role::kControl});
  MemoryLedger& ledger = forever<MemoryLedger>(control.router());
};

}  // namespace gangway
