#include "control/requests/domain_api.h"

#include "base/json.h"
#include "base/names.h"
#include "control/coordinator/reconciler.h"
#include "control/fleet/call_host.h"
#include "control/fleet/saved_domains.h"
#include "control/recover/guest_state.h"
#include "control/settle/settle.h"
#include "control/state/request_ids.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kHostTimeout = 30s;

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
  labels.set_guest(old.libvirt().uuid());
  if (request.has_tenant()) labels.set_tenant(request.tenant());
  if (request.has_isolated()) labels.set_isolated(request.isolated());
  if (request.has_group()) labels.set_group(request.group());
  return labels;
}

// What a move has sent stays in its rack's index until the drain ends, and cannot be withdrawn.
void check_no_pages_are_shared(const Records& records, const std::string& guest) {
  for (const std::string& drain : records.open_drains()) {
    for (const std::string& move : records.moves_of(drain)) {
      if (records.ledger.moves.find(move)->guest() != guest) continue;
      throw Error(Error::kConflict,
                  "drain {} shares the pages that it has sent of {}; isolate it once that drain "
                  "has ended, or cancel that first",
                  drain, guest);
    }
  }
}

bool has_labels(const proto::GuestRecord* guest, const proto::LabelDomain& labels) {
  if (guest == nullptr) return false;
  const proto::GuestDefinition& has = guest->definition();
  return (!labels.has_tenant() || has.tenant() == labels.tenant()) &&
         (!labels.has_isolated() || has.isolated() == labels.isolated()) &&
         (!labels.has_group() || has.group() == labels.group());
}

// The domain that `gangway vm list` has under that name. Empty if there is none.
proto::GuestDefinition domain_named(const ClusterView& cluster, const std::string& name) {
  if (const proto::GuestRecord* guest = cluster.records.guest(name)) return guest->definition();
  return value_at(find_troubles(cluster), name).domain;
}

proto::RequestRecord domains_to_forget(const ClusterView& cluster, const api::ForgetVms& request) {
  proto::RequestRecord meant;
  Names down;
  for (const api::Vm& vm : describe_missing(cluster)) {
    if (vm.state() != "stopped" || !has(request.names(), vm.name())) continue;
    down.insert(vm.name());
    meant.add_uuids(vm.uuid());
  }
  const api::VmList all = describe_guests(cluster);
  for (const api::Vm& vm : all.vms()) {
    if (!has(request.names(), vm.name()) || down.contains(vm.name())) continue;
    throw Error(Error::kConflict, "{} is not known to be down for good: it is {} on {}{}{}",
                vm.name(), vm.state(), vm.host(), vm.last_error().empty() ? "" : "; ",
                vm.last_error());
  }
  return meant;
}

}  // namespace

Task<api::VmList> DomainApi::label(api::LabelVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const proto::GuestRecord& guest = existing(cluster.records, request.name());
  const proto::LabelDomain labels = check_labels(guest, request);
  if (request.isolated() && !guest.definition().isolated())
    check_no_pages_are_shared(cluster.records, request.name());
  const std::string host = guest.owner();
  co_await call_host(cluster, host, labels);
  co_await cluster.inventory.look_at(host);  // its leader would tell of the change a second later
  // Drains go by the inventory, and the domain may have left that host unnoticed.
  const auto is_applied = [&] { return has_labels(cluster.records.guest(request.name()), labels); };
  if (!co_await cluster.term.until(is_applied, kHostTimeout)) {
    throw Error(Error::kConflict,
                "{} has not reported the labels of {}; see `gangway vm list`, and try again", host,
                request.name());
  }
  if (cluster.records.guest(request.name())->definition().isolated())
    co_await cluster.term.until([&] { return !reconciler->awaits_staged_holders(); }, kHostTimeout);
  api::VmList list;
  *list.add_vms() = describe_guest(cluster, existing(cluster.records, request.name()));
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
  if (!domain.has_libvirt()) co_return co_await saved_definition_named(cluster, name);
  co_return co_await saved_definition_of(cluster.ledger, domain);
}

// The domains are chosen and stored first. So a repeat means those, and only their losses until
// then.
Task<api::Empty> DomainApi::forget(api::ForgetVms request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const RequestId id(cluster.records, request.request_id(), "forget " + listed(request.names()));
  ledger::Stored<proto::RequestRecord> meant{.revision = std::numeric_limits<int64_t>::max()};
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    if (id.earlier() != nullptr) return {};
    meant.record = domains_to_forget(cluster, request);
    id.stage(transaction, meant.record);
    return {};
  });
  if (id.earlier() != nullptr) meant = *id.earlier();
  for (const api::Vm& vm : describe_missing(cluster)) {
    if (has(meant.record.uuids(), vm.uuid()))
      co_await cluster.rosters.forget(vm.name(), vm.uuid(), meant.revision, actor);
  }
  co_return api::Empty();
}

Task<api::SettledVm> DomainApi::settle(api::SettleVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  co_return co_await settle_domain(reconciler->cluster, request, PausedCopy::kKeep, actor);
}

Task<api::SettledVm> DomainApi::resume(api::SettleVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  co_return co_await settle_domain(reconciler->cluster, request, PausedCopy::kResume, actor);
}

Task<api::SettledVm> DomainApi::discard(api::SettleVm request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  co_return co_await settle_domain(reconciler->cluster, request, PausedCopy::kDiscard, actor);
}

Task<api::SettledVms> DomainApi::settle_all(api::SettleAllVms request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  co_return co_await settle_unknown_moves(reconciler->cluster, request, std::move(actor));
}

}  // namespace gangway::control
