#include "control/recover/work_queue.h"

namespace gangway::control {
namespace {

constexpr Duration kMaxStep = 5ms;  // orders must not wait behind a mass recovery
constexpr size_t kMaxWrites = 32;
constexpr Duration kAfterFailure = 200ms;

}  // namespace

void WorkQueue::add(const std::string& guest, Duration after) {
  const Time when = now() + after;
  const auto [entry, added] = due_.try_emplace(guest, when);
  if (!added) {
    if (entry->second <= when) return;
    by_time_.erase({std::exchange(entry->second, when), guest});
  }
  by_time_.emplace(when, guest);
}

Names WorkQueue::pending() const {
  Names guests;
  for (const auto& [guest, write] : writing_) guests.insert(guest);
  for (const auto& [guest, when] : due_) guests.insert(guest);
  return guests;
}

void WorkQueue::step() {
  const Time start = now();
  // The cache may show a write before its answer comes. The room would then count twice.
  for (const auto& [guest, write] : writing_) {
    const auto held = write.held.lock();
    if (held && cluster_.ledger.guests.revision(guest) != write.revision) held->reset();
  }
  while (!by_time_.empty() && by_time_.begin()->first <= start && writing_.size() < kMaxWrites) {
    if (now() > start + kMaxStep) return cluster_.term.wake();
    const std::string guest = by_time_.extract(by_time_.begin()).value().second;
    due_.erase(guest);
    GANGWAY_CHECK(due_.size() == by_time_.size());
    if (writing_.contains(guest)) continue;
    if (const auto again = reconcile_(guest)) add(guest, *again);
  }
}

void WorkQueue::write(const std::string& guest, ledger::Effect effect, std::optional<Event> event,
                      ClusterView::Reservation room) {
  const etcd::Revision revision = cluster_.ledger.guests.revision(guest);
  auto held = room ? std::make_shared<ClusterView::Reservation>(std::move(room)) : nullptr;
  const bool is_only_write = writing_.try_emplace(guest, Write{revision, held}).second;
  GANGWAY_CHECK(is_only_write);
  cluster_.term.start("changing the record of " + guest, [=, this]() mutable -> Task<> {
    bool written = false;
    try {
      etcd::Transaction transaction;
      cluster_.records.stage(transaction, guest, revision, effect);
      written =
          !effect.empty() && co_await cluster_.term.write(std::move(transaction), event, held);
    } catch (const Error& error) {
      spdlog::warn("changing the record of {}: {}", guest, error.what());
    }
    held.reset();
    writing_.erase(guest);
    add(guest, written ? 0s : kAfterFailure);
    cluster_.term.wake();
  });
}

}  // namespace gangway::control
