#include "rack/running_moves.h"

#include <algorithm>

namespace gangway::rack {
namespace {

// The coordinator needs a moment to learn that an order has been carried out.
constexpr Duration kRepeatDelay = 1s;
constexpr Duration kProgressLasts = 2s;

void update(proto::MoveProgress& known, const proto::MoveProgress& progress) {
  known.set_id(progress.id());
  if (progress.is_winding_down()) return known.set_is_winding_down(true);
  known.set_share_left(progress.share_left() >= 0 ? std::min(progress.share_left(), 1.0F) : 0);
  known.set_uplink_wait_seconds(std::max(0.0F, progress.uplink_wait_seconds()));
  known.set_awaits_destination(progress.awaits_destination());
  known.set_wire_bytes(progress.wire_bytes());
  known.set_slowdown(progress.slowdown());
  known.set_throttle(progress.throttle());
  known.set_write_bytes_per_second(progress.write_bytes_per_second());
  known.set_is_silent(progress.is_silent());
  known.set_bulk_done(known.bulk_done() || progress.bulk_done());
}

}  // namespace

void RunningMoves::set_orders(const proto::SyncRack& sync_request) {
  orders_.assign(sync_request.orders().begin(), sync_request.orders().end());
  auto earlier = std::exchange(open_, {});
  for (const proto::OpenMove& move : sync_request.moves()) {
    open_.insert(earlier.extract(move.id()));
    open_[move.id()].listed = move;
  }
}

const proto::MoveOrder* RunningMoves::take_order(Time now) {
  std::erase_if(finished_, [&](const auto& move) { return move.second <= now; });
  for (const proto::MoveOrder& order : orders_) {
    if (running_.contains(order.id()) || finished_.contains(order.id())) continue;
    Move& move = running_[order.id()];
    move.order = order;
    move.progress.set_id(order.id());
    move.progress.set_share_left(1);
    return &move.order;
  }
  return nullptr;
}

void RunningMoves::note_progress(const proto::MoveProgress& progress, std::string_view source,
                                 Time now) {
  if (const auto move = running_.find(progress.id()); move != running_.end()) {
    if (move->second.order.source() == source) update(move->second.progress, progress);
    return;
  }
  const auto move = open_.find(progress.id());
  if (move == open_.end() || move->second.listed.source() != source) return;
  if (!std::exchange(move->second.heard, now)) move->second.progress.set_share_left(1);
  update(move->second.progress, progress);
}

void RunningMoves::finished(uint64_t id, Time now) {
  running_.erase(id);
  finished_[id] = now + kRepeatDelay;
}

double RunningMoves::priority(uint64_t id, std::string_view source) const {
  const auto move = open_.find(id);
  const bool known = move != open_.end() && move->second.listed.source() == source;
  return known ? move->second.listed.priority() : 0;
}

std::vector<proto::MoveProgress> RunningMoves::progress(Time now) const {
  std::vector<proto::MoveProgress> all;
  all.reserve(running_.size());
  for (const auto& [id, move] : running_) all.push_back(move.progress);
  for (const auto& [id, move] : open_) {
    if (!running_.contains(id) && move.heard && now < *move.heard + kProgressLasts)
      all.push_back(move.progress);
  }
  return all;
}

}  // namespace gangway::rack
