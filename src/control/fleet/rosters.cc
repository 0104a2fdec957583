#include "control/fleet/rosters.h"

#include <ranges>

#include "control/fleet/cluster_view.h"
#include "control/fleet/holders.h"
#include "control/fleet/old_rosters.h"
#include "control/fleet/roster_evidence.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using Domain = Rosters::Domain;
using namespace roster;

constexpr Duration kReviewInterval = 250ms;
constexpr size_t kNamesInEvent = 100;

// The store's traffic cannot wait for grants, so rosters are written slowly. This many of their
// bytes cost an uplink as much as a move does: see Reserves::moves_a_second().
constexpr double kBytesLikeOneMove = 10e3;
constexpr size_t kBytesInOneWrite = 32 * kKiB;
constexpr size_t kHostsInOneWrite = 32;  // each may have an event too
constexpr Duration kWriteInterval = 100ms;
constexpr double kBytesPerSecondOfHost = 2e3;  // it may change its list as often as it likes

// A stop says where a domain ran last, but only until it runs on another host. Returns whether any
// has. A silent host's list may be from before the stop.
bool forget_outdated_stops(const ClusterView& cluster, const std::string& host,
                           proto::Roster& roster) {
  const int before = roster.stopped_size();
  erase_if(*roster.mutable_stopped(), [&](const Domain& each) {
    const std::string runner = host_that_runs(cluster, "", each.uuid());
    return !runner.empty() && runner != host && cluster.racks.live(runner);
  });
  return roster.stopped_size() < before;
}

}  // namespace

std::string host_that_runs(const ClusterView& cluster, const std::string& name,
                           const std::string& uuid) {
  const std::string& moving = cluster.records.moving_as(uuid);
  const proto::GuestRecord* guest = cluster.records.guest(moving.empty() ? name : moving);
  if (guest != nullptr && guest->definition().libvirt().uuid() == uuid) {
    const bool is_down = guest->definition().libvirt().is_shut_off() || is_lost(cluster, *guest);
    return is_down ? "" : guest->owner();
  }
  for (const std::string& host : cluster.inventory.owners_of(uuid)) {  // under another name
    if (cluster.inventory.listing(host).has_process_of(uuid) &&
        !cluster.inventory.is_outdated_about(host, uuid)) {
      return host;
    }
  }
  return "";
}

void Rosters::load_all() {
  for (const auto& [name, stored] : cluster_.ledger.moves.readable()) {
    if (!stored.record.has_domain()) continue;
    for (const std::string& end : {stored.record.source(), stored.record.destination()})
      hosts_[end].moves.insert(name);
  }
  const Records& records = cluster_.records;
  for (const auto& [name, stored] : records.rosters.readable()) {
    if (!is_old_roster(records, name)) hosts_[name];
  }
  const auto old = read_old_rosters(records);
  for (const auto& [name, roster] : old) hosts_[name];
  as_of_ = cluster_.ledger.cache.revision();
  for (auto& [name, host] : hosts_) {
    if (value_at(records.rosters.readable(), name).record.as_of() != 0) {
      host.roster = stored(name);
    } else {  // no coordinator of this release has heard from it
      host.roster = brought_up_to_date(records, name, value_at(old, name), host.moves);
      outdate(host.roster);
    }
    for (const Domain& domain : host.roster.active()) host_of_[domain.guest()] = name;
    due_.insert(name);
  }
}

proto::Roster Rosters::stored(const std::string& host) const {
  const Records& records = cluster_.records;
  return brought_up_to_date(records, host, value_at(records.rosters.readable(), host).record,
                            value_at(hosts_, host).moves);
}

void Rosters::note_verdict(const proto::MoveRecord* before, const proto::MoveRecord& move) {
  for (const std::string& end : {move.source(), move.destination()}) {
    hosts_[end].moves.insert(ledger::move_name(move.id()));
    due_.insert(end);
  }
  const std::string& keeper = move.domain().keeper();
  if (!has_left_down(move) ||
      (before != nullptr && has_left_down(*before) && before->domain().keeper() == keeper))
    return;
  add_loss_by(move, hosts_[keeper].roster, cluster_.ledger.cache.revision());
  due_.insert(keeper);
}

