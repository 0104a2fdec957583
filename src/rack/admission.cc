#include "rack/admission.h"

#include <algorithm>

namespace gangway::rack {
namespace {

constexpr size_t kMost = 32;
constexpr int kMostFromOneHost = 4;
constexpr size_t kLookAhead = 8;  // how far an order may jump the queue
constexpr int kCrowdedTicks = 20;
constexpr Duration kRest = 1s;

}  // namespace

void Admission::set_orders(std::vector<proto::MoveOrder> orders) {
  orders_ = std::move(orders);
  if (idle()) limit_ = kFewest;
}

void Admission::observe(double waiting, double used) {
  if (waiting < 0.8 && used < 0.95 && running_.size() >= limit_)
    limit_ = std::min(limit_ + 1, kMost);
  crowded_ticks_ = waiting > 2 ? crowded_ticks_ + 1 : 0;
  if (crowded_ticks_ >= kCrowdedTicks && running_.size() <= limit_) {
    limit_ = std::max(limit_ - 1, kFewest);
    crowded_ticks_ = 0;
  }
}

const proto::MoveOrder* Admission::admit(Time now) {
  std::erase_if(resting_, [&](const auto& rest) { return rest.second <= now; });
  if (running_.size() >= limit_) return nullptr;

  const proto::MoveOrder* best = nullptr;
  int least_rivalry = 0;
  size_t considered = 0;
  for (const proto::MoveOrder& order : orders_) {
    if (running_.contains(order.id()) || resting_.contains(order.id())) continue;
    int same_source = 0;
    int rivalry = 0;
    for (const auto& [id, other] : running_) {
      same_source += other.source() == order.source();
      rivalry += 2 * (other.destination_rack() == order.destination_rack()) +
                 2 * (other.destination() == order.destination());
    }
    if (same_source >= kMostFromOneHost) continue;
    rivalry += same_source;
    if (best == nullptr || rivalry < least_rivalry) {
      best = &order;
      least_rivalry = rivalry;
    }
    if (++considered == kLookAhead) break;
  }
  return best == nullptr ? nullptr : &running_.emplace(best->id(), *best).first->second;
}

void Admission::finished(uint64_t id, Time now) {
  running_.erase(id);
  resting_[id] = now + kRest;
}

}  // namespace gangway::rack
