#include "control/plan/destinations.h"

#include "control/state/routes.h"

namespace gangway::control {

using placement::kNowhere;

constexpr double kMinHostSpeed = 10e6;  // bytes a second; a host that says less is not believed

double speed_of(const ClusterView& cluster, const std::string& host) {
  const uint64_t speed = cluster.racks.health(host).bytes_per_second;
  return speed == 0 ? placement::kAmpleSpeed
                    : std::clamp<double>(speed, kMinHostSpeed, placement::kAmpleSpeed);
}

Destinations::Destinations(const ClusterView& cluster, const Survey& survey,
                           const PlanRequest& request, placement::Problem& problem)
    : cluster_(cluster), survey_(survey), request_(request), problem_(problem) {
  for (const auto& [rack, members] : cluster.records.racks()) add_rack(rack, members);
}

uint64_t Destinations::cap_of(const std::string& rack) const {
  uint64_t cap = cluster_.records.cap_within(rack, drain_.cap_bits_per_second());
  for (const uint64_t other : value_at(request_.others.caps, rack)) cap = std::min(cap, other);
  return cap;
}

void Destinations::add_rack(const std::string& name, const Names& members) {
  const int rack = racks.add(name);
  const size_t drains = 1 + value_at(request_.others.caps, name).size();
  caps.push_back(cap_of(name));
  problem_.racks.push_back({.bytes_per_second = caps.back() / 8.0 / drains,
                            .held = {survey_.held(name).begin(), survey_.held(name).end()}});
  problem_.racks.back().is_preferred = has(drain_.prefer(), name);
  if (!survey_.racks().has(drain_, name)) return;
  // The request's check has passed over a rack that was cordoned then, or had no control host.
  if (drain_.cap_bits_per_second() < reserves_.lowest_cap(name)) return;

  const auto staying = [&](const std::string& host) {
    return !will_be_cordoned(cluster_.records, drain_, host);
  };
  const int copies = drain_.gang().copies();
  const bool is_small = std::ranges::count_if(members, staying) < copies;
  const bool usable = std::ranges::count_if(members, [&](const std::string& host) {
                        return cluster_.racks.live(host) && staying(host);
                      }) >= (is_small ? 1 : copies);

  bool has_room = false;
  for (const auto& host : members) {
    if (!staying(host) || (is_small && !cluster_.records.has_libvirt(host))) continue;
    if (!cluster_.records.may_enter(drain_, host)) continue;
    has_small_racks |= is_small;
    if (is_small && !uses_small_racks_) continue;
    (is_small ? in_small_racks : in_large_racks).push_back(host);
    const Candidate& room = candidates[host] = room_on(host);
    permitted.push_back(host);
    has_room |= room.free_memory > 0 && cluster_.racks.live(host);
  }
  if (usable && has_room) add_hosts(rack, members);
}

void Destinations::add_hosts(int rack, const Names& members) {
  const int first = problem_.hosts.size();
  for (const auto& host : members) {
    if (!cluster_.racks.live(host) || !candidates.contains(host)) continue;
    if (!cluster_.inventory.knows(host)) continue;  // it may be full
    const Candidate& room = candidates[host];
    const proto::HostRecord& record = *cluster_.ledger.hosts.find(host);
    hosts.add(host);
    problem_.hosts.push_back(
        {.rack = rack,
         .free_memory = room.free_memory,
         .free_disk = cluster_.free_disk(host) + value_at(request_.taken, host).disk,
         .groups = room.groups,
         .bytes_per_second = speed_of(cluster_, host),
         .memory = record.memory_bytes(),
         .cores = static_cast<double>(record.cores()),
         .vcpus = cluster_.records.load(host).vcpus,
         .free_pools = room.free_pools});
  }
  for (int host = first; host < std::ssize(problem_.hosts); ++host) {
    for (const auto& name : cluster_.mirrors_of(hosts.name(host), drain_.gang().copies())) {
      // A dry run has cordoned nothing, so a host that it would empty may be among them.
      const int mirror = hosts.find(name);
      if (mirror != kNowhere) problem_.hosts[host].mirrors.push_back(mirror);
    }
  }
}

Destinations::Candidate Destinations::room_on(const std::string& host) {
  Candidate room{cluster_.free_memory(host)};
  const PlanRequest::Taken& own = value_at(request_.taken, host);
  room.rack = cluster_.records.rack_of(host);
  room.free_memory += own.memory;
  room.free_pools = cluster_.free_pools(host);
  room.free_pools.take(own.memory, own.huge, -1);
  room.free_memory -= std::min(room.free_memory, value_at(request_.others.memory, host));
  for (const auto& group : cluster_.exclusive_groups(host)) {
    if (!own.groups.contains(group)) room.groups.push_back(groups.add(group));
  }
  return room;
}

}  // namespace gangway::control