void Rosters::step(const Changes& changes) {
  if (!std::exchange(is_loaded_, true)) load_all();
  if (as_of_ < ledger::lost_until(cluster_.ledger)) {
    for (auto& [name, host] : hosts_) {
      outdate(host.roster);
      due_.insert(name);
    }
  }
  due_.insert(changes.hosts.begin(), changes.hosts.end());
  for (const std::string& name : changes.guests) {
    if (const std::string& host = value_at(host_of_, name); !host.empty()) due_.insert(host);
    const proto::GuestRecord* guest = cluster_.records.guest(name);
    if (guest != nullptr && guest->definition().has_libvirt()) due_.insert(guest->owner());
  }
  if (changes.drains) due_.merge(with_moves_);
  if (now() >= next_review_) {
    next_review_ = now() + kReviewInterval;
    due_.merge(unheard_);  // a first list that is empty changes no guest
    due_.insert(with_losses_.begin(), with_losses_.end());
    for (auto& [name, host] : hosts_) {  // nor does the removal of a stopped domain
      if (forget_outdated_stops(cluster_, name, host.roster)) due_.insert(name);
      const Listing& listing = cluster_.inventory.listing(name);
      const auto has_gone = [&](const Domain& each) {
        return !listing.domains.contains(each.uuid());
      };
      if (listing.digest != 0 && std::ranges::any_of(host.roster.stopped(), has_gone))
        due_.insert(name);
    }
  }
  for (const std::string& host : std::exchange(due_, {})) {
    look_at(host);
    follow_losses(host);
    queue_if_changed(host);
  }
  as_of_ = cluster_.ledger.cache.revision();
  if (!queue_.empty() && now() >= next_write_ && storing_.is_due()) start_write();
}

void Rosters::look_at(const std::string& host) {
  proto::Roster& roster = hosts_[host].roster;
  const auto set_active = [&](Domains domains) {
    for (const Domain& domain : roster.active()) {
      if (value_at(host_of_, domain.guest()) == host) host_of_.erase(domain.guest());
    }
    for (const Domain& domain : domains) host_of_[domain.guest()] = host;
    *roster.mutable_active() = std::move(domains);
  };
  unheard_.erase(host);
  if (cluster_.ledger.hosts.unreadable().contains(host)) return;
  const proto::HostRecord* record = cluster_.ledger.hosts.find(host);
  const bool has_ended = record != nullptr && (roster.boot_id() != record->boot_id() ||
                                               cluster_.fencing.is_known_off(host));
  if (has_ended) note_end_of_boot(cluster_.fencing, host, roster);
  if (has_ended) lose_all(host, cluster_.fencing.evidence(host, roster.boot_id()));
  if (has_ended || record == nullptr || !record->has_libvirt()) {
    set_active({});
    roster.clear_boot_id();
  }
  if (record == nullptr || !record->has_libvirt() || cluster_.fencing.is_known_off(host)) return;
  if (cluster_.inventory.knows(host)) {
    roster.set_boot_id(record->boot_id());
    Domains active = active_domains(cluster_, host, roster.active());
    note_stops(cluster_.inventory.listing(host), active, roster);
    return set_active(std::move(active));
  }
  unheard_.insert(host);
  Domains left = roster.active();  // its roster is old, as in a store from a backup
  erase_if(left, [&](const Domain& domain) {
    if (domain.uuid().empty()) return false;
    const std::string runner = host_that_runs(cluster_, domain.guest(), domain.uuid());
    return !runner.empty() && runner != host;
  });
  if (left.size() < roster.active_size()) set_active(std::move(left));
  // A host is silent for a moment after each boot, and when the coordinator has changed.
  if (!roster.boot_id().empty() || !cluster_.racks.unreachable(host)) return;
  roster.set_boot_id(record->boot_id());
  roster.add_active();
}

void Rosters::lose_all(const std::string& name, const std::string& proof) {
  Host& host = hosts_[name];
  std::vector<std::string> guests;
  const bool by_host = !cluster_.fencing.is_known_off(name);
  for (const Domain& domain : host.roster.active()) {
    add_loss(host.roster, domain, cluster_.ledger.cache.revision());
    if (domain.is_moving()) continue;  // its move has events of its own
    // It may have left in the gap, and a host that has rebooted may have been drained for that.
    if (domain.is_outdated() && (by_host || !domain.uuid().empty())) continue;
    guests.push_back(domain.uuid().empty() ? "any domains that it had not listed" : domain.guest());
  }
  if (guests.empty()) return;
  std::string text = fmt::format("{}, so these went down with it: {}", proof,
                                 fmt::join(guests | std::views::take(kNamesInEvent), ", "));
  if (guests.size() > kNamesInEvent)
    text += fmt::format(", and {} more", guests.size() - kNamesInEvent);
  text += warning_about(cluster_, name);
  // A host can claim any number of reboots, and must not push others' events out of the log.
  host.event = {.actor = by_host ? name : "coordinator",
                .kind = "down",
                .subject = name,
                .text = std::move(text),
                .by_host = by_host};
}

