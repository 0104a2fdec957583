#include "control/nova/limits.h"

#include "control/nova/nova.h"
#include "control/state/routes.h"
#include "ledger/rules/domains.h"
#include "placement/room.h"

namespace gangway::control {

using placement::kNowhere;
using placement::Problem;

Task<> NovaLimits::fetch(const ClusterView& cluster, std::vector<std::string> guests) {
  std::erase_if(guests, [&](const std::string& name) {
    const proto::GuestRecord* guest = cluster.records.guest(name);
    return guest == nullptr || !ledger::has_driver(guest->definition());
  });
  if (!guests.empty()) co_await cluster.nova->capacity.refresh(std::move(guests));
}

bool NovaLimits::is_prepared_for(const proto::GuestRecord& guest) const {
  const NovaMigration* migration = cluster_.nova->migration_of(guest.definition().name());
  return migration != nullptr && migration->is_wanted();
}

bool NovaLimits::has_namesake(const std::string& host) {
  if (!with_namesakes_) with_namesakes_ = hosts_with_namesakes(cluster_);
  return with_namesakes_->contains(host);
}

const NovaLimits::Refusal& NovaLimits::refusal_by(const std::string& host) {
  const auto [entry, is_new] = refusals_.try_emplace(host);
  Refusal& refusal = entry->second;
  if (!is_new) return refusal;
  const std::string& name = cluster_.inventory.listing(host).nova.host();
  const nova::ComputeService& service = value_at(cluster_.nova->capacity.services, name);
  if (name.empty()) {
    refusal = {"has no nova-compute that runs Gangway's driver",
               !cluster_.racks.live(host) || !cluster_.inventory.knows(host)};
  } else if (has_namesake(host)) {
    refusal = {"has another host's name in Nova"};
  } else if (service.id.empty()) {
    refusal = {"has no compute service in Nova"};
  } else if (service.is_disabled && cordon_of(service).empty()) {
    refusal = {"has a compute service that is disabled", service.is_disabled_by_itself()};
  } else if (!service.is_up) {
    refusal = {"has a compute service that is down", true};
  }
  return refusal;
}

NovaLimits::Refusal NovaLimits::refusal_of(const proto::GuestRecord& guest,
                                           const std::vector<std::string>& hosts) {
  if (!ledger::has_driver(guest.definition())) return {};
  if (!cluster_.nova) return {"Nova manages it, and the coordinator's configuration has no [nova]"};
  if (is_prepared_for(guest)) return {};
  if (has_namesake(guest.owner())) return {"its host has another host's name in Nova"};
  const NovaCapacity& known = cluster_.nova->capacity;
  if (!known.error.empty()) return {"OpenStack cannot be asked: " + known.error, true};
  const std::string& uuid = guest.definition().libvirt().uuid();
  const std::string& source = cluster_.inventory.listing(guest.owner()).nova.host();
  const auto& servers = value_at(known.sources, guest.owner()).servers;
  const auto server = servers.contains(uuid) ? std::optional(servers.at(uuid)) : std::nullopt;
  // Nova names an instance's host only some seconds after a migration, and the driver may be about
  // to undo an ERROR that one has caused.
  if (std::string reason = why_nova_keeps(server, source); !reason.empty())
    return {std::move(reason), !server || cluster_.nova->migration_of(guest.definition().name())};
  if (!value_at(known.services, source).is_up)
    return {"Nova has the compute service of its host as down", true};
  if (const auto number = known.group_of.find(uuid); number != known.group_of.end()) {
    const nova::ServerGroup& group = known.groups[number->second];
    const auto is_beside = [&](const std::string& other) {
      return other != uuid && servers.contains(other);
    };
    if (group.policy == "affinity" && std::ranges::any_of(group.members, is_beside)) {
      return {fmt::format("Nova lets none of its server group, {}, leave the others' host",
                          excerpt(group.name))};
    }
  }
  bool may_pass = false;
  for (const std::string& host : hosts) {
    if (refusal_by(host).reason.empty()) return {};
    may_pass |= refusal_by(host).may_pass;
  }
  if (hosts.empty()) return {};
  return {
      fmt::format("Nova can use no permitted host: {} {}", hosts[0], refusal_by(hosts[0]).reason),
      may_pass};
}

const std::string& NovaLimits::zone_of(const std::string& host) const {
  return cluster_.nova->capacity.service_of(host).zone;
}

// Nova does not say whether an instance is tied to its availability zone. To find that out host by
// host would stall a drain, so only a drain that may use no host of the zone tries others.
bool NovaLimits::must_stay_in(const std::string& zone) {
  if (!drain_.routes().empty()) return false;
  if (usable_zones_) return usable_zones_->contains(zone);
  usable_zones_.emplace();
  for (const auto& [host, stored] : cluster_.ledger.hosts.readable()) {
    if (cluster_.records.may_enter(drain_, host) &&
        !will_be_cordoned(cluster_.records, drain_, host) &&
        (refusal_by(host).reason.empty() || refusal_by(host).may_pass)) {
      usable_zones_->insert(zone_of(host));
    }
  }
  return usable_zones_->contains(zone);
}

// A trait that no host has may be that of another provider, such as shared storage.
std::string NovaLimits::why_unfit(const nova::Server& server, const std::string& zone,
                                  const std::string& host) {
  if (zone_of(host) != zone && must_stay_in(zone))
    return "is in another availability zone (to try that, give --to only its racks)";
  for (const auto& [trait, is_required] : server.traits) {
    if (cluster_.nova->capacity.provider_of(host).traits.contains(trait) == is_required) continue;
    const auto [is_of_hosts, is_new] = is_trait_of_hosts_.try_emplace(trait);
    if (is_new) {
      for (const auto& [uuid, provider] : cluster_.nova->capacity.with_memory)
        is_of_hosts->second |= provider.traits.contains(trait);
    }
    if (!is_of_hosts->second) continue;
    return fmt::format("{} the trait {}, which its flavor {}", is_required ? "lacks" : "has",
                       excerpt(trait), is_required ? "requires" : "forbids");
  }
  return "";
}

// Nova does not publish its scheduler's other rules, but they go by aggregates and traits. So after
// a refusal, a host that differs in those is tried next.
void NovaLimits::suspect_hosts_alike(Problem& problem, const Numbering& hosts) const {
  Problem::Mover& mover = problem.movers.back();
  const std::set failed(mover.failed_on.begin(), mover.failed_on.end());
  if (failed.empty()) return;
  std::vector<int> alike;
  bool has_others = false;
  for (int host = 0; host < std::ssize(problem.hosts); ++host) {
    if (std::ranges::binary_search(mover.avoid, host)) continue;
    const auto is_alike = [&](int other) {
      return cluster_.nova->capacity.is_alike(hosts.name(host), hosts.name(other));
    };
    if (std::ranges::any_of(failed, is_alike))
      alike.push_back(host);
    else
      has_others = true;
  }
  if (has_others) mover.failed_on.insert(mover.failed_on.end(), alike.begin(), alike.end());
}

void NovaLimits::add_to(Problem& problem, const Numbering& hosts, const proto::GuestRecord& guest) {
  if (!ledger::has_driver(guest.definition())) return;
  may_count_twice_ = !cluster_.nova->migrations().empty();
  Problem::Mover& mover = problem.movers.back();
  const NovaMigration* prepared =
      is_prepared_for(guest) ? cluster_.nova->migration_of(guest.definition().name()) : nullptr;
  const std::string& uuid = guest.definition().libvirt().uuid();
  const NovaCapacity::Source& source = value_at(cluster_.nova->capacity.sources, guest.owner());
  const nova::Server& server = value_at(source.servers, uuid);
  const std::string& zone = zone_of(guest.owner());
  for (int host = 0; host < std::ssize(problem.hosts); ++host) {
    const std::string& name = hosts.name(host);
    if (prepared != nullptr) {
      if (name != prepared->record.destination()) mover.avoid.push_back(host);
    } else if (!refusal_by(name).reason.empty()) {
      closed_.try_emplace(host, refusal_by(name));
      mover.avoid.push_back(host);
    } else if (const std::string why = why_unfit(server, zone, name); !why.empty()) {
      unfit_[problem.movers.size() - 1][why].push_back(host);
      mover.avoid.push_back(host);
    }
  }
  std::ranges::sort(mover.avoid);
  if (prepared != nullptr) return;  // it has its place in Placement and in its group
  suspect_hosts_alike(problem, hosts);
  for (const auto& [name, amount] : value_at(source.allocations, uuid))
    mover.takes[add_resource(problem, hosts, name)] = amount;
  add_group(problem, hosts, uuid);
}

int NovaLimits::add_resource(Problem& problem, const Numbering& hosts, const std::string& name) {
  const int stock = stocks_.add(name);
  if (stock < std::ssize(lacks_)) return stock;
  lacks_.push_back(fmt::format("has too little {} left in Placement", name));
  problem.usual_stocks.push_back(0);
  const NovaCapacity& known = cluster_.nova->capacity;
  for (int host = 0; host < std::ssize(problem.hosts); ++host) {
    problem.hosts[host].stocks[stock] = value_at(known.provider_of(hosts.name(host)).free, name);
  }
  for (const auto& [guest, migration] : cluster_.nova->migrations()) {
    const int host = hosts.find(migration->record.destination());
    if (host == kNowhere || !migration->is_allocated_after(known.fetched)) continue;
    const auto& allocations = value_at(known.sources, migration->record.source()).allocations;
    problem.hosts[host].stocks[stock] -= value_at(value_at(allocations, migration->uuid), name);
  }
  return stock;
}

Names NovaLimits::hosts_of(const std::string& uuid) const {
  Names hosts = cluster_.inventory.hosts_with(uuid);
  for (const auto& [guest, migration] : cluster_.nova->migrations()) {
    if (migration->uuid == uuid) hosts.insert(migration->record.destination());
  }
  return hosts;
}

void NovaLimits::add_group(Problem& problem, const Numbering& hosts, const std::string& uuid) {
  const NovaCapacity& known = cluster_.nova->capacity;
  const auto number = known.group_of.find(uuid);
  if (number == known.group_of.end()) return;
  const nova::ServerGroup& group = known.groups[number->second];
  if (group.policy.starts_with("soft-"))
    return add_soft_group(problem, hosts, number->second, uuid);
  if (group.policy != "anti-affinity") return;
  const int stock = stocks_.add(fmt::format("group {}", number->second));
  problem.movers.back().takes[stock] = 1;
  if (stock < std::ssize(lacks_)) return;
  lacks_.push_back(fmt::format("has an instance of its server group, {}", excerpt(group.name)));
  problem.usual_stocks.push_back(group.max_on_host);
  for (const std::string& member : group.members) {
    for (const std::string& name : hosts_of(member)) {
      if (const int host = hosts.find(name); host != kNowhere) --problem.hosts[host].stocks[stock];
    }
  }
}

void NovaLimits::add_soft_group(Problem& problem, const Numbering& hosts, size_t number,
                                const std::string& uuid) {
  const nova::ServerGroup& group = cluster_.nova->capacity.groups[number];
  const int soft = problem.movers.back().soft_group = soft_groups_.add(std::to_string(number));
  const auto count = [&](const std::string& member, int change) {
    for (const std::string& name : hosts_of(member)) {
      if (const int host = hosts.find(name); host != kNowhere)
        problem.soft_groups[soft].members_on[host] += change;
    }
  };
  if (soft == std::ssize(problem.soft_groups)) {
    problem.soft_groups.push_back({.is_together = group.policy == "soft-affinity"});
    for (const std::string& member : group.members) count(member, +1);
  }
  count(uuid, -1);  // since it leaves
}

NovaLimits::Refusal NovaLimits::why_full(const Problem& problem,
                                         const placement::Placement& placement, int mover,
                                         const std::vector<int>& hosts) const {
  if (problem.movers[mover].takes.empty() || hosts.empty() || has(hosts, kNowhere)) return {};
  placement::Room room(problem);
  for (const placement::Placement::Move& move : placement.moves) room.take(move.mover, move.host);
  Names reasons;
  bool may_pass = may_count_twice_;
  for (const int host : hosts) {
    const auto& unfit = value_at(unfit_, mover);
    const auto has_it = [&](auto& each) { return std::ranges::binary_search(each.second, host); };
    if (const auto found = std::ranges::find_if(unfit, has_it); found != unfit.end()) {
      reasons.insert(found->first);
      continue;
    }
    const auto closed = closed_.find(host);
    const int stock = room.lacking_stock(mover, host);
    if (stock == kNowhere && closed == closed_.end()) return {};
    reasons.insert(closed != closed_.end() ? closed->second.reason : lacks_[stock]);
    may_pass |= closed != closed_.end() && closed->second.may_pass;
  }
  return {fmt::format("every host with memory for it {}", fmt::join(reasons, ", or ")), may_pass};
}

}  // namespace gangway::control
