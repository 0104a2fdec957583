#include "control/fleet/domain_index.h"

#include "ledger/rules/domains.h"
#include "ledger/rules/routes.h"

namespace gangway::control {
namespace {

// At the end of a `virsh migrate` both hosts list the domain, until the source's list is fetched.
constexpr Duration kDoubledAfter = 5s;

Names names_of(const Records::Listed& guest) {
  if (!guest) return {};
  return {guest->definition().name(), ledger::unique_name(guest->definition().libvirt())};
}

// The name by which an open `vm move` or return knows the domain, or an empty text.
std::string routed_name(const Records& records, const Records::Listed& guest) {
  for (const std::string& id : records.open_drains()) {
    const proto::DrainRecord& drain = *records.ledger.drains.find(id);
    if (drain.routes().empty()) continue;
    for (const std::string& name : names_of(guest)) {
      if (ledger::route_of(drain, name).uuid() == guest->definition().libvirt().uuid()) return name;
    }
  }
  return "";
}

}  // namespace

void DomainIndex::set(const std::string& host, const std::string& uuid, Records::Listed guest) {
  if (guest) {
    Records::Listed& known = by_host_[host][uuid];
    if (known && known->SerializeAsString() == guest->SerializeAsString()) return;
    known = std::move(guest);
    domains_[uuid].hosts.insert(host);
  } else {
    if (by_host_[host].erase(uuid) == 0) return;
    domains_[uuid].hosts.erase(host);
  }
  choose(uuid);
  const size_t hosts = domains_[uuid].hosts.size();
  if (hosts == 0) {
    domains_.erase(uuid);
    unnamed_.erase(uuid);
  }
  if (hosts > 1) {
    shared_since_.try_emplace(uuid, now());
  } else {
    shared_since_.erase(uuid);
  }
}

void DomainIndex::replace(const std::string& host, const ListedGuests& guests) {
  for (const auto& [uuid, guest] : ListedGuests(of(host))) {
    if (!guests.contains(uuid)) set(host, uuid, nullptr);
  }
  for (const auto& [uuid, guest] : guests) set(host, uuid, guest);
}

void DomainIndex::step(const Names& guests) {
  for (const std::string& guest : guests) name_claimants(guest);
  for (const std::string& uuid : Names(unnamed_)) make_room_for(uuid);
  for (auto& [uuid, since] : shared_since_) {
    choose(uuid);
    if (current_hosts(uuid).size() < 2 || !records_.moving_as(uuid).empty()) since = now();
  }
}

// A silent host's list may be old. And no host may hide a domain from the drain of another.
void DomainIndex::choose(const std::string& uuid) {
  Domain& domain = domains_[uuid];
  const auto rank = [&](const std::string& host) {
    return std::tuple(may_run_(host, uuid), records_.drain_of(host) != nullptr,
                      domain.chosen && domain.chosen->owner() == host);
  };
  const Records::Listed best =
      domain.hosts.empty() ? nullptr : by_host_[std::ranges::max(domain.hosts, {}, rank)][uuid];
  if (best == domain.chosen) return;
  Names names = names_of(std::exchange(domain.chosen, best));
  for (const std::string& each : names) claims_[each].erase(uuid);
  for (const std::string& each : names_of(best)) claims_[*names.insert(each).first].insert(uuid);
  if (!best) unlist(domain);
  for (const std::string& each : names) name_claimants(each, uuid);  // they may have to give way
  if (best) name(uuid);
  for (const std::string& each : names) {
    if (claims_[each].empty()) claims_.erase(each);
  }
}

void DomainIndex::name_claimants(const std::string& name, const std::string& except) {
  const Names& uuids = value_at(claims_, name);
  if (uuids.size() > 2) return;  // it was contested before, and still is
  for (const std::string& uuid : uuids) {
    if (uuid != except) this->name(uuid);
  }
}

void DomainIndex::name(const std::string& uuid) {
  Domain& domain = domains_[uuid];
  const proto::GuestDefinition& definition = domain.chosen->definition();
  const auto is_free = [&](const std::string& name) {
    const auto is_other = [&](const proto::GuestRecord* guest) {
      return guest != nullptr && guest->definition().libvirt().uuid() != uuid;
    };
    return !name.empty() && !is_other(records_.guest(name)) && !is_other(records_.listed(name));
  };
  const bool is_leaving = records_.drain_of(domain.chosen->owner()) != nullptr &&
                          names_of(domain.chosen).contains(domain.name);
  const std::array<std::string, 4> choices{
      records_.moving_as(uuid), is_leaving ? domain.name : routed_name(records_, domain.chosen),
      claims_[definition.name()].size() == 1 ? definition.name() : "",
      ledger::unique_name(definition.libvirt())};
  const auto* const found = std::ranges::find_if(choices, is_free);
  if (found == choices.end() || *found != domain.name) unlist(domain);
  if (found == choices.end()) {
    unnamed_.insert(uuid);
    return;
  }
  unnamed_.erase(uuid);
  domain.name = *found;
  records_.list(domain.name, domain.chosen);
}

// A host can choose a UUID that gives its domain the unique name of another host's. The name then
// goes to the one that is being drained.
void DomainIndex::make_room_for(const std::string& uuid) {
  const Records::Listed guest = domains_.at(uuid).chosen;
  if (records_.drain_of(guest->owner()) == nullptr) return;
  const auto* holder = records_.listed(ledger::unique_name(guest->definition().libvirt()));
  if (holder != nullptr && records_.drain_of(holder->owner()) == nullptr) {
    const std::string other = holder->definition().libvirt().uuid();
    unlist(domains_.at(other));
    unnamed_.insert(other);
  }
  name(uuid);
}

void DomainIndex::unlist(Domain& domain) {
  if (!domain.name.empty()) records_.list(std::exchange(domain.name, ""), nullptr);
}

Names DomainIndex::current_hosts(const std::string& uuid) const {
  Names hosts = value_at(domains_, uuid).hosts;
  std::erase_if(hosts, [&](const std::string& host) { return !may_run_(host, uuid); });
  return hosts;
}

std::map<std::string, Names> DomainIndex::doubled() const {
  std::map<std::string, Names> doubled;
  for (const auto& [uuid, since] : shared_since_) {
    if (now() >= since + kDoubledAfter) doubled[domains_.at(uuid).name] = current_hosts(uuid);
  }
  return doubled;
}

}  // namespace gangway::control
