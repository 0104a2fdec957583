#include "control/controllers/domain_troubles.h"

#include <ranges>

#include "control/controllers/domain_search.h"
#include "control/controllers/other_holders.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

constexpr Duration kStepInterval = 1s;
constexpr int kMaxStranded = 500;  // in one answer about a drain

// A domain that no host lists has no claim to its name, and another guest may have taken it.
void give_way_to_namesake(const Records& records, proto::GuestDefinition& domain) {
  const proto::GuestRecord* other = records.guest(domain.name());
  if (other != nullptr && other->definition().libvirt().uuid() != domain.libvirt().uuid())
    domain.set_name(ledger::unique_name(domain.libvirt()));
}

// An administrator may have defined it elsewhere, or a later move may have taken it there.
Names other_owners(const ClusterView& cluster, const proto::MoveRecord& move) {
  const std::string& uuid = move.domain().definition().libvirt().uuid();
  Names hosts = cluster.inventory.owners_of(uuid);
  hosts.erase(move.domain().keeper());
  std::erase_if(hosts, [&](auto& host) { return cluster.inventory.is_outdated_about(host, uuid); });
  return hosts;
}

Trouble with_lost_keeper(const ClusterView& cluster, const proto::MoveRecord& move) {
  const std::string& keeper = move.domain().keeper();
  const Names owners = other_owners(cluster, move);
  const std::string& other_end = keeper == move.source() ? move.destination() : move.source();
  const std::string& other = owners.empty() ? other_end : *owners.begin();
  Trouble trouble{move.domain().definition(), keeper, move.gang()};
  give_way_to_namesake(cluster.records, trouble.domain);
  const std::string name = trouble.domain.name();
  trouble.is_down = cluster.fencing.is_known_off(keeper);
  trouble.awaits_upgrade = ledger::is_of_upgrade(move);
  trouble.can_settle = move.domain().source_is_fenced() && !trouble.awaits_upgrade;
  if (trouble.awaits_upgrade) {
    trouble.text = fmt::format("{} has it, and has not answered since the upgrade", keeper);
    if (!move.domain().source_is_fenced()) return trouble;
    trouble.text += fmt::format(
        "; to run it elsewhere, confirm {0} off, define it there from `gangway vm definition {1}`, "
        "and run `gangway vm settle {1} --on HOST`",
        keeper, name);
    return trouble;
  }
  if (!trouble.can_settle) {
    trouble.text = fmt::format(
        "{0} has it, and fell silent as its move began or ended; if {0} is gone for good, define "
        "it elsewhere from `gangway vm definition {1}`",
        keeper, name);
    return trouble;
  }
  trouble.text =
      trouble.is_down
          ? fmt::format(
                "it went down with {0} in its move; if {0} will not return soon, run `gangway vm "
                "settle {1} --on {2}`",
                keeper, name, other)
          : fmt::format(
                "{0} has it, and fell silent in its move; if {0} has lost power, run `gangway host "
                "confirm-off {0} && gangway vm settle {1} --on {2}`",
                keeper, name, other);
  if (!owners.empty()) {
    trouble.text += fmt::format(", or both {} and {} will have it", keeper, other);
  } else if (cluster.racks.unreachable(other)) {
    trouble.text += fmt::format(
        "; if {} stays away too, define it on a third host from `gangway vm definition {}`, and "
        "name that one",
        other, name);
  }
  return trouble;
}

bool is_logged(const Records& records, const Event& event) {
  for (const auto& [name, stored] : records.events.all() | std::views::reverse) {
    if (stored.record.subject() == event.subject && !stored.record.by_host())
      return stored.record.text() == event.text && stored.record.drain() == event.drain;
  }
  return false;
}

}  // namespace

std::vector<Trouble> find_stranded(const ClusterView& cluster) {
  const Records& records = cluster.records;
  std::vector<Trouble> troubles;
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
    if (!guest.definition().has_libvirt() || !cluster.racks.unreachable(guest.owner())) continue;
    const proto::MoveRecord& move = guest.uncommitted().move();
    const Names others = hosts_that_may_have(cluster, guest);
    Trouble trouble{guest.definition(), guest.owner(), move.gang()};
    trouble.is_down = cluster.fencing.is_known_off(guest.owner());
    if (trouble.is_down && others.empty()) continue;  // it is about to be returned
    const std::string advice = fmt::format(
        "unless you had migrated it on to another host ({:.200}), run `gangway vm settle {} --on "
        "{}`",
        fmt::to_string(fmt::join(others, ", ")), name, move.source());
    trouble.text =
        trouble.is_down
            ? fmt::format("it went down with {} in its move; {}", guest.owner(), advice)
            : fmt::format(
                  "{0} has it, and fell silent in its move; if {0} has lost power, run `gangway "
                  "host confirm-off {0}`, {1}",
                  guest.owner(),
                  others.empty() ? "which returns it to " + move.source() : "and then, " + advice);
    troubles.push_back(std::move(trouble));
  }
  for (const std::string& host : records.unsettled_hosts()) {
    if (!cluster.racks.unreachable(host) || records.rack_of(host).empty()) continue;
    std::map<std::string, const proto::MoveRecord*> latest;  // by UUID
    for (const proto::MoveRecord* move : records.unsettled_on(host)) {
      const proto::MoveRecord*& known = latest[move->domain().definition().libvirt().uuid()];
      if (known == nullptr || known->decided_unix_ms() < move->decided_unix_ms()) known = move;
    }
    for (const auto& [uuid, move] : latest) {
      if (ledger::is_trial(move->domain().definition())) continue;  // nobody wants it back
      if (move->domain().keeper() != host || !records.moving_as(uuid).empty()) continue;
      // A keeper with a move file goes by its verdict when it returns, wherever the domain is then.
      const Trouble trouble = with_lost_keeper(cluster, *move);
      if (trouble.can_settle || other_owners(cluster, *move).empty()) troubles.push_back(trouble);
    }
  }
  return troubles;
}

