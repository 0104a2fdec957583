#include "control/drain/definitions.h"

#include "base/still_reading.h"
#include "control/drain/definition_hosts.h"
#include "control/fleet/tombstone.h"
#include "control/plan/planner.h"
#include "ledger/rules/bounded_lists.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/questions.h"
#include "proto/definitions.pb.h"

namespace gangway::control {
namespace {

using Domain = Definitions::Domain;

constexpr size_t kAtOnce = 8;
constexpr int kMaxListed = 500;  // they go into the drain's record
// The waits between them add up to 31 s, which outlasts a restart of a daemon.
constexpr int kMaxAttempts = 6;
constexpr size_t kMaxReadingSteps = 1000;
constexpr Duration kQuestionTimeout = 15s;
constexpr Duration kMoveTimeout = 90s;
constexpr Duration kNoTimeout = 30 * 24h;  // with local files. The watchdog ends a copy that hangs
constexpr Duration kSettleWait = 20s;

bool runs_transient(const Records& records, const std::string& host, const std::string& uuid) {
  return std::ranges::any_of(records.guests_of(host), [&](const std::string& name) {
    const proto::GuestRecord& guest = *records.guest(name);
    const proto::LibvirtDomain& domain = guest.definition().libvirt();
    return guest.owner() == host && domain.uuid() == uuid && domain.is_transient();
  });
}

// A definition that a host which stays has too is not moved. A host that is cordoned or silent may
// never come back.
std::vector<Domain> shut_off_domains(const ClusterView& cluster, const proto::DrainRecord& drain) {
  std::vector<Domain> domains;
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    const Listing& listing = cluster.inventory.listing(host);
    for (const auto& [uuid, domain] : listing.domains) {
      const auto keeps_it = [&](const std::string& owner) {
        return !cluster.records.covers(drain, owner) && cluster.takes_guests(owner) &&
               !runs_transient(cluster.records, owner, uuid);
      };
      if (listing.has_process_of(uuid)) continue;
      domains.push_back({host, uuid, domain.name,
                         std::ranges::any_of(cluster.inventory.owners_of(uuid), keeps_it)});
    }
  }
  return domains;
}

template <typename Reply, typename Request>
Task<Reply> call_host(ClusterView& cluster, std::string host, Request request, Duration timeout) {
  if (!cluster.racks.live(host)) throw Error(Error::kUnknown, "{} is unreachable", host);
  const auto connection =
      co_await cluster.network.shared(host, cluster.ledger.hosts.find(host)->address());
  co_return co_await connection->template call<Reply>(request, timeout);
}

Task<proto::GuestDefinition> ask_to_describe(ClusterView& cluster, const Domain& domain) {
  proto::DescribeShutOff request;
  request.set_uuid(domain.uuid);
  return call_host<proto::GuestDefinition>(cluster, domain.host, request, kQuestionTimeout);
}

// Such a definition is only a spare, unless it has local disks: they may be the newer ones.
Task<> require_spare(ClusterView& cluster, Domain domain) {
  if (!cluster.records.has_libvirt(domain.host)) co_return;
  proto::GuestDefinition guest;
  const auto error = co_await try_await(ask_to_describe(cluster, domain), guest);
  if (error && error->kind() != Error::kNotFound) throw Error(*error);
  if (!guest.libvirt().has_local_disks()) co_return;
  throw Error(Error::kInvalid,
              "another host has a definition of it too, and its local disks here may be the newer "
              "ones; undefine one of them");
}

// This and the next throw Error::kInvalid if another attempt would be in vain.
Task<proto::GuestDefinition> describe(ClusterView& cluster, Domain domain) {
  if (!cluster.records.has_libvirt(domain.host))
    throw Error(Error::kInvalid, "its host has no libvirt_uri in its configuration");
  for (const std::string& other : cluster.inventory.owners_of(domain.uuid)) {
    if (other != domain.host) co_await cluster.inventory.look_at(other);
  }
  for (const std::string& other : cluster.inventory.owners_of(domain.uuid)) {
    if (runs_transient(cluster.records, other, domain.uuid))
      throw Error(Error::kInvalid, "{} runs it with no definition; `virsh define` it there", other);
    if (other != domain.host)
      throw Error(Error::kInvalid, "{} has a definition of it too; undefine one of them", other);
  }
  proto::GuestDefinition guest = co_await ask_to_describe(cluster, domain);
  ledger::check_domain(guest);
  if (guest.libvirt().uuid() != domain.uuid)
    throw Error(Error::kInvalid, "its host described another");
  if (!guest.libvirt().manager().empty())
    throw Error(Error::kInvalid, "{} manages it", guest.libvirt().manager());
  if (!guest.libvirt().obstacle().empty())
    throw Error(Error::kInvalid, "{}", guest.libvirt().obstacle());
  co_return guest;
}

// The hosts that must have no other member of its group, if it is to go to this one.
Names hosts_too_near(const ClusterView& cluster, const std::string& group,
                     const std::string& host) {
  if (!cluster.is_exclusive(group)) return {};
  if (!cluster.wants_separate_racks(group)) return {host};
  Names rack = cluster.records.hosts_in(cluster.records.rack_of(host));
  std::erase_if(rack, [&](const std::string& each) { return !cluster.records.has_libvirt(each); });
  return rack;
}

// Throws Error::kInvalid if the host does not meet them, and Error::kUnknown if it does not say.
Task<> require_met(ClusterView& cluster, std::string host, std::vector<std::string> needs) {
  const auto unmet = co_await cluster.libvirt.ask_host(host, needs, kQuestionTimeout);
  if (!unmet) throw Error(Error::kUnknown, "{} has not said whether it could run it", host);
  for (const std::string& reason : *unmet) {
    if (!reason.empty()) throw Error(Error::kInvalid, "no host could run it: {} {}", host, reason);
  }
}

// Only a host knows the groups of its shut-off domains. It knows only the domains that it has by
// now, so `given` has the others, and a dry run keeps `planned` too.
Task<> place_on(ClusterView& cluster, std::string host, const proto::GuestDefinition& guest,
                Definitions::Given& given, PlannedDomains* planned) {
  const proto::LibvirtDomain& domain = guest.libvirt();
  const Names near = hosts_too_near(cluster, guest.group(), host);
  const auto gets_another = [](const std::string& to, const char* what) {
    return Error(Error::kInvalid, "no host could run it: {} is to get another domain of that {}",
                 to, what);
  };
  for (const std::string& each : near) {
    if (!cluster.racks.live(each))
      throw Error(Error::kUnknown, "{} is silent, and may have another domain of its group", each);
  }
  for (const auto& [uuid, other] : given) {
    if (uuid != domain.uuid() && other.group == guest.group() && near.contains(other.host))
      throw gets_another(other.host, "group");
  }
  given[domain.uuid()] = {host, guest.group(), guest.memory_bytes()};  // others are choosing too
  std::vector<std::string> needs = ledger::needs_to_ask(domain);
  needs.push_back(ledger::need_of_name(domain));
  co_await require_met(cluster, host, needs);
  needs = {"apart " + guest.group()};
  for (const std::string& each : near) {
    if (!cluster.inventory.listing(each).domains.contains(domain.uuid()))
      co_await require_met(cluster, each, needs);
  }
  if (planned == nullptr) co_return;
  if (!planned->names.emplace(host, domain.name()).second) throw gets_another(host, "name");
  if (const auto error = co_await try_await(require_room(cluster, host, guest, *planned))) {
    planned->names.erase({host, domain.name()});
    throw Error(*error);
  }
}

Task<std::string> choose_host(ClusterView& cluster, std::vector<std::string> hosts,
                              proto::GuestDefinition guest, Definitions::Given& given,
                              PlannedDomains* planned = nullptr) {
  Error refusal(Error::kInvalid,
                "no permitted host with libvirt is live and has room to start it{}",
                cluster.is_exclusive(guest.group()) ? " apart from its group" : "");
  for (const std::string& host : hosts) {
    const auto error = co_await try_await(place_on(cluster, host, guest, given, planned));
    if (!error) co_return host;
    given.erase(guest.libvirt().uuid());
    if (refusal.kind() == Error::kInvalid) refusal = *error;
  }
  throw Error(refusal);
}

api::Straggler entry_of(const Domain& domain, const std::string& reason) {
  api::Straggler entry;
  entry.set_guest(domain.name);
  entry.set_source(domain.host);
  entry.set_reason(excerpt(reason));
  return entry;
}

}  // namespace

