#include "control/requests/domain_api.h"

#include "base/json.h"
#include "base/names.h"
#include "control/requests/guest_state.h"
#include "control/requests/saved_domains.h"
#include "ledger/rules/domain_moves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kHostTimeout = 30s;

Task<> call_host(ClusterView& cluster, std::string name, const google::protobuf::Message& request) {
  cluster.ledger.hosts.require_readable(name);
  const std::string address = value_at(cluster.ledger.hosts.all(), name).record.address();
  const auto connection = co_await cluster.network.shared(name, address);
  co_await connection->call<proto::Done>(request, kHostTimeout);
}

proto::LabelDomain check_labels(const proto::GuestRecord& guest, const api::LabelVm& request) {
  const proto::GuestDefinition& old = guest.definition();
  if (!old.has_libvirt()) throw Error(Error::kInvalid, "{} is not a libvirt domain", old.name());
  if (guest.state() != State::RUNNING || guest.has_move() || guest.has_uncommitted()) {
    throw Error(Error::kConflict, "{} is moving or is not running; try again later", old.name());
  }
  // Nova would drop the label at the instance's next start.
  if (old.libvirt().manager() == ledger::kNova &&
      (request.has_tenant() || request.has_isolated())) {
    throw Error(Error::kInvalid, "the tenant of {} is its project; see nova.isolated_projects",
                old.name());
  }
  if (!request.tenant().empty()) check_name("a tenant", request.tenant());
  if (!request.group().empty()) check_name("a group", request.group());
  if ((request.has_isolated() ? request.isolated() : old.isolated()) &&
      (request.has_tenant() ? request.tenant() : old.tenant()).empty()) {
    throw Error(Error::kInvalid, "{} would be isolated, so it must name its tenant", old.name());
  }
  proto::LabelDomain labels;
  labels.set_guest(old.name());
  if (request.has_tenant()) labels.set_tenant(request.tenant());
  if (request.has_isolated()) labels.set_isolated(request.isolated());
  if (request.has_group()) labels.set_group(request.group());
  return labels;
}

bool has_labels(const proto::GuestRecord* guest, const proto::LabelDomain& labels) {
  if (guest == nullptr) return false;
  const proto::GuestDefinition& has = guest->definition();
  return (!labels.has_tenant() || has.tenant() == labels.tenant()) &&
         (!labels.has_isolated() || has.isolated() == labels.isolated()) &&
         (!labels.has_group() || has.group() == labels.group());
}

bool is_under_way(const Records& records, uint64_t move) {
  const auto has_it = [&](const std::string& name) {
    return ledger::is_record_of(*records.guest(name), move);
  };
  return std::ranges::any_of(records.moving(), has_it) ||
         std::ranges::any_of(records.uncommitted(), has_it);
}

// The moves of this guest of which a host has a file, and the store no verdict for that host.
std::vector<proto::MoveRecord> unknown_moves(const ClusterView& cluster, const std::string& guest) {
  std::vector<proto::MoveRecord> moves;
  for (const std::string& host : cluster.inventory.hosts_with_fences()) {
    const Listing& listing = cluster.inventory.listing(host);
    for (const proto::Inventory::Fence& fence : listing.fences) {
      if (fence.guest() != guest || fence.move() == 0 ||
          !is_unknown_to_store(cluster, host, fence) ||
          std::ranges::count(moves, fence.move(), &proto::MoveRecord::id) > 0) {
        continue;
      }
      proto::MoveRecord move =
          value_at(cluster.ledger.moves.all(), ledger::move_name(fence.move())).record;
      // The host may have made the file up, with the id of another guest's move.
      if ((move.id() != 0 && move.guest() != guest) || is_under_way(cluster.records, fence.move()))
        continue;
      if (!move.has_domain()) {
        move.set_id(fence.move());
        move.set_guest(guest);
        move.set_source(fence.source());
        move.set_destination(fence.destination());
        move.set_decided_unix_ms(unix_ms());
        proto::GuestDefinition& domain = *move.mutable_domain()->mutable_definition();
        domain.set_name(guest);
        domain.mutable_libvirt()->set_uuid(fence.uuid());
        domain.mutable_libvirt()->set_name(value_at(listing.domains, fence.uuid()).name);
      }
      moves.push_back(std::move(move));
    }
  }
  return moves;
}

// The domain that `gangway vm list` has under that name. Empty if there is none.
proto::GuestDefinition domain_named(const ClusterView& cluster, const std::string& name) {
  if (const proto::GuestRecord* guest = cluster.records.guest(name)) return guest->definition();
  return value_at(find_troubles(cluster), name).domain;
}

