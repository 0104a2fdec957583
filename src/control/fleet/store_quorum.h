#pragma once

#include "control/state/records.h"
#include "net/network.h"

namespace gangway::control {

Task<bool> answers_ping(net::Network& network, std::string name, std::string address);

// Knows whether the cluster can spare the members of the store, and the control daemons, that are
// in a drain's racks and hosts. One is there if its control host names one of those racks, or if it
// has the name or the IP address of one of those hosts. Loop only.
class StoreQuorum {
 public:
  StoreQuorum(const etcd::Members& members, const Records& records, net::Network& network)
      : members_(members), records_(records), network_(network) {}

  // Learns which members vote and which control daemons answer, no earlier than `since`. It takes
  // up to three seconds, but returns at once if the drain has none of them.
  Task<> refresh_for(proto::DrainRecord drain, Time since = now());

  // Why one in this drain is needed, or empty. It counts on none that has not answered since then,
  // or whose rack or host is being drained or may be switched off already.
  std::string why_needed(const proto::DrainRecord& drain, Time since) const;

 private:
  struct Places {
    Names racks, hosts;
  };
  Places places_of(const proto::DrainRecord& drain) const;
  Places leaving() const;
  bool is_of_another_machine(const std::string& name) const;
  bool is_in(const Places& places, const std::string& name, const std::string& address) const;
  Names control_hosts_of(const std::string& member) const;
  Names members_in(const Places& places) const;
  Names daemons_in(const Places& places) const;
  Names unplaced_hosts() const;
  std::string how_to_place(const Names& unplaced) const;
  bool may_take_any(const Places& places) const;
  std::string why_members_are_needed(const Places& own, const Places& drained) const;
  std::string why_daemons_are_needed(const Places& own, const Places& drained) const;

  const etcd::Members& members_;
  const Records& records_;
  net::Network& network_;
  std::optional<Time> asked_;
  std::vector<etcd::Client::MemberHealth> roll_;
  Names serving_;  // control daemons
};

}  // namespace gangway::control
