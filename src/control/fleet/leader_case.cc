#include "control/fleet/leader_case.h"

#include <map>
#include <utility>

namespace gangway::control {
namespace {

constexpr size_t kMaxHonestElections = 3;      // within LeaderCase::kPatience
constexpr Duration kAnswersNoticeWithin = 1s;  // in a drain, a leader confirms every 400 ms

}  // namespace

void LeaderCase::note_leader(const std::string& host, int64_t term, Time now) {
  leader_ = host;
  if (std::exchange(term_, term) != term) elections_.emplace_back(now, host);
  while (!elections_.empty() && elections_.front().first + kPatience < now) elections_.pop_front();
}

std::optional<LeaderCase::Charge> LeaderCase::judge(const Stall& stall, Time now) {
  if (stall.of_any_drain < kPatience || now < charged_at_ + kPatience) return std::nullopt;
  Charge charge{leader_};
  if (elections_.size() > kMaxHonestElections) {
    charge.host = most_elected();
  } else if (stall.of_own_orders >= kPatienceWithOrders &&
             now >= charged_with_orders_at_ + kPatienceWithOrders) {
    charged_with_orders_at_ = now;
  } else if (stall.misses_hosts) {
    charge.needs_witness = true;
  } else {
    return std::nullopt;
  }
  charged_at_ = now;
  return charge;
}

bool LeaderCase::has_lost_leader(bool is_reachable, int64_t notice, Time now) {
  if (is_reachable) reached_term_ = term_;
  if (std::exchange(notice_, notice) != notice) noticed_at_ = now;
  return (!is_reachable && reached_term_ == term_) ||
         (notice != 0 && now >= noticed_at_ + kAnswersNoticeWithin);
}

// The honest hosts take the office back each time, so the present leader may be one of them.
std::string LeaderCase::most_elected() const {
  std::map<std::string, size_t> times;
  std::string most = leader_;
  for (const auto& [at, host] : elections_) ++times[host];
  for (const auto& [host, count] : times) {
    if (count > times.at(most)) most = host;
  }
  return most;
}

}  // namespace gangway::control
