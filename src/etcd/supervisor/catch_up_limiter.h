#pragma once

#include "etcd/supervisor/member.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// Slows what this host's etcd sends to a member that is behind, so that it catches up under the
// caps of both hosts' racks. etcd has no setting for that, so the kernel paces its sockets.
//
// The store comes before the cap. The limit holds only while a majority of the members, without the
// slowed ones, keep proving that they are up to date. It lives as long as the loop runs. Loop only.
class CatchUpLimiter {
 public:
  CatchUpLimiter(const SupervisorSettings& settings, net::Credentials& credentials,
                 const Member& member)
      : settings_(settings), credentials_(credentials), member_(member) {}

  void set_limits(proto::LimitCatchUp limits);
  Task<> run();  // never returns

 private:
  using Rates = std::map<uint32_t, uint64_t>;  // bytes a second, by IP address
  struct Peer {
    uint32_t ip = 0;
    Time current_until{};
    Time slowed_until{};
  };

  bool has_limits() const { return now() < limits_until_ && !limits_.bytes_per_second().empty(); }
  Task<> follow(std::string name, std::string address);
  Rates choose_rates();

  const SupervisorSettings& settings_;
  net::Credentials& credentials_;
  const Member& member_;
  proto::LimitCatchUp limits_;
  Time limits_until_{};
  std::map<std::string, Peer> peers_;  // this host's member too
};

}  // namespace gangway::etcd
