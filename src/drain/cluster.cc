#include "drain/cluster.h"

namespace gangway::drain {
namespace {

constexpr double kTypicalImageShare = 0.3;  // of a guest's memory

}  // namespace

Cluster::Booking Cluster::book(const std::string& host, const proto::GuestDefinition& guest,
                               Purpose purpose) {
  const auto add = [this, host, purpose, memory = static_cast<int64_t>(guest.memory_bytes()),
                    group = guest.group()](int sign) {
    Records::Load& load = booked_[host];
    load.memory += sign * memory;
    load.guests += sign;
    add_count(load.groups, group, sign);
    if (load.guests == 0) booked_.erase(host);
    if (purpose == Purpose::kMove) add_count(ordered_in_group_, group, sign);
    if (purpose == Purpose::kStart) starts_booked_ += sign;
  };
  add(+1);
  return {this, [add](void*) { add(-1); }};
}

uint64_t Cluster::free_memory(const std::string& host) const {
  const auto* record = ledger.hosts.find(host);
  if (record == nullptr) return 0;
  const uint64_t taken = records.load(host).memory + value_at(booked_, host).memory;
  return record->memory_bytes() - std::min(taken, record->memory_bytes());
}

bool Cluster::fits(const proto::GuestDefinition& guest, const std::string& host) const {
  return free_memory(host) >= guest.memory_bytes() &&
         !(is_exclusive(guest.group()) && exclusive_groups(host).contains(guest.group()));
}

bool Cluster::has_disk_for(const proto::GuestDefinition& guest, const std::string& host) const {
  return racks.health(host).disk_free >= kTypicalImageShare * guest.memory_bytes();
}

bool Cluster::takes_guests(const std::string& host) const {
  return racks.live(host) && !records.cordoned(host);
}

Names Cluster::exclusive_groups(const std::string& host) const {
  Names groups;
  for (const auto* load : {&records.load(host), &value_at(booked_, host)}) {
    for (const auto& [group, guests] : load->groups) {
      if (is_exclusive(group)) groups.insert(group);
    }
  }
  return groups;
}

bool Cluster::is_exclusive(const std::string& group) const {
  const auto* record = records.groups.find(group);
  return record != nullptr && record->separate_hosts();
}

bool Cluster::may_move_more(const std::string& group) const {
  const auto* record = records.groups.find(group);
  return record == nullptr || record->most_moving() == 0 ||
         records.moving_in(group) + value_at(ordered_in_group_, group) < record->most_moving();
}

}  // namespace gangway::drain
