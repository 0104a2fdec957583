#pragma once

#include <algorithm>
#include <set>

#include "placement/placement.h"

namespace gangway::placement {

// Tracks each host's memory, vCPUs and disk while guests are assigned to it and removed again.
class Room {
 public:
  explicit Room(const Problem& problem)
      : problem_(problem),
        hosts_(problem.hosts),
        by_rack_(problem.racks.size()),
        rack_groups_(problem.racks.size()) {
    for (size_t host = 0; host < hosts_.size(); ++host) by_rack_[hosts_[host].rack].push_back(host);
  }

  const std::vector<int>& hosts_of(int rack) const { return by_rack_[rack]; }
  uint64_t free_memory(int host) const { return hosts_[host].free_memory; }

  int lacking_stock(int mover, int host) const {  // or kNowhere
    for (const auto& [stock, amount] : problem_.movers[mover].takes) {
      const auto own = hosts_[host].stocks.find(stock);
      const int64_t more = own != hosts_[host].stocks.end() ? own->second : 0;
      if (problem_.usual_stocks[stock] + more < amount) return stock;
    }
    return kNowhere;
  }

  bool fits(int mover, int host) const {
    const auto& guest = problem_.movers[mover];
    const auto& room = hosts_[host];
    if (room.free_memory < guest.memory || room.vcpus + guest.vcpus > room.max_vcpus) return false;
    if (!room.free_pools.has_room_for(guest.memory, guest.huge)) return false;
    if (lacking_stock(mover, host) != kNowhere) return false;
    if (guest.namesakes != kNoGroup && namesakes_.contains({host, guest.namesakes})) return false;
    if (guest.needs_own_rack && std::ranges::count(rack_groups_[room.rack], guest.group) > 0)
      return false;
    const double disk = guest.content->disk_bytes();
    return room.free_disk >= disk &&
           std::ranges::all_of(room.mirrors,
                               [&](int mirror) { return hosts_[mirror].free_disk >= disk; }) &&
           (guest.group == kNoGroup || std::ranges::count(room.groups, guest.group) == 0) &&
           !std::ranges::binary_search(guest.avoid, host);
  }

  void take(int mover, int host) {
    const auto& guest = problem_.movers[mover];
    hosts_[host].free_memory -= guest.memory;
    hosts_[host].vcpus += guest.vcpus;
    hosts_[host].free_pools.take(guest.memory, guest.huge);
    for (const auto& [stock, amount] : guest.takes) hosts_[host].stocks[stock] -= amount;
    if (guest.needs_own_rack) rack_groups_[hosts_[host].rack].push_back(guest.group);
    add_disk(host, -guest.content->disk_bytes());
    if (guest.namesakes != kNoGroup) namesakes_.emplace(host, guest.namesakes);
    if (guest.group != kNoGroup) hosts_[host].groups.push_back(guest.group);
  }

  void give_back(int mover, int host) {
    const auto& guest = problem_.movers[mover];
    hosts_[host].free_memory += guest.memory;
    hosts_[host].vcpus -= guest.vcpus;
    hosts_[host].free_pools.take(guest.memory, guest.huge, -1);
    for (const auto& [stock, amount] : guest.takes) hosts_[host].stocks[stock] += amount;
    if (guest.needs_own_rack) std::erase(rack_groups_[hosts_[host].rack], guest.group);
    add_disk(host, guest.content->disk_bytes());
    if (guest.namesakes != kNoGroup) namesakes_.erase({host, guest.namesakes});
    if (guest.group != kNoGroup) std::erase(hosts_[host].groups, guest.group);
  }

 private:
  void add_disk(int host, double bytes) {
    hosts_[host].free_disk += bytes;
    for (const int mirror : hosts_[host].mirrors) hosts_[mirror].free_disk += bytes;
  }

  const Problem& problem_;
  std::vector<Problem::Host> hosts_;
  std::vector<std::vector<int>> by_rack_;
  std::vector<std::vector<int>> rack_groups_;  // of the movers that need racks of their own
  std::set<std::pair<int, int>> namesakes_;    // each with the host that has one of them
};

}  // namespace gangway::placement
