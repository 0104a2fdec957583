#include "rack/admission.h"

#include <algorithm>
#include <set>

namespace gangway::rack {
namespace {

constexpr size_t kMost = 32;
constexpr size_t kMostForOtherRacks = 2;  // beyond the limit
constexpr int kMostFromOneHost = 6;
constexpr int kUsualToOneHost = 2;
constexpr int kMostToOneHost = 4;
constexpr double kFull = 0.96;
constexpr int kTrialTicks = 3;
constexpr int kLongestBackoff = 25;
constexpr int kCrowdedTicks = 10;
constexpr Duration kRest = 1s;

// A move sends little while its destination starts, and from its last cold page until its old copy
// has been ended. That takes about this long on busy hosts, whatever the guest's size.
constexpr double kStartingSeconds = 0.3;
constexpr double kWaningSeconds = 1;
constexpr double kMostMovesASecond = 8;

// At which such moves would fill the uplink.
double moves_a_second(const std::vector<proto::MoveOrder>& orders, uint64_t cap_bits_per_second) {
  double bits = 0;
  for (const proto::MoveOrder& order : orders) {
    if (order.core_bytes() == 0) return 0;
    bits += 8.0 * order.core_bytes();
  }
  return std::min(1.0 * cap_bits_per_second * orders.size() / bits, kMostMovesASecond);
}

}  // namespace

void Admission::set_orders(std::vector<proto::MoveOrder> orders, uint64_t cap_bits_per_second) {
  if (idle() && !orders.empty()) {
    const double rate = moves_a_second(orders, cap_bits_per_second);
    limit_ = usual_ = kUsual + static_cast<size_t>(rate * kStartingSeconds);  // Little's law
    most_waning_ = static_cast<size_t>(rate * kWaningSeconds);
  }
  orders_ = std::move(orders);
  if (!idle()) return;
  Admission afresh;  // the next drain may be nothing like this one
  afresh.resting_ = std::move(resting_);
  *this = std::move(afresh);
}

void Admission::observe(double waiting, double used) {
  held_up_elsewhere_ = used < kFull && waiting >= 1;
  lately_used_ = std::max(used, 0.9 * lately_used_);
  if (trial_) return judge_trial(used);

  crowded_ticks_ = waiting > limit_ * 0.6 ? crowded_ticks_ + 1 : 0;
  if (crowded_ticks_ >= kCrowdedTicks && limit_ > kUsual) {
    usual_ = std::min(usual_, --limit_);
    crowded_ticks_ = 0;
  }
  if (--ticks_to_next_trial_ < 0 && !overran_ && used < kFull && waiting < 1.5 &&
      counted() >= limit_) {
    trial_ = Trial{limit_, lately_used_, 0, 0};
    limit_ = std::min(kMost, limit_ + (used < 0.6 ? std::max<size_t>(limit_ / 2, 1) : 1));
  }
}

void Admission::judge_trial(double used) {
  // The first tick goes in starting the new moves. After that, a third of what they would add if
  // nothing else were in their way is enough.
  if (trial_->ticks++ > 0) trial_->used_since += used;
  if (trial_->ticks < kTrialTicks && used < kFull) return;
  const double growth = 1.0 * limit_ / trial_->limit_before - 1;
  const bool helped = used >= kFull || trial_->used_since / (kTrialTicks - 1) >
                                           trial_->used_before * (1 + growth / 3);
  if (!helped) limit_ = trial_->limit_before - (trial_->limit_before > usual_);
  backoff_ticks_ = helped ? 0 : std::min(2 * backoff_ticks_ + 2, kLongestBackoff);
  ticks_to_next_trial_ = backoff_ticks_;
  trial_.reset();
}

// Left alone, moves would gather on the slowest host, since that is where they last longest.
int Admission::most_to_one_host() const {
  if (counted() < kUsual) return kMostToOneHost;
  std::set<std::string_view> hosts;
  for (const proto::MoveOrder& order : orders_) hosts.insert(order.destination());
  for (const auto& [id, order] : running_) hosts.insert(order.destination());
  const int even_share = (usual_ + hosts.size() - 1) / hosts.size();
  return std::clamp(even_share, kUsualToOneHost, kMostToOneHost);
}

// What waits for each destination rack, in moves of the average size.
std::map<std::string_view, double> Admission::backlogs() const {
  double all = 1;
  for (const proto::MoveOrder& order : orders_) all += order.core_bytes();
  std::map<std::string_view, double> racks;
  for (const proto::MoveOrder& order : orders_) {
    if (is_waiting(order))
      racks[order.destination_rack()] += order.core_bytes() / all * orders_.size();
  }
  return racks;
}

const proto::MoveOrder* Admission::admit(Time now) {
  std::erase_if(resting_, [&](const auto& rest) { return rest.second <= now; });
  const bool full = counted() >= limit_;
  if (full && (!held_up_elsewhere_ || counted() >= limit_ + kMostForOtherRacks)) return nullptr;

  std::map<std::string_view, double> backlog = backlogs();
  const int most_to_host = most_to_one_host();
  const proto::MoveOrder* best = nullptr;
  double least_rivalry = 0;
  for (const proto::MoveOrder& order : orders_) {
    if (!is_waiting(order)) continue;
    int same_source = 0;
    int same_rack = 0;
    int same_host = 0;
    for (const auto& [id, other] : running_) {
      if (std::ranges::count(making_way(), id) != 0) continue;
      same_source += other.source() == order.source();
      same_rack += other.destination_rack() == order.destination_rack();
      same_host += other.destination() == order.destination();
    }
    if (same_source >= kMostFromOneHost || same_host >= most_to_host) continue;
    if (full && same_rack > 0) continue;
    // Orders that always have rivals would be left to the end, where all racks' would then share
    // one uplink. So their place in the list counts too, and how much is waiting.
    const double rivalry = 8 * same_rack + 3 * same_host + 2 * same_source +
                           (&order - orders_.data()) -
                           4 * std::min(backlog[order.destination_rack()], 6.0);
    if (best == nullptr || rivalry < least_rivalry) {
      best = &order;
      least_rivalry = rivalry;
    }
  }
  return best == nullptr ? nullptr : &running_.emplace(best->id(), *best).first->second;
}

bool Admission::is_finishing() const {
  std::set<std::string_view> racks;
  for (const auto& [id, order] : running_) racks.insert(order.destination_rack());
  return racks.size() > 1 &&
         std::ranges::none_of(orders_, [&](const auto& order) { return is_waiting(order); });
}

void Admission::waning(uint64_t id, std::string_view source) {
  const auto move = running_.find(id);
  if (move == running_.end() || move->second.source() != source) return;
  if (std::ranges::count(waning_, id) == 0) waning_.push_back(id);
}

bool Admission::take_turn(uint64_t id, std::string_view source) {
  const auto move = running_.find(id);
  if (move == running_.end() || move->second.source() != source) return true;
  if (!running_.contains(has_turn_)) has_turn_ = id;
  return has_turn_ == id;
}

void Admission::finished(uint64_t id, bool overran_its_pause, Time now) {
  std::erase(waning_, id);
  running_.erase(id);
  resting_[id] = now + kRest;
  overran_ = overran_its_pause;
  if (!overran_its_pause) return;
  limit_ = std::max<size_t>((trial_ ? trial_->limit_before : limit_) * 2 / 3, 1);
  usual_ = kUsual;
  most_waning_ = 0;
  trial_.reset();
  ticks_to_next_trial_ = kCrowdedTicks;
}

}  // namespace gangway::rack
