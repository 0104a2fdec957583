#include "control/requests/cluster_api.h"

#include "base/names.h"
#include "control/coordinator/reconciler.h"
#include "control/fleet/accepted_store.h"
#include "control/fleet/hidden_domains.h"
#include "control/places/cordons.h"
#include "control/places/drain_request.h"
#include "control/places/emptied_hosts.h"
#include "control/places/hosts_back.h"
#include "control/recover/forget_host.h"
#include "control/recover/guest_state.h"
#include "control/state/reserves.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

constexpr uint32_t kDefaultEvents = 100;
constexpr size_t kMaxVersionBytes = 32;
constexpr Duration kEventsSettle = 5s;
constexpr Duration kRecoveryWait = 5s;
constexpr Duration kConfirmationWait = 1s;  // the status is most needed when the store is silent

proto::GroupRecord updated(proto::GroupRecord group, const api::UpdateGroup& request) {
  group.set_name(request.name());
  if (request.has_separate_hosts()) group.set_separate_hosts(request.separate_hosts());
  if (request.has_separate_racks()) group.clear_separate_racks();
  if (request.separate_racks()) group.set_separate_racks(true);
  if (request.has_shut_down()) group.clear_shut_down();
  if (request.shut_down()) group.set_shut_down(true);
  if (request.has_max_moving()) group.set_max_moving(request.max_moving());
  if (request.has_max_pause_us()) group.clear_max_pause_us();
  if (request.max_pause_us() > 0) group.set_max_pause_us(request.max_pause_us());
  if (request.inherit_max_slowdown()) group.clear_max_slowdown();
  if (request.has_max_slowdown()) group.set_max_slowdown(request.max_slowdown());
  if (request.has_priority()) group.clear_priority();
  if (request.priority() != 0) group.set_priority(request.priority());
  return group;
}

std::string describe(const proto::GroupRecord& group) {
  const uint32_t most = group.max_moving();
  return fmt::format(
      "{}, {} moving at once{}{}{}",
      group.separate_racks()   ? "in separate racks"
      : group.separate_hosts() ? "on separate hosts"
                               : "on any hosts",
      most > 0 ? fmt::format("at most {}", most) : "any number",
      group.has_max_pause_us() ? ", pauses up to " + format_duration(group.max_pause_us() * 1us)
                               : "",
      group.has_max_slowdown() ? fmt::format(", slowed by up to {:g}%", 100 * group.max_slowdown())
                               : "",
      group.has_priority() ? fmt::format(", priority {}", group.priority()) : "");
}

void add_holds(const Records& records, const Names& places,
               google::protobuf::RepeatedPtrField<api::CordonHold>& holds) {
  for (const std::string& place : places) {
    for (const Hold& hold : records.place(place).holds()) {
      api::CordonHold& shown = *holds.Add();
      shown.set_place(place);
      shown.set_holder(hold.owner());
      shown.set_roll(hold.roll());
      shown.set_reason(hold.reason());
    }
  }
}

void add_rack(const ClusterView& cluster, const std::string& name, const Names& seen_empty,
              api::Status& status) {
  const Records& records = cluster.records;
  api::RackStatus& rack = *status.add_racks();
  rack.set_name(name);
  if (const auto* leader = cluster.ledger.leaders.find(name)) rack.set_leader(leader->host());
  rack.set_reachable(cluster.racks.reachable(name));
  rack.set_cordoned(!records.cordons_of_rack(name).empty());
  add_holds(records, records.cordons_of_rack(name), *rack.mutable_holds());
  rack.set_own_cap_bits_per_second(records.own_cap(name));
  *rack.mutable_uplink() = cluster.racks.uplink(name);
  for (const auto& host_name : records.hosts_in(name)) {
    const proto::HostRecord& record = *cluster.ledger.hosts.find(host_name);
    api::HostStatus& host = *status.add_hosts();
    host.set_name(host_name);
    host.set_rack(name);
    host.set_address(record.address());
    host.set_live(cluster.racks.live(host_name));
    host.set_slow(cluster.racks.slow_resource(host_name));
    host.set_cordoned(records.cordoned(host_name));
    if (host.cordoned()) add_holds(records, records.cordons_of(host_name), *host.mutable_holds());
    host.set_guests(records.load(host_name).guests);
    host.set_guests_unknown(may_hide_domains(cluster, host_name) &&
                            !seen_empty.contains(host_name));
    host.set_memory_bytes(record.memory_bytes());
    host.set_used_bytes(records.load(host_name).memory);
    host.set_disk_free_bytes(cluster.racks.health(host_name).disk_free);
    host.set_version(excerpt(record.version(), kMaxVersionBytes));
    host.set_version_mismatch(!host.live() && record.protocol() != net::kProtocolVersion);
    host.set_disk_failed(record.disk_failed());
    *host.mutable_unmanaged_guests() = record.unmanaged_guests();
    rack.set_hosts(rack.hosts() + 1);
    rack.set_live_hosts(rack.live_hosts() + host.live());
    rack.set_guests(rack.guests() + host.guests());
  }
}

