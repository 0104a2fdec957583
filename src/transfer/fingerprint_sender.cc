#include "transfer/fingerprint_sender.h"

#include "transfer/wire.h"

namespace gangway::transfer {
namespace {

// With one page in eight pulled, fingerprints are about 3% of the bytes.
constexpr double kMaxPulledShare = 1.0 / 8;
constexpr double kPagesAveraged = 8192;

}  // namespace

void FingerprintSender::write(std::span<const page::Fingerprint> fingerprints,
                              size_t fingerprint_bytes, proto::Offer& offer) {
  if (pulled_share_ > kMaxPulledShare || offer.urgent() || offer.attempt() > 0 ||
      fingerprints.empty()) {
    offer.set_fingerprints(write_fingerprints(fingerprints, fingerprint_bytes));
    return;
  }
  offer.set_fingerprints(write_fingerprints(
      predictor_.shorten(fingerprints, *offer.mutable_fingerprint_runs()), fingerprint_bytes));
  predictor_.learn(fingerprints);
}

void FingerprintSender::on_accepted(size_t pages_offered, size_t pages_pulled) {
  pulled_share_ += (pages_pulled - pulled_share_ * pages_offered) / kPagesAveraged;
}

}  // namespace gangway::transfer
