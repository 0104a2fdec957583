#include "control/recover/domain_troubles.h"

#include <ranges>

#include "base/names.h"
#include "control/recover/lost_domains.h"
#include "ledger/rules/bounded_lists.h"
#include "ledger/rules/domain_moves.h"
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

constexpr char kIgnoreSilent[] = " --ignore-silent-hosts";

std::string some_of(const Names& hosts) {
  return fmt::format("{:.200}", fmt::to_string(fmt::join(hosts, ", ")));
}

// How to give a domain to a host that has no current definition of it. `others` lacks the host
// that has lost it.
std::string advice_to_settle(const proto::GuestDefinition& domain, const std::string& host,
                             const Holders& others, bool has_its_state) {
  const std::string& name = domain.name();
  if (!others.running.empty())
    return fmt::format("run `gangway vm settle {} --on {}`, where it runs", name,
                       *others.running.begin());
  const Holders rivals = others.without({host});
  std::string first, options;
  if (!has_its_state && !rivals.startable.empty())
    first += fmt::format("undefine it on {} or else name that host, ", some_of(rivals.startable));
  if (!rivals.silent.empty())
    first += fmt::format("make sure that it does not run on {}, ", some_of(rivals.silent));
  for (const std::string& target : domain.libvirt().written_disks()) {
    if (is_name(target)) options += fmt::format(" --disk {}=FILE", target);
  }
  std::string last = options.empty() ? "" : ", with the files that it wrote last";
  if (!has_its_state && domain.libvirt().has_own_state())
    last += ", adding --accept-state if it can do without its TPM's state and firmware variables";
  return fmt::format("{}{}run `gangway vm settle {} --on {}{}{}`{}", first,
                     first.empty() ? "" : "and ", name, host, options,
                     rivals.silent.empty() ? "" : kIgnoreSilent, last);
}

Trouble with_lost_keeper(const ClusterView& cluster, const proto::MoveRecord& move,
                         const Holders& others) {
  const std::string& keeper = move.domain().keeper();
  const std::string& other = keeper == move.source() ? move.destination() : move.source();
  Trouble trouble{move.domain().definition(), keeper, move.gang()};
  give_way_to_namesake(cluster.records, trouble.domain);
  const std::string name = trouble.domain.name();
  trouble.is_down = cluster.fencing.is_known_off(keeper);
  trouble.awaits_upgrade = ledger::is_of_upgrade(move);
  trouble.can_settle = ledger::is_keeper_fenced(move.domain()) && !trouble.awaits_upgrade;
  if (trouble.awaits_upgrade) {
    trouble.text = fmt::format("{} has it, and has not answered since the upgrade", keeper);
    if (!ledger::is_keeper_fenced(move.domain())) return trouble;
    trouble.text += fmt::format(
        "; to run it elsewhere, confirm {0} off, define it there from `gangway vm definition {1}`, "
        "and run `gangway vm settle {1} --on HOST`",
        keeper, name);
    return trouble;
  }
  if (move.domain().disks_host() == keeper) {
    trouble.text = fmt::format(
        "{0} has it with its local disks, and fell silent as its move began or ended; it can be "
        "started when {0} is back",
        keeper);
    if (keeper == move.destination())
      trouble.text +=
          fmt::format(". For a while {} keeps an old copy of them, in hidden files", other);
    // A transient domain leaves only its move's file there.
    const auto* file = fence_of(cluster.inventory.listing(other), trouble.domain.libvirt().uuid());
    const bool has_copy = file != nullptr && file->move() == move.id() && !file->lacks_disks();
    if (ledger::awaits_keeper(move) && (has_copy || others.fenced.contains(other))) {
      trouble.text += fmt::format(
          ". If {} is gone for good, confirm it off, and run `gangway vm settle {} --on {} "
          "--accept-old-disks`",
          keeper, name, other);
    }
    return trouble;
  }
  if (!trouble.can_settle) {
    trouble.text = fmt::format(
        "{0} has it, and fell silent as its move began or ended; if {0} is gone for good, define "
        "it elsewhere from `gangway vm definition {1}`",
        keeper, name);
    return trouble;
  }
  const bool has_latest = ledger::is_returned(move) && has(move.domain().unsettled(), other);
  const bool is_closed = other == move.destination() && cluster.records.cordoned(other);
  const std::string advice = has_latest
                                 ? fmt::format("run `gangway vm settle {} --on {}`", name, other)
                                 : advice_to_settle(trouble.domain, is_closed ? "HOST" : other,
                                                    others, /*has_its_state=*/false);
  trouble.text =
      trouble.is_down
          ? fmt::format("it went down with {0} in its move; if {0} will not return soon, {1}",
                        keeper, advice)
          : fmt::format(
                "{0} has it, and fell silent in its move; if {0} has lost power, run `gangway host "
                "confirm-off {0}`, and then {1}",
                keeper, advice);
  if (others.running.empty() && cluster.racks.unreachable(other)) {
    trouble.text += fmt::format(
        "; if {} stays away too, define it on a third host from `gangway vm definition {}`, and "
        "name that one",
        other, name);
  }
  return trouble;
}

