// Takes a control host out of the store for good. One that is only revoked keeps its seat, and so
// counts as a member that is down: see admissions.h.
//
// `store.members` is the only list of who counts, for recovery too. So that list changes first, and
// etcd's follows. See docs/store.md.
#pragma once

#include "etcd/supervisor/supervisor.h"
#include "net/network.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// It lives as long as the loop runs. Loop only.
class Removal {
 public:
  explicit Removal(SupervisorSettings settings);

  // Has each supervisor restart its etcd, which ends that host's connections, and then removes its
  // member. Every supervisor must run with `settings.members`, which must lack it. A member that
  // has never started has no name; its id in hex will do too. After an Error, it may be repeated.
  // Returns false if there is no such member.
  Task<bool> remove(std::string name);

 private:
  Task<> check_same_members();
  Task<nlohmann::json> seats();
  Task<> disconnect(std::string from, proto::DisconnectMember order);

  const SupervisorSettings settings_;
  net::Credentials credentials_;
  net::Network network_;
  Client etcd_;
};

// Throws Error::kConflict if that member answers with a certificate that this host still accepts.
Task<> check_is_refused(net::Credentials& credentials, proto::DisconnectMember member);

}  // namespace gangway::etcd
