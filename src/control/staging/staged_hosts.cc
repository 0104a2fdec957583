#include "control/staging/staged_hosts.h"

#include "ledger/rules/fetches.h"
#include "ledger/rules/staging.h"

namespace gangway::control {
namespace {

constexpr Duration kHostTimeout = 5s;
constexpr Duration kRetry = 1s;
constexpr int kAwaitedTries = 5;        // they outlast a change of leader
constexpr Duration kReviewEvery = 30s;  // a host does not tell of an erasure by itself

bool is_entry_of(const proto::StagedOwner& owner, const proto::StagedGuest& guest) {
  return owner.guest() == guest.guest() && owner.source() == guest.source() &&
         owner.dedup_domain() == guest.dedup_domain();
}

// A domain gets another name when a namesake appears.
const proto::GuestRecord* find_guest(const Records& records, const proto::StagedOwner& owner) {
  const auto is_it = [&](const proto::GuestRecord* guest) {
    return guest != nullptr && guest->definition().libvirt().uuid() == owner.uuid();
  };
  const proto::GuestRecord* named = records.guest(owner.guest());
  if (owner.uuid().empty() || is_it(named)) return named;
  for (const std::string& name : records.guests_of(owner.source())) {
    if (is_it(records.guest(name))) return records.guest(name);
  }
  return named;
}

}  // namespace

void StagedHosts::ask_again(const std::string& host) {
  hosts_[host].outdated = now();
  hosts_[host].failures = 0;
}

Names StagedHosts::live_hosts(const proto::Staging& staging) const {
  Names hosts;
  for (const std::string& rack : staging.entered()) {
    for (const std::string& host : cluster_.records.hosts_in(rack)) {
      if (cluster_.racks.live(host)) hosts.insert(host);
    }
  }
  return hosts;
}

bool StagedHosts::is_current(const std::string& host) const {
  const Host& known = value_at(hosts_, host);
  return known.incarnation == cluster_.racks.health(host).incarnation &&
         known.answered > known.outdated;
}

bool StagedHosts::is_withdrawn(const proto::StagedOwner& owner) const {
  const proto::GuestRecord* guest = find_guest(cluster_.records, owner);
  return guest != nullptr && guest->definition().isolated() &&
         ledger::dedup_domain_of(guest->definition()) != owner.dedup_domain();
}

bool StagedHosts::needs_review(const std::string& host) const {
  return !is_current(host) ||
         std::ranges::any_of(value_at(hosts_, host).list.guests(),
                             [&](const auto& guest) { return is_withdrawn(guest.owner()); });
}

bool StagedHosts::is_due(const std::string& host) const {
  const Host& known = value_at(hosts_, host);
  return now() >= known.asked + kReviewEvery ||
         (now() >= known.asked + kRetry * known.failures && needs_review(host));
}

bool StagedHosts::is_review_due(const proto::Staging& staging) const {
  return std::ranges::any_of(live_hosts(staging), std::bind_front(&StagedHosts::is_due, this));
}

bool StagedHosts::is_awaited(const proto::Staging& staging) const {
  return std::ranges::any_of(live_hosts(staging), [&](const std::string& host) {
    return value_at(hosts_, host).failures < kAwaitedTries && needs_review(host);
  });
}

Task<> StagedHosts::review(proto::DrainRecord record) {
  const Time asked = now();
  std::map<std::string, proto::ReviewStaged> requests;
  std::map<std::string, uint64_t> daemons;
  for (const std::string& host : live_hosts(record.staging())) {
    if (!is_due(host)) continue;
    daemons[host] = cluster_.racks.health(host).incarnation;
    proto::ReviewStaged& request = requests[cluster_.records.rack_of(host)];
    request.set_gang(record.gang().id());
    request.add_hosts(host);
    request.set_timeout_ms(kHostTimeout / 1ms);
    for (const auto& held : hosts_[host].list.guests()) {
      if (is_withdrawn(held.owner())) *request.add_withdrawn() = held.owner();
    }
  }
  Names served;
  const auto take = [&](const std::string& rack, const proto::StagedInRack& reply) {
    for (const proto::StagedOnHost& list : reply.answers()) {
      if (!daemons.contains(list.host()) || cluster_.records.rack_of(list.host()) != rack) continue;
      Host& known = hosts_[list.host()];
      const bool was_current = is_current(list.host());
      known.list = list;
      known.incarnation = daemons[list.host()];
      known.answered = asked;
      // One that goes on listing a withdrawn guest must not be asked without a pause.
      if (!was_current || !needs_review(list.host())) served.insert(list.host());
    }
  };
  co_await cluster_.racks.ask_each<proto::StagedInRack>("listing the staged guests", requests,
                                                        2 * kHostTimeout, take);
  for (const auto& [host, daemon] : daemons) {
    Host& known = hosts_[host];
    known.asked = asked;
    known.failures = served.contains(host) ? 0 : known.failures + 1;
  }
  cluster_.term.wake();
}

std::string StagedHosts::why_not_held(const proto::StagedGuest& guest) const {
  const std::string& host = guest.destination();
  const proto::GuestRecord* present = cluster_.records.guest(guest.guest());
  if (present != nullptr && ledger::dedup_domain_of(present->definition()) != guest.dedup_domain())
    return "its isolation has changed";
  if (cluster_.racks.unreachable(host)) return host + " has its pages, but cannot take it now";
  const Host& known = value_at(hosts_, host);
  if (!is_current(host) && known.failures > 0)
    return host + " does not say whether it has its pages";
  const auto is_whole = [&](const proto::StagedOnHost::Guest& held) {
    return held.is_whole() && (!held.has_owner() || is_entry_of(held.owner(), guest));
  };
  if (known.answered <= known.outdated || std::ranges::any_of(known.list.guests(), is_whole))
    return "";
  return host + " has lost staged pages, or has erased them from a full disk";
}

}  // namespace gangway::control