// A host that comes back without the definition may have lost its disk, so that does not count.
// Nor does the removal of a copy on another host, where somebody may have failed to start it.
bool Rosters::has_been_undefined(const std::string& uuid) {
  const auto is_open = [&](const Domain& each) { return each.uuid() == uuid && !each.is_over(); };
  for (const std::string& host : hosts_that_define(cluster_, uuid)) {
    if (std::ranges::none_of(of(host).lost(), is_open)) continue;
    defined_on_[uuid] = host;
    return false;
  }
  const auto known = defined_on_.find(uuid);
  if (known == defined_on_.end()) return false;
  const bool is_gone = cluster_.inventory.knows(known->second) &&
                       cluster_.inventory.hosts_with(uuid).empty() &&
                       cluster_.records.moving_as(uuid).empty();
  defined_on_.erase(known);
  if (!is_gone) return false;
  for (const std::string& host : with_losses_) {  // both ends of a move may have lost it
    for (Domain& each : *hosts_[host].roster.mutable_lost()) {
      if (each.uuid() == uuid) each.set_is_over(true);
    }
  }
  return true;
}

void Rosters::follow_losses(const std::string& host) {
  proto::Roster& roster = hosts_[host].roster;
  Domains& lost = *roster.mutable_lost();
  for (Domain& domain : lost) {
    if (domain.is_over()) continue;
    domain.set_is_over(!host_that_runs(cluster_, domain.guest(), domain.uuid()).empty() ||
                       has_been_undefined(domain.uuid()));
    if (domain.is_over()) defined_on_.erase(domain.uuid());
  }
  etcd::Revision oldest = INT64_MAX;
  for (const std::string& id : cluster_.records.open_drains())
    oldest = std::min(oldest, cluster_.ledger.drains.find(id)->started_after());
  erase_if(lost, [&](const Domain& each) { return each.is_over() && each.lost_after() <= oldest; });
  const int excess = roster.active_size() + lost.size() - Listing::kMaxDomains;
  if (excess > 0) lost.DeleteSubrange(0, std::min(excess, lost.size()));  // or it would not fit
  with_losses_.erase(host);
  if (!lost.empty()) with_losses_.insert(host);
}

// The records of a drain's moves are removed some time after its end, so their results are written
// then.
void Rosters::queue_if_changed(const std::string& name) {
  const Records& records = cluster_.records;
  Host& host = hosts_[name];
  const auto& [record, revision] = value_at(records.rosters.readable(), name);
  const bool is_empty = host.roster.boot_id().empty() && host.roster.lost().empty();
  const bool is_forgotten = is_empty && cluster_.ledger.hosts.find(name) == nullptr &&
                            !cluster_.ledger.hosts.unreadable().contains(name);
  std::erase_if(host.moves, [&](const std::string& move) {
    return is_forgotten || cluster_.ledger.moves.revision(move) <= record.as_of();
  });
  with_moves_.erase(name);
  if (!host.moves.empty()) with_moves_.insert(name);
  const auto has_ended = [&](const std::string& move) {
    return !records.open_drains().contains(cluster_.ledger.moves.find(move)->gang());
  };
  if (host.is_queued) return;
  host.is_queued = (is_forgotten && revision != 0) || host.event.has_value() ||
                   std::ranges::any_of(host.moves, has_ended) ||
                   essence_of(records, stored(name)) != essence_of(records, host.roster);
  if (host.is_queued) queue_.push_back(name);
}

size_t Rosters::stage(etcd::Transaction& to, const std::string& host, proto::Roster roster) const {
  const auto& table = cluster_.records.rosters;
  roster.set_as_of(as_of_);
  if (roster.boot_id().empty() && roster.lost().empty() && table.revision(host) != 0 &&
      cluster_.ledger.hosts.find(host) == nullptr) {
    table.erase(to, host, table.revision(host));
  } else {
    table.renew(to, host, roster);
  }
  return roster.ByteSizeLong();
}