void ForeseenDefinitions::add_traffic_to(api::Plan& plan, const Records& records) const {
  double longest = 0;
  auto& planned = *plan.mutable_uplinks();
  for (const auto& [rack, own] : uplinks) {
    const auto found = std::ranges::find(planned, rack, &api::PlannedUplink::rack);
    api::PlannedUplink& uplink = found != planned.end() ? *found : *planned.Add();
    uplink.set_rack(rack);
    if (uplink.cap_bits_per_second() == 0)
      uplink.set_cap_bits_per_second(records.cap_within(rack, plan.cap_bits_per_second()));
    uplink.set_bytes_out(uplink.bytes_out() + own.bytes_out());
    uplink.set_bytes_in(uplink.bytes_in() + own.bytes_in());
    longest = std::max(
        longest, 8.0 * std::max(own.bytes_out(), own.bytes_in()) / uplink.cap_bits_per_second());
  }
  plan.set_seconds(plan.seconds() + longest);
}

Task<ForeseenDefinitions> foresee_definitions(ClusterView& cluster, proto::DrainRecord drain,
                                              PlannedNames planned, Time deadline) {
  const std::vector<Domain> domains = shut_off_domains(cluster, drain);
  ForeseenDefinitions foreseen;
  DefinitionList& list = foreseen.list;
  std::set<std::pair<std::string, std::string>> brought;  // racks, with the paths of their bases
  const auto count_files = [&](const proto::GuestDefinition& guest, const api::Straggler& move) {
    const std::string from = cluster.records.rack_of(move.source());
    const std::string to = cluster.records.rack_of(move.destination());
    for (const auto& file : guest.libvirt().local_files()) {
      if (from == to || (!file.is_written() && !brought.emplace(to, file.path()).second)) continue;
      const double bytes = core_bytes_of(file, drain.gang());
      foreseen.uplinks[from].set_bytes_out(foreseen.uplinks[from].bytes_out() + bytes);
      foreseen.uplinks[to].set_bytes_in(foreseen.uplinks[to].bytes_in() + bytes);
    }
  };
  for (const Domain& domain : domains)
    *list.Add() = entry_of(domain, "the dry run had no time for it");
  Definitions::Given given;
  for (const auto& [host, name] : planned) {
    if (const proto::GuestRecord* guest = cluster.records.guest(name))
      given[name] = {host, guest->definition().group(), guest->definition().memory_bytes()};
  }
  PlannedDomains so_far{planned, PlannedFiles(cluster)};
  co_await for_each_index(domains.size(), kAtOnce, [&](size_t i) -> Task<> {
    if (now() > deadline) co_return;
    try {
      if (domains[i].is_elsewhere_too) {
        co_await require_spare(cluster, domains[i]);
        list[i].Clear();
        co_return;
      }
      const proto::GuestDefinition guest = co_await describe(cluster, domains[i]);
      const std::vector<std::string> hosts = hosts_for(cluster, drain, guest, given, {});
      list[i].set_destination(co_await choose_host(cluster, hosts, guest, given, &so_far));
      list[i].clear_reason();
      list[i].set_disk_bytes(ledger::local_bytes_of(guest));
      count_files(guest, list[i]);
    } catch (const Error& error) {
      list[i] = entry_of(domains[i], error.what());
    }
  });
  const auto is_spare = [](const api::Straggler& entry) { return entry.source().empty(); };
  list.erase(std::remove_if(list.begin(), list.end(), is_spare), list.end());
  co_return foreseen;
}