// A name may have passed to another domain. A stranded one comes first, since it needs settling.
std::string uuid_to_settle(const ClusterView& cluster, const std::string& name) {
  std::map<std::string, std::string> stranded;  // by unique name
  for (const Trouble& trouble : find_stranded(cluster)) {
    const proto::LibvirtDomain& domain = trouble.domain.libvirt();
    if (ledger::answers_to(trouble.domain, name))
      stranded[ledger::unique_name(domain)] = domain.uuid();
  }
  if (stranded.empty()) return domain_named(cluster, name).libvirt().uuid();
  if (stranded.size() == 1) return stranded.begin()->second;
  throw Error(Error::kConflict, "several stranded domains are called {}; name one of {}", name,
              listed(std::views::keys(stranded)));
}

const proto::MoveRecord& last_move_of(const ClusterView& cluster, const std::string& guest) {
  const std::string uuid = uuid_to_settle(cluster, guest);
  // A verdict that a lost host has yet to hear counts, even if the domain has moved on since.
  const auto rank = [](const proto::MoveRecord& move) {
    return std::pair(move.domain().source_is_fenced(), move.decided_unix_ms());
  };
  const proto::MoveRecord* last = nullptr;
  for (const auto& [name, stored] : cluster.ledger.moves.all()) {
    const proto::MoveRecord& move = stored.record;
    const proto::GuestDefinition& domain = move.domain().definition();
    const bool is_meant = uuid.empty() ? move.guest() == guest || ledger::answers_to(domain, guest)
                                       : domain.libvirt().uuid() == uuid;
    if (!is_meant || !move.has_domain()) continue;
    if (last == nullptr || rank(*last) < rank(move)) last = &move;
  }
  if (last != nullptr) return *last;
  throw Error(Error::kNotFound, "no move of a domain {} is unsettled; see `gangway vm list`",
              guest);
}

// The kind of the last event about this move's verdict. After "settle", a request has written the
// verdict and has failed before its end. After "settled", the domain could be started, so others
// may have moved or deleted it since.
std::string last_word_on(const Records& records, const proto::MoveRecord& move) {
  for (const auto& [name, event] : records.events.all() | std::views::reverse) {
    if (event.record.request_id() == move.id()) return event.record.kind();
  }
  return "";
}

// Only the handover brings these to another host. libvirt would make new ones without a word, and
// the guest would lack the keys to its disks.
void check_loses_no_state(const proto::SavedDomain& saved, const proto::MoveRecord& move,
                          const std::string& keeper) {
  const std::string xml = xml_of(saved);
  if (xml.find("<tpm ") == xml.npos && xml.find("<nvram") == xml.npos) return;
  throw Error(Error::kConflict,
              "{0} has a TPM or firmware variables, and no move has brought their state to {1}. "
              "Wait for the host that has it. Or, if {1} has that state or the guest can do "
              "without, define it there from `gangway vm definition {2}`, and run `gangway vm "
              "settle {2} --on {1}` before you start it",
              move.guest(), keeper, ledger::unique_name(move.domain().definition().libvirt()));
}

// A verdict stands, unless its keeper went down with its move file. Without that file, it would
// start the domain when it returns.
void check_may_overrule(const ClusterView& cluster, const proto::MoveRecord& move) {
  const std::string& keeper = move.domain().keeper();
  if (!move.domain().source_is_fenced() || cluster.racks.live(keeper)) {
    throw Error(Error::kConflict,
                "the last move of {} has left it with {}; if that host is gone, see `gangway vm "
                "definition --help`",
                move.guest(), keeper);
  }
}

// No other host may be able to run the domain, unless this verdict will take it from that host.
void check_no_rival(const ClusterView& cluster, const proto::MoveRecord& move,
                    const std::string& keeper, const SafetyEvidence& evidence) {
  const std::string& uuid = move.domain().definition().libvirt().uuid();
  for (const std::string& end : {keeper, move.source(), move.destination()}) {
    if (cluster.records.rack_of(end).empty() ||
        (end != keeper && evidence.survey.of(end).kind == HostAnswer::kOff))
      continue;
    std::string why = why_silence_matters(cluster, end, evidence);
    if (why.empty() && !cluster.inventory.error(end).empty())
      why = fmt::format("libvirt on {} does not answer", end);
    if (!why.empty()) throw Error(Error::kConflict, "{} cannot be settled: {}", move.guest(), why);
  }
  if (keeper != move.source() && keeper != move.destination() &&
      !cluster.inventory.listing(keeper).domains.contains(uuid)) {
    throw Error(Error::kInvalid, "{} was moving from {} to {}; name one of those", move.guest(),
                move.source(), move.destination());
  }
  for (const std::string& host : cluster.inventory.hosts_with(uuid)) {
    const Listing& listing = cluster.inventory.listing(host);
    if (host == keeper) continue;
    const auto fence = std::ranges::find(listing.fences, uuid, &proto::Inventory::Fence::uuid);
    if (fence != listing.fences.end() && !fence->runs()) continue;
    throw Error(Error::kConflict, "{0} {1} on {2}; settle it on {2}, or first remove it there",
                move.guest(), listing.has_process_of(uuid) ? "runs" : "can be started", host);
  }
}

