#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/staging.pb.h"

namespace gangway::control {

// Follows whose pages each host has for one staging, by asking them. It has them erase the pages of
// a guest that has been isolated since. Nothing of it is stored. Loop only.
class StagedHosts {
 public:
  explicit StagedHosts(ClusterView& cluster) : cluster_(cluster) {}

  void ask_again(const std::string& host);  // its last answer is out of date
  bool is_review_due(const proto::Staging& staging) const;
  Task<> review(proto::DrainRecord record);  // it waits a few seconds at most

  // Whether a live host may have pages to withdraw, or has yet to say what it has. One that keeps
  // failing to answer does not count.
  bool is_awaited(const proto::Staging& staging) const;
  // Why a guest whose pass has ended is not staged after all. Empty if it is, and before the first
  // review.
  std::string why_not_held(const proto::StagedGuest& guest) const;

 private:
  struct Host {
    proto::StagedOnHost list;
    uint64_t incarnation = 0;  // of the daemon that was last asked
    Time outdated = Time::min();
    Time asked = Time::min();
    Time answered = Time::min();  // when `list` was asked for
    int failures = 0;             // since then
  };

  Names live_hosts(const proto::Staging& staging) const;
  bool is_current(const std::string& host) const;
  bool is_due(const std::string& host) const;
  bool needs_review(const std::string& host) const;
  bool is_withdrawn(const proto::StagedOwner& owner) const;

  ClusterView& cluster_;
  std::map<std::string, Host> hosts_;
};

}  // namespace gangway::control
