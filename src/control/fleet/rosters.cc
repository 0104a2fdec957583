#include "control/fleet/rosters.h"

#include <ranges>

#include "control/fleet/cluster_view.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using Domain = Rosters::Domain;
using Domains = google::protobuf::RepeatedPtrField<Domain>;

constexpr Duration kReviewInterval = 250ms;
constexpr size_t kNamesInEvent = 100;

// The store's traffic cannot wait for grants, so rosters are written slowly. This many of their
// bytes cost an uplink as much as a move does: see Reserves::moves_a_second().
constexpr double kBytesLikeOneMove = 10e3;
constexpr size_t kBytesInOneWrite = 32 * kKiB;
constexpr size_t kHostsInOneWrite = 32;  // each may have an event too
constexpr Duration kWriteInterval = 100ms;
constexpr double kBytesPerSecondOfHost = 2e3;  // it may change its list as often as it likes

Domain entry_for(const proto::GuestDefinition& guest) {
  Domain domain;
  domain.set_guest(guest.name());
  domain.set_uuid(guest.libvirt().uuid());
  domain.set_memory_bytes(guest.memory_bytes());
  domain.set_vcpus(guest.vcpus());
  domain.set_tenant(guest.tenant());
  domain.set_group(guest.group());
  return domain;
}

// Nobody misses a test domain, and one whose definition alone moves was not running.
bool would_be_missed(const proto::GuestDefinition& guest) {
  return guest.has_libvirt() && !guest.libvirt().is_shut_off() && !ledger::is_trial(guest);
}

void erase_if(Domains& domains, const auto& test) {
  domains.erase(std::remove_if(domains.begin(), domains.end(), test), domains.end());
}

void erase(Domains& domains, const std::string& uuid) {
  erase_if(domains, [&](const Domain& each) { return each.uuid() == uuid; });
}

void add_loss(proto::Roster& roster, Domain domain, etcd::Revision revision) {
  erase(*roster.mutable_lost(), domain.uuid());
  domain.set_lost_after(revision);
  domain.set_is_over(domain.uuid().empty());  // no list will ever show those running again
  *roster.add_lost() = std::move(domain);
}

void add_loss_by(const proto::MoveRecord& move, proto::Roster& roster, etcd::Revision revision) {
  Domain domain = entry_for(move.domain().definition());
  const auto is_known = [&](auto& each) { return each.uuid() == domain.uuid() && !each.is_over(); };
  if (std::ranges::any_of(roster.lost(), is_known)) return;
  domain.set_guest(move.guest());
  domain.set_by_move(true);
  add_loss(roster, std::move(domain), revision);
}

// Whether the record or the list that has this guest is of a boot that has ended.
bool is_lost(const ClusterView& cluster, const proto::GuestRecord& guest) {
  if (!guest.boot_id().empty()) return !cluster.fencing.evidence(guest).empty();
  const std::string& uuid = guest.definition().libvirt().uuid();
  if (!cluster.inventory.is_outdated_about(guest.owner(), uuid)) return false;
  const proto::MoveRecord* move = cluster.ledger.last_move_of(uuid);
  return move != nullptr && move->domain().keeper() == guest.owner() &&
         !move->domain().boot_id().empty() &&
         !cluster.fencing.evidence(guest.owner(), move->domain().boot_id()).empty();
}

Domains active_domains(const ClusterView& cluster, const std::string& host, const Domains& before) {
  Domains domains;
  for (const std::string& name : cluster.records.guests_of(host)) {
    const proto::GuestRecord& guest = *cluster.records.guest(name);
    if (guest.owner() != host || !would_be_missed(guest.definition()) || is_lost(cluster, guest))
      continue;
    Domain& domain = *domains.Add() = entry_for(guest.definition());
    domain.set_is_moving(guest.has_move() || guest.has_uncommitted());
    const Listing::Domain& listed =
        value_at(cluster.inventory.listing(host).domains, domain.uuid());
    if (listed.disks == 0) continue;
    domain.mutable_disks()->set_digest(listed.disks);
    domain.mutable_disks()->set_defined_unix_ns(listed.defined_unix_ns);
  }
  // A daemon that has just started lists its domains before it has described them.
  for (const Domain& domain : before) {
    if (has(cluster.inventory.listing(host).undescribed, domain.uuid()) &&
        host_that_runs(cluster, domain.guest(), domain.uuid()) == host &&
        std::ranges::count(domains, domain.uuid(), &Domain::uuid) == 0)
      *domains.Add() = domain;
  }
  return domains;
}

// What a new coordinator must find in the store. A domain that moves has a record of its own.
Names essence_of(const Records& records, const proto::Roster& roster) {
  Names facts{roster.boot_id(), roster.was_confirmed_off() ? "confirmed off" : ""};
  for (Domain domain : roster.active()) {
    domain.clear_is_moving();
    if (domain.has_disks()) domain.mutable_disks()->clear_defined_unix_ns();
    if (records.moving_as(domain.uuid()).empty()) facts.insert(domain.SerializeAsString());
  }
  for (const Domain& domain : roster.lost()) facts.insert(domain.SerializeAsString());
  for (const Domain& domain : roster.stopped()) facts.insert("stopped " + domain.uuid());
  return facts;
}

// Call it before `active` replaces the roster's.
void note_stops(const Listing& listing, const Domains& active, proto::Roster& roster) {
  Domains& stopped = *roster.mutable_stopped();
  erase_if(stopped, [&](const Domain& each) {
    return !listing.domains.contains(each.uuid()) ||
           std::ranges::count(active, each.uuid(), &Domain::uuid) > 0;
  });
  for (const Domain& domain : roster.active()) {
    if (!listing.domains.contains(domain.uuid()) || listing.has_process_of(domain.uuid())) continue;
    erase(stopped, domain.uuid());
    Domain& added = *stopped.Add();
    added.set_uuid(domain.uuid());
    if (domain.has_disks()) *added.mutable_disks() = domain.disks();
  }
}

