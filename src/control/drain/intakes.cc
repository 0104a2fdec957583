#include "control/drain/intakes.h"

namespace gangway::control {

constexpr Duration kSumLasts = 1s;  // it takes a pass over all guests
constexpr double kLeastCompressedShare = 0.01;

proto::Intake Intakes::of(const DrainState& state, const std::string& host) {
  if (now() < next_sum_) return by_host_[host];
  next_sum_ = now() + kSumLasts;
  for (const auto& [name, entry] : state.guests) {
    if (!entry.is_domain || entry.destination.empty()) continue;
    const double share = state.survey.content(entry.definition)->compressed_share;
    auto& [destination, intake] = by_guest_[name];
    destination = entry.destination;
    intake.set_memory_bytes(entry.definition.memory_bytes());
    intake.set_pulled_bytes(entry.core_bytes / std::max(share, kLeastCompressedShare));
  }
  by_host_.clear();
  for (const auto& [name, planned] : by_guest_) {
    proto::Intake& sum = by_host_[planned.first];
    sum.set_memory_bytes(sum.memory_bytes() + planned.second.memory_bytes());
    sum.set_pulled_bytes(sum.pulled_bytes() + planned.second.pulled_bytes());
  }
  return by_host_[host];
}

}  // namespace gangway::control