// The records have each domain on one host only.
void add_second_copies(const ClusterView& cluster, api::Status& status) {
  for (const auto& [name, hosts] : cluster.inventory.doubled()) {
    status.add_doubled_guests(name);
    const proto::GuestRecord* guest = cluster.records.guest(name);
    for (api::HostStatus& host : *status.mutable_hosts()) {
      if (guest == nullptr || host.name() == guest->owner() || !hosts.contains(host.name()))
        continue;
      host.set_guests(host.guests() + 1);
      host.set_used_bytes(host.used_bytes() + guest->definition().memory_bytes());
      for (api::RackStatus& rack : *status.mutable_racks())
        rack.set_guests(rack.guests() + (rack.name() == host.rack()));
    }
  }
}

// A hold that its owner repeats is taken again only to stop an older request from lifting it.
Task<> take_cordons(Reconciler& reconciler, Names places, std::string actor, std::string reason) {
  ClusterView& cluster = reconciler.cluster;
  for (const std::string& place : places) {
    check_place(cluster.records, place);
    known_place(cluster.records, place);
  }
  const auto is_own = [&](const Hold& hold) {
    return hold.owner() == actor && hold.roll().empty() &&
           (reason.empty() || hold.reason() == reason);
  };
  for (const std::string& place : places) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      const bool is_repeat = std::ranges::any_of(cluster.records.place(place).holds(), is_own);
      if (!is_repeat || reconciler.is_lifting())
        stage_place(cluster.records, transaction, place, place_event::Take{{actor}, reason});
      if (is_repeat) return {};
      return Event{actor, "cordon", place, "",
                   "takes no more guests" + (reason.empty() ? "" : ": " + reason)};
    });
  }
}

}  // namespace

Task<api::CordonResult> ClusterApi::cordon(api::Cordon request, std::string actor) {
  if (request.places().empty()) throw Error(Error::kInvalid, "name at least one rack or host");
  if (!request.has_cordoned())
    throw Error(Error::kInvalid, "say whether `cordoned` is true or false");
  if (request.cordoned() && request.force())
    throw Error(Error::kInvalid, "only an uncordon can be forced");
  if (!request.cordoned() && !request.reason().empty())
    throw Error(Error::kInvalid, "only a cordon has a reason");
  const std::string reason = checked_reason(request.reason());
  const Names places(request.places().begin(), request.places().end());
  const Uncordon uncordon(records_, places, {.holder = {actor}, .is_forced = request.force()});
  const auto lifting = request.cordoned() ? nullptr : coordinator_.reconciler()->lifting;
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  if (!request.cordoned()) co_await ask_unheard_hosts_again(reconciler->cluster, places);
  const auto permit = co_await reconciler->await_turn();
  api::CordonResult result;
  if (request.cordoned()) {
    co_await take_cordons(*reconciler, places, actor, reason);
    co_return result;
  }
  const auto after = uncordon.check();
  reconciler->last_withdrawal = now();
  for (const auto& each : after) {
    co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
      const std::string& place = each.first;
      const Names left = ledger::owners_of(uncordon.stage(transaction, place));
      if (left.empty()) return Event{actor, "uncordon", place, "", "takes guests again"};
      return Event{actor, "cordon", place, "", "is left to " + listed(left)};
    });
  }
  for (const auto& [place, record] : after) {
    if (record.cordoned()) {
      throw ledger::error_of(place,
                             {ledger::PlaceRefusal::kHeldByOthers, ledger::owners_of(record)});
    }
    for (const auto& host : records_.hosts_in(place)) {
      if (records_.place(host).cordoned()) result.add_still_cordoned(host);
    }
  }
  co_return result;
}

