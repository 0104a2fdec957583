#include "control/controllers/record_gc.h"

namespace gangway::control {
namespace {

constexpr size_t kEventsKept = 10'000;
constexpr size_t kFinishedDrainsKept = 20;
constexpr size_t kBatch = 100;

// Returns whether all of them are gone.
template <typename Record>
Task<bool> remove(ClusterView& cluster, const ledger::Table<Record>& table,
                  std::vector<std::string> names) {
  for (size_t first = 0; first < names.size(); first += kBatch) {
    etcd::Transaction transaction;
    for (size_t i = first; i < std::min(first + kBatch, names.size()); ++i) {
      table.erase(transaction, names[i], table.revision(names[i]));
    }
    if (!co_await cluster.term.write(std::move(transaction))) co_return false;
  }
  co_return true;
}

Task<bool> remove_moves(ClusterView& cluster, const std::string& gang) {
  const Names& moves = cluster.records.moves_of(gang);
  return remove(cluster, cluster.ledger.moves, {moves.begin(), moves.end()});
}

}  // namespace

Task<> gc_records(ClusterView& cluster) {
  const auto& events = cluster.records.events.all();
  std::vector<std::string> old_events;
  for (auto event = events.begin(); events.size() - old_events.size() > kEventsKept; ++event) {
    old_events.push_back(event->first);
  }
  co_await remove(cluster, cluster.records.events, std::move(old_events));

  if (cluster.records.open_drains().empty()) co_await remove_moves(cluster, "");

  std::vector<std::pair<etcd::Revision, std::string>> finished;
  for (const auto& [id, drain] : cluster.ledger.drains.all()) {
    if (drain.record.state() == proto::DrainRecord::FINISHED)
      finished.emplace_back(drain.revision, id);
  }
  if (finished.size() <= kFinishedDrainsKept) co_return;
  const std::string oldest = std::ranges::min(finished).second;
  if (!co_await remove_moves(cluster, oldest)) co_return;
  // A host keeps the logs of a drain of which the store knows nothing.
  etcd::Transaction transaction;
  cluster.ledger.drains.erase(transaction, oldest, cluster.ledger.drains.revision(oldest));
  cluster.ledger.retired.put(transaction, oldest, 0, {});
  co_await cluster.term.write(std::move(transaction));
}

}  // namespace gangway::control
