#include "transfer/name_sender.h"

#include "transfer/wire.h"

namespace gangway::transfer {
namespace {

// With one page in eight pulled, names are about 3% of the bytes.
constexpr double kMaxPulledShare = 1.0 / 8;
constexpr double kPagesAveraged = 8192;

}  // namespace

void NameSender::write(std::span<const page::Name> names, size_t name_bytes, proto::Offer& offer) {
  if (pulled_share_ > kMaxPulledShare || offer.urgent() || offer.attempt() > 0 || names.empty()) {
    offer.set_names(write_names(names, name_bytes));
    return;
  }
  offer.set_names(write_names(predictor_.shorten(names, *offer.mutable_name_runs()), name_bytes));
  predictor_.learn(names);
}

void NameSender::on_accepted(size_t pages_offered, size_t pages_pulled) {
  pulled_share_ += (pages_pulled - pulled_share_ * pages_offered) / kPagesAveraged;
}

}  // namespace gangway::transfer
