#include "control/coordinator/record_gc.h"

#include <ranges>

#include "control/fleet/old_rosters.h"
#include "control/places/homes.h"
#include "control/places/old_holds.h"
#include "control/state/request_ids.h"

namespace gangway::control {
namespace {

constexpr size_t kEventsKept = 10'000;
constexpr size_t kFinishedDrainsKept = 20;
constexpr size_t kTrialMovesKept = 2;
constexpr size_t kMostMovesOfGuestsKept = 200;  // drains of chosen guests; each takes a few kB
constexpr int kMostGuestsInSmallMove = 8;
constexpr size_t kBatch = 100;
// Each takes four keys. More drains of one cordon, that all have guests away, stay until the next.
constexpr size_t kDrainsInOneWrite = 24;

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
  for (const auto& [uuid, stored] : cluster.ledger.nova.readable()) {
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
  const auto& drains = records.ledger.drains;
  size_t by_hosts = 0;
  size_t by_others = 0;
  for (const auto& [name, event] : records.events.readable() | std::views::reverse) {
    if (++(event.record.by_host() ? by_hosts : by_others) <= kEventsKept) continue;
    const std::string& drain = event.record.drain();
    if (drains.find(drain) == nullptr && !drains.unreadable().contains(drain))
      names.push_back(name);
  }
  std::ranges::reverse(names);
  return names;
}

using Finished = std::vector<std::pair<etcd::Revision, std::string>>;  // oldest first

// Takes out those that are among the latest of one of their guests. So a guest that moves often
// pushes out only its own history.
void spare_each_guests_latest(const Records& records, Finished& finished) {
  std::map<std::string_view, size_t> later;  // by guest
  for (size_t age = 0, i = finished.size(); i-- > 0 && age < kMostMovesOfGuestsKept; ++age) {
    bool is_kept = age < kFinishedDrainsKept;
    const proto::DrainRecord& drain = *records.ledger.drains.find(finished[i].second);
    if (drain.kind() == proto::DrainRecord::MOVE_GUESTS &&
        drain.routes_size() <= kMostGuestsInSmallMove) {
      for (const auto& route : drain.routes())
        is_kept |= later[route.guest()]++ < kFinishedDrainsKept;
    }
    if (is_kept) finished.erase(finished.begin() + i);
  }
}

// The oldest of these drains that no return needs, with those that must go with it.
Names oldest_spare(const Records& records, const Finished& old) {
  const ReturnNeeds returns(records);
  Names spare;
  for (const auto& [revision, id] : old) {
    if (!returns.needs(id)) spare.insert(id);
  }
  for (const auto& [revision, id] : old) {
    if (!spare.contains(id)) continue;
    Names group = returns.must_go_with(id);
    if (group.size() <= kDrainsInOneWrite && std::ranges::includes(spare, group)) return group;
  }
  return {};
}

// Each sort is counted apart, so that trials and single moves never push a rack's report out.
Task<> retire_oldest_drain(ClusterView& cluster, Sort sort) {
  // Which drains a return needs depends on all rolls and drains.
  if (sort != Sort::kTrial &&
      !(cluster.ledger.rolls.unreadable().empty() && cluster.ledger.drains.unreadable().empty()))
    co_return;
  Finished finished;
  for (const auto& [id, drain] : cluster.ledger.drains.readable()) {
    if (drain.record.state() == proto::DrainRecord::FINISHED && sort_of(drain.record) == sort)
      finished.emplace_back(drain.revision, id);
  }
  const size_t kept = sort == Sort::kTrial ? kTrialMovesKept : kFinishedDrainsKept;
  std::ranges::sort(finished);
  if (sort == Sort::kOfGuests) {
    spare_each_guests_latest(cluster.records, finished);
  } else {
    finished.resize(finished.size() - std::min(kept, finished.size()));
  }
  const auto is_awaited = [&](const auto& each) {
    return awaits_return(cluster.records, *cluster.ledger.drains.find(each.second));
  };
  std::erase_if(finished, is_awaited);
  if (finished.empty()) co_return;
  const Names spare = oldest_spare(cluster.records, finished);
  if (spare.empty()) co_return;
  // A host keeps the logs of a drain of which the store knows nothing.
  etcd::Transaction transaction;
  for (const std::string& id : spare) {
    cluster.ledger.drains.erase(transaction, id, cluster.ledger.drains.revision(id));
    if (const auto stalled = cluster.records.stalls.revision(id); stalled != 0)
      cluster.records.stalls.erase(transaction, id, stalled);
    cluster.ledger.retired.put(transaction, id, 0, {});
    erase_request_that_started(cluster.records, transaction, id);
  }
  co_await cluster.term.write(std::move(transaction));
}

}  // namespace

// A drain goes before its moves, so that no report shows only some of them.
Task<> gc_records(ClusterView& cluster) {
  co_await convert_old_cordons(cluster.records, cluster.term);  // a record may have been repaired
  for (const Sort sort : {Sort::kOfPlaces, Sort::kOfGuests, Sort::kTrial})
    co_await retire_oldest_drain(cluster, sort);
  std::vector<std::string> gangs;
  for (const auto& [id, retired] : cluster.ledger.retired.readable()) {
    for (const std::string& gang : {id, definitions_of(id)}) {
      if (!cluster.records.moves_of(gang).empty()) gangs.push_back(gang);
    }
  }
  for (const std::string& gang : gangs) co_await remove_moves(cluster, gang);
  if (cluster.records.open_drains().empty()) co_await remove_moves(cluster, "");
  co_await remove(cluster, cluster.records.events, old_events(cluster.records));
  co_await remove(cluster, cluster.records.rosters, old_rosters_to_remove(cluster.records));
}

}  // namespace gangway::control
