#include "dedup/in_flight_pages.h"

namespace gangway::dedup {

Task<> InFlightPages::wait_until_past(Stage stage,
                                      std::span<const page::Fingerprint> fingerprints) {
  while (!fingerprints.empty()) {
    const auto found = pages_.find(fingerprints.front());
    if (found == pages_.end() || found->second.stage() > stage) {
      fingerprints = fingerprints.subspan(1);
    } else {
      const auto holder = found->second.holder->shared_from_this();
      co_await holder->changed.wait();
    }
  }
}

bool InFlightPages::is_being_pulled(page::Fingerprint fingerprint) const {
  const auto found = pages_.find(fingerprint);
  return found != pages_.end() && found->second.stage() == Stage::kPulling;
}

std::vector<page::Fingerprint> InFlightPages::being_pulled() const {
  std::vector<page::Fingerprint> fingerprints;
  for (const auto& [fingerprint, entry] : pages_) {
    if (entry.stage() == Stage::kAskingRival || entry.stage() == Stage::kPulling)
      fingerprints.push_back(fingerprint);
  }
  return fingerprints;
}

InFlightPages::Reservation::Reservation(InFlightPages& all,
                                        std::span<const page::Fingerprint> fingerprints)
    : all_(all), fingerprints_(fingerprints) {
  holder_->stages.resize(fingerprints.size(), Stage::kNone);
}

bool InFlightPages::Reservation::try_add(uint32_t index, Stage stage) {
  if (!all_.pages_.try_emplace(fingerprints_[index], Entry{holder_.get(), index}).second)
    return false;
  holder_->stages[index] = stage;
  return true;
}

void InFlightPages::Reservation::set_stage(const IndexList& held, Stage stage) {
  for (const uint32_t index : held) {
    GANGWAY_CHECK(holds(index));
    holder_->stages[index] = stage;
  }
  if (stage == Stage::kCopying) holder_->changed.notify();
}

void InFlightPages::Reservation::release(const IndexList& which) {
  for (const uint32_t index : which) {
    if (holds(index)) all_.prefetch(fingerprints_[index]);
  }
  for (const uint32_t index : which) remove(index);
  holder_->changed.notify();
}

void InFlightPages::Reservation::release_all() {
  for (uint32_t index = 0; index < fingerprints_.size(); ++index) remove(index);
  holder_->changed.notify();
}

void InFlightPages::Reservation::remove(uint32_t index) {
  if (std::exchange(holder_->stages[index], Stage::kNone) != Stage::kNone) {
    all_.pages_.erase(fingerprints_[index]);
  }
}

}  // namespace gangway::dedup