Task<> ClusterApi::set_rack_cap(api::SetRackCap request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  const std::string& rack = request.rack();
  const uint64_t cap = request.cap_bits_per_second();
  check_rack(records_, rack);
  if (request.has_cap_bits_per_second()) {
    check_cap(cap);
    Reserves(records_).check(rack, cap);
  }
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    for (const std::string& name : ledger_.spellings_of(rack))
      stage_place(records_, transaction, name, place_event::SetCap{name == rack ? cap : 0});
    return Event{actor, "cap", rack, "", cap > 0 ? "set to " + format_bit_rate(cap) : "removed"};
  });
  co_await reconciler->cluster.racks.await_caps();
}

Task<> ClusterApi::confirm_off(api::ConfirmOff request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const std::string& host = request.host();
  const auto* record = ledger_.hosts.find(host);
  ledger_.hosts.require_readable(host);
  if (record == nullptr) throw Error(Error::kNotFound, "there is no host {}", host);
  const std::string boot_id = record->boot_id();
  // The host's leader may be about to notice that it is gone. And fencing often switches a host on
  // again at once: its new boot then proves just as much.
  const auto has_ended = [&] {
    return cluster.racks.unreachable(host) || !cluster.fencing.evidence(host, boot_id).empty();
  };
  if (!co_await cluster.term.until(has_ended,
                                   RackLinks::kTimeout + 2 * cluster.network.failure_timeout())) {
    throw Error(Error::kConflict, "{} is not off: its rack's leader still hears from it", host);
  }
  // A host whose daemon has died is unreachable too, and its guests run on.
  const auto has_rebooted = [&] {
    return value_at(ledger_.hosts.readable(), host).record.boot_id() != boot_id;
  };
  if (co_await cluster.fencing.knock(host) &&
      !co_await cluster.term.until(has_rebooted, kRecoveryWait)) {
    throw Error(Error::kConflict,
                "{} is not off: its address answers, although its daemon does not", host);
  }
  co_await cluster.fencing.confirm_off(host, boot_id, actor, request.stays_off());
  const auto has_followed = [&] {
    return cluster.racks.live(host) ||
           (records_.load(host).guests == 0 && cluster.rosters.has_logged(host));
  };
  co_await cluster.term.until(has_followed, kRecoveryWait);
}

Task<> ClusterApi::forget_host(api::ForgetHost request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  const auto permit = co_await reconciler->await_turn();
  co_await control::forget_host(reconciler->cluster, request.host(), request.has_left(), actor);
}

Task<> ClusterApi::set_group(proto::GroupRecord group, std::string actor) {
  if (group.has_max_pause_us()) check_max_pause(group.max_pause_us());
  api::UpdateGroup request;
  request.set_name(group.name());
  request.set_separate_hosts(group.separate_hosts());
  request.set_separate_racks(group.separate_racks());
  request.set_shut_down(group.shut_down());
  request.set_max_moving(group.max_moving());
  request.set_max_pause_us(group.max_pause_us());
  request.set_inherit_max_slowdown(!group.has_max_slowdown());
  if (group.has_max_slowdown()) request.set_max_slowdown(group.max_slowdown());
  request.set_priority(group.priority());
  co_await update_group(std::move(request), std::move(actor));
}

Task<proto::GroupRecord> ClusterApi::update_group(api::UpdateGroup request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  const std::string& name = request.name();
  check_name("a group", name);
  if (request.max_pause_us() > 0) check_max_pause(request.max_pause_us());
  if (request.has_max_slowdown()) check_max_slowdown(request.max_slowdown());
  if (request.has_max_slowdown() && request.inherit_max_slowdown())
    throw Error(Error::kInvalid, "give only one of `max_slowdown` and `inherit_max_slowdown`");
  proto::GroupRecord group;
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    group = updated(value_at(records_.groups.readable(), name).record, request);
    records_.groups.put(transaction, name, records_.groups.revision(name), group);
    return Event{actor, "group", name, "",
                 describe(group) + (group.shut_down() ? ", shut down if they cannot move" : "")};
  });
  co_await reconciler->await_new_rules();
  co_return group;
}

Task<> ClusterApi::delete_group(std::string name, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    records_.groups.require_readable(name);
    if (const auto revision = records_.groups.revision(name)) {
      records_.groups.erase(transaction, name, revision);
    }
    return Event{actor, "group", name, "", "deleted"};
  });
}

api::GroupList ClusterApi::list_groups() {
  const auto reconciler = coordinator_.reconciler();
  api::GroupList list;
  for (const auto& [name, group] : records_.groups.readable()) *list.add_groups() = group.record;
  return list;
}

