#include "control/requests/vm_queries.h"

#include "control/drain/report.h"
#include "control/places/drain_request.h"
#include "control/recover/guest_state.h"

namespace gangway::control {
namespace {

constexpr std::array kStates{"running",   "suspended", "paused", "unknown",  "arriving",  "booting",
                             "restoring", "stopped",   "failed", "deleting", "unreadable"};

}  // namespace

api::AllVms list_matching(const ClusterView& cluster, const api::ListVms& filters) {
  if (!filters.on().empty()) check_place(cluster.records, filters.on());
  if (!filters.state().empty() && !has(kStates, filters.state()))
    throw Error(Error::kInvalid, "a guest's state is one of: {}", listed(kStates));
  const auto is_there = [&](const std::string& host) {
    return filters.on().empty() || cluster.records.is_in(filters.on(), host);
  };
  const auto matches = [](const std::string& wanted, const std::string& value) {
    return wanted.empty() || wanted == value;
  };
  api::AllVms found;
  api::VmList all = describe_guests(cluster);
  for (api::Vm& vm : *all.mutable_vms()) {
    if (is_there(vm.host()) && matches(filters.state(), vm.state()) &&
        matches(filters.tenant(), vm.tenant()) && matches(filters.group(), vm.group())) {
      *found.add_vms() = std::move(vm);
    }
  }
  for (const std::string& host : cluster.inventory.silent_hosts()) {
    // One whose record is unreadable may be in any rack.
    if (is_there(host) || cluster.records.rack_of(host).empty()) found.add_silent_hosts(host);
  }
  return found;
}

api::VmDetails details_of(const ClusterView& cluster, const std::string& guest) {
  const api::VmList all = describe_guests(cluster);  // which has stranded domains too
  const auto vm = std::ranges::find(all.vms(), guest, &api::Vm::name);
  api::VmDetails details;
  *details.mutable_vm() =
      vm != all.vms().end() ? *vm : describe_guest(cluster, existing(cluster.records, guest));
  std::multimap<int64_t, const proto::MoveRecord*> moves;
  for (const auto& [name, stored] : cluster.ledger.moves.readable()) {
    const proto::MoveRecord& move = stored.record;
    const std::string& uuid = move.domain().definition().libvirt().uuid();
    if (!move.gang().empty() && uuid == details.vm().uuid() &&
        (!uuid.empty() || move.guest() == guest)) {
      moves.emplace(move.opened_unix_ms(), &move);
    }
  }
  for (const auto& [opened, move] : moves) *details.add_moves() = as_reported(*move);
  details.set_may_lack_older_moves(!cluster.ledger.retired.readable().empty());
  return details;
}

}  // namespace gangway::control