std::string why_a_domain_is_left(const ClusterView& cluster, const proto::DrainRecord& drain) {
  for (const Trouble& trouble : find_stranded(cluster)) {
    if (cluster.records.covers(drain, trouble.host) &&
        (trouble.can_settle || trouble.drain == drain.gang().id()))
      return fmt::format("{}: {}", trouble.domain.name(), trouble.text);
  }
  return "";
}

void add_stranded(const ClusterView& cluster, api::Drain& drain) {
  for (const Trouble& trouble : find_stranded(cluster)) {
    if (trouble.drain != drain.id() || drain.stranded_size() == kMaxStranded) continue;
    api::Straggler& entry = *drain.add_stranded();
    entry.set_guest(trouble.domain.name());
    entry.set_source(trouble.host);
    entry.set_reason(trouble.text);
  }
}

bool is_unknown_to_store(const ClusterView& cluster, const std::string& host,
                         const proto::Inventory::Fence& fence) {
  if (fence.move() == 0) return true;
  const proto::GuestRecord& guest = value_at(cluster.ledger.guests.all(), fence.guest()).record;
  return !ledger::is_record_of(guest, fence.move()) &&
         !cluster.ledger.unsettled_moves_of(host).contains(ledger::move_name(fence.move())) &&
         !cluster.inventory.is_outdated_about(host, fence.uuid());
}

std::vector<Trouble> find_fenced(const ClusterView& cluster) {
  std::vector<Trouble> troubles;
  if (ledger::is_disputed(cluster.ledger)) return troubles;  // the right store may know them all
  for (const std::string& host : cluster.inventory.hosts_with_fences()) {
    const Listing& listing = cluster.inventory.listing(host);
    for (const proto::Inventory::Fence& fence : listing.fences) {
      const bool is_unknown = is_unknown_to_store(cluster, host, fence);
      if (!is_unknown && fence.doubt().empty()) continue;
      Trouble trouble{.host = host, .is_down = !listing.has_process_of(fence.uuid())};
      trouble.domain.set_name(fence.guest());
      trouble.domain.mutable_libvirt()->set_uuid(fence.uuid());
      trouble.domain.mutable_libvirt()->set_name(value_at(listing.domains, fence.uuid()).name);
      if (fence.move() != 0) give_way_to_namesake(cluster.records, trouble.domain);
      trouble.text =
          fence.move() == 0
              ? fmt::format("{} cannot read its move file, and so will not start it; see its log",
                            host)
              : fmt::format(
                    "{} does not know how its move from {} to {} ended, and the store cannot say; "
                    "run `gangway vm settle {} --on HOST` for the host that is to keep it",
                    host, fence.source(), fence.destination(), fence.guest());
      if (!is_unknown) trouble.text = fence.doubt();
      troubles.push_back(std::move(trouble));
    }
  }
  return troubles;
}

std::map<std::string, Trouble> find_troubles(const ClusterView& cluster) {
  std::map<std::string, Trouble> troubles;
  for (const auto find : {find_fenced, find_stranded}) {
    for (Trouble& trouble : find(cluster)) {
      const proto::LibvirtDomain& domain = trouble.domain.libvirt();
      const auto other = troubles.find(trouble.domain.name());
      if (other != troubles.end() && other->second.domain.libvirt().uuid() != domain.uuid())
        trouble.domain.set_name(ledger::unique_name(domain));
      troubles[trouble.domain.name()] = trouble;
    }
  }
  return troubles;
}

std::string describe_doubled(const Names& hosts) {
  return fmt::format("it runs on both {}; stop one copy with `virsh destroy`",
                     fmt::join(hosts, " and "));
}

// The end that has reported first does not hear of the commit otherwise.
void DomainTroubles::tell_ends_of(const proto::MoveRecord& move) {
  if (move.outcome() != proto::MoveRecord::COMMITTED) return;
  for (const std::string& host : move.domain().unsettled())
    cluster_.racks.request_reconcile(host, move.guest());
}

void DomainTroubles::step() {
  if (now() < next_step_ || !cluster_.is_polled()) return;
  next_step_ = now() + kStepInterval;
  for (const std::string& host : cluster_.records.unsettled_hosts()) {
    for (const proto::MoveRecord* move : cluster_.records.unsettled_on(host))
      cluster_.racks.request_reconcile(host, move->guest());
  }
  if (noting_holders_.is_due()) {
    cluster_.term.start("noting other holders of domains",
                        noting_holders_.run(0s, [this] { return note_other_holders(cluster_); }));
  }
  const auto earlier = std::exchange(logged_, {});
  const auto log = [&](const Event& event) {
    logged_.emplace(event.subject, event.text);
    if (!earlier.contains({event.subject, event.text}) && !is_logged(cluster_.records, event))
      cluster_.term.announce(event);
  };
  for (const Trouble& each : find_stranded(cluster_)) {
    if (each.awaits_upgrade && !each.is_down) continue;
    log({.kind = "stranded",
         .subject = each.domain.name(),
         .drain = each.drain,
         .text = each.text});
  }
  for (const auto& [guest, hosts] : cluster_.inventory.doubled())
    log({.kind = "doubled", .subject = guest, .text = describe_doubled(hosts)});
}

}  // namespace gangway::control