void Rosters::start_write() {
  Write write;
  size_t bytes = 0;
  for (size_t left = queue_.size();
       left > 0 && write.hosts.size() < kHostsInOneWrite && bytes < kBytesInOneWrite; --left) {
    const std::string name = std::move(queue_.front());
    queue_.pop_front();
    Host& host = hosts_[name];
    if (now() < host.not_before) {
      queue_.push_back(name);
      continue;
    }
    const size_t size = stage(write.transaction, name, host.roster);
    bytes += size;
    host.not_before = now() + from_seconds(size / kBytesPerSecondOfHost);
    if (host.event) write.events.push_back(*host.event);
    write.hosts[name] = host.event.value_or(Event()).text;
  }
  if (write.hosts.empty()) return;
  next_write_ = now() + from_seconds(bytes / kBytesLikeOneMove / cluster_.moves_a_second);
  cluster_.term.start("storing the hosts' rosters",
                      storing_.run(kWriteInterval, [this, write] { return store(write); }));
}

Task<> Rosters::store(Write write) {
  bool is_written = false;
  co_await try_await(
      cluster_.term.write_with_events(std::move(write.transaction), std::move(write.events)),
      is_written);
  for (const auto& [name, text] : write.hosts) {
    Host& host = hosts_[name];
    if (is_written && host.event && host.event->text == text) host.event.reset();
    host.is_queued = false;
    due_.insert(name);
  }
}

Task<> Rosters::forget(std::string name, std::string uuid, etcd::Revision asked,
                       std::string actor) {
  const auto end_loss = [&](proto::Roster& roster) {
    bool is_changed = false;
    for (Domain& each : *roster.mutable_lost()) {
      if (each.uuid() != uuid || each.is_over() || each.lost_after() >= asked) continue;
      each.set_is_over(is_changed = true);
    }
    return is_changed;
  };
  co_await cluster_.term.change([&](etcd::Transaction& transaction) {
    for (const std::string& host : with_losses_) {
      if (proto::Roster roster = of(host); end_loss(roster)) stage(transaction, host, roster);
    }
    return Event{actor, "forget", name, "", "may stay down"};
  });
  for (const std::string& host : with_losses_) end_loss(hosts_[host].roster);
  defined_on_.erase(uuid);
}

std::string Rosters::unaccounted_host() const {
  if (const auto& hosts = cluster_.ledger.hosts.unreadable(); !hosts.empty())
    return hosts.begin()->first;
  for (const std::string& host : unheard_) {
    if (!is_complete(of(host))) return host;
  }
  const Names unknown = unknown_hosts(cluster_);
  return unknown.empty() ? "" : *unknown.begin();
}

std::vector<Rosters::Missing> Rosters::missing() const {
  std::vector<Missing> missing;
  Names named;
  const auto is_missing = [&](const Domain& domain) {
    return !domain.uuid().empty() && !domain.is_over() &&
           host_that_runs(cluster_, domain.guest(), domain.uuid()).empty() &&
           named.insert(domain.uuid()).second;
  };
  // A domain that one host has lost may have been started on another, which has since gone silent.
  const auto add_active = [&](const std::string& host, const std::string& text) {
    for (const Domain& domain : of(host).active() | std::views::filter(is_missing))
      missing.push_back({domain, host, text});
  };
  for (const std::string& host : unheard_) {
    if (!cluster_.inventory.knows(host))
      add_active(host, fmt::format("it was running when {} last listed its domains", host));
  }
  for (const auto& [host, entry] : cluster_.ledger.hosts.unreadable())
    add_active(host, "its host's record in the store cannot be read; see docs/store.md");
  const std::string unaccounted = unaccounted_host();
  for (const std::string& host : with_losses_) {
    for (const Domain& domain : of(host).lost() | std::views::filter(is_missing)) {
      const std::string cause = describe_loss(domain, host);
      if (domain.is_outdated() && !unaccounted.empty()) {
        missing.push_back({domain, host, cause + describe_doubt(unaccounted)});
        continue;
      }
      const Names keepers = hosts_that_define(cluster_, domain.uuid());
      const std::string keeper = keepers.empty() ? "" : *keepers.begin();
      missing.push_back(
          {domain, keeper.empty() ? host : keeper,
           fmt::format("{}; start it{}, or run `gangway vm forget` if it is to stay down{}", cause,
                       keeper.empty() ? "" : " with `virsh start` on " + keeper,
                       warning_about(cluster_, host)),
           /*is_down=*/true});
    }
  }
  return missing;
}

}  // namespace gangway::control