// Call it before the domains of the roster's boot are lost.
void note_end_of_boot(const Fencing& fencing, const std::string& host, proto::Roster& roster) {
  if (fencing.is_known_off(host) || fencing.power_of(host, roster.boot_id()).by_administrator()) {
    roster.set_was_confirmed_off(true);
  } else if (!roster.boot_id().empty() && std::ranges::all_of(roster.lost(), &Domain::is_over)) {
    roster.clear_was_confirmed_off();
  }
}

// The live host that has the domain's definition, by its list; or an empty text.
std::string host_that_defines(const ClusterView& cluster, const std::string& uuid) {
  Names hosts = cluster.inventory.owners_of(uuid);
  // The host that has been awarded a domain has its move file until the lost host returns.
  const proto::MoveRecord* move = cluster.ledger.last_move_of(uuid);
  if (move != nullptr && move->domain().has_award() &&
      cluster.inventory.hosts_with(uuid).contains(move->domain().keeper())) {
    hosts.insert(move->domain().keeper());
  }
  for (const std::string& host : hosts) {
    if (cluster.racks.live(host) && !cluster.inventory.is_outdated_about(host, uuid)) return host;
  }
  return "";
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

// Before a handover only the domain's user, or its host's failure, can have stopped it.
bool has_left_down(const proto::MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  return verdict.is_shut_off() && would_be_missed(verdict.definition()) &&
         (move.handed_over_unix_ms() != 0 || verdict.has_award());
}

void Rosters::load_all() {
  for (const auto& [name, stored] : cluster_.ledger.moves.readable()) {
    if (!stored.record.has_domain()) continue;
    for (const std::string& end : {stored.record.source(), stored.record.destination()})
      hosts_[end].moves.insert(name);
  }
  for (const auto& [name, stored] : cluster_.records.rosters.readable()) hosts_[name];
  for (auto& [name, host] : hosts_) {
    host.roster = stored(name);
    for (const Domain& domain : host.roster.active()) host_of_[domain.guest()] = name;
    due_.insert(name);
  }
}

// A move's record says where its domain is, so a drain need not write two rosters for each move.
proto::Roster Rosters::stored(const std::string& host) const {
  const ledger::Ledger& ledger = cluster_.ledger;
  proto::Roster roster = value_at(cluster_.records.rosters.readable(), host).record;
  if (roster.as_of() == 0) roster.Clear();  // it is one of a drain that protocol 8 had not removed
  for (const std::string& name : value_at(hosts_, host).moves) {
    const auto& [move, revision] = value_at(ledger.moves.readable(), name);
    const proto::Verdict& verdict = move.domain();
    const std::string& uuid = verdict.definition().libvirt().uuid();
    const proto::MoveRecord* last = ledger.last_move_of(uuid);
    if (revision <= roster.as_of() || last == nullptr || !would_be_missed(verdict.definition()))
      continue;
    if (last->domain().keeper() != host) {
      erase(*roster.mutable_active(), uuid);
    } else if (last == &move && has_left_down(move)) {
      erase(*roster.mutable_active(), uuid);
      add_loss_by(move, roster, revision);
    } else if (last == &move && move.outcome() == proto::MoveRecord::COMMITTED &&
               verdict.boot_id() == roster.boot_id()) {
      erase(*roster.mutable_active(), uuid);
      *roster.add_active() = entry_for(verdict.definition());
    }
  }
  for (Domain& domain : *roster.mutable_active())
    domain.set_is_moving(!cluster_.records.moving_as(domain.uuid()).empty());
  return roster;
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
    for (const auto& [name, host] : hosts_) {  // nor does the removal of a stopped domain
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
  for (const Domain& domain : host.roster.active()) {
    add_loss(host.roster, domain, cluster_.ledger.cache.revision());
    if (domain.is_moving()) continue;  // its move has events of its own
    guests.push_back(domain.uuid().empty() ? "any domains that it had not listed" : domain.guest());
  }
  if (guests.empty()) return;
  std::string text = fmt::format("{}, so these went down with it: {}", proof,
                                 fmt::join(guests | std::views::take(kNamesInEvent), ", "));
  if (guests.size() > kNamesInEvent)
    text += fmt::format(", and {} more", guests.size() - kNamesInEvent);
  // A host can claim any number of reboots, and must not push others' events out of the log.
  const bool by_host = !cluster_.fencing.is_known_off(name);
  host.event = {.actor = by_host ? name : "coordinator",
                .kind = "down",
                .subject = name,
                .text = std::move(text),
                .by_host = by_host};
}

// A host that comes back without the definition may have lost its disk, so that does not count.
bool Rosters::has_been_undefined(const std::string& uuid) {
  if (std::string host = host_that_defines(cluster_, uuid); !host.empty()) {
    defined_on_[uuid] = std::move(host);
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
  for (const std::string& host : with_losses_) {
    for (const Domain& domain : of(host).lost() | std::views::filter(is_missing)) {
      const std::string keeper = host_that_defines(cluster_, domain.uuid());
      missing.push_back(
          {domain, keeper.empty() ? host : keeper,
           fmt::format("{} {}; start it{}, or run `gangway vm forget` if it is to stay down",
                       domain.by_move() ? "its move left it shut off on" : "it went down with",
                       host, keeper.empty() ? "" : " with `virsh start` on " + keeper),
           /*is_down=*/true});
    }
  }
  return missing;
}

}  // namespace gangway::control