bool Definitions::step() {
  if (moving_.is_running()) return true;
  if (!state_.record.moves_definitions() || state_.record.state() != proto::DrainRecord::RUNNING)
    return false;
  std::vector<Domain> domains = shut_off_domains(cluster_, state_.record);
  std::erase_if(domains, [&](const Domain& domain) { return ended_.contains(domain); });
  if (domains.empty()) return false;
  state_.start_task("moving definitions",
                    moving_.run(0s, [this, domains] { return move_all(domains); }));
  return true;
}

Task<> Definitions::move_all(std::vector<Domain> domains) {
  state_.awaited_on_hosts = "the definitions of its shut-off domains to move";
  co_await for_each_index(domains.size(), kAtOnce, [&](size_t i) { return move(domains[i]); });
  for (const Domain& domain : domains) given_.erase(domain.uuid);
  state_.awaited_on_hosts.clear();
}

Task<> Definitions::move(Domain domain) {
  Names failed_hosts, readings;
  for (int attempt = 1;
       state_.record.state() == proto::DrainRecord::RUNNING && !cluster_.term.over(); ++attempt) {
    const Names failed_before = failed_hosts;
    const auto error = co_await try_await(try_to_move(domain, failed_hosts));
    // Such an error says how far the host has come. An attempt that got further has not failed.
    if (error && is_still_reading(*error) && readings.size() < kMaxReadingSteps &&
        readings.insert(error->what()).second) {
      failed_hosts = failed_before;
      attempt = 0;
      state_.stall.restart(now());
      continue;
    }
    if (!error || error->kind() == Error::kInvalid || attempt == kMaxAttempts) {
      ended_[domain] = error ? error->what() : "";
      state_.stall.restart(now());
      co_return;
    }
    co_await try_await(
        cluster_.term.until([&] { return state_.record.state() != proto::DrainRecord::RUNNING; },
                            1s * (1 << (attempt - 1))));
  }
}

