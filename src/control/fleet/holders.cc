#include "control/fleet/holders.h"

namespace gangway::control {
namespace {

constexpr std::array kKinds{&Holders::running, &Holders::startable, &Holders::just_left,
                            &Holders::silent,  &Holders::last_ran,  &Holders::off};

void add(Holders& holders, const std::string& host, const Listing& listing,
         const std::string& uuid) {
  const proto::Inventory::Fence* fence = fence_of(listing, uuid);
  if (!listing.domains.contains(uuid)) return;
  if (fence == nullptr || fence->runs()) {
    (listing.has_process_of(uuid) ? holders.running : holders.startable).insert(host);
  } else {
    holders.fenced[host] = fence->move();
  }
}

}  // namespace

Names Holders::all() const {
  Names hosts;
  for (const auto kind : kKinds) hosts.insert((this->*kind).begin(), (this->*kind).end());
  return hosts;
}

Holders Holders::without(const Names& hosts) const {
  Holders rest = *this;
  for (const auto kind : kKinds) {
    for (const std::string& host : hosts) (rest.*kind).erase(host);
  }
  return rest;
}

const proto::Inventory::Fence* fence_of(const Listing& listing, const std::string& uuid) {
  const auto found = std::ranges::find(listing.fences, uuid, &proto::Inventory::Fence::uuid);
  return found != listing.fences.end() ? &*found : nullptr;
}

Names unknown_hosts(const ClusterView& cluster) {
  return cluster.ledger.awaits_former_hosts() ? Names{"a host that only the lost store knew"}
                                              : Names();
}

Names fleet_of(const ClusterView& cluster) {
  Names hosts;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    if (cluster.records.may_run_domains(host)) hosts.insert(host);
  }
  for (const auto& [host, entry] : cluster.ledger.hosts.unreadable()) hosts.insert(host);
  return hosts;
}

Task<HostSurvey> survey_fleet(ClusterView& cluster) {
  return survey_hosts(cluster, fleet_of(cluster));
}

Holders holders_of(const std::string& uuid, const HostSurvey& survey) {
  Holders holders;
  for (const auto& [host, answer] : survey.answers) {
    if (!answer.listing) {
      (answer.kind == HostAnswer::kOff ? holders.off : holders.silent).insert(host);
      continue;
    }
    add(holders, host, *answer.listing, uuid);
    const auto left = answer.listing->left_at.find(uuid);
    if (left != answer.listing->left_at.end() && left->second >= survey.began)
      holders.just_left.insert(host);
  }
  return holders;
}

Names fenced_keepers(const ClusterView& cluster, const Holders& holders) {
  Names hosts;
  for (const auto& [host, id] : holders.fenced) {
    const proto::MoveRecord* move = cluster.ledger.moves.find(ledger::move_name(id));
    if (move != nullptr && move->domain().keeper() == host && !holders.off.contains(host))
      hosts.insert(host);
  }
  return hosts;
}

Holders LastSeen::holders_of(const std::string& uuid) {
  const Inventory& inventory = cluster_.inventory;
  if (!unheard_) {
    unheard_.emplace().silent = unknown_hosts(cluster_);
    for (const std::string& host : fleet_of(cluster_)) {
      if (cluster_.racks.live(host) && inventory.error(host).empty()) continue;
      (cluster_.fencing.is_known_off(host) ? unheard_->off : unheard_->silent).insert(host);
    }
  }
  Holders holders = *unheard_;
  for (const std::string& host : inventory.hosts_with(uuid)) {
    if (!inventory.is_outdated_about(host, uuid)) add(holders, host, inventory.listing(host), uuid);
    if (holders.silent.contains(host) && holders.running.erase(host) > 0)
      holders.last_ran.insert(host);
  }
  return holders;
}

}  // namespace gangway::control
