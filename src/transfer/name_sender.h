#pragma once

#include "page/name_predictor.h"

namespace gangway::transfer {

// Shortens the names in one host's offers, while they are a large part of what it sends. Otherwise
// that would save less than the round trips cost when a destination cannot follow. Loop only.
class NameSender {
 public:
  // Sets the offer's names, and its runs if they are worth it.
  void write(std::span<const page::Name> names, size_t name_bytes, proto::Offer& offer);
  void on_accepted(size_t pages_offered, size_t pages_pulled);

 private:
  page::NamePredictor predictor_;
  double pulled_share_ = 0;  // of recent offers' pages
};

}  // namespace gangway::transfer
