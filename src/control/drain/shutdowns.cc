#include "control/drain/shutdowns.h"

#include "control/requests/guest_state.h"

namespace gangway::control {
namespace {

// The event comes before the request, so that any later coordinator can name the guest.
constexpr char kEvent[] = "shutdown";
constexpr Duration kHostTimeout = 30s;
constexpr Duration kPatience = 5min;  // as libvirt-guests has by default

}  // namespace

bool may_be_shut_down(const ClusterView& cluster, const std::string& guest) {
  const Records& records = cluster.records;
  const proto::GuestRecord* record = records.guest(guest);
  if (record == nullptr || record->has_move() || record->has_uncommitted()) return false;
  const proto::GuestDefinition& definition = record->definition();
  return definition.has_libvirt() && definition.libvirt().manager().empty() &&
         !definition.libvirt().is_transient() &&  // it could not be started again
         value_at(records.groups.all(), definition.group()).record.shut_down() &&
         describe_guest(cluster, *record).state() != "suspended";  // it would not see the button
}

bool Shutdowns::step() {
  if (!awaited_until_.empty()) state_.awaited_on_hosts.clear();
  if (state_.record.state() != proto::DrainRecord::RUNNING || is_routed(state_.record))
    return false;
  std::vector<const LeavingGuest*> staying;
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage == Stage::kGone) continue;
    if (!may_be_shut_down(state_.cluster, name)) return false;  // it would be in vain
    staying.push_back(&entry);
  }
  for (const LeavingGuest* entry : staying) {
    if (awaited_until_.try_emplace(entry->name, now() + kPatience).second) {
      state_.start_task("shutting down " + entry->name,
                        std::bind_front(&Shutdowns::ask, this, entry->name, entry->refusal()));
    }
    if (now() >= awaited_until_[entry->name]) continue;
    state_.awaited_on_hosts = entry->name + " to shut down";
    state_.stall.restart(now());
  }
  return !state_.awaited_on_hosts.empty();
}

Task<> Shutdowns::ask(std::string guest, std::string refusal) {
  ClusterView& cluster = state_.cluster;
  Event event{.kind = kEvent,
              .subject = guest,
              .drain = state_.id(),
              .text = "it cannot move: " + excerpt(refusal)};
  bool is_logged = false;
  co_await try_await(cluster.term.write({}, event), is_logged);
  const proto::HostRecord* host = cluster.ledger.hosts.find(state_.guests.at(guest).source);
  if (!is_logged || host == nullptr || !may_be_shut_down(cluster, guest)) {
    co_await sleep(1s);
    awaited_until_.erase(guest);
    co_return;
  }
  proto::ShutDownDomain request;
  request.set_uuid(cluster.records.guest(guest)->definition().libvirt().uuid());
  const auto send = [&, name = host->name(), address = host->address()]() -> Task<> {
    const auto connection = co_await cluster.network.shared(name, address);
    co_await connection->call<proto::Done>(request, kHostTimeout);
  };
  const auto error = co_await try_await(send());
  if (!error || error->kind() == Error::kUnknown) co_return;
  awaited_until_[guest] = now();
  event.kind = "notice";
  event.text = "it was not shut down: " + excerpt(error->what());
  co_await cluster.term.write({}, event);
}

void Shutdowns::add_to(api::Drain& summary) const {
  const Records& records = state_.cluster.records;
  Names named;
  for (const auto& [name, stored] : records.events.all()) {
    const proto::EventRecord& event = stored.record;
    if (event.drain() != state_.id() || event.kind() != kEvent || event.by_host() ||
        records.guest(event.subject()) != nullptr || !named.insert(event.subject()).second) {
      continue;
    }
    summary.add_shut_down(event.subject());
  }
}

}  // namespace gangway::control
