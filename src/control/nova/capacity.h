#pragma once

#include "control/fleet/cluster_view.h"
#include "nova/cloud.h"

namespace gangway::control {

// What plans need to know of Nova and Placement. It is a hint: Nova's scheduler checks each
// migration again. Loop only.
class NovaCapacity {
 public:
  NovaCapacity(ClusterView& cluster, nova::Cloud& cloud) : cluster_(cluster), cloud_(cloud) {}

  // Fetches what is too old for a plan of these guests, or sets `error`.
  Task<> refresh(std::vector<std::string> guests);
  void forget_free() { outdated_at_ = now(); }                          // an allocation has ended
  void forget_error(const std::string& host, const std::string& uuid);  // it may have been undone

  // These take Gangway's names of hosts.
  const nova::ComputeService& service_of(const std::string& host) const;
  const nova::Provider& provider_of(const std::string& host) const;
  // Whether they have the same aggregates and traits, by which most of the scheduler's filters go.
  bool is_alike(const std::string& host, const std::string& other) const;

  struct Source {
    Time fetched = Time::min();
    std::map<std::string, nova::Server> servers;  // these two are by UUID
    std::map<std::string, nova::Resources> allocations;
  };

  std::string error;
  Time fetched = Time::min();                               // just before the next five
  std::map<std::string, nova::ComputeService> services;     // by Nova's name of a host
  std::map<std::string, std::string> providers;             // by its node
  std::map<std::string, nova::Provider> with_memory;        // by provider
  std::map<std::string, std::set<std::string>> aggregates;  // by Nova's name of a host
  std::vector<nova::ServerGroup> groups;
  std::map<std::string, size_t> group_of;  // by member
  std::map<std::string, Source> sources;   // by host

 private:
  Task<> fetch_fleet();
  Task<> fetch_sources(std::vector<std::string> guests);

  ClusterView& cluster_;
  nova::Cloud& cloud_;
  Semaphore refreshing_;
  Time next_try_{}, outdated_at_{};
};

}  // namespace gangway::control