// Empty if the keeper is about to be let go.
std::string why_keeper_waits(const ClusterView& cluster, const std::string& host,
                             const std::string& name, const proto::Inventory::Fence& fence,
                             LastSeen& seen) {
  const proto::MoveRecord& move =
      value_at(cluster.ledger.moves.readable(), ledger::move_name(fence.move())).record;
  const proto::Verdict& verdict = move.domain();
  if (verdict.keeper() != host) return "";
  if (verdict.wait().cause() != proto::Verdict::Wait::SEARCH) {
    const std::string& lost = move.destination();
    if (fence.doubt().empty() || !ledger::is_returned(move) || !has(verdict.unsettled(), lost) ||
        !cluster.racks.live(lost) || !verdict.disks_host().empty())
      return fence.doubt();
    return fmt::format(
        "{0} is back, and has its latest definition; run `gangway vm settle {1} --on {0}`", lost,
        name);
  }
  const Holders others = seen.holders_of(fence.uuid()).without({host});
  const Names against = hosts_against_start(cluster, move, others);
  if (against.empty()) return "";
  if (!others.running.empty()) {
    return fmt::format(
        "{0} has rebooted, and does not start it, since it runs on {1}; run `gangway vm settle {2} "
        "--on {1}`",
        host, *others.running.begin(), name);
  }
  return fmt::format(
      "{0} has rebooted, and does not start it, since another host may have it ({1}); unless you "
      "have "
      "put it there, run `gangway vm settle {2} --on {0}{3}`",
      host, some_of(against), name, others.silent.empty() ? "" : kIgnoreSilent);
}

bool is_logged(const Records& records, const Event& event) {
  for (const auto& [name, stored] : records.events.readable() | std::views::reverse) {
    if (stored.record.subject() == event.subject && !stored.record.by_host())
      return stored.record.text() == event.text && stored.record.drain() == event.drain;
  }
  return false;
}

}  // namespace

std::vector<Trouble> find_stranded(const ClusterView& cluster) {
  const Records& records = cluster.records;
  std::vector<Trouble> troubles;
  LastSeen seen(cluster);
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *cluster.ledger.guests.find(name);
    if (!guest.definition().has_libvirt() || !cluster.racks.unreachable(guest.owner())) continue;
    const proto::MoveRecord& move = guest.uncommitted().move();
    const Holders holders = seen.holders_of(guest.definition().libvirt().uuid())
                                .without({move.source(), guest.owner()});
    const Names others = hosts_against_return(guest, holders);
    Trouble trouble{guest.definition(), guest.owner(), move.gang()};
    trouble.is_down = cluster.fencing.is_known_off(guest.owner());
    if (guest.definition().libvirt().has_local_disks()) {
      trouble.text = fmt::format(
          "{0} has it with its local disks, and fell silent in its move; it can be started when "
          "{0} is back. "
          "If {0} is gone for good, {1}run `gangway vm settle {2} --on {3} --accept-old-disks`",
          guest.owner(), trouble.is_down ? "" : "confirm it off, and ", name, move.source());
      troubles.push_back(std::move(trouble));
      continue;
    }
    if (trouble.is_down && others.empty()) continue;  // it is about to be returned
    std::string advice =
        advice_to_settle(guest.definition(), move.source(), holders, /*has_its_state=*/true);
    if (holders.running.empty())
      advice = fmt::format("unless you had migrated it on to another host ({}), {}",
                           some_of(others), advice);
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
      Holders others = seen.holders_of(uuid).without({host});
      // A destination has a process for the domain until it notices that the move is over.
      const auto copy = value_at(cluster.inventory.listing(move->destination()).domains, uuid);
      if (copy.state == proto::Inventory::Domain::ARRIVING)
        others.running.erase(move->destination());
      const Trouble trouble = with_lost_keeper(cluster, *move, others);
      if (trouble.can_settle || others.running.empty()) troubles.push_back(trouble);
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
    if (trouble.drain != drain.id()) continue;
    api::Straggler& entry = *drain.add_stranded();
    entry.set_guest(trouble.domain.name());
    entry.set_source(trouble.host);
    entry.set_reason(trouble.text);
  }
  ledger::cut_short(drain, "stranded", drain.mutable_stranded(), kMaxStranded);
}

bool is_unknown_to_store(const ClusterView& cluster, const std::string& host,
                         const proto::Inventory::Fence& fence) {
  if (fence.move() == 0) return true;
  const proto::GuestRecord& guest =
      value_at(cluster.ledger.guests.readable(), fence.guest()).record;
  return !ledger::is_record_of(guest, fence.move()) &&
         !cluster.ledger.unsettled_moves_of(host).contains(ledger::move_name(fence.move())) &&
         !cluster.inventory.is_outdated_about(host, fence.uuid());
}

std::vector<Trouble> find_fenced(const ClusterView& cluster) {
  std::vector<Trouble> troubles;
  if (ledger::is_disputed(cluster.ledger)) return troubles;  // the right store may know them all
  LastSeen seen(cluster);
  for (const std::string& host : cluster.inventory.hosts_with_fences()) {
    const Listing& listing = cluster.inventory.listing(host);
    for (const proto::Inventory::Fence& fence : listing.fences) {
      const bool is_unknown = is_unknown_to_store(cluster, host, fence);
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
      if (!is_unknown)
        trouble.text = why_keeper_waits(cluster, host, trouble.domain.name(), fence, seen);
      if (!trouble.text.empty()) troubles.push_back(std::move(trouble));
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
  if (recovering_.is_due() &&
      !(cluster_.records.uncommitted().empty() && cluster_.records.unsettled_hosts().empty())) {
    cluster_.term.start("recovering lost domains",
                        recovering_.run(0s, [this] { return recover_lost_domains(cluster_); }));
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