Task<> Definitions::try_to_move(const Domain& domain, Names& failed_hosts) {
  // An attempt that has seemed to fail may have been committed since.
  const Listing& listing = cluster_.inventory.listing(domain.host);
  if (listing.domains.contains(domain.uuid) ? listing.has_process_of(domain.uuid)
                                            : cluster_.inventory.knows(domain.host))
    co_return;
  if (domain.is_elsewhere_too) co_return co_await require_spare(cluster_, domain);
  const proto::GuestDefinition guest = co_await describe(cluster_, domain);
  const auto hosts = hosts_for(cluster_, state_.record, guest, given_, failed_hosts);
  const std::string host = co_await choose_host(cluster_, hosts, guest, given_);
  failed_hosts.insert(host);
  const std::string rack = cluster_.records.rack_of(host);
  state_.use_rack(rack);
  co_await cluster_.term.until(
      [&] {
        return cluster_.racks.expects(rack, state_.id(), state_.record.cap_bits_per_second());
      },
      kQuestionTimeout);
  cluster_.next_order =
      std::max(cluster_.next_order, now()) + from_seconds(1 / cluster_.moves_a_second);
  co_await sleep(cluster_.next_order - now());

  const proto::HostRecord& destination = value_at(cluster_.ledger.hosts.readable(), host).record;
  proto::MoveOrder order;
  order.set_id(random_id());
  order.set_gang(state_.id());
  order.set_guest(cluster_.records.guest(guest.name()) == nullptr
                      ? guest.name()
                      : ledger::unique_name(guest.libvirt()));
  order.set_uuid(domain.uuid);
  order.set_domain_digest(guest.libvirt().digest());
  order.set_source(domain.host);
  order.set_destination(host);
  order.set_destination_rack(destination.rack());
  order.set_destination_address(destination.address());
  order.set_term(cluster_.term.number());
  ledger::sign_order(state_.record, order);
  co_await carry_out(order, guest.libvirt().local_files().empty() ? kMoveTimeout : kNoTimeout);
}

Task<> Definitions::carry_out(proto::MoveOrder order, Duration timeout) {
  proto::MoveDefinition request;
  *request.mutable_order() = order;
  const auto error =
      co_await try_await(call_host<proto::Done>(cluster_, order.source(), request, timeout));
  if (error) {
    co_await write_tombstone(cluster_, order);
    throw Error(*error);
  }
  const auto record = [&]() -> const proto::MoveRecord& {
    return value_at(cluster_.ledger.moves.readable(), ledger::move_name(order.id())).record;
  };
  co_await cluster_.term.until(
      [&] { return record().has_domain() && record().domain().unsettled().empty(); }, kSettleWait);
  if (record().outcome() == proto::MoveRecord::COMMITTED) co_return;
  throw Error(Error::kUnknown, "{}",
              record().reason().empty() ? "its move has not ended" : record().reason());
}

void Definitions::add_to(api::Drain& summary) const {
  if (!state_.record.moves_definitions()) return;
  for (const Domain& domain : shut_off_domains(cluster_, state_.record)) {
    const std::string& reason = value_at(ended_, domain);
    if (domain.is_elsewhere_too && reason.empty()) continue;
    *summary.add_definitions() =
        entry_of(domain, reason.empty() ? "the drain ended first" : reason);
  }
  for (const std::string& name : cluster_.records.moves_of(definitions_of(state_.id()))) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    if (const uint64_t resent = move.received().disk_bytes_resent(); resent > 0)
      summary.mutable_pages()->set_disk_bytes_resent(summary.pages().disk_bytes_resent() + resent);
    if (move.outcome() != proto::MoveRecord::COMMITTED) continue;
    api::Straggler& entry = *summary.add_definitions();
    entry.set_guest(excerpt(move.domain().definition().libvirt().name()));
    entry.set_source(move.source());
    entry.set_destination(move.destination());
    entry.set_disk_bytes(move.received().disk_bytes());
  }
  // Those that stay come first, since the exit status goes by them.
  ledger::cut_short(summary, "definitions", summary.mutable_definitions(), kMaxListed);
}

}  // namespace gangway::control