// For a domain that is not returned by itself, since some third host is silent.
Task<> return_to(ClusterView& cluster, proto::GuestRecord guest, std::string keeper,
                 std::string actor) {
  const std::string& name = guest.definition().name();
  const etcd::Revision revision = cluster.ledger.guests.revision(name);
  const proto::MoveRecord& move = guest.uncommitted().move();
  if (keeper != move.source() || !cluster.fencing.is_known_off(guest.owner()) ||
      !co_await cluster.fencing.is_off_now(guest.owner())) {
    throw Error(Error::kConflict, "{} is still moving; `gangway vm list` says what it waits for",
                name);
  }
  etcd::Transaction verdict;
  cluster.records.stage(verdict, name, revision,
                        ledger::return_shut_off(guest, "that host is off", unix_ms()));
  Event event{actor, "settle", name, move.gang(), "is to stay on " + keeper};
  event.request_id = move.id();
  if (!co_await cluster.term.write(std::move(verdict), event))
    throw Error(Error::kUnknown, "the move of {} has just changed; try again", name);
}

// Before the verdict, so that a domain whose disks are in doubt stays listed. A definition that no
// move file fences is the administrator's own, and so is that of a domain that runs.
Task<> update_disks(ClusterView& cluster, std::string keeper, proto::DefineDomain request) {
  const std::string& uuid = request.definition().libvirt().uuid();
  const Listing& listing = cluster.inventory.listing(keeper);
  const auto fence = std::ranges::find(listing.fences, uuid, &proto::Inventory::Fence::uuid);
  if (listing.domains.contains(uuid) && (fence == listing.fences.end() || fence->runs())) {
    if (request.disks().empty()) co_return;
    throw Error(Error::kInvalid, "{} already has {}; change its disks there with `virsh edit`",
                keeper, request.definition().name());
  }
  request.set_only_update_disks(true);
  co_await call_host(cluster, keeper, request);
}

}  // namespace

Task<api::VmList> DomainApi::label(api::LabelVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const proto::GuestRecord& guest = existing(cluster.records, request.name());
  const proto::LabelDomain labels = check_labels(guest, request);
  const std::string host = guest.owner();
  co_await call_host(cluster, host, labels);
  // Drains go by the inventory, and the domain may have left that host unnoticed.
  const auto is_applied = [&] { return has_labels(cluster.records.guest(request.name()), labels); };
  if (!co_await cluster.term.until(is_applied, kHostTimeout)) {
    throw Error(Error::kConflict,
                "{} has not reported the labels of {}; see `gangway vm list`, and try again", host,
                request.name());
  }
  api::VmList list;
  *list.add_vms() = describe_guest(cluster, *cluster.records.guest(request.name()));
  cluster.term.announce({.actor = actor,
                         .kind = "label",
                         .subject = request.name(),
                         .text = print_json(to_json(request))});
  co_await coordinator_.confirmed_reconciler();
  co_return list;
}

Task<proto::SavedDomain> DomainApi::saved(std::string name) {
  check_name("a guest", name);
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const proto::GuestDefinition domain = domain_named(cluster, name);
  if (!domain.has_libvirt()) co_return co_await saved_definition_named(cluster.ledger, name);
  co_return co_await saved_definition_of(cluster.ledger, domain);
}

