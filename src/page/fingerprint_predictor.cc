#include "page/fingerprint_predictor.h"

namespace gangway::page {
namespace {

uint64_t check_of(std::span<const Fingerprint> fingerprints) {
  return hash_text({reinterpret_cast<const char*>(fingerprints.data()), fingerprints.size_bytes()});
}

}  // namespace

void FingerprintPredictor::learn(std::span<const Fingerprint> fingerprints) {
  for (size_t i = 1; i < fingerprints.size(); ++i) {
    if (successors_.size() >= kMaxFingerprints && !successors_.contains(fingerprints[i - 1]))
      continue;
    Successor& successor = successors_[fingerprints[i - 1]];
    if (successor.fingerprint == fingerprints[i]) {
      successor.confirmed = true;
    } else if (!std::exchange(successor.confirmed, false)) {
      successor.fingerprint = fingerprints[i];
    }
  }
}

std::vector<Fingerprint> FingerprintPredictor::shorten(std::span<const Fingerprint> fingerprints,
                                                       proto::FingerprintRuns& runs) const {
  const auto is_predicted = [&](size_t i) {
    const auto known = successors_.find(fingerprints[i - 1]);
    return known != successors_.end() && known->second.confirmed &&
           known->second.fingerprint == fingerprints[i];
  };
  std::vector<Fingerprint> sent;
  size_t run_end = 0;
  for (size_t i = 0; i < fingerprints.size();) {
    sent.push_back(fingerprints[i++]);
    const size_t run_begin = i;
    while (i < fingerprints.size() && is_predicted(i)) ++i;
    if (i == run_begin) continue;
    runs.add_lengths(run_begin - run_end);
    runs.add_lengths(i - run_begin);
    run_end = i;
  }
  runs.set_check(check_of(fingerprints));
  return sent;
}

std::optional<std::vector<Fingerprint>> FingerprintPredictor::expand(
    std::span<const Fingerprint> sent, const proto::FingerprintRuns& runs, size_t count) const {
  std::vector<Fingerprint> fingerprints;
  for (int i = 0; i + 1 < runs.lengths_size(); i += 2) {
    const size_t given = runs.lengths(i);
    const size_t predicted = runs.lengths(i + 1);
    if (given == 0 || given > sent.size() || fingerprints.size() + given + predicted > count) {
      return std::nullopt;
    }
    fingerprints.insert(fingerprints.end(), sent.begin(), sent.begin() + given);
    sent = sent.subspan(given);
    for (size_t k = 0; k < predicted; ++k) {
      const auto known = successors_.find(fingerprints.back());
      if (known == successors_.end()) return std::nullopt;
      fingerprints.push_back(known->second.fingerprint);
    }
  }
  fingerprints.insert(fingerprints.end(), sent.begin(), sent.end());
  if (fingerprints.size() != count || check_of(fingerprints) != runs.check()) return std::nullopt;
  return fingerprints;
}

}  // namespace gangway::page
