#pragma once

#include "control/records.h"

namespace gangway::control {

// Knows whether the store can spare the members that run in a drain's racks and hosts. A member
// runs on a host for guests if the two have the same name or the same IP address. Loop only.
class StoreQuorum {
 public:
  StoreQuorum(const etcd::Members& members, const Records& records)
      : members_(members), records_(records) {}

  // Learns which members vote, no earlier than `since`. It takes up to a second, but returns at
  // once if the drain has no member.
  Task<> refresh_for(proto::DrainRecord drain, Time since = now());

  // Why the store needs a member of this drain, or empty. It counts on no member that is down, or
  // whose host is being drained or may be switched off already.
  std::string why_needed(const proto::DrainRecord& drain) const;

 private:
  Names members_on(const Names& hosts) const;

  const etcd::Members& members_;
  const Records& records_;
  std::optional<Time> asked_;
  Names down_;
};

}  // namespace gangway::control