Task<api::SettledVm> DomainApi::settle(api::SettleVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const ledger::Ledger& ledger = cluster.ledger;
  const std::string& name = request.name();
  const std::string& keeper = request.host();
  check_name("a guest", name);
  if (!cluster.records.has_libvirt(keeper))
    throw Error(Error::kNotFound, "there is no host {:.64} with libvirt", keeper);
  if (!cluster.racks.live(keeper)) throw Error(Error::kConflict, "{} does not answer", keeper);
  if (ledger::is_disputed(ledger))
    throw Error(Error::kConflict, "hosts do not trust the store; see `gangway status`");
  const bool is_returned = ledger.guests.find(name) != nullptr;
  if (const proto::GuestRecord* guest = ledger.guests.find(name)) {
    if (!guest->definition().has_libvirt())
      throw Error(Error::kInvalid, "{} is not a libvirt domain", name);
    co_await return_to(cluster, *guest, keeper, actor);
  }

  std::vector<proto::MoveRecord> moves = unknown_moves(cluster, name);
  const proto::MoveRecord last = moves.empty() ? last_move_of(cluster, name) : moves.back();
  const proto::GuestDefinition& domain = last.domain().definition();
  const std::string& uuid = domain.libvirt().uuid();
  if (moves.empty() && last.domain().keeper() != keeper) {
    check_may_overrule(cluster, last);
    moves.push_back(last);
  }
  etcd::Transaction verdicts;
  ledger.guests.expect(verdicts, name, 0);
  Names ends{keeper, last.source(), last.destination()};
  for (const proto::MoveRecord& move : moves) {
    const std::string key = ledger::move_name(move.id());
    ledger.moves.put(verdicts, key, ledger.moves.revision(key), ledger::awarded(move, keeper));
    ends.insert({move.source(), move.destination()});
  }
  // A host that returns meanwhile registers its new boot before it reads a verdict.
  for (const std::string& end : ends)
    ledger.hosts.expect(verdicts, end, ledger.hosts.revision(end));
  const SafetyEvidence evidence = co_await ask_libvirts(cluster, ends);
  if (!is_returned) check_no_rival(cluster, last, keeper, evidence);
  for (const proto::MoveRecord& move : moves) check_no_rival(cluster, move, keeper, evidence);
  if (!cluster.records.moving_as(uuid).empty())
    throw Error(Error::kConflict, "{} is moving as {}", name, cluster.records.moving_as(uuid));
  const std::string word = last_word_on(cluster.records, last);
  bool may_define = !moves.empty() || word == "settle";
  // A transient domain has no definition to return to.
  if (!may_define && word == "returned")
    may_define = !(co_await saved_definition_of(cluster.ledger, domain)).persistent();
  // An end that has lost is about to discard what it has.
  const bool has_it = cluster.inventory.listing(keeper).domains.contains(uuid) &&
                      !cluster.has_yet_to_settle(last.guest(), keeper);
  proto::DefineDomain definition;
  *definition.mutable_definition() = domain;
  definition.mutable_definition()->set_name(name);
  *definition.mutable_disks() = request.disks();
  if (!moves.empty() && !has_it) {
    *definition.mutable_saved() = co_await saved_definition_of(cluster.ledger, domain);
    check_loses_no_state(definition.saved(), last, keeper);
  }
  co_await update_disks(cluster, keeper, definition);
  Event event{actor, "settle", name, last.gang(), "is to stay on " + keeper};
  event.request_id = last.id();
  if (!moves.empty() && !co_await cluster.term.write(std::move(verdicts), event))
    throw Error(Error::kUnknown, "the move of {} has just changed; try again", name);

  // The keeper may be undefining the domain at this moment, by the earlier verdict.
  cluster.racks.request_reconcile(keeper, last.guest());
  if (!co_await cluster.term.until([&] { return !cluster.has_yet_to_settle(last.guest(), keeper); },
                                   kHostTimeout)) {
    throw Error(Error::kConflict, "{} has not settled {}; see its log, and try again", keeper,
                name);
  }
  co_await cluster.inventory.look_at(keeper);
  api::SettledVm reply;
  reply.set_uuid(uuid);
  reply.set_active(cluster.inventory.listing(keeper).has_process_of(uuid));
  if (!cluster.inventory.listing(keeper).domains.contains(uuid) ||
      cluster.inventory.is_outdated_about(keeper, uuid)) {
    if (!may_define) {
      throw Error(
          Error::kNotFound,
          "no move of {} is unsettled, and {} does not list it; see `gangway vm definition --help`",
          name, keeper);
    }
    *definition.mutable_saved() = co_await saved_definition_of(cluster.ledger, domain);
    co_await call_host(cluster, keeper, definition);
  }
  event.kind = "settled";
  event.text = "is defined on " + keeper;
  if (may_define && !co_await cluster.term.write({}, event))
    throw Error(Error::kUnknown, "the store has just changed; try again");
  co_return reply;
}

}  // namespace gangway::control