Task<api::Status> ClusterApi::confirmed_status() {
  api::Status confirmed = co_await status();
  if (!confirmed.unconfirmed()) co_return confirmed;
  co_await coordinator_.confirmed_reconciler();
  confirmed = co_await status();
  confirmed.set_unconfirmed(false);  // its records are no older than this call
  co_return confirmed;
}

Task<api::Status> ClusterApi::status() {
  const auto reconciler = coordinator_.reconciler();
  LeaderTerm& term = reconciler->cluster.term;
  const auto confirmed = std::make_shared<bool>(false);
  const Time asked = now();
  term.start("confirming the term", [this, confirmed, &term]() -> Task<> {
    *confirmed = !co_await try_await(coordinator_.catch_up());
    term.wake();
  });
  api::Status status;
  for (const auto& health : co_await ledger_.etcd.roll_call()) {
    api::StoreMember& member = *status.add_store();
    member.set_name(health.name);
    member.set_address(health.address);
    member.set_healthy(health.healthy);
    member.set_leader(health.leader);
    member.set_learner(health.learner);
    member.set_last_error(health.last_error);
    member.set_must_be_removed(health.must_be_removed);
  }
  for (const std::string& name : co_await coordinator_.revoked_outside_the_store()) {
    api::StoreMember& member = *status.add_store();
    member.set_name(name);
    member.set_last_error("its certificate is revoked");
    member.set_must_be_removed(true);
  }
  co_await term.until([&] { return *confirmed; }, asked + kConfirmationWait - now());
  co_await reconciler->cluster.inventory.await_loaded();
  status.set_unconfirmed(!*confirmed);
  status.set_coordinator(reconciler->cluster.network.identity().name);
  status.set_term(term.number());
  status.set_store_id(store_name(ledger_.lineage.latest().store()));
  if (const auto* broken = ledger_.broken_promises.find(ledger::Ledger::kByteForByte)) {
    *status.mutable_broken_promise() = *broken;
  }
  add_disputes(reconciler->cluster, status);
  status.set_awaits_former_hosts(!why_former_hosts_are_awaited(records_).empty());
  for (const std::string& key : ledger_.cache.unreadable_keys()) status.add_unreadable_records(key);
  for (const std::string& text : coordinator_.differing_settings())
    status.add_differing_settings(text);
  const Names seen_empty = hosts_last_seen_empty(records_);
  for (const auto& [rack, hosts] : records_.racks())
    add_rack(reconciler->cluster, rack, seen_empty, status);
  Records::Counts down;
  for (const api::Vm& vm : describe_missing(reconciler->cluster))
    down[vm.host()] += vm.state() == "stopped";
  for (api::HostStatus& host : *status.mutable_hosts())
    host.set_guests_down(value_at(down, host.name()));
  for (const auto& [state, guests] : count_states(reconciler->cluster))
    (*status.mutable_guests())[state] = guests;
  add_second_copies(reconciler->cluster, status);
  for (const auto& [guest, trouble] : find_troubles(reconciler->cluster))
    status.add_unsettled_guests(guest);
  *status.mutable_images() = reconciler->images.health();
  status.mutable_open_stagings()->Add(records_.open_stagings().begin(),
                                      records_.open_stagings().end());
  status.mutable_open_drains()->Add(records_.open_drains().begin(), records_.open_drains().end());
  co_return status;
}

// A client that follows the log asks for what comes after the last event that it has. So none is
// listed while an earlier one is on its way.
Task<api::EventList> ClusterApi::list_settled_events(api::ListEvents request) {
  const auto reconciler = coordinator_.reconciler();
  const uint64_t last = co_await reconciler->cluster.term.settle_events(kEventsSettle);
  co_return list_events(request, last);
}

api::EventList ClusterApi::list_events(const api::ListEvents& request, uint64_t last) {
  const auto reconciler = coordinator_.reconciler();
  const uint32_t limit = request.limit() > 0 ? request.limit() : kDefaultEvents;
  api::EventList list;
  size_t total = 0;
  const auto& events = records_.events.readable();
  for (auto event = events.rbegin(); event != events.rend(); ++event) {
    const proto::EventRecord& record = event->second.record;
    if (record.sequence() > last) continue;
    if (record.sequence() <= request.after()) break;
    if (!request.drain().empty() && record.drain() != request.drain()) continue;
    if (++total <= limit) *list.add_events() = record;
  }
  ledger::note_total(list, "events", list.events_size(), total);
  std::reverse(list.mutable_events()->pointer_begin(), list.mutable_events()->pointer_end());
  return list;
}

}  // namespace gangway::control
