#include "control/controllers/record_gc.h"

#include <ranges>

#include "control/drain/losses.h"
#include "control/requests/drain_request.h"
#include "control/requests/route_request.h"

namespace gangway::control {
namespace {

constexpr size_t kEventsKept = 10'000;
constexpr size_t kFinishedDrainsKept = 20;
constexpr size_t kTrialMovesKept = 2;
constexpr size_t kBatch = 100;

enum class Sort { kOfPlaces, kOfGuests, kTrial };

Sort sort_of(const proto::DrainRecord& drain) {
  if (drain.has_trial()) return Sort::kTrial;
  return drain.places().empty() ? Sort::kOfGuests : Sort::kOfPlaces;
}

template <typename Record>
Task<> remove(ClusterView& cluster, const ledger::Table<Record>& table,
              std::vector<std::string> names) {
  const etcd::Revision chosen_at = cluster.ledger.cache.revision();
  for (size_t first = 0; first < names.size(); first += kBatch) {
    etcd::Transaction transaction;
    for (size_t i = first; i < std::min(first + kBatch, names.size()); ++i) {
      const etcd::Revision revision = table.revision(names[i]);
      if (revision <= chosen_at) table.erase(transaction, names[i], revision);
    }
    if (!co_await cluster.term.write(std::move(transaction))) co_return;
  }
}

// A verdict waits for an end that is off, however long. Without it, that end would stay fenced.
Task<> remove_moves(ClusterView& cluster, const std::string& gang) {
  const auto is_awaited = [&](const std::string& end) {
    return cluster.ledger.hosts.find(end) != nullptr ||
           cluster.ledger.hosts.unreadable().contains(end);
  };
  Names in_nova;  // until Nova agrees, only the verdict keeps it from starting a second copy
  for (const auto& [uuid, stored] : cluster.ledger.nova.all()) {
    if (stored.record.drain() == gang) in_nova.insert(stored.record.guest());
  }
  std::vector<std::string> settled;
  for (const std::string& name : cluster.records.moves_of(gang)) {
    const proto::MoveRecord& move = *cluster.ledger.moves.find(name);
    if (std::ranges::none_of(move.domain().unsettled(), is_awaited) &&
        !in_nova.contains(move.guest()) &&
        !cluster.ledger.nova.unreadable().contains(move.domain().definition().libvirt().uuid()))
      settled.push_back(name);
  }
  return remove(cluster, cluster.ledger.moves, std::move(settled));
}

// A drain's totals and its report are made from its events, so those last as long as the drain.
// The hosts' events are counted apart, so that no host can push the others out.
std::vector<std::string> old_events(const Records& records) {
  std::vector<std::string> names;
  size_t by_hosts = 0;
  size_t by_others = 0;
  for (const auto& [name, event] : records.events.all() | std::views::reverse) {
    if (++(event.record.by_host() ? by_hosts : by_others) <= kEventsKept) continue;
    if (records.ledger.drains.find(event.record.drain()) == nullptr) names.push_back(name);
  }
  std::ranges::reverse(names);
  return names;
}

// A request that has joined a drain, or adopted a staging, is known only by its event. Its id is
// retired first, so that a repeat is still refused.
Task<> remove_old_events(ClusterView& cluster) {
  const std::vector<std::string> names = old_events(cluster.records);
  for (const std::string& name : names) {
    const proto::EventRecord event = value_at(cluster.records.events.all(), name).record;
    if (event.request_id() == 0 || event.drain().empty()) continue;
    const std::string id = drain_id(event.request_id());
    if (cluster.ledger.retired.revision(id) != 0 || cluster.ledger.drains.revision(id) != 0)
      continue;
    etcd::Transaction transaction;
    cluster.ledger.retired.put(transaction, id, 0, {});
    if (!co_await cluster.term.write(std::move(transaction))) co_return;
  }
  co_await remove(cluster, cluster.records.events, names);
}

std::vector<std::string> old_rosters(const Records& records) {
  std::vector<std::string> names;
  for (const auto& [name, stored] : records.rosters.all()) {
    const std::string drain = drain_of_roster(name);
    if (!records.open_drains().contains(drain) &&
        !records.ledger.drains.unreadable().contains(drain)) {
      names.push_back(name);
    }
  }
  return names;
}

// Each sort is counted apart, so that trials and single moves never push a rack's report out.
Task<> retire_oldest_drain(ClusterView& cluster, Sort sort) {
  std::vector<std::pair<etcd::Revision, std::string>> finished;
  for (const auto& [id, drain] : cluster.ledger.drains.all()) {
    if (drain.record.state() == proto::DrainRecord::FINISHED && sort_of(drain.record) == sort)
      finished.emplace_back(drain.revision, id);
  }
  const size_t kept = sort == Sort::kTrial ? kTrialMovesKept : kFinishedDrainsKept;
  std::ranges::sort(finished);
  finished.resize(finished.size() - std::min(kept, finished.size()));
  std::optional<Names> proofs;
  const auto spare = std::ranges::find_if(finished, [&](const auto& each) {
    if (awaits_return(cluster.records, *cluster.ledger.drains.find(each.second))) return false;
    if (!proofs) proofs = drains_that_show_returns(cluster.records);
    return !proofs->contains(each.second);
  });
  if (spare == finished.end()) co_return;
  const auto [revision, oldest] = *spare;
  // A host keeps the logs of a drain of which the store knows nothing.
  etcd::Transaction transaction;
  cluster.ledger.drains.erase(transaction, oldest, revision);
  if (const auto stalled = cluster.records.stalls.revision(oldest); stalled != 0)
    cluster.records.stalls.erase(transaction, oldest, stalled);
  cluster.ledger.retired.put(transaction, oldest, 0, {});
  co_await cluster.term.write(std::move(transaction));
}

}  // namespace

// A drain goes before its moves, so that no report shows only some of them.
Task<> gc_records(ClusterView& cluster) {
  for (const Sort sort : {Sort::kOfPlaces, Sort::kOfGuests, Sort::kTrial})
    co_await retire_oldest_drain(cluster, sort);
  std::vector<std::string> gangs;
  for (const auto& [id, retired] : cluster.ledger.retired.all()) {
    for (const std::string& gang : {id, definitions_of(id)}) {
      if (!cluster.records.moves_of(gang).empty()) gangs.push_back(gang);
    }
  }
  for (const std::string& gang : gangs) co_await remove_moves(cluster, gang);
  if (cluster.records.open_drains().empty()) co_await remove_moves(cluster, "");
  co_await remove_old_events(cluster);
  co_await remove(cluster, cluster.records.rosters, old_rosters(cluster.records));
}

}  // namespace gangway::control
